package posix

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"slices"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

var lockTests = []twinTest{
	{"flock excludes the other mount", flockExcludesOtherMount},
	{"a lock is free once close has returned", closeFreesLock},
	{"fcntl locks ranges, until any close", fcntlLocksRanges},
	{"a counter under a lock loses nothing", counterUnderLockLosesNothing},
	{"a lock brings a mapping up to date", lockRefreshesMapping},
	{"an unlock saves what was stored in a mapping", unlockSavesMapping},
	{"a signal ends the wait for a lock", signalEndsWaitForLock},
}

func flock(f *os.File, how int) error {
	for {
		if err := unix.Flock(int(f.Fd()), how); err != unix.EINTR {
			return err
		}
	}
}

func lockRange(f *os.File, kind int16, start, length int64) error {
	return unix.FcntlFlock(f.Fd(), unix.F_SETLK, &unix.Flock_t{Type: kind, Start: start, Len: length})
}

func openBoth(t *testing.T, file twins) (here, there *os.File) {
	save(t, file.here, "contents")
	return open(t, file.here, os.O_RDWR), open(t, file.there, os.O_RDWR)
}

func flockExcludesOtherMount(t *testing.T, dir twins) {
	here, there := openBoth(t, dir.join("file"))
	must(t, flock(here, unix.LOCK_SH))
	must(t, flock(there, unix.LOCK_SH|unix.LOCK_NB))
	must(t, flock(there, unix.LOCK_UN))
	must(t, flock(here, unix.LOCK_EX))
	wantError(t, flock(there, unix.LOCK_SH|unix.LOCK_NB), unix.EWOULDBLOCK)
	must(t, here.Close())
	must(t, flock(there, unix.LOCK_EX))
}

func fcntlLocksRanges(t *testing.T, dir twins) {
	file := dir.join("file")
	here, there := openBoth(t, file)
	must(t, lockRange(here, unix.F_WRLCK, 10, 10))
	must(t, lockRange(there, unix.F_WRLCK, 20, 0))
	wantError(t, lockRange(there, unix.F_RDLCK, 19, 1), unix.EAGAIN)

	holder := unix.Flock_t{Type: unix.F_RDLCK}
	must(t, unix.FcntlFlock(there.Fd(), unix.F_GETLK, &holder))
	if holder.Type != unix.F_WRLCK || holder.Start != 10 || holder.Len != 10 {
		t.Fatalf("the conflicting lock is %+v", holder)
	}
	must(t, open(t, file.here, os.O_RDONLY).Close())
	must(t, lockRange(there, unix.F_WRLCK, 0, 0))
}

// increment adds one to a counter, with no open, fsync or close to carry it.
func increment(f *os.File) error {
	if err := flock(f, unix.LOCK_EX); err != nil {
		return err
	}
	counter := make([]byte, 8)
	_, err := f.ReadAt(counter, 0)
	if err == nil || err == io.EOF {
		binary.BigEndian.PutUint64(counter, binary.BigEndian.Uint64(counter)+1)
		_, err = f.WriteAt(counter, 0)
	}
	return errors.Join(err, flock(f, unix.LOCK_UN))
}

func counterUnderLockLosesNothing(t *testing.T, dir twins) {
	const rounds = 10
	counter := dir.join("counter")
	var workers errgroup.Group
	for _, path := range slices.Repeat(counter.both(), 2) {
		f := open(t, path, os.O_RDWR|os.O_CREATE)
		workers.Go(func() (err error) {
			for i := 0; i < rounds && err == nil; i++ {
				err = increment(f)
			}
			return err
		})
	}
	must(t, workers.Wait())
	wantContents(t, counter.here, string(binary.BigEndian.AppendUint64(nil, 4*rounds)))
}

func lockRefreshesMapping(t *testing.T, dir twins) {
	here, there := openBoth(t, dir.join("file"))
	mapped := mapFile(t, here, 8, unix.PROT_READ)
	before := bytes.Clone(mapped)
	must(t, flock(there, unix.LOCK_EX))
	write(t, there, "CONTENTS")
	must(t, flock(there, unix.LOCK_UN))
	must(t, flock(here, unix.LOCK_SH))
	if string(mapped) != "CONTENTS" {
		t.Fatalf("the mapping went from %q to %q", before, mapped)
	}
}

// A page left dirty would be missed by the next holder, and later be written over its save.
func unlockSavesMapping(t *testing.T, dir twins) {
	file := dir.join("file")
	here, there := openBoth(t, file)
	mapped := mapFile(t, here, 8, unix.PROT_READ|unix.PROT_WRITE)
	must(t, flock(here, unix.LOCK_EX))
	copy(mapped[4:], "ENTS")
	must(t, flock(here, unix.LOCK_UN))
	must(t, flock(there, unix.LOCK_EX))
	write(t, there, "CONT")
	must(t, flock(there, unix.LOCK_UN))
	must(t, flock(here, unix.LOCK_EX))
	must(t, flock(here, unix.LOCK_UN))
	wantContents(t, file.there, "CONTENTS")
}

func signalEndsWaitForLock(t *testing.T, dir twins) {
	gridtest.Need(t, "flock")
	file := dir.join("file")
	_, there := openBoth(t, file)
	must(t, flock(there, unix.LOCK_EX))
	shell(t, `flock --timeout 0.3 --conflict-exit-code 0 "$1" false`, file.here) // by SIGALRM
	must(t, flock(there, unix.LOCK_UN))
	must(t, flock(there, unix.LOCK_EX|unix.LOCK_NB))
}

// The kernel tells the mount of the last close only after that has returned.
func closeFreesLock(t *testing.T, dir twins) {
	file := dir.join("file")
	save(t, file.here, "")
	ofd := func(f *os.File, command int) (unix.Flock_t, error) {
		lock := unix.Flock_t{Type: unix.F_WRLCK}
		err := unix.FcntlFlock(f.Fd(), command, &lock)
		return lock, err
	}
	// Another test's child would keep a file open, and so locked, from its fork to its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	for name, take := range map[string]func(*os.File) error{
		"flock":       func(f *os.File) error { return flock(f, unix.LOCK_EX|unix.LOCK_NB) },
		"F_OFD_SETLK": func(f *os.File) error { _, err := ofd(f, unix.F_OFD_SETLK); return err },
	} {
		for _, path := range slices.Repeat([]string{file.here, file.here, file.there, file.there}, 5) {
			f := open(t, path, os.O_RDWR)
			if lock, err := ofd(f, unix.F_OFD_GETLK); err != nil || lock.Type != unix.F_UNLCK {
				t.Fatalf("%s: after a close, found %+v, %v", name, lock, err)
			}
			must(t, take(f))
			must(t, f.Close())
		}
	}
}
