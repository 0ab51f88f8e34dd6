package posix

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

// HDF5, netCDF-4 and SQLite take a shared lock on a file before they read it.
func TestF17ProgramsThatLockCanReadAtACutOffSite(t *testing.T) {
	gridtest.Long(t)
	gridtest.Need(t, "sqlite3")
	g := gridtest.Start(t, "--rtt=2ms")
	db := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}.fresh(t).join("db")
	shell(t, `sqlite3 "$1" 'create table t(n); insert into t values(42)'`, db.there)
	read := func(t *testing.T) {
		if out, _ := exec.Command("sqlite3", "-readonly", db.here, "select n from t").CombinedOutput(); strings.TrimSpace(string(out)) != "42" {
			t.Errorf("SQLite says %q", out)
		}
		f := open(t, db.here, os.O_RDONLY)
		if err := flock(f, unix.LOCK_SH|unix.LOCK_NB); err != nil {
			t.Errorf("the lock with which HDF5 opens a file to read it: %v", err)
		}
	}
	t.Run("while connected", read)

	g.Cut(gridtest.South, gridtest.Witness)
	g.Cut(gridtest.South, gridtest.North)
	gridtest.Eventually(t, "flagged answers", func() error {
		if got := xattr(t, db.here, "user.twinfs.stale"); got != "1" {
			return fmt.Errorf("the flag is %s", got)
		}
		return nil
	})
	_, err := os.ReadFile(db.here)
	must(t, err)
	t.Run("while cut off", read)

	t.Run("a writer is not seen under such a lock", func(t *testing.T) {
		reader, got := open(t, db.here, os.O_RDONLY), make([]byte, 6)
		must(t, flock(reader, unix.LOCK_SH))
		writer := open(t, db.there, os.O_RDWR)
		gridtest.Eventually(t, "the other site to give a lock", func() error { return flock(writer, unix.LOCK_EX|unix.LOCK_NB) })
		write(t, writer, "half a")
		must(t, writer.Sync())
		g.Heal()
		gridtest.Eventually(t, "the mount to see the write", func() error {
			if now, err := os.ReadFile(db.here); err != nil || !strings.HasPrefix(string(now), "half a") {
				return fmt.Errorf("it has not: %v", err)
			}
			return nil
		})
		if _, err := reader.ReadAt(got, 0); err == nil && string(got) != "SQLite" {
			t.Errorf("it read %q", got)
		}
		must(t, flock(reader, unix.LOCK_UN))
		_, err := reader.ReadAt(got, 0)
		must(t, err)
	})
}

// Only a change to the file, while the reader still has the lock, is a reason to fail its reads.
func TestX142ALockThatWasGivenInACutFailsNoReadNeedlessly(t *testing.T) {
	gridtest.Long(t)
	g := gridtest.Start(t, "--rtt=2ms")
	dir := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}.fresh(t)
	same, changed := dir.join("same"), dir.join("changed")
	save(t, same.there, "old")
	save(t, changed.there, "old")
	g.Cut(gridtest.South, gridtest.Witness)
	g.Cut(gridtest.South, gridtest.North)
	gridtest.Eventually(t, "flagged answers", func() error {
		if got := xattr(t, same.here, "user.twinfs.stale"); got != "1" {
			return fmt.Errorf("the flag is %s", got)
		}
		return nil
	})
	holder, former := open(t, same.here, os.O_RDONLY), open(t, changed.here, os.O_RDONLY)
	must(t, flock(holder, unix.LOCK_SH))
	for _, kind := range []int16{unix.F_RDLCK, unix.F_UNLCK} {
		must(t, unix.FcntlFlock(former.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: kind, Len: 3}))
	}
	g.Heal()
	g.WaitHealthy()
	gridtest.Eventually(t, "the mount to save", func() error { return os.WriteFile(changed.here, []byte("new"), 0o644) })
	wantContents(t, same.here, "old")

	if _, err := holder.ReadAt(make([]byte, 3), 0); err != nil {
		t.Errorf("of a file that has not changed: %v", err)
	}
	if _, err := former.ReadAt(make([]byte, 3), 0); err != nil {
		t.Errorf("after its range was unlocked: %v", err)
	}
}

// The pages are the node's, whichever descriptor fills them.
func TestX1601NoOtherDescriptorShowsAWriterToTheHolderOfAStandIn(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2")
	dir := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}.fresh(t)
	early, late := dir.join("early"), dir.join("late")
	holders, others := map[twins]*os.File{}, map[twins]*os.File{}
	for _, file := range []twins{early, late} {
		save(t, file.there, "old")
		others[file] = open(t, file.here, os.O_RDONLY)
	}
	holders[early] = open(t, early.here, os.O_RDONLY)
	g.Cut(gridtest.South, gridtest.Witness)
	g.Cut(gridtest.South, gridtest.North)
	gridtest.Eventually(t, "flagged answers", func() error { return expect(xattr(t, late.here, "user.twinfs.stale"), "1") })
	holders[late] = open(t, late.here, os.O_RDONLY)
	for file, holder := range holders {
		must(t, flock(holder, unix.LOCK_SH))
		gridtest.Eventually(t, "the other site to save", func() error { return os.WriteFile(file.there, []byte("new"), 0o644) })
	}
	g.Heal()
	for file, holder := range holders {
		gridtest.Eventually(t, "the mount to see the save", func() error {
			now, err := os.ReadFile(file.here)
			return errors.Join(err, expect(string(now), "new"))
		})
		got := make([]byte, 3)
		must(t, others[file].Sync())
		if _, err := others[file].ReadAt(got, 0); err == nil && string(got) != "new" || err != nil && file == late {
			t.Errorf("%s: the other descriptor read %q, %v", file.here, got, err)
		}
		if _, err := holder.ReadAt(got, 0); !errors.Is(err, unix.EIO) {
			t.Errorf("%s: the holder read %q, %v", file.here, got, err)
		}
		must(t, flock(holder, unix.LOCK_UN))
		for _, f := range []*os.File{holder, others[file]} {
			_, err := f.ReadAt(got, 0)
			must(t, errors.Join(err, expect(string(got), "new")))
		}
	}
}
