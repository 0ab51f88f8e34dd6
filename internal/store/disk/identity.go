package disk

import (
	"crypto/rand"
	"errors"
	"io"
	"io/fs"

	"github.com/twinfs/twinfs/internal/durable"
)

// loadIdentity reads the disk's identity, or gives it one.
func (d *Disk) loadIdentity() error {
	var b [8]byte
	path := d.fs.PathJoin(d.dir, "identity")
	file, err := d.fs.Open(path)
	if err == nil {
		_, err = io.ReadFull(file, b[:])
		d.id = order.Uint64(b[:])
		return errors.Join(err, file.Close())
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	rand.Read(b[:])
	b[0] |= 1
	d.id = order.Uint64(b[:])
	if file, err = d.fs.Create(path+".new", writeCategory); err != nil {
		return err
	}
	_, err = file.Write(b[:])
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return errors.Join(d.fs.Rename(path+".new", path), durable.SyncDirVia(d.fs.OpenDir, d.dir))
}

// ID tells this disk from every other, but not from a backup of itself.
func (d *Disk) ID() uint64 { return d.id }

// Living reports whether the disk is between Begin and Suspend.
func (d *Disk) Living() bool { return d.living.Load() }

// Findings rises whenever the disk finds that it does not hold what it thought.
func (d *Disk) Findings() uint64 { return d.findings.Load() }
