// Package oracle is the second of the two checkers. It works through mounts, the Go client
// and the gateway, and knows only what the documents promise.
//
// `twinfs-test check` records racing calls and searches for an order afterwards. Here each name
// has one author at a time, who changes it through one client after another. So all that
// the name can hold is known at each moment, and every answer is judged on the spot. The
// two share the table of faults and the client adapter, but no code that judges, so that
// they do not share a blind spot.
package oracle

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/testing/adapter"
	"github.com/twinfs/twinfs/internal/testing/faults"
	"github.com/twinfs/twinfs/test/gridtest"
)

func TestMain(m *testing.M) {
	syscall.Umask(0o022)
	gridtest.Main(m)
}

var members = make(chan struct{}, max(1, runtime.NumCPU()/8))

// shareTheMachine lets a test run beside others, with eight processors for each.
func shareTheMachine(t *testing.T) {
	t.Parallel()
	members <- struct{}{}
	t.Cleanup(func() { <-members })
}

const (
	north, south, witness = gridtest.North, gridtest.South, gridtest.Witness
	bothSites             = north + "," + south
)

type answer adapter.Answer

// A period is a stretch of time, and what the promises allow in it.
type period struct {
	name     string
	excused  []string // the sites and clients that may give errors and flagged answers
	killed   []string // the clients that may give the errors of a dead one
	refusing []string // the sites whose clients may have no change confirmed
	flagging bool     // answers may be flagged, but none may fail
	mark     string   // what a new save's sites must be, if that is certain

	slowest atomic.Int64 // of the calls that began in it
}

// A checker is a grid, its clients, and the record of what they answered.
type checker struct {
	*gridtest.Grid
	t       *testing.T
	clients []*adapter.Client

	extra  []scenario       // those that widen adds
	admins map[string]admin // by site

	injector *faults.Injector // made at the first fault from the table
	episode  faults.Episode
	window   faults.Window // the open one
	faulty   atomic.Bool   // from the start of a fault until every client has recovered
	outcomes outcomeLog
	outage   *outage // nil until a restore; set while there is no load

	stopping atomic.Bool
	load     sync.WaitGroup
	changes  atomic.Int64 // confirmed
	faults   int

	mu         sync.Mutex
	periods    []*period
	restarts   []faults.Restart
	facts      map[string][]version // what each name that was left alone may hold
	trashed    map[string]version   // what was left in the trash
	counts     map[string]int
	violations int
}

func newChecker(t *testing.T, flags ...string) *checker {
	c := &checker{Grid: gridtest.Start(t, append(flags, "--mounts=2")...), t: t, facts: map[string][]version{}, counts: map[string]int{}}
	c.WaitHealthy()
	gateways := c.status().Gateways
	for _, site := range []string{north, south} {
		gateway, credentials := site+"-gateway", filepath.Join(c.Dir, "credentials")
		https, err := adapter.DialGateway(gateway, site, gateways[gateway], filepath.Join(credentials, "admin.pem"), filepath.Join(credentials, gateway+".crt"))
		c.must(err)
		t.Cleanup(https.Gateway.Close)
		c.clients = append(c.clients,
			adapter.Mount(site+"-mount", site, adapter.Local(c.Mount(site))),
			adapter.Mount(site+"-mount2", site, adapter.Local(c.Mount(site+"-2"))),
			adapter.Library(t.Context(), site+"-client", site, c.Client(site), "/"),
			https)
	}
	c.enter(&period{name: "calm", mark: bothSites})
	t.Cleanup(c.report)
	return c
}

type status struct {
	Mode            string
	Primary         string
	LeaseSite       string `json:"lease_site"`
	SingleSiteFiles int    `json:"single_site_files"`
	Gateways        map[string]string
}

func (c *checker) status(flags ...string) (s status) {
	output, _ := c.Command(append([]string{"status", "--json"}, flags...)...).Output()
	if err := json.Unmarshal(output, &s); err != nil {
		c.t.Fatalf("status printed %q: %v", output, err)
	}
	return s
}

func (c *checker) report() {
	c.stop()
	for _, s := range c.periods {
		if s.slowest.Load() > 0 {
			c.t.Logf("%-40s slowest call %v", s.name, time.Duration(s.slowest.Load()).Round(time.Millisecond))
		}
	}
	c.t.Logf("faults:%d violations:%d %v", c.faults, c.violations, c.counts)
}

func (c *checker) enter(s *period) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.periods = append(c.periods, s)
}

// now returns the number of the present period.
func (c *checker) now() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.periods) - 1
}

func (c *checker) since(first int) []*period {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.periods[first:]
}

func (c *checker) violation(format string, args ...any) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.violations++; c.violations <= 20 {
		c.t.Errorf("%s (%s): %s", time.Now().Format("15:04:05.000"), c.periods[len(c.periods)-1].name, fmt.Sprintf(format, args...))
	}
}

func (c *checker) count(what string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.counts[what]++
}

func (c *checker) settle(path string, possible ...version) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.facts[path] = possible
}

// call makes a call, and returns the periods that it overlapped.
func (c *checker) call(d *adapter.Client, do func()) []*period {
	defer d.Use()()
	first, began := c.now(), time.Now()
	do()
	periods, took := c.since(first), int64(time.Since(began))
	for old := periods[0].slowest.Load(); took > old && !periods[0].slowest.CompareAndSwap(old, took); {
		old = periods[0].slowest.Load()
	}
	c.count(string(d.Kind))
	c.judgeDuration(d, began)
	return periods
}

