package figures

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestRunsAddUpToMediansRangesAndPlots(t *testing.T) {
	results := Results(t.TempDir())
	bars, lines := Experiments[0], Experiments[1]
	for _, value := range []float64{30, 1200, 12.34} {
		for _, add := range []error{
			results.Add(bars, "abc1234", []Figure{{"mkdir: centre", "p50, ms", value}}),
			results.Add(lines, "abc1234", []Figure{{"2000 a second", "p99, ms", value}}),
		} {
			if add != nil {
				t.Fatal(add)
			}
		}
	}
	if err := results.Draw(); err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string]string{
		SummaryName:         "| mkdir: centre | p50, ms | 30 (12.3–1,200) |",
		lines.Name + ".csv": `abc1234,3,2000 a second,"p99, ms",12.34`,
		bars.Name + ".svg":  "mkdir",
		lines.Name + ".svg": "abc1234",
	} {
		if text, err := os.ReadFile(filepath.Join(string(results), name)); !strings.Contains(string(text), want) {
			t.Errorf("%s lacks %q (%v):\n%s", name, want, err, text)
		}
	}
}

func TestThePublishedSummaryIsCurrent(t *testing.T) {
	const published = "../../../docs/results"
	want, err := Results(published).Summary()
	if err != nil {
		t.Fatal(err)
	}
	if got, err := os.ReadFile(filepath.Join(published, SummaryName)); string(got) != want {
		t.Errorf("docs/results/%s does not match the data (%v); run `go run ./cmd/twinfs-test figures --runs 0 --out docs/results`", SummaryName, err)
	}
}
