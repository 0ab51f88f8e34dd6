package posix

import (
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
	"pgregory.net/rapid"
)

// operation does something under root, and returns what it saw.
type operation func(root string) (string, error)

// compareWithLocalDisk does random operations, each through either mount and in a
// local directory. Results, errors and the trees must all agree.
func compareWithLocalDisk(t *testing.T, mounts twins) {
	if checks := flag.Lookup("rapid.checks"); os.Getenv("TWINFS_TEST_LONG") == "" && checks.Value.String() == checks.DefValue {
		must(t, checks.Value.Set("15"))
	}
	scratch := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		dir := mounts.fresh(t)
		local, err := os.MkdirTemp(scratch, "")
		must(t, err)
		actions := map[string]func(*rapid.T){}
		for name, draw := range operations {
			actions[name] = func(t *rapid.T) {
				do := draw(t)
				root := []string{dir.here, dir.there}[rapid.IntRange(0, 1).Draw(t, "mount")]
				if got, want := outcome(do(root)), outcome(do(local)); got != want {
					t.Fatalf("%s gave %s; a local disk gives %s", name, got, want)
				}
			}
		}
		for _, root := range []string{dir.here, local} {
			must(t, os.Mkdir(root+"/a", 0o755))
			save(t, root+"/a/a", "first")
			save(t, root+"/b", "second")
		}
		t.Repeat(actions)
		for _, root := range dir.both() {
			if got, want := outcome(describeTree(root)), outcome(describeTree(local)); got != want {
				t.Fatalf("%s has\n%s\nand the local disk has\n%s", root, got, want)
			}
		}
	})
}

func outcome(saw string, err error) string {
	if errno, ok := errors.AsType[syscall.Errno](err); ok {
		return unix.ErrnoName(errno)
	}
	return fmt.Sprint(saw, " ", err)
}

var (
	anyPath   = rapid.SampledFrom([]string{"/b", "/a/a", "/c", "/a", "/a/b", "/c/a", "/c/b", "/a/b/c", "/\xff \n"})
	anyOffset = rapid.Int64Range(0, 20_000)
)

var operations = map[string]func(*rapid.T) operation{
	"write": func(t *rapid.T) operation {
		flags := rapid.SampledFrom([]int{os.O_CREATE, 0, os.O_CREATE | os.O_TRUNC, os.O_CREATE | os.O_EXCL, os.O_APPEND}).Draw(t, "flags")
		data := strings.Repeat(rapid.StringMatching(`[a-z]{3}`).Draw(t, "text"), rapid.IntRange(0, 5000).Draw(t, "times"))
		offset := anyOffset.Draw(t, "offset")
		return withFile(t, flags, func(fd int) error {
			_, err := unix.Pwrite(fd, []byte(data), offset)
			return err
		})
	},
	"fallocate": func(t *rapid.T) operation {
		mode := rapid.SampledFrom([]uint32{0, unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE}).Draw(t, "mode")
		offset, length := anyOffset.Draw(t, "offset"), 1+anyOffset.Draw(t, "length")
		return withFile(t, 0, func(fd int) error { return unix.Fallocate(fd, mode, offset, length) })
	},
	"ftruncate": func(t *rapid.T) operation {
		size := anyOffset.Draw(t, "size")
		return withFile(t, 0, func(fd int) error { return unix.Ftruncate(fd, size) })
	},
	"truncate": func(t *rapid.T) operation {
		size := anyOffset.Draw(t, "size")
		return onPath(t, func(path string) error { return unix.Truncate(path, size) })
	},
	"chmod": func(t *rapid.T) operation {
		mode := 0o700 | rapid.Uint32Range(0, 0o77).Draw(t, "mode")
		return onPath(t, func(path string) error { return unix.Chmod(path, mode) })
	},
	"mkdir": func(t *rapid.T) operation {
		return onPath(t, func(path string) error { return unix.Mkdir(path, 0o777) })
	},
	"symlink": func(t *rapid.T) operation {
		target := anyPath.Draw(t, "target")[1:]
		return onPath(t, func(path string) error { return unix.Symlink(target, path) })
	},
	"rmdir":  func(t *rapid.T) operation { return onPath(t, unix.Rmdir) },
	"unlink": func(t *rapid.T) operation { return onPath(t, unix.Unlink) },
	"link":   func(t *rapid.T) operation { return onPaths(t, unix.Link) },
	"rename": func(t *rapid.T) operation {
		flags := rapid.SampledFrom([]uint{0, unix.RENAME_NOREPLACE, unix.RENAME_EXCHANGE}).Draw(t, "flags")
		return onPaths(t, func(from, to string) error { return unix.Renameat2(unix.AT_FDCWD, from, unix.AT_FDCWD, to, flags) })
	},
	"examine": func(t *rapid.T) operation {
		path := anyPath.Draw(t, "path")
		return func(root string) (string, error) { return describe(root + path) }
	},
	"walk": func(*rapid.T) operation { return describeTree },
}

func onPath(t *rapid.T, do func(path string) error) operation {
	path := anyPath.Draw(t, "path")
	return func(root string) (string, error) { return "", do(root + path) }
}

func onPaths(t *rapid.T, do func(from, to string) error) operation {
	from, to := anyPath.Draw(t, "from"), anyPath.Draw(t, "to")
	return func(root string) (string, error) { return "", do(root+from, root+to) }
}

func withFile(t *rapid.T, flags int, do func(fd int) error) operation {
	return onPath(t, func(path string) error {
		fd, err := unix.Open(path, flags|unix.O_WRONLY|unix.O_CLOEXEC, 0o666)
		if err != nil {
			return err
		}
		return errors.Join(do(fd), unix.Close(fd))
	})
}

// describe gives what file systems agree on about an entry.
func describe(path string) (string, error) {
	var stat unix.Stat_t
	if err := unix.Lstat(path, &stat); err != nil {
		return "", err
	}
	switch stat.Mode & unix.S_IFMT {
	case unix.S_IFDIR:
		return fmt.Sprintf("%o", stat.Mode), nil
	case unix.S_IFLNK:
		target, err := os.Readlink(path)
		return fmt.Sprintf("%d names, %d bytes, to %q", stat.Nlink, stat.Size, target), err
	}
	data, err := os.ReadFile(path)
	return fmt.Sprintf("%o, %d names, %d bytes, sum %x", stat.Mode, stat.Nlink, stat.Size, crc32.ChecksumIEEE(data)), err
}

func describeTree(root string) (string, error) {
	var tree strings.Builder
	err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		text, err := describe(path)
		fmt.Fprintf(&tree, "%q %v %s\n", path[len(root):], entry.Type(), text)
		return err
	})
	return tree.String(), err
}
