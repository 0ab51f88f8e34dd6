package history

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"sync"
	"syscall"

	"github.com/twinfs/twinfs/internal/base/parallel"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A rollback is made of ordinary changes, each of which is itself kept in the history. None alters
// what the history says of an earlier time. So one that is interrupted is finished by running it
// again, and one that was a mistake is undone by another.

// An Action is one kind of step.
type Action string

// The actions.
const (
	Undelete    Action = "undelete"     // a file comes out of the trash, or gets a name back
	MoveBack    Action = "move back"    // a rename is undone
	Revert      Action = "revert"       // a file gets its contents back
	RevertOlder Action = "revert older" // likewise, but those of a little earlier: see Older
	Remove      Action = "remove"       // what was made since goes to the trash
	Leave       Action = "leave"        // it could not be put back
)

// A Step is something that a rollback has done, or would do.
type Step struct {
	Action Action
	Path   string
	Why    error // it was left
}

// A Rollback puts a tree back as it was at a time.
type Rollback struct {
	Ask Ask // must give current answers
	// The tree is what has a name in a directory, or with no name the directory itself.
	Dir        *wire.Ref
	Name, Path string
	At         int64
	DryRun     bool
	Report     func(Step) // is called for one step at a time
}

type rollback struct {
	plan
	ask     Ask
	at      int64
	dryRun  bool
	workers *parallel.Group
	abort   context.CancelCauseFunc

	reporting sync.Mutex
	report    func(Step)

	isWanted map[uint64]bool     // by inode
	extrasOf map[uint64][]*extra // by inode; only one goroutine at a time deals with each
}

// Run reads the whole tree before it changes anything. It goes on past what it must leave,
// and fails only if it cannot start, or the grid stops answering.
func (o Rollback) Run(ctx context.Context) error {
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	r := &rollback{
		plan: plan{changed: map[uint64]wanted{}, inPlace: map[uint64]bool{}, visited: map[uint64]bool{}, unconfirmed: map[uint64]wanted{}},
		ask:  o.Ask, at: o.At, dryRun: o.DryRun, workers: parallel.New(), abort: abort, report: o.Report,
		isWanted: map[uint64]bool{}, extrasOf: map[uint64][]*extra{},
	}
	if err := r.start(ctx, spot{dir: o.Dir, name: o.Name, path: o.Path}); err != nil {
		return err
	}
	wantedAt, extrasAt := map[int]map[uint64][]wanted{}, map[int][]*extra{}
	for _, w := range r.wanted {
		if wantedAt[w.depth] == nil {
			wantedAt[w.depth] = map[uint64][]wanted{}
		}
		ino := w.Entry.Attr.Ino
		wantedAt[w.depth][ino], r.isWanted[ino] = append(wantedAt[w.depth][ino], w), true
	}
	for _, x := range r.extras {
		ino := x.entry.Attr.Ino
		r.extrasOf[ino], extrasAt[x.depth] = append(r.extrasOf[ino], x), append(extrasAt[x.depth], x)
	}

	each(ctx, r.workers, r.extras, r.clearTheWay)
	// From the top down, a directory's ancestors are in place before it is, so no move makes a loop.
	for _, depth := range slices.Sorted(maps.Keys(wantedAt)) {
		each(ctx, r.workers, slices.Collect(maps.Values(wantedAt[depth])), r.giveNames)
	}
	for _, depth := range slices.Backward(slices.Sorted(maps.Keys(extrasAt))) {
		each(ctx, r.workers, extrasAt[depth], r.dispose)
		for _, x := range extrasAt[depth] {
			if x.fate == staying && x.within != nil {
				x.within.fate = staying
			}
		}
	}
	each(ctx, r.workers, r.extras, r.bringBack)
	each(ctx, r.workers, slices.Collect(maps.Values(r.changed)), r.revert)
	each(ctx, r.workers, slices.Collect(maps.Values(r.unconfirmed)), r.confirm)
	return context.Cause(ctx)
}

