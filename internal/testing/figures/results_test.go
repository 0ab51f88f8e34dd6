package figures

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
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

const published = "../../../journal/results"

func isExperiment(name string) bool {
	return slices.ContainsFunc(Experiments, func(e Experiment) bool { return e.Name == name })
}

// Files with "machines" in their names are of grids that span machines, for which journal/171-runs-at-scale-up-to-0.2.0.md gives the commands.
func TestAnExperimentMakesEveryPublishedFile(t *testing.T) {
	files, err := os.ReadDir(published)
	if err != nil {
		t.Fatal(err)
	}
	for _, file := range files {
		name := strings.TrimSuffix(file.Name(), filepath.Ext(file.Name()))
		if !isExperiment(name) && file.Name() != SummaryName && !strings.Contains(name, "machines") {
			t.Errorf("no experiment makes journal/results/%s", file.Name())
		}
	}
}

func TestDocumentsNameOnlyExperimentsThatExist(t *testing.T) {
	documents, _ := filepath.Glob("../../../docs/*.md")
	command := regexp.MustCompile(`twinfs-test figures((?: [a-z][a-z-]*)+)`)
	for _, path := range documents {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		for _, found := range command.FindAllSubmatch(text, -1) {
			for name := range strings.FieldsSeq(string(found[1])) {
				if !isExperiment(name) {
					t.Errorf("%s names %q, which is no experiment", filepath.Base(path), name)
				}
			}
		}
	}
}

func TestThePublishedSummaryIsCurrent(t *testing.T) {
	want, err := Results(published).Summary()
	if err != nil {
		t.Fatal(err)
	}
	if got, err := os.ReadFile(filepath.Join(published, SummaryName)); string(got) != want {
		t.Errorf("journal/results/%s does not match the data (%v); run `go run ./cmd/twinfs-test figures --runs 0 --out journal/results`", SummaryName, err)
	}
}

func TestABenchmarksReportBecomesFigures(t *testing.T) {
	got := benchmarkFigures("goos: linux\nBenchmarkCatchUp/index/200000-32 \t 1\t 9 ns/op\t 1.5 two-site-s\n--- BENCH: BenchmarkCatchUp\nPASS\n")
	if want := []Figure{{"CatchUp/index/200000", "two-site-s", 1.5}}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestGivenMountsMustShareAFolder(t *testing.T) {
	one, another := t.TempDir(), t.TempDir()
	for other, shared := range map[string]bool{one: true, another: false} {
		run := &trial{Rig: &Rig{Given: &Given{PrimarySite: []string{one}, OtherSite: []string{other}}}, ctx: t.Context()}
		ran := false
		run.onMounts(func(m mounts) { ran = len(m.among(places)) == 2 })
		if left, _ := os.ReadDir(one); ran != shared || (run.err == nil) != shared || len(left) > 0 {
			t.Errorf("shared: %v; ran: %v, with the error %v, and left %v", shared, ran, run.err, left)
		}
	}
}
