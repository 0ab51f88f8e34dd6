package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/testing/adapter"
	"github.com/twinfs/twinfs/internal/testing/faultfs"
	"github.com/twinfs/twinfs/internal/testing/lab"
	"github.com/twinfs/twinfs/internal/testing/lab/link"
)

const witness = config.WitnessSite

// Patience is how long anything may take before it counts as never.
const Patience = 60 * time.Second

// A Grid is what an injector breaks.
type Grid struct {
	Config  *config.Grid
	Cluster Cluster
	Router  status.Router // which no cut may hide a server from
	// Clients are those of the workload. Faults may pause or kill the mounts and gateways
	// among them that are processes of the Cluster.
	Clients []*adapter.Client
	// Settle is how long after a fault's end the grid may still act on it, and so how long
	// Mend waits before it believes the status. In virtual time, a status can be asked for so
	// soon that a site which is about to be dropped is still up.
	Settle time.Duration
}

// An Injector breaks a grid. After its first error it does nothing more, so a fault reads
// as a plain list of steps.
type Injector struct {
	ctx      context.Context
	grid     *config.Grid
	cluster  Cluster
	router   status.Router
	settle   time.Duration
	clients  []*adapter.Client
	killable []*adapter.Client
	workload Workload
	random   *rand.Rand
	damage   *rand.Rand // for draws whose number depends on what is on a disk
	out      io.Writer
	link     link.Conditions  // the grid's own
	stopped  map[string]int64 // when each store that has been killed or stopped had ended
	err      error

	hasSlowed bool

	// As the present fault began:
	primary, home, away string // home is the lease holder's site
	epoch               uint64

	strike  Strike
	episode Episode
	window  *Window // the open one
}

// NewInjector returns once the grid is healthy. It prints each step to out.
func NewInjector(ctx context.Context, g Grid, w Workload, seed uint64, out io.Writer) (*Injector, error) {
	state, err := g.Cluster.State(ctx)
	if err != nil {
		return nil, err
	}
	n := &Injector{
		ctx: ctx, grid: g.Config, cluster: g.Cluster, router: g.Router, settle: g.Settle, clients: g.Clients, workload: w, out: out,
		random: rand.New(rand.NewPCG(seed, 0)), damage: rand.New(rand.NewPCG(seed, 1)), link: state.Link,
		stopped: map[string]int64{},
	}
	for _, c := range g.Clients {
		isProcess := slices.ContainsFunc(state.Processes, func(p lab.ProcessState) bool { return p.Name == c.Name })
		if isProcess && c.Kind != adapter.KindLibrary {
			n.killable = append(n.killable, c)
		}
	}
	n.AwaitHealth()
	return n, n.err
}

// Err returns the first step that failed, or the first wait that was in vain.
func (n *Injector) Err() error { return n.err }

// Shuffled returns some faults, or if there are none the table, in an order that the seed decides.
func (n *Injector) Shuffled(deck []Fault) []Fault {
	if len(deck) == 0 {
		deck = Table
	}
	deck = slices.Clone(deck)
	n.random.Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })
	return deck
}

// Inflict runs one fault, from health to health, and returns Err.
func (n *Injector) Inflict(s Strike) error {
	if n.err != nil {
		return n.err
	}
	mended := false
	defer func() {
		if !mended {
			n.undo(context.WithoutCancel(n.ctx)) // or the workload's calls might never end
		}
	}()
	n.strike, n.episode = s, Episode{Fault: s.Name, Allowance: s.Allows, Start: n.workload.Now()}
	fmt.Fprintf(n.out, "%s %s (primary %s)\n", clock(n.episode.Start), s.Name, n.primary)
	n.workload.Episode(n.episode)
	s.steps(n)
	n.Mend()
	n.AwaitClients()
	mended = n.err == nil
	n.episode.End = n.workload.Now()
	n.workload.Episode(n.episode)
	return n.err
}

func clock(t int64) string { return time.Unix(0, t).Format("15:04:05.000") }

