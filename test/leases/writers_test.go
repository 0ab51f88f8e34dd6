package leases

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/twinfs/twinfs/test/gridtest"
)

// A writer is an open file. Any child of this process would close its copy, and so save.
// So these tests start no process while one is open, and do not run in parallel.
type writer struct {
	grid
	*os.File
}

func (g grid) open(path string, flags int) writer {
	g.Helper()
	f, err := os.OpenFile(path, os.O_RDWR|flags, 0o644)
	g.must(err)
	g.Cleanup(func() { f.Close() })
	return writer{g, f}
}

func (w writer) writes(text string, at int64) {
	w.Helper()
	_, err := w.WriteAt([]byte(text), at)
	w.must(err)
}

func (w writer) closes() { w.Helper(); w.must(w.Close()) }

func (g grid) patch(path, text string, at int64) {
	g.Helper()
	w := g.open(path, 0)
	w.writes(text, at)
	w.closes()
}

// buffering returns a southern writer with unsaved bytes, which has made "........" into "ssss....".
func (g grid) buffering(name string) writer {
	g.Helper()
	g.save(g.north+name, "........")
	w := g.open(g.south+name, 0)
	w.writes("ssss", 0)
	g.reads(g.north+name, "........")
	return w
}

// startAlone is start for a test that runs while no other forks.
func startAlone(t *testing.T, flags ...string) grid {
	g := gridtest.Start(t, flags...)
	w := grid{g, t, g.Mount(gridtest.North) + "/dir", g.Mount(gridtest.South) + "/dir"}
	w.must(os.Mkdir(w.south, 0o755))
	return w
}

func TestALaterCallOutlastsBufferedBytes(t *testing.T) {
	g, when := startAlone(t), time.Unix(1e9, 0)
	client := g.Client(gridtest.North)
	for name, test := range map[string]struct {
		call func(path string)
		want string
	}{
		"write":    {func(path string) { g.patch(path, "NNNN", 2) }, "ssNNNN.."},
		"truncate": {func(path string) { g.must(os.Truncate(path, 2)) }, "ss"},
		"replace":  {func(path string) { g.save(path, "N") }, "N"},
		"punch": {func(path string) {
			const hole = 3 // FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE
			g.must(syscall.Fallocate(int(g.open(path, 0).Fd()), hole, 1, 2))
		}, "s\x00\x00s...."},
		"times": {func(path string) { g.must(os.Chtimes(path, when, when)) }, "ssss...."},
		"the Go client": {func(path string) {
			f, err := client.OpenFile(t.Context(), "dir/the Go client", os.O_WRONLY, 0)
			g.must(err)
			_, err = f.WriteAt([]byte("GG"), 3)
			g.must(errors.Join(err, f.Close()))
		}, "sssGG..."},
	} {
		w := g.buffering("/" + name)
		test.call(g.north + "/" + name)
		w.closes()
		g.reads(g.north+"/"+name, test.want)
	}
	if info, err := os.Stat(g.north + "/times"); err != nil || !info.ModTime().Equal(when) {
		t.Errorf("the close undid the times: %v, %v", info, err)
	}

	log := g.open(g.south+"/log", os.O_CREATE)
	log.closes()
	log = g.open(g.south+"/log", os.O_APPEND)
	_, err := log.WriteString("old\n")
	g.must(errors.Join(err, os.Truncate(g.north+"/log", 0)))
	log.closes()
	g.reads(g.north+"/log", "")

	idle := g.buffering("/idle")
	time.Sleep(3 * time.Second) // far longer than a cache lease
	g.patch(g.north+"/idle", "NN", 3)
	idle.writes("s", 4)
	idle.closes()
	g.reads(g.north+"/idle", "sssNs...")
}

