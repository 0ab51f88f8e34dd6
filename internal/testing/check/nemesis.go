package check

import (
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
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/testing/faultfs"
	"github.com/twinfs/twinfs/internal/testing/lab"
	"github.com/twinfs/twinfs/internal/testing/lab/link"
)

const witness = config.WitnessSite

// nemesis breaks a lab grid. After its first error it does nothing more, so a
// fault reads as a plain list of steps.
type nemesis struct {
	ctx      context.Context
	grid     *config.Grid
	lab      *lab.Remote
	router   *metaclient.Router // goes round the link
	fronts   []*Front
	recorder *Recorder
	random   *rand.Rand
	out      io.Writer
	link     link.Conditions // the grid's own
	err      error

	// As the present fault began:
	primary, home, away string // home is the lease holder's site
	epoch               uint64
	episode             Episode
}

func (n *nemesis) step(what string, do func() error) {
	if n.err == nil {
		fmt.Fprintf(n.out, "%s     %s\n", clock(n.recorder.now()), what)
		if err := do(); err != nil {
			n.err = fmt.Errorf("%s: %w", what, err)
		}
	}
}

func (n *nemesis) do(action lab.Action, targets ...string) {
	n.step(fmt.Sprint(action, " ", strings.Join(targets, " ")), func() error { return n.lab.Do(n.ctx, action, targets...) })
}

func (n *nemesis) cut(a, b string) {
	n.step("cut "+a+" "+b, func() error { return n.lab.Cut(n.ctx, a, b, false) })
}

func (n *nemesis) cutOneWay(from, to string) {
	n.step("cut "+from+" "+to+" one way", func() error { return n.lab.Cut(n.ctx, from, to, true) })
}

func (n *nemesis) heal() { n.step("heal", func() error { return n.lab.Heal(n.ctx) }) }

func (n *nemesis) setLink(c link.Conditions) {
	n.step(fmt.Sprint("link ", c), func() error { return n.lab.SetLink(n.ctx, c) })
}

const diskLabel = "check"

func (n *nemesis) saveDisk(target string) {
	n.step("save-disk "+target, func() error { return n.lab.SaveDisk(n.ctx, target, diskLabel) })
}

// loseDisk wipes a target, or rolls it back to a copy that it takes first.
func (n *nemesis) loseDisk(target string) {
	if n.chance(0.5) {
		n.do(lab.Wipe, target)
		return
	}
	n.saveDisk(target)
	n.awaitSaves(n.grid.Sites[:]...)
	n.linger()
	n.rollBack(target)
}

func (n *nemesis) rollBack(target string) {
	n.step("rollback "+target, func() error { return n.lab.Rollback(n.ctx, target, diskLabel) })
}

// restartWith restarts nodes with other tuning. They read it only as they start.
func (n *nemesis) restartWith(tune func(*config.Tuning), nodes ...string) {
	n.step("retune", func() error {
		grid, err := config.Load(n.grid.Path())
		if err != nil {
			return err
		}
		tune(&grid.Tuning)
		if err := grid.Save(); err != nil {
			return err
		}
		n.restart(nodes...)
		grid.Tuning = n.grid.Tuning
		return errors.Join(n.err, grid.Save())
	})
}

// restart takes nodes one at a time.
func (n *nemesis) restart(nodes ...string) {
	for _, node := range nodes {
		n.do(lab.Kill, node)
		n.do(lab.Start, node)
	}
}

func (n *nemesis) chance(p float64) bool    { return n.random.Float64() < p }
func (n *nemesis) pick(of ...string) string { return of[n.random.IntN(len(of))] }
func (n *nemesis) anySite() string          { return n.pick(n.home, n.away) }
func (n *nemesis) killOrPause() lab.Action  { return lab.Action(n.pick("kill", "kill", "pause")) }

func (n *nemesis) other(site string) string {
	if site == n.grid.Sites[0] {
		return n.grid.Sites[1]
	}
	return n.grid.Sites[0]
}

func (n *nemesis) nodes(role, site string) (names []string) {
	for _, node := range n.grid.Nodes {
		if node.Role == role && node.Site == site {
			names = append(names, node.Name)
		}
	}
	return names
}

func (n *nemesis) anyStore() string { return n.pick(n.nodes(config.RoleStore, n.anySite())...) }

// anyMeta favours the primary.
func (n *nemesis) anyMeta() string {
	return n.pick(slices.Concat(n.nodes(config.RoleMeta, n.home), n.nodes(config.RoleMeta, n.away), []string{n.primary, n.primary})...)
}

// wait passes a random time between two bounds.
func (n *nemesis) wait(least, most time.Duration) {
	if d := least + time.Duration(n.random.Int64N(int64(most-least))); n.err == nil {
		wait.Sleep(n.ctx, d)
	}
}

func (n *nemesis) linger() { n.wait(0, 2*time.Second) }

// midFailover waits until about when a lease has run out and voters are voting.
func (n *nemesis) midFailover() { n.wait(1400*time.Millisecond, 2000*time.Millisecond) }

func (n *nemesis) await(what string, check func() error) {
	for began := time.Now(); n.err == nil; wait.Sleep(n.ctx, 50*time.Millisecond) {
		err := check()
		if err == nil {
			return
		}
		if n.err = n.ctx.Err(); n.err == nil && time.Since(began) > patience {
			n.err = fmt.Errorf("waited %v for %s: %w", patience, what, err)
		}
	}
}

