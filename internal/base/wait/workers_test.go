package wait

import (
	"context"
	"testing"
)

func TestStopWaitsForWorkersAndOnlyCleanUpsComeAfterIt(t *testing.T) {
	w, ended := NewWorkers(), false
	w.Spawn(func(ctx context.Context) {
		<-ctx.Done()
		ended = true
	})
	if w.Stop(); !ended {
		t.Error("Stop returned first")
	}
	if w.Spawn(func(context.Context) { t.Error("late work ran") }) {
		t.Error("late work was taken")
	}
	late := make(chan error)
	w.SpawnAlways(func() { late <- w.Context().Err() })
	if <-late == nil {
		t.Error("a late clean-up found the context alive")
	}
}
