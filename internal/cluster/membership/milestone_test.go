package membership

import (
	"testing"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestX960WhichMilestonesAreAnotherHistorys(t *testing.T) {
	m := &wire.Membership{Epoch: 6, Version: 21, Lineage: []*wire.EpochStart{{Epoch: 5, Version: 10, Boot: 50}, {Epoch: 6, Version: 20, Boot: 60}}}
	for name, c := range map[string]struct {
		seen   *wire.Milestone
		forced uint64
		want   bool
	}{
		"none":                              {},
		"its own":                           {seen: MilestoneOf(m)},
		"an earlier one":                    {seen: &wire.Milestone{Epoch: 5, Version: 19, Boot: 50}},
		"one from before its lineage":       {seen: &wire.Milestone{Epoch: 4, Version: 9, Boot: 40}},
		"a later version":                   {seen: &wire.Milestone{Epoch: 6, Version: 22, Boot: 60}, want: true},
		"a later epoch":                     {seen: &wire.Milestone{Epoch: 7, Version: 21, Boot: 70}, want: true},
		"another primary's epoch":           {seen: &wire.Milestone{Epoch: 6, Version: 20, Boot: 61}, want: true},
		"an earlier epoch that had gone on": {seen: &wire.Milestone{Epoch: 5, Version: 20, Boot: 50}, want: true},
		"one that an operator has given up": {seen: &wire.Milestone{Epoch: 5, Version: 20, Boot: 50}, forced: 6},
	} {
		if m.ForcedEpoch = c.forced; lacks(AncestryOf(m), c.seen) != c.want {
			t.Errorf("%s: lacks is %v", name, !c.want)
		}
	}
}
