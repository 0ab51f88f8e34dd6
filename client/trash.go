package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/base/parallel"
	"github.com/twinfs/twinfs/internal/base/paths"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Trashed is a file of any type in a project's trash, or in its owner's safety net.
type Trashed struct {
	// Path is where it was, if its directory has not moved since. It starts with "?"
	// if a directory on the way has been deleted for good.
	Path             string
	Inode            uint64
	Mode             fs.FileMode
	Size             int64
	UID, DeletedBy   int
	Deleted, Expires time.Time

	parent     uint64
	written    int64
	gid        int
	hasACL     bool
	lostLink   *wire.Trashed // a name that a directory lost as one of several hard links
	superseded bool          // a hard link had its name later, and was removed
	partial    bool          // some of a directory's files may not have been kept
	committed  bool          // it is a journal, and its removal was a commit
	withheld   bool          // it is another's to restore, and only its parent and Deleted are known
}

// Trash lists what was deleted at or below a path, and is the caller's to restore.
// The path need not exist any more. Within a project, the oldest comes first, except that
// files whose paths are too long to be spelt may come last. An error is the last thing yielded.
func (d *Dir) Trash(ctx context.Context, name string) iter.Seq2[Trashed, error] {
	return func(yield func(Trashed, error) bool) {
		err := d.listTrash(ctx, name, func(t Trashed) bool { return yield(t, nil) })
		d.describe(ctx, &err, "trash", name)
		if err != nil {
			yield(Trashed{}, err)
		}
	}
}

func (d *Dir) listTrash(ctx context.Context, name string, visit func(Trashed) bool) error {
	name, err := d.beyondLink(ctx, name)
	if err != nil {
		return err
	}
	above, whole, err := d.survivor(ctx, name)
	if err != nil {
		return err
	}
	found := false
	err = above.eachTrashedAt(ctx, whole, nil, func(t Trashed) bool {
		found = found || !t.withheld
		return t.withheld || visit(t)
	})
	if err != nil || found {
		return err
	}
	return above.refuseBrokenLink(ctx, whole)
}

// refuseBrokenLink fails if a path, of which d is the last directory, goes on past a symbolic link.
// The trash knows what was there by the target's path, so to have found nothing proves nothing.
func (d *Dir) refuseBrokenLink(ctx context.Context, whole string) error {
	next, _, goesOn := strings.Cut(strings.TrimPrefix(strings.TrimPrefix(whole, d.Path()), "/"), "/")
	if !goesOn {
		return nil
	}
	switch at, err := d.walk(ctx, next, false); {
	case err != nil && !absent(err):
		return err
	case err == nil && at.kind == syscall.S_IFLNK:
		return wire.Errorf(wire.NotFound, "%s is a symbolic link that leads to no directory; name its target instead", at.Path())
	}
	return nil
}

// beyondLink returns the path of the directory that "LINK/" names, and any other path as it is.
func (d *Dir) beyondLink(ctx context.Context, name string) (string, error) {
	if !paths.NamesDir(name) {
		return name, nil
	}
	switch at, err := d.walk(ctx, paths.Clean(name), false); {
	case absent(err), errors.Is(err, wire.NotDirectory), err == nil && at.kind != syscall.S_IFLNK:
		return name, nil
	case err != nil:
		return "", err
	}
	dir, err := d.openDir(ctx, name)
	if err != nil {
		return "", err
	}
	return dir.Path(), nil
}

// survivor returns the nearest directory above name that still exists, and name as
// the trash would spell it.
func (d *Dir) survivor(ctx context.Context, name string) (*Dir, string, error) {
	above, rest := paths.Clean(name), ""
	if first, _, _ := strings.Cut(strings.TrimPrefix(above, "/"), "/"); first == "?" {
		root, err := d.openDir(ctx, "/")
		return root, strings.TrimPrefix(above, "/"), err
	}
	for {
		if last := path.Base(above); last != "/" && last != "." && last != ".." {
			above, rest = paths.Dir(above), path.Join(last, rest)
		}
		dir, err := d.openDir(ctx, above)
		if err == nil {
			return dir, path.Join(dir.Path(), rest), nil
		}
		if last := path.Base(above); last == "/" || last == "." || last == ".." || !absent(err) && !errors.Is(err, wire.NotDirectory) {
			return nil, "", err
		}
	}
}

