package files

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/client/files/work"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestUnaskedSaves(t *testing.T) {
	g := startGrid(t)
	for name, test := range map[string]func(t *testing.T, g *grid, here, there *Engine){
		"a bystander's failure drops nothing":             bystandersFailure,
		"a writer's failure drops its bytes":              writersFailure,
		"kept bytes do not hold up another machine":       keptBytesAndARecall,
		"a truncation makes room at a quota":              truncationAtAQuota,
		"a timer saves what extends, and only that":       backgroundSaves,
		"a stat's times are saved":                        shownTimesAreSaved,
		"they are, though the client's clock is wrong":    shownTimesByAWrongClock,
		"a stat's size has only appends that stay":        statPlacesAppends,
		"a lease is handed over only between two calls":   handOverBetweenCalls,
		"a timer saves a record only when it has its end": backgroundSaveOfARecord,
	} {
		t.Run(name, func(t *testing.T) { test(t, g, g.engine(t), g.engine(t)) })
	}
}

// limitAlice sets her quota of bytes until the test ends. Zero is no limit.
func limitAlice(t *testing.T, e *Engine, bytes int64) {
	set := func(bytes int64) {
		change := &wire.QuotaChange{Kind: wire.Quota_USER, Id: alice.Uid, MaxBytes: &bytes}
		_, err := e.router.Do(context.Background(), &wire.Request{Op: &wire.Request_QuotaChange{QuotaChange: change}})
		check(t, err)
	}
	set(bytes)
	t.Cleanup(func() { set(0) })
}

func bystandersFailure(t *testing.T, g *grid, here, there *Engine) {
	ctx, job := t.Context(), g.create(t, here, []byte("start\n"))
	reader := reopen(t, here, job, Flags{Read: true})
	limitAlice(t, there, 1)
	check(t, job.Append(ctx, []byte("one\n")))
	wantKind(t, here.SaveBeforeChange(ctx, job.Attr().Ino), wire.OverQuota)
	wantKind(t, reader.Sync(ctx), wire.OverQuota)
	_, err := reader.ReadPlaced(ctx, make([]byte, 100), 0)
	wantKind(t, err, wire.Unreachable)
	check(t, job.Append(ctx, []byte("two\n")))

	limitAlice(t, there, 0)
	check(t, job.Flush(ctx))
	check(t, reader.Sync(ctx))
	wantSaved(t, there, job, []byte("start\none\ntwo\n"))
}

func writersFailure(t *testing.T, g *grid, here, there *Engine) {
	ctx, job := t.Context(), g.create(t, here, []byte("start\n"))
	limitAlice(t, there, 1)
	check(t, job.Append(ctx, []byte("one\n")))
	wantKind(t, here.SaveBeforeChange(ctx, job.Attr().Ino), wire.OverQuota)
	wantKind(t, job.Flush(ctx), wire.OverQuota)

	limitAlice(t, there, 0)
	wantKind(t, job.Flush(ctx), wire.OverQuota)
	wantContents(t, job, []byte("start\n"))
}

func keptBytesAndARecall(t *testing.T, g *grid, here, there *Engine) {
	ctx, job := t.Context(), g.create(t, here, []byte("start\n"))
	limitAlice(t, there, 1)
	check(t, job.WriteAt(ctx, []byte("mine\n"), 6))
	other := reopen(t, there, job, readWrite)
	check(t, other.WriteAt(ctx, []byte("S"), 0))

	limitAlice(t, there, 0)
	check(t, other.Flush(ctx))
	check(t, job.Flush(ctx))
	wantSaved(t, there, job, []byte("Start\nmine\n"))
}

func truncationAtAQuota(t *testing.T, g *grid, here, there *Engine) {
	ctx, job := t.Context(), g.create(t, here, []byte("start\n"))
	limitAlice(t, there, 1)
	check(t, job.Append(ctx, []byte("one\n")))
	wantSaved(t, there, reopen(t, here, job, Flags{Write: true, Truncate: true}), nil)
	wantKind(t, job.Flush(ctx), wire.OverQuota)
}

func savedSize(t *testing.T, e *Engine, h *Handle) uint64 {
	other := reopen(t, e, h, Flags{Read: true, Private: true})
	defer other.Discard()
	return other.Attr().Size
}

func backgroundSaves(t *testing.T, g *grid, here, there *Engine) {
	ctx, edited, log := t.Context(), g.create(t, here, []byte("old")), g.create(t, here, nil)
	check(t, edited.WriteAt(ctx, []byte("new, and longer"), 0))
	for line := range 2 {
		check(t, log.WriteAt(ctx, []byte("line\n"), int64(5*line)))
		waitUntil(t, "the line to be saved", func() bool { return savedSize(t, there, log) == uint64(5*line+5) })
	}
	wantSaved(t, there, edited, []byte("old"))
	check(t, edited.Flush(ctx))
	wantSaved(t, there, edited, []byte("new, and longer"))
}

