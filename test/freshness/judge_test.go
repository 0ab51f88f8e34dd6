package freshness

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// A verdict starts with one of these, or says that the call was refused. Details follow a colon.
const right, wrong = "right", "WRONG"

// A window is the states that a tree may have been in during a call. With one state, only one outcome is right.
// With more, each step of the call may have met any of them, as on a local disk.
type window []state

func (w window) String() string {
	var all strings.Builder
	for _, s := range w[:min(len(w), 20)] {
		fmt.Fprintf(&all, "\n%v", s)
	}
	return all.String()
}

func (w window) files(slot int) (files []file) {
	for _, s := range w {
		files = append(files, s.files[slot])
	}
	return files
}

func (w window) dirs(level int) (dirs []file) {
	for _, s := range w {
		dirs = append(dirs, file{ino: s.dirs[level].ino})
	}
	return dirs
}

// passage says what may have come of a walk that searches so many of the directories.
func (w window) passage(u user, depth int) (through, refused bool) {
	for level := range depth {
		through = false
		for _, s := range w {
			dir := s.dirs[level]
			through = through || dir.ino == absent || dir.admit(u)
			refused = refused || dir.ino != absent && !dir.admit(u)
		}
		if !through {
			return false, refused
		}
	}
	return true, refused
}

// judge is for a call by path. If that has rightly succeeded, judge leaves the rest to found, with what it may have found.
func (w window) judge(u user, depth int, targets []file, err error, found func([]file) string) string {
	through, refused := w.passage(u, depth)
	present := slices.DeleteFunc(targets, func(f file) bool { return f.ino == absent })
	switch {
	case errors.Is(err, unix.EACCES) && refused:
		return right + ", EACCES"
	case errors.Is(err, unix.ESTALE) && len(w) > 1:
		return "refused with ESTALE, beside a change"
	case !through:
		return fmt.Sprint(wrong, " passage: ", err)
	case errors.Is(err, unix.ENOENT) && len(present) < len(w):
		return right + ", ENOENT"
	case errors.Is(err, unix.EFAULT) && shrinks(present):
		return right + ", SIGBUS beside a truncation"
	case err != nil:
		return fmt.Sprint(wrong, " error: ", err)
	}
	return found(present)
}

func shrinks(files []file) bool {
	return !slices.IsSortedFunc(files, func(a, b file) int { return a.data.size() - b.data.size() })
}

// spans reports whether a size lies among those that a file went through. A write may lengthen it a page at a time.
func spans(files []file, size int) bool {
	return slices.ContainsFunc(files, func(f file) bool { return f.data.size() <= size }) &&
		slices.ContainsFunc(files, func(f file) bool { return f.data.size() >= size })
}

func judgeStat(files []file, ino uint64, size int) string {
	files = slices.DeleteFunc(files, func(f file) bool { return f.ino != ino && f.ino != unknown })
	switch {
	case len(files) == 0:
		return fmt.Sprint(wrong, " inode: ", ino)
	case !spans(files, size):
		return fmt.Sprint(wrong, " size: ", size)
	}
	return right
}

// judgeBytes says whether some bytes could have come from a local disk, on which the file went through those states.
func judgeBytes(files []file, got []byte) string {
	verdict, page := right, os.Getpagesize()
	for at := 0; at+word <= len(got); at += word {
		endsJustBefore := func(f file) bool { return at >= f.data.size() && at/page == f.data.size()/page }
		switch w := binary.LittleEndian.Uint64(got[at:]); {
		case w != 0 && slices.ContainsFunc(files, func(f file) bool { return f.data.wordAt(at) == w }):
		case w != 0:
			return fmt.Sprint(wrong, " bytes: piece ", w>>24, " at ", at, " of ", len(got))
		case shrinks(files) && slices.ContainsFunc(files, endsJustBefore):
			verdict = right + ", zeros in a page that is being truncated"
		default:
			return fmt.Sprint(wrong, " zeros: at ", at, " of ", len(got))
		}
	}
	if !spans(files, len(got)) {
		return fmt.Sprint(wrong, " length: ", len(got))
	}
	return verdict
}
