package posix

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

var creatingTests = []twinTest{
	{"the creating mount sees the file at once", creatorSeesFileAtOnce},
	{"the other mount sees a file that is held open", heldFileAppears},
	{"closing an empty file commits it", emptyFileIsCommitted},
	{"fstat shows the owner, group and mode", fstatShowsAttributes},
	{"two creators' appends both survive", racingAppendsSurvive},
	{"two creators' locks exclude each other", racingLocksExclude},
	{"neither of two creators truncates the other's writes", racingRewritesOverlay},
	{"a removed directory fails the open", removedDirectoryFailsOpen},
	{"an open outlasts links that keep taking its name", openOutlastsLinks},
}

const creating = os.O_WRONLY | os.O_CREATE | os.O_TRUNC

func creatorSeesFileAtOnce(t *testing.T, top twins) {
	// Each act is the first thing to follow the open, and returns the file's name after it.
	acts := map[string]func(dir string, f *os.File) (string, error){
		"stat": func(_ string, f *os.File) (string, error) {
			byName, err := os.Stat(f.Name())
			if byFile, _ := f.Stat(); err == nil && (!os.SameFile(byName, byFile) || byName.Size() != 4) {
				err = fmt.Errorf("by name it is %v, and by descriptor %v", byName.Sys(), byFile.Sys())
			}
			return "f", err
		},
		"readdir": func(dir string, _ *os.File) (string, error) {
			entries, err := os.ReadDir(dir)
			return "f", errors.Join(err, expect(len(entries), 1))
		},
		"open": func(_ string, f *os.File) (string, error) {
			got, err := os.ReadFile(f.Name())
			return "f", errors.Join(err, expect(string(got), "data"))
		},
		"reopen by descriptor": func(_ string, f *os.File) (string, error) {
			got, err := os.ReadFile(fmt.Sprint("/proc/self/fd/", f.Fd()))
			return "f", errors.Join(err, expect(string(got), "data"))
		},
		"exclusive create": func(_ string, f *os.File) (string, error) {
			_, err := unix.Open(f.Name(), creating|os.O_EXCL, 0o644)
			return "f", expect[error](err, unix.EEXIST)
		},
		"rename": func(dir string, f *os.File) (string, error) { return "g", os.Rename(f.Name(), dir+"/g") },
		"link":   func(dir string, f *os.File) (string, error) { return "g", os.Link(f.Name(), dir+"/g") },
		"unlink": func(_ string, f *os.File) (string, error) { return "", os.Remove(f.Name()) },
		"rmdir": func(dir string, _ *os.File) (string, error) {
			return "f", expect[error](unix.Rmdir(dir), unix.ENOTEMPTY)
		},
		"chmod directory": func(dir string, _ *os.File) (string, error) { return "f", os.Chmod(dir, 0o555) },
		"rename over directory": func(dir string, _ *os.File) (string, error) {
			return "f", expect[error](unix.Rename(dir+".spare", dir), unix.ENOTEMPTY)
		},
		"fchmod": func(_ string, f *os.File) (string, error) { return "f", f.Chmod(0o600) },
		"fsetxattr": func(_ string, f *os.File) (string, error) {
			return "f", unix.Fsetxattr(int(f.Fd()), "user.a", []byte("b"), 0)
		},
		"fgetxattr": func(_ string, f *os.File) (string, error) {
			_, err := unix.Fgetxattr(int(f.Fd()), "user.a", nil)
			return "f", expect[error](err, unix.ENODATA)
		},
		"flock": func(_ string, f *os.File) (string, error) { return "f", flock(f, unix.LOCK_EX) },
	}
	for name, act := range acts {
		t.Run(name, func(t *testing.T) {
			dir := top.fresh(t)
			t.Cleanup(func() { os.Chmod(dir.here, 0o755) })
			must(t, os.Mkdir(dir.here+".spare", 0o755))
			f := open(t, dir.join("f").here, creating)
			write(t, f, "data")
			name, err := act(dir.here, f)
			must(t, err)
			must(t, f.Close())
			if name != "" {
				wantContents(t, dir.join(name).there, "data")
			} else if _, err := os.Stat(dir.join("f").there); !os.IsNotExist(err) {
				t.Fatalf("the removed name gives %v", err)
			}
		})
	}
}

func expect[T comparable](got, want T) error {
	if got != want {
		return fmt.Errorf("got %v, want %v", got, want)
	}
	return nil
}

func heldFileAppears(t *testing.T, dir twins) {
	file := dir.join("file")
	write(t, open(t, file.here, creating), "unsaved")
	gridtest.Eventually(t, "the name to appear", func() error {
		_, err := os.Stat(file.there)
		return err
	})
	gridtest.Eventually(t, "its bytes to be saved for a reader", func() error {
		got, err := os.ReadFile(file.there)
		must(t, err)
		if len(got) > 0 {
			must(t, expect(string(got), "unsaved"))
		}
		return expect(string(got), "unsaved")
	})
}

