package figures

import (
	"crypto/rand"
	"fmt"
	"os"
	"runtime"
	"time"

	"github.com/twinfs/twinfs/internal/testing/bench"
	"github.com/twinfs/twinfs/internal/testing/lab"
)

// A place is where a caller works, and where what it writes is read back.
type place struct{ label, name, other string }

var (
	sites  = []place{{"primary's site", near, far}, {"other site", far, near}}
	places = append(sites[:2:2], place{"centre", centre, near})
)

func oneWriter(t *trial) {
	t.onMounts(func(m mounts) {
		for _, p := range m.among(places) {
			oneWriterAt(m, p)
		}
	}, "--centres=1")
}

func oneWriterAt(m mounts, p place) {
	calls, on := m.scale(40), m.mount(p.name, 1)
	record := func(what string, p50 float64) { m.record(what+": "+p.label, "p50, ms", p50) }
	load := func(workload string, flags ...string) float64 {
		flags = append(flags, "--workers=1", "--dirs=1", flag("files", calls))
		return m.load(workload, on, m.mount(p.other, 1), flags...).Latencies[workload].P50
	}
	record("small file", load("save", small...))
	record("64 KiB", load("save", "--size=64KiB"))
	record("256 KiB", load("save", "--size=256KiB"))
	record("2 MiB", load("save", "--size=2MiB"))
	record("publish", load("save", append(small, "--publish")...))
	record("append", load("append", "--size=1MiB"))

	root := m.tempDir(on)
	m.makeTree(root, 1, calls)
	name := func(prefix string, n int) string { return fmt.Sprint(root, "/", prefix, n) }
	median := func(call func(n int) error) float64 {
		var took []float64
		for n := 0; n < calls && m.err == nil; n++ {
			took = append(took, ms(timed(func() { m.check(call(n)) })))
		}
		return spreadOf(took).median
	}
	record("mkdir", median(func(n int) error { return os.Mkdir(name("m", n), 0o755) }))
	record("rename", median(func(n int) error { return os.Rename(name("d0/f", n), name("d0/g", n)) }))
	record("unlink", median(func(n int) error { return os.Remove(name("d0/g", n)) }))
}

// makeTree makes files of 4 KiB, named d0/f0 and so on.
func (t *trial) makeTree(root string, dirs, each int) {
	contents := make([]byte, 4<<10)
	for d := 0; d < dirs && t.err == nil; d++ {
		dir := fmt.Sprint(root, "/d", d)
		t.check(os.MkdirAll(dir, 0o755))
		for n := range each {
			rand.Read(contents)
			t.check(os.WriteFile(fmt.Sprint(dir, "/f", n), contents, 0o644))
		}
	}
}

// steady returns the flags that offer small files at a rate.
func (t *trial) steady(rate, seconds int) []string {
	rate = t.scale(rate)
	return append(small, "--workers=512", "--dirs=64", flag("rate", rate), flag("files", rate*seconds), flag("limit", time.Duration(seconds+2)*time.Second))
}

// sweep offers each rate in turn. On a grid of its own it also records what a file costs.
func sweep(t *trial, through func(mounts) (on, from string), rates []int, seconds int, flags ...string) {
	for _, rate := range rates {
		which := fmt.Sprint(rate, " a second")
		offer := func(m mounts) loadResult {
			on, from := through(m)
			result := m.load("save", on, from, append(t.steady(rate, seconds), flags...)...)
			t.record(which, "saved a second", result.rate("saved"))
			t.record(which, "p50, ms", result.Latencies["save"].P50)
			t.record(which, "p99, ms", result.Latencies["save"].P99)
			return result
		}
		if t.Given != nil {
			t.onMounts(func(m mounts) { offer(m) })
			continue
		}
		t.onGrid(func(g grid) {
			before, written, crossed := g.cpu(), g.written(), g.crossed()
			result := offer(g.mounts)
			t.record(which, "processor time for a file, ms", 1000*(g.cpu()-before)/float64(result.Latencies["save"].Count))
			t.record(which, "written to disk, times the files' size", (g.written()-written)/result.bytes("saved"))
			t.record(which, "sent over the link, likewise", (g.crossed()-crossed)/result.bytes("saved"))
		})
	}
}

