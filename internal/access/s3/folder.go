package s3

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/versity/versitygw/s3err"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/meta/namespace/acl"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// S3 has no directories: a prefix exists while some key has it. So a directory goes when S3 deletes the last key
// in it, wherever it was made. It stays if it is an object itself, or has rights, attributes or a quota of its own.

// folderXattr has the folderKind of a directory that was made through S3, as JSON.
const folderXattr = "user.s3.folder"

// folderRecordXattr has the record of a folder that is an object.
const folderRecordXattr = "user.s3.record"

type folderKind string

const (
	plainFolder    folderKind = ""         // made by another way in: it is listed as an object while it is empty
	impliedFolder  folderKind = "implied"  // made to hold a key: it is no object
	explicitFolder folderKind = "explicit" // made by a PUT of its own key: it is always listed
)

func (k folderKind) xattrs() map[string][]byte { return map[string][]byte{folderXattr: marshal(k)} }

// of is the condition that a directory is still of this kind.
func (k folderKind) of(dir *client.Info) client.Version {
	if k == plainFolder {
		return dir.Version().WithXattr(folderXattr, nil)
	}
	return dir.Version().WithXattr(folderXattr, marshal(k))
}

func newDirectory(xattrs map[string][]byte) client.NewFile {
	return client.NewFile{Mode: fs.ModeDir | 0o777, Umask: umask, Xattrs: xattrs}
}

func (x *exchange) kindOfFolder(entry *client.Entry) (kind folderKind, err error) {
	err = x.readXattr(entry, folderXattr, &kind)
	return kind, err
}

// nearestDir returns the last directory on the way to a key that exists, and the rest of the way.
func (x *exchange) nearestDir(bucket *client.Dir, key string) (dir *client.Dir, rest string, err error) {
	for above := path.Dir(key); above != "."; above = path.Dir(above) {
		dir, err := bucket.OpenDir(x.ctx, above)
		if !errors.Is(err, fs.ErrNotExist) || errors.Is(err, client.ErrStale) {
			return dir, strings.TrimPrefix(key, above+"/"), err
		}
	}
	return bucket, key, nil
}

// makeParent returns the directory that is to hold a key, making those that are missing.
func (x *exchange) makeParent(bucket *client.Dir, key string) (dir *client.Dir, made bool, err error) {
	dir, rest, err := x.nearestDir(bucket, key)
	names := strings.Split(rest, "/")
	for i := 0; err == nil && i < len(names)-1; i++ {
		if _, err = dir.Make(x.ctx, names[i], newDirectory(impliedFolder.xattrs())); err == nil || errors.Is(err, fs.ErrExist) {
			dir, err = dir.OpenDir(x.ctx, names[i])
		}
	}
	return dir, len(names) > 1, err
}

// inParent has place put something at a key's last name. If that fails, the directories that were made for it go again.
func (x *exchange) inParent(bucket *client.Dir, key string, place func(dir *client.Dir, name string) error) error {
	dir, made, err := x.makeParent(bucket, key)
	if err == nil {
		err = place(dir, path.Base(key))
	}
	if err != nil && made && !errors.Is(err, client.ErrUnknownOutcome) {
		x.prune(bucket, key, false)
	}
	if errors.Is(err, fs.ErrNotExist) && !errors.Is(err, client.ErrStale) {
		return errParentGone
	}
	return err
}

var errParentGone = slowDown("the key's directory was removed just as the object was saved; try again")

// prune removes the directories above a key, as far as they are empty. A plain one is an object while it is empty, so it
// goes only if the key has just been removed. If it cannot, all that is left is an empty directory, so it reports nothing.
func (x *exchange) prune(bucket *client.Dir, key string, removed bool) {
	for above := path.Dir(strings.TrimSuffix(key, "/")); above != "."; above = path.Dir(above) {
		entry, err := bucket.Lookup(x.ctx, above)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil || !entry.Info().IsDir() {
			return
		}
		kind, err := x.kindOfFolder(entry)
		if err != nil || kind != impliedFolder && (kind != plainFolder || !removed) {
			return
		}
		dir, err := entry.Dir(x.ctx)
		if err != nil {
			return
		}
		// Asking a near server first spares most deletions a round trip to the primary.
		if empty, err := dir.IsEmpty(x.ctx); err != nil || !empty {
			return
		}
		if same, err := x.isAsMade(bucket, above, entry, kind); err != nil || !same {
			return
		}
		if err := bucket.RemoveDirVersion(x.ctx, above, kind.of(entry.Info())); err != nil && !absent(err) && !errors.Is(err, client.ErrChanged) {
			return
		}
	}
}

