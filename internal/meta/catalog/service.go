package catalog

import (
	"time"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// maxService bounds how long a store's files can be left with one copy on an operator's word.
const maxService = 7 * 24 * time.Hour

// Service keeps a store's silence from having it given up, for a time. A time of zero ends that.
func Service(tx kv.Txn, env Env, store uint32, lasts time.Duration) error {
	switch key := kv.ServiceTable.Key(uint64(store)); {
	case lasts < 0 || lasts > maxService:
		return wire.Errorf(wire.Invalid, "a store can be serviced for 0 to %.0f hours", maxService.Hours())
	case lasts == 0:
		tx.Delete(key)
	default:
		tx.Put(key, appendUints(newValue(10), uint64(env.Now+int64(lasts))))
	}
	return nil
}

// Serviced returns the stores that are being serviced at a time of day. A wrong clock can only bring repair sooner or later.
func Serviced(r kv.Reader, now int64) (stores []uint32) {
	k := reading(r)
	k.scan(kv.ServiceTable.Key(), kv.PrefixLen, func(key, value []byte) bool {
		var until int64
		if k.decode(key, value, func(d *decoder) { until = int64(d.Uint()) }) && now < until && until-now < int64(2*maxService) {
			stores = append(stores, uint32(lastNumber(key)))
		}
		return true
	})
	return stores
}
