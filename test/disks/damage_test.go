package disks

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/test/gridtest"
)

// A harm is done to a file, at the offset of a byte that means something.
type harm func(path string, offset int64) error

var harms = map[string]harm{
	"removed":   func(path string, _ int64) error { return os.Remove(path) },
	"truncated": os.Truncate,
	"flipped": func(path string, offset int64) error {
		f, err := os.OpenFile(path, os.O_RDWR, 0)
		if err != nil {
			return err
		}
		defer f.Close()
		var b [1]byte
		if _, err := f.ReadAt(b[:], offset); err != nil {
			return err
		}
		_, err = f.WriteAt([]byte{b[0] ^ 4}, offset)
		return err
	},
}

// Each kind of file that a node has on its disk is harmed in turn. The kinds are found by
// looking, so a new one cannot be forgotten. Each time, the grid must mend itself, and when
// status then says that all is safe, that is put to the proof at once: every file is read
// with nothing running but what depends on the harmed node. See journal/076-corruption-tests.md.
func TestEachKindOfFileOnEachKindOfNodeIsHarmedInTurn(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	for _, node := range []string{"southmere-meta1", "southmere-store1", gridtest.Witness} {
		for how := range harms {
			t.Run(node+" stopped/"+how, func(t *testing.T) { harmInTurn(t, node, how, (*damageTrial).whileStopped) })
			if node != gridtest.Witness { // it reads its disk only as it starts
				t.Run(node+" running/"+how, func(t *testing.T) { harmInTurn(t, node, how, (*damageTrial).whileRunning) })
			}
		}
	}
}

var everyServer = []string{gridtest.North, gridtest.South, gridtest.Witness}

type damageTrial struct {
	*gridtest.Grid
	t      *testing.T
	node   string
	harm   harm
	random *rand.Rand
	saved  map[string][]byte // every confirmed file
}

func newDamageTrial(t *testing.T, node, how string) *damageTrial {
	d := &damageTrial{
		Grid: gridtest.Start(t, "--mounts=0", "--stores=2", "--set=scrub_rate=1GiB", "--set=scrub_rest=200ms"),
		t:    t, node: node, harm: harms[how], random: rand.New(rand.NewPCG(1, 2)), saved: map[string][]byte{},
	}
	// An orderly stop flushes the databases, so the node then has tables as well as logs.
	d.saveMore()
	d.Terminate(node)
	d.Start(node)
	d.WaitHealthy()
	d.saveMore()
	return d
}

func harmInTurn(t *testing.T, node, how string, strike func(*damageTrial, fileKind) (found bool)) {
	t.Parallel()
	d := newDamageTrial(t, node, how)
	for _, kind := range d.kinds() {
		t.Log("harming the", kind)
		if !strike(d, kind) {
			// Earlier harm has done away with it: a new database has no tables yet, and a
			// store with damaged copies keeps no stamp. It still gets its turn.
			d.Kill(everyServer...)
			if d = newDamageTrial(t, node, how); !strike(d, kind) {
				t.Fatal("not even a new node has such a file")
			}
		}
		d.awaitScrub()
		d.WaitHealthy()
		d.proveSafe()
		d.Kill(node) // so that it meets whatever it reads only as it starts
		d.Start(everyServer...)
		d.WaitHealthy()
		d.checkSetAside()
		d.saveMore()
	}
}

// saveMore adds files of each size that is kept in its own way.
func (d *damageTrial) saveMore() {
	c := d.connect(gridtest.North)
	defer c.Close()
	var writers errgroup.Group
	for _, size := range slices.Concat(gridtest.SampleSizes, gridtest.SampleSizes, []int{2 << 20}) {
		name := fmt.Sprint("f", len(d.saved))
		data := gridtest.ContentsOf(name, size)
		d.saved[name] = data
		writers.Go(func() error { return c.WriteFile(d.t.Context(), name, data, 0o644) })
	}
	succeed(d.t, writers.Wait())
}

// connect returns a client with nothing in its caches.
func (d *damageTrial) connect(site string) *client.Client {
	c, err := client.Dial(d.t.Context(), d.ConfigPath(), client.Options{Site: site})
	succeed(d.t, err)
	return c
}

