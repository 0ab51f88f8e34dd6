package repair

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestAFloodOfWarningsIsCountedAndHidesNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		r := &Repairer{log: slog.New(slog.NewTextHandler(&log, nil))}
		for range complaintBurst + 5000 {
			r.note(t.Context(), "copying", wire.Damaged)
		}
		r.note(t.Context(), "sweeping", wire.Damaged)
		time.Sleep(time.Second)
		r.note(t.Context(), "copying", wire.Damaged)
		if text := log.String(); strings.Count(text, "\n") != complaintBurst+2 || !strings.HasSuffix(text, "others_not_logged=5000\n") {
			t.Errorf("it logged:\n%s", text)
		}
	})
}