func emptyFileIsCommitted(t *testing.T, dir twins) {
	for i, finish := range []func(*os.File) error{(*os.File).Close, (*os.File).Sync} {
		file := dir.join(fmt.Sprint(i))
		must(t, finish(open(t, file.here, creating)))
		wantContents(t, file.there, "")
	}
	shell(t, `: > "$1/by-shell"; test -f "$2/by-shell"`, dir.here, dir.there)

	parent := open(t, dir.here, os.O_RDONLY)
	open(t, dir.join("held").here, creating)
	must(t, parent.Sync())
	wantContents(t, dir.join("held").there, "")
}

func fstatShowsAttributes(t *testing.T, top twins) {
	// A default ACL of user::rw-, user:1001:rw-, group::r--, mask::rw-, other::---.
	const defaults = "\x02\x00\x00\x00" + "\x01\x00\x06\x00\xff\xff\xff\xff" + "\x02\x00\x06\x00\xe9\x03\x00\x00" +
		"\x04\x00\x04\x00\xff\xff\xff\xff" + "\x10\x00\x06\x00\xff\xff\xff\xff" + "\x20\x00\x00\x00\xff\xff\xff\xff"
	plain, shared := top.fresh(t), top.fresh(t)
	must(t, unix.Setxattr(shared.here, "system.posix_acl_default", []byte(defaults), 0))
	if os.Geteuid() == 0 {
		must(t, errors.Join(os.Chown(shared.here, -1, team), unix.Chmod(shared.here, 0o2775)))
	}
	for _, dir := range []twins{plain, shared} {
		file := dir.join("file")
		fd, err := unix.Open(file.here, creating, 0o676)
		must(t, err)
		var early, late unix.Stat_t
		must(t, errors.Join(unix.Fstat(fd, &early), unix.Close(fd), unix.Stat(file.there, &late)))
		show := func(s unix.Stat_t) string { return fmt.Sprintf("%d %o %d:%d %d", s.Ino, s.Mode, s.Uid, s.Gid, s.Nlink) }
		must(t, expect(show(early), show(late)))
	}
}

// race has both mounts create one new name at once, many times over.
func race(t *testing.T, dir twins, flags int, check func(file twins, opened [2]*os.File)) {
	for i := range 20 {
		file := dir.join(fmt.Sprint(i))
		var opened [2]*os.File
		var group errgroup.Group
		for i, path := range file.both() {
			group.Go(func() (err error) {
				opened[i], err = os.OpenFile(path, flags, 0o644)
				return err
			})
		}
		must(t, group.Wait())
		check(file, opened)
	}
}

func finishBoth(t *testing.T, opened [2]*os.File, texts ...string) {
	var group errgroup.Group
	for i, f := range opened {
		group.Go(func() error {
			_, err := f.WriteString(texts[i])
			return errors.Join(err, f.Close())
		})
	}
	must(t, group.Wait())
}

func wantEither(t *testing.T, file twins, one, other string) {
	t.Helper()
	got, err := os.ReadFile(file.here)
	if must(t, err); string(got) != one && string(got) != other {
		t.Fatalf("%s has %d bytes, %.60q", filepath.Base(file.here), len(got), got)
	}
	wantContents(t, file.there, string(got))
}

func racingAppendsSurvive(t *testing.T, dir twins) {
	small, large := "small\n", strings.Repeat("large\n", 20_000)
	race(t, dir, os.O_WRONLY|os.O_CREATE|os.O_APPEND, func(file twins, opened [2]*os.File) {
		finishBoth(t, opened, large, small)
		wantEither(t, file, small+large, large+small)
	})
}

func racingLocksExclude(t *testing.T, dir twins) {
	race(t, dir, os.O_WRONLY|os.O_CREATE, func(file twins, opened [2]*os.File) {
		must(t, flock(opened[0], unix.LOCK_EX|unix.LOCK_NB))
		wantError(t, flock(opened[1], unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK)
		_, err := opened[1].Seek(4, 0)
		must(t, err)
		finishBoth(t, opened, "left", "right")
		wantEither(t, file, "leftright", "leftright")
	})
}

func racingRewritesOverlay(t *testing.T, dir twins) {
	race(t, dir, creating, func(file twins, opened [2]*os.File) {
		write(t, opened[0], "the longer one")
		must(t, opened[0].Close())
		write(t, opened[1], "short")
		must(t, opened[1].Close())
		wantEither(t, file, "shortonger one", "shortonger one")
	})
}

func removedDirectoryFailsOpen(t *testing.T, top twins) {
	dir := top.fresh(t)
	held := open(t, dir.here, os.O_RDONLY)
	must(t, os.Remove(dir.there))
	_, err := unix.Openat(int(held.Fd()), "file", creating, 0o644)
	wantError(t, err, unix.ENOENT)
}

// The kernel tries an open only twice. Here each try is likely to meet a link that
// the other mount has just made: the first leads to the second.
func openOutlastsLinks(t *testing.T, dir twins) {
	for round := range 25 {
		name := func(i int) string { return fmt.Sprint(round, "-", i) }
		var linker errgroup.Group
		linker.Go(func() error {
			for i := range 2 {
				if err := unix.Symlink(name(i+1), dir.join(name(i)).there); err != nil && err != unix.EEXIST {
					return err
				}
				time.Sleep(rand.N(2 * time.Millisecond))
			}
			return nil
		})
		must(t, open(t, dir.join(name(0)).here, os.O_RDWR|os.O_CREATE).Close())
		must(t, linker.Wait())
	}
}
