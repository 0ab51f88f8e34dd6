package wait

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestSleepEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if !Sleep(ctx, time.Second) {
			t.Error("a second did not pass within a minute")
		}
		if Sleep(ctx, time.Hour) {
			t.Error("an hour passed within a minute")
		}
	})
}

func TestRingsWithNobodyListeningCountAsOne(t *testing.T) {
	b := NewNotifier()
	b.Notify()
	b.Notify()
	if len(b) != 1 {
		t.Errorf("%d rings are waiting", len(b))
	}
}
