package namespace

import (
	"testing"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestX1410AConditionFromAHistoryThatWasGivenUpMatchesNothing(t *testing.T) {
	g := newGrid(t)
	c := g.root
	check := func(a *wire.Attr, checksEra bool) error {
		req := c.request(c.chmodOf("f", 0o644))
		req.Expect = &wire.Expect{Dir: c.ref(""), Name: []byte("f"), Ino: a.Ino, Generation: a.Generation, ChecksEra: checksEra, Era: a.Era}
		_, err := c.send(req)
		return err
	}
	c.write("f", "kept")
	for range 2 {
		lost := c.stat("f") // the other history has the same numbers
		g.must(check(lost, true))
		g.update(func(tx kv.Txn) error { SkipNumbers(tx, 0); return nil })
		failsWith(t, check(lost, true), wire.Changed)
		g.must(check(c.stat("f"), true))
		g.must(check(lost, false)) // an older client could otherwise never change the file
	}
	c.overwrite("f", "later")
	equal(t, "the era of a later save", c.stat("f").Era, 0)
}
