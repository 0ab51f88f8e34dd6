// Package outside examines a grid as a stranger would: through mounts, the Go client
// and the gateway, knowing only what the documents promise. It shares no code with
// `twinfs check`, so that the two do not share a blind spot.
//
// Each name has one author at a time, who changes it through one door after another.
// So the right answer to a read is known when it is made, and is judged on the spot.
package outside

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/test/gridtest"
	"github.com/twinfs/twinfs/test/outside/way"
)

func TestMain(m *testing.M) { gridtest.Main(m) }

var seats = make(chan struct{}, max(1, runtime.NumCPU()/8))

// shareTheMachine lets a test run beside others, with eight processors for each.
func shareTheMachine(t *testing.T) {
	t.Parallel()
	seats <- struct{}{}
	t.Cleanup(func() { <-seats })
}

const (
	north, south, witness = gridtest.North, gridtest.South, gridtest.Witness
	bothSites             = north + "," + south
)

// A door is one client at one site.
type door struct {
	way.Way
	kind, name, site string
}

type answer way.Answer

// A version stands for the contents of one save. The zero version is no file.
type version struct {
	number uint64
	size   int
	over   *version // a longer one that it was written over, whose end shows
}

// empty is a file that a mount has made or truncated, and not yet written.
var empty = version{number: math.MaxUint64}

// largestWrite is the most that the kernel gives a mount in one piece.
const largestWrite = 1020 << 10

func versionOfSize(size int) version { return version{number: versions.Add(1), size: size} }

var versions atomic.Uint64

// newVersion is mostly small enough to ride in the journal.
func newVersion() version {
	limit := []int{512, 512, 4096, 4096, 4096, 4096, 8192, 70 << 10}[rand.N(8)]
	if rand.N(100) == 0 {
		limit = 1 << 20
	}
	return versionOfSize(16 + rand.N(limit))
}

func (v version) bytes() []byte {
	data := make([]byte, v.size)
	rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, v.number))).Read(data)
	copy(data, fmt.Sprintf("%015d ", v.number))
	if v.over != nil {
		data = append(data, v.over.bytes()[v.size:]...)
	}
	return data
}

// leftBy returns what a name that held old may hold after a save of v has ended in err.
// The Go client and the gateway replace a file whole. A mount makes two changes, as on a
// local disk: the open empties the file, and the close saves the bytes.
func leftBy(d *door, old, v version, err error) []version {
	refused := errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EDQUOT)
	switch opened := errors.Is(err, way.ErrAfterOpen); {
	case err == nil:
		return []version{v}
	case !opened && refused:
		return []version{old}
	case d.kind != "mount":
		return []version{old, v}
	case !opened:
		return []version{old, empty}
	}
	possible := []version{empty}
	if old == (version{}) {
		possible = append(possible, old) // a plain create is safe only at the close
	}
	if v.size > largestWrite {
		// A child that this process forks closes its copy of the descriptor, which saves.
		possible = append(possible, version{number: v.number, size: largestWrite})
	}
	if !refused {
		possible = append(possible, v)
	}
	return possible
}

// A spell is a stretch of time, and what the promises allow in it.
type spell struct {
	name     string
	excused  []string // the sites and doors that may give errors and flagged answers
	refusing []string // the sites whose clients may have no change confirmed
	flagging bool     // answers may be flagged, but none may fail
	mark     string   // what a new save's sites must be, if that is certain

	slowest atomic.Int64 // of the calls that began in it
}

// An exam is a grid, its doors, and the record of what they answered.
type exam struct {
	*gridtest.Grid
	t     *testing.T
	doors []*door

	further []story                   // those that widen adds
	admins  map[string]*client.Client // by site, for what a door cannot do

	stopping atomic.Bool
	load     sync.WaitGroup
	changes  atomic.Int64 // confirmed
	faults   int

	mu         sync.Mutex
	spells     []*spell
	facts      map[string][]version // what each name that was left alone may hold
	trashed    map[string]version   // what was left in the trash
	counts     map[string]int
	violations int
}

func newExam(t *testing.T, flags ...string) *exam {
	e := &exam{Grid: gridtest.Start(t, append(flags, "--mounts=2")...), t: t, facts: map[string][]version{}, counts: map[string]int{}}
	e.WaitHealthy()
	gateways := e.status().Gateways
	for _, site := range []string{north, south} {
		gateway, credentials := site+"-gateway", filepath.Join(e.Dir, "credentials")
		https, err := way.NewGateway(gateways[gateway], filepath.Join(credentials, "admin.pem"), filepath.Join(credentials, gateway+".crt"))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(https.Close)
		e.doors = append(e.doors,
			&door{&way.Mount{Root: e.Mount(site)}, "mount", site + "-mount", site},
			&door{&way.Mount{Root: e.Mount(site + "-2")}, "mount", site + "-mount2", site},
			&door{way.Client(t.Context(), e.Client(site)), "client", site + "-client", site},
			&door{https, "gateway", gateway, site})
	}
	e.enter(&spell{name: "calm", mark: bothSites})
	t.Cleanup(e.report)
	return e
}

type status struct {
	Mode            string
	Primary         string
	LeaseSite       string `json:"lease_site"`
	SingleSiteFiles int    `json:"single_site_files"`
	Gateways        map[string]string
}

