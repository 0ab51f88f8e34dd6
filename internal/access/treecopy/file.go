package treecopy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// leaf copies anything but a directory.
func (j *Job) leaf(ctx context.Context, from, to entry) error {
	if kind := from.info.mode.Type(); kind != 0 && kind != fs.ModeSymlink && !j.Archive {
		return fmt.Errorf("%s is a device, pipe or socket, and was left out; give -a to copy it", from.path)
	}
	from, err := j.follow(ctx, from)
	if err != nil {
		return err
	}
	source, err := from.dir.listed(ctx, from.info)
	if err != nil {
		return err
	}
	err = j.leafOf(ctx, source, from, to)
	if errors.Is(err, wire.Gone) && from.onGrid() { // it may have been replaced since it was listed
		if source, missing := from.dir.find(ctx, from.name); missing == nil {
			return j.leafOf(ctx, source, from, to)
		}
	}
	return err
}

// follow returns what is to be copied for a source, as Options.Follow has it.
func (j *Job) follow(ctx context.Context, from entry) (entry, error) {
	in, onGrid := from.dir.(*gridDir)
	if j.Follow == nil || !onGrid || from.info.mode.Type() != fs.ModeSymlink {
		return from, nil
	}
	target, err := j.Follow(ctx, in.Dir, from.info.onGrid, from.below)
	if !path.IsAbs(target) || err != nil {
		from.target = target
		return from, err
	}
	parent, err := in.OpenDir(ctx, path.Dir(target))
	if err != nil {
		return from, err
	}
	found, err := parent.Lstat(ctx, path.Base(target))
	if err != nil {
		return from, err
	} else if !found.Mode().IsRegular() {
		return from, fmt.Errorf("%s: %w", from.path, ErrNotWhole)
	}
	from.dir, from.name, from.info = &gridDir{Dir: parent}, found.Name(), infoOf(found)
	from.private, err = ClosedOff(ctx, in.Dir, target, in.Path())
	return from, err
}

// leafOf closes the source.
func (j *Job) leafOf(ctx context.Context, source file, from, to entry) error {
	defer source.close()
	if source.info().mode.Type() != from.info.mode.Type() {
		return fmt.Errorf("%s: %w", from.path, errChanged)
	}
	from.info = source.info()
	if err := j.makeWay(ctx, from, &to); err != nil {
		return err
	}
	if from.info.links < 2 || !j.keeps(Links) {
		_, err := j.ensureCopy(ctx, source, from, to)
		return err
	}
	c, first := j.links.meet(from.info)
	if !first {
		return j.link(ctx, c, from, to)
	}
	defer close(c.done)
	c.path = to.path
	c.ref, c.err = j.ensureCopy(ctx, source, from, to)
	return c.err
}

func (j *Job) ensureCopy(ctx context.Context, source file, from, to entry) (fileRef, error) {
	if (j.SkipUnchanged || to.work != nil) && to.info != nil && to.info.mode.Type() == from.info.mode.Type() {
		if ref, kept, err := j.keep(ctx, source, from, to); kept || err != nil {
			return ref, err
		}
	}
	return j.transfer(ctx, source, from, to)
}

// keep leaves the destination's file in place if it has the source's contents, and
// corrects its attributes.
func (j *Job) keep(ctx context.Context, source file, from, to entry) (_ fileRef, kept bool, err error) {
	dest, err := to.dir.listed(ctx, to.info)
	if err != nil {
		return fileRef{}, false, err
	}
	defer dest.close()
	if lost, err := isLost(ctx, dest); err != nil || lost {
		return fileRef{}, false, err
	}
	switch same, err := j.sameContents(ctx, source, dest); {
	case errors.Is(err, client.ErrDamaged): // if that is the source, the copy will say so
		return fileRef{}, false, nil
	case err != nil || !same:
		return fileRef{}, false, err
	}
	if j.keeps(Links) && !j.links.claim(dest.info(), from.info) {
		return fileRef{}, false, nil
	}
	if j.Archive {
		want, err := j.attrsFor(ctx, source, from, to)
		if err != nil {
			return fileRef{}, false, err
		}
		steps, err := stepsTo(ctx, dest, want)
		switch {
		case err != nil:
			return fileRef{}, false, err
		case len(steps) == 0:
		case dest.info().links > 1: // its other names may be a snapshot's, which must not change
			return fileRef{}, false, nil
		default:
			if err := checkKept(ctx, to, want); err != nil {
				return fileRef{}, false, err
			}
			if err := j.change("attrs", to, func() error { return takeSteps(steps) }); err != nil {
				return fileRef{}, false, err
			}
		}
	}
	j.skip(from)
	return dest.ref(), true, nil
}

// isLost reports whether a file is on the grid, and neither site has all its contents.
func isLost(ctx context.Context, f file) (bool, error) {
	onGrid, is := f.(gridFile)
	if !is || !f.info().mode.IsRegular() || onGrid.entry.Info().Stored() == 0 {
		return false, nil
	}
	now, err := onGrid.entry.Stat(ctx)
	return err == nil && len(now.Sites()) == 0, err
}

