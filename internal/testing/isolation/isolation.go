// Package isolation measures whether one user can slow or stop another. Mallory does one of
// the Loads, while Ada saves files at a steady rate through a centre's mount and a gateway.
// The goal is that Ada meets no error, and that her p99 stays within twice its quiet value.
//
// Each load gets a grid of its own, so that none inherits another's backlog. Mallory runs in
// other processes, so that her work does not pause the one that holds the stopwatch. It needs
// root, to be two users of one mount.
package isolation

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"text/tabwriter"
	"time"
)

// Options say how to measure.
type Options struct {
	Twinfs string        // the program
	Dir    string        // where grids are made, and removed again
	RTT    time.Duration // between the sites
	For    time.Duration // each measurement, at least
	// Actor is the command that calls Act. It is given the load's name, the grid's folder and a rank.
	Actor []string
}

// A Result is what Ada saw before and during one load.
type Result struct {
	Load    string   `json:"load"`
	Quiet   []Series `json:"quiet"`
	Loaded  []Series `json:"loaded"`
	Mallory string   `json:"mallory"` // what she got done
}

// Met reports whether the goal was met for each kind of save.
func (r Result) Met() bool {
	for i, loaded := range r.Loaded {
		if loaded.Errors > 0 || loaded.P99 > 2*r.Quiet[i].P99 {
			return false
		}
	}
	return true
}

// Measure runs one load.
func Measure(ctx context.Context, o Options, load Load) (r Result, err error) {
	if os.Geteuid() != 0 {
		return r, errors.New("only root can act as two users of one mount")
	}
	g, err := startGrid(ctx, o)
	if err != nil {
		return r, err
	}
	defer func() { err = errors.Join(err, g.stop()) }()
	if load.quota > 0 {
		if err := g.run(ctx, fmt.Sprint("quota set user mallory --bytes ", load.quota)); err != nil {
			return r, err
		}
	}
	ada, err := newSaver(g.site)
	if err != nil {
		return r, err
	}
	defer ada.close()
	mallory, err := startActors(ctx, o, load, g.dir)
	if err != nil {
		return r, err
	}
	defer mallory.kill()
	if load.storeDown {
		if err := g.run(ctx, "lab kill southmere-store3"); err != nil {
			return r, err
		}
	}
	ada.measure(ctx, after(warmUp))

	r.Load, r.Quiet = load.Name, ada.measure(ctx, after(o.For))
	done := make(chan struct{})
	go func() {
		defer close(done)
		r.Mallory, err = mallory.work(o.For)
	}()
	loaded := ada.measure(ctx, done)
	<-done
	r.Loaded = loaded
	return r, errors.Join(err, ctx.Err())
}

// warmUp lets connections be made, and a dead store be noticed.
const warmUp = 5 * time.Second

func after(d time.Duration) <-chan struct{} {
	done := make(chan struct{})
	time.AfterFunc(d, func() { close(done) })
	return done
}

// WriteTable prints results for people.
func WriteTable(out io.Writer, results []Result) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "Mallory\tAda saves\tsaves\tquiet p50\tp99\tloaded p50\tp99\tworst\tratio\terrors\t")
	ms := func(d time.Duration) string { return fmt.Sprintf("%.1f ms", d.Seconds()*1000) }
	for _, r := range results {
		for i, l := range r.Loaded {
			q := r.Quiet[i]
			fmt.Fprintf(w, "%s\t%s\t%d\t%s\t%s\t%s\t%s\t%s\t%.2f\t%d\t%s\n", r.Load, l.Kind, l.Saves,
				ms(q.P50), ms(q.P99), ms(l.P50), ms(l.P99), ms(l.Worst), l.P99.Seconds()/q.P99.Seconds(), l.Errors, l.FirstError)
		}
	}
	fmt.Fprintln(w)
	for _, r := range results {
		fmt.Fprintf(w, "%s: %s\n", r.Load, r.Mallory)
	}
	return w.Flush()
}
