package s3

import (
	"errors"
	"io"
	"io/fs"
	"maps"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// setMetadata is put, for a copy of an object onto itself. The file stays: with a new one
// in its place, whoever has it open would go on saving to one that has no name.
func (x *exchange) setMetadata(t target, o *object, contents *body, h headers, tags map[string]string) (*client.Info, record, error) {
	switch named, err := t.bucket.WithoutSymlinks().Lookup(x.ctx, t.key); {
	case absent(err):
		return nil, record{}, client.ErrChanged
	case err != nil:
		return nil, record{}, err
	case named.Info().Type() == fs.ModeSymlink:
		return nil, record{}, wire.Errorf(wire.AccessDenied, "the key is a symbolic link; change the metadata of what it leads to")
	case named.Info().Version() != t.ifVersion:
		return nil, record{}, client.ErrChanged
	}
	if t.private {
		if x.privileged && o.info.UID() != 0 { // it could change the mode, but the file would still be another's
			return x.put(t, contents, h, tags)
		}
		err := o.entry.SetAttrs(x.ctx, client.Attrs{Mode: new(fs.FileMode(0o600))})
		if errors.Is(err, wire.NotPermitted) { // it is another's, and the user has asked for a file of their own
			return x.put(t, contents, h, tags)
		} else if err != nil {
			return nil, record{}, err
		}
	}
	if _, err := io.Copy(io.Discard, contents); err != nil {
		return nil, record{}, err
	}
	r := record{ETag: contents.etag(), Checksum: contents.checksum(), Generation: o.info.Generation(), headers: h}
	var oldTags map[string]string
	if err := x.readXattr(o.entry, tagsXattr, &oldTags); err != nil {
		return nil, r, err
	}
	set := func(attribute string, value any) error {
		err := t.bucket.SetXattrVersion(x.ctx, t.key, attribute, marshal(value), t.ifVersion)
		if absent(err) {
			return client.ErrChanged
		}
		return err
	}
	err := set(recordXattr, r)
	if err == nil && !maps.Equal(tags, oldTags) {
		err = set(tagsXattr, tags)
	}
	if err != nil {
		return nil, r, err
	}
	x.staleReads.Forget(x.user, t.path)
	info, err := o.entry.Stat(x.ctx)
	if err != nil { // the change has been made all the same
		info = o.info
	}
	x.describe(info)
	return info, r, nil
}
