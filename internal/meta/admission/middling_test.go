package admission

import (
	"slices"
	"testing"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestMiddlingSavesAreInvitedOnlyWhileThereIsRoomToSpare(t *testing.T) {
	inline := func(parts, size int) *wire.Request {
		uploads := slices.Repeat([]*wire.Upload{{Size: uint64(size), Inline: make([]byte, size)}}, parts)
		return &wire.Request{Op: &wire.Request_Save{Save: &wire.Save{Uploads: uploads}}}
	}
	for name, c := range map[string]struct {
		Conditions
		off             bool
		small, middling int // saves in each tick
		want            uint32
	}{
		"an idle grid":        {want: MostMiddling},
		"it is turned off":    {off: true},
		"a few writers":       {middling: 4, want: MostMiddling},
		"many":                {middling: 32},
		"many small saves":    {small: 100},
		"a full link":         {Conditions: Conditions{FullLinkRate: 10e9}},
		"destaging is behind": {Conditions: Conditions{Undestaged: destageBacklog}},
	} {
		tuning := config.DefaultTuning()
		tuning.InlineMiddling = !c.off
		v := New(tuning)
		c.CanDestage = true
		for range 2 * restTicks {
			for range c.small {
				v.Take(inline(1, 4096))
			}
			for i := 0; i < c.middling && v.MiddlingLimit() > 0; i++ {
				v.Take(inline(2, catalog.MaxInline))
			}
			v.Adjust(Tick, c.Conditions)
			if int64(v.Limit()) < tuning.InlineBytes {
				t.Fatalf("%s: small saves were limited to %d bytes", name, v.Limit())
			}
		}
		if v.MiddlingLimit() != c.want {
			t.Errorf("%s: the limit is %d, want %d", name, v.MiddlingLimit(), c.want)
		}
	}
}
