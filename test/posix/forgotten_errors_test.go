package posix

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

// One process writes and exits, and another syncs: a database's workers and its checkpointer,
// or "echo >>FILE; sync FILE". The close at an exit has nobody to report to.
func TestF2DroppedBytesAreReportedThoughNobodyHeardTheirClose(t *testing.T) {
	gridtest.Long(t)
	g := gridtest.Start(t, "--rtt=2ms")
	file := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}.fresh(t).join("file")
	save(t, file.here, "first\n")
	syncer := open(t, file.here, os.O_RDWR)
	writer := script(`exec >>"$1"; echo second; read line || true`, file.here)
	goAhead, err := writer.StdinPipe()
	must(t, errors.Join(err, writer.Start()))
	gridtest.Eventually(t, "the write", func() error {
		if info, err := syncer.Stat(); err != nil || info.Size() != int64(len("first\nsecond\n")) {
			return fmt.Errorf("it has not been made: %v", err)
		}
		return nil
	})

	// This one is told nothing either: it is its child's close that meets the error.
	result := twins{file.here + ".result", file.there + ".result"}
	save(t, result.here, "the last good result")
	next := open(t, result.here+".new", os.O_WRONLY|os.O_CREATE|os.O_EXCL)
	write(t, next, "the next result")

	g.Cut(gridtest.South, gridtest.Witness)
	g.Cut(gridtest.South, gridtest.North)
	gridtest.Eventually(t, "the mount to be read-only", func() error {
		if err := os.Mkdir(file.here+".d", 0o755); !errors.Is(err, unix.EROFS) {
			return fmt.Errorf("mkdir gave %v", err)
		}
		return nil
	})
	must(t, errors.Join(goAhead.Close(), writer.Wait())) // it met no error
	shell(t, "true")
	g.Heal()
	g.WaitHealthy()
	gridtest.Eventually(t, "the mount to save again", func() error { return os.WriteFile(file.here+".other", []byte("x"), 0o644) })

	t.Run("an fsync through a descriptor that was open all along", func(t *testing.T) {
		if syncer.Sync() == nil {
			wantContents(t, file.there, "first\nsecond\n")
		}
	})
	t.Run("a rename before the close", func(t *testing.T) {
		if os.Rename(result.here+".new", result.here) == nil {
			wantContents(t, result.there, "the next result")
		}
	})
}

// The kernel tells only the first close of a failed write-back, whosever that is.
func TestF3ACloseFailsIfItsStoresWereDroppedForAFullSpool(t *testing.T) {
	gridtest.Long(t)
	mounts := withFullSpool(t)

	for name, meanwhile := range map[string]func(path string){
		"by itself":                  func(string) {},
		"after a child has been run": func(string) { shell(t, "true") },
		"after another has read it":  func(path string) { _, _ = os.ReadFile(path) },
	} {
		t.Run(name, func(t *testing.T) {
			file := mounts.fresh(t).join("file")
			save(t, file.here, "old contents")
			f := open(t, file.here, os.O_RDWR)
			memory, err := unix.Mmap(int(f.Fd()), 0, len("old contents"), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
			must(t, err)
			copy(memory, "new")
			must(t, unix.Munmap(memory))
			meanwhile(file.here)
			if f.Close() == nil {
				wantContents(t, file.there, "new contents")
			}
		})
	}
}

// withFullSpool returns mounts of which the first cannot save what is stored through a mapping.
func withFullSpool(t *testing.T) twins {
	if os.Geteuid() != 0 {
		gridtest.Skip(t, "only root can mount a small spool")
	}
	g := gridtest.Start(t, "--rtt=2ms")
	spool := t.TempDir()
	must(t, unix.Mount("tmpfs", spool, "tmpfs", 0, "size=1m"))
	t.Cleanup(func() { unix.Unmount(spool, unix.MNT_DETACH) })
	mounts := twins{mountAgain(t, g, "--spool", spool).dir, g.Mount(gridtest.North)}
	_ = os.WriteFile(filepath.Join(spool, "filler"), make([]byte, 2<<20), 0o600)
	return mounts
}

func TestX20ADowngradeFailsIfWhatItPublishesWasDropped(t *testing.T) {
	gridtest.Long(t)
	file := withFullSpool(t).fresh(t).join("file")
	save(t, file.here, "old contents")
	f := open(t, file.here, os.O_RDWR)
	must(t, flock(f, unix.LOCK_EX))
	copy(mapFile(t, f, len("old contents"), unix.PROT_READ|unix.PROT_WRITE), "new")
	if flock(f, unix.LOCK_SH) == nil {
		wantContents(t, file.there, "new contents")
	}
}

// A read first saves what others on its mount have stored through mappings.
func TestP4AReaderIsNotFailedByAnothersMappedPages(t *testing.T) {
	gridtest.Long(t)
	g := gridtest.Start(t, "--rtt=2ms")
	dir := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}
	must(t, os.Mkdir(dir.join("project").here, 0o755))
	g.Run("quota", "set", "project", "/project", "--bytes", "64KiB")
	file := dir.join("project/file")
	const size = 1 << 20
	save(t, file.here, "old")
	must(t, os.Truncate(file.here, size))
	reader, writer := open(t, file.here, os.O_RDWR), open(t, file.here, os.O_RDWR)
	memory := mapFile(t, writer, size, unix.PROT_READ|unix.PROT_WRITE)
	copy(memory, bytes.Repeat([]byte("x"), size))

	got := make([]byte, size)
	if _, err := reader.ReadAt(got, 0); err != nil {
		t.Errorf("the read failed: %v", err)
	}
	if unix.Msync(memory, unix.MS_SYNC) == nil {
		t.Error("the stores were saved beyond the quota")
	}
}