func (j *Job) skip(from entry) {
	j.unchanged.Add(1)
	if from.info.mode.IsRegular() {
		j.skippedBytes.Add(from.info.size)
	}
}

func (j *Job) sameContents(ctx context.Context, source, dest file) (bool, error) {
	from, to := source.info(), dest.info()
	switch {
	case from.mode.Type() != to.mode.Type():
		return false, nil
	case from.mode.Type() == fs.ModeSymlink:
		want, err := source.readlink(ctx)
		if err != nil {
			return false, err
		}
		have, err := dest.readlink(ctx)
		return have == want, err
	case !from.mode.IsRegular():
		return from.device == to.device, nil
	case from.size != to.size:
		return false, nil
	case !j.Checksum:
		return from.mtime.Equal(to.mtime), nil
	}
	a, err := source.open(ctx)
	if err != nil {
		return false, err
	}
	defer a.close()
	b, err := dest.open(ctx)
	if err != nil {
		return false, err
	}
	defer b.close()
	return equalContents(ctx, a, b)
}

// transfer puts a new file under the destination's name. It takes the attributes from the
// open file before it reads, and fails if the source changes meanwhile.
func (j *Job) transfer(ctx context.Context, source file, from, to entry) (ref fileRef, err error) {
	n := newFile{kind: from.info.mode.Type(), device: from.info.device, replace: j.howToReplace(from, to)}
	action, dataBytes := "copy", int64(0)
	switch n.kind {
	case fs.ModeSymlink:
		if n.target, err = source.readlink(ctx); err != nil {
			return ref, err
		}
		action, n.target = "link", cmp.Or(from.target, n.target)
	case 0:
		opened, err := source.open(ctx)
		if err != nil {
			return ref, err
		}
		defer opened.close()
		if err := j.admit(opened.info(), from.depth); err != nil {
			return ref, err
		}
		spans, filled, err := dataOf(ctx, opened, to.dir.maxRanges())
		if err != nil {
			return ref, err
		} else if filled && j.keeps(Holes) {
			return ref, &LossError{Path: to.path, Lost: Holes, Cause: fmt.Errorf("it has more than %d", to.dir.maxRanges())}
		}
		for _, s := range spans {
			dataBytes += s.end - s.start
		}
		j.skippedBytes.Add(opened.info().size - dataBytes)
		source, n.fill = opened, func(w sink) error {
			if err := pour(ctx, w, opened, spans, &j.bytes); err != nil {
				return err
			}
			return checkStillNamed(ctx, to)
		}
	}
	if n.attrs, err = j.attrsFor(ctx, source, from, to); err != nil {
		return ref, err
	}
	if j.Guarded && n.attrs.exactACLs && n.replace == client.Overwrite {
		old, err := to.dir.listed(ctx, to.info)
		if err != nil {
			return ref, err
		}
		if n.ownRights, err = n.attrs.mustDisplace(ctx, old, j.grid); err != nil {
			return ref, err
		}
	}
	if n.replace == client.Overwrite && to.work != nil && to.info.mode&ownerWrite == 0 { // an earlier run made it read-only
		if n.attrs, err = withRightsOf(ctx, to, n.attrs); err != nil {
			return ref, err
		}
		n.replace = client.Unlink
	}
	if err := checkKept(ctx, to, n.attrs); err != nil {
		return ref, err
	}
	err = j.change(action, to, func() error {
		made, err := to.dir.put(ctx, to.name, n)
		if err == nil {
			ref = made.ref()
			made.close()
		}
		return err
	})
	if err != nil {
		return ref, err
	}
	j.copied.Add(1)
	if j.DryRun {
		j.bytes.Add(dataBytes)
	}
	return ref, nil
}

// withRightsOf returns a file's owner and rights, with other times.
func withRightsOf(ctx context.Context, e entry, times attrs) (attrs, error) {
	old, err := e.dir.listed(ctx, e.info)
	if err != nil {
		return attrs{}, err
	}
	defer old.close()
	a, err := rightsOf(ctx, old)
	a.mode, a.uid, a.exactACLs, a.atime, a.mtime = a.mode.Perm(), &old.info().uid, true, times.atime, times.mtime
	return a, err
}

// checkStillNamed fails if a destination that the user named is now in a directory of another name, such as a backup.
func checkStillNamed(ctx context.Context, to entry) error {
	d, onGrid := to.dir.(*gridDir)
	if !onGrid || to.depth > 0 || to.via == "" {
		return nil
	}
	named, err := d.OpenDir(ctx, to.via)
	if err == nil && !named.Same(d.Dir) {
		return wire.Errorf(wire.Changed, "the directory of %s was moved during the copy", to.path)
	}
	return err
}

// howToReplace follows cp: a plain copy onto another's file leaves who may use that as it was.
func (j *Job) howToReplace(from, to entry) client.Replace {
	switch {
	case to.info == nil:
		return client.Never
	case !j.Archive && from.info.mode.IsRegular() && to.info.mode.IsRegular():
		return client.Overwrite
	}
	return client.Unlink
}
