// Package simdisk is a disk in memory that can lose power, rot and be copied. Package
// faultfs, wrapped round it, makes it fail, fill and hang.
//
// It keeps what a journalling file system promises, and no more:
//   - A file's bytes and size are safe once it has been synced. Of the rest, any sectors may survive.
//   - A change to a folder is safe once that folder has been synced. Of the rest, the oldest
//     few survive, and a rename is never split.
//
// Pebble's own crashable file system copies a whole file at each sync, which costs too much
// under a journal, and has neither Linux's errors nor torn pages.
//
// It is for use under package sched, and takes no locks.
package simdisk

import (
	"bytes"
	"io"
	"io/fs"
	"iter"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const capacity = 1 << 40

// A Disk is a vfs.FS.
type Disk struct {
	// SyncTime returns how long a sync takes.
	SyncTime func() time.Duration
	// Notes are for a judge to keep, about files that are gone. A copy of the disk starts with the same.
	Notes map[string][]string

	root    *inode
	pending []dirChange // oldest first
}

// A dirChange sets some names at once. A nil inode removes one.
type dirChange []dirEntry

type dirEntry struct {
	dir  *inode
	name string
	to   *inode
}

func (e dirEntry) applyTo(entries map[string]*inode) {
	if e.to == nil {
		delete(entries, e.name)
	} else {
		entries[e.name] = e.to
	}
}

// New returns an empty disk.
func New() *Disk {
	return &Disk{SyncTime: func() time.Duration { return 0 }, Notes: map[string][]string{}, root: newDir()}
}

// AfterPowerLoss returns what would be left if the power failed now.
func (d *Disk) AfterPowerLoss() *Disk {
	survival := []float64{0, 0, 0.5, 0.9, 1}[rand.IntN(5)]
	return d.copy(rand.IntN(len(d.pending)+1), survival)
}

// Synced returns a copy of just what is sure to survive.
func (d *Disk) Synced() *Disk { return d.copy(0, 0) }

// Copy returns a copy of all that has been written.
func (d *Disk) Copy() *Disk { return d.copy(len(d.pending), 1) }

func (d *Disk) copy(changes int, survival float64) *Disk {
	var copyOf func(*inode) *inode
	copies := map[*inode]*inode{} // folders and hard links; other files are met only once
	copyOf = func(n *inode) *inode {
		if made := copies[n]; made != nil {
			return made
		}
		if !n.isDir() {
			made := n.survivor(survival)
			if made.linked = n.linked; n.linked {
				copies[n] = made
			}
			return made
		}
		made, entries := newDir(), maps.Clone(n.syncedEntries)
		copies[n] = made
		for _, change := range d.pending[:changes] {
			for _, e := range change {
				if e.dir == n {
					e.applyTo(entries)
				}
			}
		}
		for _, name := range slices.Sorted(maps.Keys(entries)) {
			made.entries[name] = copyOf(entries[name])
		}
		made.syncedEntries = maps.Clone(made.entries)
		return made
	}
	return &Disk{SyncTime: d.SyncTime, Notes: maps.Clone(d.Notes), root: copyOf(d.root)}
}

func (d *Disk) change(c ...dirEntry) {
	for _, e := range c {
		e.applyTo(e.dir.entries)
	}
	d.pending = append(d.pending, c)
}

// syncDir makes a folder's changes safe, and those on which they depend.
func (d *Disk) syncDir(dir *inode) {
	needed := []*inode{dir}
	var safe, rest []dirChange
	for _, c := range slices.Backward(d.pending) {
		if slices.ContainsFunc(c, func(e dirEntry) bool { return slices.Contains(needed, e.dir) }) {
			needed, safe = append(needed, c[0].dir, c[len(c)-1].dir), append(safe, c)
		} else {
			rest = append(rest, c)
		}
	}
	for _, c := range slices.Backward(safe) {
		for _, e := range c {
			e.applyTo(e.dir.syncedEntries)
		}
	}
	slices.Reverse(rest)
	d.pending = rest
}

// Stored returns how many bytes its files hold, leaving out pages of zeros.
func (d *Disk) Stored() int64 { return d.root.stored() }

// Files returns the paths of the files under a folder that are not empty, in order.
func (d *Disk) Files(dir string) (paths []string) {
	switch n, _ := d.find("", dir); {
	case n == nil:
	case n.isDir():
		for _, name := range slices.Sorted(maps.Keys(n.entries)) {
			paths = append(paths, d.Files(path.Join(dir, name))...)
		}
	case n.size > 0:
		paths = []string{dir}
	}
	return paths
}

// A Place is that of one byte.
type Place struct {
	File   string
	Offset int64
}

// Search yields, for each place where a marker lies within one page of a file, the bytes
// of that file from a little before it, and where they start.
func (d *Disk) Search(marker []byte, before, length int) iter.Seq2[Place, []byte] {
	return func(yield func(Place, []byte) bool) {
		for _, name := range d.Files("/") {
			n, _ := d.find("", name)
			for i, p := range n.pages {
				for at := 0; p != nil; at++ {
					found := bytes.Index(p[at:], marker)
					if found < 0 {
						break
					}
					at += found
					data, start := make([]byte, length), int64(i*pageSize+at-before)
					if _, err := (&file{inode: n}).ReadAt(data, max(start, 0)); err == nil && !yield(Place{name, start}, data) {
						return
					}
				}
			}
		}
	}
}

// Flip inverts one bit of a file, on the disk itself.
func (d *Disk) Flip(name string, offset int64, bit int) {
	if n, _ := d.find("", name); n != nil && offset < n.size {
		n.flip(offset, bit)
	}
}

// Spoil makes one page of a file unreadable, until it is written again.
func (d *Disk) Spoil(name string, offset int64) {
	if n, _ := d.find("", name); n != nil && offset < n.size {
		n.unreadable = append(n.unreadable, offset/pageSize)
	}
}

func failure(op, name string, errno syscall.Errno) error {
	return &fs.PathError{Op: op, Path: name, Err: errno}
}

func (d *Disk) find(op, name string) (*inode, error) {
	n := d.root
	for step := range strings.SplitSeq(path.Clean(name), "/") {
		switch {
		case step == "" || step == ".":
		case !n.isDir():
			return nil, failure(op, name, syscall.ENOTDIR)
		case n.entries[step] == nil:
			return nil, failure(op, name, syscall.ENOENT)
		default:
			n = n.entries[step]
		}
	}
	return n, nil
}

// entry returns a name's place, and what is there.
func (d *Disk) entry(op, name string) (dirEntry, error) {
	dir, err := d.find(op, path.Dir(path.Clean(name)))
	if err != nil {
		return dirEntry{}, err
	} else if !dir.isDir() {
		return dirEntry{}, failure(op, name, syscall.ENOTDIR)
	}
	return dirEntry{dir, path.Base(name), dir.entries[path.Base(name)]}, nil
}

// Create implements vfs.FS.
func (d *Disk) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	e, err := d.entry("open", name)
	if err != nil {
		return nil, err
	} else if e.to != nil && e.to.isDir() {
		return nil, failure("open", name, syscall.EISDIR)
	}
	e.to = &inode{modified: time.Now()}
	d.change(e)
	return &file{disk: d, inode: e.to, name: name}, nil
}