func stat(t *testing.T, h *Handle) *wire.Attr {
	e := h.vnode.engine
	get := &wire.GetAttr{File: h.Attr().Ref()}
	reply, err := e.router.Do(t.Context(), &wire.Request{Caller: alice, Op: &wire.Request_GetAttr{GetAttr: get}})
	check(t, err)
	a, err := e.Stat(t.Context(), reply.Attr, SizeAndTimes)
	check(t, err)
	return a
}

func shownTimesAreSaved(t *testing.T, g *grid, here, there *Engine) {
	for name, row := range map[string]struct {
		at      int64 // the file has three bytes
		size    int
		unsaved bool // after the stat
		then    func(*Handle)
	}{
		"closed at once":  {0, 100, true, func(*Handle) {}},
		"left open":       {3, 100, true, func(*Handle) { time.Sleep(wire.MaxShownSkew + time.Second) }},
		"large, in place": {0, maxShownBytes + 1, true, func(*Handle) {}},
		"large":           {3, maxShownBytes + 1, false, func(*Handle) {}},
	} {
		h := g.create(t, here, []byte("old"))
		check(t, h.WriteAt(t.Context(), noise(1, row.size), row.at))
		began, shown := time.Now(), stat(t, h)
		if again := stat(t, h); shown.Unsaved != row.unsaved || again.Mtime != shown.Mtime || again.Ctime != shown.Ctime {
			t.Errorf("%s: a stat showed %v, and the next %v", name, shown, again)
		}
		row.then(h)
		check(t, h.Flush(t.Context()))
		if row.unsaved && row.size > maxShownBytes && time.Since(began) > wire.MaxShownSkew/2 {
			continue // on so slow a machine, the upload can meet X3390
		}
		if saved := reopen(t, there, h, Flags{Read: true}).Attr(); saved.Mtime != shown.Mtime || saved.Ctime != shown.Ctime {
			t.Errorf("%s: a stat showed %v, and %v was saved", name, shown, saved)
		}
	}

	h := g.create(t, here, nil)
	check(t, h.Append(t.Context(), []byte("one")))
	shown := stat(t, h)
	check(t, h.Append(t.Context(), []byte("two")))
	check(t, h.Flush(t.Context()))
	if saved := h.Attr(); saved.Mtime <= shown.Mtime || saved.Ctime <= shown.Ctime {
		t.Errorf("a stat showed %v, and a later write left %v", shown, saved)
	}
}

func TestX3190NoStatSavesALargeRewrite(t *testing.T) {
	g := startGrid(t)
	h := g.create(t, g.engine(t), []byte("old"))
	check(t, h.WriteAt(t.Context(), noise(1, maxShownBytes+1), 0))
	stat(t, h)
	wantSaved(t, g.engine(t), h, []byte("old"))
}

type slowClock struct{ systemClock }

func (slowClock) Now() time.Time { return time.Now().Add(-time.Hour) }

func shownTimesByAWrongClock(t *testing.T, g *grid, here, _ *Engine) {
	here.clock = slowClock{}
	h := g.create(t, here, []byte("old"))
	check(t, h.WriteAt(t.Context(), []byte("new"), 0))
	shown := stat(t, h)
	check(t, h.Flush(t.Context()))
	if saved := h.Attr(); !shown.Unsaved || saved.Mtime != shown.Mtime || saved.Ctime != shown.Ctime {
		t.Errorf("a stat showed %v, and %v was saved", shown, saved)
	}
}

func statPlacesAppends(t *testing.T, g *grid, here, there *Engine) {
	ctx, mine := t.Context(), g.create(t, here, []byte("start\n"))
	check(t, mine.Append(ctx, []byte("mine\n")))
	theirs := reopen(t, there, mine, readWrite)
	check(t, theirs.Append(ctx, []byte("a longer line\n")))
	size := stat(t, mine).Size
	check(t, theirs.Flush(ctx))
	check(t, mine.Sync(ctx))
	if got := string(contents(t, mine)[:size]); got != "start\nmine\n" {
		t.Errorf("as much as the stat said is %q", got)
	}

	check(t, mine.Append(ctx, []byte("alone\n")))
	if !stat(t, mine).Unsaved {
		t.Error("a lone appender's every stat is a save")
	}
}

// heldFence is reached when the test lets it be.
func heldFence() (fence Fence, asked, reach chan struct{}) {
	asked, reach = make(chan struct{}), make(chan struct{})
	return func(ctx context.Context, between func()) {
		close(asked)
		_ = work.Await(ctx, reach) // the engine may close first
		between()
	}, asked, reach
}

func handOverBetweenCalls(t *testing.T, g *grid, here, there *Engine) {
	ctx, mine := t.Context(), g.create(t, here, nil)
	theirs := reopen(t, there, mine, readWrite)
	fence, asked, reach := heldFence()
	check(t, mine.AppendPart(ctx, []byte("a "), fence))
	check(t, mine.Flush(ctx))
	appended := make(chan error)
	go func() { appended <- errors.Join(theirs.Append(ctx, []byte("theirs\n")), theirs.Flush(ctx)) }()
	<-asked
	check(t, mine.AppendPart(ctx, []byte("record\n"), fence))
	close(reach)
	check(t, <-appended)
	wantSaved(t, there, mine, []byte("a record\ntheirs\n"))
}

