package metadb

import (
	"context"
	"crypto/sha256"
	"slices"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A pin asks for a view to be taken at the moment that a record is committed.
type pin struct {
	seq   uint64
	view  *View // nil if an import went past seq
	ready chan struct{}
}

// ViewAt waits until seq is committed, and returns the keys as of exactly that
// record, or ErrTrimmed if later ones have been applied. Servers can be compared
// under load by asking each for the same record, a little ahead of them all.
func (h *history) ViewAt(ctx context.Context, seq uint64) (*View, error) {
	p := &pin{seq: seq, ready: make(chan struct{})}
	h.mu.Lock()
	h.pins = append(h.pins, p)
	h.servePins()
	h.mu.Unlock()

	err := h.lifetime.Await(ctx, p.ready)
	h.mu.Lock()
	h.pins = slices.DeleteFunc(h.pins, func(q *pin) bool { return q == p })
	h.mu.Unlock()
	switch {
	case p.view != nil:
		return p.view, nil
	case err != nil:
		return nil, err
	}
	return nil, ErrTrimmed
}

// servePins needs mu.
func (h *history) servePins() {
	h.pins = slices.DeleteFunc(h.pins, func(p *pin) bool {
		if p.seq > h.committed {
			return false
		}
		if p.seq >= h.base.seq {
			p.view = h.viewAt(p.seq)
		}
		close(p.ready)
		return true
	})
}

// A Digest sums up a range of keys and their values.
type Digest struct {
	Keys uint64
	Sum  [sha256.Size]byte
}

// DigestOf reads the keys from lo up to but not including hi.
func DigestOf(r kv.Reader, lo, hi []byte) Digest {
	var d Digest
	var pair kv.Changes
	hash := sha256.New()
	r.Scan(lo, hi, func(key, value []byte) bool {
		d.Keys++
		pair = pair[:0].Append(key, value)
		hash.Write(pair)
		return true
	})
	hash.Sum(d.Sum[:0])
	return d
}

// Position returns the newest record that the view includes. Views of any servers
// at the same position have the same keys.
func (v *View) Position() *wire.Position {
	return &wire.Position{Epoch: v.epochs.of(v.seq), Seq: v.seq}
}
