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
