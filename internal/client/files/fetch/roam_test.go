package fetch

import (
	"fmt"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestARoamIsForeseenAndItsWasteIsBounded(t *testing.T) {
	var scattered []uint64 // pairs of siblings, each in a tree that is never visited again
	for top := uint64(22); top < 100; top++ {
		scattered = append(scattered, 100*top+11, 100*top+21)
	}
	type outcome struct{ listed, files int }
	for _, test := range []struct {
		name         string
		dirs         []uint64
		reads        int // in each
		listed, busy bool
		want         outcome
	}{
		{name: "one directory", dirs: []uint64{2211}, reads: 5},
		{name: "two that only the root joins", dirs: []uint64{111, 121}, reads: 5},
		{name: "directories that were listed", dirs: []uint64{2211, 2221, 2231}, reads: 5, listed: true},
		{name: "a tree that is being written", dirs: []uint64{2211, 2221, 2231}, reads: 5, busy: true, want: outcome{1, 0}},
		{name: "two directories", dirs: []uint64{2211, 2221}, reads: 1, want: outcome{firstRoam, 7}},
		{name: "one name in each", dirs: []uint64{2211, 2221, 2231}, reads: 1, want: outcome{73, 64}},
		{name: "packages", dirs: []uint64{2211, 2221, 2231}, reads: 3, want: outcome{73, 640}},
		{name: "wrong guesses", dirs: scattered, reads: 1, want: outcome{mostRoam, 259}},
	} {
		var r roam
		var got outcome
		now := time.Unix(1000, 0)
		if test.busy {
			now = time.Unix(0, 0)
		}
		for _, dir := range test.dirs {
			if test.listed {
				r.noteListed(dir)
			}
			for file := range test.reads {
				r.noteRead(Lineage{{Ino: dir}, {Ino: dir / 10}, {Ino: dir / 100}}, fmt.Sprint(file))
			}
			for due := r.due(); len(due) > 0; due = append(due[1:], r.due()...) {
				got.listed++
				got.files += len(r.expand(due[0], numbered(entriesOf(due[0].dir.Ino)), now))
			}
		}
		if got != test.want {
			t.Errorf("%s: %+v, and not %+v", test.name, got, test.want)
		}
	}
}

func numbered(entries []*wire.Entry) []*wire.Entry {
	for i, e := range entries {
		e.Name = fmt.Append(nil, i)
	}
	return entries
}
