package namespace

import (
	"cmp"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/kv/codec"
)

// LoadPins returns, by session, the files that were last recorded as having a handle that stays at its generation.
func LoadPins(r kv.Reader) (pins map[uint64][]uint64, err error) {
	pins = map[uint64][]uint64{}
	r.Scan([]byte{pinTable}, []byte{pinTable + 1}, func(key, value []byte) bool {
		fields, session := codec.NewReader(value), idOf(key)
		for fields.More() {
			pins[session] = append(pins[session], fields.Uint())
		}
		err = cmp.Or(err, fields.Close("list of pinned files"))
		return true
	})
	return pins, err
}

// StorePins replaces a session's list. That is not in the session's own row, since release 0.1.0 would take it for damage.
func StorePins(tx kv.Txn, session uint64, inos []uint64) {
	if len(inos) == 0 {
		tx.Delete(key(pinTable, session, nil))
		return
	}
	value := codec.NewWriter(8 * len(inos))
	for _, ino := range inos {
		value = value.Uint(ino)
	}
	tx.Put(key(pinTable, session, nil), value)
}
