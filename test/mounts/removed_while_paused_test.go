package mounts

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/twinfs/twinfs/test/gridtest"
)

func TestAFileThatAPausedMountHadJustOpenedOutlastsItsRemoval(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--stores=2", "--rtt=1ms", "--set=grace=1s", "--set=session_timeout=6s")
	north, south := filepath.Join(g.Mount(gridtest.North), "f"), filepath.Join(g.Mount(gridtest.South), "f")
	want := bytes.Repeat([]byte("kept"), 1<<18)
	if err := os.WriteFile(north, want, 0o644); err != nil {
		t.Fatal(err)
	}
	time.Sleep(3 * time.Second) // a mount opens its session within 2 s of starting
	f, err := os.Open(south)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	g.Pause("southmere-mount")
	removed := os.Remove(north)
	time.Sleep(12 * time.Second)
	g.Resume("southmere-mount")

	got, err := io.ReadAll(f)
	if err = errors.Join(removed, err); err != nil || !bytes.Equal(got, want) {
		t.Errorf("the open file gave %d bytes of %d: %v", len(got), len(want), err)
	}
}
