package salvage

import (
	"bytes"
	"context"
	"errors"
	"path"
	"strings"
	"sync"
	"syscall"

	"github.com/twinfs/twinfs/internal/client/storeclient"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/meta/namespace/accounts"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const chunkBytes = 1 << 20

// A comparison sets the history that was given up beside the grid's.
type comparison struct {
	then, now kv.Reader
	stores    *storeclient.Client // nil if contents are not wanted
	send      func(*wire.Salvaged) error

	sentDirs sync.Map // of paths
}

// named returns an inode, or nil if it has no name.
func named(r kv.Reader, ino uint64) (*namespace.File, error) {
	f, err := namespace.Inspect(r, ino)
	if errors.Is(err, wire.Gone) || err == nil && f.Attr.Nlink == 0 {
		return nil, nil
	}
	return f, err
}

// onlyRepaired is for a file that the old history gave no name, but whose inode's key it wrote, as repair does if the head
// lodges there. It reports whether the file's contents are still those of the fork, and it has no attribute that the grid's lacks.
func (c *comparison) onlyRepaired(ino, fork uint64) bool {
	was, wasErr := named(c.then, ino)
	is, isErr := named(c.now, ino)
	if wasErr != nil || isErr != nil || was == nil || !catalog.LodgesUnsavedSince(c.then, ino, fork) {
		return false
	}
	if is == nil {
		return true
	}
	differs, err := namespace.Differences(c.then, c.now, ino)
	return err == nil && differs == nil
}

// compare sends an inode if the two histories disagree about it.
func (c *comparison) compare(ctx context.Context, ino uint64) error {
	was, wasErr := named(c.then, ino)
	is, isErr := named(c.now, ino)
	err := errors.Join(wasErr, isErr)
	switch {
	case err != nil:
	case was != nil:
		err = c.compareNamed(ctx, was, is)
	case is != nil:
		err = c.compareRemoved(ctx, is)
	}
	if err != nil {
		return err
	}
	return c.compareKept(ctx, ino, was, is)
}

func sameName(a, b *namespace.File) bool { return a.Parent == b.Parent && a.Name == b.Name }

// compareRemoved is for a file that only the grid still has.
func (c *comparison) compareRemoved(ctx context.Context, is *namespace.File) error {
	switch successor, err := namespace.Namesake(c.then, is); {
	case err != nil:
		return err
	case successor == nil:
		return c.send(&wire.Salvaged{File: &wire.DivergedFile{Change: wire.DivergedFile_REMOVED, Path: []byte(namespace.Path(c.now, is.Attr.Ino)), Attr: is.Attr}, End: true})
	case sameName(successor, is):
		return nil // which is listed in its turn
	default: // it is listed under another of its names
		successor.Parent = is.Parent
		return c.sendFile(ctx, &wire.DivergedFile{Change: wire.DivergedFile_CHANGED, Path: []byte(path.Join(namespace.Path(c.then, is.Parent), is.Name))}, successor)
	}
}

// compareNamed is for a file that had a name. If the grid's has none, is is nil.
func (c *comparison) compareNamed(ctx context.Context, was, is *namespace.File) error {
	ino := was.Attr.Ino
	// Histories that parted by themselves may each have made a file with this number.
	if is != nil && (was.Attr.Mode&syscall.S_IFMT != is.Attr.Mode&syscall.S_IFMT || !bytes.Equal(was.Target, is.Target)) {
		is = nil
	}
	file := &wire.DivergedFile{}
	namesake, err := namespace.Namesake(c.now, was)
	if is != nil && err == nil {
		file.Differs, err = namespace.Differences(c.then, c.now, ino)
		if !sameName(was, is) {
			file.GridPath = []byte(namespace.Path(c.now, ino))
		}
	}
	switch {
	case err != nil:
		return err
	case namesake != nil && namesake.Attr.Ino != ino:
		file.Change = wire.DivergedFile_CHANGED // by a rename, or a file that was put whole
	case is == nil:
		file.Change = wire.DivergedFile_NEW
	case was.Contents != is.Contents || fingerprint(c.then, was) != fingerprint(c.now, is):
		file.Change = wire.DivergedFile_CHANGED
	case file.GridPath != nil || file.Differs != nil:
		file.Change = wire.DivergedFile_MOVED
	default:
		return nil
	}
	file.Path = []byte(namespace.Path(c.then, ino))
	return c.sendFile(ctx, file, was)
}

func (c *comparison) sendFile(ctx context.Context, file *wire.DivergedFile, was *namespace.File) error {
	file.Attr, file.Target = was.Attr, was.Target
	file.Attr.Mode = was.BareMode
	if err := errors.Join(c.disown(file), c.addDirs(file, was)); err != nil {
		return err
	}
	if c.stores == nil || !was.Regular() || !recoverable(file) {
		return c.send(&wire.Salvaged{File: file, End: true})
	}
	if err := c.send(&wire.Salvaged{File: file}); err != nil {
		return err
	}
	// If it was the stream that failed, this fails too.
	return c.send(&wire.Salvaged{End: true, Failure: wire.FailureOf(c.sendContents(ctx, was))})
}

// addDirs describes the directories that guarded a file.
func (c *comparison) addDirs(file *wire.DivergedFile, was *namespace.File) error {
	if c.stores == nil || !recoverable(file) {
		return nil
	}
	ino, at := was.Parent, path.Dir(string(file.Path))
	earlier := strings.HasPrefix(at, c.earlierDir()+"/")
	if was.Attr.Mode&syscall.S_IFMT == syscall.S_IFDIR {
		ino, at = was.Attr.Ino, string(file.Path)
	} else if earlier {
		at = path.Dir(at)
	}
	for ; ino != wire.RootIno && path.Dir(at) != at; at = path.Dir(at) {
		if _, sent := c.sentDirs.LoadOrStore(at, true); sent {
			break
		}
		dir := &wire.DivergedFile{Attr: &wire.Attr{Uid: file.Attr.Uid, Gid: file.Attr.Gid}}
		if file.Dirs = append(file.Dirs, dir); len(file.Dirs) == 1 { // all their paths might not fit in a message
			dir.Path = []byte(at)
		}
		old, err := namespace.Inspect(c.then, ino)
		if errors.Is(err, wire.Gone) { // nothing shows whom it let in
			break
		} else if err != nil {
			return err
		}
		dir.Attr = &wire.Attr{Mode: old.BareMode, Uid: old.Attr.Uid, Gid: old.Attr.Gid}
		if earlier {
			dir.Attr.Mode &^= notOwners
		}
		if err := c.disown(dir); err != nil {
			return err
		}
		ino = old.Parent
	}
	return nil
}

// disown gives a file to root if its owner or group is not the grid's account of that number. Accounts have only
// 32 bits, so two histories can give one number to different people, before the salvage or after it.
func (c *comparison) disown(file *wire.DivergedFile) (err error) {
	attr := file.Attr
	if file.FormerOwner, err = accounts.FormerUser(c.then, c.now, attr.Uid); file.FormerOwner != "" {
		attr.Uid = 0
	}
	if err != nil {
		return err
	}
	if file.FormerGroup, err = accounts.FormerGroup(c.then, c.now, attr.Gid); file.FormerGroup != "" {
		attr.Gid, attr.Mode = 0, attr.Mode&^0o077 // the group's members would count as others
	}
	return err
}

// lacksGivenUpBlob reports whether the grid's file is short of a copy of a blob that the other history no longer had.
func (c *comparison) lacksGivenUpBlob(ino uint64) (lacks bool, err error) {
	scanErr := catalog.EachExtent(c.now, ino, func(e catalog.Extent) bool {
		name := catalog.BlobName{Ino: ino, ID: e.Blob}
		is, isErr := catalog.FindBlob(c.now, name)
		was, wasErr := catalog.FindBlob(c.then, name)
		lacks, err = was == nil && is != nil && is.Need() != catalog.Nothing, errors.Join(isErr, wasErr)
		return !lacks && err == nil
	})
	return lacks, errors.Join(err, scanErr)
}

func (c *comparison) sendContents(ctx context.Context, f *namespace.File) error {
	return eachExtent(c.then, f, func(e *wire.Extent, blob *wire.Blob) error {
		for done := uint64(0); done < e.Length; done += chunkBytes {
			data := make([]byte, min(chunkBytes, e.Length-done))
			if err := c.stores.ReadAt(ctx, nil, f.Attr.Ino, blob, data, int64(e.BlobOffset+done)); err != nil {
				return err
			}
			chunk := &wire.Chunk{Data: data, Checksum: wire.Checksum(0, data)}
			if err := c.send(&wire.Salvaged{Offset: e.Offset + done, Chunk: chunk}); err != nil {
				return err
			}
		}
		return nil
	})
}
