package bench

import (
	"context"
	"fmt"
	"io"
	"math"
	"sync"
	"text/tabwriter"
	"time"
)

const readEvery = 250 * time.Millisecond

// A Reading is what can be seen of a grid from outside its mounts.
type Reading struct {
	Known      bool // a primary answered
	TwoSite    bool
	Epoch      uint64
	SingleSite uint64 // files
	LinkBytes  uint64 // sent by the writers' site; zero if that is not known
}

// A Gauge reads a grid. For any other file system it returns the zero Reading.
type Gauge func(context.Context) Reading

// Course is how a storm or a catch-up went.
type Course struct {
	Title   string   `json:"title"`
	Seed    uint64   `json:"seed,string"`
	Figures []Figure `json:"figures"`
	Series  []Series `json:"series"`
	Folders []string `json:"folders"` // at the top of each mount
}

// Figure is one number that sums up a course.
type Figure struct {
	Name  string  `json:"name"`
	Value float64 `json:"value"`
}

// Series is one quantity over time, as pairs of seconds and values.
type Series struct {
	Name   string       `json:"name"`
	Points [][2]float64 `json:"points"`
}

func round(v float64) float64 { return math.Round(v*100) / 100 }

func (c *Course) figure(name string, value float64) {
	c.Figures = append(c.Figures, Figure{name, round(value)})
}

func megabits(bytes int64, d time.Duration) float64 { return float64(bytes) * 8 / 1e6 / d.Seconds() }

// WriteTable writes the figures for people.
func (c *Course) WriteTable(out io.Writer) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "%s, seed %d: every byte read back was right\n\n", c.Title, c.Seed)
	for _, f := range c.Figures {
		fmt.Fprintf(w, "%s\t%.10g\n", f.Name, f.Value)
	}
	return w.Flush()
}

type stamped struct {
	Reading
	at time.Time
}

// record takes readings, from now until the returned function is called.
func record(ctx context.Context, gauge Gauge) (stop func() []stamped) {
	readings := []stamped{{gauge(ctx), time.Now()}}
	running, cancel := context.WithCancel(ctx)
	var task sync.WaitGroup
	task.Go(func() {
		for more := true; more; {
			more = sleep(running, readEvery) == nil
			readings = append(readings, stamped{gauge(ctx), time.Now()})
		}
	})
	return func() []stamped {
		cancel()
		task.Wait()
		return readings
	}
}

// trace adds a series with a point for each step between readings, unless all are zero.
func (c *Course) trace(name string, readings []stamped, value func(from, to stamped) float64) {
	s, seen := Series{Name: name}, false
	for i := 1; i < len(readings); i++ {
		v := value(readings[i-1], readings[i])
		s.Points, seen = append(s.Points, [2]float64{round(readings[i].at.Sub(readings[0].at).Seconds()), round(v)}), seen || v != 0
	}
	if seen {
		c.Series = append(c.Series, s)
	}
}

func crossed(from, to stamped) int64 { return max(int64(to.LinkBytes-from.LinkBytes), 0) }

func (c *Course) traceLink(readings []stamped) {
	c.trace("link, Mbit/s", readings, func(from, to stamped) float64 { return megabits(crossed(from, to), to.at.Sub(from.at)) })
}

func (c *Course) traceSlowest(name string, readings []stamped, l *load) {
	c.trace(name, readings, func(from, to stamped) float64 {
		_, latency := l.between(from.at, to.at)
		return latency.Max
	})
}

// verify checks the loads' files, and notes their folders.
func (c *Course) verify(ctx context.Context, loads ...*load) error {
	for _, l := range loads {
		if err := l.verify(ctx); err != nil {
			return fmt.Errorf("%s with seed %d: %w", c.Title, c.Seed, err)
		}
		c.Folders = append(c.Folders, l.Folder())
	}
	return nil
}
