package stages

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

const (
	// Path is where a mount serves its Report, on its metrics address.
	Path = "/saves"

	maxReport = 1 << 20
)

// A Report is the saves of one mount or of several.
type Report struct {
	Stages  [Count]string   `json:"stages"`  // the order of every list of times
	Bands   [bandCount]Band `json:"bands"`   // since the mount began, quickest first
	Slowest []Save          `json:"slowest"` // of the last minute or two in which there were any
}

// Fetch adds up the reports of the mounts at some metrics addresses.
func Fetch(ctx context.Context, addresses []string) (*Report, error) {
	all := &Report{Stages: names}
	for _, address := range addresses {
		one, err := fetchOne(ctx, "http://"+strings.TrimPrefix(address, "http://")+Path)
		if err != nil {
			return nil, fmt.Errorf("cannot read the saves of %s: %w", address, err)
		}
		for i := range one.Slowest {
			one.Slowest[i].Mount = address
		}
		all.Add(one)
	}
	return all, nil
}

// Add counts another mount's saves too.
func (r *Report) Add(other *Report) {
	for i, band := range other.Bands {
		r.Bands[i].add(band, 1)
	}
	r.Slowest = slowest(slices.Concat(r.Slowest, other.Slowest))
}

func fetchOne(ctx context.Context, url string) (*Report, error) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s; only a running mount has them", resp.Status)
	}
	r := new(Report)
	return r, json.NewDecoder(io.LimitReader(resp.Body, maxReport)).Decode(r)
}

// Subtract leaves in the report only what has happened since an earlier one.
func (r *Report) Subtract(earlier *Report) {
	for i, band := range earlier.Bands {
		r.Bands[i].add(band, -1)
	}
	r.Slowest = slices.DeleteFunc(r.Slowest, func(s Save) bool {
		return slices.ContainsFunc(earlier.Slowest, func(old Save) bool { return old.Ended.Equal(s.Ended) })
	})
}

// Saves returns how many there have been.
func (r *Report) Saves() (n int64) {
	for _, band := range r.Bands {
		n += band.Saves
	}
	return n
}

// At returns the mean times of the saves that took about as long as the given quantile.
func (r *Report) At(quantile float64) (mean Times) {
	quicker := int64(math.Ceil(quantile*float64(r.Saves()))) - 1
	for _, band := range r.Bands {
		quicker -= band.Saves
		if quicker < 0 && band.Saves > 0 {
			for s, took := range band.Times {
				mean[s] = took / time.Duration(band.Saves)
			}
			break
		}
	}
	return mean
}

// WriteTable writes the usual quantiles, and at most the given number of the slowest saves.
func (r *Report) WriteTable(out io.Writer, saves int) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintf(w, "ms\ttotal\t%s\t\n", strings.Join(names[:], "\t"))
	row := func(label string, t Times, note string) {
		fmt.Fprintf(w, "%s\t%.1f\t", label, t.Total().Seconds()*1000)
		for _, took := range t {
			fmt.Fprintf(w, "%.1f\t", took.Seconds()*1000)
		}
		fmt.Fprintln(w, note)
	}
	row("p50", r.At(0.5), "")
	row("p99", r.At(0.99), "")
	row("p99.9", r.At(0.999), "")
	for _, s := range r.Slowest[:min(len(r.Slowest), saves)] {
		row("slowest, "+s.Ended.Format(time.TimeOnly), s.Times, s.describe())
	}
	return w.Flush()
}

func (s Save) describe() string {
	text := fmt.Sprintf("  inode %d at %s, %d bytes", s.Ino, s.Mount, s.Size)
	if s.Size >= 1<<20 { // for a smaller file, the rate says nothing about the link
		text += fmt.Sprintf(", %.0f Mbit/s", float64(s.Size)*8e-6/s.Times.Total().Seconds())
	}
	return text
}
