package figures

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/testing/bench"
	pausebench "github.com/twinfs/twinfs/internal/testing/bench/pauses"
	isolationbench "github.com/twinfs/twinfs/internal/testing/isolation"
	"github.com/twinfs/twinfs/internal/testing/lab"
)

// failover inflicts each fault once, or every fault if none is named.
func (g grid) failover(faults ...string) (results []pausebench.Result) {
	g.bench(&results, append([]string{"failover", "--trials=1"}, faults...)...)
	return results
}

func pauses(t *trial) {
	t.onGrid(func(g grid) {
		for _, r := range g.failover() {
			t.record(r.Fault, "longest write, s", r.Write[0])
			t.record(r.Fault, "longest read, s", r.Read[0])
			t.record(r.Fault, "longest call in the recovery, s", r.Recovery[0])
			t.record(r.Fault, "calls that failed", float64(len(r.Errors)))
			for _, seconds := range r.ReadOnly {
				t.record(r.Fault, "EROFS at the stranded site after, s", seconds)
			}
			for _, seconds := range r.Flagged {
				t.record(r.Fault, "flagged reads there after, s", seconds)
			}
		}
	}, "--mounts=1")
}

func faultsUnderLoad(t *trial) {
	for _, fault := range [][2]string{{"a store", near + "-store1"}, {"the primary", near + "-meta1"}, {"the primary's site", near}} {
		t.onGrid(func(g grid) {
			on, from := g.nearSite()
			through := g.startLoad("save", on, from, append(t.steady(10_000, 10), "--settle=5s")...)
			t.sleep(1700 * time.Millisecond) // making the directories takes 0.7 s
			g.do(lab.Kill, fault[1])
			t.sleep(9300 * time.Millisecond)
			after := g.load("save", on, from, t.steady(10_000, 3)...)
			t.record(fault[0], "longest save, ms", through().Latencies["save"].Max)
			t.record(fault[0], "p99 from 10 s later, ms", after.Latencies["save"].P99)
		})
	}
}

// siteOutage is the one fault that can be inflicted on any file system, by whoever knows how.
func siteOutage(t *trial) {
	const which, size = "the primary's site dies", 4 << 10
	switch {
	case t.Given == nil:
		t.onGrid(func(g grid) { g.saveThrough(which, size, g.spell("kill", "start", near)) }, "--mounts=2")
	case t.Given.Outage == "":
		fmt.Fprintln(t.Progress, "  skipped, since no command for the outage was given")
	default:
		t.onMounts(func(m mounts) { m.saveThrough(which, size, t.Given.Outage) })
	}
}

func hungDisks(t *trial) {
	for _, victim := range [][2]string{{"a store", far + "-store1"}, {"a follower", far + "-meta1"}, {"the primary", near + "-meta1"}} {
		t.onGrid(func(g grid) { g.saveThrough(victim[0], 160<<10, g.spell("disk hang", "disk mend", victim[1])) }, "--mounts=2")
	}
}

// spell returns a shell command that inflicts a fault of the lab's for 15 s.
func (g grid) spell(fault, remedy, target string) string {
	return fmt.Sprintf("%[1]s %[2]s %[4]s && sleep 15 && %[1]s %[3]s %[4]s", strings.Join(g.command(g.Twinfs, "lab"), " "), fault, remedy, target)
}

// saveThrough saves and syncs one file after another at the other site, for as long as a command runs.
// Meanwhile a second mount there reads those that were saved beforehand.
func (m mounts) saveThrough(which string, size int, command string) {
	name := func(mount string, n int) string { return fmt.Sprint(mount, "/f", n) }
	text := func(n int) string { return strings.Repeat(fmt.Sprintf("%8d", n), size/8) }
	save := func(n int) error { return writeAndSync(name(m.mount(far, 1), n), text(n)) }
	const beforehand = 200
	for n := 0; n < beforehand && m.err == nil; n++ {
		m.check(save(n))
	}
	m.settle()

	running, stop := context.WithCancel(m.ctx)
	var callers errgroup.Group
	repeat := func(n *int, longest *time.Duration, call func(n int) error) {
		callers.Go(func() (err error) {
			for ; err == nil && wait.Sleep(running, 25*time.Millisecond); *n++ {
				*longest = max(*longest, timed(func() { err = call(*n) }))
			}
			return err
		})
	}
	saved, read := beforehand, 0
	var longestSave, longestRead time.Duration
	repeat(&saved, &longestSave, save)
	repeat(&read, &longestRead, func(n int) error { return expect(name(m.mount(far, 2), n%beforehand), text(n%beforehand)) })
	m.sleep(time.Second)
	m.exec("sh", "-c", command)
	stop()
	m.check(callers.Wait())
	m.settle()
	for n := 0; n < saved && m.err == nil; n++ {
		m.check(expect(name(m.mount(near, 1), n), text(n)))
	}
	m.record(which, "longest save, s", longestSave.Seconds())
	m.record(which, "longest read, s", longestRead.Seconds())
}

