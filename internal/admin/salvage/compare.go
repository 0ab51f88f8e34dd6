package salvage

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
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
}

// named returns an inode, or nil if it has no name.
func named(r kv.Reader, ino uint64) (*namespace.File, error) {
	f, err := namespace.Inspect(r, ino)
	if errors.Is(err, wire.Gone) || err == nil && f.Attr.Nlink == 0 {
		return nil, nil
	}
	return f, err
}

// compare sends an inode if the two histories disagree about it.
func (c *comparison) compare(ctx context.Context, ino uint64) error {
	was, wasErr := named(c.then, ino)
	is, isErr := named(c.now, ino)
	if err := errors.Join(wasErr, isErr); err != nil || was == nil && is == nil {
		return err
	}
	if was == nil {
		if namespace.HasNamesake(c.then, is) {
			return nil // it was replaced, and what replaced it is listed
		}
		file := &wire.DivergedFile{Change: wire.DivergedFile_REMOVED, Path: []byte(namespace.Path(c.now, ino)), Attr: is.Attr}
		return c.send(&wire.Salvaged{File: file, End: true})
	}
	file := &wire.DivergedFile{Attr: was.Attr, Target: was.Target}
	switch {
	case is == nil && namespace.HasNamesake(c.now, was):
		file.Change = wire.DivergedFile_CHANGED // a file that is put whole gets a new inode
	case is == nil, was.Attr.Mode&syscall.S_IFMT != is.Attr.Mode&syscall.S_IFMT, !bytes.Equal(was.Target, is.Target):
		// Histories that parted by themselves may each have made a file with this number.
		file.Change = wire.DivergedFile_NEW
	case was.Contents != is.Contents || !bytes.Equal(fingerprint(c.then, ino), fingerprint(c.now, ino)):
		file.Change = wire.DivergedFile_CHANGED
	case was.Parent != is.Parent || was.Name != is.Name || was.Attr.Nlink != is.Attr.Nlink ||
		was.Attr.Mode != is.Attr.Mode || was.Attr.Uid != is.Attr.Uid || was.Attr.Gid != is.Attr.Gid:
		file.Change = wire.DivergedFile_MOVED
	default:
		return nil
	}
	file.Path = []byte(namespace.Path(c.then, ino))
	if err := c.disown(file); err != nil {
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

// fingerprint sums up a file's extents. Each history may have saved a file once
// more, so equal generations prove nothing.
func fingerprint(r kv.Reader, ino uint64) []byte {
	hash := sha256.New()
	err := catalog.EachExtent(r, ino, func(e catalog.Extent) bool {
		fmt.Fprint(hash, e)
		return true
	})
	fmt.Fprint(hash, err)
	return hash.Sum(nil)
}

func (c *comparison) sendContents(ctx context.Context, f *namespace.File) error {
	for from := uint64(0); ; {
		layout, err := catalog.Layout(c.then, catalog.Env{}, f.Attr.Ino, f.Contents, from)
		if err != nil {
			return err
		}
		for _, e := range layout.Extents {
			for done := uint64(0); done < e.Length; done += chunkBytes {
				data := make([]byte, min(chunkBytes, e.Length-done))
				if err := c.stores.ReadAt(ctx, nil, f.Attr.Ino, layout.Blobs[e.Blob], data, int64(e.BlobOffset+done)); err != nil {
					return err
				}
				chunk := &wire.Chunk{Data: data, Checksum: wire.Checksum(0, data)}
				if err := c.send(&wire.Salvaged{Offset: e.Offset + done, Chunk: chunk}); err != nil {
					return err
				}
			}
		}
		if from = layout.MoreFrom; from == 0 {
			return nil
		}
	}
}
