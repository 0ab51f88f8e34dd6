package metadb

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// withTablesCutShort returns an open database. Pebble's error depends on whether it had opened the table before.
func withTablesCutShort(t *testing.T, allOpened bool) *DB {
	t.Chdir(t.TempDir())
	l := openDatabase(t, vfs.Default, small)
	fill(t, l, "k", 2000)
	must(t, l.Close())

	l, err := OpenReadOnly(vfs.Default, "disk") // so that no compaction replaces them meanwhile
	must(t, err)
	if allOpened {
		_, err := l.engine.SSTables(pebble.WithProperties())
		must(t, err)
	}
	tables, err := filepath.Glob("disk/state/*.sst")
	must(t, err)
	for _, table := range tables {
		must(t, os.Truncate(table, 100))
	}
	return l
}

func TestX1095ATableThatIsCutShortWhileItIsOpenIsDamage(t *testing.T) {
	for _, allOpened := range []bool{true, false} {
		l := withTablesCutShort(t, allOpened)
		v := l.View(Committed)
		dump(v)
		if err := v.Close(); !errors.Is(err, ErrDamaged) {
			t.Errorf("reading gave %v", err)
		}
		l.Close()
	}
}

func TestX3300ATableThatIsCutShortStopsTheDatabaseWhoeverReadsIt(t *testing.T) {
	for _, allOpened := range []bool{true, false} {
		l := withTablesCutShort(t, allOpened)
		err := l.Export(t.Context(), 0, func(*wire.StateChunk) error { return nil })
		if stopped := l.lifetime.Err(); err == nil || !errors.Is(stopped, ErrDamaged) {
			t.Errorf("an export gave %v, and the database stopped with %v", err, stopped)
		}
		l.Close()
	}
}