func each[T any](ctx context.Context, workers *parallel.Group, items []T, do func(context.Context, T)) {
	var group sync.WaitGroup
	for _, item := range items {
		if ctx.Err() == nil {
			workers.Leaf(ctx, &group, 1, func() { do(ctx, item) })
		}
	}
	group.Wait()
}

func (r *rollback) step(s Step) {
	r.reporting.Lock()
	defer r.reporting.Unlock()
	r.report(s)
}

// failed reports what has to be left. A failure that is not about that one path ends the rollback.
func (r *rollback) failed(path string, err error) {
	switch wire.KindOf(err) {
	case wire.ReadOnly, wire.Unknown, wire.Interrupted, wire.Unauthorized, wire.StaleRefused, wire.Internal:
		r.abort(fmt.Errorf("%s: %w", path, err))
	default:
		r.step(Step{Leave, path, err})
	}
}

// change makes a change, unless this is a dry run, and reports it unless the action is empty.
func (r *rollback) change(ctx context.Context, action Action, path string, request *wire.Request) (done bool) {
	if !r.dryRun {
		if _, err := r.ask(ctx, request); errors.Is(err, wire.Unknown) && action == Undelete && ctx.Err() == nil {
			r.step(Step{Leave, path, err}) // it may be short of a copy, which is to hold up no other file
			return false
		} else if err != nil {
			r.failed(path, err)
			return false
		}
	}
	if action != "" {
		r.step(Step{Action: action, Path: path})
	}
	return true
}

// expecting makes a change to a name fail if someone has saved or replaced its file since the survey.
func expecting(at spot, file *wire.Attr) *wire.Expect {
	return &wire.Expect{Dir: at.dir, Name: []byte(at.name), Ino: file.Ino, Generation: file.Generation}
}

func renaming(file *wire.Attr, from, to spot) *wire.Request {
	return &wire.Request{Expect: expecting(from, file), Op: &wire.Request_Rename{Rename: &wire.Rename{
		FromDir: from.dir, FromName: []byte(from.name), ToDir: to.dir, ToName: []byte(to.name), NoReplace: true,
	}}}
}

// AsideName returns a name for a file to have while its own is needed for another.
func AsideName(name string, ino uint64) string {
	return fmt.Sprintf("%s.aside-%d", name[:min(len(name), 200)], ino)
}

// clearTheWay frees a name that is wanted. What is old, is wanted elsewhere or is a directory is only moved aside.
func (r *rollback) clearTheWay(ctx context.Context, x *extra) {
	file := x.entry.Attr
	if !x.inTheWay {
		return
	}
	if x.entry.Born > r.at && !isDir(file) && !r.isWanted[file.Ino] {
		r.remove(ctx, x)
		return
	}
	aside := x.spot
	aside.name = AsideName(x.name, file.Ino)
	aside.path = path.Join(path.Dir(x.path), aside.name)
	if moved := r.change(ctx, "", x.path, renaming(file, x.spot, aside)); moved {
		x.former, x.spot = new(x.spot), aside
	}
}

// bringBack gives its name back to what was moved aside and could go no further, or else says where it is.
func (r *rollback) bringBack(ctx context.Context, x *extra) {
	if x.former == nil || x.fate != staying || r.dryRun {
		return
	}
	if _, err := r.ask(ctx, renaming(x.entry.Attr, x.spot, *x.former)); err != nil {
		r.failed(x.path, fmt.Errorf("it was moved aside from %s, and cannot have that name back: %w", x.former.path, err))
	}
}

func (r *rollback) remove(ctx context.Context, x *extra) {
	remove := &wire.Remove{Dir: x.dir, Name: []byte(x.name), Directory: isDir(x.entry.Attr), Recoverable: true}
	x.fate, x.former = staying, nil
	if removed := r.change(ctx, Remove, x.path, &wire.Request{Expect: expecting(x.spot, x.entry.Attr), Op: &wire.Request_Remove{Remove: remove}}); removed {
		x.fate = dealtWith
	}
}

