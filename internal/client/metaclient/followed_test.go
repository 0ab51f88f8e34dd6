package metaclient

import (
	"slices"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestX979ALinkIsNamedUntilAChangeHasReportedIt(t *testing.T) {
	var f followedLinks
	now := time.Now()
	next := func(want ...uint64) linkReport {
		t.Helper()
		now = now.Add(time.Millisecond)
		r := f.reportFor(change("a"), now)
		if !slices.Equal(r.links, want) {
			t.Fatalf("it names %v, want %v", r.links, want)
		}
		return r
	}
	f.note(&wire.Caller{Uid: 1}, 6, now)
	f.note(nil, 7, now)
	f.note(nil, 8, now)
	next(7, 8)
	made := next(7, 8)
	f.note(nil, 8, now)
	f.forget(nil, made)
	next(8)
	now = now.Add(2 * wire.EchoLasts)
	next()
	for link := range uint64(2 * wire.MaxFollowed) {
		f.note(nil, link+1, now)
	}
	if links := f.reportFor(change("a"), now).links; len(links) != wire.MaxFollowed+1 || links[0] != 0 {
		t.Errorf("of too many, it names %v", links)
	}
}

// Naming every directory in every change that was in flight once took a quarter of the primary's sequencer.
func TestEachReadingOfALinkIsNamedOnceOnAStream(t *testing.T) {
	var f followedLinks
	told, toldAnew := toldLinks{}, toldLinks{}
	var report linkReport
	now := time.Now()
	for dir := range uint64(wire.MaxFollowed - 1) { // each writer looks up its path and saves, and none is answered
		f.note(nil, 1, now)
		f.note(nil, 100+dir, now)
		report = f.reportFor(change("a"), now.Add(1))
		if news := told.tell(report, now.Add(2)); !slices.Equal(news, []uint64{1, 100 + dir}) {
			t.Fatalf("save %d names %v", dir, news)
		}
		now = now.Add(3)
	}
	if news := toldAnew.tell(report, now); len(news) != wire.MaxFollowed {
		t.Errorf("sent again on another stream, the last names only %v", news)
	}
}
