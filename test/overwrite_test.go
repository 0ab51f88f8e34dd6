package test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/twinfs/twinfs/test/gridtest"
)

// A program makes a file with O_TRUNC, and another machine saves to it first.
func TestTheMakerOfAFileClosesLast(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, "--rtt=2ms")
	for name, other := range map[string]struct {
		flag   int
		offset int64
		want   string
	}{
		"a whole version is replaced": {os.O_TRUNC, 0, "maker"},
		"a disjoint range survives":   {0, 5, "makerthe other's"},
	} {
		maker, err := os.Create(filepath.Join(g.Mount(gridtest.North), name))
		if err != nil {
			t.Fatal(err)
		}
		// A plain create need not show elsewhere yet, so the other may be making it too.
		f, err := os.OpenFile(filepath.Join(g.Mount(gridtest.South), name), os.O_WRONLY|os.O_CREATE|other.flag, 0o644)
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

func TestAReadGivesTheGenerationThatFstatMeasured(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, "--rtt=2ms")
	save := func(text string) {
		if err := os.WriteFile(filepath.Join(g.Mount(gridtest.North), "file"), []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	save("first")
	f, err := os.Open(filepath.Join(g.Mount(gridtest.South), "file"))
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	save("the second")
	f.Stat() // may be answered as of the open
	info, err := f.Stat()
	if err != nil {
		t.Fatal(err)
	}
	save("a third, and longer")
	got := make([]byte, info.Size())
	if _, err := f.ReadAt(got, 0); err != nil || string(got) != "the second" {
		t.Errorf("got %q, %v", got, err)
	}
}
