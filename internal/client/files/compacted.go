package files

import (
	"context"
	"time"

	"github.com/twinfs/twinfs/internal/base/sizes"
)

// An open file holds the blobs of every layout that it has seen, though compaction may since have put the same bytes
// in others. So a large one asks for its layout again, ever less often, and moves its hold. See journal/530-lists-of-ranges.md.
const firstLayoutCheck, lastLayoutCheck = 10 * time.Second, 2 * time.Hour

// A layoutWatch is guarded by vnode.mu.
type layoutWatch struct {
	timer Timer // nil until it is needed
	pause time.Duration
}

// watchLayout follows the coming of a generation. The caller holds v.mu.
func (v *vnode) watchLayout() {
	if !v.private && v.base.size() >= sizes.Middling {
		v.checkLayoutIn(firstLayoutCheck)
	}
}

func (v *vnode) checkLayoutIn(pause time.Duration) {
	w, e := &v.layoutWatch, v.engine
	if w.pause = pause; w.timer != nil {
		w.timer.Reset(pause)
		return
	}
	w.timer = e.clock.AfterFunc(pause, func() { e.workers.Spawn(v.checkLayout) })
}

func (v *vnode) checkLayout(ctx context.Context) {
	if !v.engine.vnodes.retain(v) {
		return
	}
	defer v.engine.vnodes.release(v)
	v.mu.Lock()
	opener, b := v.opener, &v.base
	v.mu.Unlock()
	var s openReply
	if opener != nil {
		limited, cancel := context.WithTimeout(ctx, firstLayoutCheck)
		s, _ = opener.reopen(limited, 0) // after a failure, the next check asks again
		cancel()
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	pause := 2 * v.layoutWatch.pause
	if same := s.attr.GetGeneration() == b.generation() && !s.stale && !b.unsure && !v.isRival(s.attr, false); same && s.layout.GetVersion() > b.held {
		b.pages, pause = nil, firstLayoutCheck
		b.add(0, s.layout)
	}
	if pause <= lastLayoutCheck {
		v.checkLayoutIn(pause)
	}
}

func (w *layoutWatch) stop() {
	if w.timer != nil {
		w.timer.Stop()
	}
}
