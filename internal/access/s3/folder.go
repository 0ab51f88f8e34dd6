package s3

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"path"
	"strconv"
	"strings"

	"github.com/versity/versitygw/s3err"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/access/resolve"
	"github.com/twinfs/twinfs/internal/meta/namespace/acl"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// S3 has no directories: a prefix exists while some key has it. So a directory goes when S3 deletes the last key
// in it, wherever it was made. It stays if it is an object itself, or if the next key would not make it again as it is.

// folderXattr has the folderKind of a directory that was made through S3, as JSON.
const folderXattr = "user.s3.folder"

// folderRecordXattr has the record of a folder that is an object.
const folderRecordXattr = "user.s3.record"

// folderGroupXattr has the primary group of whoever made an implied directory, so that another group is known to be a choice.
const folderGroupXattr = "user.s3.group"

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

// makeParent makes the directories that are missing on the way to a target.
func (x *exchange) makeParent(bucket *client.Dir, t target) error {
	dir, rest, err := x.nearestDir(bucket, strings.TrimSuffix(t.key, "/"))
	if err != nil {
		return err
	}
	names, xattrs := strings.Split(rest, "/"), impliedFolder.xattrs()
	_, gid := x.grid.IDs()
	xattrs[folderGroupXattr] = marshal(gid)
	for i, name := range names[:len(names)-1] {
		n, err := t.guards[len(names)-1-i].Protect(x.ctx, dir, newDirectory(xattrs))
		if err != nil {
			return err
		}
		if _, err := dir.Make(x.ctx, name, n); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
		if dir, err = dir.OpenDir(x.ctx, name); err != nil {
			return err
		}
	}
	return nil
}

// inParent has place put something at a target's last name. If that fails, the directories that were made for it go again.
// It follows the whole path afresh: an upload may have taken hours, and what was its bucket may be a backup by now.
func (x *exchange) inParent(t target, place func(resolve.Place) error) error {
	var madeIn *client.Dir
	at, err := x.locate(t.bucketName, t.key)
	if errors.Is(err, fs.ErrNotExist) && !errors.Is(err, client.ErrStale) {
		x.lastBucket.dir = nil
		if madeIn, err = x.bucket(t.bucketName); err != nil {
			return err
		}
		if err = x.makeParent(madeIn, t); err == nil {
			at, err = x.locate(t.bucketName, t.key)
		}
	}
	if err == nil {
		err = place(at)
	}
	if err != nil && madeIn != nil && !errors.Is(err, client.ErrUnknownOutcome) {
		x.prune(t.bucketName, t.key, false)
	}
	if errors.Is(err, fs.ErrNotExist) && !errors.Is(err, client.ErrStale) {
		return errParentGone
	}
	return err
}

var errParentGone = slowDown("the key's directory was removed just as the object was saved; try again")

// prune removes the directories above a key, as far as they are empty. A plain one is an object while it is empty, so it
// goes only if the key has just been removed. If it cannot, all that is left is an empty directory, so it reports nothing.
func (x *exchange) prune(bucketName, key string, removed bool) {
	for above := path.Dir(strings.TrimSuffix(key, "/")); above != "."; above = path.Dir(above) {
		var entry *client.Entry
		at, err := x.locate(bucketName, above)
		if err = cmp.Or(err, at.MayRemove()); err == nil {
			entry, err = at.Dir.Lookup(x.ctx, at.Name)
		}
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
		if same, err := x.isAsMade(at, entry, kind); err != nil || !same {
			return
		}
		if err := at.Dir.RemoveDirVersion(x.ctx, at.Name, kind.of(entry.Info())); err != nil && !resolve.Absent(err) && !errors.Is(err, client.ErrChanged) {
			return
		}
	}
}

// isAsMade reports whether a directory has just what it would get if it were made again for another key.
func (x *exchange) isAsMade(at resolve.Place, entry *client.Entry, kind folderKind) (bool, error) {
	parent, err := at.Dir.Lookup(x.ctx, ".")
	if err != nil {
		return false, err
	}
	inherited, inheritedErr := x.aclOf(parent, acl.DefaultXattr)
	xattrs, xattrsErr := entry.Xattrs(x.ctx)
	project, err := at.Dir.ProjectOf(x.ctx, at.Name)
	if err := cmp.Or(inheritedErr, xattrsErr, err); err != nil {
		return false, err
	}
	info, above := entry.Info(), parent.Info()
	uid, gid := x.grid.IDs()
	if makers, err := strconv.Atoi(string(xattrs[folderGroupXattr])); err == nil {
		gid = makers
	} else if kind == impliedFolder && info.UID() != uid && inherited == nil { // its group has the rights of anyone
		gid = info.GID()
	}
	mode, acls := fs.ModePerm&^umask, map[string][]byte{}
	if inherited != nil {
		mode, acls[acl.DefaultXattr] = fs.FileMode(inherited.Mode()), inherited.Xattr()
	}
	if inherited.Extended() {
		acls[acl.AccessXattr] = inherited.Xattr()
	}
	if above.Mode()&fs.ModeSetgid != 0 {
		mode, gid = mode|fs.ModeSetgid, above.GID()
	}
	ownerFits := info.UID() == uid && uid == above.UID()
	if kind == impliedFolder {
		ownerFits = true // it is whoever happened to put the first key
		for _, own := range []string{folderXattr, folderGroupXattr, folderRecordXattr, tagsXattr} {
			delete(xattrs, own)
		}
	}
	isProject := project != nil && project.ID == info.Inode()
	return !isProject && ownerFits && info.GID() == gid && info.Mode() == fs.ModeDir|mode && maps.EqualFunc(xattrs, acls, bytes.Equal), nil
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
	return x.inParent(t, func(at resolve.Place) error {
		for range attempts {
			err := x.makeFolder(at.Dir, at.Name, t, xattrs)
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
		folder, err := x.protect(t, dir, newDirectory(xattrs))
		if err != nil {
			return err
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
func (x *exchange) deleteFolder(at resolve.Place, entry *client.Entry) error {
	if err := at.Dir.RemoveDir(x.ctx, at.Name); !errors.Is(err, wire.NotEmpty) {
		return err
	}
	if kind, err := x.kindOfFolder(entry); err != nil || kind == impliedFolder {
		return err
	}
	if err := entry.SetXattr(x.ctx, folderXattr, marshal(impliedFolder)); err != nil {
		return err
	}
	_ = at.Dir.RemoveDirVersion(x.ctx, at.Name, impliedFolder.of(entry.Info())) // in case its last key went meanwhile, and found it explicit
	return nil
}
