package faults

import (
	"cmp"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
)

// length is from 1 to 25 s. Look-ups are flagged within 5.5 s, clients give up after 7,
// and servers hang up after 20. Any length is fair, so it decides what is tried, and never
// the verdict.
func (n *Injector) length() time.Duration {
	most := []time.Duration{8, 14, 24}[n.random.IntN(3)] * time.Second
	return cmp.Or(n.strike.Length, time.Second+n.upTo(most))
}

func (n *Injector) upTo(most time.Duration) time.Duration {
	return time.Duration(n.random.Int64N(int64(most) + 1))
}

func (n *Injector) sleep(d time.Duration) {
	if n.err == nil {
		wait.Sleep(n.ctx, d)
	}
}

func (n *Injector) cutOff(site string) {
	n.cut(site, n.other(site))
	n.cut(site, witness)
}

// timed strikes a site, and waits for nothing but the clock.
func timed(strike func(n *Injector, site string)) func(*Injector) {
	return func(n *Injector) {
		strike(n, n.anySite())
		n.sleep(n.length())
	}
}

// timedInCut cuts a site off, and strikes again in the first half of the cut.
func timedInCut(strike func(n *Injector, site string)) func(*Injector) {
	return func(n *Injector) {
		site, length := n.anySite(), n.length()
		first := n.upTo(length / 2)
		n.cutOff(site)
		n.sleep(first)
		strike(n, site)
		n.sleep(length - first)
	}
}

// cutOffFlaps gives a site only glimpses of the others.
func cutOffFlaps(n *Injector) {
	site, length := n.anySite(), n.length()
	for range 3 {
		n.heal()
		n.sleep(n.upTo(300 * time.Millisecond))
		n.cutOff(site)
		n.sleep(n.upTo(length / 2))
	}
}
