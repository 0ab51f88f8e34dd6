package catalog

import (
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

var linkPolicyKey = []byte{'L'}

// LinkPolicy returns what an operator last said about the link.
func LinkPolicy(r kv.Reader) (*wire.LinkPolicy, error) {
	k, p := reading(r), new(wire.LinkPolicy)
	k.load(linkPolicyKey, func(d *decoder) { p.RepairPercent, p.Ceiling = uint32(d.Uint()), d.Uint() })
	return p, k.err
}

// SetLinkPolicy replaces the policy. It refuses one that would stop saves or repair.
func SetLinkPolicy(tx kv.Txn, p *wire.LinkPolicy) error {
	const leastCeiling = 1e6 / 8
	switch {
	case p.GetRepairPercent() > 99:
		return wire.Errorf(wire.Invalid, "repair's share must be from 1 to 99 percent")
	case p.GetCeiling() != 0 && p.GetCeiling() < leastCeiling:
		return wire.Errorf(wire.Invalid, "a ceiling must be at least 1 Mbit/s")
	}
	tx.Put(linkPolicyKey, appendUints(newValue(12), uint64(p.GetRepairPercent()), p.GetCeiling()))
	return nil
}
