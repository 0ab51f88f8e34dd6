package relay

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/twinfs/twinfs/internal/testing/lab"
	"github.com/twinfs/twinfs/test/gridtest"
)

// A fault strikes a site, and is mended when its steps return. Any of its lengths is
// fair, so these sleeps decide only what is tried, and never the verdict.
type fault struct {
	name  string
	steps func(g *relay, site string, length time.Duration)
}

var faults = []fault{
	{"cut-off", lasting((*relay).cutOff)},
	{"site-and-witness-hang", lasting(func(g *relay, site string) { g.Pause(site, witness) })},
	{"link-cut", lasting(func(g *relay, site string) { g.Cut(site, peer(site)) })},
	{"unheard", lasting(func(g *relay, site string) { g.cutOneWay(site, peer(site)) })},
	{"deaf", lasting(func(g *relay, site string) { g.cutOneWay(peer(site), site); g.cutOneWay(witness, site) })},
	{"all-cut", lasting(func(g *relay, site string) { g.cutOff(site); g.Cut(peer(site), witness) })},
	{"site-and-witness-die", lasting(func(g *relay, site string) { g.Kill(site, witness) })},
	{"site-hangs", lasting(func(g *relay, site string) { g.Pause(site) })},
	{"all-hang", lasting(func(g *relay, _ string) { g.Pause(north, south, witness) })},
	{"all-die", lasting(func(g *relay, _ string) { g.Kill(north, south, witness) })},
	{"stores-hang", lasting(func(g *relay, site string) { g.Pause(site+"-store1", site+"-store2", site+"-store3") })},
	{"clients-hang", lasting(func(g *relay, site string) { g.Pause(site+"-mount", site+"-gateway") })},
	{"clients-hang-in-a-cut", midway((*relay).cutOff, func(g *relay, site string) { g.Pause(site+"-mount", site+"-gateway") })},
	{"clients-die-in-a-cut", midway((*relay).cutOff, (*relay).killClients)},
	{"failover-in-a-cut", midway((*relay).cutOff, func(g *relay, site string) { g.Kill(peer(site) + pick([]string{"-meta1", "-meta2"})) })},
	{"flaps", func(g *relay, site string, length time.Duration) {
		for range 3 {
			g.Heal()
			time.Sleep(rand.N(300 * time.Millisecond))
			g.cutOff(site)
			time.Sleep(rand.N(length/2 + 1))
		}
	}},
}

func lasting(strike func(*relay, string)) func(*relay, string, time.Duration) {
	return midway(strike, func(*relay, string) {})
}

func midway(first, second func(*relay, string)) func(*relay, string, time.Duration) {
	return func(g *relay, site string, length time.Duration) {
		part := rand.N(length / 2)
		first(g, site)
		time.Sleep(part)
		second(g, site)
		time.Sleep(length - part)
	}
}

func peer(site string) string { return map[string]string{north: south, south: north}[site] }

func (g *relay) cutOff(site string)        { g.Cut(site, peer(site)); g.Cut(site, witness) }
func (g *relay) cutOneWay(from, to string) { g.must(g.Lab.Cut(context.Background(), from, to, true)) }

func (g *relay) killClients(site string) {
	for _, d := range g.doors {
		if d.name == site+"-mount" || d.name == site+"-gateway" {
			d.dead.Store(true)
			g.Kill(d.name)
		}
	}
}

func (g *relay) inflict(f fault, site string, length time.Duration) {
	time.Sleep(time.Second) // for the runners to take up their work again
	g.t.Logf("%s %s at %s for %.1f s (primary %s)", time.Now().Format(clock), f.name, site, length.Seconds(), g.Status().Primary)
	g.count("faults")
	g.phase.Add(1)
	f.steps(g, site, length)
	g.t.Logf("%s mending", time.Now().Format(clock))
	g.must(g.release())
	g.Start(north, south, witness)
	for _, d := range g.doors {
		if d.dead.Load() {
			d.inUse.Lock()
			err := g.Lab.Do(context.Background(), lab.Start, d.name)
			d.dead.Store(false)
			d.inUse.Unlock()
			g.must(err)
		}
	}
	g.WaitHealthy()
	for _, d := range g.doors {
		gridtest.Eventually(g.t, d.name+" to recover", func() error { return probe(d) })
	}
	g.phase.Add(1)
}

// release ends all that could keep a call waiting.
func (g *relay) release() error {
	ctx := context.Background()
	return errors.Join(g.Lab.Heal(ctx),
		g.Lab.Do(ctx, lab.Resume, north, south, witness, north+"-mount", south+"-mount", north+"-gateway", south+"-gateway"))
}

// probe saves a file that is too large for the journal, and reads it back with no flag.
func probe(d *door) error {
	if err := d.Save("probe", make([]byte, 200<<10), false); err != nil {
		return err
	}
	a, err := d.Read("probe")
	if a.Stale {
		return fmt.Errorf("its answer is flagged (%v)", err)
	}
	return err
}