// A fileKind is the files whose names differ only in their numbers. Of a log, the first
// and the last are kinds apart.
type fileKind struct {
	pattern string
	oldest  bool
}

func (k fileKind) String() string {
	return map[bool]string{true: "oldest ", false: "newest "}[k.oldest] + k.pattern
}

var (
	numbers = regexp.MustCompile(`[0-9a-f]*[0-9][0-9a-f]*`)
	// setAside matches what a node keeps only for an operator to look at.
	setAside = regexp.MustCompile(`^(damaged-|quarantine)`)
)

// files returns the node's files by pattern, oldest first.
func (d *damageTrial) files() map[string][]string {
	found := map[string][]string{}
	fs.WalkDir(os.DirFS(d.Disk(d.node)), ".", func(name string, e fs.DirEntry, err error) error {
		if pattern := numbers.ReplaceAllString(name, "N"); err == nil && e.Type().IsRegular() {
			found[pattern] = append(found[pattern], filepath.Join(d.Disk(d.node), name))
		}
		return nil
	})
	return found
}

func (d *damageTrial) kinds() (kinds []fileKind) {
	files := d.files()
	for _, pattern := range slices.Sorted(maps.Keys(files)) {
		if setAside.MatchString(pattern) {
			d.t.Fatalf("%s was set aside before any harm was done", pattern)
		}
		if strings.HasPrefix(pattern, "database/checkpoints/") {
			continue // these last only while a site catches up, so the database's own tests harm them
		}
		kinds = append(kinds, fileKind{pattern: pattern})
		if len(files[pattern]) > 1 {
			kinds = append(kinds, fileKind{pattern: pattern, oldest: true})
		}
	}
	return kinds
}

func (d *damageTrial) inflict(kind fileKind) (found bool) {
	paths := d.files()[kind.pattern]
	if len(paths) == 0 {
		return false
	}
	path := paths[len(paths)-1]
	if kind.oldest {
		path = paths[0]
	}
	data, _ := os.ReadFile(path)
	// Logs are made at their full size, and end in zeros.
	offset := d.random.IntN(max(len(bytes.TrimRight(data, "\x00")), 1))
	for offset < len(data)-1 && data[offset] == 0 {
		offset++
	}
	err := d.harm(path, int64(offset))
	d.t.Logf("%s, at %d of %d: %v", filepath.Base(path), offset, len(data), err)
	// An empty file has no bit to flip, and a running node may have just deleted one.
	if !errors.Is(err, io.EOF) && !errors.Is(err, fs.ErrNotExist) {
		succeed(d.t, err)
	}
	return true
}

func (d *damageTrial) whileRunning(kind fileKind) (found bool) {
	found = d.inflict(kind)
	d.saveMore()
	return found
}

// whileStopped first starts the node by itself. Nobody can then tell it to delete anything,
// so whatever goes from its disk, it has destroyed on a guess.
func (d *damageTrial) whileStopped(kind fileKind) (found bool) {
	d.Kill(everyServer...)
	if !d.inflict(kind) {
		return false
	}
	before := d.contentsOnDisk()
	d.Start(d.node)
	wantPage(d.t, gridtest.ProcessOf(d.Grid, d.node).Metrics+"/metrics", "twinfs_disk_fault")
	gridtest.Eventually(d.t, d.node+" to have looked at its disk", func() error {
		if page := d.metrics(); strings.Contains(page, `twinfs_disk_fault{kind="rebuilding"} 1`) {
			return errors.New("it is rebuilding")
		}
		return nil
	})
	d.Pause(d.node)
	after := d.contentsOnDisk()
	d.Resume(d.node)
	for name := range before {
		if !after[name] {
			d.t.Errorf("%s has erased its intact copy of %s", d.node, name)
		}
	}
	d.Start(everyServer...)
	return true
}