// Open implements vfs.FS.
func (d *Disk) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	n, err := d.find("open", name)
	if err != nil {
		return nil, err
	}
	return &file{disk: d, inode: n, name: name}, nil
}

// OpenReadWrite implements vfs.FS.
func (d *Disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	if f, err := d.Open(name); err == nil {
		return f, nil
	}
	return d.Create(name, category)
}

// OpenDir implements vfs.FS.
func (d *Disk) OpenDir(name string) (vfs.File, error) { return d.Open(name) }

// Link implements vfs.FS.
func (d *Disk) Link(oldname, newname string) error {
	n, err := d.find("link", oldname)
	if err != nil {
		return err
	}
	e, err := d.entry("link", newname)
	if err != nil {
		return err
	} else if e.to != nil {
		return failure("link", newname, syscall.EEXIST)
	}
	e.to, n.linked = n, true
	d.change(e)
	return nil
}

// Remove implements vfs.FS.
func (d *Disk) Remove(name string) error {
	e, err := d.entry("remove", name)
	switch {
	case err != nil:
		return err
	case e.to == nil:
		return failure("remove", name, syscall.ENOENT)
	case len(e.to.entries) > 0:
		return failure("remove", name, syscall.ENOTEMPTY)
	}
	d.change(dirEntry{e.dir, e.name, nil})
	return nil
}

