package treecopy

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/meta/namespace/acl"
)

// An entry is a name in a directory, and what has that name.
type entry struct {
	dir   dir
	name  string
	info  *info  // nil if nothing has
	path  string // as a user would write it
	below string // its path from the top of the tree
	depth int
	via   string // the path by which dir was opened, if it is on the grid and this is the top

	target string // for a source that is a symbolic link, what its copy is to have in place of its text

	entered *entered // for a source, the nearest directory that is being read

	// For a destination:
	work      *ownWork    // nil unless it is in a tree that this copy made
	forbidden fs.FileMode // the permissions that its directory's default ACL withholds
	private   bool        // a link has led to it in a closed directory
}

func (e entry) isDir() bool { return e.info != nil && e.info.mode.IsDir() }

func (e entry) onGrid() bool { return strings.HasPrefix(e.path, Scheme) }

// child returns an entry of e, which is open as d.
func (e entry) child(d dir, name string, i *info) entry {
	e.dir, e.name, e.info, e.depth = d, name, i, e.depth+1
	e.path, e.below = strings.TrimRight(e.path, "/")+"/"+name, path.Join(e.below, name)
	return e
}

// sure fails if the entry is possibly stale. Its name may then hold anything, even a whole tree.
func (e entry) sure() error {
	if e.info.onGrid != nil && e.info.onGrid.Stale() {
		return fmt.Errorf("%s was not replaced: %w", e.path, client.ErrStale)
	}
	return nil
}

// entered is a source directory, by the name under which it was found.
type entered struct {
	entry
	id fileID
}

// check fails unless a directory still has its name, and at the top its whole path.
// A tree that has been replaced is emptied, so its listing no longer says what the source has.
func (e *entered) check(ctx context.Context) error {
	same, err := e.isNamed(ctx)
	if !same && (err == nil || errors.Is(err, fs.ErrNotExist)) {
		return fmt.Errorf("%s was replaced or moved: %w", e.path, ErrNotWhole)
	}
	return err
}

func (e *entered) isNamed(ctx context.Context) (bool, error) {
	if e.depth == 0 {
		if same, err := e.dir.isAtItsPath(ctx); !same {
			return false, err
		}
	}
	f, err := e.dir.find(ctx, e.name)
	if err != nil {
		return false, err
	}
	defer f.close()
	return f.info().id == e.id, nil
}

// checkAll is for a step that cannot wait for those above to be checked in their turn.
func (e *entered) checkAll(ctx context.Context) (err error) {
	for ; e != nil && err == nil; e = e.entered {
		err = e.check(ctx)
	}
	return err
}

// ownWork is a tree that this copy made, in this run or an earlier one. Its top has a mark
// that names the source, until all of it has arrived.
type ownWork struct {
	mark   string // empty if the copy does not resume
	failed atomic.Bool
}

const (
	markXattr  = "user.twinfs-unfinished" // on the grid
	markPrefix = ".twinfs-unfinished-"    // of a local file's name
	markBytes  = 12

	// A plain copy shows a directory's state by bits of its mode that mean nothing there, and so change in one step with the rest.
	unfinished = ownerOnly | fs.ModeSticky                  // it has yet to be given its source's mode
	widened    = ownerWrite | fs.ModeSetuid | fs.ModeSticky // these were added, so that the copy could write to it
)

func (j *Job) markOf(source file) string {
	sum := sha256.Sum256(fmt.Append(nil, source.identity(), " ", j.Archive))
	return fmt.Sprintf("%x", sum[:markBytes])
}

// isMark reports whether a file is the mark of an unfinished copy.
func isMark(i *info) bool {
	digits, ok := strings.CutPrefix(i.name, markPrefix)
	return ok && i.mode.IsRegular() && i.size == 0 && len(digits) == 2*markBytes && strings.Trim(digits, "0123456789abcdef") == ""
}

// partialName is for a file that is about to be renamed into place.
func partialName(unique string) string { return ".twinfs-" + unique + ".partial" }

