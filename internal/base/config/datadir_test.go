package config

import (
	"syscall"
	"testing"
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
