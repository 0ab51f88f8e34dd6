package s3

import (
	"errors"
	"io/fs"
	"maps"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/access/resolve"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// setMetadata is put, for a copy of an object onto itself. The file stays: with a new one
// in its place, whoever has it open would go on saving to one that has no name.
// The record is set last, so one that names an upload shows that every step was made.
func (x *exchange) setMetadata(t target, o *object, r record, tags map[string]string) (*client.Info, record, error) {
	named, err := t.bucket.WithoutSymlinks().Lookup(x.ctx, t.key)
	switch {
	case resolve.Absent(err):
		return nil, r, client.ErrChanged
	case err != nil:
		return nil, r, err
	case named.Info().Type() == fs.ModeSymlink:
		return nil, r, wire.Errorf(wire.AccessDenied, "the key is a symbolic link; change the metadata of what it leads to")
	case named.Info().Version() != t.ifVersion:
		return nil, r, client.ErrChanged
	}
	var oldTags map[string]string
	if err := x.readXattr(o.entry, tagsXattr, &oldTags); err != nil {
		return nil, r, err
	}
	if t.private {
		if err := x.makePrivate(named); err != nil {
			return nil, r, err
		}
	}
	set := func(attribute string, value any) error {
		err := t.bucket.SetXattrVersion(x.ctx, t.key, attribute, marshal(value), t.ifVersion)
		if resolve.Absent(err) {
			return client.ErrChanged
		}
		return err
	}
	if !maps.Equal(tags, oldTags) {
		if err := set(tagsXattr, tags); err != nil {
			return nil, r, err
		}
		x.partlyMade = true
	}
	// The generation stays, so the ETag must: another change that has matched it will still be made.
	r.ETag, r.Generation = o.ETag, o.info.Generation()
	if err := set(recordXattr, r); err != nil {
		return nil, r, err
	}
	x.partlyMade = true
	x.staleReads.Forget(x.user, t.path)
	info, err := o.entry.Stat(x.ctx)
	if err != nil { // the change has been made all the same
		info = o.info
	}
	x.describe(info)
	return info, r, nil
}

// makePrivate makes a file the user's own, with mode 0600. Only the superuser can do that to another's.
func (x *exchange) makePrivate(file *client.Entry) error {
	attrs := client.Attrs{Mode: new(fs.FileMode(0o600))}
	if x.privileged && file.Info().UID() != 0 {
		attrs.UID = new(uint32(0))
	}
	err := file.SetAttrs(x.ctx, attrs)
	if errors.Is(err, wire.NotPermitted) {
		return wire.Errorf(wire.AccessDenied, "only its owner can make an object private; send the ACL bucket-owner-full-control, or none")
	}
	if err == nil && (attrs.UID != nil || file.Info().Mode() != *attrs.Mode) {
		x.partlyMade = true
	}
	return err
}