func (e *exam) status(flags ...string) (s status) {
	output, _ := e.Command(append([]string{"status", "--json"}, flags...)...).Output()
	if err := json.Unmarshal(output, &s); err != nil {
		e.t.Fatalf("status printed %q: %v", output, err)
	}
	return s
}

func (e *exam) report() {
	e.stop()
	for _, s := range e.spells {
		if s.slowest.Load() > 0 {
			e.t.Logf("%-40s slowest call %v", s.name, time.Duration(s.slowest.Load()).Round(time.Millisecond))
		}
	}
	e.t.Logf("faults:%d violations:%d %v", e.faults, e.violations, e.counts)
}

func (e *exam) enter(s *spell) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.spells = append(e.spells, s)
}

// now returns the number of the present spell.
func (e *exam) now() int {
	e.mu.Lock()
	defer e.mu.Unlock()
	return len(e.spells) - 1
}

func (e *exam) since(first int) []*spell {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.spells[first:]
}

func (e *exam) violation(format string, args ...any) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.violations++; e.violations <= 20 {
		e.t.Errorf("%s (%s): %s", time.Now().Format("15:04:05.000"), e.spells[len(e.spells)-1].name, fmt.Sprintf(format, args...))
	}
}

func (e *exam) count(what string) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.counts[what]++
}

func (e *exam) settle(path string, possible ...version) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.facts[path] = possible
}

// call makes a call, and returns the spells that it overlapped.
func (e *exam) call(d *door, do func()) []*spell {
	first, began := e.now(), time.Now()
	do()
	spells, took := e.since(first), int64(time.Since(began))
	for old := spells[0].slowest.Load(); took > old && !spells[0].slowest.CompareAndSwap(old, took); {
		old = spells[0].slowest.Load()
	}
	e.count(d.kind)
	return spells
}

func excused(d *door, spells []*spell) bool {
	return slices.ContainsFunc(spells, func(s *spell) bool {
		return slices.Contains(s.excused, d.site) || slices.Contains(s.excused, d.name)
	})
}

// judgeError allows only the documented errors, and only where they are excused. At a
// stale site a change may also stumble on a name that has not arrived, or not yet gone.
func (e *exam) judgeError(d *door, spells []*spell, what string, err error) {
	for _, errno := range []syscall.Errno{syscall.EROFS, syscall.EIO, syscall.ENOTCONN, syscall.ECONNABORTED, syscall.ENOENT, syscall.EEXIST} {
		if errors.Is(err, errno) && excused(d, spells) {
			e.count("errors")
			return
		}
	}
	e.violation("%s: %s, begun in %q: %v", d.name, what, spells[0].name, err)
}

// change makes a change and judges its outcome. The caller judges an expected error.
func (e *exam) change(d *door, what string, expected error, do func() error) (err error) {
	spells := e.call(d, func() { err = do() })
	switch {
	case err == nil:
		e.changes.Add(1)
		if len(spells) == 1 && slices.Contains(spells[0].refusing, d.site) {
			e.violation("%s confirmed %s, at a site that may not write", d.name, what)
		}
	case !errors.Is(err, expected):
		e.judgeError(d, spells, what, err)
	}
	return err
}

// look reads a name. It reports false if there was no answer.
func (e *exam) look(d *door, path string) (a answer, ok bool) {
	var given way.Answer
	var err error
	spells := e.call(d, func() { given, err = d.Read(path) })
	a = answer(given)
	if errors.Is(err, fs.ErrNotExist) {
		a.Data = nil
	} else if err != nil {
		e.judgeError(d, spells, "reading "+path, err)
		return a, false
	} else if a.Data == nil {
		a.Data = []byte{}
	}
	if a.Stale {
		e.count("flagged")
		if a.Data != nil && !excused(d, spells) && !spells[0].flagging {
			e.violation("%s flagged %s, with a lease holder in reach", d.name, path)
		}
	}
	return a, true
}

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
func (e *exam) expect(d *door, path, why string, possible ...version) (a answer, current bool) {
	a, ok := e.look(d, path)
	if !ok || a.Stale {
		return a, false
	}
	if !slices.ContainsFunc(possible, a.is) {
		e.violation("%s read %s as %v, not %v, %s", d.name, path, a, possible, why)
	}
	return a, true
}

// readBack requires all that was confirmed from one site, flagged or not.
func (e *exam) readBack(site string) {
	doors := slices.DeleteFunc(slices.Clone(e.doors), func(d *door) bool { return d.site != site })
	e.enter(&spell{name: "reading back at " + site, flagging: true})
	paths := make(chan string)
	var readers sync.WaitGroup
	for range 32 {
		readers.Go(func() {
			for path := range paths {
				d := pick(doors)
				if a, ok := e.look(d, path); ok && !slices.ContainsFunc(e.facts[path], a.is) {
					e.violation("LOST: %s read %s as %v, not %v", d.name, path, a, e.facts[path])
				}
			}
		})
	}
	for path := range e.facts {
		if e.t.Failed() {
			break
		}
		paths <- path
	}
	close(paths)
	readers.Wait()
}

func pick[T any](from []T) T { return from[rand.N(len(from))] }
