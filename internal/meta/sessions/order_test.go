package sessions

import (
	"log/slog"
	"testing"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestX1940AReportFromAnAbandonedStreamDoesNotReplaceALaterOne(t *testing.T) {
	const session, file = 1, 7
	m := New(nil, config.DefaultTuning(), slog.New(slog.DiscardHandler))
	m.surveyed = true
	for _, step := range []struct {
		from  Origin
		holds []*wire.Hold
		held  bool
	}{
		{Origin{Stream: 2, Request: 11}, []*wire.Hold{{Ino: file}}, true},
		{Origin{Stream: 1, Request: 10}, nil, true},
		{Origin{Stream: 3, Request: 12}, nil, false},
	} {
		if err := m.InOrder(session, step.from, func() error { return m.Keep(session, step.holds) }); err != nil || m.held(file) != step.held {
			t.Errorf("after the report from %+v, the file is held: %v; error %v", step.from, !step.held, err)
		}
	}
}
