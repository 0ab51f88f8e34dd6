package fetch

import (
	"slices"
	"syscall"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// Some programs read files here and there in a tree, in directories that they never list: an interpreter that imports
// its modules, a compiler, or `cat run*/log`. Once two such directories have been read in, the tree that joins them is listed
// ahead, breadth first. A name that has been read in two directories is fetched from the others too.
// See journal/270-first-reads.md.
const (
	// A listing costs one credit, and so do as many entries, or bytes of files.
	entriesPerCredit, bytesPerCredit = 64, 128 << 10

	// The first directory that shows a tree earns firstRoam, and each further one that was not foreseen earns laterRoam, up to
	// mostRoam in all. That bounds the waste. A directory that was foreseen earns foreseenRoam, which keeps a good guess going.
	firstRoam, laterRoam, mostRoam, foreseenRoam = 16, 96, 304, 4

	roamDepth    = 3       // below the tree's top
	smallPackage = 1 << 20 // bytes of a directory's small files that are fetched together
	maxRoamed    = 4096    // directories and names that a roam remembers
)

// A Lineage is a directory, its parent and its grandparent, as far as those are known.
type Lineage [3]*wire.Ref

// A roam is one user's reading in directories that they have not listed. It does no I/O and reads no clock.
type roam struct {
	last            Lineage // of the last directory that was read in for the first time
	dirs            map[uint64]roamed
	firstNames      map[string]bool // of the first file that was read in each directory
	common          string          // the last of those that has come a second time
	reads, visits   int
	queue           []roamStep
	credit, granted int
	listing         int // how many are on their way
}

type roamed struct{ queued, listedAhead, entered, listedByUser bool }

type roamStep struct {
	dir   *wire.Ref
	depth int
}

func (r *roam) update(dir uint64, change func(*roamed)) (before roamed) {
	if r.dirs == nil || len(r.dirs) > maxRoamed {
		r.dirs = map[uint64]roamed{}
	}
	before = r.dirs[dir]
	after := before
	change(&after)
	r.dirs[dir] = after
	return before
}

// noteListed leaves a directory to the walk.
func (r *roam) noteListed(dir uint64) { r.update(dir, func(d *roamed) { d.listedByUser = true }) }

// noteRead notes that a file is about to be read.
func (r *roam) noteRead(in Lineage, name string) {
	dir := r.update(in[0].GetIno(), func(d *roamed) { d.entered = true })
	if dir.listedByUser {
		return
	}
	if r.reads++; dir.entered {
		return
	}
	r.visits++
	if r.firstNames == nil || len(r.firstNames) > maxRoamed {
		r.firstNames = map[string]bool{}
	}
	if r.firstNames[name] {
		r.common = name
	}
	r.firstNames[name] = true

	top := r.last.joins(in)
	r.last = in
	earned := laterRoam
	switch {
	case dir.listedAhead:
		r.credit = min(r.credit+foreseenRoam, mostRoam)
		return
	case top == nil:
		return
	case r.granted == 0:
		earned = firstRoam
	}
	earned = min(earned, mostRoam-r.granted)
	r.credit, r.granted = r.credit+earned, r.granted+earned
	r.enqueue(roamStep{top, 0})
}

// joins returns the nearest directory that is in both. The grid's root joins trees that have nothing to do with each other.
func (l Lineage) joins(other Lineage) *wire.Ref {
	for _, dir := range l {
		if dir != nil && dir.Ino != wire.RootIno && slices.ContainsFunc(other[:], func(d *wire.Ref) bool { return d.GetIno() == dir.Ino }) {
			return dir
		}
	}
	return nil
}

func (r *roam) enqueue(step roamStep) {
	if len(r.queue) < maxForeseen && !r.update(step.dir.Ino, func(d *roamed) { d.queued = true }).queued {
		r.queue = append(r.queue, step)
	}
}

// due returns the directories to list now. For each, expand must follow.
func (r *roam) due() (steps []roamStep) {
	n := max(min(len(r.queue), r.credit, listingsAhead-r.listing), 0)
	steps, r.queue = r.queue[:n:n], r.queue[n:]
	r.credit, r.listing = r.credit-n, r.listing+n
	return steps
}

// expand takes a directory's entries, and returns the files to fetch.
func (r *roam) expand(step roamStep, entries []*wire.Entry, now time.Time) (files []*wire.Entry) {
	r.listing--
	r.credit -= len(entries) / entriesPerCredit
	r.update(step.dir.Ino, func(d *roamed) { d.listedAhead = true })
	for _, e := range entries {
		if isSmallFile(e) {
			files = append(files, e)
		} else if e.Attr.GetMode()&syscall.S_IFMT == syscall.S_IFDIR && step.depth < roamDepth && !isBusy(e.Attr.Mtime, now) {
			r.enqueue(roamStep{e.Attr.Ref(), step.depth + 1})
		}
	}
	at := slices.IndexFunc(files, func(e *wire.Entry) bool { return string(e.Name) == r.common })
	if at < 0 || r.credit < -listingsAhead {
		return nil
	}
	if readsOn := 2*r.reads >= 3*r.visits; !readsOn || sizeOf(files) > smallPackage {
		files = files[at : at+1]
	}
	r.credit -= int(sizeOf(files) / bytesPerCredit)
	return files
}

func sizeOf(files []*wire.Entry) (size uint64) {
	for _, e := range files {
		size += e.Attr.Size
	}
	return size
}

// ReadingUnder says that a file is about to be read, and where it was found.
func (p *Reader) ReadingUnder(caller *wire.Caller, in Lineage, name string) {
	w := p.lockWalker(caller)
	defer w.mu.Unlock()
	w.roam.noteRead(in, name)
	p.roamAhead(w, w.roam, caller)
}

// roamAhead needs w.mu.
func (p *Reader) roamAhead(w *walker, r *roam, caller *wire.Caller) {
	if len(r.queue) == 0 || w.roam != r || p.router.PrimaryIsSlow() { // perhaps because a crowd is starting the same program
		return
	}
	for _, step := range r.due() {
		p.workers.SpawnAlways(func() {
			entries := p.router.ListAhead(p.workers.Context(), caller, step.dir)
			w.mu.Lock()
			files := r.expand(step, entries, time.Now())
			p.roamAhead(w, r, caller)
			w.mu.Unlock()
			p.Prefetch(files, len(files))
		})
	}
}
