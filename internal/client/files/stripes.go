package files

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/base/procs"
)

// One upload has one connection, and one processor for each of its steps. So a long stream of writes is cut into
// stripes: buffers of a fixed size that stay in memory, and travel to the stores side by side.
// Once the oldest of a stream's stripes is at both sites, its memory goes to the next.
//
// A freed stripe cannot be sent again. So only bytes that a timer will soon save are striped (see saveSoon).
// Others go through the spool, which keeps a whole blob. See journal/260-striping-a-stream.md.

const (
	stripeSize = 16 << 20
	// A stream keeps mostStripes in memory, and may always have leastStripes that are not yet at both sites.
	leastStripes, mostStripes = 2, 8
	// maxStreams bounds the memory. A stream has two places while its earlier bytes are being saved.
	maxStreams = 3
	// stripeLead is about how far a stream runs ahead of the stores, if they are too slow for mostStripes.
	stripeLead = time.Second
	// stripedBelow keeps a file's blobs too few for compaction to merge them.
	stripedBelow = 128 << 30
)

var stripeMemory = sync.Pool{New: func() any { return new([stripeSize]byte) }}

// streams is what a client's streams share.
type streams struct {
	count atomic.Int32
	ahead atomic.Int64 // see width
}

// width returns how many of a stream's stripes may be unfinished.
func (s *streams) width() int { return int(min(max(s.ahead.Load(), leastStripes), mostStripes)) }

// noteStripe takes how long a full stripe needed to reach both sites.
func (s *streams) noteStripe(took time.Duration) {
	s.ahead.Store(int64(time.Duration(s.width()) * stripeLead / max(took, time.Millisecond)))
}

// A stream is a dirty set's stripes. It is guarded by vnode.mu.
type stream struct {
	among *streams       // nil unless it has a place
	kept  []*writeBuffer // oldest first
	unfit bool           // the dirty set overwrites saved bytes, or the file is too long
}

// noteEdit is given the size of the file as it is saved.
func (s *stream) noteEdit(n need, saved int64) {
	s.unfit = s.unfit || saved >= stripedBelow || !n.appends && n.From < uint64(saved)
}

// join reports whether the stream has a place.
func (s *stream) join(all *streams) bool {
	if s.among == nil {
		if all.count.Add(1) > maxStreams {
			all.count.Add(-1)
			return false
		}
		s.among = all
	}
	return true
}

func (s *stream) end() {
	if s.among != nil {
		s.among.count.Add(-1)
	}
	s.among, s.kept = nil, nil
}

// stripe makes the dirty set's growing buffer a stripe, if it may be one. The caller holds v.writing and v.mu.
func (v *vnode) stripe(d *dirtySet, buf *writeBuffer) {
	e := v.engine
	buf.mu.Lock()
	defer buf.mu.Unlock()
	if v.private || d.stream.unfit || buf.spool != nil || buf.state != bufferGrowing || !e.savesInBackground() || !d.stream.join(&e.space.streams) {
		return
	}
	e.space.memory.Add(-int64(cap(buf.memory)))
	buf.memory = append(stripeMemory.Get().(*[stripeSize]byte)[:0], buf.memory...)
	buf.isStripe, d.stream.kept = true, append(d.stream.kept, buf)
	procs.Expect()
}

// stripesBehind returns the stream's stripes that are still in memory, without the newest so many.
func (s *stream) stripesBehind(newest int) []*writeBuffer {
	for len(s.kept) > 0 && s.kept[0].isFreed() {
		s.kept = s.kept[1:]
	}
	return s.kept[:max(len(s.kept)-newest, 0)]
}

// awaitStripes waits until some stripes are at both sites, and frees those of them that are surplus.
func (up *uploader) awaitStripes(ctx context.Context, stripes, surplus []*writeBuffer, t target) error {
	for _, buf := range stripes {
		u := up.uploading(buf, t)
		err := up.finished(ctx, u)
		if err == nil && slices.Contains(surplus, buf) {
			err = up.finished(ctx, up.relyOn(buf, t, u, up.blobs.IsDisplaced(ctx, u.result)))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// relyOn gives up a sealed buffer's bytes for its finished upload. If a copy is displaced, that is made again
// first, by the upload which relyOn returns.
func (up *uploader) relyOn(buf *writeBuffer, t target, u *upload, displaced bool) *upload {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	switch {
	case buf.upload != u || buf.state != bufferSealed: // a save or another writer has got there first
		return u
	case displaced || u.session.Ended():
		buf.state = bufferEvicting
		up.startUpload(buf, t, &upload{}, u)
	default:
		ctx, cancel := context.WithCancel(up.workers.Context())
		followed := &upload{ino: u.ino, cancel: cancel, done: u.done, session: u.session, sites: u.sites, result: u.result}
		buf.free()
		buf.upload, buf.reliesOn = followed, u.result
		up.workers.SpawnAlways(func() {
			defer cancel()
			up.followStores(ctx, buf, t, followed)
		})
	}
	return buf.upload
}