func (n *nemesis) awaitStatus(what string, condition func(*status.Report) bool) *status.Report {
	r := &status.Report{}
	n.await(what, func() error {
		if r = status.Collect(n.ctx, n.grid, n.router); condition(r) {
			return nil
		}
		var text strings.Builder
		r.WriteText(&text)
		return errors.New(text.String())
	})
	return r
}

func (n *nemesis) awaitMode(mode status.Mode) *status.Report {
	return n.awaitStatus(string(mode)+" mode", func(r *status.Report) bool { return r.Mode == mode })
}

// awaitCalls waits until each site's clients have made some such calls, from now.
func (n *nemesis) awaitCalls(what string, condition func(*Call) bool, sites ...string) {
	const enough = 5
	since := n.recorder.now()
	for _, site := range sites {
		n.await(what+" at "+site, func() error {
			if got := n.recorder.count(since, func(c *Call) bool { return c.Site == site && condition(c) }); got < enough {
				return fmt.Errorf("there were %d", got)
			}
			return nil
		})
	}
}

func (n *nemesis) awaitSaves(sites ...string) {
	n.awaitCalls("saves", func(c *Call) bool { return c.Op == Save && c.confirmed() }, sites...)
}

// awaitReadOnly waits until the sites refuse changes and serve flagged reads.
func (n *nemesis) awaitReadOnly(sites ...string) {
	n.awaitCalls("EROFS", func(c *Call) bool { return c.Errno == "EROFS" }, sites...)
	n.awaitCalls("flagged reads", func(c *Call) bool { return c.Op == Read && c.answered() && c.Stale && c.Value != 0 }, sites...)
}

// goesOn waits until both sites' clients are saving, in a given mode.
func (n *nemesis) goesOn(mode status.Mode) {
	n.awaitSaves(n.home, n.away)
	n.awaitMode(mode)
	n.linger()
}

func (n *nemesis) noFailover() {
	if r := n.awaitMode(status.TwoSite); n.err == nil && r.Epoch != n.epoch {
		n.recorder.failf("%s caused a failover: %+v", n.episode.Fault, r.Events[max(0, len(r.Events)-3):])
	}
}

// during records that a window lasts as long as some steps.
func (n *nemesis) during(w Window, steps func()) {
	w.Start = n.recorder.now()
	steps()
	if w.End = n.recorder.now(); n.err == nil {
		n.recorder.add(entry{Window: &w})
	}
}

// mend undoes every fault, and waits until each file is back at both sites.
func (n *nemesis) mend() {
	everything := []string{n.grid.Sites[0], n.grid.Sites[1], witness}
	n.step("mend", func() error {
		state, err := n.lab.State(n.ctx)
		if err != nil {
			return err
		}
		for _, p := range state.Processes {
			if p.State == "exited" {
				return fmt.Errorf("%s has crashed; see %s", p.Name, lab.LogPath(n.grid.Dir, p.Name))
			}
		}
		return errors.Join(n.lab.Heal(n.ctx), n.lab.SetLink(n.ctx, n.link), n.lab.BreakDisk(n.ctx, faultfs.None, everything...),
			n.lab.Do(n.ctx, lab.Resume, everything...), n.lab.Do(n.ctx, lab.Start, everything...))
	})
	n.awaitHealth()
}

func (n *nemesis) awaitHealth() {
	healthy := func(r *status.Report) bool { return r.Healthy() && r.SingleSiteFiles+r.UnreachableFiles == 0 }
	n.awaitStatus("a healthy grid", healthy)
	n.awaitDebts("every copy to be made", func(d *wire.Debts) bool {
		return d.GetFiles() == d.GetUnsettledFiles() && d.GetStoresInSurvey() == 0
	})
	r := n.awaitStatus("a healthy grid", healthy)
	n.primary, n.home, n.away, n.epoch = r.Primary, r.LeaseSite, n.other(r.LeaseSite), r.Epoch
}

func (n *nemesis) awaitDebts(what string, paid func(*wire.Debts) bool) {
	n.await(what, func() error {
		survey := &wire.Upkeep{Op: &wire.Upkeep_SurveyStores{SurveyStores: &wire.SurveyStores{}}}
		reply, err := n.router.Do(n.ctx, &wire.Request{Op: &wire.Request_Upkeep{Upkeep: survey}})
		if debts := reply.GetUpkeep().GetDebts(); !paid(debts) {
			return fmt.Errorf("the debts are %v", debts)
		}
		return err
	})
}

// inflict runs one fault, from health to health.
func (n *nemesis) inflict(f Fault) {
	n.episode = Episode{Fault: f.Name, Allowance: f.allows, Start: n.recorder.now()}
	fmt.Fprintf(n.out, "%s %s (primary %s)\n", clock(n.episode.Start), f.Name, n.primary)
	f.steps(n)
	n.mend()
	n.awaitClients()
	n.episode.End = n.recorder.now()
	n.recorder.add(entry{Episode: new(n.episode)})
}

// awaitClients waits until every client has noticed that the grid is back.
func (n *nemesis) awaitClients() {
	n.await("every client to save again", func() error {
		since := n.recorder.now()
		n.awaitSaves(n.home, n.away)
		wait.Sleep(n.ctx, 200*time.Millisecond)
		if failed := n.recorder.count(since, func(c *Call) bool { return c.Errno != "" || c.Stale }); failed > 0 {
			return fmt.Errorf("%d calls failed or were flagged", failed)
		}
		return nil
	})
}
