// Package judged inflicts faults on a grid under load, and has the checker judge every call.
// It is apart from gridtest because test/oracle must share no code with that checker.
package judged

import (
	"io"
	"testing"

	"github.com/twinfs/twinfs/internal/testing/check"
	"github.com/twinfs/twinfs/internal/testing/faults"
	"github.com/twinfs/twinfs/test/gridtest"
)

// Survives inflicts faults on a grid under load, through real mounts, and judges
// every call. internal/testing/faults says what each fault must lead to.
func Survives(t *testing.T, names ...string) {
	t.Helper()
	chosen, err := faults.Named(names...)
	if err != nil {
		t.Fatal(err)
	}
	SurvivesWith(t, 3, chosen)
}

func SurvivesWith(t *testing.T, workers int, chosen []faults.Fault) {
	t.Helper()
	flags := []string{"--set=grace=10s"}
	if faults.NeedCentre(chosen) {
		flags = append(flags, "--centres=1")
	}
	if faults.NeedRelays(chosen) {
		flags = append(flags, "--relays=2")
	}
	UnderFaults(t, gridtest.Start(t, flags...), workers, chosen)
}

func UnderFaults(t *testing.T, g *gridtest.Grid, workers int, chosen []faults.Fault) {
	t.Helper()
	recorder := check.NewRecorder(io.Discard)
	if err := check.RunLab(t.Context(), g.Dir, check.Options{Seed: 1, Workers: workers, Faults: chosen, Out: t.Output()}, recorder); err != nil {
		t.Fatal(err)
	}
	history, _ := recorder.Flush()
	verdict := check.Judge(history, 0)
	if verdict.WriteText(t.Output()); len(verdict.Violations) > 0 {
		t.Fail()
	}
}

// Row is Survives for a long test.
func Row(t *testing.T, names ...string) {
	t.Helper()
	gridtest.Long(t)
	t.Parallel()
	Survives(t, names...)
}
