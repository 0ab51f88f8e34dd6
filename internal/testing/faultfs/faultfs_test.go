package faultfs

import (
	"errors"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func want(t *testing.T, what string, err, wanted error) {
	t.Helper()
	if !errors.Is(err, wanted) {
		t.Errorf("%s: got %v, want %v", what, err, wanted)
	}
}

func diskWithFile(t *testing.T) (vfs.FS, *Switch, vfs.File) {
	s := new(Switch)
	disk := Wrap(vfs.NewMem(), "node", s)
	want(t, "mkdir", disk.MkdirAll("node", 0o700), nil)
	f, err := disk.Create("node/a", vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	_, err = f.Write(make([]byte, 100))
	want(t, "write", err, nil)
	return disk, s, f
}

func TestFaultsReachFilesThatAreAlreadyOpen(t *testing.T) {
	disk, s, f := diskWithFile(t)
	for fault, errs := range map[Fault]struct{ read, write error }{Fail: {syscall.EIO, syscall.EIO}, ReadOnly: {nil, syscall.EROFS}, None: {}} {
		s.Set(fault)
		_, err := f.ReadAt(make([]byte, 1), 0)
		want(t, "read", err, errs.read)
		_, err = disk.List("node")
		want(t, "list", err, errs.read)
		_, err = f.WriteAt([]byte{1}, 0)
		want(t, "write", err, errs.write)
		want(t, "sync", f.Sync(), errs.write)
		want(t, "rename", disk.Rename("node/a", "node/a"), errs.write)
	}
}

func TestAFullDiskTakesOverwritesAndRegainsWhatIsDeleted(t *testing.T) {
	disk, s, f := diskWithFile(t)
	s.Fill(disk, "node", 10)
	n, err := f.Write(make([]byte, 30))
	if want(t, "append", err, syscall.ENOSPC); n != 10 {
		t.Errorf("%d bytes fitted, want 10", n)
	}
	_, err = f.WriteAt(make([]byte, 110), 0)
	want(t, "overwrite", err, nil)
	want(t, "remove", disk.Remove("node/a"), nil)
	if usage, err := disk.GetDiskUsage("node"); err != nil || usage.AvailBytes != 110 {
		t.Errorf("after deleting: %+v, %v", usage, err)
	}
}

func TestAHungOperationEndsWhenTheDiskIsMended(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, s, f := diskWithFile(t)
		s.Set(Hang)
		start := time.Now()
		time.AfterFunc(time.Hour, func() { s.Set(None) })
		if want(t, "sync", f.Sync(), nil); time.Since(start) < time.Hour {
			t.Error("it did not wait")
		}
	})
}

func TestASharedSwitchIsOneSwitch(t *testing.T) {
	path := filepath.Join(t.TempDir(), "switch")
	first, err := Share(path)
	if err != nil {
		t.Fatal(err)
	}
	first.Set(ReadOnly)
	second, err := Share(path)
	if err != nil || second.Fault() != ReadOnly {
		t.Fatal(second, err)
	}
	if second.Set(Fail); first.Fault() != Fail {
		t.Error("the change was not seen")
	}
}
