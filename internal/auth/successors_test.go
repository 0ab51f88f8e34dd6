package auth

import (
	"testing"
	"time"
)

func TestX230OnlyTheAuthorityCanSayThatAMachineWasReplaced(t *testing.T) {
	issue := func(a *Authority, name string, replaced int64) *Credential {
		c, err := a.IssueToSuccessor(RoleMeta, name, "north", replaced, time.Hour)
		if err != nil {
			t.Fatal(err)
		}
		return c
	}
	ours, _ := NewAuthority("grid")
	forger, _ := NewAuthority("grid")
	peer, old, later := issue(ours, "peer", 0), issue(ours, "moved", 0), time.Now().Unix()+10
	tell := func(c *Credential) { peer.LearnSuccessors([][]byte{[]byte("junk"), c.held.Load().cert.Raw}) }
	if tell(issue(forger, "moved", later)); peer.Screen(old.Identity()) != nil {
		t.Error("a forged certificate was believed")
	}
	tell(issue(ours, "moved", later))
	tell(issue(ours, "moved", 1))
	if peer.Screen(old.Identity()) == nil {
		t.Error("the old machine is still trusted")
	}
	if err := peer.Screen(peer.Identity()); err != nil {
		t.Error(err)
	}
}
