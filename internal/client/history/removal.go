package history

import (
	"math"
	"strings"
	"syscall"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// The grid sees an `rm -r` only as so many deletions, so all that was deleted from a tree comes back with it.
// The exceptions are the journals and locks that programs had finished with. See journal/340-undoing-a-removal.md.

// A Deletion is when a file was last written, and when it was deleted. A directory counts as never written.
type Deletion struct {
	Written, Deleted int64
	Empty            bool
}

// NotDeleted is the time of deletion of a file that still has its name.
const NotDeleted = math.MaxInt64

// mayBeRestored is NotDeleted, for a file whose earlier deletion cannot be ruled out. See Present.
const mayBeRestored = NotDeleted - 1

// tidiedWithin is how soon after its last write a program deletes a journal or a lock.
const tidiedWithin = int64(2 * time.Second)

// delayedWithin is how long a fault may hold that deletion up.
const delayedWithin = int64(10 * time.Minute)

// A Guard is a file whose name is by convention that of a journal or a lock.
type Guard struct {
	Of     string // the name of the file that it guards
	suffix string
}

// GuardNamed reports whether a name is that of a Guard.
func GuardNamed(name string) (Guard, bool) {
	for _, suffix := range []string{"-journal", "-wal", "-shm", ".lock"} {
		if of, is := strings.CutSuffix(name, suffix); is && wire.PlainName([]byte(of)) {
			return Guard{of, suffix}, true
		}
	}
	return Guard{}, false
}

// A Verdict says whether a deleted Guard comes back with its tree.
type Verdict int

// Only what is Wanted comes back.
const (
	Wanted   Verdict = iota
	Spent            // its program deleted it, and to bring it back could undo a commit or keep the program out
	Doubtful         // its times fit both that and a removal
)

// Judge gives the verdict on a Guard's own deletion. That of the file which it guards is zero if there is none.
func (g Guard) Judge(own, guarded, dir Deletion) Verdict {
	isLock := g.suffix == ".lock"
	if isLock && guarded.Deleted == 0 { // Git also locks files that it has yet to make
		guarded = dir
	}
	undoes, written := g.suffix == "-journal" && !own.Empty, max(own.Written, guarded.Written)
	switch {
	case undoes && guarded.Deleted == NotDeleted && own.Deleted-delayedWithin < written:
		return Spent
	case undoes && guarded.Deleted == mayBeRestored && guarded.Written <= own.Deleted:
		return Doubtful
	case undoes && guarded.Deleted-own.Deleted > tidiedWithin && own.Deleted-tidiedWithin >= written:
		return Doubtful
	case own.Deleted > guarded.Deleted, own.Deleted-tidiedWithin >= written:
		return Wanted
	case isLock && !own.Empty: // such as Gemfile.lock
		return Wanted
	case g.suffix == "-wal" && !own.Empty && own.Written > guarded.Written: // no checkpoint has followed its last commit
		return Wanted
	case guarded.Deleted-own.Deleted > tidiedWithin:
		return Spent
	case isLock, undoes:
		return Doubtful
	}
	return Wanted // a log that is replayed twice does no harm
}

// journalHeader is the size of an SQLite journal's. A shorter file is never played back.
const journalHeader = 512

// Confirm puts in doubt a journal that is Spent by its times alone. That of a crash has the same, if it is removed at once.
func (g Guard) Confirm(v Verdict, size uint64, committed bool) Verdict {
	if v == Spent && g.suffix == "-journal" && size >= journalHeader && !committed {
		return Doubtful
	}
	return v
}

// Present returns what stands for the deletion of a file that has the guarded name now. If that has been altered
// since the Guard went, it may have been deleted with it, and restored.
func Present(a *wire.Attr, own Deletion) Deletion {
	if a.GetCtime() > own.Deleted {
		return Deletion{Written: a.GetMtime(), Deleted: mayBeRestored}
	}
	return Deletion{Written: a.GetMtime(), Deleted: NotDeleted}
}

// JudgeBeside is Judge where the guarded name is in use. Earlier is the last file that was deleted under it, or zero.
func (g Guard) JudgeBeside(own, earlier, present, dir Deletion) Verdict {
	if g.suffix == ".lock" || own.Written > earlier.Deleted || own.Deleted-tidiedWithin > earlier.Deleted {
		return g.Judge(own, present, dir)
	}
	if own.Empty || g.Judge(own, earlier, dir) == Spent || g.Judge(own, present, dir) == Spent {
		return Spent
	}
	return Doubtful // it would be played into another file than its own
}

func (f File) deletion() Deletion {
	if isDir(f.Attr) {
		return Deletion{Deleted: f.Entry.Until}
	}
	return Deletion{f.Attr.GetMtime(), f.Entry.Until, f.Attr.GetSize() == 0}
}

// RemovedWith narrows the [Directory.LastRemoved] of a deleted directory to the files that come back with it,
// and counts the others that are [Doubtful].
func RemovedWith(dir File, files []File) (wanted []File, doubtful int64) {
	named := map[string]Deletion{}
	for _, f := range files {
		named[f.Name()] = f.deletion()
	}
	for _, f := range files {
		verdict := Wanted
		if g, is := GuardNamed(f.Name()); is && f.Entry.Removed && f.Attr.GetMode()&syscall.S_IFMT == syscall.S_IFREG {
			verdict = g.Confirm(g.Judge(f.deletion(), named[g.Of], dir.deletion()), f.Attr.GetSize(), f.Entry.Committed)
		}
		switch verdict {
		case Wanted:
			wanted = append(wanted, f)
		case Doubtful:
			doubtful++
		case Spent:
		}
	}
	return wanted, doubtful
}

// ListRemoved is RemovedWith, as a listing. A stand-in tells of a journal that a crash may have left.
func ListRemoved(dir File, files []File) []File {
	wanted, _ := RemovedWith(dir, files)
	mayBeHot := func(files []File) (count int) {
		for _, f := range files {
			if g, is := GuardNamed(f.Name()); is && g.Confirm(Spent, f.Attr.GetSize(), f.Entry.Committed) == Doubtful {
				count++
			}
		}
		return count
	}
	if mayBeHot(wanted) < mayBeHot(files) {
		return standIn(wanted, inDoubtName)
	}
	return wanted
}
