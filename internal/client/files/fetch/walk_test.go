package fetch

import (
	"syscall"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// entriesOf describes a tree in which directory n has ten files and, to a depth of three, the subdirectories 10n+1 to 10n+8.
func entriesOf(dir uint64) (entries []*wire.Entry) {
	for i := uint64(1); i <= 8 && dir < 1000; i++ {
		entries = append(entries, &wire.Entry{Attr: &wire.Attr{Ino: 10*dir + i, Mode: syscall.S_IFDIR}})
	}
	for range 10 {
		entries = append(entries, &wire.Entry{Attr: &wire.Attr{Mode: syscall.S_IFREG, Size: 100}})
	}
	return entries
}

func depthFirst(dir uint64) []uint64 {
	dirs := []uint64{dir}
	for i := uint64(1); i <= 8 && dir < 1000; i++ {
		dirs = append(dirs, depthFirst(10*dir+i)...)
	}
	return dirs
}

func TestAWalkIsForeseenAndALookIsNot(t *testing.T) {
	type outcome struct{ unforeseen, wasted, withFiles int }
	for _, test := range []struct {
		name  string
		dirs  []uint64
		reads int // in each
		want  outcome
	}{
		{"one listing", []uint64{1}, 0, outcome{1, 0, 0}},
		{"the same again and again", []uint64{1, 1, 1, 1}, 0, outcome{4, 0, 0}},
		{"listings here and there", []uint64{11, 1234, 158, 1888}, 0, outcome{4, 0, 0}},
		{"a step down", []uint64{1, 11}, 0, outcome{2, listingsPerStep, 0}},
		{"ls -R", depthFirst(1), 0, outcome{2, 0, 0}},
		{"a file from each", depthFirst(1), 1, outcome{2, 0, 0}},
		{"tar", depthFirst(1), 10, outcome{2, 0, len(depthFirst(1)) - 1}},
		{"siblings whose parent is never listed", []uint64{1111, 1112, 1113, 1114, 1115, 1116, 1117, 1118}, 10, outcome{2, 3, 7}},
	} {
		var w walk
		var got outcome
		fetched := map[uint64]bool{}
		for _, dir := range test.dirs {
			if !fetched[dir] {
				got.unforeseen++
			}
			delete(fetched, dir)
			if w.listed(dir, &wire.Ref{Ino: dir / 10}, entriesOf(dir)) > 0 {
				got.withFiles++
			}
			w.read += test.reads
			for due := w.due(); len(due) > 0; due = append(due[1:], w.due()...) {
				fetched[due[0].Ino] = true
				w.expand(due[0].Ino, entriesOf(due[0].Ino))
			}
		}
		if got.wasted = len(fetched); got != test.want {
			t.Errorf("%s: %+v, and not %+v", test.name, got, test.want)
		}
	}
}

func TestOnlyASureWalkerDisturbsABusyDirectory(t *testing.T) {
	w, entries := walk{now: time.Unix(1000, 0)}, entriesOf(1)
	for _, e := range entries {
		e.Attr.Mtime = w.now.UnixNano()
	}
	w.listed(1, nil, entries)
	for step, want := range []int{0, 6} {
		w.listed(uint64(11+step), nil, nil)
		if due := w.due(); len(due) != want {
			t.Errorf("step %d has %d listed, and not %d", step+1, len(due), want)
		}
	}
}

func TestAReadingWalkerIsGivenTheNextDirectoriesFiles(t *testing.T) {
	w := walk{read: 10}
	w.listed(111, nil, entriesOf(111))
	w.listed(1111, nil, entriesOf(1111))
	for _, dir := range w.due() {
		w.expand(dir.Ino, entriesOf(dir.Ino))
	}
	if some, all := len(w.upcoming(15)), len(w.upcoming(maxCredit)); some != 15 || all != 10*listingsPerStep {
		t.Errorf("%d files of 15, and %d in all", some, all)
	}
}
