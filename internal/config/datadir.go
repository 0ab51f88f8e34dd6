package config

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/twinfs/twinfs/internal/durable"
	"github.com/twinfs/twinfs/internal/wire"
)

const (
	// StampFile says whose a data folder is. It is the first file made there.
	StampFile = "OWNER"

	diskVersion = 1

	// A process that was just killed holds its locks until the kernel has torn
	// it down, and its replacement should not fail for that.
	lockPatience = time.Second
)

// ErrInUse says that another process has locked a folder.
var ErrInUse = errors.New("in use by another process")

// ClaimDataDir takes a node's data folder for this process until the result is
// closed. It makes and stamps a missing or empty folder, and refuses one that
// is in use, is another node's, or holds files that twinfs did not put there.
func ClaimDataDir(dir, gridID, nodeName string) (io.Closer, error) {
	lock, err := LockDir(dir)
	if errors.Is(err, ErrInUse) {
		return nil, fmt.Errorf("data folder %s is %w; is %s already running?", dir, err, nodeName)
	} else if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) {
		return nil, fmt.Errorf("data folder %s: %w; make it, owned by the user that this runs as (and under systemd, within ReadWritePaths)", dir, err)
	} else if err != nil {
		return nil, fmt.Errorf("data folder %s: %w", dir, err)
	}
	if err := checkStamp(dir, stamp{gridID, nodeName}); err != nil {
		lock.Close()
		return nil, fmt.Errorf("data folder %s: %w", dir, err)
	}
	return lock, nil
}

// LockDir makes a folder if it is missing, and locks it until the result is
// closed or the process ends.
func LockDir(dir string) (io.Closer, error) {
	if err := durable.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	f, err := os.OpenFile(dir, os.O_RDONLY|syscall.O_DIRECTORY, 0)
	if err != nil {
		return nil, err
	}
	for deadline := time.Now().Add(lockPatience); ; time.Sleep(20 * time.Millisecond) {
		err = syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
		if err == nil {
			return dirLock{f}, nil
		}
		if err == syscall.EWOULDBLOCK {
			err = ErrInUse
		}
		if err != ErrInUse || time.Now().After(deadline) {
			f.Close()
			return nil, err
		}
	}
}

type dirLock struct{ dir *os.File }

// Close unlocks first, since a child that has yet to finish its exec has a copy of the
// descriptor, which would keep the lock.
func (l dirLock) Close() error {
	return errors.Join(syscall.Flock(int(l.dir.Fd()), syscall.LOCK_UN), l.dir.Close())
}

func checkStamp(dir string, want stamp) error {
	text, err := os.ReadFile(filepath.Join(dir, StampFile))
	if errors.Is(err, fs.ErrNotExist) {
		return stampEmpty(dir, want)
	} else if err != nil {
		return err
	}
	got, err := decodeStamp(string(text))
	switch {
	case err != nil:
		return err
	case got.grid != want.grid:
		return fmt.Errorf("it belongs to another grid (%s, not %s); give %s its own folder or an empty one",
			got.grid, want.grid, want.node)
	case got.node != want.node:
		return fmt.Errorf("it belongs to %s; give %s its own folder or an empty one", got.node, want.node)
	}
	return nil
}

func stampEmpty(dir string, s stamp) error {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	for _, e := range entries {
		if e.Name() != "lost+found" && !strings.HasPrefix(e.Name(), durable.TempPrefix) {
			return fmt.Errorf("it holds %q but no %s file, so it is not a whole twinfs disk; give %s an empty folder",
				e.Name(), StampFile, s.node)
		}
	}
	return durable.WriteFile(filepath.Join(dir, StampFile), []byte(s.encode()), 0o644)
}

type stamp struct{ grid, node string }

const stampFormat = "twinfs disk %d\ngrid %s\nnode %s\n"

func (s stamp) encode() string {
	body := fmt.Sprintf(stampFormat, diskVersion, s.grid, s.node)
	return fmt.Sprintf("%scrc32c %08x\n", body, wire.Checksum(0, []byte(body)))
}

func decodeStamp(text string) (stamp, error) {
	var s stamp
	var version int
	n, err := fmt.Sscanf(text, stampFormat, &version, &s.grid, &s.node)
	if n > 0 && version != diskVersion {
		return s, fmt.Errorf("it has disk format %d, and this twinfs reads format %d; run the version that wrote it",
			version, diskVersion)
	}
	if err != nil || s.encode() != text {
		return s, fmt.Errorf("its %s file is damaged; empty the folder, and the node will catch up from the others", StampFile)
	}
	return s, nil
}
