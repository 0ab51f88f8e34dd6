package metadb

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestX1095ATableThatIsCutShortWhileItIsOpenIsDamage(t *testing.T) {
	t.Chdir(t.TempDir())
	l := openDatabase(t, vfs.Default, small)
	fill(t, l, "k", 2000)
	must(t, l.Close())

	v := openDatabase(t, vfs.Default, small).View(Committed)
	v.Get([]byte("k000000"))
	must(t, v.Err())
	tables, err := filepath.Glob("disk/state/*.sst")
	must(t, err)
	for _, table := range tables {
		must(t, os.Truncate(table, 100))
	}
	dump(v)
	if err := v.Close(); !errors.Is(err, ErrDamaged) {
		t.Errorf("reading gave %v", err)
	}
}
