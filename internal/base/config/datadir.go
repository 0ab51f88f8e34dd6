package config

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/base/durable"
	"github.com/twinfs/twinfs/internal/base/gate"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// StampFile says whose a data folder is. It is the first file made there.
	StampFile = "OWNER"
	// stampCopy says the same, so that damage to one small file does not cost a whole disk.
	stampCopy = "OWNER.copy"
	// ProbeFile is what a node writes and reads back, to see that its disk works.
	ProbeFile = "probe"

	// The formats differ only in which releases refuse them. See package gate. A disk of an earlier format
	// is given diskVersion when it is claimed, before anything is written that its release would misread.
	firstDiskVersion   = 3
	diskVersion        = 5
	retiredDiskVersion = 6

	// A process that was just killed holds its locks until the kernel has torn
	// it down, and its replacement should not fail for that.
	lockPatience = time.Second
)

var (
	// ErrInUse says that another process has locked a folder.
	ErrInUse = errors.New("in use by another process")
	// ErrForeignDisk says that a data folder cannot be shown to be the node's own.
	ErrForeignDisk = errors.New("not this node's disk")

	errStampDamaged = fmt.Errorf("its %s file is damaged; empty the folder, and the node will catch up from the others", StampFile)
)

// ClaimDataDir takes a node's data folder for this process until the result is
// closed. It makes and stamps a missing or empty folder, and refuses one that
// is in use, is another node's, or holds files that twinfs did not put there.
func ClaimDataDir(disk vfs.FS, dir, gridID, nodeName string) (io.Closer, error) {
	lock, err := lockDir(disk, dir)
	if errors.Is(err, ErrInUse) {
		return nil, fmt.Errorf("data folder %s is %w; is %s already running?", dir, err, nodeName)
	} else if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) {
		return nil, fmt.Errorf("data folder %s: %w; make it, owned by the user that this runs as (and under systemd, within ReadWritePaths)", dir, err)
	} else if err != nil {
		return nil, fmt.Errorf("data folder %s: %w", dir, err)
	}
	if _, err := checkStamp(disk, dir, stamp{grid: gridID, node: nodeName}, true, func() error { return checkEmpty(disk, dir, nodeName) }); err != nil {
		lock.Close()
		return nil, fmt.Errorf("data folder %s: %w", dir, err)
	}
	return lock, nil
}

// ClaimForNode is ClaimDataDir for a node that is to run. It also checks the grid's Order, and ties the node's latch to the folder.
func (g *Grid) ClaimForNode(latch *gate.Latch, disk vfs.FS, node Node) (io.Closer, error) {
	lock, err := ClaimDataDir(disk, node.Data, g.ID, node.Name)
	if err != nil {
		return nil, err
	}
	if err = checkOrder(disk, node.Data, g.Order()); err == nil {
		err = attachGate(latch, disk, node.Data, g.ID, node.Name)
	}
	if err != nil {
		lock.Close()
		return nil, fmt.Errorf("data folder %s: %w", node.Data, err)
	}
	return lock, nil
}

// LockDir makes a folder if it is missing, and locks it until the result is
// closed or the process ends.
func LockDir(dir string) (io.Closer, error) { return lockDir(vfs.Default, dir) }

