package history

import (
	"syscall"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A guardCase has its times in milliseconds. Its directory is removed after a minute.
type guardCase struct {
	name         string
	own, guarded Deletion
	want         Verdict
}

func checkVerdicts(t *testing.T, cases map[string]guardCase) {
	t.Helper()
	scaled := func(d Deletion) Deletion {
		return Deletion{d.Written * int64(time.Millisecond), d.Deleted * int64(time.Millisecond), d.Empty}
	}
	for what, c := range cases {
		g, is := GuardNamed(c.name)
		if got := g.Judge(scaled(c.own), scaled(c.guarded), Deletion{Deleted: int64(time.Minute)}); !is || got != c.want {
			t.Errorf("%s: the verdict is %d (a guard: %v), want %d", what, got, is, c.want)
		}
	}
}

func TestU5WhatAProgramHadFinishedWithStaysDeleted(t *testing.T) {
	checkVerdicts(t, map[string]guardCase{
		"a commit":               {"db-journal", Deletion{10, 30, false}, Deletion{20, 9000, false}, Spent},
		"a checkpoint":           {"db-wal", Deletion{10, 30, false}, Deletion{20, 9000, false}, Spent},
		"a reader's log":         {"db-wal", Deletion{25, 30, true}, Deletion{20, 9000, false}, Spent},
		"a lock":                 {"index.lock", Deletion{25, 30, true}, Deletion{20, 9000, false}, Spent},
		"the lock of no file":    {"packed-refs.lock", Deletion{25, 30, true}, Deletion{}, Spent},
		"a commit, or a removal": {"db-journal", Deletion{10, 30, false}, Deletion{20, 40, false}, Doubtful},
	})
}

func TestX3084WhatARemovalTookComesBack(t *testing.T) {
	checkVerdicts(t, map[string]guardCase{
		"a log in use":              {"db-wal", Deletion{20, 30, false}, Deletion{10, 40, false}, Wanted},
		"a partial checkpoint":      {"db-wal", Deletion{10, 30, false}, Deletion{20, 40, false}, Wanted},
		"a log, and then a pause":   {"db-wal", Deletion{20, 30, false}, Deletion{10, 9000, false}, Wanted},
		"a fresh list of packages":  {"Gemfile.lock", Deletion{20, 30, false}, Deletion{10, 40, false}, Wanted},
		"one dated in the future":   {"Gemfile.lock", Deletion{99_000, 30, false}, Deletion{10, 9000, false}, Wanted},
		"the journal of a crash":    {"db-journal", Deletion{10, 9000, false}, Deletion{20, 9010, false}, Wanted},
		"a journal of nothing else": {"lab-journal", Deletion{10, 30, false}, Deletion{}, Wanted},
	})
}

func TestX3077ADeletedFileIsNotReplacedByALaterOne(t *testing.T) {
	file, dir := &wire.Attr{Mode: syscall.S_IFREG}, &wire.Attr{Mode: syscall.S_IFDIR}
	edited := &wire.HistoryEntry{Name: []byte("a"), From: 3, Until: 4, Removed: true, Attr: file}
	d := Directory{Entries: []*wire.HistoryEntry{
		{Name: []byte("a"), From: 4, Attr: file},
		{Name: []byte("b"), From: 2, Attr: dir},
		{Name: []byte("a"), From: 1, Until: 2, Removed: true, Attr: file},
		edited,
		{Name: []byte("b"), From: 1, Until: 2, Removed: true, Attr: file},
	}}
	if got := d.Replaced(); len(got) != 1 || !got[edited] {
		t.Errorf("the replaced entries are %v, want only %v", got, edited)
	}
}

func TestX3490NoJournalComesBackBesideALaterDatabase(t *testing.T) {
	const s = int64(time.Second)
	earlier, present := Deletion{Written: 1 * s, Deleted: 10 * s}, Deletion{Written: 20 * s, Deleted: NotDeleted}
	for name, own := range map[string]Deletion{"db-journal": {20 * s, 20*s + 1, false}, "db.lock": {20 * s, 20*s + 1, true}, "db-wal": {2 * s, 10*s + 1, false}} {
		if g, _ := GuardNamed(name); g.JudgeBeside(own, earlier, present, Deletion{Deleted: NotDeleted}) != Spent {
			t.Errorf("%s is not taken to be spent", name)
		}
	}
}

func TestX3500AJournalWhoseDeletionWasDelayedStaysDeleted(t *testing.T) {
	checkVerdicts(t, map[string]guardCase{"before a removal": {"db-journal", Deletion{10, 3000, false}, Deletion{20, 9000, false}, Doubtful}})
	g, _ := GuardNamed("db-journal")
	live := Deletion{Written: 2, Deleted: NotDeleted}
	for delay, want := range map[time.Duration]Verdict{3 * time.Second: Spent, time.Hour: Doubtful} {
		if got := g.Judge(Deletion{Written: 1, Deleted: int64(delay)}, live, live); got != want {
			t.Errorf("beside a live database, after %v, the verdict is %d, want %d", delay, got, want)
		}
	}
}

func TestX3570AJournalIsInDoubtIfItsDatabaseMayHaveBeenRestored(t *testing.T) {
	const s = int64(time.Second)
	g, _ := GuardNamed("db-journal")
	for _, own := range []Deletion{{Written: 1 * s, Deleted: 5 * s}, {Written: 1 * s, Deleted: 1*s + 1}} {
		for ctime, want := range map[int64]Verdict{1 * s: Spent, 6 * s: Doubtful} {
			if got := g.JudgeBeside(own, Deletion{}, Present(&wire.Attr{Mtime: 1 * s, Ctime: ctime}, own), Deletion{Deleted: NotDeleted}); got != want {
				t.Errorf("for %+v, with the ctime %d, the verdict is %d, want %d", own, ctime, got, want)
			}
		}
	}
}
