package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/store/disk/device"
)

// The names in a store's data folder.
const (
	identityFile  = "identity"
	indexDir      = "index"
	packsDir      = "packs"
	filesDir      = "blobs"
	incomingDir   = "incoming" // in filesDir: large copies that are still arriving
	quarantineDir = "quarantine"

	packSuffix = ".pack"
	groupShift = 12 // a folder in filesDir holds the large copies among 4,096 serials
)

// A folder is a device with a known disk on it. It names that disk's files.
//
// Every name has the disk's ID in it. So if another disk is mounted over this one,
// or this one is unmounted, nothing there is overwritten or removed in its place.
type folder struct {
	*device.Device
	identity

	mu         sync.Mutex
	quarantine Quarantine
}

func formatID(id uint64) string { return fmt.Sprintf("%016x", id) }

func packName(number, id uint64) string {
	return fmt.Sprintf("%010x-%016x%s", number, id, packSuffix)
}

func groupName(group uint64) string { return fmt.Sprintf("%013x", group) }

// fileName says all that the index knows of a large copy, so that a list of the
// folder is enough to rebuild it.
func fileName(c Copy, id uint64) string {
	return fmt.Sprintf("%016x-%x-%x-%x-%x-%08x-%016x", c.Serial, c.Ino, c.Session, c.Number, c.Size, c.Checksum, id)
}

// parseHex leaves it to its callers to refuse what they would not have written.
func parseHex(name string, into ...*uint64) {
	for i, field := range strings.SplitN(name, "-", len(into)) {
		*into[i], _ = strconv.ParseUint(field, 16, 64)
	}
}

func parsePackName(name string) (number, id uint64, ok bool) {
	parseHex(strings.TrimSuffix(name, packSuffix), &number, &id)
	return number, id, number != 0 && id != 0 && name == packName(number, id)
}

func parseGroupName(name string) (group uint64, ok bool) {
	parseHex(name, &group)
	return group, name == groupName(group)
}

func parseFileName(name string) (c Copy, id uint64, ok bool) {
	var size, checksum uint64
	parseHex(name, &c.Serial, &c.Ino, &c.Session, &c.Number, &size, &checksum, &id)
	c.Size, c.Checksum = int64(size), uint32(checksum)
	return c, id, size <= wire.MaxBlob && id != 0 && name == fileName(c, id)
}

func (f *folder) packPath(number uint64) string { return f.Path(packsDir, packName(number, f.id)) }

func (f *folder) groupPath(group uint64) string { return f.Path(filesDir, groupName(group)) }

func (f *folder) pathOf(p place) string {
	if p.pack != 0 {
		return f.packPath(p.pack)
	}
	return f.Path(filesDir, groupName(p.Serial>>groupShift), fileName(p.Copy, f.id))
}

// makeDir returns once a folder, whose parent exists, is durable.
func (f *folder) makeDir(dir string) error {
	if err := f.FS.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return f.SyncDir(f.FS.PathDir(dir))
}

func (f *folder) remove(path string) error {
	if err := f.FS.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Quarantine counts what the disk could not account for, and has kept. Only an
// operator removes it.
type Quarantine struct{ Files, Bytes int64 }

// setAside moves what is none of this disk's packs or copies into quarantine.
func (f *folder) setAside(path, why string) error { return f.enterQuarantine(path, why, f.FS.Rename) }

// preserve gives a pack a second name, in quarantine. Its good copies go on being
// served, and reclaiming it cannot destroy the rest.
func (f *folder) preserve(path, why string) error {
	size, err := f.SizeOf(path)
	if err != nil {
		return err
	}
	if kept, _ := f.SizeOf(f.Path(quarantineDir, f.FS.PathBase(path))); kept == size {
		return nil // an earlier start found the same
	}
	return f.enterQuarantine(path, why, func(from, to string) error { return vfs.LinkOrCopy(f.FS, from, to) })
}

func (f *folder) enterQuarantine(path, why string, enter func(from, to string) error) error {
	if err := f.makeDir(f.Path(quarantineDir)); err != nil {
		return err
	}
	first := f.Path(quarantineDir, f.FS.PathBase(path))
	for to, n := first, 2; ; to, n = fmt.Sprint(first, ".", n), n+1 {
		if size, err := f.SizeOf(to); err != nil {
			return err
		} else if size >= 0 {
			continue
		}
		if err := enter(path, to); err != nil {
			return err
		}
		f.Log.Error("a file is kept in quarantine", "file", path, "as", to, "why", why)
		return f.SyncDir(f.Path(quarantineDir))
	}
}

// countQuarantine looks afresh, since an operator may have emptied it.
func (f *folder) countQuarantine(pace func() error) error {
	var q Quarantine
	names, err := f.List(f.Path(quarantineDir))
	if err != nil {
		return err
	}
	for _, name := range names {
		size, _ := f.SizeOf(f.Path(quarantineDir, name)) // it may be here for being unreadable
		q.Files, q.Bytes = q.Files+1, q.Bytes+max(size, 0)
		if err := pace(); err != nil {
			return err
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.quarantine = q
	return nil
}

func (f *folder) quarantined() Quarantine {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.quarantine
}

// blameDisk returns nil if an error is about one file alone. Otherwise it returns what
// to tell the caller: no copy may be given up because the whole disk is away, or
// because the process has run out of memory or descriptors.
func (f *folder) blameDisk(err error) error {
	if device.Exhausted(err) {
		return err
	}
	if err := f.present(); err != nil {
		return errOutOfService(err)
	}
	return nil
}

func errOutOfService(why error) error {
	return wire.Errorf(wire.Unreachable, "the store's disk is out of service: %v", why)
}
