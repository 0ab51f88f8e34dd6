package posix

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

// Only written bytes wait for a close, and nothing that comes later overtakes them.
var closingTests = []twinTest{
	{"a truncation is a change of its own", truncationIsSeenAtOnce},
	{"a shell's redirection empties the file at once", redirectionEmptiesAtOnce},
	{"every close of a shared descriptor saves", everyCloseSaves},
	{"a rename or a link brings what was written", newNameBringsWrites},
	{"a chmod of an open file does not undo a later one", chmodIsNotPostponed},
	{"O_SYNC saves each write", syncedWritesAreSaved},
	{"a mapping is saved by msync and by its end", mappingIsSaved},
	{"a store that changes no byte still sets the time", idleStoreSetsTime},
	{"times set before the close are kept", timesSetBeforeCloseAreKept},
	{"signals do not break changes", signalsDoNotBreakChanges},
}

func truncationIsSeenAtOnce(t *testing.T, dir twins) {
	for name, empty := range map[string]func(path string) *os.File{
		"O_TRUNC": func(path string) *os.File { return open(t, path, os.O_WRONLY|os.O_TRUNC) },
		"ftruncate": func(path string) *os.File {
			f := open(t, path, os.O_WRONLY)
			must(t, f.Truncate(0))
			return f
		},
	} {
		file := dir.join(name)
		save(t, file.here, "the last run")
		first := empty(file.here)
		wantContents(t, file.there, "")
		second := open(t, file.there, os.O_WRONLY)
		_, err := second.WriteAt([]byte("BBBB"), 4)
		must(t, errors.Join(err, second.Close()))
		write(t, first, "AAAA")
		must(t, first.Close())
		wantContents(t, file.there, "AAAABBBB")
	}
}

func newNameBringsWrites(t *testing.T, top twins) {
	// Each gives the file "new/file" the name "good/file".
	for name, publish := range map[string]func(from, to string) error{
		"rename":                    func(from, to string) error { return os.Rename(from+"/file", to+"/file") },
		"link":                      func(from, to string) error { return os.Link(from+"/file", to+"/file") },
		"rename of the directory":   func(from, to string) error { return unix.Rename(from, to) },
		"exchange of the directory": func(from, to string) error { return unix.Renameat2(0, to, 0, from, unix.RENAME_EXCHANGE) },
	} {
		t.Run(name, func(t *testing.T) {
			dir := top.fresh(t)
			from, to := dir.join("new"), dir.join("good")
			must(t, errors.Join(os.Mkdir(from.here, 0o755), os.Mkdir(to.here, 0o755)))
			f := open(t, from.join("file").here, os.O_RDWR|os.O_CREATE)
			write(t, f, "written, ......")
			copy(mapFile(t, f, 15, unix.PROT_READ|unix.PROT_WRITE)[9:], "stored")
			must(t, publish(from.here, to.here))
			wantContents(t, to.join("file").there, "written, stored")
		})
	}
}

func chmodIsNotPostponed(t *testing.T, dir twins) {
	file := dir.join("file")
	f := open(t, file.here, os.O_WRONLY|os.O_CREATE)
	write(t, f, "secret")
	must(t, f.Chmod(0o666))
	must(t, os.Chmod(file.there, 0o600))
	must(t, f.Close())
	if info, err := os.Stat(file.here); err != nil || info.Mode() != 0o600 {
		t.Fatalf("got %v, %v", info, err)
	}
}

func redirectionEmptiesAtOnce(t *testing.T, dir twins) {
	got := shell(t, `
		echo old >"$1"
		{ wc -c <"$2" >&2; echo new; } >"$1"
		cat "$2"
		: >"$1"
		wc -c <"$2"`, dir.join("file").both()...)
	if got != "0\nnew\n0" {
		t.Fatalf("the other mount saw %q", got)
	}
}