func isPartial(name string) bool {
	matched, _ := path.Match(partialName("*"), name)
	return matched
}

// start begins to make to like from.
func (j *Job) start(ctx context.Context, group *sync.WaitGroup, from, to entry) {
	if err := j.admit(from.info, from.depth); err != nil {
		if !errors.Is(err, ErrSkip) {
			j.fail(ctx, to, err)
		}
		return
	}
	if from.isDir() {
		j.workers.Branch(group, func() { j.fail(ctx, to, j.directory(ctx, from, to)) })
		return
	}
	// Small files need numbers in flight; large ones need only enough to fill the
	// link, and finish sooner for not sharing it.
	weight := min(1+from.info.size>>18, max(1, j.workers.Size()/16))
	j.workers.Leaf(ctx, group, weight, func() { j.fail(ctx, to, j.leaf(ctx, from, to)) })
}

func (j *Job) admit(source *info, depth int) error {
	if j.Admit == nil || source.onGrid == nil {
		return nil
	}
	return j.Admit(source.onGrid, depth)
}

// makeWay deals with something of another type where a copy is to go. Only a symbolic
// link gives way without Delete. Between files that are not directories, the copy
// itself takes the name.
func (j *Job) makeWay(ctx context.Context, from entry, to *entry) error {
	if to.info == nil || to.info.mode.IsRegular() && from.info.mode.IsRegular() || to.isDir() && from.isDir() {
		return nil
	}
	if kind := to.info.mode.Type(); !j.Delete && kind != fs.ModeSymlink && kind != from.info.mode.Type() {
		return fmt.Errorf("%s is in the way, being another type of file than %s; remove it", to.path, from.path)
	}
	if err := to.sure(); err != nil || !to.isDir() && !from.isDir() {
		return err
	}
	if to.below != "" && j.excluded.match(to.below, to.info) { // a pattern for directories has not matched the source
		return fmt.Errorf("%s is in the way of %s, and is excluded; remove it, or exclude both", to.path, from.path)
	}
	old := *to
	to.info = nil
	kept, err := j.removeUnlessExcluded(ctx, old)
	if kept && err == nil {
		err = fmt.Errorf("%s is in the way of %s, and has files that are excluded; remove it", old.path, from.path)
	}
	return err
}

// removeUnlessExcluded is prune for a caller that holds a worker, and so must not wait for others.
func (j *Job) removeUnlessExcluded(ctx context.Context, e entry) (kept bool, err error) {
	if e.isDir() && len(j.excluded) > 0 {
		if kept, err = j.removeBelow(ctx, e); kept || err != nil {
			return kept, err
		}
	}
	return false, j.remove(ctx, e)
}

func (j *Job) removeBelow(ctx context.Context, e entry) (keptAny bool, err error) {
	d, leave, err := j.enterToEmpty(ctx, e)
	if err != nil {
		return false, err
	}
	defer leave()
	for i, err := range d.list(ctx) {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return false, err
		}
		child, kept := e.child(d, i.name, i), true
		if !j.excluded.match(child.below, i) {
			if kept, err = j.removeUnlessExcluded(ctx, child); err != nil {
				return false, err
			}
		}
		keptAny = keptAny || kept
	}
	return keptAny, nil
}

func (j *Job) remove(ctx context.Context, e entry) error {
	remove := e.dir.remove
	if e.isDir() && len(j.excluded) == 0 { // otherwise it may hold files that are excluded
		remove = func(ctx context.Context, _ string) error { return j.removeTree(ctx, e) }
	}
	err := j.change("delete", e, func() error { return remove(ctx, e.name) })
	if err == nil {
		j.deleted.Add(1)
	}
	return err
}