func TestAWriterThatCannotAnswer(t *testing.T) {
	for name, fault := range map[string]struct{ begin, end func(grid) }{
		"frozen":  {func(g grid) { g.Pause(southMount) }, func(g grid) { g.Resume(southMount) }},
		"cut off": {func(g grid) { g.Cut(gridtest.South, "witness"); g.Cut(gridtest.South, gridtest.North) }, func(g grid) { g.Heal() }},
	} {
		t.Run(name, func(t *testing.T) {
			g := startAlone(t)
			overwritten, spared, clean := g.buffering("/overwritten"), g.buffering("/spared"), g.buffering("/clean")
			g.must(clean.Sync())
			fault.begin(g)
			g.patch(g.north+"/overwritten", "NN", 3)
			g.patch(g.north+"/spared", "NN", 4)
			g.patch(g.north+"/clean", "NN", 3)
			later := g.open(g.north+"/spared", 0)
			later.writes("L", 0) // which is saved last
			fault.end(g)

			clean.writes("s", 4)
			clean.closes()
			spared.closes()
			later.closes()
			if err := overwritten.Close(); !errors.Is(err, syscall.EIO) {
				t.Errorf("closing over a later write gave %v", err)
			}
			for _, dir := range []string{g.north, g.south} {
				g.reads(dir+"/overwritten", "...NN...")
				g.reads(dir+"/spared", "LsssNN..")
				g.reads(dir+"/clean", "sssNs...")
			}
		})
	}
}

func TestADeadWritersFileCanBeWritten(t *testing.T) {
	g := startAlone(t)
	g.buffering("/f")
	g.Kill(southMount)
	g.patch(g.north+"/f", "NN", 3)
	g.reads(g.north+"/f", "...NN...")
}

func TestBufferedBytesKeepTheirPlaceUnderANewPrimary(t *testing.T) {
	g := startAlone(t)
	w := g.buffering("/f")
	g.Kill(g.Status().Primary)
	g.patch(g.north+"/f", "NN", 3)
	w.writes("s", 4)
	w.closes()
	g.reads(g.north+"/f", "sssNs...")
}

// Four mounts take turns at random bytes of one file, and close it in any order. Meanwhile each
// writes its own stripes of another file as fast as it can, and the primary is killed.
func TestManyWritersThroughAFailover(t *testing.T) {
	g := startAlone(t, "--mounts=2")
	const stripe, stripes, size = 4708, 600, 200
	g.save(g.north+"/turns", strings.Repeat(".", size))
	g.save(g.north+"/stripes", "")
	var inTurn []writer
	var striping sync.WaitGroup
	mounts := []string{gridtest.North, gridtest.South, gridtest.North + "-2", gridtest.South + "-2"}
	for rank, mount := range mounts {
		inTurn = append(inTurn, g.open(g.Mount(mount)+"/dir/turns", 0))
		striped := g.open(g.Mount(mount)+"/dir/stripes", 0)
		striping.Go(func() {
			var err error
			for i := 0; i < stripes && err == nil; i++ {
				_, err = striped.WriteAt(bytes.Repeat([]byte{byte('a' + rank)}, stripe), int64(i*len(mounts)+rank)*stripe)
				time.Sleep(2 * time.Millisecond)
			}
			if err = errors.Join(err, striped.Close()); err != nil {
				t.Error(err)
			}
		})
	}
	want, random := bytes.Repeat([]byte("."), size), rand.New(rand.NewPCG(1, 1))
	for turn := range 60 {
		if turn == 15 {
			g.Kill(g.Status().Primary)
		}
		text, at := strings.Repeat(fmt.Sprintf("%c", 'A'+turn), 1+random.IntN(20)), random.IntN(size-20)
		inTurn[random.IntN(len(inTurn))].writes(text, int64(at))
		copy(want[at:], text)
	}
	striping.Wait()
	for _, i := range random.Perm(len(inTurn)) {
		inTurn[i].closes()
	}
	g.reads(g.south+"/turns", string(want))
	var row string
	for rank := range mounts {
		row += strings.Repeat(string(rune('a'+rank)), stripe)
	}
	if got, err := os.ReadFile(g.south + "/stripes"); err != nil || string(got) != strings.Repeat(row, stripes) {
		t.Errorf("the stripes are wrong: %d bytes, %v", len(got), err)
	}
}

func TestANewOrReplacedFileCostsNoRequestForItsLease(t *testing.T) {
	g := startAlone(t)
	count := func(kind string) float64 {
		return g.Metric("northgate-meta1", `twinfs_requests_total{kind="`+kind+`",outcome="ok"}`)
	}
	const files = 20
	for i := range 2 * files {
		g.save(fmt.Sprint(g.south, "/", i%files), "result")
	}
	time.Sleep(300 * time.Millisecond) // leases that are left over are ended in the background
	// Only a stall of a second between two calls, or a new stream, may cost one.
	if creates, extra := count("create"), count("take_ranges")+count("end_range_leases"); creates < files || extra > 2 {
		t.Errorf("%v creates cost %v requests about leases", creates, extra)
	}
}
