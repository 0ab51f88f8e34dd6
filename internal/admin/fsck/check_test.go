package fsck

import (
	"testing"

	"github.com/twinfs/twinfs/internal/meta/catalog"
)

func TestX1413ASecondCopyOnAStoreIsNoDamageUnlessTheStoreSaysSo(t *testing.T) {
	for name, test := range map[string]struct {
		soundOn       uint32
		fault, silent bool
		want          Kind
	}{
		"spare":                 {soundOn: 2},
		"spare, but unreadable": {soundOn: 2, fault: true, want: BadCopy},
		"not examined":          {soundOn: 2, silent: true, want: BadCopy},
		"replaced elsewhere":    {soundOn: 3, want: BadCopy},
	} {
		c := checker{seen: map[uint32]*seenStore{}}
		for id := uint32(1); id <= 3; id++ {
			c.seen[id] = &seenStore{Store: &catalog.Store{ID: id}}
		}
		c.seen[2].silent = test.silent
		if test.fault {
			c.seen[2].reading.note(9, "damaged")
		}
		copies := []catalog.Copy{{Store: 1, Serial: 1}, {Store: test.soundOn, Serial: 1, Site: 1}, {Store: 2, Serial: 9, Site: 1, Damaged: true}}
		if kind, detail := c.judgeBlob(&catalog.Blob{Copies: copies}); kind != test.want {
			t.Errorf("%s: %q (%s), want %q", name, kind, detail, test.want)
		}
	}
}
