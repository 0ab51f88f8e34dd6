package engine

import (
	"bytes"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// heldTables is a disk on which no table can be begun until it is released.
type heldTables struct {
	vfs.FS
	released chan struct{}
}

func (h heldTables) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasSuffix(name, ".sst") {
		<-h.released
	}
	return h.FS.Create(name, category)
}

func TestAStallIsTimedAndLoggedWhileItLasts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log bytes.Buffer
		disk := heldTables{vfs.NewMem(), make(chan struct{})}
		e, err := Open(Config{
			FS: disk, Dir: "/state", CacheBytes: 4 << 20, MemtableBytes: 256 << 10, OnFlush: func() {}, Log: slog.New(slog.NewTextHandler(&log, nil)),
		}, NewLifetime())
		if err != nil {
			t.Fatal(err)
		}
		defer e.Close()
		written := make(chan error)
		go func() {
			var err error
			for i := 0; i < 2000 && err == nil; i++ {
				err = e.Set(fmt.Append(nil, i), make([]byte, 1000), pebble.NoSync)
			}
			written <- err
		}()
		time.Sleep(3 * time.Second)
		if got := e.Stalled(); got != 3*time.Second || !strings.Contains(log.String(), "not keeping up") {
			t.Errorf("it has stalled for %v, and logged %q", got, &log)
		}
		close(disk.released)
		if err := <-written; err != nil {
			t.Error(err)
		}
		ended := e.Stalled()
		if time.Sleep(time.Second); e.Stalled() != ended {
			t.Error("the stall goes on")
		}
	})
}