// unspelt begins a path that the trash cannot spell, as it is too long or its directory is gone.
const unspelt = "?/"

// eachTrashedAt visits what was deleted at or below a path, which is below d. It also visits all that is withheld below d.
// Unless lostLink is nil, that gets the hard links which the remaining directories below d have lost.
func (d *Dir) eachTrashedAt(ctx context.Context, whole string, lostLink func(*wire.Trashed), visit func(Trashed) bool) error {
	var dirs []uint64                   // that are known to be within whole
	uncertain := map[uint64][]Trashed{} // by directory
	more := true
	take := func(t Trashed) {
		if more = more && visit(t); t.Mode.IsDir() {
			dirs = append(dirs, t.Inode)
		}
	}
	err := d.eachTrashed(ctx, lostLink, func(t Trashed) bool {
		if whole == "/" || t.withheld || t.Path == whole || strings.HasPrefix(t.Path, whole+"/") {
			take(t)
		} else if strings.HasPrefix(t.Path, unspelt) {
			uncertain[t.parent] = append(uncertain[t.parent], t)
		}
		return more
	})
	if err != nil || !more || len(uncertain) == 0 {
		return err
	}
	// A directory that still exists can be asked which of them are below it.
	switch at, err := d.walk(ctx, whole, false); {
	case err == nil && at.kind == syscall.S_IFDIR:
		if err := at.eachTrashed(ctx, nil, func(t Trashed) bool { dirs = append(dirs, t.parent); return true }); err != nil {
			return err
		}
	case err != nil && !absent(err) && !errors.Is(err, wire.NotDirectory):
		return err
	}
	for i := 0; i < len(dirs); i++ {
		for _, t := range uncertain[dirs[i]] {
			take(t)
		}
		delete(uncertain, dirs[i])
	}
	return nil
}

func (d *Dir) eachTrashed(ctx context.Context, lostLink func(*wire.Trashed), visit func(Trashed) bool) error {
	for from := []byte(nil); ; {
		query := &wire.TrashQuery{Dir: d.ref, From: from, LostLinks: lostLink != nil}
		reply, err := d.read(ctx, &wire.Request{Op: &wire.Request_TrashQuery{TrashQuery: query}})
		if err != nil {
			return err
		}
		for _, f := range reply.Trash.GetFiles() {
			t := Trashed{
				Path: string(f.Path), Inode: f.Attr.GetIno(), Mode: fileMode(f.Attr.GetMode()), Size: int64(f.Attr.GetSize()),
				UID: int(f.Attr.GetUid()), DeletedBy: int(f.DeletedBy), Deleted: time.Unix(0, f.Deleted), Expires: time.Unix(0, f.Expires),
				written: f.Attr.GetMtime(), lostLink: f.LostLink, committed: f.Committed,
				parent: f.Parent, gid: int(f.Attr.GetGid()), hasACL: f.Attr.GetHasXattrs(), superseded: f.Superseded, partial: f.Partial,
			}
			if !visit(t) {
				return nil
			}
		}
		for _, f := range reply.Trash.GetWithheld() {
			if !visit(Trashed{Deleted: time.Unix(0, f.Deleted), parent: f.Parent, withheld: true}) {
				return nil
			}
		}
		for _, link := range reply.Trash.GetLostLinks() {
			lostLink(link)
		}
		from = reply.Trash.GetNext()
		if len(from) == 0 {
			return nil
		}
	}
}