// removeTree removes a directory with all that is in it, even if the user has made parts of it read-only.
func (j *Job) removeTree(ctx context.Context, e entry) error {
	refusal := e.dir.removeAll(ctx, e.name)
	if !errors.Is(refusal, fs.ErrPermission) {
		return refusal
	}
	d, leave, err := j.enterToEmpty(ctx, e)
	if err != nil {
		return refusal
	}
	defer leave()
	for i, err := range d.list(ctx) {
		if err == nil && i.mode.IsDir() {
			err = j.removeTree(ctx, e.child(d, i.name, i))
		}
		if err != nil {
			return err
		}
	}
	return e.dir.removeAll(ctx, e.name)
}

// enterToEmpty opens a directory, and lets its owner write to it until leave is called.
func (j *Job) enterToEmpty(ctx context.Context, e entry) (d dir, leave func(), err error) {
	f, d, err := enter(ctx, e)
	if err != nil {
		return nil, nil, err
	}
	mode := f.info().mode &^ fs.ModeType
	// If it is another's, the removals will say whether they are allowed.
	if mode&ownerOnly == ownerOnly || j.DryRun || f.set(ctx, client.Attrs{Mode: new(mode | ownerOnly)}) != nil {
		f.close()
		return d, d.close, nil
	}
	return d, func() {
		_ = f.set(context.WithoutCancel(ctx), client.Attrs{Mode: &mode}) // it has usually gone
		d.close()
		f.close()
	}, nil
}

// startRemoval removes what the source lacks, apart from the files that are excluded.
func (j *Job) startRemoval(ctx context.Context, group *sync.WaitGroup, e entry) {
	switch {
	case j.excluded.match(e.below, e.info):
	case e.isDir() && len(j.excluded) > 0:
		j.workers.Branch(group, func() { j.fail(ctx, e, j.prune(ctx, e)) })
	default:
		j.workers.Leaf(ctx, group, 1, func() { j.fail(ctx, e, j.remove(ctx, e)) })
	}
}

func (j *Job) prune(ctx context.Context, e entry) error {
	d, leave, err := j.enterToEmpty(ctx, e)
	if err != nil {
		return err
	}
	defer leave()
	var children sync.WaitGroup
	defer children.Wait()
	for i, err := range d.list(ctx) {
		if err != nil || ctx.Err() != nil {
			return err
		}
		j.startRemoval(ctx, &children, e.child(d, i.name, i))
	}
	children.Wait()
	if err := j.remove(ctx, e); !errors.Is(err, syscall.ENOTEMPTY) {
		return err
	}
	return nil
}

// enter opens a directory, unless something else has taken its name. The caller closes both.
func enter(ctx context.Context, e entry) (file, dir, error) {
	f, err := e.dir.find(ctx, e.name)
	if err != nil {
		return nil, nil, err
	}
	var d dir
	if f.info().mode.IsDir() {
		d, err = f.enter(ctx)
	} else {
		err = fmt.Errorf("%s: %w", e.path, errChanged)
	}
	if err != nil {
		f.close()
		return nil, nil, err
	}
	return f, d, nil
}

func (j *Job) directory(ctx context.Context, from, to entry) error {
	self, source, err := enter(ctx, from)
	if err != nil {
		return err
	}
	defer source.close()
	before := self.info()
	from.entered = &entered{from, before.id}
	want, err := j.attrsFor(ctx, self, from, to)
	mark := ""
	if j.resumable && to.work == nil {
		mark = j.markOf(self)
	}
	self.close()
	if err != nil {
		return err
	}
	if err := j.makeWay(ctx, from, &to); err != nil {
		return err
	}
	open := j.reopen
	if to.info == nil {
		open = j.mkdir
	}
	dest, err := open(ctx, to, want, mark)
	if err != nil {
		return err
	}
	defer dest.close()
	var children sync.WaitGroup
	err = j.merge(ctx, &children, from, source, dest)
	children.Wait()
	if err == nil && j.Whole {
		err = j.checkWhole(ctx, from, source, before)
	} else if err == nil {
		err = from.entered.check(ctx)
	}
	if err != nil || ctx.Err() != nil {
		if dest.settled && dest.final != nil {
			_ = dest.give(context.WithoutCancel(ctx), attrs{}) // or else the next run does
		}
		return err
	}
	if err = j.finish(ctx, dest); err == nil && from.depth == 0 {
		j.finishedTrees.Add(1)
	}
	return err
}

