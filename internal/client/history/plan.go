package history

import (
	"context"
	"errors"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A spot is a name in a directory. Its path is by where that directory was at the time.
type spot struct {
	dir        *wire.Ref
	name, path string
	depth      int
	broken     bool // this name, or one above it in the tree, has been lost since
}

func (s spot) below(dir *wire.Attr, name string) spot {
	return spot{dir.Ref(), name, path.Join(s.path, name), s.depth + 1, s.broken}
}

// A wanted name had a file then that it lacks now.
type wanted struct {
	spot
	Then
}

// An extra name has a file now that it lacked then.
type extra struct {
	spot
	entry    *wire.HistoryEntry
	within   *extra // the directory that it is in, if that was made since
	inTheWay bool   // of a wanted name
	fate     fate
	former   *spot // what it was called, if it has been moved aside and that has yet to be reported
}

type fate int

const (
	undecided fate = iota
	dealtWith      // it has been moved back, or removed
	staying
)

// A plan is every difference between a tree and what it was. It has nothing for what has stayed the same.
type plan struct {
	mu      sync.Mutex
	wanted  []wanted
	extras  []*extra
	changed map[uint64]wanted // the files whose contents differ
	inPlace map[uint64]bool   // the files that have been given one of their names of the time again
	visited map[uint64]bool   // directories
	// unconfirmed are the files that have lost a path since, and whose steps, if any are left, wait for no copy.
	// They are in place from an earlier run, or need only a rename or a link.
	unconfirmed map[uint64]wanted
}

// start surveys what has a name in a directory, or with no name the directory itself.
// A directory that is old enough is put back where it is, even if it has been renamed, unless another had
// its name then. So is one whose parent has no history, as only its own can then say how far back that goes.
func (r *rollback) start(ctx context.Context, top spot) error {
	if r.at > time.Now().UnixNano() {
		return wire.Errorf(wire.Invalid, "that time has yet to come")
	}
	d, err := Read(ctx, r.ask, top.dir, top.name, r.at)
	if err != nil {
		return err
	}
	if top.name != "" && len(d.Entries) > 0 {
		if e := d.Entries[0]; e.Until == 0 && isDir(e.Attr) && (e.Born <= r.at || d.Since == 0) && !r.hadAnother(ctx, top.dir, d) {
			then, _ := d.At(r.at) // if there is one, it is this directory, which may have been moved back
			return r.start(ctx, spot{dir: e.Attr.Ref(), path: top.path, broken: e.From > r.at && len(then) > 0})
		}
	}
	if err := d.Covers(r.at); err != nil {
		return err
	}
	if top.name != "" {
		if then, withheld := d.At(r.at); withheld > 0 {
			return wire.Errorf(wire.NotPermitted, "if anything had this name at that time, it is another user's to put back")
		} else if len(then) == 0 {
			return wire.Errorf(wire.NotFound, "at that time nothing had this name")
		}
		top.path = path.Dir(top.path)
	}
	r.compare(ctx, top, &wire.Attr{Ino: top.dir.Ino, Signature: top.dir.Signature}, d)
	// Only now is it known which directories did not exist then.
	var below sync.WaitGroup
	for _, x := range slices.Clone(r.extras) {
		r.workers.Branch(&below, func() { r.surveyExtra(ctx, x) })
	}
	below.Wait()
	return nil
}

// hadAnother reports whether a name, whose history starts with its present entry, is to be taken for another file's at the time.
// That history has a stand-in if anything at all in its directory is withheld. The stand-in does not count
// if all that is withheld still had a name when the directory got this one.
func (r *rollback) hadAnother(ctx context.Context, dir *wire.Ref, name *Directory) bool {
	present := name.Entries[0]
	if then, withheld := name.At(r.at); len(then) > 0 || withheld == 0 {
		return withheld > 0 || len(then) > 0 && then[0].Entry.Attr.GetIno() != present.Attr.Ino
	}
	all, err := Read(ctx, r.ask, dir, "", r.at)
	if err != nil {
		return true
	}
	for _, e := range all.Entries {
		if len(e.Name) == 0 && e.From <= r.at && r.at < e.Until && e.Until <= present.From {
			return true
		}
	}
	return false
}

// survey adds the differences below a directory that existed at the time.
func (r *rollback) survey(ctx context.Context, at spot, dir *wire.Attr) {
	d, err := Read(ctx, r.ask, dir.Ref(), "", r.at)
	if err == nil {
		err = d.Covers(r.at)
	}
	if err != nil {
		r.failed(at.path, err)
		return
	}
	r.compare(ctx, at, dir, d)
}

func (r *rollback) compare(ctx context.Context, at spot, dir *wire.Attr, d *Directory) {
	var below sync.WaitGroup
	defer below.Wait()
	present := map[string]*wire.HistoryEntry{}
	for _, e := range d.Entries {
		if e.Until == 0 {
			present[string(e.Name)] = e
		}
	}
	files, withheld := d.At(r.at)
	for _, then := range files {
		here, now := at.below(dir, then.Name()), present[then.Name()]
		delete(present, then.Name())
		here.broken = here.broken || now != then.Entry
		if then.Availability == Lost {
			r.step(Step{Leave, here.path, errLost})
		}
		if then.Entry.Attr == nil { // whatever has the name is better than nothing
			continue
		}
		if now != nil && now.Attr.Ino != then.Entry.Attr.Ino {
			if then.Entry.LacksCopy {
				r.step(Step{Leave, here.path, errLacksCopy})
				continue
			}
			r.addExtra(&extra{spot: here, entry: now, inTheWay: true})
		}
		if descend := r.note(wanted{here, then}, now); descend {
			r.workers.Branch(&below, func() { r.survey(ctx, here, then.Attr) })
		}
	}
	if withheld > 0 { // any of the other names may be one of those, so they all stay
		r.failed(at.path, wire.Errorf(wire.NotPermitted, "others have removed or renamed %s here, whose names are not yours to see; "+
			"their owners or root can put them back", human.Count(withheld, "file")))
		return
	}
	for name, e := range present {
		r.addExtra(&extra{spot: at.below(dir, name), entry: e})
	}
}

var errLost = errors.New("what it had then is another user's to put back, or has been deleted for good")

var errLacksCopy = errors.New("the file that had the name then has no sound copy; bring back a store that had it, or see `twinfs fsck`")

// note enters how a name differs from what it was, and reports whether there is a directory to look into.
func (p *plan) note(w wanted, now *wire.HistoryEntry) (descend bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	file := w.Entry.Attr
	switch {
	case now == nil || now.Attr.Ino != file.Ino:
		p.wanted = append(p.wanted, w)
	case now != w.Entry:
		p.inPlace[file.Ino] = true
	}
	if w.Version != 0 && w.Entry.Restored != w.Version || w.Availability == Empty && file.Size > 0 {
		p.changed[file.Ino] = w
	} else if w.broken && !w.Deleted() && HasBytes(file) {
		p.unconfirmed[file.Ino] = w
	}
	if descend = isDir(file) && !p.visited[file.Ino]; descend {
		p.visited[file.Ino] = true
	}
	return descend
}

func (p *plan) addExtra(x *extra) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.extras = append(p.extras, x)
}

// surveyExtra adds all that is in a directory which has been made or undeleted since.
func (r *rollback) surveyExtra(ctx context.Context, x *extra) {
	if dir := x.entry.Attr; !isDir(dir) || x.entry.Born <= r.at || r.visited[dir.Ino] {
		return
	}
	d, err := Read(ctx, r.ask, x.entry.Attr.Ref(), "", OnlyPresent)
	if err == nil && d.Since == 0 { // a project of its own, from which nothing would go to a trash
		err = d.Covers(r.at)
	}
	if err != nil {
		x.fate = staying
		r.failed(x.path, err)
		return
	}
	var below sync.WaitGroup
	defer below.Wait()
	for _, e := range d.Entries {
		inside := &extra{spot: x.below(x.entry.Attr, string(e.Name)), entry: e, within: x}
		r.addExtra(inside)
		r.workers.Branch(&below, func() { r.surveyExtra(ctx, inside) })
	}
}