// EmptyTrash deletes for good all that [Dir.Trash] would list, and says how many files
// that was. Quotas fall at once. It leaves other users' files, and then fails.
func (d *Dir) EmptyTrash(ctx context.Context, name string) (int64, error) {
	ctx, fail, outcome := inSteps(ctx)
	defer fail(nil)
	var discarded, others atomic.Int64
	var group sync.WaitGroup
	workers := parallel.New()
	for t, err := range d.toChange().Trash(ctx, name) {
		if err != nil {
			fail(err)
			break
		}
		workers.Leaf(ctx, &group, 1, func() {
			if _, err := d.client.changeTrash(ctx, &wire.TrashChange{Ino: t.Inode, Discard: true}); err == nil {
				discarded.Add(1)
			} else if errors.Is(err, wire.NotPermitted) {
				others.Add(1)
			} else if !absent(err) {
				d.describe(ctx, &err, "discard", t.Path)
				fail(err)
			}
		})
	}
	group.Wait()
	if others.Load() > 0 {
		fail(wire.Errorf(wire.NotPermitted, "%s of other users' stayed in the trash; only a file's owner may delete it for good", human.Count(others.Load(), "file")))
	}
	return discarded.Load(), outcome()
}

func (c *Client) changeTrash(ctx context.Context, change *wire.TrashChange) (*wire.Reply, error) {
	return c.do(ctx, &wire.Request{Op: &wire.Request_TrashChange{TrashChange: change}})
}

// RestoreOptions says what to restore, and where. The zero value is usable.
type RestoreOptions struct {
	To    string    // a new path; the default is the old one
	Inode uint64    // which of the files that have had the path; the default is the last
	Since time.Time // leave what was deleted before this
	// All also brings back the journals and locks that programs had finished with.
	All bool
}

// Restored is the outcome of [Dir.Restore].
type Restored struct {
	Files int64
	Left  int64 // in the trash, because their names or their directories' have been taken
	// Spent counts the journals and locks that stay there, as programs had finished with them. See [RestoreOptions.All].
	Spent int64
	// Partial means that a directory may have had more files, which were never in the trash. The safety net keeps only some.
	Partial bool
}

// Restore takes a path and all that was below it out of the trash: of each name, the
// file that was deleted last. It leaves a journal or a lock that its program had finished with, and fails
// if it cannot tell that from one that was removed with the tree. It replaces nothing. Where a directory still exists,
// what was deleted from it is put back, so after a failure it can be called again. So it is where
// one has been made again, if that has the old one's owner and lets in nobody new. If not, the
// rest is restored, and it fails. So it does if what was deleted last under a name was one of
// a file's several links, which the trash does not keep: no older file is put in its place.
// And it fails if a directory comes back without files that are other users' to restore.
// If the path still exists, it reads the whole tree, so as to wait until an earlier call's files are safe too.
func (d *Dir) Restore(ctx context.Context, name string, o RestoreOptions) (done Restored, err error) {
	defer d.describe(ctx, &err, "restore", name)
	d = d.toChange()
	if name, err = d.beyondLink(ctx, name); err != nil {
		return done, err
	}
	above, whole, err := d.survivor(ctx, name)
	if err != nil {
		return done, err
	}
	ctx, fail, outcome := inSteps(ctx)
	defer fail(nil)
	r := &restoration{
		client: d.client, workers: parallel.New(), fail: fail,
		inside: map[uint64]map[string]Trashed{}, dirs: map[uint64]int64{}, withheld: map[uint64]int64{},
	}
	var top Trashed
	var links []*wire.Trashed
	err = above.eachTrashedAt(ctx, whole, func(link *wire.Trashed) { links = append(links, link) }, func(t Trashed) bool {
		if t.Mode.IsDir() {
			r.dirs[t.Inode] = t.Deleted.UnixNano()
		}
		if time.Unix(0, t.lostLink.GetDeleted()).Before(o.Since) {
			t.lostLink = nil
		}
		switch {
		case t.Deleted.Before(o.Since):
		case t.withheld:
			r.withheld[t.parent]++
		case t.Path != whole:
			r.note(t)
		case t.Inode == o.Inode || o.Inode == 0 && t.Deleted.After(top.Deleted):
			top = t
			top.superseded = t.superseded && o.Inode == 0
		}
		return true
	})
	if err == nil && !o.All {
		err = r.leaveSpent(ctx, above.toChange(), o.To == "")
	}
	if err == nil {
		err = r.begin(ctx, d, name, top, o)
	}
	for _, link := range links {
		if o.To == "" && o.Inode == 0 && strings.HasPrefix(string(link.Path), strings.TrimSuffix(whole, "/")+"/") && !time.Unix(0, link.Deleted).Before(o.Since) {
			r.noteLostLink(link.Parent, string(link.Path))
		}
	}
	if err == nil && r.stayed != nil {
		r.confirmEarlier(ctx, r.stayed.toChange().read, r.stayed.ref, whole)
	}
	if why := r.incomplete.Load(); why != nil {
		fail(*why)
	}
	return Restored{r.files.Load(), r.left.Load(), r.spent, r.partial.Load()}, cmp.Or(err, outcome())
}

