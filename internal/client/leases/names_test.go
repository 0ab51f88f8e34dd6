package leases

import (
	"slices"
	"strconv"
	"testing"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// The kernel has been answered for such a file, and its request is on its way to the queue.
func TestAHoldDoesNotShowTheNameOfABegunFileAsFree(t *testing.T) {
	for _, beforeTheHold := range []bool{true, false} {
		w := newWorld(t, NewNames)
		dir := &wire.Ref{Ino: w.mount.NewIno()}
		create := func(name string) *wire.Create {
			return &wire.Create{Dir: dir, Name: []byte(name), Ino: w.mount.NewIno()}
		}
		if beforeTheHold {
			w.names.beginCreate(nil, create("begun"), new(testWork), false)
		}
		h, _ := w.names.consider(w.mount, nil, create("first"), slices.Values([]*wire.Request{}))
		if !beforeTheHold {
			w.names.beginCreate(nil, create("begun"), new(testWork), false)
		}
		if !h.isFree([]byte("other")) || h.isFree([]byte("begun")) {
			t.Errorf("begun before the hold: %v; the name is free, so a second file would be lost", beforeTheHold)
		}
	}
}

func TestOnlyAWholeListingOfThePresentHoldShowsNamesAsFree(t *testing.T) {
	page := func(name string, more bool) *wire.Reply {
		return &wire.Reply{Entries: []*wire.Entry{{Name: []byte(name)}}, More: more}
	}
	for name, story := range map[string]struct {
		between func(*hold)
		whole   bool
	}{
		"nothing happens": {func(*hold) {}, true},
		"a page fails":    {func(h *hold) { h.addPage(h.listing, nil, wire.AccessDenied) }, false},
		"a page is stale": {func(h *hold) { h.addPage(h.listing, &wire.Reply{Stale: true}, nil) }, false},
		"the hold is ended, and given again": {func(h *hold) {
			*h = hold{takenNames: takenNames{taken: map[wire.Subject]struct{}{}, listing: new(listing)}}
		}, false},
		"the names are forgotten": {func(h *hold) {
			for n := range maxTakenNames {
				h.take(strconv.AppendInt(nil, int64(n), 10))
			}
		}, false},
	} {
		l := new(listing)
		h := &hold{takenNames: takenNames{taken: map[wire.Subject]struct{}{}, listing: l}}
		h.addPage(l, page("a", true), nil)
		story.between(h)
		h.addPage(l, page("b", false), nil)
		if h.isFree([]byte("a")) || h.isFree([]byte("b")) || h.isFree([]byte("c")) != story.whole {
			t.Errorf("%s: the wrong names are free", name)
		}
	}
}

func TestAHoldIsAskedForAgainAtOnceOnlyOfANewPrimary(t *testing.T) {
	w := newWorld(t, NewNames)
	dir := &wire.Ref{Ino: w.mount.NewIno()}
	create := func() (*hold, bool) {
		return w.names.consider(w.mount, nil, &wire.Create{Dir: dir, Name: []byte("file"), Ino: w.mount.NewIno()}, slices.Values([]*wire.Request{}))
	}
	for range 2 {
		h, asks := create()
		if !asks {
			t.Fatalf("no hold is asked for in epoch %d", w.cache.Epoch())
		}
		h.ended()
		if _, asks := create(); asks {
			t.Fatal("the same primary is asked again at once")
		}
		w.elect()
	}
}