func ownDirectories(t *trial) {
	sweep(t, mounts.bothSites, []int{2000, 4000, 7000, 10000, 20000}, 4, "--own")
}

func sharedDirectories(t *trial) { sweep(t, mounts.bothSites, []int{500, 2000, 4000, 7000, 10000}, 4) }

// The next two run for as long as the goals say, so that the first moments do not set the p99.
func ownForLong(t *trial) { sweep(t, mounts.bothSites, []int{7000, 10000}, t.scale(30), "--own") }

func sharedForLong(t *trial) { sweep(t, mounts.bothSites, []int{10000}, t.scale(60)) }

func oneSite(t *trial) { sweep(t, mounts.nearSite, []int{2000, 4000, 6000, 8000, 10000, 14000}, 8) }

func flatOut(t *trial) {
	t.onMounts(func(m mounts) {
		measure := func(which, on, from string, flags ...string) {
			flags = append(flags, flag("files", t.scale(200_000)), "--limit=2s")
			t.record(which, "saved a second", m.load("save", on, from, flags...).rate("saved"))
		}
		for _, p := range sites {
			measure("512 writers, one directory: "+p.label, m.mount(p.name, 1), m.mount(p.other, 1), "--workers=512", "--dirs=1")
		}
		measure("64 writers publish in one directory", m.mount(near, 1), m.mount(far, 1), "--workers=64", "--dirs=1", "--publish")
		on, from := m.bothSites()
		measure("512 writers at both sites, 64 shared directories", on, from, append(small, "--workers=512")...)
	})
	for _, s := range sharings {
		t.onMounts(func(m mounts) {
			result := m.manyWriters(s, flag("files", t.scale(600_000)), "--limit=6s")
			t.record("1,024 writers at both sites, "+s.label, "saved a second", result.rate("saved"))
		})
	}
}

func reread(t *trial) {
	t.onMounts(func(m mounts) {
		for _, p := range m.among(places[1:]) {
			result := m.load("reread", m.mount(near, 1), m.mount(p.name, 1), append(small, "--workers=1", "--dirs=40", flag("files", t.scale(2000)))...)
			t.record("first: "+p.label, "files a second", result.rate("first"))
			t.record("again: "+p.label, "files a second", result.rate("again"))
		}
	}, "--centres=1")
}

func largeFile(t *trial) {
	dd := func(which string, words ...string) {
		mebibytes := t.scale(2048)
		took := timed(func() { t.exec(append([]string{"dd", "bs=1M", fmt.Sprint("count=", mebibytes)}, words...)...) })
		t.record(which, "MB/s", float64(mebibytes<<20)/1e6/took.Seconds())
	}
	t.onMounts(func(m mounts) {
		dd("written", "if=/dev/zero", "of="+m.mount(near, 1)+"/f", "conv=fsync")
		dd("read at the other site", "if="+m.mount(far, 1)+"/f", "of=/dev/null")
		for _, mebibytes := range []int{1, 1024} {
			result := m.load("append", m.mount(near, 1), m.mount(far, 1), "--workers=1", "--dirs=1", "--files=100", flag("size", t.scale(mebibytes)<<20))
			t.record(fmt.Sprintf("append 4 KiB to %d MiB", mebibytes), "p50, ms", result.Latencies["append"].P50)
		}
	})
	if t.Given != nil {
		return
	}
	t.onGrid(func(g grid) {
		dd("written to the bare disk", "if=/dev/zero", "of="+g.dir+"/f", "conv=fsync")
		dd("written over a link of 250 MB/s", "if=/dev/zero", "of="+g.mount(near, 1)+"/f", "conv=fsync")
	}, "--mbit=2000")
}

func programs(t *trial) {
	t.onMounts(func(m mounts) {
		for _, p := range m.among(places) {
			programsAt(m, p)
		}
	}, "--centres=1")
}

