package differential

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/testing/visibility"
	"github.com/twinfs/twinfs/test/gridtest"
)

// compareTrees compares each mount's tree with the local one, once all is closed.
func (r *run) compareTrees() error {
	for mount, dir := range r.mountDirs {
		if err := r.compareEntry(visibility.Mount(mount), r.localDir, dir); err != nil {
			return fmt.Errorf("in the final tree on mount %d: %w", mount, err)
		}
	}
	return nil
}

func (r *run) compareEntry(mount visibility.Mount, local, remote string) error {
	var localStat, remoteStat unix.Stat_t
	if err := unix.Lstat(local, &localStat); err != nil {
		return err
	}
	err := unix.Lstat(remote, &remoteStat)
	if err == nil {
		err = r.compareAttributes(mount, attributesOf(&localStat), attributesOf(&remoteStat))
	}
	if err == nil {
		switch localStat.Mode & unix.S_IFMT {
		case unix.S_IFDIR:
			err = r.compareDirectory(mount, local, remote)
		case unix.S_IFLNK:
			err = compareResults(os.Readlink, local, remote)
		default:
			err = r.compareContents(mount, r.files[localStat.Ino], local, remote)
		}
	}
	if err != nil && local != r.localDir {
		return fmt.Errorf("%s: %w", filepath.Base(local), err)
	}
	return err
}

func compareResults[T any](get func(string) (T, error), local, remote string) error {
	want, err := get(local)
	if err != nil {
		return err
	}
	got, err := get(remote)
	if err == nil && fmt.Sprint(got) != fmt.Sprint(want) {
		return fmt.Errorf("it holds %v, but %v on the local disk", got, want)
	}
	return err
}

func (r *run) compareDirectory(mount visibility.Mount, local, remote string) error {
	if err := openUp(local, remote); err != nil {
		return err
	}
	if err := compareResults(os.ReadDir, local, remote); err != nil {
		return err
	}
	entries, err := os.ReadDir(local)
	for _, entry := range entries {
		if err := r.compareEntry(mount, filepath.Join(local, entry.Name()), filepath.Join(remote, entry.Name())); err != nil {
			return err
		}
	}
	return err
}

// openUp lets a test that is not root's read an entry whose mode has been compared.
func openUp(local, remote string) error {
	if os.Geteuid() == 0 {
		return nil
	}
	if err := os.Chmod(local, 0o700); err != nil {
		return err
	}
	return os.Chmod(remote, 0o700)
}

func (r *run) compareContents(mount visibility.Mount, f *file, local, remote string) error {
	if err := openUp(local, remote); err != nil {
		return err
	}
	if contents, err := os.ReadFile(local); err != nil || !bytes.Equal(contents, f.Local()) {
		return fmt.Errorf("the model is wrong: the local disk has other contents (%v)", err)
	}
	// What was stored through a mapping after the last close has no call that must
	// save it, but it may not be lost.
	deadline := time.Now()
	if f.Unsaved() {
		deadline = deadline.Add(gridtest.Patience / 6)
	}
	for m := range r.mountDirs {
		f.SaveMount(visibility.Mount(m))
	}
	for {
		contents, err := os.ReadFile(remote)
		if err == nil {
			err = f.Latest(mount).CheckRead(0, len(contents)+1, contents)
		}
		if err == nil || time.Now().After(deadline) {
			return err
		}
		time.Sleep(10 * time.Millisecond)
	}
}
