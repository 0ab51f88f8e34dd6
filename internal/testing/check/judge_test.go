package check

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/testing/faults"
)

// at makes a call by a client at the site "north". Times are in milliseconds.
func at(start, end int64, op Op, value uint64, changes ...func(*Call)) *Call {
	c := &Call{Client: "c", Site: "north", Op: op, Path: "f", Start: ms(start), End: ms(end), Value: value}
	for _, change := range changes {
		change(c)
	}
	return c
}

func ms(n int64) int64 { return n * int64(time.Millisecond) }

func stale(c *Call)    { c.Stale = true }
func declined(c *Call) { c.Negative = true }
func audited(c *Call)  { c.Audit = true }
func south(c *Call)    { c.Site = "south" }
func torn(c *Call)     { c.Torn = "wrong from byte 9" }

func rival(c *Call)   { c.Client = "d" }
func absent(c *Call)  { c.Absent = true }
func unsent(c *Call)  { c.Unsent = true }
func readsOn(c *Call) { c.ReadOn = 1 }
func partly(c *Call)  { c.Partial = true }
func unique(c *Call)  { c.Path = "new/f" }

func since(start int64) func(*Call)  { return func(c *Call) { c.Since = ms(start) } }
func inPlace(size int) func(*Call)   { return func(c *Call) { c.Size, c.InPlace = size, true } }
func replacing(size int) func(*Call) { return func(c *Call) { c.Size = size } }

func fails(errno string) func(*Call)             { return func(c *Call) { c.Errno = errno } }
func holds(values ...uint64) func(*Call)         { return func(c *Call) { c.Records = values } }
func marked(sites ...string) func(*Call)         { return func(c *Call) { c.Sites = sites } }
func calls(list ...*Call) *History               { return &History{Calls: list} }
func (h *History) with(w faults.Window) *History { h.Windows = append(h.Windows, w); return h }

// in puts a fault round the calls that come after 100 ms.
func (h *History) in(a faults.Allowance) *History {
	h.Episodes = append(h.Episodes, faults.Episode{Start: ms(100), End: ms(1000), Allowance: a})
	return h
}

func (h *History) restarting(site string, stopped, started int64) *History {
	h.Restarts = append(h.Restarts, faults.Restart{Site: site, Stopped: ms(stopped), Started: ms(started)})
	return h
}

const sound Promise = ""

var (
	aPause     = faults.Allowance{}
	full       = faults.Allowance{NoSpace: true}
	singleSite = faults.Allowance{SingleSite: true}
	refusals   = faults.Allowance{SingleSite: true, Refusals: true}
)

func sleeps(client string) faults.Allowance {
	return faults.Allowance{Hung: []string{client}, LocksLast: 500 * time.Millisecond}
}

var eio, erofs, enospc, killed = fails("EIO"), fails("EROFS"), fails("ENOSPC"), fails("ENOTCONN")

