package namespace

import (
	"testing"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func (c *client) mayHold(session uint64, hold *wire.Hold) bool {
	holds := []*wire.Hold{hold.CloneVT()}
	c.update(func(tx kv.Txn) error {
		CheckHolds(tx, Env{Env: c.env, Peer: c.peer}, session, holds)
		return nil
	})
	return holds[0] != nil
}

func TestX232OnlyAGrantProvesAHold(t *testing.T) {
	c := newCampus(t)
	ada, m := c.ada, c.mallory
	ada.create("hers", 0o600)
	ada.create("shown", 0o644)
	private, public := m.ref("hers"), m.ref("shown")
	opened, hers := m.ok(&wire.Open{File: public, Read: true}).Grant, ada.ok(&wire.Open{File: ada.ref("hers"), Read: true}).Grant
	session, herSession := m.ok(&wire.OpenSession{}).Grant, ada.ok(&wire.KeepAlive{}).Grant
	ada.ok(ada.chmodOf("shown", 0o600)) // which a descriptor outlives

	for name, hold := range map[string]*wire.Hold{
		"an open's proof": {Ino: public.Ino, OpenProof: opened.OpenProof},
	} {
		equal(t, "whether "+name+" is accepted", m.mayHold(m.session, hold), true)
	}
	for name, hold := range map[string]*wire.Hold{
		"a look-up's signature":  {Signature: private.Signature, OpenProof: private.Signature},
		"another file's proof":   {OpenProof: opened.OpenProof},
		"another holder's proof": {OpenProof: hers.OpenProof},
		"her session's proof":    {OpenProof: herSession.OpenProof},
		"its own session's":      {OpenProof: session.OpenProof},
	} {
		hold.Ino = private.Ino
		equal(t, "whether "+name+" is accepted", m.mayHold(m.session, hold), false)
	}

	// A file that was made under one session may still be open under the next.
	next := ada.ok(&wire.OpenSession{}).Session
	equal(t, "whether its maker may hold it", ada.mayHold(next, &wire.Hold{Ino: private.Ino, OpenProof: herSession.OpenProof}), true)
}