// A restoration is one call of Restore.
type restoration struct {
	client   *Client
	workers  *parallel.Group
	fail     context.CancelCauseFunc
	inside   map[uint64]map[string]Trashed // by directory, then name; complete before any work starts
	dirs     map[uint64]int64              // when each that was listed was deleted, even those that later ones have replaced
	withheld map[uint64]int64              // by deleted directory, how many of its files are others' to restore
	spent    int64                         // how many have been struck off inside
	stayed   *Dir                          // the top, if it was in place already
	takenOut sync.Map                      // by inode

	files, left atomic.Int64
	partial     atomic.Bool
	incomplete  atomic.Pointer[error] // why some were left whose names may be free

	mu       sync.Mutex
	postpone bool      // merges wait in taken
	taken    []takenBy // deleted directories whose names others have
}

// takenBy is a deleted directory, and the one in which its name is taken.
type takenBy struct {
	Trashed
	dir *Dir
}

func (r *restoration) note(t Trashed) {
	if r.inside[t.parent] == nil {
		r.inside[t.parent] = map[string]Trashed{}
	}
	if names, name := r.inside[t.parent], path.Base(t.Path); t.Deleted.After(names[name].Deleted) {
		names[name] = t
	}
}

func (r *restoration) begin(ctx context.Context, d *Dir, name string, top Trashed, o RestoreOptions) error {
	if top.Inode != 0 {
		dir, last, err := d.entry(ctx, cmp.Or(o.To, name))
		if absent(err) {
			return wire.Errorf(wire.NotFound, "there is no directory to put it in; restore that too, or choose another path")
		} else if err != nil {
			return err
		}
		if err = r.tree(ctx, dir, string(last), top); !errors.Is(err, wire.Exists) {
			r.leaveStranded(ctx, dir)
			return err
		}
		parents := r.outermost()
		if delete(parents, top.Inode); o.Inode != 0 {
			clear(parents)
		}
		if o.To != "" || len(parents) == 0 && len(r.inside[top.Inode]) == 0 {
			return wire.Errorf(wire.Exists, "nothing is replaced; restore it to another path")
		}
		at, err := dir.toChange().walk(ctx, string(last), false)
		if err != nil {
			return err
		}
		r.around(ctx, &at.Dir, parents)
		return r.merge(ctx, dir, string(last), top)
	}
	parents := r.outermost()
	if len(parents) == 0 || o.Inode != 0 {
		return wire.Errorf(wire.NotFound, "the trash has nothing there that you may restore")
	}
	dir, err := d.openDir(ctx, name)
	switch {
	case absent(err):
		return r.stranded(slices.Min(slices.Collect(maps.Keys(parents))))
	case err != nil:
		return err
	case o.To != "":
		return wire.Errorf(wire.Invalid, "the directory itself was not deleted; restore it in place, or name something in it")
	}
	r.around(ctx, dir, parents)
	return nil
}

