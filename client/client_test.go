package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/fstest"
	"testing/iotest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/test/gridtest"

	// This test runs first, and builds twinfs. Without these, that build and
	// `go test` would each compile the servers and their libraries.
	_ "github.com/twinfs/twinfs/internal/access/gateway"
	_ "github.com/twinfs/twinfs/internal/access/mount"
	_ "github.com/twinfs/twinfs/internal/auth/token/login"
	_ "github.com/twinfs/twinfs/internal/meta"
	_ "github.com/twinfs/twinfs/internal/store"
)

func TestMain(m *testing.M) { gridtest.Main(m) }

// A trial has a directory of its own, seen from both sites.
type trial struct {
	*testing.T
	ctx       context.Context
	near, far *client.Dir
}

func (t trial) must(errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func (t trial) fails(err, want error) {
	t.Helper()
	if _, ok := err.(*fs.PathError); !ok || !errors.Is(err, want) {
		t.Errorf("got %v (%[1]T), want a PathError for %v", err, want)
	}
}

func (t trial) write(name, contents string) {
	t.Helper()
	t.must(t.near.WriteFile(t.ctx, name, []byte(contents), 0o644))
}

// holds checks a file from the other site.
func (t trial) holds(name, want string) {
	t.Helper()
	if got, err := t.far.ReadFile(t.ctx, name); err != nil || string(got) != want {
		t.Errorf("%s holds %.40q (%v), want %.40q", name, got, err, want)
	}
}

func errOf[T any](_ T, err error) error { return err }

func TestClient(t *testing.T) {
	g := gridtest.Start(t, "--mounts=0", "--rtt=2ms")
	north, south := g.Client(gridtest.North), g.Client(gridtest.South)
	for name, test := range map[string]func(trial){
		"paths resolve as in the kernel":      testPaths,
		"an open file reads one generation":   testOneGeneration,
		"a put shows only when whole":         testPut,
		"a file is written, synced and moved": testFile,
		"appends from both sites survive":     testAppends,
		"a deadline hides no change":          testDeadlines,
		"attributes are kept":                 testAttributes,
		"a large tree is listed and removed":  testLargeTree,
		"a put from memory is like any other": testPutFromMemory,
		"it is an fs.FS":                      testFS,
		"a put from a file is like any other": testPutFromFiles,
		"a walk lists ahead":                  testListingAhead,
	} {
		t.Run(name, func(t *testing.T) {
			tr := trial{T: t, ctx: t.Context()}
			tr.must(north.Mkdir(tr.ctx, name, 0o755))
			near, errNear := north.OpenDir(tr.ctx, name)
			far, errFar := south.OpenDir(tr.ctx, name)
			tr.must(errNear, errFar)
			tr.near, tr.far = near, far
			test(tr)
		})
	}
	t.Run("the examples run", func(t *testing.T) {
		t.Setenv("TWINFS_CONFIG", g.Config().Path())
		Example()
		ExampleDir_Put()
		ExampleDir_OpenFile()
		ExampleDir_FS()
	})
	if s, err := south.Status(t.Context()); err != nil || s.Mode != "two-site" || s.LeaseSite != gridtest.North {
		t.Errorf("the status is %+v (%v)", s, err)
	}
}

// A save goes on when its caller's time runs out, and the error must say that it may
// have happened. The deadlines grow until they have fallen in every stage of a save.
func testDeadlines(t trial) {
	for call, change := range map[string]func(ctx context.Context, name string) error{
		"put":      func(ctx context.Context, name string) error { return t.near.WriteFile(ctx, name, []byte("new"), 0o644) },
		"truncate": func(ctx context.Context, name string) error { return t.near.Truncate(ctx, name, 1) },
		"close": func(ctx context.Context, name string) error {
			f, err := t.near.OpenFile(ctx, name, os.O_WRONLY, 0)
			if err != nil {
				return err
			}
			return errors.Join(errOf(f.Write([]byte("new"))), f.Close())
		},
	} {
		var refused []string
		err := context.DeadlineExceeded
		for patience := 100 * time.Microsecond; errors.Is(err, context.DeadlineExceeded); patience += patience / 2 {
			name := fmt.Sprint(call, "-within-", patience)
			t.write(name, "old")
			ctx, cancel := context.WithTimeout(t.ctx, patience)
			err = change(ctx, name)
			if cancel(); err != nil && !errors.Is(err, client.ErrUnknownOutcome) {
				refused = append(refused, name)
			}
		}
		t.must(err)
		for _, name := range refused {
			t.holds(name, "old")
		}
	}
}

func testPaths(t trial) {
	d, ctx := t.near, t.ctx
	t.must(d.MkdirAll(ctx, "a/b/c/", 0o755), d.MkdirAll(ctx, "a/b", 0o755))
	t.write("a/b/file", "found")
	t.must(d.Symlink(ctx, "a/b/c", "deep"), d.Symlink(ctx, "../file", "a/b/c/up"), d.Symlink(ctx, d.Path()+"/a", "a/b/top"),
		d.Symlink(ctx, "loop", "loop"), d.Symlink(ctx, "b/new", "a/dangling"))
	for _, name := range []string{"a//b/./file", "deep/../file", "deep/up", "a/b/top/b/c/up", "/../.." + d.Path() + "/deep/up"} {
		t.holds(name, "found")
	}
	t.write("a/dangling", "through")
	t.holds("a/b/new", "through")

	t.fails(errOf(d.Stat(ctx, "loop")), syscall.ELOOP)
	t.fails(errOf(d.Stat(ctx, "a/none/..")), fs.ErrNotExist)
	t.fails(errOf(d.Stat(ctx, "a/b/file/")), syscall.ENOTDIR)
	t.fails(errOf(d.Stat(ctx, "a/b/file/..")), syscall.ENOTDIR)
	t.fails(errOf(d.Open(ctx, "deep")), syscall.EISDIR)
	t.fails(d.Mkdir(ctx, "a", 0o755), fs.ErrExist)
	t.fails(d.MkdirAll(ctx, "a/b/file/x", 0o755), syscall.ENOTDIR)
	t.fails(d.Remove(ctx, "a"), syscall.ENOTEMPTY)
	t.fails(d.RemoveAll(ctx, "a/.."), fs.ErrInvalid)

	t.must(d.RemoveAll(ctx, "deep"))
	t.holds("a/b/c/up", "found")
}

func testOneGeneration(t trial) {
	old := make([]byte, 3<<20)
	rand.NewChaCha8([32]byte{}).Read(old)
	t.write("f", string(old))
	f, err := t.far.Open(t.ctx, "f")
	t.must(err)
	t.write("f", "new")
	t.holds("f", "new")
	t.must(t.near.Remove(t.ctx, "f"))
	if got, err := io.ReadAll(f); err != nil || !bytes.Equal(got, old) {
		t.Errorf("read %d bytes (%v), which are not the old generation", len(got), err)
	}
	t.fails(errOf(f.Write([]byte("x"))), syscall.EBADF)
	t.must(f.Close())
	t.fails(errOf(f.Read(make([]byte, 1))), fs.ErrClosed)
}

// readerFunc runs in mid-stream.
type readerFunc func() error

func (f readerFunc) Read([]byte) (int, error) { return 0, f() }

func testPut(t trial) {
	large := strings.Repeat("data", 1<<19)
	put := func(ctx context.Context, name string, atEnd readerFunc) error {
		return t.near.Put(ctx, name, io.MultiReader(strings.NewReader(large), atEnd), client.PutOptions{})
	}
	t.write("old", "kept")
	for _, name := range []string{"old", "new"} {
		t.fails(put(t.ctx, name, func() error { return io.ErrUnexpectedEOF }), io.ErrUnexpectedEOF)
		ctx, stop := context.WithCancel(t.ctx)
		t.fails(put(ctx, name, func() error { stop(); return io.EOF }), context.Canceled)
	}
	t.holds("old", "kept")
	t.must(put(t.ctx, "new", func() error {
		t.fails(errOf(t.far.Stat(t.ctx, "new")), fs.ErrNotExist)
		return io.EOF
	}))
	t.holds("new", large)
	t.must(put(t.ctx, "raced", func() error { t.write("raced", "first"); return io.EOF }))
	t.holds("raced", large)
	t.fails(t.near.Put(t.ctx, "old", strings.NewReader("x"), client.PutOptions{Exclusive: true}), fs.ErrExist)
	t.write("old", "")
	t.holds("old", "")
}

func testFile(t trial) {
	t.write("f", "the old contents")
	f, err := t.near.Create(t.ctx, "f")
	t.must(err)
	t.must(errOf(f.Write([]byte("hello world"))))
	t.holds("f", "the old contents")
	t.must(f.Sync())
	t.holds("f", "hello world")
	t.must(errOf(f.WriteAt([]byte("J"), 0)), f.Truncate(5), errOf(f.Seek(0, io.SeekStart)), iotest.TestReader(f, []byte("Jello")), f.Close())
	t.must(t.near.Link(t.ctx, "f", "g"), t.near.Rename(t.ctx, "f", "h"), t.near.Truncate(t.ctx, "h", 4))
	t.holds("g", "Jell")
	t.fails(errOf(t.near.OpenFile(t.ctx, "g", os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)), fs.ErrExist)

	ctx, stop := context.WithCancel(t.ctx)
	f, err = t.near.Create(ctx, "g")
	t.must(err)
	t.must(errOf(f.Write([]byte("abandoned"))))
	stop()
	t.fails(f.Close(), context.Canceled)
	t.holds("g", "Jell")
}

func testAppends(t trial) {
	var files []*client.File
	for i, d := range []*client.Dir{t.near, t.far} {
		f, err := d.OpenFile(t.ctx, "log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
		t.must(err)
		t.must(errOf(fmt.Fprintln(f, i)))
		files = append(files, f)
	}
	t.must(files[1].Close(), files[0].Close())
	t.holds("log", "1\n0\n")
}

func testAttributes(t trial) {
	d, ctx, when := t.near, t.ctx, time.Unix(1e9, 7)
	t.write("f", "one")
	before, err := t.far.Stat(ctx, "f")
	t.write("f", "two")
	t.must(err, d.Chown(ctx, "f", -1, os.Getegid()), d.Chmod(ctx, "f", fs.ModeSetuid|0o700), d.Chtimes(ctx, "f", time.Time{}, when),
		d.SetXattr(ctx, "f", "user.a", []byte("1")), d.SetXattr(ctx, "f", "user.b", nil), d.RemoveXattr(ctx, "f", "user.b"))
	info, err := t.far.Stat(ctx, "f")
	t.must(err)
	if info.Mode() != fs.ModeSetuid|0o700 || !info.ModTime().Equal(when) || info.UID() != os.Geteuid() ||
		info.Generation() <= before.Generation() || len(info.Sites()) != 2 || info.Stale() {
		t.Errorf("got %s, generation %d at %v", fs.FormatFileInfo(info), info.Generation(), info.Sites())
	}
	names, errList := t.far.ListXattr(ctx, "f")
	value, errGet := t.far.GetXattr(ctx, "f", "user.a")
	if t.must(errList, errGet); !slices.Equal(names, []string{"user.a"}) || string(value) != "1" {
		t.Errorf("the attributes are %q, and the first is %q", names, value)
	}
	t.fails(errOf(t.far.GetXattr(ctx, "f", "user.b")), syscall.ENODATA)
}

func testLargeTree(t trial) {
	const count = 1100 // more than a page
	t.must(t.near.MkdirAll(t.ctx, "tree/wide", 0o755))
	var group errgroup.Group
	for i := range count {
		group.Go(func() error { return t.near.WriteFile(t.ctx, fmt.Sprintf("tree/wide/%04d", i), nil, 0o644) })
	}
	t.must(group.Wait())
	listed := 0
	for info, err := range t.far.ReadDir(t.ctx, "tree/wide") {
		if t.must(err); info.Name() != fmt.Sprintf("%04d", listed) {
			t.Fatalf("entry %d is %s", listed, info.Name())
		}
		listed++
	}
	if listed != count {
		t.Errorf("listed %d of %d", listed, count)
	}
	t.must(t.far.RemoveAll(t.ctx, "tree"), t.far.RemoveAll(t.ctx, "tree"))
	t.fails(errOf(t.near.Stat(t.ctx, "tree")), fs.ErrNotExist)
}

func testFS(t trial) {
	t.must(t.near.MkdirAll(t.ctx, "dir/empty", 0o755), t.near.Symlink(t.ctx, "dir/b", "link"))
	t.write("a", "")
	t.write("dir/b", "some bytes")
	t.must(fstest.TestFS(t.far.FS(t.ctx), "a", "dir/b", "dir/empty", "link"))
}
