package namespace

import (
	"bytes"
	"errors"
	"math"
	"slices"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace/snapshots"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A File is an inode of any type, as an administrator's tools see it.
type File struct {
	Attr     *wire.Attr // with no handle signature; Nlink is zero for an orphan
	Parent   uint64
	Name     string
	Target   []byte
	Contents catalog.Contents
	Trashed  bool
	BareMode uint32 // a mode that lets in nobody new, without the file's ACL

	version uint64 // the catalog's number for the contents, unless they are the newest
}

// Regular reports whether the file is of the type that has contents.
func (f *File) Regular() bool { return f.Attr.Mode&typeMask == typeFile }

// Inspect returns an inode without asking for permission. If there is none it
// fails with wire.Gone.
func Inspect(r kv.Reader, ino uint64) (*File, error) {
	n, err := loadInode(r, ino)
	if err != nil {
		return nil, err
	}
	return n.asFile(0), nil
}

func (n *inode) asFile(version uint64) *File {
	attr := &wire.Attr{
		Ino: n.ino, Mode: n.mode, Uid: n.uid, Gid: n.gid, Nlink: n.links, Atime: n.ownAtime(), Mtime: n.mtime, Ctime: n.ctime,
		Size: n.contents.Size, Generation: n.contents.Generation,
	}
	bare := n.mode
	if least := n.leastOfGroups(); n.access != nil {
		bare &^= 0o077 &^ (least<<3 | least)
	}
	return &File{Attr: attr, BareMode: bare, Parent: n.parent, Name: string(n.name), Target: n.target, Contents: n.contents, Trashed: n.trashed(), version: version}
}

// Layout returns the page of a regular file's layout that begins at an offset.
func (f *File) Layout(r kv.Reader, from uint64) (*wire.Layout, error) {
	if f.version != 0 {
		return catalog.VersionLayout(r, catalog.Env{}, f.Attr.Ino, f.version, from)
	}
	return catalog.Layout(r, catalog.Env{}, f.Attr.Ino, f.Contents, from)
}

// KeptContents returns an inode as it is in the trash, in each of its versions and in its snapshots. Some may be alike.
// Each has the inode's last parent, as its Path does.
func KeptContents(r kv.Reader, ino uint64) (kept []*File, err error) {
	n, err := loadAnyInode(r, ino)
	if errors.Is(err, wire.Gone) || err == nil && n.mode&typeMask != typeFile {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if n.trashed() || n.links == 0 && !n.reclaiming && IsInSnapshot(r, ino) {
		kept = append(kept, n.asFile(0))
	}
	versions, err := oldestVersions(r, n, math.MaxInt)
	if err != nil {
		return nil, err
	}
	for _, v := range versions {
		old := v.asInode()
		old.parent = n.parent
		kept = append(kept, old.asFile(uint64(v.until)))
	}
	for until := uint64(0); ; {
		image, err := snapshots.FirstImage(r, inodeKey(ino), until)
		if image == nil || err != nil {
			return kept, err
		}
		if until = image.Until; len(image.Value) == 0 {
			continue
		}
		old, err := decodeInode(ino, image.Value)
		if err != nil {
			return nil, err
		}
		if old.parent = n.parent; old.imaging.pinned != 0 {
			kept = append(kept, old.asFile(old.imaging.pinned))
		}
	}
}

// Differences names the attributes that two states give one inode differently. A directory's time is left out, as it follows its entries.
func Differences(one, other kv.Reader, ino uint64) (names []string, err error) {
	a, aErr := loadInode(one, ino)
	b, bErr := loadInode(other, ino)
	if err := errors.Join(aErr, bErr); err != nil {
		return nil, err
	}
	aXattrs, _ := one.Get(key(xattrTable, ino, nil))
	bXattrs, _ := other.Get(key(xattrTable, ino, nil))
	note := func(name string, differs bool) {
		if differs {
			names = append(names, name)
		}
	}
	note("owner", a.uid != b.uid)
	note("group", a.gid != b.gid)
	note("mode", a.mode != b.mode)
	note("ACL", !slices.Equal(a.access, b.access) || !slices.Equal(a.defaults, b.defaults))
	note("extended attributes", !bytes.Equal(aXattrs, bXattrs) || a.choice != b.choice)
	note("links", a.links != b.links)
	note("time", a.mtime != b.mtime && !a.isDir() && a.contents == b.contents)
	return names, nil
}

// IsInSnapshot reports whether some snapshot shows an inode otherwise than it is now, if it still is at all.
func IsInSnapshot(r kv.Reader, ino uint64) bool {
	n, err := loadAnyInode(r, ino)
	if err != nil {
		return false
	}
	shown, _ := n.hasImages(r) // Check reports any damage
	return shown
}

// Namesake returns what a state has under the name that f has in another, or nil.
func Namesake(r kv.Reader, f *File) (*File, error) {
	entry, taken := r.Get(entryKey(f.Parent, []byte(f.Name)))
	if !taken {
		return nil, nil
	}
	ino, _, err := decodeEntry(entry)
	if err != nil {
		return nil, err
	}
	return Inspect(r, ino)
}

// InodeKeys returns the range of keys that holds the inodes. Whatever changes a
// file's contents, names or attributes writes its key there. So may repair.
func InodeKeys() (lo, hi []byte) { return inodeKey(0), []byte{inodeTable + 1} }

// SameInode reports whether two states both have an inode, and the very same. Its head in the catalog may differ.
func SameInode(a, b kv.Reader, ino uint64) bool {
	one, found := storedInode(a, ino)
	other, _ := storedInode(b, ino)
	return found && string(one) == string(other)
}

// EntryKeys returns the range of keys that holds the names. Whatever gives a name writes its key there.
func EntryKeys() (lo, hi []byte) { return entryKey(0, nil), []byte{entryTable + 1} }

// InodeNamedBy returns the number of the inode that a key in that range names, or zero.
func InodeNamedBy(r kv.Reader, key []byte) (uint64, error) {
	entry, taken := r.Get(key)
	if !taken {
		return 0, nil
	}
	ino, _, err := decodeEntry(entry)
	return ino, err
}

// InodeOf returns the number of the inode that has a key in that range.
func InodeOf(key []byte) uint64 {
	if len(key) < keyHead {
		return 0
	}
	return idOf(key)
}