// contentsOnDisk returns the saved files that lie whole in some file of the node's, in
// whatever folder. A small save's contents are in the metadata as well as on the stores.
func (d *damageTrial) contentsOnDisk() map[string]bool {
	const sampleBytes, sampleEvery = 16, 512
	type sample [sampleBytes]byte
	seen, starts := map[sample]bool{}, new([1 << 24]bool)
	prefix := func(b []byte) int { return int(b[0]) | int(b[1])<<8 | int(b[2])<<16 }
	samples := func(data []byte) (all []sample) {
		for at := 0; at+sampleBytes <= len(data); at += sampleEvery {
			all = append(all, sample(data[at:]))
		}
		return all
	}
	for _, data := range d.saved {
		for _, s := range samples(data) {
			seen[s], starts[prefix(s[:])] = false, true
		}
	}
	for pattern, paths := range d.files() {
		if strings.HasSuffix(pattern, ".sst") || strings.HasSuffix(pattern, ".spare") {
			continue // a database may compact, and a spare file holds what a journal has finished with
		}
		for _, path := range paths {
			data, _ := os.ReadFile(path)
			for ; len(data) >= sampleBytes; data = data[1:] {
				if starts[prefix(data)] {
					seen[sample(data)] = true
				}
			}
		}
	}
	whole := map[string]bool{}
	for name, data := range d.saved {
		if all := samples(data); len(all) > 0 && !slices.ContainsFunc(all, func(s sample) bool { return !seen[s] }) {
			whole[name] = true
		}
	}
	return whole
}

func (d *damageTrial) metrics() string {
	response, err := http.Get(gridtest.ProcessOf(d.Grid, d.node).Metrics + "/metrics")
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	page, _ := io.ReadAll(response.Body)
	return string(page)
}

var scrubPasses = regexp.MustCompile(`(?m)^twinfs_(?:store|metadb)_scrubs_total (\d+)`)

// awaitScrub waits for a whole pass that began after the harm. No node can know of rot
// that it has yet to read, so only from then on is status held to the truth.
func (d *damageTrial) awaitScrub() {
	if d.node == gridtest.Witness {
		return
	}
	least := -1
	gridtest.Eventually(d.t, "a pass of the scrub", func() error {
		match := scrubPasses.FindStringSubmatch(d.metrics())
		if match == nil {
			return errors.New("it reports none")
		}
		passes, _ := strconv.Atoi(match[1])
		if least < 0 || passes < least { // it starts from zero with a new database
			least = passes
		}
		if passes < least+2 {
			return fmt.Errorf("there have been %d", passes)
		}
		return nil
	})
}

// proveSafe reads every file in a way that needs the node to be all that status says it is.
func (d *damageTrial) proveSafe() {
	switch d.node {
	case gridtest.Witness:
		// Only with its vote can the other site take over.
		holder := d.Status().LeaseSite
		d.Kill(holder)
		d.WaitFor("the other site to take over", func(r *status.Report) bool { return r.Mode == status.SingleSite && r.LeaseSite != holder })
	default:
		d.Kill(gridtest.North, gridtest.Witness, "southmere-meta2")
	}
	c := d.connect(gridtest.South)
	defer c.Close()
	gridtest.Eventually(d.t, "an answer", func() error {
		_, err := c.Stat(d.t.Context(), "/")
		return err
	})
	var readers errgroup.Group
	readers.SetLimit(16)
	for name, want := range d.saved {
		readers.Go(func() error {
			if got, err := c.ReadFile(d.t.Context(), name); err != nil || !bytes.Equal(got, want) {
				return fmt.Errorf("status said that all was safe, but %s gives %d bytes of %d: %v", name, len(got), len(want), err)
			}
			return nil
		})
	}
	succeed(d.t, readers.Wait())
}

func (d *damageTrial) setAsideDatabases() []string {
	kept, _ := filepath.Glob(filepath.Join(d.Disk(d.node), "damaged-*"))
	return kept
}

// checkSetAside sees that status names a database that was set aside, and then deletes it
// as an operator would.
func (d *damageTrial) checkSetAside() {
	kept := d.setAsideDatabases()
	if len(kept) == 0 {
		return
	}
	d.t.Log("it has set aside", kept)
	mentions := func(r *status.Report) bool {
		return strings.Contains(strings.Join(r.ToDo, " "), filepath.Base(kept[len(kept)-1]))
	}
	d.WaitFor("word of the damaged database", mentions)
	for _, folder := range kept {
		succeed(d.t, os.RemoveAll(folder))
	}
	d.WaitFor("that to be forgotten", func(r *status.Report) bool { return !mentions(r) })
}
