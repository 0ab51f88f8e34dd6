package storeclient

import (
	"context"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/base/sizes"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A large upload may spend most of its life waiting for its writer, and few have the same size. So it is judged by how long
// the stores have kept it for each byte. Its repeat is dear, so it must be later than a smaller one, and goes only to a store
// with time to spare. If that gains nothing, the client learns its times afresh. See journal/611-repeating-large-uploads.md.
const (
	// anyLarge is the size under which a lag.Pace has them all, each as if it had been of sizes.Middling.
	anyLarge = wire.MaxBlob
	// lookEvery is how often a large upload is judged.
	lookEvery = 50 * time.Millisecond
	// busyWith is how many large uploads leave a store no time for a repeat.
	busyWith = 4
)

func (u *uploader) isLarge() bool { return u.size > sizes.Middling }

// An effort is the time for which a stream has had bytes to send, or has waited for its receipts. It is safe for concurrent use.
type effort struct {
	mu    sync.Mutex
	spent time.Duration
	since time.Time // zero while it waits for its source
	size  int64     // of the source, so far
}

func (e *effort) resume(size int64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.since, e.size = time.Now(), size
}

func (e *effort) pause() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.spent, e.since = e.spentLocked(), time.Time{}
}

func (e *effort) spentLocked() time.Duration {
	if e.since.IsZero() {
		return e.spent
	}
	return e.spent + time.Since(e.since)
}

// read also returns how many times sizes.Middling the source has, and at least one.
func (e *effort) read() (spent time.Duration, times float64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.spentLocked(), max(float64(e.size)/float64(sizes.Middling), 1)
}

// isLate reports whether a large upload has taken twice what few exceed.
func (e *experience) isLate(of *effort) bool {
	spent, times := of.read()
	usual := e.uploads.Limit(anyLarge, 0)
	return usual > 0 && spent > time.Duration(2*times*float64(usual))+streamSlack
}

// JudgesLargeUploads reports whether the client has timed enough large uploads to tell when one is late.
func (c *Client) JudgesLargeUploads() bool { return c.experience.uploads.Limit(anyLarge, 0) > 0 }

// noteLargeUpload learns from a try that has just made both copies.
func (e *experience) noteLargeUpload(t *try) {
	spent, times := t.effort.read()
	e.uploads.NoteAs(anyLarge, t.began, time.Duration(float64(spent)/times))
	if time.Duration(t.reply.GetForwarded().GetPermitWait()) > max(spent/2, streamSlack) {
		e.linkFull.Store(new(time.Now()))
	}
}

func (c *Client) hasTimeToSpare(ctx context.Context, store *wire.StoreInfo) bool {
	ctx, cancel := context.WithTimeout(ctx, streamSlack)
	defer cancel()
	return c.uploadsAt(ctx, store) < busyWith
}
