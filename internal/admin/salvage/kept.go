package salvage

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"path"
	"strings"
	"time"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// earlierDir is put before the paths of contents that had no name any more, which other files may have taken.
// It gets a number if the history has that name itself.
func (c *comparison) earlierDir() string {
	const usual = ".twinfs-earlier"
	for i, name := 2, usual; ; i, name = i+1, fmt.Sprint(usual, "-", i) {
		if taken, _ := namespace.Namesake(c.then, &namespace.File{Parent: wire.RootIno, Name: name}); taken == nil {
			return "/" + name
		}
	}
}

// notOwners are the rights that nothing below earlierDir gives. The last modes do not say whom its directories let in at the time.
const notOwners = 0o077

// compareKept sends the contents that a trash, a version or a snapshot kept, unless the grid has them for that file.
func (c *comparison) compareKept(ctx context.Context, ino uint64, was, is *namespace.File) error {
	lost, err := namespace.KeptContents(c.then, ino)
	if err != nil || len(lost) == 0 {
		return err
	}
	kept, err := namespace.KeptContents(c.now, ino)
	if err != nil {
		return err
	}
	known := map[string]bool{fingerprint(c.then, was): true}
	for _, f := range append(kept, is) {
		known[fingerprint(c.now, f)] = true
	}
	for _, f := range lost {
		sum := fingerprint(c.then, f)
		if known[sum] || f.Attr.Size == 0 {
			continue
		}
		known[sum] = true
		f.BareMode &^= notOwners
		name := path.Join(c.earlierDir(), strings.TrimSuffix(namespace.Path(c.then, ino), " (deleted)"))
		label := fmt.Sprintf("%s-%d-%d", time.Unix(0, f.Attr.Mtime).UTC().Format("2006-01-02T15.04.05Z"), ino, f.Attr.Generation)
		if err := c.sendFile(ctx, &wire.DivergedFile{Change: wire.DivergedFile_NEW, Path: []byte(path.Join(name, label))}, f); err != nil {
			return err
		}
	}
	return nil
}

// fingerprint sums up a file's extents. Each history may have saved a file once
// more, so equal generations prove nothing.
func fingerprint(r kv.Reader, f *namespace.File) string {
	if f == nil || !f.Regular() {
		return ""
	}
	hash := sha256.New()
	err := eachExtent(r, f, func(e *wire.Extent, blob *wire.Blob) error {
		id, err := blob.Id.MarshalVT()
		_, hashErr := fmt.Fprintln(hash, e.Offset, e.Length, e.BlobOffset, id, blob.Checksum)
		return errors.Join(err, hashErr)
	})
	fmt.Fprint(hash, f.Attr.Size, err)
	return string(hash.Sum(nil))
}

func eachExtent(r kv.Reader, f *namespace.File, visit func(*wire.Extent, *wire.Blob) error) error {
	for from := uint64(0); ; {
		layout, err := f.Layout(r, from)
		if err != nil {
			return err
		}
		for _, e := range layout.Extents {
			if err := visit(e, layout.Blobs[e.Blob]); err != nil {
				return err
			}
		}
		if from = layout.MoreFrom; from == 0 {
			return nil
		}
	}
}