var histories = []struct {
	name    string
	breaks  Promise
	history *History
}{
	{"a read during a save sees either", sound, calls(at(1, 2, Save, 7), at(3, 9, Save, 8), at(4, 5, Read, 7), at(6, 7, Read, 8))},
	{"an old generation", Current, calls(at(1, 2, Save, 7), at(3, 4, Save, 8), at(5, 6, Read, 7))},
	{"a cached absence", Current, calls(at(1, 2, Save, 7), at(3, 4, Read, 0))},
	{"a removed file returns", Current, calls(at(1, 2, Save, 7), at(3, 4, Remove, 0), at(5, 6, Read, 7))},
	{"readers go back in time", Current, calls(at(1, 2, Save, 7), at(3, 9, Save, 8), at(4, 5, Read, 8), at(6, 7, Read, 7))},
	{"a removal is applied twice", Current, calls(at(1, 2, Save, 7), at(3, 4, Remove, 0, declined))},
	{"a lost file", Durable, calls(at(1, 2, Save, 7), at(3, 4, Read, 0, audited))},
	{"mixed bytes", Whole, calls(at(1, 2, Save, 7), at(3, 4, Read, 7, torn))},
	{"bytes from nowhere", Whole, calls(at(103, 104, Read, 7, stale)).in(refusals)},

	{"an overwrite shows an empty file", sound, calls(at(1, 2, Save, 7), at(3, 4, Empty, 0), at(5, 9, Save, 8, inPlace(16)), at(6, 7, Read, 0))},
	{"a truncation waits for the close", Current, calls(at(1, 2, Save, 7), at(3, 4, Empty, 0), at(5, 9, Save, 8, inPlace(16)), at(6, 7, Read, 7))},
	{"a replacement shows an empty file", Current, calls(at(1, 2, Save, 7), at(3, 9, Save, 8), at(6, 7, Read, 0))},
	{"two overwrites mix", sound, calls(at(1, 2, Empty, 0), at(3, 4, Save, 7, inPlace(32)), at(5, 6, Save, 8, inPlace(16)), at(7, 8, Read, 8, holds(7)))},
	{"an earlier truncation erases a later save", Current, calls(at(1, 2, Empty, 0), at(3, 4, Save, 7, inPlace(32)), at(5, 6, Save, 8, inPlace(16)), at(7, 8, Read, 8))},
	{"a mount reads on into a longer save", sound, calls(at(1, 2, Save, 7, replacing(16)), at(4, 5, Save, 8, replacing(32)), at(3, 6, Read, 7, holds(8), inPlace(0)))},
	{"the Go client does", Whole, calls(at(1, 2, Save, 7, replacing(16)), at(4, 5, Save, 8, replacing(32)), at(3, 6, Read, 7, holds(8)))},
	{"a mount does, and the saves overlap", sound, calls(at(1, 5, Save, 7, replacing(16)), at(4, 7, Save, 8, replacing(32)), at(3, 8, Read, 7, holds(8), inPlace(0)))},
	{"a mount does, but the shorter save began later", Whole, calls(at(1, 4, Save, 8, replacing(32)), at(5, 7, Save, 7, replacing(16)), at(3, 8, Read, 7, holds(8), inPlace(0)))},
	{"a mount does, but the shorter save lasted", Whole, calls(at(1, 5, Save, 7, replacing(16)), at(4, 7, Save, 8, replacing(32)), at(3, 8, Read, 7, holds(8), inPlace(0)), at(9, 10, Read, 7))},
	{"a mount does, but the longer save was read first", Whole, calls(at(1, 9, Save, 7, replacing(16)), at(1, 9, Save, 8, replacing(32)), at(2, 3, Read, 8), at(4, 8, Read, 7, holds(8), inPlace(0)))},
	{"a mount does by a second call, and saves in place overlap", sound, calls(at(1, 5, Save, 7, inPlace(16)), at(4, 7, Save, 8, inPlace(32)), at(3, 8, Read, 7, holds(8), inPlace(0), readsOn), at(9, 10, Read, 8))},
	{"one call shows the same", Current, calls(at(1, 5, Save, 7, inPlace(16)), at(4, 7, Save, 8, inPlace(32)), at(3, 8, Read, 7, holds(8), inPlace(0)), at(9, 10, Read, 8))},
	{"X2174: a flagged read's second call shows a save that its site had lacked", sound, calls(at(1, 2, Save, 7, inPlace(16)), at(103, 104, Save, 8, replacing(32)), at(105, 106, Read, 7, holds(8), inPlace(0), readsOn, stale)).in(faults.Anything)},
	{"its first call does", Whole, calls(at(1, 2, Save, 7, inPlace(16)), at(103, 104, Save, 8, replacing(32)), at(105, 106, Read, 7, holds(8), inPlace(0), stale)).in(faults.Anything)},
	{"a read with no flag does", Whole, calls(at(1, 2, Save, 7, inPlace(16)), at(103, 104, Save, 8, replacing(32)), at(105, 106, Read, 7, holds(8), inPlace(0), readsOn)).in(faults.Anything)},
	{"a flagged read's second call shows an older save", Whole, calls(at(101, 102, Save, 8, replacing(32)), at(103, 104, Save, 7, replacing(16)), at(105, 106, Read, 7, holds(8), inPlace(0), readsOn, stale)).in(faults.Anything)},
	{"a second call shows more, though nothing has changed", Whole, calls(at(1, 2, Save, 8, replacing(32)), at(3, 4, Save, 7, replacing(16)), at(5, 6, Read, 7, holds(8), inPlace(0), readsOn))},
	{"a second call shows a replaced save's end, beside another save", Whole, calls(at(1, 2, Save, 8, replacing(32)), at(3, 4, Save, 7, replacing(16)), at(5, 8, Save, 9, replacing(16)), at(6, 7, Read, 7, holds(8), inPlace(0), readsOn))},
	{"a mount does, after that save", Whole, calls(at(1, 2, Save, 7, replacing(16)), at(3, 4, Save, 8, replacing(32)), at(5, 6, Read, 7, holds(8), inPlace(0)))},
	{"a truncation leaves an end", Whole, calls(at(1, 2, Save, 7, replacing(32)), at(3, 4, Empty, 0), at(5, 6, Save, 8, inPlace(16)), at(7, 8, Read, 8, holds(7)))},
	{"a replacement leaves an end", Whole, calls(at(1, 2, Save, 7, replacing(32)), at(3, 4, Save, 8, replacing(16)), at(105, 106, Read, 8, holds(7), stale)).in(refusals)},
	{"an overwrite shows no file", Current, calls(at(1, 2, Save, 7), at(3, 4, Empty, 0), at(5, 9, Save, 8, inPlace(16)), at(6, 7, Read, 0, absent))},
	{"a truncation leaves an end in a flagged read", Whole, calls(at(1, 2, Save, 7, replacing(32)), at(3, 4, Empty, 0), at(5, 6, Save, 8, inPlace(16)), at(107, 108, Read, 8, holds(7), stale)).in(refusals)},
	{"half of a save shows after all of it", Current, calls(at(1, 9, Save, 7, inPlace(32)), at(3, 4, Read, 7), at(5, 6, Read, 7, partly))},
	{"half of a save comes and goes", Current, calls(at(1, 9, Save, 7, inPlace(32)), at(3, 4, Read, 7, partly), at(5, 6, Read, 0))},
	{"half of a failed save shows", sound, calls(at(101, 102, Save, 7, inPlace(32), eio), at(103, 104, Read, 7, partly)).in(refusals)},
	{"half of a confirmed save shows", Whole, calls(at(1, 2, Save, 7, inPlace(32)), at(3, 4, Read, 7, partly))},
	{"half of a replacement shows", Whole, calls(at(1, 9, Save, 7, replacing(32)), at(3, 4, Read, 7, partly))},

	{"a flagged read misses what came in the fault", sound, calls(at(1, 2, Save, 7), at(103, 104, Save, 8), at(105, 106, Read, 7, stale)).in(refusals)},
	{"a flagged read misses what both sites had", Durable, calls(at(1, 2, Save, 7), at(105, 106, Read, 0, stale)).in(refusals)},
	{"a flagged audit misses anything", Durable, calls(at(101, 102, Save, 7), at(105, 106, Read, 0, stale, audited)).in(faults.Anything)},
	{"a flagged read misses what had been read", Durable, calls(at(1, 2, Save, 7), at(3, never/ms(1), Save, 8, fails(unfinished)), at(5, 6, Read, 8), at(105, 106, Read, 7, stale)).in(refusals)},
	{"a flag with no fault", Available, calls(at(1, 2, Read, 0, stale))},
	{"a flag in a pause", Available, calls(at(101, 102, Read, 0, stale)).in(singleSite)},
	{"a flag at the site that goes on", Available, calls(at(101, 102, Read, 0, stale)).in(faults.Allowance{Refusals: true, Spared: "north"})},
	{"an old disk may miss anything", sound, calls(at(1, 2, Save, 7), at(105, 106, Read, 0, stale)).in(faults.Anything)},

	{"an unknown save happens late", sound, calls(at(101, 102, Save, 7, eio), at(103, 104, Read, 0), at(105, 106, Read, 7)).in(refusals)},
	{"an unknown save comes and goes", Current, calls(at(101, 102, Save, 7, eio), at(103, 104, Read, 7), at(105, 106, Read, 0)).in(refusals)},
	{"an unknown save undoes a later one", Current, calls(at(101, 102, Save, 7, eio), at(103, 104, Save, 8), at(105, 106, Read, 7)).in(refusals)},
	{"an unknown save undoes one that overlaps it", sound, calls(at(101, 104, Save, 7, eio), at(103, 105, Save, 8), at(106, 107, Read, 8), at(108, 109, Read, 7)).in(refusals)},
	{"unknown saves swap", Current, calls(at(101, 102, Save, 7, eio), at(103, 104, Save, 8, eio), at(105, 106, Read, 8), at(107, 108, Read, 7)).in(refusals)},
	{"an unknown removal takes a later save", Current, calls(at(101, 102, Remove, 0, eio), at(103, 104, Save, 8), at(105, 106, Read, 0)).in(refusals)},
	{"an unknown mkdir outlives a later rmdir", Once, calls(at(1, 2, Make, 0), at(101, 102, Make, 0, eio), at(103, 104, Unmake, 0), at(105, 106, Probe, 1)).in(refusals)},
	{"an unknown append follows a later one", Once, calls(at(101, 102, Append, 7, eio), at(103, 104, Append, 8), at(105, 106, ReadLog, 0, holds(8, 7))).in(refusals)},
	{"a killed mount's save is a moment late", sound, calls(at(101, 102, Save, 7, killed), at(103, 104, Save, 8), at(105, 106, Read, 7)).in(faults.Allowance{Killed: []string{"c"}})},
	{"a killed mount's save is long late", Current, calls(at(101, 102, Save, 7, killed), at(6000, 6001, Save, 8), at(6002, 6003, Read, 7)).in(faults.Allowance{Killed: []string{"c"}})},
	{"a save through a dead mount shows", Refusal, calls(at(101, 102, Save, 7, killed, unsent), at(103, 104, Read, 7)).in(faults.Allowance{Killed: []string{"c"}})},
	{"a save with no room shows", Refusal, calls(at(101, 102, Save, 7, fails("ENOSPC")), at(103, 104, Read, 7)).in(faults.Anything)},
	{"a refused save shows", Refusal, calls(at(101, 102, Save, 7, erofs), at(103, 104, Read, 7, stale)).in(refusals)},

	{"a gate is shut in time", sound, calls(at(1, 2, Pass, gateOpen), at(3, 4, Chmod, gateShut), at(5, 6, Pass, gateShut))},
	{"a lease leads through a shut gate", Current, calls(at(3, 4, Chmod, gateShut), at(5, 6, Pass, gateOpen))},
	{"a frozen mount's rename fails beside a rival's", Available, calls(at(101, 110, Save, 7, eio), at(103, 104, Save, 8, rival)).in(faults.Allowance{Hung: []string{"c"}})},
	{"a frozen mount's save loses to a rival's", sound, calls(at(101, 110, Save, 7, eio, inPlace(16)), at(103, 104, Save, 8, rival)).in(faults.Allowance{Hung: []string{"c"}})},
	{"a frozen mount's save fails with no rival", Available, calls(at(101, 102, Save, 8, rival), at(103, 110, Save, 7, eio, inPlace(16))).in(faults.Allowance{Hung: []string{"c"}})},
	{"a running mount's save loses to a rival's", Available, calls(at(101, 110, Save, 7, eio, inPlace(16)), at(103, 104, Save, 8, rival)).in(faults.Allowance{Hung: []string{"d"}})},
	{"a killed mount fails", sound, calls(at(101, 102, Save, 7, fails("ENOTCONN"))).in(faults.Allowance{Killed: []string{"c"}})},
	{"another mount fails with it", Available, calls(at(101, 102, Save, 7, fails("ENOTCONN"))).in(faults.Allowance{Killed: []string{"d"}})},

	{"one of two makers wins", sound, calls(at(1, 5, Make, 0), at(2, 4, Make, 0, declined), at(6, 7, Probe, 1))},
	{"both makers win", Once, calls(at(1, 5, Make, 0), at(2, 4, Make, 0))},
	{"a retried mkdir meets itself", Once, calls(at(1, 5, Make, 0, declined))},
	{"a refused mkdir shows", Once, calls(at(101, 102, Make, 0, erofs), at(103, 104, Probe, 1)).in(refusals)},

	{"appends overlap", sound, calls(at(1, 5, Append, 7), at(2, 4, Append, 8), at(3, 4, ReadLog, 0, holds(8)), at(6, 7, ReadLog, 0, holds(8, 7)))},
	{"an append is doubled", Once, calls(at(1, 2, Append, 7), at(3, 4, ReadLog, 0, holds(7, 7)))},
	{"an append is lost", Durable, calls(at(1, 2, Append, 7), at(3, 4, ReadLog, 0, audited))},
	{"appends swap", Once, calls(at(1, 2, Append, 7), at(3, 4, Append, 8), at(5, 6, ReadLog, 0, holds(8, 7)))},
	{"a log forks", Current, calls(at(1, 9, Append, 7), at(1, 9, Append, 8), at(3, 4, ReadLog, 0, holds(7)), at(3, 4, ReadLog, 0, holds(8)))},
	{"a log shrinks", Current, calls(at(1, 9, Append, 7), at(3, 4, ReadLog, 0, holds(7)), at(5, 6, ReadLog, 0))},
	{"a refused append shows", Refusal, calls(at(101, 102, Append, 7, erofs), at(103, 104, ReadLog, 0, holds(7))).in(refusals)},

	{"two holders of a lock", Exclusion, calls(at(1, 5, Count, 1), at(2, 4, Count, 1))},
	{"a count goes back", Exclusion, calls(at(1, 2, Count, 2), at(3, 4, Count, 1))},

	{"an error with no fault", Available, calls(at(1, 2, Save, 7, erofs)).in(refusals)},
	{"an fsync reports another's dropped append", sound, calls(at(101, 102, Append, 7, enospc), at(1100, 1101, Append, 8, eio, since(90))).in(full)},
	{"it has had an fsync since", Available, calls(at(101, 102, Append, 7, enospc), at(200, 201, Append, 8, eio, since(103))).in(full)},
	{"it was opened since", Available, calls(at(101, 102, Append, 7, enospc), at(200, 201, Append, 8, eio)).in(full)},
	{"the other had written nothing", Available, calls(at(101, 102, Append, 7, enospc, func(c *Call) { c.Unopened = true }), at(200, 201, Append, 8, eio, since(90))).in(full)},
	{"another client dropped it", Available, calls(at(101, 102, Append, 7, enospc, rival), at(200, 201, Append, 8, eio, since(90))).in(full)},
	{"two appends fail for no cause", Available, calls(at(101, 102, Append, 7, eio), at(101, 102, Append, 8, eio)).in(full)},
	{"a sleeper loses its lock", sound, calls(at(101, 700, Count, 1, eio)).in(sleeps("c"))},
	{"a sleeper loses its lock too soon", Available, calls(at(101, 500, Count, 1, eio)).in(sleeps("c"))},
	{"another loses its lock", Available, calls(at(101, 700, Count, 1, eio)).in(sleeps("d"))},
	{"a sleeper fails with no lock", Available, calls(at(101, 700, Save, 7, eio)).in(sleeps("c"))},
	{"an error in a pause", Available, calls(at(101, 102, Save, 7, eio)).in(singleSite)},
	{"an error at the site that goes on", Available, calls(at(101, 102, Save, 7, eio)).in(faults.Allowance{Refusals: true, Spared: "north"})},
	{"a read fails where only writes may", Available, calls(at(101, 102, Read, 0, eio)).in(refusals)},
	{"an error that is never allowed", Available, calls(at(101, 102, Save, 7, fails("ESTALE"))).in(faults.Anything)},
	{"an audit fails", Available, calls(at(101, 102, Read, 0, eio, audited)).in(faults.Anything)},
	{"a call hangs", Available, calls(at(1, 100_000, Save, 7))},

	{"one site writes in a cut", sound, calls(at(1, 2, Save, 7), at(3, 20, Save, 8, south)).with(faults.Window{End: ms(10), Split: true})},
	{"both sites write in a cut", OneWriter, calls(at(1, 2, Save, 7), at(3, 4, Save, 8, south)).with(faults.Window{End: ms(10), Split: true})},
	{"a create under a hold, as a fault begins", sound, calls(at(1, 2, Empty, 0, unique)).with(faults.Window{End: ms(10), ReadOnly: true})},
	{"such a create of a name that others use", sound, calls(at(1, 2, Empty, 0)).with(faults.Window{End: ms(10), ReadOnly: true})},
	{"a truncation, as a fault begins", Durable, calls(at(1, 2, Save, 7), at(4, 5, Empty, 0)).with(faults.Window{Start: ms(3), End: ms(10), ReadOnly: true})},
	{"a create once every lease is over", Durable, calls(at(1700, 1701, Empty, 0, unique)).with(faults.Window{End: ms(2000), ReadOnly: true})},
	{"the close of a create under a hold", Durable, calls(at(1, 2, Empty, 0, unique), at(3, 4, Save, 7, unique)).with(faults.Window{End: ms(10), ReadOnly: true})},
	{"a save with too few machines", Durable, calls(at(1, 2, Save, 7)).with(faults.Window{End: ms(10), ReadOnly: true})},
	{"a quiet single-site save", Marked, calls(at(101, 102, Mark, 0, marked("north"))).in(aPause)},
	{"a mark leaves out a store that has restarted", sound, calls(at(101, 109, Mark, 0, marked("north"))).in(aPause).restarting("south", 103, 105)},
	{"the store restarted at the other site", Marked, calls(at(101, 109, Mark, 0, marked("north"))).in(aPause).restarting("north", 103, 105)},
	{"the store stopped before the save", Marked, calls(at(101, 109, Mark, 0, marked("north"))).in(aPause).restarting("south", 100, 105)},
	{"the store started after the mark", Marked, calls(at(101, 109, Mark, 0, marked("north"))).in(aPause).restarting("south", 103, 110)},
	{"a mark names a dead site", Marked, calls(at(1, 2, Mark, 0, marked("north", "south"))).with(faults.Window{End: ms(10), Down: "south"})},
	{"a save skips a site that is up", Marked, calls(at(101, 102, Mark, 0, marked("north"))).in(singleSite).with(faults.Window{End: ms(200), BothSites: true})},
	{"no recovery", Recovers, &History{Failures: []string{"waited"}}},
}