// outermost returns the paths of the directories that have lost files, and are not themselves to be restored.
func (r *restoration) outermost() map[uint64]string {
	parents := map[uint64]string{}
	for parent, names := range r.inside {
		for _, t := range names {
			parents[parent] = path.Dir(t.Path)
		}
	}
	for _, names := range r.inside {
		for _, t := range names {
			delete(parents, t.Inode)
		}
	}
	return parents
}

// around restores in place below a directory that was not deleted. Of the directories that have had one
// path, the present one gets its files back first, and then the earlier ones, from the last to be deleted.
// That one was removed from the deepest directory that still exists.
func (r *restoration) around(ctx context.Context, top *Dir, parents map[uint64]string) {
	var dirs sync.WaitGroup
	r.stayed, r.postpone = top, true
	for parent, where := range parents {
		r.workers.Branch(&dirs, func() { r.inPlace(ctx, top, parent, where) })
	}
	dirs.Wait()
	r.postpone = false

	slices.SortFunc(r.taken, func(a, b takenBy) int { return len(b.dir.names) - len(a.dir.names) })
	for i, t := range r.taken {
		if i > 0 && len(t.dir.names) != len(r.taken[i-1].dir.names) {
			dirs.Wait()
		}
		r.workers.Branch(&dirs, func() { r.check(t.Trashed, r.merge(ctx, t.dir, path.Base(t.Path), t.Trashed)) })
	}
	dirs.Wait()
}

// inPlace puts back what was deleted from one directory, if that still has its path.
func (r *restoration) inPlace(ctx context.Context, top *Dir, parent uint64, where string) {
	if parent == top.ref.Ino {
		r.contents(ctx, top, parent)
		return
	}
	if strings.HasPrefix(where+"/", unspelt) {
		r.left.Add(r.countBelow(parent))
		r.incomplete.Store(new(wire.Errorf(wire.NameTooLong, "some files stay in the trash, as their paths are too long or their "+
			"directories are gone; name each one's own directory, or restore them to other paths")))
		return
	}
	switch at, err := top.walk(ctx, where, false); {
	case err == nil && at.kind == syscall.S_IFDIR && at.ref.Ino == parent:
		r.contents(ctx, &at.Dir, parent)
	case err == nil || absent(err) || errors.Is(err, wire.NotDirectory): // an earlier directory of that name
		if r.left.Add(r.countBelow(parent)); r.dirs[parent] == 0 {
			r.incomplete.Store(new(r.stranded(parent)))
		}
	default:
		r.fail(err)
	}
}

// leaveStranded accounts for what is below a restored tree, in directories that are not in the trash to be restored.
func (r *restoration) leaveStranded(ctx context.Context, from *Dir) {
	for parent, where := range r.outermost() {
		if r.dirs[parent] != 0 {
			continue
		}
		// A directory that has the path now is no part of the tree that was deleted.
		if at, err := from.walk(ctx, where, false); err != nil || at.ref.Ino != parent {
			r.left.Add(r.countBelow(parent))
			r.incomplete.Store(new(r.stranded(parent)))
		}
	}
}

func (r *restoration) stranded(parent uint64) error {
	first := r.inside[parent][slices.Min(slices.Collect(maps.Keys(r.inside[parent])))]
	return wire.Errorf(wire.NotFound, "%s stays in the trash, as its directory is not there to be restored; make that, and restore this by its own path", first.Path)
}

func (r *restoration) check(t Trashed, err error) {
	if err != nil {
		r.fail(fmt.Errorf("%s: %w", t.Path, err))
	}
}

func (r *restoration) countBelow(dir uint64) (files int64) {
	for _, t := range r.inside[dir] {
		files += 1 + r.countBelow(t.Inode)
	}
	return files
}

