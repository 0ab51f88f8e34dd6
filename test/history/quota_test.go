package history

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/test/gridtest"
)

func wantErrno(t *testing.T, what string, err error, want syscall.Errno) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Errorf("%s: got %v, want %v", what, err, want)
	}
}

func TestQuotasThroughTheMount(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, "--stores=2", "--rtt=1ms", "--set=grace=4s")
	c, mount := g.Client(gridtest.South), g.Mount(gridtest.North)
	p := mount + "/p"
	succeed(t, errors.Join(os.MkdirAll(p+"/dir", 0o755), os.WriteFile(p+"/dir/old", make([]byte, 600<<10), 0o644)))
	walked := g.Run("du", "--json", "/p")
	g.Run("quota", "set", "project", "/p", "--bytes", "1MiB", "--files", "4")
	if counted := g.Run("du", "--json", "/p"); counted != walked || !strings.Contains(counted, `"bytes":614400,"files":3`) {
		t.Errorf("du found %s by walking, and %s from the project", walked, counted)
	}
	var fs syscall.Statfs_t
	if succeed(t, syscall.Statfs(p+"/dir", &fs)); fs.Blocks*uint64(fs.Bsize) != 1<<20 || fs.Files != 4 {
		t.Errorf("statfs shows %+v", fs)
	}

	wantErrno(t, "Put", c.WriteFile(t.Context(), "/p/put", make([]byte, 600<<10), 0o644), syscall.EDQUOT)
	wantErrno(t, "close", os.WriteFile(p+"/new", make([]byte, 600<<10), 0o644), syscall.EDQUOT)
	succeed(t, os.WriteFile(p+"/new", []byte("fits"), 0o644))
	_, err := os.OpenFile(p+"/more", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o644)
	wantErrno(t, "create", err, syscall.EDQUOT)
	wantErrno(t, "mkdir", os.Mkdir(p+"/more", 0o755), syscall.EDQUOT)
	wantErrno(t, "rename", syscall.Rename(p+"/dir", mount+"/dir"), syscall.EXDEV)

	for _, move := range [][]string{{p + "/dir", mount}, {mount + "/dir", p}} {
		if out, err := exec.Command("mv", move...).CombinedOutput(); err != nil {
			t.Fatalf("mv: %v: %s", err, out)
		}
	}

	held, err := os.Open(p + "/dir/old")
	succeed(t, errors.Join(err, os.RemoveAll(p+"/dir")))
	awaitBytes := func(what string, want int64) {
		gridtest.Eventually(t, what, func() error {
			if q := gridtest.ProjectAt(t, c, "/p"); q.Bytes != want {
				return fmt.Errorf("the project is %+v", q)
			}
			return nil
		})
	}
	awaitBytes("the deleted file to count while it is open", 600<<10+4)
	succeed(t, held.Close())
	awaitBytes("the deleted file to count no more", 4)
	g.WaitHealthy()
	g.Run("fsck")
}

type zeros struct{ read int64 }

func (z *zeros) Read(p []byte) (int, error) { z.read += int64(len(p)); clear(p); return len(p), nil }

func TestAWriterFarOverItsQuotaIsStopped(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--mounts=0", "--stores=2", "--rtt=1ms")
	c := g.Client(gridtest.North)
	succeed(t, c.LimitUser(t.Context(), uint32(os.Geteuid()), client.Limits{Bytes: new(int64(1 << 20))}))
	source := new(zeros)
	wantErrno(t, "Put", c.Put(t.Context(), "/f", io.LimitReader(source, 2<<30), client.PutOptions{}), syscall.EDQUOT)
	if source.read > 300<<20 {
		t.Errorf("it took %d bytes first", source.read)
	}
}

func TestARemovedTreeComesBackFromTheTrash(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--stores=2", "--rtt=1ms", "--set=grace=2s")
	c, p := g.Client(gridtest.South), g.Mount(gridtest.North)+"/p"
	files := map[string][]byte{"/run/a": []byte("a"), "/run/deep/er/b": bytes.Repeat([]byte("b"), 300<<10), "/c": []byte("c")}
	succeed(t, os.MkdirAll(p+"/run/deep/er", 0o755))
	for name, data := range files {
		succeed(t, os.WriteFile(p+name, data, 0o644))
	}
	wantFiles := func() {
		t.Helper()
		for name, want := range files {
			if got, err := os.ReadFile(p + name); err != nil || !bytes.Equal(got, want) {
				t.Fatalf("%s has %d bytes, %v", name, len(got), err)
			}
		}
	}
	g.Run("trash", "on", "/p", "--keep", "1d")

	succeed(t, os.RemoveAll(p)) // the project's own directory too
	g.Kill("northgate-meta1")
	wantRefusal(t, g, "no directory to put it in", "trash", "restore", "/p/run/a")
	g.Run("trash", "restore", "/p")
	g.Start("northgate-meta1")
	wantFiles()

	succeed(t, errors.Join(os.Rename(p+"/run/a", p+"/c"), os.RemoveAll(p+"/run/deep")))
	wantRefusal(t, g, "nothing is replaced", "trash", "restore", "/p/c")
	g.Run("trash", "restore", "/p/c", "/p/c.old")
	g.Run("trash", "restore", "/p")
	files["/c"], files["/c.old"] = files["/run/a"], files["/c"]
	delete(files, "/run/a")
	wantFiles()

	succeed(t, os.RemoveAll(p+"/run"))
	g.Run("trash", "empty", "/p/run/deep")
	if q, list := gridtest.ProjectAt(t, c, "/p"), g.Run("trash", "list", "--json"); q.Bytes != 2 || q.DeletedFiles != 1 || strings.Count(list, "\n") != 1 {
		t.Errorf("the project is %+v, and its trash has %s", q, list)
	}
	wantRefusal(t, g, "--shorten", "versions", "on", "/p", "--keep", "1s")
	g.Run("trash", "on", "/p", "--keep", "1s", "--shorten")
	gridtest.Eventually(t, "the trash to expire", func() error {
		if q := gridtest.ProjectAt(t, c, "/p"); q.DeletedFiles != 0 {
			return fmt.Errorf("the project is %+v", q)
		}
		return nil
	})
	g.WaitHealthy()
	g.Run("fsck")
}

func TestX917ARestoreSaysWhatItLeftBelowADirectoryThatHadNoTrash(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--mounts=0", "--stores=2", "--rtt=1ms")
	g.Run("mkdir", "/p")
	g.Run("trash", "on", "/p")
	g.Run("mkdir", "/p/scratch")
	g.Run("trash", "on", "/p/scratch")
	g.Run("mkdir", "/p/scratch/kept")
	g.Run("trash", "on", "/p/scratch/kept")
	g.Run("trash", "off", "/p/scratch")
	g.Run("rm", "-r", "/p")
	for _, path := range []string{"/p", "/p", "/p/scratch"} { // the second finds the first's work
		wantRefusal(t, g, "/p/scratch/kept stays in the trash", "trash", "restore", path)
	}
	g.Run("mkdir", "/p/scratch")
	g.Run("trash", "restore", "/p/scratch/kept")
}

func TestX981AnOldTreeIsRestoredBesideANewOneWithoutComplaint(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--mounts=0", "--stores=2", "--rtt=1ms")
	for _, line := range []string{"mkdir /p", "trash on /p", "mkdir -p /p/d/a", "rm -r /p/d", "mkdir -p /p/d/b", "rm -r /p/d/b", "trash restore /p/d /p/old", "stat /p/old/a"} {
		g.Run(strings.Fields(line)...)
	}
}
