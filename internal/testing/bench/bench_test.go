package bench

import (
	"bytes"
	"compress/flate"
	"errors"
	"os"
	"strings"
	"testing"
	"time"
)

func small(t *testing.T, workload string) Options {
	dir := []string{t.TempDir()}
	return Options{
		Workload: workload, On: dir, From: dir, Files: 40, Size: 20000, Census: true,
		Dirs: 4, Zipf: true, Workers: 3, Limit: time.Minute, Seed: 7,
	}
}

func TestEveryWorkloadRunsOnALocalDisk(t *testing.T) {
	for workload, kind := range map[string]string{"save": "save", "reread": "again", "mix": "close", "append": "append"} {
		t.Run(workload, func(t *testing.T) {
			o := small(t, workload)
			if workload == "mix" {
				o.Limit = 300 * time.Millisecond
			}
			result, err := Run(t.Context(), o)
			if err != nil {
				t.Fatal(err)
			}
			var table strings.Builder
			if err := result.WriteTable(&table); err != nil || !strings.Contains(table.String(), kind) {
				t.Errorf("the table lacks %q (%v):\n%s", kind, err, &table)
			}
		})
	}
}

func TestAFixedRateOffersOnlyWhatFallsDueWithinTheLimit(t *testing.T) {
	o := small(t, "save")
	o.Rate, o.Limit = 100, 100*time.Millisecond
	result, err := Run(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	saved, checked := result.Phases[0].Count, result.Phases[1].Count
	if saved+result.NotStarted != 10 || checked != saved {
		t.Errorf("saved %d, left %d and checked %d of 10 files", saved, result.NotStarted, checked)
	}
}

func TestWrongAnswersAreCaught(t *testing.T) {
	o := small(t, "save")
	o.Census = false
	w, path := newWorker(&o, 0), o.On[0]+"/file"
	right := o.generate(make([]byte, o.Size+17), 5, 0, o.Size+1)
	flipped := bytes.Clone(right[:o.Size])
	flipped[o.Size-1] ^= 1
	for name, contents := range map[string][]byte{
		"empty": nil, "short": right[:o.Size-1], "long": right, "one bit": flipped,
		"another file": o.generate(make([]byte, o.Size+16), 6, 0, o.Size),
	} {
		if err := os.WriteFile(path, contents, 0o644); err != nil {
			t.Fatal(err)
		}
		if err := w.check(path, 5, o.Size); !errors.Is(err, ErrWrongAnswer) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestContentsDoNotCompress(t *testing.T) {
	const size = 1 << 16
	var packed bytes.Buffer
	w, _ := flate.NewWriter(&packed, flate.BestCompression)
	w.Write(new(Options).generate(make([]byte, size+16), 0, 0, size))
	w.Close()
	if packed.Len() < size {
		t.Errorf("%d bytes shrank to %d", size, packed.Len())
	}
}

func TestTrafficIsUneven(t *testing.T) {
	const files = 10000
	o := Options{Size: 64 << 10, Census: true, Dirs: 64, Zipf: true, Seed: 1}
	var tiny, inFirst int
	for n := range files {
		if o.sizeOf(n) <= 4<<10 {
			tiny++
		}
		if o.dirOf(n) == 0 {
			inFirst++
		}
	}
	// The census has 25 files up to 4 KiB for every 57 up to 64 KiB, and Zipf's law
	// gives the first of 64 ranks ln 2 / ln 65 of the draws.
	if tiny < 4200 || tiny > 4600 || inFirst < 1500 || inFirst > 1800 {
		t.Errorf("of %d files, %d are tiny and %d are in the first directory", files, tiny, inFirst)
	}
}

func TestASoakReportsEveryRoundAndLeavesNothing(t *testing.T) {
	o := small(t, "")
	o.Rate, o.Limit = 200, 50*time.Millisecond
	calls := map[string]int{}
	err := Soak(t.Context(), o, 3*o.Limit, func(r Round) error {
		for kind, latency := range r.Latencies {
			calls[kind] += latency.Count
		}
		return nil
	})
	if err != nil || calls["save"] != 30 || calls["read"] != 30 || calls["remove"] != 30 {
		t.Errorf("three rounds of 10 files made the calls %v: %v", calls, err)
	}
	if left, err := os.ReadDir(o.On[0]); err != nil || len(left) > 0 {
		t.Errorf("it left %v: %v", left, err)
	}
}

func TestASoakEndsWhenAFileCannotBeReadBack(t *testing.T) {
	o := small(t, "")
	o.Rate, o.Limit, o.From = 200, 50*time.Millisecond, []string{t.TempDir()}
	if err := Soak(t.Context(), o, time.Hour, func(Round) error { return nil }); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("got %v", err)
	}
}
