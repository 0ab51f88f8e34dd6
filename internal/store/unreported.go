package store

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/durable"
	"github.com/twinfs/twinfs/internal/store/disk"
	"github.com/twinfs/twinfs/internal/wait"
	"github.com/twinfs/twinfs/internal/wire"
)

const (
	// unreportedFile, in the data folder, has a version byte, the names, and a checksum.
	unreportedFile    = "unreported"
	unreportedVersion = 1
	nameBytes         = 32
)

// unreported is the damage that the primary has not heard of. The grid counts those
// copies as sound, so they must not be forgotten at a restart.
type unreported struct {
	mu      sync.Mutex
	names   map[disk.Name]bool
	changed bool
	news    wait.Bell
}

func (u *unreported) add(name disk.Name) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if !u.names[name] && len(u.names) < damageQueue {
		u.names[name], u.changed = true, true
		u.news.Ring()
	}
}

func (u *unreported) remove(name disk.Name) {
	u.mu.Lock()
	defer u.mu.Unlock()
	delete(u.names, name)
	u.changed = true
	u.news.Ring()
}

// take returns the names, if they have changed since the last call.
func (u *unreported) take() (names []disk.Name, changed bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if changed, u.changed = u.changed, false; changed {
		names = slices.Collect(maps.Keys(u.names))
	}
	return names, changed
}

func encodeNames(names []disk.Name) []byte {
	b := []byte{unreportedVersion}
	for _, n := range names {
		for _, field := range [...]uint64{n.Ino, n.Session, n.Number, n.Serial} {
			b = binary.BigEndian.AppendUint64(b, field)
		}
	}
	return binary.BigEndian.AppendUint32(b, wire.Checksum(0, b))
}

// decodeNames returns nothing for a file that is damaged. The scrub makes up for that.
func decodeNames(b []byte) (names []disk.Name) {
	end := len(b) - 4
	if end%nameBytes != 1 || b[0] != unreportedVersion || binary.BigEndian.Uint32(b[end:]) != wire.Checksum(0, b[:end]) {
		return nil
	}
	for n := range slices.Chunk(b[1:end], nameBytes) {
		field := func(i int) uint64 { return binary.BigEndian.Uint64(n[8*i:]) }
		names = append(names, disk.Name{Blob: disk.Blob{Ino: field(0), Session: field(1), Number: field(2)}, Serial: field(3)})
	}
	return names
}

// keepUnreported takes up what the last run left, and keeps the file up to date.
func (s *server) keepUnreported(ctx context.Context) {
	path := s.FS.PathJoin(s.Dir, unreportedFile)
	if file, err := s.FS.Open(path); err == nil {
		b, _ := io.ReadAll(io.LimitReader(file, (damageQueue+1)*nameBytes)) // a short read fails the checksum
		file.Close()
		for _, name := range decodeNames(b) {
			s.noteDamage(name)
		}
	}
	for running := true; running; {
		select {
		case <-s.unreported.news:
		case <-ctx.Done():
		}
		running = sleepAbout(ctx, retryEvery) // most reports are through by then
		if names, changed := s.unreported.take(); changed {
			if err := s.replaceFile(path, encodeNames(names)); err != nil {
				s.Log.Warn("unreported damage could not be recorded", "error", err)
			}
		}
	}
}

func (s *server) replaceFile(path string, contents []byte) error {
	file, err := s.FS.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(contents)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := s.FS.Rename(path+".new", path); err != nil {
		return err
	}
	return durable.SyncDirVia(s.FS.OpenDir, s.Dir)
}