// checkWhole fails unless a source directory still has a name, and the entries that it had before.
// Its mtime would not show that, as programs put it back.
func (j *Job) checkWhole(ctx context.Context, from entry, source dir, before *info) error {
	self, err := source.find(ctx, ".")
	if err != nil {
		return err
	}
	defer self.close()
	if now := self.info(); now.links == 0 || !now.onGrid.ChangeTime().Equal(before.onGrid.ChangeTime()) {
		return fmt.Errorf("%s: %w", from.path, ErrNotWhole)
	}
	return j.admit(self.info(), from.depth)
}

// A destDir is a directory that is being filled.
type destDir struct {
	dir
	self    entry  // with the work and the default ACL that hold inside it
	marked  bool   // it is the top of its work
	settled bool   // it is to keep its own mode, whatever final says
	final   *attrs // to be given when it is full, if any
	refusal error  // why it cannot be given its source's attributes
}

func (j *Job) mkdir(ctx context.Context, to entry, want attrs, mark string) (*destDir, error) {
	if err := checkKept(ctx, to, want); err != nil {
		return nil, err
	}
	dest := &destDir{dir: dryRunDir{to.dir}, self: to, marked: mark != "", final: &want}
	if to.work == nil {
		dest.self.work = &ownWork{mark: mark}
	}
	mode := ownerOnly
	if j.resumable && !j.Archive {
		mode = unfinished
	}
	return dest, j.change("mkdir", to, func() error {
		f, err := to.dir.mkdir(ctx, to.name, mode, mark)
		if err != nil {
			return err
		}
		defer f.close()
		dest.dir, err = f.enter(ctx)
		return err
	})
}

// reopen prepares a directory that was already there.
func (j *Job) reopen(ctx context.Context, to entry, want attrs, mark string) (_ *destDir, err error) {
	f, d, err := enter(ctx, to)
	if err != nil {
		return nil, err
	}
	defer f.close()
	defer func() {
		if err != nil {
			d.close()
		}
	}()
	dest := &destDir{dir: d, self: to, marked: mark != "" && d.hasMark(ctx, mark)}
	if dest.marked {
		dest.self.work = &ownWork{mark: mark}
	}
	if !j.Archive {
		if dest.self.forbidden, err = forbiddenIn(ctx, f); err != nil {
			return nil, err
		}
	}
	mode := f.info().mode &^ fs.ModeType
	switch {
	case dest.self.work != nil && (j.Archive || mode&^fs.ModeSetgid|ownerOnly == unfinished):
		dest.final = &want
	case j.Archive:
		// Before anything goes into it, as it may be open to more people than its source is.
		err := j.restrict(ctx, f, to, want)
		public := want.mode&0o055 == 0o055 && want.access == nil
		if _, lost := errors.AsType[*LossError](err); err != nil && (!public || !lost && !errors.Is(err, fs.ErrPermission)) {
			return nil, err
		} else if err != nil {
			dest.refusal = err
			return dest, nil
		}
		dest.final, mode = &want, want.mode
	case !j.DryRun:
		if dest.self.work != nil {
			dest.final = &want // for its times
		}
		return dest, dest.widen(ctx, f)
	}
	if mode&ownerOnly == ownerOnly || j.DryRun {
		return dest, nil
	}
	return dest, f.set(ctx, client.Attrs{Mode: new(mode | ownerOnly)})
}

// widen lets the owner of a read-only directory write to it until it is finished.
func (dest *destDir) widen(ctx context.Context, f file) error {
	dest.settled = true
	mode := ownMode(f)
	if !canWiden(mode) {
		return nil
	}
	dest.final = cmp.Or(dest.final, new(attrs))
	return f.set(ctx, client.Attrs{Mode: new(mode | widened)})
}

