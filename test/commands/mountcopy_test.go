package commands

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/twinfs/twinfs/test/gridtest"
)

func TestACopyThroughAMountIsWholeOrAbsentWhateverDies(t *testing.T) {
	t.Parallel()
	gridtest.Long(t)
	g := gridtest.Start(t, "--stores=2", "--rtt=9ms")
	south, local, large := g.Mount(gridtest.South), t.TempDir(), make([]byte, 8<<20)
	rand.Read(large)
	// begin returns a copy that has passed on most of its input, and has not seen the end of it.
	begin := func(name string) (cp *exec.Cmd, end func() error) {
		cp = g.Command("cp", "-", south+name)
		input, err := cp.StdinPipe()
		succeed(t, err)
		succeed(t, cp.Start())
		_, err = input.Write(large)
		succeed(t, err)
		return cp, input.Close
	}

	killed, _ := begin("/half")
	succeed(t, killed.Process.Kill())
	_ = killed.Wait() // it says that it was killed

	for n := range 2000 {
		succeed(t, os.WriteFile(fmt.Sprint(local, "/", n), large[n:n+n%100*n%90000], 0o644))
	}
	stream, end := begin("/whole")
	tree := g.Command("cp", "-r", local, south+"/tree")
	var said bytes.Buffer
	tree.Stderr = &said
	succeed(t, tree.Start())
	gridtest.Eventually(t, "the copy to begin", func() error { _, err := os.Stat(south + "/tree"); return err })
	g.Kill(gridtest.North)
	if err := errors.Join(end(), stream.Wait(), tree.Wait()); err != nil {
		t.Fatalf("a site's death failed a copy: %v: %s", err, &said)
	}

	back := t.TempDir()
	g.Run("cp", "-r", south+"/tree", south+"/whole", back)
	if out, err := exec.Command("diff", "-r", local, back+"/tree").CombinedOutput(); err != nil {
		t.Errorf("the tree differs: %v: %.500s", err, out)
	}
	if got, err := os.ReadFile(back + "/whole"); !bytes.Equal(got, large) {
		t.Errorf("the stream has %d bytes, or others than were sent: %v", len(got), err)
	}
	if _, err := os.Stat(south + "/half"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a look for the killed command's file gave %v", err)
	}
}

func TestACopyThroughAMountReadsThePast(t *testing.T) {
	t.Parallel()
	gridtest.Long(t)
	g := gridtest.Start(t, "--stores=1", "--rtt=1ms")
	top, local := g.Mount(gridtest.North), t.TempDir()
	succeed(t, os.Mkdir(top+"/p", 0o755))
	g.Run("versions", "on", "/p")
	succeed(t, os.WriteFile(top+"/p/f", []byte("old"), 0o644))
	then := top + "/p/.twinfs-versions/@" + time.Now().UTC().Format(time.RFC3339Nano)
	succeed(t, os.WriteFile(top+"/p/f", []byte("newer"), 0o644))
	for _, dest := range []string{top + "/copy", local + "/copy"} {
		g.Run("cp", "-r", then, dest)
		if got, err := os.ReadFile(dest + "/f"); string(got) != "old" {
			t.Errorf("%s has %q: %v", dest, got, err)
		}
	}
}
