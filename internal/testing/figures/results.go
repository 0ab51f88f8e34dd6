package figures

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/twinfs/twinfs/internal/base/human"
)

// A Figure is one number from one run.
type Figure struct {
	Case  string // what was done
	Name  string // what was measured, with its unit
	Value float64
}

// Results is a folder with a CSV file for each experiment.
type Results string

// A row is a line of such a file. Its build is a commit of twinfs, or names another system.
type row struct {
	build string
	run   int
	Figure
}

var header = []string{"build", "run", "case", "figure", "value"}

func (r Results) path(e Experiment, suffix string) string {
	return filepath.Join(string(r), e.Name+suffix)
}

func (r Results) read(e Experiment) (rows []row, err error) {
	text, err := os.ReadFile(r.path(e, ".csv"))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	lines, err := csv.NewReader(bytes.NewReader(text)).ReadAll()
	if err != nil || len(lines) == 0 || !slices.Equal(lines[0], header) {
		return nil, fmt.Errorf("%s: %w", r.path(e, ".csv"), cmp.Or(err, fmt.Errorf("its columns must be %v", header)))
	}
	for i, line := range lines[1:] {
		run, runErr := strconv.Atoi(line[1])
		value, valueErr := strconv.ParseFloat(line[4], 64)
		if err := cmp.Or(runErr, valueErr); err != nil {
			return nil, fmt.Errorf("%s, line %d: %w", r.path(e, ".csv"), i+2, err)
		}
		rows = append(rows, row{line[0], run, Figure{line[2], line[3], value}})
	}
	return rows, nil
}

// Add records one more run of a build. It keeps every earlier run.
func (r Results) Add(e Experiment, build string, figures []Figure) error {
	rows, err := r.read(e)
	if err != nil {
		return err
	}
	run := 1
	for _, earlier := range rows {
		if earlier.build == build {
			run = max(run, earlier.run+1)
		}
	}
	for _, f := range figures {
		rows = append(rows, row{build, run, f})
	}
	lines := [][]string{header}
	for _, w := range rows {
		lines = append(lines, []string{w.build, strconv.Itoa(w.run), w.Case, w.Name, strconv.FormatFloat(w.Value, 'f', -1, 64)})
	}
	var text bytes.Buffer
	if err := csv.NewWriter(&text).WriteAll(lines); err != nil {
		return err
	}
	return os.WriteFile(r.path(e, ".csv"), text.Bytes(), 0o644)
}

// A table is an experiment's runs, gathered by build, case and figure.
type table struct {
	builds, cases, figures []string
	runs                   map[cell][]float64
}

type cell struct{ build, which, figure string }

func tabulate(rows []row) table {
	t := table{runs: map[cell][]float64{}}
	for _, w := range rows {
		t.builds = including(t.builds, w.build)
		c := cell{w.build, w.Case, w.Name}
		t.runs[c] = append(t.runs[c], w.Value)
	}
	for _, build := range slices.Backward(t.builds) { // the newest has the experiment's present order
		for _, w := range rows {
			if w.build == build {
				t.cases, t.figures = including(t.cases, w.Case), including(t.figures, w.Name)
			}
		}
	}
	return t
}

func including(list []string, item string) []string {
	if slices.Contains(list, item) {
		return list
	}
	return append(list, item)
}

// A spread sums up the runs of one figure.
type spread struct{ least, median, most float64 }

func spreadOf(values []float64) spread {
	sorted, n := slices.Sorted(slices.Values(values)), len(values)
	if n == 0 {
		return spread{}
	}
	return spread{sorted[0], (sorted[(n-1)/2] + sorted[n/2]) / 2, sorted[n-1]}
}

func (s spread) String() string {
	least, most := number(s.least), number(s.most)
	if least == most {
		return least
	}
	return fmt.Sprintf("%s (%s–%s)", number(s.median), least, most)
}

// number gives three significant digits, or all of a larger whole number.
func number(v float64) string {
	if math.Abs(v) >= 100 {
		return human.Number(int(math.Round(v)))
	}
	return strconv.FormatFloat(v, 'g', 3, 64)
}

func (t table) markdown() string {
	var b strings.Builder
	fmt.Fprintf(&b, "| case | figure | %s |\n|---|---|%s\n", strings.Join(t.builds, " | "), strings.Repeat("--:|", len(t.builds)))
	for _, which := range t.cases {
		for _, figure := range t.figures {
			cells := make([]string, len(t.builds))
			for i, build := range t.builds {
				if runs := t.runs[cell{build, which, figure}]; len(runs) > 0 {
					cells[i] = spreadOf(runs).String()
				}
			}
			if strings.Join(cells, "") != "" {
				fmt.Fprintf(&b, "| %s | %s | %s |\n", which, figure, strings.Join(cells, " | "))
			}
		}
	}
	return b.String()
}

// SummaryName is the file in which Draw puts the tables.
const SummaryName = "summary.md"

// Summary returns the tables of every experiment that has results, in Markdown.
func (r Results) Summary() (string, error) {
	summary := "# All results\n\n`twinfs-test figures --runs 0` makes this page from the CSV files beside it. Each column is a commit of twinfs,\n" +
		"or another system. A cell is the median of the runs, with the least and the most if they differ.\n"
	for _, e := range Experiments {
		rows, err := r.read(e)
		if err != nil {
			return "", err
		}
		if len(rows) > 0 {
			summary += fmt.Sprintf("\n## %s\n\n%s [Every run](%[1]s.csv).\n\n%[3]s", e.Name, e.About, tabulate(rows).markdown())
		}
	}
	return summary, nil
}

// Draw writes the summary and the plots.
func (r Results) Draw() error {
	for _, e := range Experiments {
		rows, err := r.read(e)
		if err == nil && len(rows) > 0 && e.plot != nil {
			err = e.plot.save(tabulate(rows), r.path(e, ".svg"))
		}
		if err != nil {
			return err
		}
	}
	summary, err := r.Summary()
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(string(r), SummaryName), []byte(summary), 0o644)
}