// canWiden is false if anyone else may write, since the sticky bit would then mean something.
func canWiden(mode fs.FileMode) bool { return mode&(widened|0o022) == 0 }

// ownMode returns the mode that a directory has when it is not widened.
func ownMode(f file) fs.FileMode {
	mode := f.info().mode &^ fs.ModeType
	if mode&widened == widened && canWiden(mode&^widened) {
		return mode &^ widened
	}
	return mode
}

// forbiddenIn returns the permissions that a directory withholds from new files.
func forbiddenIn(ctx context.Context, f file) (fs.FileMode, error) {
	value, err := f.xattr(ctx, acl.DefaultXattr)
	if err != nil {
		return 0, err
	}
	defaults, err := acl.Parse(value)
	if defaults == nil {
		return 0, err
	}
	return fs.ModePerm &^ fs.FileMode(defaults.Mode()), nil
}

// restrict gives a directory all its attributes but the times.
func (j *Job) restrict(ctx context.Context, f file, to entry, want attrs) error {
	want.mtime = time.Time{}
	steps, err := stepsTo(ctx, f, want)
	if err != nil || len(steps) == 0 {
		return err
	}
	if err := checkKept(ctx, to, want); err != nil {
		return err
	}
	return j.change("attrs", to, func() error { return takeSteps(steps) })
}

// merge starts the work for each name in either directory. The destination's
// listing is always ahead of the names being added to it, so it never shows them.
// An error in the source's ends the merge, so nothing is deleted on its strength.
func (j *Job) merge(ctx context.Context, children *sync.WaitGroup, from entry, source dir, dest *destDir) error {
	var there *info
	var destErr error
	advance := func() {}
	if dest.self.info != nil {
		next, stop := iter.Pull2(dest.list(ctx))
		defer stop()
		advance = func() { there, destErr, _ = next() }
		advance()
	}
	// A run that was killed may have left partial files. A local listing is read whole
	// before any work starts, so it has none of this run's.
	tidies := dest.self.work != nil && !dest.self.onGrid()
	extra := func() {
		if j.Delete || tidies && isPartial(there.name) {
			j.startRemoval(ctx, children, dest.self.child(dest.dir, there.name, there))
		}
		advance()
	}
	for i, err := range source.list(ctx) {
		if err != nil {
			return err
		}
		if j.Delete && there != nil && there.name < i.name {
			if err := from.entered.checkAll(ctx); err != nil {
				return err
			}
		}
		for there != nil && there.name < i.name {
			extra()
		}
		to := dest.self.child(dest.dir, i.name, nil)
		if there != nil && there.name == i.name {
			to.info = there
			advance()
		}
		if destErr != nil || ctx.Err() != nil {
			return destErr
		}
		if !j.excluded.match(to.below, i) && !isMark(i) {
			j.start(ctx, children, from.child(source, i.name, i), to)
		}
	}
	if j.Delete && there != nil {
		if err := from.entered.checkAll(ctx); err != nil {
			return err
		}
	}
	for (j.Delete || tidies) && there != nil {
		extra()
	}
	return destErr
}

// finish gives a directory its attributes, now that all that is under it has arrived or failed.
func (j *Job) finish(ctx context.Context, dest *destDir) error {
	if dest.final == nil || j.DryRun {
		return dest.refusal
	}
	if work := dest.self.work; dest.marked && !work.failed.Load() {
		// Without its mark it will not be resumed, so from here on an interruption must wait.
		ctx = context.WithoutCancel(ctx)
		if err := dest.unmark(ctx, work.mark); err != nil {
			return err
		}
	}
	return dest.give(ctx, *dest.final)
}

func (dest *destDir) give(ctx context.Context, want attrs) error {
	f, err := dest.find(ctx, ".")
	if err != nil {
		return err
	}
	defer f.close()
	if dest.settled {
		want.mode = ownMode(f)
	}
	return update(ctx, f, want)
}
