package job

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/testing/bench"
)

const start = 1000.0

func near(t *testing.T, what string, got, want float64) {
	t.Helper()
	if !(math.Abs(got-want) <= 0.006*want+1e-9) {
		t.Errorf("%s is %v, and should be %v", what, got, want)
	}
}

// inTurn is a member that saved files of 1 MB one after another, which took these many seconds.
func inTurn(rank, ranks int, took ...float64) Part {
	p := Part{Phase: "p", Rank: rank, Ranks: ranks, Machine: fmt.Sprint("m", rank), Workers: 1, Start: start, Waits: map[string]float64{}}
	var calls []bench.Call
	at := time.Unix(start, 0)
	for _, s := range took {
		calls = append(calls, bench.Call{Began: at, Took: time.Duration(s * float64(time.Second)), Bytes: 1e6})
		at = at.Add(calls[len(calls)-1].Took)
	}
	p.count(calls)
	return p
}

func TestHalfNinetyAndLast(t *testing.T) {
	for ranks, want := range map[int][3]float64{1: {1, 1, 1}, 4: {2, 4, 4}, 10: {5, 9, 10}, 24: {12, 22, 24}} {
		var r Results
		for rank := range ranks {
			r.Parts = append(r.Parts, inTurn(rank, ranks, float64(ranks-rank)))
		}
		row := r.Tabulate()[0]
		if got := [3]float64{row.Half, row.Most, row.Last}; got != want || row.Files != ranks || row.Bytes != int64(ranks)*1e6 {
			t.Errorf("%d ranks finished at %v, with %d files and %d bytes; want %v", ranks, got, row.Files, row.Bytes, want)
		}
	}
}

func TestPercentilesAreOfAllFilesTogether(t *testing.T) {
	r := Results{Parts: []Part{inTurn(0, 2, slices.Repeat([]float64{0.01}, 97)...), inTurn(1, 2, 0.2, 0.35, 3)}}
	row := r.Tabulate()[0]
	near(t, "p50", row.P50, 10)
	near(t, "p99", row.P99, 350)
	near(t, "the longest", row.Longest, 3000)
	near(t, "the standstill", row.Standstill, 2.5) // from the tick of 0.97 s to that of 3.55
	if want := []int{99, 0, 0, 1}; !slices.Equal(row.BySecond, want) {
		t.Errorf("files by second are %v, and should be %v", row.BySecond, want)
	}
}

func TestWhatNoStageExplainsIsOutside(t *testing.T) {
	p := Part{Start: start, Waits: map[string]float64{"store": 3}}
	at := time.Unix(start, 0)
	p.count([]bench.Call{{Began: at, Took: 3 * time.Second}, {Began: at, Took: time.Second, Bytes: 7, Err: errors.New("no")}})
	if got, want := meanWaits([]Part{p}), []Wait{{"store", 1500}, {unexplained, 500}}; !slices.Equal(got, want) || p.Files != 1 || p.Failed != 1 || p.Bytes != 0 {
		t.Errorf("the waits are %v, of %+v", got, p)
	}
}

func TestTheLimitIsTheGreatestBound(t *testing.T) {
	save := Part{Files: 101, Bytes: 1e9, Workers: 10}
	read, paused, paced := save, save, save
	read.Reads, paused.Pause, paced.Rate = "p", 1, 5
	trip := Probe{Machine: "a", RoundTrip: 0.01}
	network := []Probe{trip, {Machine: "a", Network: 1e8}, {Machine: "a", Network: 3e8}, {Machine: "b", Network: 2e8}}
	disks := append(slices.Clone(network), Probe{Machine: "s1", Disk: 1e8}, Probe{Machine: "s2", Disk: 1e8})
	for name, c := range map[string]struct {
		part   Part
		probes []Probe
		want   float64
		says   string
	}{
		"nothing":            {save, nil, 0, "nothing was probed"},
		"trips of saves":     {save, []Probe{trip}, 11 * 0.015, "11 files in turn"},
		"trips of reads":     {read, []Probe{trip}, 0.01, "one round trip"},
		"a pause":            {paused, []Probe{trip}, 11 * 1.015, "a pause of 1 s"},
		"a rate":             {paced, network, 20.015, "falls due"},
		"two copies":         {save, network, 8, "500 MB/s that plain TCP"},
		"one copy":           {read, network, 4, "500 MB/s that plain TCP"},
		"slower disks":       {save, disks, 20, "200 MB/s that the disks"},
		"reads need no disk": {read, disks, 4, "plain TCP"},
	} {
		got, counted := hardwareOf(c.probes).limit([]Part{c.part, c.part})
		if near(t, name, got, c.want); !strings.Contains(counted, c.says) {
			t.Errorf("%s was counted as %q", name, counted)
		}
	}
}

// steady is a machine of ten cores whose counters grow by so much in each of ten seconds.
func steady(machine string, by Sample) (samples []Sample) {
	for i := range 11 {
		n := float64(i)
		samples = append(samples, Sample{
			Machine: machine, At: start + n, Cores: 10, Busy: n * by.Busy, Interrupts: n * by.Interrupts, Tunnel: n * by.Tunnel,
			ForDisk: n * by.ForDisk, Idle: n * by.Idle, Stolen: n * by.Stolen, DiskBusy: n * by.DiskBusy, Sent: n * by.Sent,
		})
	}
	return samples
}

