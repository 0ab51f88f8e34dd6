package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"sync/atomic"

	"github.com/twinfs/twinfs/internal/store/disk/device"
)

// largeFiles looks after the copies that have a file each.
type largeFiles struct {
	*folder
	groupMade atomic.Uint64 // one more than a folder of them that is known to be durable
	failed    atomic.Bool   // writing one failed, and no probe has written a file since
}

// makeGroup returns once a group's folder is durable.
func (l *largeFiles) makeGroup(group uint64) error {
	if l.groupMade.Load() == group+1 {
		return nil
	}
	if err := l.present(); err != nil {
		return err
	}
	if err := l.makeDir(l.groupPath(group)); err != nil {
		return err
	}
	l.groupMade.Store(group + 1)
	return nil
}

// incomingPath is random, since an upload may outlast the volume that it began on.
func (l *largeFiles) incomingPath() string {
	return l.Path(filesDir, incomingDir, fmt.Sprintf("%016x", rand.Uint64()))
}

// fail has the next probe try a file too: the log may work where new files do not.
func (l *largeFiles) fail(err error) error {
	l.failed.Store(true)
	return err
}

func (l *largeFiles) probe() error {
	path := l.incomingPath()
	file, err := l.FS.Create(path, device.WriteCategory)
	if err != nil {
		return err
	}
	_, err = file.Write(make([]byte, device.SectorSize))
	return errors.Join(err, file.Sync(), file.Close(), l.remove(path))
}

// removeAll durably removes those of the copies that exist. No file is still to come below lowWater.
func (l *largeFiles) removeAll(files []place, lowWater func() uint64) error {
	groups := map[uint64]bool{}
	for _, p := range files {
		if err := l.remove(l.pathOf(p)); err != nil {
			return err
		}
		groups[p.Serial>>groupShift] = true
	}
	for group := range groups {
		err := l.SyncDir(l.groupPath(group))
		if errors.Is(err, fs.ErrNotExist) { // another deletion has removed the folder, which a power cut would bring back as it was last synced
			err = l.SyncDir(l.Path(filesDir))
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if group < lowWater()>>groupShift {
			_ = l.FS.Remove(l.groupPath(group)) // succeeds only if it is empty
		}
	}
	return nil
}
