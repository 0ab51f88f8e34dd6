package oracle

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/testing/adapter"
	"github.com/twinfs/twinfs/internal/testing/faults"
	"github.com/twinfs/twinfs/test/gridtest"
)

var (
	length  = flag.Duration("for", 0, "draw timed faults for this long, in place of the usual few")
	only    = flag.String("fault", "", "with -for, draw only this fault")
	runners = flag.Int("runners", 96, "how many pairs of files to work on")
	pace    = flag.Duration("pace", 60*time.Millisecond, "the longest rest between a runner's changes")
)

// Files go from client to client while faults strike, and each name is used again after
// an error, as people do.
func TestNothingThatFailedUndoesWhatCameAfter(t *testing.T) {
	gridtest.Long(t)
	c := newChecker(t)
	c.clients = slices.DeleteFunc(c.clients, func(d *adapter.Client) bool { return strings.HasSuffix(d.Name, "-mount2") })
	c.addCachedMounts()
	var team []*runner
	for n := range *runners {
		r := &runner{checker: c, dirs: [2]string{fmt.Sprint(n, "a"), fmt.Sprint(n, "b")}, model: newModel(state{}), dropped: dropped{}}
		c.must(errors.Join(c.clients[0].Mkdir(r.dirs[0]), c.clients[0].Mkdir(r.dirs[1])))
		team = append(team, r)
		c.load.Go(r.run)
	}
	inflict := func(name string, s faults.Strike) {
		time.Sleep(time.Second) // for the runners to take up their work again
		c.inflict(name, s)
	}
	// In the others, runners that only watch would keep the fault waiting for saves.
	timed := slices.DeleteFunc(slices.Clone(faults.Table), func(f faults.Fault) bool {
		return !strings.HasPrefix(f.Name, "timed-") || *only != "" && f.Name != *only
	})
	if len(timed) == 0 {
		t.Fatalf("there is no timed fault called %q", *only)
	}
	for began := time.Now(); time.Since(began) < *length; {
		inflict(pick(timed).Name, faults.Strike{})
	}
	if *length == 0 {
		// Look-ups are flagged within 5.5 s, clients give up after 7, and servers hang up after 20.
		inflict("timed-cut-off", faults.Strike{Site: south, Length: 11 * time.Second})
		inflict("timed-cut-off", faults.Strike{Site: south, Length: 6 * time.Second})
		inflict("timed-cut-off", faults.Strike{Site: north, Length: 6 * time.Second})
		inflict("timed-site-and-witness-hang", faults.Strike{Site: north, Length: 11 * time.Second})
	}
	c.stop()
	for _, r := range team {
		c.load.Go(func() {
			for _, d := range c.clients {
				r.lookAtAll(func() *adapter.Client { return d })
			}
		})
	}
	c.load.Wait()
}