func (c *checker) judgeDuration(d *adapter.Client, began time.Time) {
	if took := time.Since(began); took > gridtest.Patience {
		c.violation("a call through %s hung for %v", d.Name, took)
	}
}

func excused(d *adapter.Client, periods []*period) bool {
	return slices.ContainsFunc(periods, func(s *period) bool {
		return slices.Contains(s.excused, d.Site) || slices.Contains(s.excused, d.Name)
	})
}

// explained allows only the documented errors, and only where they are excused. At a
// stale site a change may also stumble on a name that has not arrived, or not yet gone.
func explained(d *adapter.Client, periods []*period, err error) bool {
	errnos := []syscall.Errno{syscall.EROFS, syscall.EIO, syscall.ENOENT, syscall.EEXIST}
	if killed(d, periods) {
		errnos = append(errnos, syscall.ENOTCONN, syscall.ECONNABORTED)
	}
	return excused(d, periods) && slices.ContainsFunc(errnos, func(errno syscall.Errno) bool { return errors.Is(err, errno) })
}

func killed(d *adapter.Client, periods []*period) bool {
	return slices.ContainsFunc(periods, func(s *period) bool { return slices.Contains(s.killed, d.Name) })
}

func (c *checker) judgeError(d *adapter.Client, periods []*period, what string, err error) {
	if explained(d, periods, err) {
		c.count("errors")
	} else {
		c.violation("%s: %s, begun in %q: %v", d.Name, what, periods[0].name, err)
	}
}

// confirmed notes a change that succeeded.
func (c *checker) confirmed(d *adapter.Client, began time.Time) {
	c.changes.Add(1)
	if c.outage != nil {
		c.outage.confirmed(d.Name, time.Now())
	}
	c.judgeDuration(d, began)
	c.outcomes.add(d.Site, faults.Saved, began)
}

// change makes a change and judges its outcome. The caller judges an expected error.
func (c *checker) change(d *adapter.Client, what string, expected error, do func() error) (err error) {
	began := time.Now()
	periods := c.call(d, func() { err = do() })
	if errors.Is(err, syscall.EROFS) {
		c.outcomes.add(d.Site, faults.ReadOnly, began)
	}
	switch {
	case err == nil:
		c.confirmed(d, began)
		if len(periods) == 1 && slices.Contains(periods[0].refusing, d.Site) {
			c.violation("%s confirmed %s, at a site that may not write", d.Name, what)
		}
	case c.outage != nil && c.outage.excuses(d.Name, began, time.Now(), err):
		c.count("refused after a long outage")
	case !errors.Is(err, expected):
		c.judgeError(d, periods, what, err)
	}
	return err
}

// look reads a name. It reports false if there was no answer.
func (c *checker) look(d *adapter.Client, path string) (a answer, ok bool) {
	var given adapter.Answer
	began := time.Now()
	var err error
	periods := c.call(d, func() { given, err = d.Get(path) })
	a = answer(given)
	if errors.Is(err, fs.ErrNotExist) {
		a.Data = nil
	} else if err != nil {
		c.judgeError(d, periods, "reading "+path, err)
		return a, false
	} else if a.Data == nil {
		a.Data = []byte{}
	}
	if a.Stale {
		c.count("flagged")
		if a.Data != nil {
			c.outcomes.add(d.Site, faults.FlaggedRead, began)
		}
		if a.Data != nil && !excused(d, periods) && !periods[0].flagging {
			c.violation("%s flagged %s, with a lease holder in reach", d.Name, path)
		}
	}
	return a, true
}

func (a answer) mark() string { return strings.Join(a.Sites, ",") }

func (a answer) is(v version) bool {
	return (a.Data == nil) == (v == version{}) && bytes.Equal(a.Data, v.bytes())
}

func (a answer) String() string {
	if a.Data == nil {
		return fmt.Sprintf("no file (flagged: %v)", a.Stale)
	}
	return fmt.Sprintf("%d bytes starting %.16q (flagged: %v)", len(a.Data), a.Data, a.Stale)
}

// expect requires that a name holds one of some versions, unless the answer is flagged.
func (c *checker) expect(d *adapter.Client, path, why string, possible ...version) (a answer, current bool) {
	a, ok := c.look(d, path)
	if !ok || a.Stale {
		return a, false
	}
	if !slices.ContainsFunc(possible, a.is) {
		c.violation("%s read %s as %v, not %v, %s", d.Name, path, a, possible, why)
	}
	return a, true
}

// readBack requires all that was confirmed from one site, flagged or not. The clients that
// bore the load may answer from their caches, so each file is also read by one that has none yet.
func (c *checker) readBack(site string) {
	clients := slices.DeleteFunc(slices.Clone(c.clients), func(d *adapter.Client) bool { return d.Site != site })
	fresh := adapter.Library(c.t.Context(), site+"-fresh", site, c.Client(site), "/")
	c.enter(&period{name: "reading back at " + site, flagging: true})
	paths := make(chan string)
	var readers sync.WaitGroup
	for range 32 {
		readers.Go(func() {
			for path := range paths {
				for _, d := range []*adapter.Client{pick(clients), fresh} {
					if a, ok := c.look(d, path); ok && !slices.ContainsFunc(c.facts[path], a.is) {
						c.violation("LOST: %s read %s as %v, not %v", d.Name, path, a, c.facts[path])
					}
				}
			}
		})
	}
	for path := range c.facts {
		if c.t.Failed() {
			break
		}
		paths <- path
	}
	close(paths)
	readers.Wait()
}

func pick[T any](from []T) T { return from[rand.N(len(from))] }
