package disk

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"io/fs"
	"slices"

	"github.com/twinfs/twinfs/internal/base/durable"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/store/disk/device"
)

const (
	identityMagic = "TWD\x01" // the last byte is the version
	identitySize  = len(identityMagic) + 8 + markerSize + sumSize
)

// An identity is chosen when an empty folder is first used. It has a file of its
// own, but every file of data has the ID in its name, and every record has the marker.
type identity struct {
	id     uint64
	marker marker
}

func newIdentity() identity {
	var b [8 + markerSize]byte
	rand.Read(b[:])
	return identity{order.Uint64(b[:]) | 1, marker(b[8:])}
}

func (i identity) encode() []byte {
	b := append(order.AppendUint64([]byte(identityMagic), i.id), i.marker[:]...)
	return order.AppendUint32(b, wire.Checksum(0, b))
}

func decodeIdentity(b []byte) (i identity, ok bool) {
	if len(b) != identitySize {
		return i, false
	}
	i = identity{order.Uint64(b[len(identityMagic):]), marker(b[len(identityMagic)+8:])}
	return i, bytes.Equal(b, i.encode())
}

var (
	errEmpty   = errors.New("the data folder is empty; mount the store's disk there, or restart the store to use the folder as a new disk")
	errSwapped = errors.New("the data folder now holds another disk")
)

// identify says which disk is in the folder, or fails with errEmpty.
func identify(d *device.Device) (identity, error) {
	b, unread := d.ReadUncached(d.Path(identityFile), 0, identitySize)
	if i, ok := decodeIdentity(b); ok {
		return i, nil
	} else if device.Exhausted(unread) {
		return i, unread
	} else if errors.Is(unread, fs.ErrNotExist) {
		unread = nil
	}
	i, named, err := identityOfPacks(d)
	if err == nil && i.id != 0 {
		return i, nil
	}
	// Without a marker no pack can be read, so go on only if all that failed was read.
	if err := cmp.Or(err, unread); err != nil {
		return i, err
	}
	if named == 0 {
		named, err = idOfFiles(d)
		if err != nil || named == 0 {
			return i, cmp.Or(err, errEmpty)
		}
	}
	return identity{named, newIdentity().marker}, nil
}

// identityOfPacks takes the marker from the start of a pack, where no user's bytes
// can be. Failing that, it returns the ID in the packs' names.
func identityOfPacks(d *device.Device) (i identity, named uint64, unread error) {
	names, err := d.List(d.Path(packsDir))
	if err != nil {
		return i, 0, err
	}
	slices.Sort(names)
	for _, name := range slices.Backward(names) {
		number, id, ok := parsePackName(name)
		if !ok {
			continue
		}
		named = id
		b, err := d.ReadUncached(d.Path(packsDir, name), 0, headerSize)
		if len(b) < headerSize {
			unread = cmp.Or(unread, err)
		} else if _, ok := (framing{marker(b), number}).decode(b, 0); ok {
			return identity{id, marker(b)}, id, nil
		}
	}
	return i, named, unread
}

func idOfFiles(d *device.Device) (uint64, error) {
	groups, err := d.List(d.Path(filesDir))
	if err != nil {
		return 0, err
	}
	for _, group := range groups {
		if _, ok := parseGroupName(group); !ok {
			continue
		}
		names, err := d.List(d.Path(filesDir, group))
		if err != nil {
			return 0, err
		}
		for _, name := range names {
			if _, id, ok := parseFileName(name); ok {
				return id, nil
			}
		}
	}
	return 0, nil
}

// present returns nil if this disk is still in the folder, and can be read. It is
// what tells a bad file from a bad disk.
func (f *folder) present() error {
	found, err := identify(f.Device)
	if err == nil && found.id != f.id {
		return errSwapped
	}
	return err
}

// furnish makes the identity's file and the folders, if they are missing or damaged.
func (f *folder) furnish() error {
	b, err := f.ReadUncached(f.Path(identityFile), 0, identitySize)
	if device.Exhausted(err) {
		return err
	}
	if !bytes.Equal(b, f.encode()) {
		f.Log.Info("writing the disk's identity", "disk", formatID(f.id))
		if err := durable.Replace(f.FS, f.Path(identityFile), f.encode()); err != nil {
			return err
		}
	}
	for _, dir := range []string{f.Path(packsDir), f.Path(filesDir), f.Path(filesDir, incomingDir)} {
		if size, err := f.SizeOf(dir); err != nil {
			return err
		} else if size < 0 {
			if err := f.makeDir(dir); err != nil {
				return err
			}
		}
	}
	return nil
}
