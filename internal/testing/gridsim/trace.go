package gridsim

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"time"
)

// A trace is one run's story: every node's log and every fault, in order, by the true time.
// It also collects the failures that are seen outside the history of calls.
type trace struct {
	out      io.Writer
	began    time.Time
	failures []string
}

// now is not affected by the caller's own machine's clock.
func (t *trace) now() string { return t.began.Add(time.Since(t.began)).Format("15:04:05.000") }

func (t *trace) printf(format string, args ...any) {
	fmt.Fprintf(t.out, "%s %s\n", t.now(), fmt.Sprintf(format, args...))
}

func (t *trace) failf(format string, args ...any) {
	t.printf("FAILURE: "+format, args...)
	t.failures = append(t.failures, t.now()+" "+fmt.Sprintf(format, args...))
}

func (t *trace) logger(machine string) *slog.Logger {
	return slog.New(&logHandler{trace: t, machine: machine})
}

type logHandler struct {
	trace   *trace
	machine string
	attrs   string
}

func (h *logHandler) Enabled(_ context.Context, level slog.Level) bool {
	return level >= slog.LevelInfo
}

func (h *logHandler) Handle(_ context.Context, r slog.Record) error {
	text := r.Message + h.attrs
	r.Attrs(func(a slog.Attr) bool {
		text += " " + a.String()
		return true
	})
	h.trace.printf("        %s: %s", h.machine, text)
	return nil
}

func (h *logHandler) WithAttrs(attrs []slog.Attr) slog.Handler {
	with := *h
	for _, a := range attrs {
		with.attrs += " " + a.String()
	}
	return &with
}

func (h *logHandler) WithGroup(string) slog.Handler { return h }