func everyCloseSaves(t *testing.T, dir twins) {
	file := dir.join("file")
	save(t, file.here, "old")
	f := open(t, file.here, os.O_WRONLY|os.O_TRUNC)
	write(t, f, "half")
	shell(t, "true") // it has a copy of f until it execs
	wantContents(t, file.there, "half")

	child := script("printf ' and half'")
	child.Stdout = f
	must(t, child.Run())
	wantContents(t, file.there, "half and half")
}

func syncedWritesAreSaved(t *testing.T, dir twins) {
	file := dir.join("file")
	write(t, open(t, file.here, os.O_WRONLY|os.O_CREATE|os.O_SYNC), "safe")
	wantContents(t, file.there, "safe")
}

func mappingIsSaved(t *testing.T, dir twins) {
	file := dir.join("file")
	save(t, file.here, "......")
	f := open(t, file.here, os.O_RDWR)
	mapped := mapFile(t, f, 6, unix.PROT_READ|unix.PROT_WRITE)
	copy(mapped, "ab")
	must(t, unix.Msync(mapped, unix.MS_SYNC))
	wantContents(t, file.there, "ab....")

	copy(mapped[2:], "cd")
	must(t, f.Close())
	wantContents(t, file.there, "abcd..")

	copy(mapped[4:], "ef")
	must(t, unix.Munmap(mapped))
	gridtest.Eventually(t, "the save after munmap", func() error {
		if got, err := os.ReadFile(file.there); string(got) != "abcdef" {
			return fmt.Errorf("read %q, %v", got, err)
		}
		return nil
	})
}

// make(1) goes by the time, whatever the bytes are.
func idleStoreSetsTime(t *testing.T, dir twins) {
	file, then := dir.join("file"), time.Unix(1_000_000_000, 0)
	save(t, file.here, "same")
	must(t, os.Chtimes(file.here, then, then))
	mapped := mapFile(t, open(t, file.here, os.O_RDWR), 4, unix.PROT_READ|unix.PROT_WRITE)
	copy(mapped, "same")
	must(t, unix.Msync(mapped, unix.MS_SYNC))
	if info, err := os.Stat(file.there); err != nil || info.ModTime().Equal(then) {
		t.Fatalf("the time has not moved (%v)", err)
	}
	wantContents(t, file.there, "same")
}

func timesSetBeforeCloseAreKept(t *testing.T, dir twins) {
	file, then := dir.join("file"), time.Unix(1_000_000_000, 123_456_789)
	f := open(t, file.here, os.O_WRONLY|os.O_CREATE)
	write(t, f, "contents")
	must(t, os.Chtimes(file.here, then, then))
	must(t, f.Chmod(0o400))
	must(t, f.Close())
	info, err := os.Stat(file.there)
	must(t, err)
	if !info.ModTime().Equal(then) || info.Mode() != 0o400 {
		t.Fatalf("the file is %v, from %v", info.Mode(), info.ModTime())
	}
}

// signalsDoNotBreakChanges uses raw calls, since package os would retry them.
func signalsDoNotBreakChanges(t *testing.T, dir twins) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	ctx, stop := context.WithCancel(t.Context())
	var storm sync.WaitGroup
	defer storm.Wait()
	defer stop()
	thread := unix.Gettid()
	storm.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(200 * time.Microsecond) {
			_ = unix.Tgkill(os.Getpid(), thread, unix.SIGURG)
		}
	})
	text := strings.Repeat("x", 10_000)
	for i := range 10 {
		sub := dir.join(fmt.Sprint(i))
		must(t, unix.Mkdir(sub.here, 0o755))
		fd, err := unix.Open(sub.here+"/new", unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL, 0o644)
		must(t, err)
		_, err = unix.Write(fd, []byte(text))
		must(t, err)
		must(t, unix.Close(fd))
		must(t, unix.Rename(sub.here+"/new", sub.here+"/done"))
		wantContents(t, sub.there+"/done", text)
	}
}
