package kernelcache

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/base/leaseclock"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func dirOf(mode uint32) *wire.Attr { return &wire.Attr{Mode: unix.S_IFDIR | mode} }

var privateFile = &wire.Attr{Mode: unix.S_IFREG | 0o600}

func TestANameIsLentOnlyIfAnyoneCouldLookItUp(t *testing.T) {
	withACL := dirOf(0o755)
	withACL.HasXattrs = true
	for what, test := range map[string]struct {
		step             Step
		toSeveral, toOne bool
	}{
		"a file":                   {Step{Dir: dirOf(0o711), Found: privateFile}, true, true},
		"a free name":              {Step{Dir: dirOf(0o755)}, true, true},
		"an open directory":        {Step{Dir: dirOf(0o755), Found: dirOf(0o755)}, true, true},
		"a closed directory":       {Step{Dir: dirOf(0o755), Found: dirOf(0o750)}, false, true},
		"in a closed directory":    {Step{Dir: dirOf(0o750), Found: privateFile}, false, true},
		"in one closed to a group": {Step{Dir: dirOf(0o705)}, false, true},
		"under an ACL":             {Step{Dir: withACL, Found: privateFile}, false, true},
		"in a sticky directory":    {Step{Dir: dirOf(0o1777), Found: privateFile}, false, false},
		"the snapshot's own name":  {Step{Found: dirOf(0o755)}, false, false},
		"a possibly stale answer":  {Step{Dir: dirOf(0o755), Found: privateFile, Stale: true}, false, false},
	} {
		for several, want := range map[bool]bool{true: test.toSeveral, false: test.toOne} {
			test.step.Began = leaseclock.Now()
			if terms := New(Options{SeveralUsers: several}).NewLoan(nil).Terms(test.step); terms.Name > 0 != want {
				t.Errorf("%s, with several users %v: %+v", what, several, terms)
			}
		}
	}
}

func TestALoanEndsATermAfterAnyOfItsUsersIsShutOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var shutOut sync.Map
		loan := New(Options{SeveralUsers: true}).NewLoan(func(_ context.Context, who *wire.Caller) bool {
			_, is := shutOut.Load(who.Uid)
			return !is
		})
		lookUp := func(uid uint32) (until time.Time) {
			terms := loan.Terms(Step{By: &wire.Caller{Uid: uid}, Began: leaseclock.Now(), Dir: dirOf(0o755), Found: privateFile})
			defer time.Sleep(LoanTerm / 20)
			if terms.Name == 0 {
				return time.Time{}
			}
			return time.Now().Add(terms.Name)
		}
		lookUp(2)
		for range 100 {
			if lookUp(1).IsZero() {
				t.Fatal("nothing was lent, though the quiet user is still allowed in")
			}
		}
		shutOut.Store(uint32(2), nil)
		end := time.Now().Add(LoanTerm)
		for range 100 {
			if until := lookUp(1); until.After(end) {
				t.Fatalf("a name was lent for %v too long", until.Sub(end))
			}
		}
		shutOut.Clear()
		for range 4 {
			lookUp(1)
		}
		if lookUp(1).IsZero() {
			t.Error("nothing was lent once all were allowed in again")
		}
	})
}
