package saves

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/twinfs/twinfs/test/gridtest"
)

// A program makes a file with O_TRUNC, and another machine saves to it first.
func TestAnEarlierTruncationErasesNoLaterSave(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, "--rtt=2ms")
	for name, other := range map[string]struct {
		flag   int
		offset int64
		want   string
	}{
		"a longer version keeps its end": {os.O_TRUNC, 0, "makerther's"},
		"a disjoint range survives":      {0, 5, "makerthe other's"},
	} {
		maker, err := os.Create(filepath.Join(g.Mount(gridtest.North), name))
		if err != nil {
			t.Fatal(err)
		}
		f, err := os.OpenFile(filepath.Join(g.Mount(gridtest.South), name), os.O_WRONLY|other.flag, 0)
		if err != nil {
			t.Fatal(err)
		}
		_, first := f.WriteAt([]byte("the other's"), other.offset)
		_, second := maker.WriteString("maker")
		if err := errors.Join(first, second, f.Close(), maker.Close()); err != nil {
			t.Fatal(err)
		}
		if got, err := os.ReadFile(f.Name()); string(got) != other.want {
			t.Errorf("%s: got %q, %v", name, got, err)
		}
	}
}
