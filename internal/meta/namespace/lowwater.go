package namespace

import (
	"slices"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/kv/codec"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A lowWater says which of a session's changes will never be sent again: all below the mark, but for a few
// that are taking long. Their outcomes are forgotten, so a late copy of one must be refused.
type lowWater struct {
	mark     uint64
	setAside []uint64 // in order. No client has any until the last release's protocol is retired
}

func (l lowWater) hasPassed(id uint64) bool {
	_, spared := slices.BinarySearch(l.setAside, id)
	return id < l.mark && !spared
}

// raisedBy adds what a request says. Requests may come in any order, and no change that has been passed comes back.
func (l lowWater) raisedBy(req *wire.Request) (lowWater, error) {
	if len(req.SetAside) > wire.MaxSetAside || !slices.IsSorted(req.SetAside) {
		return l, wire.Errorf(wire.Invalid, "a client may set at most %d changes aside, in order", wire.MaxSetAside)
	}
	lower, higher := lowWater{req.LowWater, req.SetAside}, l
	if lower.mark > higher.mark {
		lower, higher = higher, lower
	}
	return lowWater{higher.mark, slices.DeleteFunc(slices.Clone(higher.setAside), lower.hasPassed)}, nil
}

func (l lowWater) encode() []byte {
	w := codec.NewWriter(6 * (1 + len(l.setAside))).Uint(l.mark)
	for _, id := range l.setAside {
		w = w.Uint(id)
	}
	return w
}

func loadLowWater(r kv.Reader, key []byte) (l lowWater, err error) {
	value, ok := r.Get(key)
	if !ok {
		return l, nil
	}
	fields := codec.NewReader(value)
	for l.mark = fields.Uint(); fields.More(); {
		l.setAside = append(l.setAside, fields.Uint())
	}
	return l, fields.Close("low-water mark")
}
