package s3

import (
	"encoding/json"
	"errors"
	"io"
	"path"
	"slices"
	"strings"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/access/resolve"
	"github.com/twinfs/twinfs/internal/access/treecopy"
)

// S3 renames by copying key by key, and its clients can neither see nor set rights. So a copy lets in nobody whom its source kept out.

// guards are those of a copy's source, at zero, and of the folders above it, by how far above they are.
// A folder that is made for the copy gets the guard of the one that is as far above the source.
type guards map[int]*treecopy.Guard

// guardsOf leaves out the folders that are above the destination too.
func (x *exchange) guardsOf(source *object, fromBucket, fromKey, toBucket, toKey string) (_ guards, err error) {
	defer func() {
		if resolve.Vanished(err) { // the source was there, and its key may have another object by now
			err = errSourceChanged
		}
	}()
	found := guards{}
	add := func(height int, entry *client.Entry) error {
		guard, err := treecopy.GuardOf(x.ctx, entry)
		if guard != nil {
			found[height] = guard
		}
		return err
	}
	if isFolderKey(fromKey) == isFolderKey(toKey) { // otherwise there is nothing in it
		if err := add(0, source.entry); err != nil {
			return nil, err
		}
	}
	bucket, err := x.bucket(fromBucket)
	above, to := path.Dir(strings.TrimSuffix(fromKey, "/")), x.pathOf(toBucket, toKey)
	if err == nil && !isFolderKey(fromKey) && !isFolderKey(toKey) {
		err = x.guardLinked(found, bucket, fromKey, to)
	}
	for height := 1; err == nil && above != "." && !strings.HasPrefix(to, x.pathOf(fromBucket, above)+"/"); height++ {
		var folder *client.Entry
		if folder, err = x.lookUp(bucket, above); err == nil {
			err = add(height, folder)
		}
		above = path.Dir(above)
	}
	return found, x.unlessStale(err)
}

// guardLinked makes a copy private if its source's key leads by a link into a closed directory.
func (x *exchange) guardLinked(found guards, bucket *client.Dir, key, to string) error {
	actual, err := resolve.Follow(x.ctx, bucket, key)
	if err != nil {
		return err
	}
	closed, err := treecopy.ClosedOff(x.ctx, bucket, actual, path.Join(bucket.Path(), key), to)
	if closed {
		found[0] = &treecopy.Guard{Mode: 0o600}
	}
	return err
}

func (t target) hasOwnRights() bool { return t.private || t.guards[0] != nil }

// protect gives a target's own rights to the file or folder that is to be made for it in a directory.
func (x *exchange) protect(t target, in *client.Dir, n client.NewFile) (client.NewFile, error) {
	if t.private {
		n.Mode &^= 0o077
		return n, nil
	}
	return t.guards[0].Protect(x.ctx, in, n)
}

// guardsOfParts gives a target the guards of what its parts were copied from. If those differ, only its owner is let in.
func (x *exchange) guardsOfParts(t *target, upload *client.Multipart, parts []part, all map[int32]part) error {
	parts = slices.DeleteFunc(slices.Clone(parts), func(p part) bool { return !p.Private })
	if len(parts) == 0 {
		return nil
	}
	first := all[-parts[0].Number]
	for _, p := range parts {
		if note := all[-p.Number]; note.offset+note.Size+trailerSize != p.offset || note.ETag != first.ETag || note.Size > maxDocument {
			t.private = true
			return nil
		}
	}
	file, err := upload.Open(x.ctx)
	if err != nil {
		return err
	}
	return errors.Join(json.NewDecoder(io.NewSectionReader(file, first.offset, first.Size)).Decode(&t.guards), file.Close())
}