// giveNames gives one file some of its names of the time.
func (r *rollback) giveNames(ctx context.Context, names []wanted) {
	for _, w := range names {
		e, file := w.Entry, w.Entry.Attr
		var from *extra
		if i := slices.IndexFunc(r.extrasOf[file.Ino], func(x *extra) bool { return x.fate == undecided }); i >= 0 {
			from = r.extrasOf[file.Ino][i]
		}
		action := Undelete
		request := &wire.Request{Op: &wire.Request_Link{Link: &wire.Link{File: file.Ref(), Dir: w.dir, Name: []byte(w.name)}}}
		switch {
		case from != nil:
			action, request, from.fate = MoveBack, renaming(file, from.spot, w.spot), staying
		case r.isInPlace(file.Ino):
		case w.Deleted():
			request.Op = &wire.Request_TrashChange{TrashChange: &wire.TrashChange{Ino: file.Ino, Dir: w.dir, Name: []byte(w.name)}}
		case isDir(file) || file.Nlink == 1 && e.NowFrom > r.at: // it was moved out of the tree
			action, request = MoveBack, renaming(file, spot{dir: e.NowDir, name: string(e.NowName)}, w.spot)
		}
		if named := r.change(ctx, action, w.path, request); !named {
			continue
		}
		if from != nil {
			from.fate = dealtWith
		}
		r.mu.Lock()
		r.inPlace[file.Ino] = true
		r.mu.Unlock()
	}
}

func (p *plan) isInPlace(ino uint64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.inPlace[ino]
}

var (
	errMovedIn      = wire.Errorf(wire.Exists, "it has been moved here since, and is older than that time; move it away yourself")
	errOfUnknownAge = wire.Errorf(wire.Exists, "it has been moved here since, and was made outside any project, perhaps before that time; move it away yourself")
)

// dispose removes a name that is left over, unless it is the last of a file that existed at the time.
func (r *rollback) dispose(ctx context.Context, x *extra) {
	file := x.entry.Attr
	hasOtherName := !isDir(file) && (r.isInPlace(file.Ino) || int(file.Nlink) > len(r.extrasOf[file.Ino]))
	switch {
	case x.fate != undecided:
	case x.entry.Born > r.at, hasOtherName:
		r.remove(ctx, x)
	case x.entry.Born <= 1: // it has no stamp
		x.fate, x.former = staying, nil
		r.failed(x.path, errOfUnknownAge)
	default:
		x.fate, x.former = staying, nil
		r.failed(x.path, errMovedIn)
	}
}

func (r *rollback) revert(ctx context.Context, w wanted) {
	action := Revert
	if w.Availability == Older {
		action = RevertOlder
	}
	change := &wire.VersionChange{File: w.Entry.Attr.Ref(), Version: w.Version}
	r.change(ctx, action, w.path, &wire.Request{Op: &wire.Request_VersionChange{VersionChange: change}})
}

// confirm waits until a file that is in place is safe, as an fsync does. One that is short of a copy holds up no other.
func (r *rollback) confirm(ctx context.Context, w wanted) {
	if r.dryRun {
		return
	}
	_, err := r.ask(ctx, Confirming(w.Entry.Attr))
	if errors.Is(err, wire.Unknown) && ctx.Err() == nil {
		r.step(Step{Leave, w.path, err})
	} else if err != nil {
		r.failed(w.path, err)
	}
}

// Confirming returns a request that changes nothing, and is answered once a file is safe.
func Confirming(file *wire.Attr) *wire.Request {
	return &wire.Request{Op: &wire.Request_Save{Save: &wire.Save{File: file.Ref(), Brief: true, Restores: true}}}
}

// HasBytes reports whether there is anything of a file to be made safe.
func HasBytes(file *wire.Attr) bool {
	return file.Mode&syscall.S_IFMT == syscall.S_IFREG && file.Stored > 0
}
