package config

import (
	"syscall"
	"testing"

	"github.com/twinfs/twinfs/internal/testing/gridsim/simdisk"
)

func TestAFolderIsUnlockedThoughAChildHasItsDescriptor(t *testing.T) {
	dir := t.TempDir()
	lock, err := LockDir(dir)
	if err != nil {
		t.Fatal(err)
	}
	inherited, err := syscall.Dup(int(lock.(dirLock).dir.Fd()))
	if err != nil {
		t.Fatal(err)
	}
	defer syscall.Close(inherited)
	lock.Close()
	if lock, err = LockDir(dir); err != nil {
		t.Fatal(err)
	}
	lock.Close()
}

func TestAStampOnABadSectorIsWrittenAgain(t *testing.T) {
	disk := simdisk.New()
	claim := func() error { _, err := ClaimDataDir(disk, "/data", "grid", "node"); return err }
	if err := claim(); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{StampFile, stampCopy} {
		if disk.Spoil("/data/"+name, 0); claim() != nil {
			t.Fatalf("with %s unreadable: %v", name, claim())
		}
	}
	disk.Spoil("/data/"+StampFile, 0)
	if disk.Spoil("/data/"+stampCopy, 0); claim() == nil {
		t.Fatal("a disk with no stamp that can be read was taken")
	}
}