// isAsMade reports whether a directory has just what it would get if it were made again for another key.
// A plain one may have been made with any umask, so it may have its parent's mode instead.
func (x *exchange) isAsMade(bucket *client.Dir, name string, entry *client.Entry, kind folderKind) (bool, error) {
	parent, err := x.lookUp(bucket, path.Dir(name))
	if err != nil {
		return false, err
	}
	inherited, inheritedErr := x.aclOf(parent, acl.DefaultXattr)
	defaults, defaultsErr := x.aclOf(entry, acl.DefaultXattr)
	access, accessErr := x.aclOf(entry, acl.AccessXattr)
	project, err := bucket.ProjectOf(x.ctx, name)
	if err := cmp.Or(inheritedErr, defaultsErr, accessErr, err); err != nil {
		return false, err
	}
	wantMode, wantAccess := fs.ModePerm&^umask, acl.List(nil)
	if inherited != nil {
		wantMode = fs.FileMode(inherited.Mode())
	}
	if inherited.Extended() {
		wantAccess = inherited
	}
	info := entry.Info()
	if parent.Info().Mode()&fs.ModeSetgid != 0 {
		if wantMode |= fs.ModeSetgid; info.GID() != parent.Info().GID() {
			return false, nil
		}
	}
	if above := parent.Info(); kind == plainFolder {
		xattrs, err := entry.Xattrs(x.ctx)
		delete(xattrs, acl.AccessXattr)
		delete(xattrs, acl.DefaultXattr)
		if err != nil || len(xattrs) > 0 || info.UID() != above.UID() || info.GID() != above.GID() {
			return false, err
		}
		// Whoever may pass through the parent could list the directory that is made next.
		hidesNames := (info.Mode()&0o011)<<2&^info.Mode() != 0
		if info.Mode() == above.Mode() && !hidesNames {
			wantMode = above.Mode() &^ fs.ModeDir
		}
	}
	isProject := project != nil && project.ID == info.Inode()
	return !isProject && info.Mode()&^fs.ModeDir == wantMode && slices.Equal(access, wantAccess) && slices.Equal(defaults, inherited), nil
}

// aclOf returns nil if there is none.
func (x *exchange) aclOf(entry *client.Entry, xattr string) (acl.List, error) {
	value, err := entry.Xattr(x.ctx, xattr)
	if errors.Is(err, wire.NoAttribute) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return acl.Parse(value)
}

// asImplied returns nil unless an entry is an implied directory.
func (x *exchange) asImplied(entry *client.Entry) (*client.Dir, error) {
	if kind, err := x.kindOfFolder(entry); err != nil || kind != impliedFolder || !entry.Info().IsDir() {
		return nil, err
	}
	return entry.Dir(x.ctx)
}

// pruneBelow removes the implied directories that are left in a bucket. If there is anything
// else, it fails with wire.NotEmpty and leaves them, as some may have rights of their own.
func (x *exchange) pruneBelow(bucket *client.Dir) error {
	if err := x.eachImplied(bucket, 0, func(*client.Dir, *client.Info) error { return nil }); err != nil {
		return err
	}
	return x.eachImplied(bucket, 0, func(dir *client.Dir, info *client.Info) error {
		err := dir.RemoveDirVersion(x.ctx, info.Name(), impliedFolder.of(info))
		if errors.Is(err, client.ErrChanged) {
			return nil // if something is there now, the directory above is not empty
		}
		return err
	})
}

// eachImplied visits the implied directories below dir, from the leaves up. It fails
// with wire.NotEmpty at the first thing that is not one.
func (x *exchange) eachImplied(dir *client.Dir, depth int, visit func(parent *client.Dir, info *client.Info) error) error {
	for info, err := range dir.ReadDir(x.ctx, ".") {
		if err != nil {
			return err
		}
		below, err := x.asImplied(dir.Entry(info))
		if below == nil || depth > maxKeyLength/2 {
			return cmp.Or(err, error(wire.NotEmpty))
		}
		if err := x.eachImplied(below, depth+1, visit); err != nil {
			return err
		}
		if err := visit(dir, info); err != nil {
			return err
		}
	}
	return nil
}

