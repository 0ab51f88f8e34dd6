package mmap

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/twinfs/twinfs/internal/client/files/spool"
)

type plainSpool struct{ *os.File }

func (plainSpool) Discard(_, _ int64) {}

func TestX915TwinsOfFarPagesNeedNoLongFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "twins")
	twins := newTwins(func() (spool.File, error) {
		f, err := os.Create(path)
		return plainSpool{f}, err
	})
	defer twins.close()
	starts := []int64{17<<40 - pageSize, 0} // the first lies across two words
	for i, off := range starts {
		check(t, twins.write(bytes.Repeat([]byte{byte(i + 1)}, 2*int(pageSize)), off))
		check(t, twins.update([]byte{9, 9}, off+pageSize-1))
	}
	for i, off := range starts {
		got, want := make([]byte, 2*pageSize), bytes.Repeat([]byte{byte(i + 1)}, 2*int(pageSize))
		want[pageSize-1], want[pageSize] = 9, 9
		check(t, twins.read(got[:pageSize], off))
		if check(t, twins.read(got[pageSize:], off+pageSize)); !bytes.Equal(got, want) {
			t.Errorf("the pages at %d are not as they were written", off)
		}
	}
	if info, err := os.Stat(path); err != nil || info.Size() > 1<<30 {
		t.Errorf("the file is %v, %v", info, err)
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
