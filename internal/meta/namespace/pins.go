package namespace

import "github.com/twinfs/twinfs/internal/meta/kv"

// Pinning returns the sessions that were last recorded as having a handle that reads, and stays at its generation.
func Pinning(r kv.Reader) map[uint64]bool {
	sessions := map[uint64]bool{}
	r.Scan([]byte{pinTable}, []byte{pinTable + 1}, func(key, _ []byte) bool {
		sessions[idOf(key)] = true
		return true
	})
	return sessions
}

// SetPinning records that. It is not in the session's own row, since release 0.1.0 would take it for damage.
func SetPinning(tx kv.Txn, session uint64, pinning bool) {
	var flag uint64
	if pinning {
		flag = 1
	}
	storeNumber(tx, key(pinTable, session, nil), flag)
}