// putFolder makes a directory an object, with the given record and tags in place of any that it had.
func (x *exchange) putFolder(t target, r record, tags map[string]string) error {
	xattrs := explicitFolder.xattrs()
	if encoded := marshal(r); !bytes.Equal(encoded, marshal(record{})) {
		xattrs[folderRecordXattr] = encoded
	}
	if len(tags) > 0 {
		xattrs[tagsXattr] = marshal(tags)
	}
	return x.inParent(t.bucket, strings.TrimSuffix(t.key, "/"), func(dir *client.Dir, name string) error {
		for range attempts {
			err := x.makeFolder(dir, name, t, xattrs)
			if !errors.Is(err, client.ErrChanged) && !x.isAbsent(err) || errors.Is(err, wire.NotDirectory) || t.ifVersion != (client.Version{}) {
				return err
			}
		}
		return errParentGone
	})
}

// makeFolder makes one attempt at putFolder.
func (x *exchange) makeFolder(dir *client.Dir, name string, t target, xattrs map[string][]byte) error {
	if t.ifVersion == (client.Version{}) {
		folder := newDirectory(xattrs)
		if t.private {
			folder.Mode = fs.ModeDir | 0o700
		}
		if _, err := dir.Make(x.ctx, name, folder); !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	entry, err := dir.Lookup(x.ctx, name)
	if err != nil {
		return err
	} else if !entry.Info().IsDir() {
		return wire.Errorf(wire.NotDirectory, "%s is an object, so it cannot be a folder too", name)
	}
	x.note(entry.Info())
	// Not kindOfFolder, which takes a directory that has just been pruned for a plain one.
	had := map[string][]byte{}
	for _, attribute := range []string{folderXattr, folderRecordXattr, tagsXattr} {
		if had[attribute], err = entry.Xattr(x.ctx, attribute); err != nil && !errors.Is(err, wire.NoAttribute) && !errors.Is(err, wire.AccessDenied) {
			return err
		}
	}
	implied := bytes.Equal(had[folderXattr], marshal(impliedFolder))
	if t.ifAbsent && !implied {
		return s3err.GetPreconditionFailedErr(s3err.ConditionIfNoneMatch)
	}
	if t.private {
		if err := x.makeFolderPrivate(entry, had[folderXattr] != nil); err != nil {
			return err
		}
	}
	// The kind is set first, so that the directory is not pruned under the rest.
	version := entry.Info().Version()
	if implied {
		version = impliedFolder.of(entry.Info())
	}
	for _, attribute := range []string{folderXattr, folderRecordXattr, tagsXattr} {
		value := xattrs[attribute]
		if value == nil && had[attribute] != nil {
			value = []byte("{}")
		}
		if bytes.Equal(value, had[attribute]) {
			continue
		}
		switch err := dir.SetXattrVersion(x.ctx, name, attribute, value, version); {
		case err == nil:
			x.partlyMade, version = true, explicitFolder.of(entry.Info())
		case attribute == folderXattr && !implied && (errors.Is(err, wire.AccessDenied) || errors.Is(err, wire.NotPermitted)):
			// Another's plain directory is an object already, and this user's deletions cannot prune it.
		default:
			return err
		}
	}
	return x.unlessStale(nil)
}

// makeFolderPrivate closes a directory of the user's own. Some clients send "private" with everything,
// so a directory that was not made through S3, and that colleagues may be working in, is not closed.
func (x *exchange) makeFolderPrivate(entry *client.Entry, madeByS3 bool) error {
	info := entry.Info()
	open := info.Mode()&0o077 != 0
	refusal := wire.Errorf(wire.AccessDenied, "the folder %s is another user's, or is shared and was not made through S3, so it is not made private; "+
		"send the ACL %s, or none", info.Name(), neutralACL)
	if open && !madeByS3 || x.privileged && info.UID() != 0 {
		return refusal
	}
	err := entry.SetAttrs(x.ctx, client.Attrs{Mode: new(info.Mode() &^ (fs.ModeDir | 0o077))})
	if errors.Is(err, wire.NotPermitted) {
		return refusal
	}
	x.partlyMade = x.partlyMade || err == nil && open
	return err
}

// deleteFolder deletes the object that a directory is. One that still has keys in it stays for them.
func (x *exchange) deleteFolder(bucket *client.Dir, key string, entry *client.Entry) error {
	name := strings.TrimSuffix(key, "/")
	if err := bucket.RemoveDir(x.ctx, name); !errors.Is(err, wire.NotEmpty) {
		return err
	}
	if kind, err := x.kindOfFolder(entry); err != nil || kind == impliedFolder {
		return err
	}
	if err := entry.SetXattr(x.ctx, folderXattr, marshal(impliedFolder)); err != nil {
		return err
	}
	bucket.RemoveDirVersion(x.ctx, name, impliedFolder.of(entry.Info())) // in case its last key went meanwhile, and found it explicit
	return nil
}
