package figures

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/testing/bench"
)

func burst(t *trial) {
	t.onMounts(func(m mounts) {
		result := m.load("save", m.all(near, far), m.all(far, near), "--own", "--workers=1024", flag("files", t.scale(200_000)), "--limit=10m")
		t.record("all mounts", "saved a second", result.rate("saved"))
		t.record("all mounts", "longest save, ms", result.Latencies["save"].Max)
	})
}

func doubling(t *trial) {
	most := 32
	if t.Quick {
		most = 8
	}
	for each := 2; each <= most; each *= 2 {
		t.onGrid(func(g grid) {
			save := func(writers int, flags ...string) loadResult {
				flags = append(flags, "--own", flag("workers", 2*each*writers), flag("dirs", 2*each), flag("files", 1<<30))
				return g.load("save", g.all(near, far), g.all(far, near), flags...)
			}
			which := fmt.Sprint(each, " at each site")
			smalls := save(16, append(small, "--limit=5s")...)
			t.record(which, "small files a second", smalls.rate("saved"))
			t.record(which, "their p99, ms", smalls.Latencies["save"].P99)
			t.record(which, "large files, MB/s", save(2, "--size=16MiB", "--limit=2s").phase("saved").MBPerSecond)
		}, flag("stores", each), flag("mounts", each))
	}
}

func manyStores(t *trial) {
	for _, stores := range []int{3, t.scale(100)} {
		t.onGrid(func(g grid) {
			which := fmt.Sprint(stores, " stores at each site")
			before := g.cpu()
			idle := timed(func() { t.sleep(5 * time.Second) })
			t.record(which, "cores in use when idle", (g.cpu()-before)/idle.Seconds())
			for _, size := range []string{"64KiB", "1MiB"} {
				on, from := g.nearSite()
				result := g.load("save", on, from, "--census", flag("size", size), "--workers=256", "--files=1000000", "--limit=6s")
				t.record(which, "files to "+size+" saved a second", result.rate("saved"))
			}
		}, flag("stores", stores))
	}
}

func idleCrowd(t *trial) {
	const processes = 4 // one has too few descriptors
	clients, stores := t.scale(2500), t.scale(250)
	t.onGrid(func(g grid) {
		command := g.benchCommand("crowd", flag("users", t.scale(40_000)))
		g.exec(append(command, "--clients=0", "--for=1ms")...) // makes the users
		var commands [][]string
		for n := range processes {
			commands = append(commands, append(slices.Clip(command), flag("clients", clients), flag("stores", stores), flag("name", fmt.Sprint("crowd", n)), "--for=1h"))
		}
		defer g.inBackground(commands...)()
		primary := g.primary()
		g.await("the crowd to connect", func() bool { return g.metric(primary, "process_open_fds") >= float64(processes*(clients+stores)) })
		t.sleep(time.Duration(t.scale(40)) * time.Second) // until none of them counts as being at work
		g.measurePrimary(fmt.Sprintf("%d clients and %d stores", processes*clients, processes*stores), time.Duration(t.scale(30))*time.Second)
	}, "--mounts=1")
}

// inBackground runs some programs until stop is called, and ignores how they end.
func (t *trial) inBackground(commands ...[]string) (stop func()) {
	running, cancel := context.WithCancel(t.ctx)
	apart := &trial{Rig: t.Rig, ctx: running, err: t.err}
	var finishes []func() []byte
	for _, words := range commands {
		finishes = append(finishes, apart.start(words...))
	}
	return func() {
		cancel()
		for _, finish := range finishes {
			finish()
		}
	}
}

// installProgram is Python that copies a program into a folder, with every module of the standard library that it uses.
const installProgram = `
import os, shutil, sys
imports = "import argparse, asyncio, csv, decimal, email.mime.multipart, http.server, json, logging.handlers, tarfile, unittest"
exec(imports)
library, folder = os.path.dirname(os.__file__), sys.argv[1]
for module in list(sys.modules.values()):
    for file in getattr(module, "__file__", None), getattr(module, "__cached__", None):
        if file and file.startswith(library) and os.path.exists(file):
            copy = folder + file[len(library):]
            os.makedirs(os.path.dirname(copy), exist_ok=True)
            shutil.copy2(file, copy)
with open(folder + "/main.py", "w") as main:
    main.write(imports + ", settings, sys; assert asyncio.__file__.startswith(sys.path[0]); print(settings.version)")
`