// Step does something, unless an earlier step has failed.
func (n *Injector) Step(what string, do func() error) {
	if n.err == nil {
		fmt.Fprintf(n.out, "%s     %s\n", clock(n.workload.Now()), what)
		if err := do(); err != nil {
			n.err = fmt.Errorf("%s: %w", what, err)
		}
	}
}

// Do is the Step of acting on processes.
func (n *Injector) Do(action lab.Action, targets ...string) {
	n.Step(fmt.Sprint(action, " ", strings.Join(targets, " ")), func() error { return n.do(n.ctx, action, targets) })
}

// do also tells the workload of the stores that restart.
func (n *Injector) do(ctx context.Context, action lab.Action, targets []string) error {
	stores := slices.DeleteFunc(slices.Clone(n.grid.Nodes), func(node config.Node) bool {
		return node.Role != config.RoleStore || !slices.Contains(targets, node.Name) && !slices.Contains(targets, node.Site)
	})
	for _, store := range stores {
		if at, stopped := n.stopped[store.Name]; stopped && action == lab.Start {
			delete(n.stopped, store.Name)
			n.workload.Restart(Restart{Site: store.Site, Stopped: at, Started: n.workload.Now()})
		}
	}
	err := n.cluster.Do(ctx, action, targets...)
	for _, store := range stores {
		if _, stopped := n.stopped[store.Name]; !stopped && (action == lab.Kill || action == lab.Stop) {
			n.stopped[store.Name] = n.workload.Now()
		}
	}
	return err
}

func (n *Injector) cut(a, b string) {
	n.Step("cut "+a+" "+b, func() error { return n.cluster.Cut(n.ctx, a, b, false) })
}

func (n *Injector) cutOneWay(from, to string) {
	n.Step("cut "+from+" "+to+" one way", func() error { return n.cluster.Cut(n.ctx, from, to, true) })
}

func (n *Injector) heal() { n.Step("heal", func() error { return n.cluster.Heal(n.ctx) }) }

func (n *Injector) setLink(c link.Conditions) {
	n.Step(fmt.Sprint("link ", c), func() error { return n.cluster.SetLink(n.ctx, c) })
}

const diskLabel = "check"

func (n *Injector) saveDisk(target string) {
	n.Step("save-disk "+target, func() error { return n.cluster.SaveDisk(n.ctx, target, diskLabel) })
}

// loseDisk wipes a target, or rolls it back to a copy that it takes first.
func (n *Injector) loseDisk(target string) {
	if n.chance(0.5) {
		n.Do(lab.Wipe, target)
		return
	}
	n.saveDisk(target)
	n.awaitSaves(n.grid.Sites[:]...)
	n.linger()
	n.rollBack(target)
}

func (n *Injector) rollBack(target string) {
	n.Step("rollback "+target, func() error { return n.cluster.Rollback(n.ctx, target, diskLabel) })
}

// restartWith restarts nodes with other tuning. They read it only as they start.
func (n *Injector) restartWith(tune func(*config.Tuning), nodes ...string) {
	n.Step("retune", func() error {
		tuning := n.grid.Tuning
		tune(&tuning)
		if err := n.cluster.Retune(n.ctx, tuning); err != nil {
			return err
		}
		n.restart(nodes...)
		return errors.Join(n.err, n.cluster.Retune(n.ctx, n.grid.Tuning))
	})
}

// restart takes nodes one at a time.
func (n *Injector) restart(nodes ...string) {
	for _, node := range nodes {
		n.Do(lab.Kill, node)
		n.Do(lab.Start, node)
	}
}

func (n *Injector) chance(p float64) bool    { return n.random.Float64() < p }
func (n *Injector) pick(of ...string) string { return of[n.random.IntN(len(of))] }
func (n *Injector) anySite() string          { return cmp.Or(n.strike.Site, n.pick(n.home, n.away)) }
func (n *Injector) killOrPause() lab.Action  { return lab.Action(n.pick("kill", "kill", "pause")) }

