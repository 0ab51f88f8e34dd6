package namespace

import (
	"testing"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestY34AChangeThatIsSetAsideHappensExactlyOnce(t *testing.T) {
	c := newGrid(t).root
	file := c.create("log", 0o644).Attr.Ref()
	slow, answered := c.request(c.appendOf(file, nil, "slow")), c.request(c.appendOf(file, nil, "quick"))
	slow.LowWater, answered.LowWater = slow.Id, slow.Id
	send := func(req *wire.Request) error { _, err := c.send(req); return err }
	pass := func(setAside ...uint64) {
		later := c.request(c.chmodOf("log", 0o600))
		later.LowWater, later.SetAside = later.Id, setAside
		c.must(send(later))
	}
	c.must(send(answered))
	pass(slow.Id)
	failsWith(t, send(answered), wire.Invalid)
	c.must(send(slow))
	for range outcomeBuckets {
		pass(slow.Id)
	}
	slow.Retry = true
	c.must(send(slow))
	equal(t, "the size", c.stat("log").Size, uint64(len("quickslow")))

	pass()
	pass(slow.Id, answered.Id) // which cannot bring them back
	failsWith(t, send(slow), wire.Invalid)
	failsWith(t, send(answered), wire.Invalid)
}
