package wait

import (
	"context"
	"sync"
)

// Workers owns the goroutines of something that can be closed while its callers are still starting more.
type Workers struct {
	ctx    context.Context
	cancel context.CancelFunc
	mu     sync.RWMutex // keeps Spawn and Stop apart
	group  sync.WaitGroup
}

// NewWorkers returns Workers that run until Stop.
func NewWorkers() *Workers {
	w := new(Workers)
	w.ctx, w.cancel = context.WithCancel(context.Background())
	return w
}

// Context ends with Stop.
func (w *Workers) Context() context.Context { return w.ctx }

// Spawn runs work that Stop waits for. After Stop it runs none, and reports false.
func (w *Workers) Spawn(work func(context.Context)) bool {
	w.mu.RLock()
	defer w.mu.RUnlock()
	if w.ctx.Err() != nil {
		return false
	}
	w.group.Go(func() { work(w.ctx) })
	return true
}

// Stop ends the context, and waits for all that was spawned.
func (w *Workers) Stop() {
	w.mu.Lock()
	w.cancel()
	w.mu.Unlock()
	w.group.Wait()
}

// SpawnAlways is Spawn for work that must run to clean up. After Stop it finds the context ended, and nobody waits for it.
func (w *Workers) SpawnAlways(work func()) {
	if !w.Spawn(func(context.Context) { work() }) {
		go work()
	}
}