func (n *Injector) other(site string) string {
	if site == n.grid.Sites[0] {
		return n.grid.Sites[1]
	}
	return n.grid.Sites[0]
}

func (n *Injector) nodes(role, site string) (names []string) {
	for _, node := range n.grid.Nodes {
		if node.Role == role && node.Site == site {
			names = append(names, node.Name)
		}
	}
	return names
}

func (n *Injector) anyStore() string {
	return cmp.Or(n.strike.Node, n.pick(n.nodes(config.RoleStore, n.anySite())...))
}

// anyMeta favours the primary.
func (n *Injector) anyMeta() string {
	metas := slices.Concat(n.nodes(config.RoleMeta, n.home), n.nodes(config.RoleMeta, n.away), []string{n.primary, n.primary})
	return cmp.Or(n.strike.Node, n.pick(metas...))
}

// wait passes a random time between two bounds.
func (n *Injector) wait(least, most time.Duration) {
	if d := least + time.Duration(n.random.Int64N(int64(most-least))); n.err == nil {
		wait.Sleep(n.ctx, d)
	}
}

func (n *Injector) linger() { n.wait(0, 2*time.Second) }

// midFailover waits until about when a lease has run out and voters are voting.
func (n *Injector) midFailover() { n.wait(1400*time.Millisecond, 2000*time.Millisecond) }

// Await calls check until it returns nil, or Patience runs out.
func (n *Injector) Await(what string, check func() error) {
	for began := time.Now(); n.err == nil; wait.Sleep(n.ctx, 50*time.Millisecond) {
		err := check()
		if err == nil {
			return
		}
		if n.err = n.ctx.Err(); n.err == nil && time.Since(began) > Patience {
			n.err = fmt.Errorf("waited %v for %s: %w", Patience, what, err)
		}
	}
}

func (n *Injector) awaitStatus(what string, condition func(*status.Report) bool) *status.Report {
	r := &status.Report{}
	n.Await(what, func() error {
		if r = status.Collect(n.ctx, n.grid, n.router); condition(r) {
			return nil
		}
		var text strings.Builder
		r.WriteText(&text)
		return errors.New(text.String())
	})
	return r
}

func (n *Injector) awaitMode(mode status.Mode) *status.Report {
	return n.awaitStatus(string(mode)+" mode", func(r *status.Report) bool { return r.Mode == mode })
}

// awaitCalls waits until each site's clients have made some such calls, from now.
func (n *Injector) awaitCalls(o Outcome, sites ...string) {
	const enough = 5
	since := n.workload.Now()
	for _, site := range sites {
		n.Await(string(o)+" at "+site, func() error {
			if got := n.workload.Count(since, site, o); got < enough {
				return fmt.Errorf("there were %d", got)
			}
			return nil
		})
	}
}

func (n *Injector) awaitSaves(sites ...string) { n.awaitCalls(Saved, sites...) }

// awaitReadOnly waits until the sites refuse changes and serve flagged reads.
func (n *Injector) awaitReadOnly(sites ...string) {
	n.awaitCalls(ReadOnly, sites...)
	n.awaitCalls(FlaggedRead, sites...)
}

// goesOn waits until both sites' clients are saving, in a given mode.
func (n *Injector) goesOn(mode status.Mode) {
	n.awaitSaves(n.home, n.away)
	n.awaitMode(mode)
	n.linger()
	if n.window == nil { // else it holds as it closes
		n.hold(Window{})
	}
}

func (n *Injector) hold(w Window) {
	if n.err == nil {
		n.err = n.workload.Hold(w)
	}
}

func (n *Injector) noFailover() {
	if r := n.awaitMode(status.TwoSite); n.err == nil && r.Epoch != n.epoch {
		n.workload.Failed(fmt.Sprintf("%s caused a failover: %+v", n.episode.Fault, r.Events[max(0, len(r.Events)-3):]))
	}
}

