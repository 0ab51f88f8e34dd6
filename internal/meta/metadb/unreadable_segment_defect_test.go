package metadb

import (
	"io/fs"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
)

// A follower that cannot be sent old records is told to fetch the state, from the same server. So
// that must work, or else the database must stop, and let a sound server take over.
func TestM6TheStateCanBeExportedWhenTheIndexCannotBeMade(t *testing.T) {
	knownbug.Open(t, "M6")
	for name, fault := range map[string]struct {
		path  string
		kind  errorfs.OpKind
		errno error
	}{
		"a bad sector in an old segment": {"0000000000000002.segment", errorfs.OpFileReadAt, syscall.EIO},
		"no room for the index":          {stagingDir, errorfs.OpFileWrite, syscall.ENOSPC},
		"control, no fault":              {},
	} {
		t.Run(name, func(t *testing.T) {
			var faulty atomic.Bool
			disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if faulty.Load() && fault.errno != nil && op.Kind == fault.kind && strings.Contains(op.Path, fault.path) {
					return &fs.PathError{Op: "read", Path: op.Path, Err: fault.errno}
				}
				return nil
			}))
			o := small
			o.JournalBytes = 1 << 20 // nothing is trimmed
			l := openDatabase(t, disk, o)
			fill(t, l, "a", 10)
			since := l.Committed()
			fill(t, l, "b", 1000)
			faulty.Store(true)

			var err error
			for range 3 {
				if err = l.Export(t.Context(), since, func(*wire.StateChunk) error { return nil }); err == nil {
					return
				}
			}
			if l.lifetime.Err() == nil {
				t.Errorf("the database runs on, and every export fails: %v", err)
			}
		})
	}
}
