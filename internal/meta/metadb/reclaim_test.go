package metadb

import (
	"crypto/rand"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestX3041DeletionsFreeRoomOnAFullDiskThoughNothingElseIsWritten(t *testing.T) {
	const keys, size = 1000, 4 << 10
	var full atomic.Bool
	l := openDatabase(t, vfs.NewMem(), Options{CacheBytes: 64 << 20, JournalBytes: 64 << 20, Log: small.Log, NearlyFull: full.Load})
	value := make([]byte, size)
	for i := range keys {
		rand.Read(value)
		propose(l, fmt.Sprint("a", i), string(value))
	}
	wake(t, l)
	must(t, l.engine.Flush())
	for i := range keys {
		propose(l, fmt.Sprint("a", i), "-")
	}
	wake(t, l)
	full.Store(true)
	eventually(t, "the tables have shrunk", func() bool {
		used, err := l.engine.EstimateDiskUsage(stateStart, stateEnd)
		return err == nil && used < keys*size/10
	})
}
