package client

import (
	"context"
	"io/fs"
	"iter"
	"path"
	"syscall"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// Info describes a file. It is both an [fs.FileInfo] and an [fs.DirEntry].
type Info struct {
	name  string
	attr  *wire.Attr
	sites []string
	stale bool
}

// Name returns the last element of the file's path.
func (i *Info) Name() string { return i.name }

// Size returns the length in bytes.
func (i *Info) Size() int64 { return int64(i.attr.GetSize()) }

// Mode returns the type and permissions.
func (i *Info) Mode() fs.FileMode { return fileMode(i.attr.GetMode()) }

// PermissionBits returns the mode's twelve bits of permissions, as chmod(2) takes them.
func (i *Info) PermissionBits() uint32 { return i.attr.GetMode() &^ syscall.S_IFMT }

// ModTime returns when the contents last changed.
func (i *Info) ModTime() time.Time { return time.Unix(0, i.attr.GetMtime()) }

// ChangeTime returns when the file or its attributes last changed. Unlike ModTime, it cannot be set.
func (i *Info) ChangeTime() time.Time { return time.Unix(0, i.attr.GetCtime()) }

// AccessTime returns when a regular file was first read on the last day that it was, by UTC, or else the time that it was given.
func (i *Info) AccessTime() time.Time { return time.Unix(0, i.attr.GetAtime()) }

// Stored returns how many of a regular file's bytes are not in holes.
func (i *Info) Stored() int64 { return int64(i.attr.GetStored()) }

// Device returns the number of a device.
func (i *Info) Device() uint32 { return i.attr.GetRdev() }

// IsDir reports whether the file is a directory.
func (i *Info) IsDir() bool { return i.Mode().IsDir() }

// Sys returns nil. What it would offer has methods of its own.
func (i *Info) Sys() any { return nil }

// Type returns the type bits of Mode.
func (i *Info) Type() fs.FileMode { return i.Mode().Type() }

// Info returns i.
func (i *Info) Info() (fs.FileInfo, error) { return i, nil }

// Inode returns the file's number, which is never used again. In each snapshot a file has another.
func (i *Info) Inode() uint64 { return i.attr.Identity() }

// InSnapshot reports whether the file is in a snapshot, or is a [SnapshotsDir].
func (i *Info) InSnapshot() bool { return i.attr.GetSnapshot() != 0 }

// SameContents reports whether two are one generation of one regular file, in whichever snapshots.
func (i *Info) SameContents(other *Info) bool {
	return i.Mode().IsRegular() && !i.stale && !other.stale && i.attr.Ino == other.attr.GetIno() && i.Generation() == other.Generation()
}

// ShownInode returns the number that mounts and commands show for the file, as st_ino. It is another than Inode's.
func (i *Info) ShownInode() uint64 { return i.attr.ShownIdentity() }

// Links returns how many names the file has.
func (i *Info) Links() int { return int(i.attr.GetNlink()) }

// UID returns the owner's grid-wide number.
func (i *Info) UID() int { return int(i.attr.GetUid()) }

// GID returns the group's grid-wide number.
func (i *Info) GID() int { return int(i.attr.GetGid()) }

// Generation rises with every save that changes the contents.
func (i *Info) Generation() uint64 { return i.attr.GetGeneration() }

// Sites names the sites that hold the whole of this generation. Listings leave
// it empty; use Stat.
func (i *Info) Sites() []string { return i.sites }

// Stale reports whether the answer may be older than the last close.
func (i *Info) Stale() bool { return i.stale }

func (c *Client) siteNames(sites wire.Sites) (names []string) {
	for i, name := range c.sites {
		if sites.Has(i) {
			names = append(names, name)
		}
	}
	return names
}

// Stat describes a file, following symbolic links.
func (d *Dir) Stat(ctx context.Context, name string) (info *Info, err error) {
	defer d.describe(ctx, &err, "stat", name)
	return d.stat(ctx, name, true)
}

// Lstat is like Stat, but describes a final symbolic link itself.
func (d *Dir) Lstat(ctx context.Context, name string) (info *Info, err error) {
	defer d.describe(ctx, &err, "lstat", name)
	return d.stat(ctx, name, false)
}

func (d *Dir) stat(ctx context.Context, name string, follow bool) (*Info, error) {
	at, err := d.walk(ctx, name, follow)
	if err != nil {
		return nil, err
	}
	return at.info(ctx, path.Base(name))
}

func (at *place) info(ctx context.Context, name string) (*Info, error) {
	reply, err := at.do(ctx, &wire.Request{Op: &wire.Request_GetAttr{GetAttr: &wire.GetAttr{File: at.ref, Sites: true}}})
	if err != nil {
		return nil, err
	}
	sites := at.client.siteNames(wire.Sites(reply.Layout.GetSites()))
	return &Info{name: name, attr: reply.Attr, sites: sites, stale: at.stale || reply.Stale}, nil
}

// ReadDir lists a directory in order of name, a page at a time, so its size does
// not matter. An error is the last thing yielded. A name that is there from start
// to end is seen exactly once, whatever else changes. The times of directories in
// a listing may lag behind those that Stat gives. A directory that may be read but
// not searched is refused, since its entries have no attributes to show.
func (d *Dir) ReadDir(ctx context.Context, name string) iter.Seq2[*Info, error] {
	return d.ReadDirAfter(ctx, name, "")
}

// ReadDirAfter is ReadDir, for only the names that sort later than after.
func (d *Dir) ReadDirAfter(ctx context.Context, name, after string) iter.Seq2[*Info, error] {
	return func(yield func(*Info, error) bool) {
		at, err := d.walk(ctx, name, true)
		for l := (listing{at: at, after: []byte(after)}); err == nil; {
			var info *Info
			if info, err = l.next(ctx); info != nil && info.nameOnly() {
				err = wire.AccessDenied
			} else if err == nil && (info == nil || !yield(info, nil)) {
				return
			}
		}
		d.describe(ctx, &err, "readdir", name)
		yield(nil, err)
	}
}

// IsEmpty reports whether the directory has no entries.
func (d *Dir) IsEmpty(ctx context.Context) (empty bool, err error) {
	defer d.describe(ctx, &err, "readdir", ".")
	l := listing{at: &place{Dir: *d}, limit: 1, brief: true}
	first, err := l.next(ctx)
	return first == nil && err == nil, err
}

// nameOnly reports whether an entry is from a directory that may not be searched.
func (i *Info) nameOnly() bool { return i.attr.GetSignature() == 0 }

// A listing is a position in a directory.
type listing struct {
	at    *place
	limit uint32 // entries in a page; zero for the server's choice
	brief bool   // only the type of each entry is wanted
	after []byte
	page  []*wire.Entry
	last  bool // no page follows this one
}

// next returns the next entry, or nil at the end.
func (l *listing) next(ctx context.Context) (*Info, error) {
	if len(l.page) == 0 && !l.last {
		reply, err := l.nextPage(ctx)
		if err != nil {
			return nil, err
		}
		l.page, l.last, l.at.stale = reply.Entries, !reply.More, l.at.stale || reply.Stale
	}
	if len(l.page) == 0 {
		return nil, nil
	}
	l.at.client.listed.Add(1)
	entry := l.page[0]
	l.page, l.after = l.page[1:], entry.Name
	return &Info{name: string(entry.Name), attr: entry.Attr, stale: l.at.stale}, nil
}

func (l *listing) nextPage(ctx context.Context) (*wire.Reply, error) {
	walks := l.at.ahead != nil && !l.brief && !l.at.changing
	if walks && len(l.after) == 0 {
		if reply := l.at.ahead.take(ctx, &l.at.Dir); reply != nil {
			return reply, nil
		}
	}
	request := &wire.ReadDir{Dir: l.at.ref, After: l.after, Limit: l.limit, Attrs: !l.brief}
	reply, err := l.at.read(ctx, &wire.Request{Op: &wire.Request_ReadDir{ReadDir: request}})
	if walks && err == nil {
		l.at.ahead.note(&l.at.Dir, reply)
	}
	return reply, err
}

var (
	fileTypes = map[uint32]fs.FileMode{
		syscall.S_IFDIR: fs.ModeDir, syscall.S_IFLNK: fs.ModeSymlink, syscall.S_IFIFO: fs.ModeNamedPipe,
		syscall.S_IFSOCK: fs.ModeSocket, syscall.S_IFBLK: fs.ModeDevice, syscall.S_IFCHR: fs.ModeDevice | fs.ModeCharDevice,
	}
	specialBits = [...]struct {
		unix uint32
		mode fs.FileMode
	}{{syscall.S_ISUID, fs.ModeSetuid}, {syscall.S_ISGID, fs.ModeSetgid}, {syscall.S_ISVTX, fs.ModeSticky}}
)

func fileMode(unix uint32) fs.FileMode {
	mode := fs.FileMode(unix).Perm() | fileTypes[unix&syscall.S_IFMT]
	for _, bit := range specialBits {
		if unix&bit.unix != 0 {
			mode |= bit.mode
		}
	}
	return mode
}

// permissionBits is the inverse of fileMode, without the type.
func permissionBits(mode fs.FileMode) uint32 {
	unix := uint32(mode.Perm())
	for _, bit := range specialBits {
		if mode&bit.mode != 0 {
			unix |= bit.unix
		}
	}
	return unix
}