func backgroundSaveOfARecord(t *testing.T, g *grid, here, there *Engine) {
	ctx, mine := t.Context(), g.create(t, here, nil)
	fence, asked, reach := heldFence()
	check(t, mine.AppendPart(ctx, []byte("a "), fence))
	<-asked
	wantSaved(t, there, mine, nil)
	check(t, mine.AppendPart(ctx, []byte("record\n"), fence))
	close(reach)
	waitUntil(t, "the record to be saved", func() bool { return savedSize(t, there, mine) > 0 })
	wantSaved(t, there, mine, []byte("a record\n"))
}

func TestThePrimarysClock(t *testing.T) {
	start := time.Now()
	local := func(ms int) time.Time { return start.Add(time.Duration(ms) * time.Millisecond) }
	type sample struct{ asked, primary, answered int }
	for name, row := range map[string]struct {
		samples []sample
		want    int // at 10,000
		known   bool
	}{
		"nothing heard":           {nil, 10_000, false},
		"the clocks agree":        {[]sample{{0, 5, 20}}, 10_000, true},
		"this one is behind":      {[]sample{{0, 60_005, 20}}, 69_985, true},
		"this one is ahead":       {[]sample{{0, -59_995, 20}}, -49_995, true},
		"a slow answer":           {[]sample{{0, 5, 3000}}, 10_000, false},
		"a slow one, after quick": {[]sample{{0, 60_005, 20}, {100, 60_105, 3000}}, 69_985, true},
		"the primary's steps":     {[]sample{{0, 5, 20}, {100, 60_105, 120}}, 69_985, true},
	} {
		var c primaryClock
		for _, s := range row.samples {
			c.note(&wire.Reply{Leased: &wire.LeasedRanges{Now: local(s.primary).UnixNano()}}, local(s.asked), local(s.answered))
		}
		if got, known := c.at(local(10_000)); got != local(row.want).UnixNano() || known != row.known {
			t.Errorf("%s: got %v, %v", name, time.Duration(got-start.UnixNano()), known)
		}
	}
}

func TestX1761ARecordIsNotTornWhenItsLeaseLapses(t *testing.T) {
	g := startGrid(t)
	for _, row := range []struct {
		steps, want string
		mayFail     bool
	}{
		{"first save lapse theirs", "a record\ntheirs\n", true},
		{"first lapse save theirs", "a record\ntheirs\n", true},
		{"first lapse theirs save", "theirs\na record\n", false},
		{"first save lapse", "a record\n", false},
		{"unfenced first save theirs", "a record\ntheirs\n", true},
	} {
		t.Run(row.steps, func(t *testing.T) {
			here, there := g.patientEngine(t), g.engine(t)
			ctx, mine := t.Context(), g.create(t, here, nil)
			theirs := reopen(t, there, mine, readWrite)
			fence, _, reach := heldFence()
			for step := range strings.FieldsSeq(row.steps) {
				switch step {
				case "unfenced":
					fence = func(context.Context, func()) {}
				case "first":
					check(t, mine.AppendPart(ctx, []byte("a "), fence))
				case "save":
					check(t, mine.Flush(ctx))
				case "lapse": // as if the mount were frozen
					name := &wire.RangeLeaseName{Ino: mine.Attr().Ino, Id: mine.vnode.shared().lease.ID(), Lapse: true}
					end := &wire.EndRangeLeases{Leases: []*wire.RangeLeaseName{name}}
					_, err := here.router.Do(ctx, &wire.Request{Op: &wire.Request_EndRangeLeases{EndRangeLeases: end}})
					check(t, err)
				case "theirs":
					check(t, errors.Join(theirs.Append(ctx, []byte("theirs\n")), theirs.Flush(ctx)))
				}
			}
			err := mine.AppendPart(ctx, []byte("record\n"), fence)
			close(reach)
			allowed := []string{row.want}
			if err = errors.Join(err, mine.Flush(ctx)); err != nil && row.mayFail {
				wantKind(t, err, wire.Overwritten)
				allowed = []string{"theirs\n", "a theirs\n"} // a write that fails may have been made in part
			} else {
				check(t, err)
			}
			if got := contents(t, reopen(t, there, mine, Flags{Read: true})); !slices.Contains(allowed, string(got)) {
				t.Errorf("the write gave %v, and the file has %q", err, got)
			}
		})
	}
}

func TestX3065AStatDoesNotSaveHalfOfARewrite(t *testing.T) {
	g := startGrid(t)
	h := g.create(t, g.engine(t), []byte("oooo"))
	check(t, h.WriteAt(t.Context(), []byte("NN"), 0))
	if shown := stat(t, h); !shown.Unsaved {
		t.Errorf("the stat saved the file: %v", shown)
	}
}
