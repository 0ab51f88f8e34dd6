package posix

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// A new file's attributes may wait for its close. Nobody must be able to tell.
var attributeTests = []twinTest{
	{"both mounts see a new file's attributes before its close", newAttributesAreSeen},
	{"a later call is not undone by the close", laterCallsOutlastNewAttributes},
}

var longAgo = time.Unix(1_000_000_000, 5)

// openWithAttributes makes a file as tar does, in a directory that the mount has come to hold.
func openWithAttributes(t *testing.T, top twins, flags int) (twins, *os.File) {
	dir := top.fresh(t)
	must(t, os.WriteFile(dir.join("first").here, nil, 0o644))
	file := dir.join("f")
	f := open(t, file.here, os.O_RDWR|os.O_CREATE|flags)
	write(t, f, "data")
	times := []unix.Timeval{unix.NsecToTimeval(longAgo.UnixNano()), unix.NsecToTimeval(longAgo.UnixNano())}
	must(t, unix.Futimes(int(f.Fd()), times))
	must(t, cmp.Or(f.Chown(os.Getuid(), -1), f.Chmod(0o751)))
	return file, f
}

func hasNewAttributes(info os.FileInfo, err error) error {
	if err != nil {
		return err
	}
	return errors.Join(expect(info.Mode(), 0o751), expect(info.ModTime().Unix(), longAgo.Unix()), expect(info.Size(), 4))
}

func forEachCreation(t *testing.T, name string, test func(t *testing.T, flags int)) {
	t.Run(name, func(t *testing.T) { test(t, 0) })
	t.Run(name+" with O_EXCL", func(t *testing.T) { test(t, os.O_EXCL) })
}

func newAttributesAreSeen(t *testing.T, top twins) {
	looks := map[string]func(file twins, f *os.File) error{
		"fstat":      func(_ twins, f *os.File) error { return hasNewAttributes(f.Stat()) },
		"stat here":  func(file twins, _ *os.File) error { return hasNewAttributes(os.Stat(file.here)) },
		"stat there": func(file twins, _ *os.File) error { return hasNewAttributes(os.Stat(file.there)) },
		"access":     func(file twins, _ *os.File) error { return unix.Access(file.here, unix.X_OK) },
		"list there": func(file twins, _ *os.File) error {
			entries, err := os.ReadDir(filepath.Dir(file.there))
			if err = cmp.Or(err, expect(len(entries), 2)); err != nil {
				return err
			}
			return hasNewAttributes(entries[0].Info())
		},
		"read there": func(file twins, _ *os.File) error {
			got, err := os.ReadFile(file.there)
			return cmp.Or(err, expect(string(got), "data"))
		},
		"chmod after a move out of the directory": func(file twins, f *os.File) error {
			out := top.fresh(t).join("f")
			err := cmp.Or(os.Rename(file.here, out.here), f.Chmod(0o600), f.Chmod(0o751))
			return cmp.Or(err, hasNewAttributes(os.Stat(out.there)), os.Rename(out.here, file.here))
		},
	}
	for name, look := range looks {
		forEachCreation(t, name, func(t *testing.T, flags int) {
			file, f := openWithAttributes(t, top, flags)
			must(t, look(file, f))
			must(t, f.Close())
			must(t, hasNewAttributes(os.Stat(file.there)))
		})
	}
}

func laterCallsOutlastNewAttributes(t *testing.T, top twins) {
	hasMode := func(info os.FileInfo) error { return expect(info.Mode(), 0o600) }
	wasWritten := func(info os.FileInfo) error {
		if !info.ModTime().After(longAgo.Add(time.Hour)) {
			return fmt.Errorf("its time is still %v", info.ModTime())
		}
		return expect(info.Mode(), 0o751)
	}
	writes := func(size int) func(twins, *os.File) error {
		return func(_ twins, f *os.File) error {
			_, err := f.Write(bytes.Repeat([]byte("x"), size))
			return err
		}
	}
	for name, later := range map[string]struct {
		call  func(twins, *os.File) error
		check func(os.FileInfo) error
	}{
		"chmod here":  {func(file twins, _ *os.File) error { return os.Chmod(file.here, 0o600) }, hasMode},
		"chmod there": {func(file twins, _ *os.File) error { return os.Chmod(file.there, 0o600) }, hasMode},
		"small write": {writes(1), wasWritten},
		"large write": {writes(1 << 20), wasWritten},
		"truncate":    {func(_ twins, f *os.File) error { return f.Truncate(1) }, wasWritten},
		"store": {func(_ twins, f *os.File) error {
			page, err := unix.Mmap(int(f.Fd()), 0, 4, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
			if err != nil {
				return err
			}
			page[0] = 'x'
			return cmp.Or(unix.Msync(page, unix.MS_SYNC), unix.Munmap(page))
		}, wasWritten},
	} {
		forEachCreation(t, name, func(t *testing.T, flags int) {
			file, f := openWithAttributes(t, top, flags)
			must(t, later.call(file, f))
			must(t, f.Close())
			info, err := os.Stat(file.there)
			must(t, err)
			must(t, later.check(info))
		})
	}
}