func lockDir(disk vfs.FS, dir string) (io.Closer, error) {
	if err := durable.MkdirAllOn(disk, dir, 0o700); err != nil {
		return nil, err
	}
	if info, err := disk.Stat(dir); err == nil && !info.IsDir() {
		return nil, &fs.PathError{Op: "open", Path: dir, Err: syscall.ENOTDIR}
	}
	f, err := disk.OpenDir(dir)
	if err != nil {
		return nil, err
	}
	if f.Fd() == vfs.InvalidFd {
		return f, nil // it is in this process's memory, out of any other's reach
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

type dirLock struct{ dir vfs.File }

// Close unlocks first, since a child that has yet to finish its exec has a copy of the
// descriptor, which would keep the lock.
func (l dirLock) Close() error {
	return errors.Join(syscall.Flock(int(l.dir.Fd()), syscall.LOCK_UN), l.dir.Close())
}

// errUnstamped says that a folder has neither stamp.
var errUnstamped = fmt.Errorf("its data folder is empty or gone; put the disk back, or restart the node to begin on an empty one: %w", fs.ErrNotExist)

// CheckDataDir makes sure that a folder which was claimed is still the node's, and mends
// either stamp from the other. It keeps a node whose disk has been unmounted from starting
// afresh on the file system below.
func CheckDataDir(disk vfs.FS, dir, gridID, nodeName string) error {
	_, err := checkStamp(disk, dir, stamp{grid: gridID, node: nodeName}, false, func() error { return errUnstamped })
	return err
}

// attachGate makes a folder that has been claimed remember that the old protocol is retired, once it is.
func attachGate(latch *gate.Latch, disk vfs.FS, dir, gridID, nodeName string) error {
	check := func(retired bool) (bool, error) {
		return checkStamp(disk, dir, stamp{grid: gridID, node: nodeName, retired: retired}, true, func() error { return errUnstamped })
	}
	marked, err := check(false)
	if err != nil {
		return err
	}
	return latch.Attach(marked, func() error {
		_, err := check(true)
		return err
	})
}

// checkStamp makes sure that the folder is the node's, and then that both its stamps say so.
// If it has neither, mayStamp decides. If want or either stamp says that the old protocol is retired,
// checkStamp reports true, and if align is set both do afterwards. A running node's regular check must
// not align them: the retirement may be between its two writes, and the second would collide with the check's.
func checkStamp(disk vfs.FS, dir string, want stamp, align bool, mayStamp func() error) (retired bool, _ error) {
	names, found := []string{StampFile, stampCopy}, map[string]stamp{}
	var damage, unreadable error
	for _, name := range names {
		text, err := durable.ReadFile(disk, disk.PathJoin(dir, name))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if errors.Is(err, syscall.EIO) { // a bad sector, if the other stamp can be read
			unreadable = err
			continue
		} else if err != nil {
			return false, err
		}
		switch got, err := want.check(string(text)); {
		case errors.Is(err, errStampDamaged):
			damage = err
		case err != nil:
			return false, fmt.Errorf("%w: %w", ErrForeignDisk, err)
		default:
			found[name], want.retired = got, want.retired || got.retired
		}
	}
	if len(found) == 0 {
		if unreadable != nil {
			return false, unreadable
		}
		if damage != nil {
			return false, fmt.Errorf("%w: %w", ErrForeignDisk, damage)
		}
		if err := mayStamp(); err != nil {
			return false, err
		}
	}
	for _, name := range names {
		if _, sound := found[name]; sound && !align {
			continue
		}
		if found[name] == want {
			continue
		}
		if err := durable.Replace(disk, disk.PathJoin(dir, name), []byte(want.encode())); err != nil {
			return false, err
		}
	}
	return want.retired, nil
}

func checkEmpty(disk vfs.FS, dir, node string) error {
	names, err := disk.List(dir)
	for _, name := range names {
		if name != "lost+found" && name != ProbeFile && !strings.HasPrefix(name, durable.TempPrefix) {
			return fmt.Errorf("%w: it holds %q but no %s file; give %s an empty folder", ErrForeignDisk, name, StampFile, node)
		}
	}
	return err
}

// check decodes a stamp's text, and says why that is not this node's, if it is not.
func (s stamp) check(text string) (stamp, error) {
	got, err := decodeStamp(text)
	switch {
	case err != nil:
	case got.grid != s.grid:
		err = fmt.Errorf("it belongs to another grid (%s, not %s); give %s its own folder or an empty one", got.grid, s.grid, s.node)
	case got.node != s.node:
		err = fmt.Errorf("it belongs to %s; give %s its own folder or an empty one", got.node, s.node)
	}
	return got, err
}

type stamp struct {
	grid, node string
	retired    bool // the old protocol is
	earlier    int  // its format, if that is before diskVersion
}

const stampFormat = "twinfs disk %d\ngrid %s\nnode %s\n"

func (s stamp) encode() string {
	version := diskVersion
	if s.retired {
		version = retiredDiskVersion
	} else if s.earlier != 0 {
		version = s.earlier
	}
	return withChecksum(fmt.Sprintf(stampFormat, version, s.grid, s.node))
}

func withChecksum(body string) string {
	return fmt.Sprintf("%scrc32c %08x\n", body, wire.Checksum(0, []byte(body)))
}

// decodeStamp looks at the checksum first, since a flipped bit can pass for another format.
func decodeStamp(text string) (stamp, error) {
	var s stamp
	if body := text[:max(strings.LastIndex(text, "crc32c "), 0)]; withChecksum(body) != text {
		return s, errStampDamaged
	}
	var version int
	n, err := fmt.Sscanf(text, stampFormat, &version, &s.grid, &s.node)
	if s.retired = version == retiredDiskVersion; version < diskVersion {
		s.earlier = version
	}
	if n > 0 && (version < firstDiskVersion || version > retiredDiskVersion) {
		return s, fmt.Errorf("it has disk format %d, and this twinfs reads formats %d to %d; run the version that wrote it",
			version, firstDiskVersion, retiredDiskVersion)
	}
	if err != nil || s.encode() != text {
		return s, errStampDamaged
	}
	return s, nil
}