func oneProgram(t *trial) {
	t.onMounts(func(m mounts) {
		program := func(mount string) string { return mount + "/program" }
		m.exec("python3", "-S", "-c", installProgram, program(m.mount(near, 1)))
		replace := func(version int) error {
			return replaceFile(program(m.mount(near, 1))+"/settings.py", fmt.Sprint("version = ", version))
		}
		starters := m.at[centre]
		if !m.has(centre) {
			starters = m.at[far]
		}
		local := t.tempDir(t.Scratch)
		defer os.RemoveAll(local)
		m.exec("python3", "-S", "-c", installProgram, program(local))
		m.check(replaceFile(program(local)+"/settings.py", "version = 0"))
		t.record("as many, from a local disk", "median start, s", m.startEverywhere(slices.Repeat([]string{local}, len(starters)), 0).median)

		version := 0
		for _, which := range []string{"first", "again"} {
			version++
			m.check(replace(version))
			m.settle()
			oldest := version // that any of them may see
			var longest time.Duration
			replacing, stop := context.WithCancel(m.ctx)
			var replacer errgroup.Group
			replacer.Go(func() (err error) {
				for err == nil && wait.Sleep(replacing, 200*time.Millisecond) {
					version++
					longest = max(longest, timed(func() { err = replace(version) }))
				}
				return err
			})
			took := m.startEverywhere(starters, oldest)
			stop()
			m.check(replacer.Wait())
			which = fmt.Sprintf("%d mounts: %s", len(starters), which)
			t.record(which, "median start, s", took.median)
			t.record(which, "longest start, s", took.most)
			t.record(which, "longest replacement, ms", ms(longest))
		}
	}, "--mounts=1", flag("centres", t.scale(100)))
}

// startEverywhere runs the program through each mount at once, and fails if one sees too old a version.
func (m mounts) startEverywhere(starters []string, oldest int) spread {
	took := make([]float64, len(starters))
	var group errgroup.Group
	for i, mount := range starters {
		own := &trial{Rig: m.Rig, ctx: m.ctx, err: m.err}
		group.Go(func() error {
			var seen int
			took[i] = timed(func() { own.decode(own.exec("python3", "-BS", mount+"/program/main.py"), &seen) }).Seconds()
			if own.err == nil && seen < oldest {
				return fmt.Errorf("%s ran version %d, after %d was saved", mount, seen, oldest)
			}
			return own.err
		})
	}
	m.check(group.Wait())
	return spreadOf(took)
}

// A soak is reported in soakParts, and each of those by the median of its rounds.
const soakParts, roundsInPart = 6, 10

func soak(t *trial) {
	round := time.Duration(t.scale(30)) * time.Second
	part := roundsInPart * round
	which := func(n int) string { return fmt.Sprintf("%g minutes", (time.Duration(n+1) * part).Minutes()) }
	run := func(m mounts, afterPart func(which string)) {
		on, from := m.bothSites()
		finish := m.startBench("soak", on, from, flag("rate", t.scale(3000)), flag("round", round), flag("for", soakParts*part), flag("fsync", t.Given != nil && t.Given.Fsync))
		for n := range soakParts {
			t.sleep(part)
			afterPart(which(n))
		}
		var rounds []bench.Round
		for line := range bytes.Lines(finish()) {
			var r bench.Round
			t.check(json.Unmarshal(line, &r))
			rounds = append(rounds, r)
		}
		slices.SortFunc(rounds, func(a, b bench.Round) int { return a.Began.Compare(b.Began) })
		for n, some := range slices.Collect(slices.Chunk(rounds, roundsInPart)) {
			var p50s, p99s []float64
			for _, r := range some {
				p50s, p99s = append(p50s, r.Latencies["save"].P50), append(p99s, r.Latencies["save"].P99)
			}
			t.record(which(n), "p50 of saves, ms", spreadOf(p50s).median)
			t.record(which(n), "p99 of saves, ms", spreadOf(p99s).median)
			t.record(which(n), "the worst round's p99, ms", spreadOf(p99s).most)
		}
	}
	if t.Given != nil {
		t.onMounts(func(m mounts) { run(m, func(string) {}) })
		return
	}
	t.onGrid(func(g grid) {
		run(g.mounts, func(which string) {
			for _, p := range [][2]string{{"primary", g.primary()}, {"store", near + "-store1"}, {"mount", near + "-mount"}} {
				t.record(which, p[0]+"'s memory, MiB", g.metric(p[1], residentBytes)/(1<<20))
			}
		})
	})
}