func TestTheJudgeNamesTheBrokenPromise(t *testing.T) {
	for _, test := range histories {
		t.Run(test.name, func(t *testing.T) {
			found := Judge(test.history, 0).Violations
			wrong := slices.ContainsFunc(found, func(v Violation) bool { return v.Promise != test.breaks })
			if wrong || len(found) == 0 && test.breaks != sound {
				t.Errorf("found %v, want %q", found, test.breaks)
			}
		})
	}
}

func TestSkewExcusesOnlyWhatItCanExplain(t *testing.T) {
	h := calls(at(1, 2, Save, 7), at(22, 23, Read, 0, south))
	if found := Judge(h, 30*time.Millisecond).Violations; len(found) > 0 {
		t.Errorf("within the skew: %v", found)
	}
	if found := Judge(h, 10*time.Millisecond).Violations; len(found) == 0 {
		t.Error("an old answer beyond the skew passed")
	}
}

func TestAnyDamageToASaveIsSeen(t *testing.T) {
	whole := contents(7, 1000)
	if value, torn := identify(whole); value != 7 || torn != "" {
		t.Fatal(value, torn)
	}
	for name, data := range map[string][]byte{
		"short": whole[:999], "long": append(slices.Clone(whole), 0), "stub": whole[:3], "zeros": make([]byte, 1000),
		"mixed": slices.Concat(whole[:500], contents(8, 1000)[500:]),
	} {
		if _, torn := identify(data); torn == "" {
			t.Errorf("%s bytes passed", name)
		}
	}
}