func TestSharesCoverOnlyTheirSpan(t *testing.T) {
	samples := steady("m", Sample{Busy: 5, Interrupts: 1, Tunnel: 2, ForDisk: 1, Idle: 3, Stolen: 1, DiskBusy: 0.5, Sent: 100})
	samples[10].Stolen += 1000 // after the span
	for i := 3; i < len(samples); i++ {
		samples[i].Sent += 400 // in the third second, of which the span has half
	}
	u := useOf(samples, start+0.5, start+2.5)
	for what, pair := range map[string][2]float64{
		"computing": {u.Computing, 0.3}, "sending": {u.Sending, 0.2}, "on disk": {u.OnDisk, 0.1}, "waiting": {u.Waiting, 0.3},
		"stolen": {u.Stolen, 0.1}, "the disk": {u.DiskBusy, 0.5}, "sent": {u.Sent, 200},
	} {
		near(t, what, pair[0], pair[1])
	}
	if u := useOf(samples, start+20, start+30); u != (MachineUse{}) {
		t.Errorf("a span that was not watched has %+v", u)
	}
}

func TestSharesEndAtTheNinetyPercent(t *testing.T) {
	r := Results{Samples: steady("m0", Sample{Busy: 10})}
	for i := 3; i < len(r.Samples); i++ {
		r.Samples[i].Busy, r.Samples[i].Idle = 20, float64(10*(i-2))
	}
	for rank := range 9 {
		r.Parts = append(r.Parts, inTurn(rank, 10, 2))
	}
	r.Parts = append(r.Parts, inTurn(9, 10, 10))
	near(t, "computing", r.Tabulate()[0].Machines[0].Computing, 1)
}

func TestAServerThatRestartsAndBecomesThePrimary(t *testing.T) {
	samples := steady("m0", Sample{Idle: 10})
	for i, busy := range map[int]float64{0: 50, 1: 52, 3: 1, 4: 3, 5: 0.5, 6: 2.5} { // down at 2, and restarted again before 5
		samples[i].Processes = map[string]Process{"meta2": {Role: "meta", Busy: busy, Primary: i >= 4}}
	}
	row := (&Results{Samples: samples, Parts: []Part{inTurn(0, 1, 8)}, Faults: []Fault{{start + 1.5, "killed"}, {start + 9, "later"}}}).Tabulate()[0]
	if want := []ProcessUse{{Name: "meta2", Role: rolePrimary, Cores: 2}}; !slices.Equal(row.Processes, want) {
		t.Errorf("the processes are %+v", row.Processes)
	}
	if want := []Fault{{1.5, "killed"}, {4, "meta2 had become the primary"}}; !slices.Equal(row.Faults, want) {
		t.Errorf("the faults are %+v", row.Faults)
	}
}

func TestWhyTheLastWasLast(t *testing.T) {
	waited := inTurn(2, 3, 2, 2)
	waited.Waits = map[string]float64{"store": 3, unexplained: 1}
	for want, r := range map[string]Results{
		"no tail: rank 2":                {Parts: []Part{inTurn(2, 3, 1, 1.05)}},
		"m2: more work (4 files":         {Parts: []Part{inTurn(2, 3, 1, 1, 1, 1)}},
		"m2: a slower machine (50%":      {Parts: []Part{waited}, Samples: steady("m2", Sample{Busy: 5, Stolen: 5})},
		"m2: a fault":                    {Parts: []Part{inTurn(2, 3, 1, 6)}, Faults: []Fault{{start + 1, "cut"}}},
		"m2: waiting for others (store:": {Parts: []Part{waited}},
	} {
		r.Parts = append(r.Parts, inTurn(0, 3, 1, 1), inTurn(1, 3, 1, 1))
		if got := r.Tabulate()[0].WhyLast; !strings.Contains(got, want) {
			t.Errorf("got %q, and want %q", got, want)
		}
	}
}

func TestTheVerdict(t *testing.T) {
	reading := func(rank int, took ...float64) Part {
		p := inTurn(rank, 2, took...)
		p.Phase, p.Reads, p.ReadsRank = "r", "p", 1-rank
		return p
	}
	saves, wrong := []Part{inTurn(0, 2, 1), inTurn(1, 2, 1, 1)}, reading(1)
	wrong.Failed, wrong.Errors = 1, []string{"f0 differs"}
	for name, c := range map[string]struct {
		parts  []Part
		unread []string
		fault  string
	}{
		"all is well":       {append(saves, reading(0, 1, 1), reading(1, 1)), nil, ""},
		"nothing was read":  {saves, []string{"p"}, ""},
		"no results":        {nil, nil, "no results"},
		"a wrong file":      {append(saves, reading(0, 1, 1), wrong), nil, "f0 differs"},
		"a shortened list":  {append(saves, reading(0, 1), reading(1, 1)), nil, "read back 1 files, but 2 were saved"},
		"a reader has died": {append(saves, reading(1, 1)), []string{"p"}, "r has 1 results"},
		"a rank twice":      {[]Part{saves[0], saves[0]}, []string{"p"}, "from 1 ranks"},
	} {
		unread, err := (&Results{Parts: c.parts}).Verdict()
		if !slices.Equal(unread, c.unread) || (err == nil) != (c.fault == "") || !strings.Contains(fmt.Sprint(err), c.fault) {
			t.Errorf("%s: %v was not read, and the error is %v", name, unread, err)
		}
	}
}
