package namespace

import (
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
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
	attr := &wire.Attr{
		Ino: n.ino, Mode: n.mode, Uid: n.uid, Gid: n.gid, Nlink: n.links, Atime: n.atime, Mtime: n.mtime, Ctime: n.ctime,
		Size: n.contents.Size, Generation: n.contents.Generation,
	}
	return &File{Attr: attr, Parent: n.parent, Name: string(n.name), Target: n.target, Contents: n.contents, Trashed: n.trashed()}, nil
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

// HasNamesake reports whether a state has anything under the name that f has in another.
func HasNamesake(r kv.Reader, f *File) bool {
	_, taken := r.Get(entryKey(f.Parent, []byte(f.Name)))
	return taken
}

// InodeKeys returns the range of keys that holds the inodes. Whatever changes a
// file's contents, names or attributes writes its key there.
func InodeKeys() (lo, hi []byte) { return inodeKey(0), []byte{inodeTable + 1} }

// InodeOf returns the number of the inode that has a key in that range.
func InodeOf(key []byte) uint64 {
	if len(key) < keyHead {
		return 0
	}
	return idOf(key)
}