func TestASaveThatOutlivesItsRecorderMayHappen(t *testing.T) {
	var record bytes.Buffer
	r := NewRecorder(&record)
	r.Eager = true
	done, cutShort := &Call{Op: Save, Path: "f", Value: 7}, &Call{Op: Save, Path: "f", Value: 8}
	r.begin(done)
	done.End = r.now()
	r.add(entry{Call: done})
	r.begin(cutShort)
	for value, sound := range map[uint64]bool{7: true, 8: true, 9: false} {
		var h History
		if err := h.Read(bytes.NewReader(record.Bytes())); err != nil || len(h.Calls) != 2 {
			t.Fatal(h.Calls, err)
		}
		h.Calls = append(h.Calls, &Call{Op: Read, Path: "f", Value: value, Start: r.now() + 1, End: r.now() + 2})
		if found := Judge(&h, 0).Violations; sound != (len(found) == 0) {
			t.Errorf("a read of %d gave %v", value, found)
		}
	}
}

func TestAFlaggedNotFoundIsRecordedAsOne(t *testing.T) {
	for want, err := range map[string]error{"ENOENT": errors.Join(syscall.ENOENT, client.ErrStale), "EIO": client.ErrStale} {
		if got := errnoOf(err); got != want {
			t.Errorf("%v is recorded as %s", err, got)
		}
	}
}

func FuzzRecords(f *testing.F) {
	for _, test := range histories {
		var record bytes.Buffer
		r := NewRecorder(&record)
		for _, c := range test.history.Calls {
			r.add(entry{Call: c})
		}
		r.Flush()
		var again History
		if err := again.Read(bytes.NewReader(record.Bytes())); err != nil || len(again.Calls) != len(test.history.Calls) {
			f.Fatal(test.name, err)
		}
		f.Add(record.String())
	}
	f.Fuzz(func(_ *testing.T, record string) {
		if h := new(History); h.Read(strings.NewReader(record)) == nil {
			Judge(h, 0)
		}
	})
}