// programsAt runs the named programs, or else all. Then it publishes files by rename.
func programsAt(m mounts, p place, names ...string) {
	var times []bench.ToolTime
	on, from := m.mount(p.name, 1), m.mount(p.other, 1)
	m.decode(m.startBench("tools", on, from, append(names, flag("files", m.scale(200)), "--dirs=5")...)(), &times)
	for _, took := range times {
		if !took.Missing {
			m.record(took.Tool+": "+p.label, "ms a file", took.MsPerFile())
		}
	}
	published := m.load("save", on, from, append(small, "--publish", "--workers=1", "--dirs=1", flag("files", m.scale(100)))...)
	m.record("publish: "+p.label, "ms a file", 1000/published.rate("saved"))
}

func writeBehind(t *trial) {
	source, tops := t.tempDir("/dev/shm"), t.scale(40)
	defer os.RemoveAll(source)
	for top := range tops {
		t.makeTree(fmt.Sprint(source, "/", top), 40, 10)
	}
	t.onGrid(func(g grid) {
		for _, p := range places {
			g.twinfs("cp", "-r", source, "twinfs:/tree-"+p.name)
		}
		for _, p := range places {
			on, from := g.mount(p.name, 1), g.mount(p.other, 1)
			programsAt(g.mounts, p, "cp", "tar", "rsync", "git")
			many := g.load("save", on, from, "--publish", "--workers=64", "--dirs=1", flag("files", t.scale(200_000)), "--limit=2s")
			t.record("64 writers publish in one directory: "+p.label, "files a second", many.rate("saved"))

			// The sync waits until the last removal is safe.
			took := timed(func() { t.exec("sh", "-c", `rm -rf "$0/$1" && sync "$0"`, on, "tree-"+p.name) })
			t.record("rm -rf: "+p.label, "files a second", float64(400*tops)/took.Seconds())
			t.exec("test", "!", "-e", from+"/tree-"+p.name)
		}
	}, "--centres=1", "--write-behind")
}

func tools(t *trial) {
	large := t.tempDir("/dev/shm")
	defer os.RemoveAll(large)
	many := 100 * t.scale(1000)
	t.makeTree(large, 100, many/100)
	t.onGrid(func(g grid) {
		took := timed(func() { g.twinfs("cp", "-r", large, "twinfs:/large") })
		t.exec("diff", "-r", large+"/d99", g.mount(far, 1)+"/large/d99")
		t.record("twinfs cp -r", "files a second", float64(many)/took.Seconds())
		took = timed(func() { g.twinfs("rm", "-r", "/large") })
		t.record("twinfs rm -r", "files a second", float64(many)/took.Seconds())
	})
}

func metadata(t *trial) {
	t.onGrid(func(g grid) {
		var result bench.MetadataResult
		words := []string{"meta", "--json", "--keep", "--limit=3s", flag("files", t.scale(50_000))}
		g.bench(&result, append(words, "--workers=2048")...)
		t.record("all four servers", "operations a second", result.PerSecond)
		if runtime.NumCPU() < 16 {
			return // the load needs processors of its own
		}
		primary := g.primary()
		t.exec("taskset", "-apc", "0-7", fmt.Sprint(g.process(primary).PID))
		elsewhere := []string{"taskset", "-c", fmt.Sprint("8-", runtime.NumCPU()-1)}
		t.decode(t.exec(append(elsewhere, g.benchCommand(append(words, flag("site", near), flag("server", primary))...)...)...), &result)
		t.record("the primary alone, on 8 cores", "operations a second", result.PerSecond)
	})
}

// siteDiesUnderLoad kills a site's servers. Its mounts go on writing, through the other site's.
func siteDiesUnderLoad(t *trial) {
	for _, site := range sites {
		t.onGrid(func(g grid) {
			on, from := g.bothSites()
			through := g.startLoad("save", on, from, append(t.steady(10_000, 10), "--own", "--settle=5s", "--keep")...)
			t.sleep(1700 * time.Millisecond)
			g.do(lab.Kill, site.name)
			t.sleep(9300 * time.Millisecond)
			after := g.load("save", on, from, append(t.steady(10_000, 3), "--own", "--keep")...)
			t.record(site.label, "longest close, ms", through().Latencies["close"].Max)
			t.record(site.label, "p99 from 10 s later, ms", after.Latencies["save"].P99)
		})
	}
}