// A shell does not look at what close says.
func TestX22AFileThatHasLostBytesDoesNotReplaceAnother(t *testing.T) {
	gridtest.Long(t)
	g := gridtest.Start(t, "--rtt=2ms")
	dir := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}.join("project")
	must(t, os.Mkdir(dir.here, 0o755))
	g.Run("quota", "set", "project", "/project", "--bytes", "64KiB")
	save(t, dir.join("result").here, "the last good result")
	if script(`cd "$1"; sh -c 'printf %0100000d 0' >new && mv new result`, dir.here).Run() == nil {
		t.Error("the job and its rename succeeded")
	}
	wantContents(t, dir.join("result").there, "the last good result")
	shell(t, `cd "$1"; echo next >new && mv new result`, dir.here)
	wantContents(t, dir.join("result").there, "next\n")
}

// The pages are written back at munmap. Here the file's release, which would save them, never comes.
func TestX23AnUnmountSavesWhatWasUnmapped(t *testing.T) {
	gridtest.Long(t)
	g := gridtest.Start(t, "--rtt=2ms")
	extra := mountAgain(t, g)
	file := twins{extra.dir, g.Mount(gridtest.North)}.fresh(t).join("file")
	save(t, file.here, "old contents")
	f := open(t, file.here, os.O_RDWR)
	memory, err := unix.Mmap(int(f.Fd()), 0, len("old contents"), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	must(t, err)
	copy(memory, "new")
	must(t, unix.Munmap(memory))
	must(t, errors.Join(extra.process.Process.Signal(unix.SIGTERM), extra.process.Wait()))
	wantContents(t, file.there, "new contents")
}

// Scripts try again, and the file has lost its bytes no less the second time.
func TestX140AFileThatHasLostBytesNeverReplacesAnotherUnheard(t *testing.T) {
	gridtest.Long(t)
	g := gridtest.Start(t, "--rtt=2ms")
	project := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}.join("project")
	must(t, os.Mkdir(project.here, 0o755))
	g.Run("quota", "set", "project", "/project", "--bytes", "64KiB")
	for name, replace := range map[string]func(damaged, good string) error{
		"a second try": func(damaged, good string) error { return script(`mv "$1" "$2" || mv "$1" "$2"`, damaged, good).Run() },
		"an exchange":  func(damaged, good string) error { return exchange(damaged, good) },
		"the reverse":  func(damaged, good string) error { return exchange(good, damaged) },
	} {
		t.Run(name, func(t *testing.T) {
			damaged, good := project.join(name+".new"), project.join(name)
			save(t, good.here, "the last good result")
			_ = script(`printf %0100000d 0 >"$1"`, damaged.here).Run()
			if replace(damaged.here, good.here) == nil {
				t.Error("it succeeded")
			}
			wantContents(t, good.there, "the last good result")
			if open(t, damaged.here, os.O_RDONLY).Sync() == nil {
				t.Error("an fsync did not report the loss")
			}
			must(t, replace(damaged.here, good.here))
		})
	}
}

func exchange(a, b string) error {
	return unix.Renameat2(unix.AT_FDCWD, a, unix.AT_FDCWD, b, unix.RENAME_EXCHANGE)
}
