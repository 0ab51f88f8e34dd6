package bench

import (
	"context"
	"encoding/xml"
	"errors"
	"os"
	"sync/atomic"
	"testing"
	"time"
)

func plainFolder(t *testing.T) Options {
	dir := []string{t.TempDir()}
	return Options{On: dir, From: dir, Files: 20, Size: 20_000, LeastSize: 5000, Dirs: 2, Workers: 2, Limit: 50 * time.Millisecond, Seed: 1}
}

func TestAStormRunsOnAnyFileSystem(t *testing.T) {
	storm := Storm{Options: plainFolder(t), Bystander: 100, Gauge: func(context.Context) Reading { return Reading{} }}
	c, err := storm.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if err := xml.Unmarshal(c.SVG(), new(struct{})); err != nil {
		t.Errorf("the plot is not well formed: %v", err)
	}
}

func TestAnUnconfirmedFileMayBeEmptyButNotPartial(t *testing.T) {
	l, err := newLoad(plainFolder(t), 0, 0)
	if err != nil {
		t.Fatal(err)
	}
	w := l.workers[0]
	l.failed = []int{0, 1} // the second is absent
	if err := w.write(l.path(w.on, 0), 0); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		size int
		want error
	}{{l.sizeOf(0), nil}, {100, ErrWrongAnswer}, {0, nil}} {
		if err := os.Truncate(l.path(w.on, 0), int64(c.size)); err != nil {
			t.Fatal(err)
		}
		if err := l.verify(t.Context()); !errors.Is(err, c.want) {
			t.Errorf("with %d bytes it gave %v", c.size, err)
		}
	}
}

func TestACatchUpThatFailsStartsTheSiteAgain(t *testing.T) {
	var stopped atomic.Bool
	u := CatchUp{Options: plainFolder(t), LiveSize: 1}
	u.Limit = time.Minute
	u.Stop = func(context.Context) error { stopped.Store(true); return os.RemoveAll(u.On[0]) }
	u.Start = func(context.Context) error { stopped.Store(false); return nil }
	u.Gauge = func(context.Context) Reading { return Reading{Known: true, TwoSite: !stopped.Load()} }
	if _, err := u.Run(t.Context()); err == nil || stopped.Load() {
		t.Errorf("it gave %v, and the site is stopped: %v", err, stopped.Load())
	}
}
