package starvation

import (
	"cmp"
	"math"
	"testing"
	"time"
)

func TestOnlyTimeThatOthersTakeIsWithheld(t *testing.T) {
	for what, c := range map[string]struct {
		accounts
		stopped, want float64
	}{
		"its own load":                     {accounts{busy: 8, own: 8}, 0, 0},
		"its own quota":                    {accounts{busy: 2, idle: 6, own: 2, group: 2, throttles: 10}, 0.5, 0},
		"a quota that others have used up": {accounts{busy: 2, idle: 6, own: 0.2, group: 2, throttles: 10}, 0.5, 0.5},
		"a hypervisor":                     {accounts{busy: 3, idle: 2, stolen: 3, own: 3}, 0.1, 0.5},
		"one tick of an idle machine":      {accounts{idle: 8, stolen: 0.01}, 0, 0.05},
		"a modest neighbour":               {accounts{busy: 5, idle: 3, own: 2}, 0, 0},
		"a greedy one":                     {accounts{busy: 8, own: 1}, 0, 0.75},
		"stops, with no accounts":          {accounts{}, 0.3, 0.3},
	} {
		if got, _ := c.withheld(c.stopped); math.Abs(got-c.want) > 1e-9 {
			t.Errorf("%s: the share is %v, want %v", what, got, c.want)
		}
	}
}

func TestTheftIsFeltOnlyByAServerAtWork(t *testing.T) {
	for what, c := range map[string]struct {
		accounts
		stopped, felt float64
	}{
		"idle":                       {accounts{busy: 0.25, idle: 7.5, stolen: 0.25}, 0, 0.125},
		"at work":                    {accounts{busy: 2, idle: 4, stolen: 2, own: 2}, 0, 0.5},
		"at work on a large machine": {accounts{busy: 2, idle: 60, stolen: 2, own: 2}, 0, 0.5},
		"at work on a small one":     {accounts{busy: 0.25, idle: 0.5, stolen: 0.25, own: 0.25}, 0, 0.5},
		"idle, but stopped":          {accounts{idle: 8}, 0.5, 0.5},
	} {
		if share, felt := c.withheld(c.stopped); share != 0.5 || felt != c.felt {
			t.Errorf("%s: the shares are %v and %v", what, share, felt)
		}
	}
}

func TestANapThatOwnWorkHasLengthenedIsNotLost(t *testing.T) {
	var n napper
	n.note(nap+time.Millisecond, 0)
	n.note(5*nap, 5*nap)
	if n.share() != 0 {
		t.Errorf("the share is %v", n.share())
	}
	n = napper{}
	if n.note(4*nap, nap); n.share() != 0.5 {
		t.Errorf("after a stop, the share is %v", n.share())
	}
}

func TestX4800OwnWorkOnFewerProcessorsThanThreadsIsNotLost(t *testing.T) {
	for _, c := range []struct{ processors, threads int }{{1, 4}, {8, 32}, {8, 4}, {0, 4}} {
		var n napper
		work := 10 * nap * time.Duration(min(cmp.Or(c.processors, c.threads), c.threads))
		if n.note(10*nap, accounts{processors: c.processors}.filled(work, c.threads)); n.share() != 0 {
			t.Errorf("with %+v the share is %v", c, n.share())
		}
	}
}

func TestTheKernelsAccountsCanBeRead(t *testing.T) {
	if a := readAccounts(); a.busy <= 0 || a.idle <= 0 || a.own <= 0 || a.processors == 0 {
		t.Errorf("they are %+v", a)
	}
}