// during keeps a window open for as long as some steps.
func (n *Injector) during(w Window, steps func()) {
	if n.err != nil {
		return
	}
	w.Start, n.window = n.workload.Now(), &w
	n.workload.Window(w)
	steps()
	n.hold(w)
	w.End, n.window = n.workload.Now(), nil
	n.workload.Window(w)
}

// spare says that a site's clients must go on without an error, throughout the episode.
func (n *Injector) spare(site string) {
	n.episode.Spared = site
	n.workload.Episode(n.episode)
}

// allow widens what the present fault allows, as it goes from bad to worse.
func (n *Injector) allow(a Allowance) {
	n.episode.Allowance = a
	n.workload.Episode(n.episode)
}

// undo ends every fault, but does not start the clients that were killed.
func (n *Injector) undo(ctx context.Context) error {
	servers := []string{n.grid.Sites[0], n.grid.Sites[1], witness}
	var slow error
	if n.hasSlowed { // the last release's lab, which runs a grid in mid-upgrade, has no such command
		slow = n.cluster.Slow(ctx, lab.Slowness{}, servers...)
	}
	return errors.Join(slow, n.cluster.Heal(ctx), n.cluster.SetLink(ctx, n.link), n.cluster.BreakDisk(ctx, faultfs.None, servers...),
		n.cluster.Do(ctx, lab.Resume, slices.Concat(servers, n.relays(), names(n.killable))...), n.do(ctx, lab.Start, slices.Concat(servers, n.relays())))
}

// Mend undoes every fault, and waits until each file is back at both sites.
func (n *Injector) Mend() {
	n.endFaults()
	n.restartClients(n.killable)
	n.sleep(n.settle)
	n.AwaitHealth()
}

// endFaults is the Step of undo. It fails if a process has crashed, which starting it would hide.
func (n *Injector) endFaults() {
	n.Step("mend", func() error {
		state, err := n.cluster.State(n.ctx)
		if err != nil {
			return err
		}
		for _, p := range state.Processes {
			if p.State == "exited" {
				return fmt.Errorf("%s has crashed; see %s", p.Name, lab.LogPath(n.grid.Dir, p.Name))
			}
		}
		return n.undo(n.ctx)
	})
}

// AwaitHealth waits until every node is up, and every copy has been made.
func (n *Injector) AwaitHealth() {
	healthy := func(r *status.Report) bool { return r.Healthy() && r.SingleSiteFiles+r.UnreachableFiles == 0 }
	n.awaitStatus("a healthy grid", healthy)
	n.awaitBacklog("every copy to be made", func(d *wire.Backlog) bool {
		return d.GetFiles() == d.GetInlineFiles() && d.GetStoresInSurvey() == 0
	})
	r := n.awaitStatus("a healthy grid", healthy)
	n.primary, n.home, n.away, n.epoch = r.Primary, r.LeaseSite, n.other(r.LeaseSite), r.Epoch
}

func (n *Injector) awaitBacklog(what string, paid func(*wire.Backlog) bool) {
	n.Await(what, func() error {
		survey := &wire.Upkeep{Op: &wire.Upkeep_SurveyStores{SurveyStores: &wire.SurveyStores{}}}
		reply, err := n.router.Do(n.ctx, &wire.Request{Op: &wire.Request_Upkeep{Upkeep: survey}})
		if backlog := reply.GetUpkeep().GetBacklog(); !paid(backlog) {
			return fmt.Errorf("the backlog is %v", backlog)
		}
		return err
	})
}

// AwaitDestaged waits until no small save is left in the journal. Under load some always are.
func (n *Injector) AwaitDestaged() {
	n.awaitBacklog("every small save to reach the stores", func(d *wire.Backlog) bool { return d.GetFiles() == 0 })
}

// AwaitClients waits until every client has noticed that the grid is back.
func (n *Injector) AwaitClients() { n.Await("every client to save again", n.workload.Recovered) }