func (r *restoration) tree(ctx context.Context, dir *Dir, name string, t Trashed) error {
	if t.superseded {
		return r.leaveSuperseded(ctx, dir, name, t)
	}
	reply, err := r.client.changeTrash(ctx, &wire.TrashChange{Ino: t.Inode, Dir: dir.ref, Name: []byte(name)})
	if err != nil {
		return err
	}
	r.files.Add(1)
	r.takenOut.Store(t.Inode, nil)
	if t.Mode.IsDir() {
		r.noteMissing(t)
		r.contents(ctx, &dir.Entry(&Info{name: name, attr: reply.Attr}).at.Dir, t.Inode)
	}
	return nil
}

// leaveSuperseded is tree for a file that was not the last to have its name.
func (r *restoration) leaveSuperseded(ctx context.Context, dir *Dir, name string, t Trashed) error {
	if _, err := dir.toChange().walk(ctx, name, false); !absent(err) {
		return cmp.Or(err, error(wire.Exists))
	}
	r.left.Add(1 + r.countBelow(t.Inode))
	r.incomplete.Store(new(wire.Errorf(wire.NotFound, "%s was last a hard link, whose file is to be found under its other name, or may have been a file that was not kept; "+
		"an older one stays in the trash, and can be restored by its inode (--inode %d)", t.Path, wire.ShownIno(t.Inode))))
	return nil
}

// merge is tree for a file whose name is taken. It stays in the trash, but what was in it need not.
func (r *restoration) merge(ctx context.Context, dir *Dir, name string, t Trashed) error {
	if r.postpone && len(r.inside[t.Inode]) > 0 {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.taken = append(r.taken, takenBy{t, dir})
		return nil
	}
	r.left.Add(1)
	if len(r.inside[t.Inode]) == 0 {
		return nil
	}
	at, err := dir.toChange().walk(ctx, name, false)
	if err != nil {
		return err
	}
	hasACL := at.attr.GetHasXattrs()
	if hasACL {
		_, err := dir.Entry(&Info{name: name, attr: at.attr}).Xattr(ctx, "system.posix_acl_access")
		hasACL = !errors.Is(err, syscall.ENODATA)
	}
	if t.mayGiveWayTo(at.attr, hasACL) {
		r.noteMissing(t)
		r.contents(ctx, &at.Dir, t.Inode)
	} else {
		r.left.Add(r.countBelow(t.Inode))
		r.incomplete.Store(new(wire.Errorf(wire.Exists, "what was in %s stays in the trash, as its name is taken by a file, or a directory "+
			"with another owner or other permissions; restore it to another path", t.Path)))
	}
	return nil
}

// mayGiveWayTo reports whether a deleted directory's files would be as private in another. The trash does not show what its ACL said.
func (t Trashed) mayGiveWayTo(now *wire.Attr, hasACL bool) bool {
	const notOwner = 0o077
	mode := fileMode(now.GetMode())
	private := mode&notOwner == 0 || int(now.GetGid()) == t.gid && !hasACL && !t.hasACL
	return mode.IsDir() && int(now.GetUid()) == t.UID && mode.Perm()&^t.Mode.Perm()&notOwner == 0 && private
}

// contents puts what was deleted from one directory into another, or the same.
func (r *restoration) contents(ctx context.Context, dir *Dir, from uint64) {
	var children sync.WaitGroup
	defer children.Wait()
	for name, t := range r.inside[from] {
		restore := func() {
			err := r.tree(ctx, dir, name, t)
			if errors.Is(err, wire.Exists) {
				err = r.merge(ctx, dir, name, t)
			}
			r.check(t, err)
		}
		if len(r.inside[t.Inode]) > 0 {
			r.workers.Branch(&children, restore)
		} else {
			r.workers.Leaf(ctx, &children, 1, restore)
		}
	}
}