// RemoveAll implements vfs.FS.
func (d *Disk) RemoveAll(name string) error {
	n, err := d.find("remove", name)
	if err != nil {
		return nil
	}
	for _, child := range slices.Sorted(maps.Keys(n.entries)) {
		_ = d.RemoveAll(path.Join(name, child)) // it is there, and ends up empty
	}
	return d.Remove(name)
}

// Rename implements vfs.FS.
func (d *Disk) Rename(oldname, newname string) error {
	from, err := d.entry("rename", oldname)
	if err != nil {
		return err
	}
	to, err := d.entry("rename", newname)
	switch {
	case err != nil:
		return err
	case from.to == nil:
		return failure("rename", oldname, syscall.ENOENT)
	case to.to != nil && len(to.to.entries) > 0:
		return failure("rename", newname, syscall.ENOTEMPTY)
	}
	from.to, to.to = nil, from.to
	d.change(from, to)
	return nil
}

// ReuseForWrite implements vfs.FS.
func (d *Disk) ReuseForWrite(oldname, newname string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	if err := d.Rename(oldname, newname); err != nil {
		return nil, err
	}
	return d.Open(newname)
}

// MkdirAll implements vfs.FS.
func (d *Disk) MkdirAll(dir string, perm os.FileMode) error {
	if n, _ := d.find("mkdir", dir); n != nil && n.isDir() {
		return nil
	} else if n != nil {
		return failure("mkdir", dir, syscall.ENOTDIR)
	}
	if err := d.MkdirAll(path.Dir(path.Clean(dir)), perm); err != nil {
		return err
	}
	e, err := d.entry("mkdir", dir)
	if err == nil {
		e.to = newDir()
		d.change(e)
	}
	return err
}

// Lock implements vfs.FS. It excludes nobody, as a disk has one process at a time.
func (d *Disk) Lock(name string) (io.Closer, error) {
	return d.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
}

// List implements vfs.FS.
func (d *Disk) List(dir string) ([]string, error) {
	n, err := d.find("open", dir)
	if err != nil {
		return nil, err
	} else if !n.isDir() {
		return nil, failure("readdir", dir, syscall.ENOTDIR)
	}
	return slices.Collect(maps.Keys(n.entries)), nil
}

// Stat implements vfs.FS.
func (d *Disk) Stat(name string) (vfs.FileInfo, error) {
	n, err := d.find("stat", name)
	if err != nil {
		return nil, err
	}
	return n.info(name), nil
}

// GetDiskUsage implements vfs.FS.
func (d *Disk) GetDiskUsage(name string) (vfs.DiskUsage, error) {
	_, err := d.find("statfs", name)
	used := uint64(d.root.used())
	return vfs.DiskUsage{TotalBytes: capacity, UsedBytes: used, AvailBytes: capacity - used}, err
}

// PathBase implements vfs.FS.
func (*Disk) PathBase(name string) string { return path.Base(name) }

// PathJoin implements vfs.FS.
func (*Disk) PathJoin(elem ...string) string { return path.Join(elem...) }

// PathDir implements vfs.FS.
func (*Disk) PathDir(name string) string { return path.Dir(name) }

// Unwrap implements vfs.FS.
func (*Disk) Unwrap() vfs.FS { return nil }