func writeAndSync(path, text string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = file.WriteString(text)
	return errors.Join(err, file.Sync(), file.Close())
}

// replaceFile saves a file under another name, and renames it into place.
func replaceFile(path, text string) error {
	if err := writeAndSync(path+".new", text); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

func expect(path, want string) error {
	if got, err := os.ReadFile(path); err != nil || string(got) != want {
		return fmt.Errorf("%s has %.20q, %v; want %.20q", path, got, err, want)
	}
	return nil
}

var notInFileNames = regexp.MustCompile(`[^a-z0-9.]+`)

// course runs a storm or a catch-up, records all its figures, and plots it over time.
func (g grid) course(which, kind string, mbit int, flags ...string) {
	plot := filepath.Join(g.Plots, notInFileNames.ReplaceAllString(strings.ToLower(kind+" "+which), "-")+".svg")
	var course bench.Course
	g.bench(&course, append([]string{kind, "--keep", flag("plot", plot)}, flags...)...)
	for _, f := range course.Figures {
		if name, isRate := strings.CutSuffix(f.Name, ", Mbit/s"); isRate {
			g.record(which, name+", % of the link", 100*f.Value/float64(mbit))
		} else {
			g.record(which, f.Name, f.Value)
		}
	}
}

func storm(t *trial) {
	writers := flag("workers", t.scale(64))
	for _, mbit := range []int{500, 2000} {
		for _, loss := range []float64{0, 0.1} {
			for _, pacing := range []string{"paced", "unpaced"} {
				t.onGrid(func(g grid) {
					g.course(fmt.Sprintf("%d Mbit/s, %g%% loss, %s", mbit, loss, pacing), "storm", mbit, writers, "--bystander=100", "--limit=5s")
				}, "--mounts=2", flag("mbit", mbit), flag("loss", loss), fmt.Sprint("--set=pace=", pacing == "paced"))
			}
		}
	}
	t.onGrid(func(g grid) {
		destroy := strings.Join(g.command(t.Twinfs, "lab", "wipe", near, near+"-mount", near+"-mount2"), " ")
		g.course("the writers' site is destroyed", "storm", 1000, writers, "--limit=12s", "--settle=5s", flag("at-peak", destroy))
	}, "--mounts=2", "--mbit=1000")
	t.onGrid(func(g grid) {
		g.course("2 streams beside 64", "storm", 1000, writers, "--rivals=2", "--size=8MiB", "--limit=10s")
	}, "--mounts=2", "--mbit=1000")
}

func catchUp(t *trial) {
	run := func(which string, mbit int, flags ...string) {
		t.onGrid(func(g grid) { g.course(fmt.Sprintf("%s, %d Mbit/s", which, mbit), "catchup", mbit, flags...) }, "--mounts=2", flag("mbit", mbit))
	}
	// backlog is files that would fill the link for six seconds.
	backlog := func(mbit int) []string {
		return []string{"--size=128KiB", flag("files", t.scale(mbit*6e6/8/(128<<10)))}
	}
	run("a million files of 4 KiB", 2000, flag("files", t.scale(1_000_000)), "--workers=256", "--dirs=1024")
	run("files of 128 KiB", 2000, backlog(2000)...)
	for _, mbit := range []int{500, 2000} {
		run("files of 128 KiB under live saves", mbit, append(backlog(mbit), flag("live-mbit", mbit/2), "--live-size=256KiB")...)
	}
}

func isolation(t *trial) {
	for _, load := range isolationbench.Loads[:t.scale(len(isolationbench.Loads))] {
		if t.err != nil {
			return
		}
		result, err := isolationbench.Measure(t.ctx, isolationbench.Options{
			Twinfs: t.Twinfs, Dir: t.Scratch, RTT: 9 * time.Millisecond, For: time.Duration(t.scale(12)) * time.Second,
			Actor: []string{t.TwinfsTest, "isolation", "act"},
		}, load)
		t.check(err)
		for i, loaded := range result.Loaded {
			which := load.Name + ": " + loaded.Kind
			t.record(which, "quiet p99, ms", ms(result.Quiet[i].P99))
			t.record(which, "loaded p99, ms", ms(loaded.P99))
			t.record(which, "errors", float64(loaded.Errors))
		}
	}
}
