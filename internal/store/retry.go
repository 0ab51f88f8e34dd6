package store

import (
	"bytes"
	"context"
	"math"
	"slices"
	"sync"

	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/store/disk"
)

// recentCopies is how many serials back a store looks for what an earlier attempt left.
// One that has taken more since was not short of room, unless for a very large blob.
const recentCopies = 4096

// attempts are the clients' blobs that are being written. A client that hears no answer tries
// again, and must not be refused for the room that its own earlier attempt took.
type attempts struct {
	mu     sync.Mutex
	byBlob map[disk.Blob]overlap
}

// An overlap counts the attempts at one blob since there was last none.
type overlap struct{ begun, ended int }

func (a *attempts) begin(blob disk.Blob) {
	a.mu.Lock()
	defer a.mu.Unlock()
	o := a.byBlob[blob]
	o.begun++
	a.byBlob[blob] = o
}

func (a *attempts) end(blob disk.Blob) {
	a.mu.Lock()
	defer a.mu.Unlock()
	o := a.byBlob[blob]
	if o.ended++; o.ended == o.begun {
		delete(a.byBlob, blob)
	} else {
		a.byBlob[blob] = o
	}
}

func (a *attempts) overlapped(blob disk.Blob) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.byBlob[blob].begun > 1
}

// reconsider returns the outcome of an attempt that the disk has refused, and that has not yet ended.
// If there was no room because an earlier attempt left a copy of the same bytes, that is a receipt
// for that copy. To the primary it is the first receipt, come late, so the copy may even be on its
// way out. digest gives that of the attempt's bytes, and is called only if there is a copy.
func (s *server) reconsider(ctx context.Context, blob disk.Blob, refusal error, digest func() ([]byte, error)) (*wire.Receipt, error) {
	if wire.KindOf(refusal) != wire.NoSpace {
		return nil, refusal
	}
	if s.attempts.overlapped(blob) {
		return nil, wire.Errorf(wire.OverLimit, "the store has no room while another attempt at the same upload lasts")
	}
	c, found := s.recentCopy(blob)
	if !found {
		return nil, refusal
	}
	want, err := digest()
	if err != nil {
		return nil, err
	}
	if have, err := s.digest(ctx, c.Name, hashFor(wire.IsTreeDigest(want))); err != nil || !bytes.Equal(have, want) || !s.disk.Active() {
		return nil, refusal
	}
	return s.sealReceipt(want, c), nil
}

// recentCopy finds a blob's newest sound copy, if this incarnation has made one lately.
func (s *server) recentCopy(blob disk.Blob) (disk.Copy, bool) {
	id := s.identity.Load()
	if id == nil {
		return disk.Copy{}, false
	}
	after := max(s.disk.LastSerial(), id.incarnation<<wire.IncarnationShift+recentCopies) - recentCopies
	copies, _, _ := s.disk.List(after, math.MaxUint64, 2*recentCopies) // on an error, the refusal stands
	for _, c := range slices.Backward(copies) {
		if c.Blob == blob && !c.Damaged {
			return c, true
		}
	}
	return disk.Copy{}, false
}

// known is for reconsider, when the digest is at hand.
func known(digest []byte) func() ([]byte, error) {
	return func() ([]byte, error) { return digest, nil }
}
