package client

import (
	"context"
	"io/fs"
	"os"
	"path"
	"slices"
	"syscall"
	"time"

	"github.com/twinfs/twinfs/internal/base/paths"
	"github.com/twinfs/twinfs/internal/client/history"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Earlier is what a name had until it was overwritten, replaced or removed, in a project that keeps that or in the safety net.
type Earlier struct {
	Name string
	// Label is unique in the directory, as "notes.txt@2027-01-05T09.12.33.123Z". It stands in
	// for the name in [Dir.OpenEarlier] and [Dir.RestoreEarlier].
	Label   string
	Size    int64
	Mode    fs.FileMode
	ModTime time.Time
	Until   time.Time // when the name ceased to have it
	By      int       // whose doing that was
	Deleted bool      // its file is in the trash
	// Overwritten says that its file went on to have other contents.
	Overwritten bool
	// Replaced says that another file took the name in one step, and that the name is still a file's.
	Replaced bool
	Stale    bool // the list possibly was
}

// KeepVersions is [Dir.SetTrash], and has the project keep earlier versions of its files for as long.
// Zero stops it keeping those, and leaves the trash as it is.
func (d *Dir) KeepVersions(ctx context.Context, name string, keep time.Duration) error {
	change := &wire.QuotaChange{Versions: new(keep != 0)}
	if keep != 0 {
		change.TrashNanos = new(int64(keep))
	}
	return d.changeProject(ctx, name, change)
}

// EarlierVersions lists what a path once had, newest first. Only its directory need still exist. The
// caller is shown what they owned or replaced. A token must be allowed to modify the file.
func (d *Dir) EarlierVersions(ctx context.Context, name string) (versions []Earlier, err error) {
	defer d.describe(ctx, &err, "list the versions of", name)
	dir, last, err := d.holder(ctx, name)
	if err == nil {
		versions, err = dir.earlier(ctx, last)
	}
	slices.Reverse(versions)
	return versions, err
}

// EarlierIn is [Dir.EarlierVersions] for every name of a directory, in order of label.
func (d *Dir) EarlierIn(ctx context.Context, name string) (versions []Earlier, err error) {
	defer d.describe(ctx, &err, "list the versions in", name)
	dir, err := d.openDir(ctx, name)
	if err != nil {
		return nil, err
	}
	return dir.earlier(ctx, "")
}

// holder is entry, for a name that may only be read.
func (d *Dir) holder(ctx context.Context, name string) (*Dir, string, error) {
	parent, last := path.Split(name)
	if !wire.PlainName([]byte(last)) {
		if _, _, isLabel := history.SplitLabel(last); !isLabel {
			return nil, "", wire.Errorf(wire.Invalid, "the path must end in a name")
		}
	}
	dir, err := d.openDir(ctx, parent+".")
	return dir, last, err
}

func (d *Dir) earlier(ctx context.Context, name string) (versions []Earlier, err error) {
	past, err := history.Read(ctx, d.read, d.ref, name, 0)
	if err != nil {
		return nil, err
	}
	replaced := past.Replaced()
	for _, e := range past.Earlier() {
		versions = append(versions, Earlier{
			Name: e.Name(), Label: e.Label(), Size: int64(e.Attr.Size), Mode: fileMode(e.Attr.Mode), ModTime: time.Unix(0, e.Attr.Mtime),
			Until: time.Unix(0, e.Until), By: int(e.By), Deleted: e.Deleted(), Overwritten: e.Version != 0, Replaced: replaced[e.Entry],
			Stale: d.stale || past.Stale,
		})
	}
	return versions, nil
}

func (d *Dir) findEarlier(ctx context.Context, labelled string) (*Dir, history.Earlier, error) {
	dir, label, err := d.holder(ctx, labelled)
	if err != nil {
		return nil, history.Earlier{}, err
	}
	found, stale, err := history.Find(ctx, dir.read, dir.ref, label)
	dir.stale = dir.stale || stale
	return dir, found, flagged(err, dir.stale)
}

// OpenEarlier opens for reading a path that ends in an [Earlier.Label].
func (d *Dir) OpenEarlier(ctx context.Context, labelled string) (f *File, err error) {
	defer d.describe(ctx, &err, "open", labelled)
	dir, found, err := d.findEarlier(ctx, labelled)
	if err != nil {
		return nil, err
	}
	at := &place{Dir: *dir, kind: found.Attr.Mode & syscall.S_IFMT}
	at.ref = found.Attr.Ref()
	f = d.newFile(ctx, labelled, os.O_RDONLY)
	f.flags.Version = found.Version
	if err := f.openAt(at); err != nil {
		return nil, err
	}
	if f.handle.Attr().Generation != found.Attr.Generation {
		f.handle.Discard()
		return nil, wire.Errorf(wire.Changed, "the file was saved while it was being opened; try again")
	}
	return f, nil
}

// RestoreEarlier gives a name back what it had, by a path that ends in an [Earlier.Label]. No bytes are
// copied, and what the name has now becomes an earlier version in its turn. A directory comes back
// empty: see [Dir.Restore] and [Dir.Rollback] for trees.
func (d *Dir) RestoreEarlier(ctx context.Context, labelled string) (err error) {
	defer d.describe(ctx, &err, "restore", labelled)
	dir, found, err := d.toChange().findEarlier(ctx, labelled)
	if err != nil {
		return err
	}
	file := found.Entry.Attr
	now := &place{Dir: *dir}
	if _, err := now.descend(ctx, []string{found.Name()}); err != nil && !absent(err) {
		return err
	}
	switch {
	case d.onlyAdds && now.attr != nil:
		return wire.Exists
	case now.attr.GetIno() == file.Ino:
		return d.client.revert(ctx, file, found.Version)
	case found.Deleted():
		return dir.undelete(ctx, found.File, now.attr)
	}
	return wire.Errorf(wire.Invalid, "that file has another name now; rename it back, or copy this version")
}

// revert gives a file the contents of one of its versions. Zero is those that it has.
func (c *Client) revert(ctx context.Context, file *wire.Attr, version int64) (err error) {
	if version != 0 {
		_, err = c.changeVersion(ctx, &wire.VersionChange{File: file.Ref(), Version: version})
	} else if history.HasBytes(file) { // an earlier call may have put it back, and not seen it made safe
		_, err = c.do(ctx, history.Confirming(file))
	}
	return err
}

// undelete takes a version of a file out of the trash, in the place of another if that is not nil.
func (d *Dir) undelete(ctx context.Context, f history.File, replaced *wire.Attr) error {
	file, version, name := f.Entry.Attr, f.Version, f.Name()
	if replaced == nil && version == 0 {
		_, err := d.client.changeTrash(ctx, &wire.TrashChange{Ino: file.Ino, Dir: d.ref, Name: []byte(name)})
		return err
	}
	if replaced != nil {
		switch past, err := history.ReadAt(ctx, d.read, d.ref, name, time.Now().UnixNano()); {
		case err != nil:
			return err
		case past.Since == 0 && !past.Trash && !f.Entry.InSafetyNet || replaced.Mode&syscall.S_IFMT == syscall.S_IFDIR:
			return wire.Errorf(wire.Exists, "what has the name now would not be kept; move that away first")
		}
	}
	restore := &wire.TrashChange_Restore{Ino: file.Ino, Version: version, Replaces: replaced.GetIno()}
	_, err := d.client.changeTrash(ctx, wire.RestoreAs(d.ref, name, restore))
	return err
}

func (c *Client) changeVersion(ctx context.Context, change *wire.VersionChange) (*wire.Reply, error) {
	return c.do(ctx, &wire.Request{Op: &wire.Request_VersionChange{VersionChange: change}})
}

// A RollbackStep is something that [Dir.Rollback] has done, or would do.
type RollbackStep struct {
	// Action is "undelete", "move back", "revert", "remove" or "leave". It is "revert older" for a file
	// that was changing too fast for every generation to be kept, and got the last before the time that was.
	Action string
	Path   string
	Why    error // it was left
}

// RollbackOptions are the settings of [Dir.Rollback]. The zero value is usable.
type RollbackOptions struct {
	DryRun bool               // report the steps, and change nothing
	Report func(RollbackStep) // hears of one step at a time
}

// Rollback gives a file or a tree the names and contents that it had at a time. What has been made
// since goes to the trash, and what is overwritten is kept, so another Rollback undoes it. If it
// is interrupted, call it again. It returns how many paths it had to leave as they are.
func (d *Dir) Rollback(ctx context.Context, name string, to time.Time, o RollbackOptions) (left int64, err error) {
	defer d.describe(ctx, &err, "roll back", name)
	d = d.toChange()
	dir, last := d, ""
	if top, err := d.openDir(ctx, name); err == nil {
		name = top.Path()
	}
	if name != "/" {
		dir, last, err = d.holder(ctx, paths.Clean(name))
	} else {
		dir, err = d.openDir(ctx, name)
	}
	if err != nil {
		return 0, err
	}
	ask := func(ctx context.Context, request *wire.Request) (*wire.Reply, error) {
		if request.Class() == wire.Read {
			return dir.read(ctx, request)
		}
		return d.client.do(ctx, request)
	}
	report := func(s history.Step) {
		if s.Action == history.Leave {
			left++
		}
		if o.Report != nil {
			o.Report(RollbackStep{string(s.Action), s.Path, s.Why})
		}
	}
	job := history.Rollback{Ask: ask, Dir: dir.ref, Name: last, Path: path.Join(dir.Path(), last), At: to.UnixNano(), DryRun: o.DryRun, Report: report}
	err = job.Run(ctx)
	return left, err
}
