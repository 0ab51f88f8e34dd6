package storeclient

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// readPatienceDivisor gives the share of Options.Patience for which a read waits
// for a store that is still listed as up, as one is during a quick restart.
const readPatienceDivisor = 4

// A Range is some bytes of a blob, and the authority to read them.
type Range struct {
	Grant          *wire.Grant // a server needs none
	Ino            uint64
	Blob           *wire.Blob
	Offset, Length int64
	Repair         bool // nobody's save or read waits for it

	// list, if set, is several ranges from Offset on, of Length in all. They fit one request, and so come whole or not at all.
	list ranges.Set
}

// ReadAt fills p with verified bytes of the blob, from the nearest copy that can
// give them. It fails with Damaged if every copy is damaged or missing.
func (c *Client) ReadAt(ctx context.Context, grant *wire.Grant, ino uint64, blob *wire.Blob, p []byte, offset int64) error {
	return c.readPatiently(ctx, Range{Grant: grant, Ino: ino, Blob: blob, Offset: offset, Length: int64(len(p))}, p)
}

func (c *Client) readingInto(from Range, p []byte) *reading {
	r := &reading{Range: from, client: c, into: p}
	r.take = func(data []byte) error {
		r.into = r.into[copy(r.into, data):] // which costs nothing if they are there already
		return nil
	}
	return r
}

func (c *Client) readPatiently(ctx context.Context, from Range, p []byte) error {
	grant := from.Grant
	if grant != nil && c.expired.CompareAndSwap(grant, nil) { // a cache tries twice, and each refusal can take seconds
		return wire.ErrGrantExpired
	}
	if from.list == nil {
		p = p[c.relays.ReadAt(ctx, grant, from.Ino, from.Blob, p, from.Offset):]
		from.Offset, from.Length = from.Offset+from.Length-int64(len(p)), int64(len(p))
	}
	r := c.readingInto(from, p)
	fresh := patience{limit: c.opts.Patience / readPatienceDivisor}
	for left := fresh; ; {
		began, wanted := time.Now(), r.Length
		err := r.round(ctx)
		if err != nil && err.Error() == wire.ErrGrantExpired.Error() {
			c.expired.Store(grant)
		}
		if r.Length < wanted {
			left = fresh
		}
		if !errors.Is(err, wire.Unreachable) || !r.hopeful && !r.onlySlow || !left.spend(time.Since(began), maxRetryPause, r.onlySlow) {
			return err
		}
		if err := c.pause(ctx, maxRetryPause); err != nil {
			return err
		}
	}
}

// Site returns the index of the site whose copies are read first.
func (c *Client) Site() int { return c.site }

// Copy writes a range to w in order, without waiting for a failed store. An error
// from w is returned as it is.
func (c *Client) Copy(ctx context.Context, w io.Writer, from Range) error {
	r := &reading{Range: from, client: c}
	r.take = func(data []byte) error {
		_, err := w.Write(data)
		return err
	}
	return r.round(ctx)
}

// A reading is a Range that shrinks as bytes are taken, so that when one copy fails
// the next goes on from there.
type reading struct {
	Range
	client   *Client
	take     func([]byte) error
	into     []byte       // the rest of ReadAt's buffer
	taken    atomic.Int64 // bytes, for a hedge to watch
	hopeful  bool         // a store that failed is still listed as up, or one is not listed yet
	onlySlow bool         // one that failed in the last round is running, whatever the list says
	allBad   bool         // every copy was damaged or missing
}

// round tries each copy. If all are damaged, it may be in different blocks, so it
// goes on a block at a time until it is past the part that failed.
func (r *reading) round(ctx context.Context) error {
	for {
		err := r.tryEach(ctx)
		if !r.allBad || len(r.Blob.Copies) < 2 || r.list != nil || r.Offset%wire.ChecksumBlock+r.Length <= wire.ChecksumBlock {
			return err
		}
		end := r.Offset + r.Length
		for past := min(end, r.Offset+PartSize); r.Offset < past; {
			r.Length = min(end-r.Offset, wire.ChecksumBlock-r.Offset%wire.ChecksumBlock)
			err := r.tryEach(ctx)
			r.Length = end - r.Offset
			if err != nil {
				return err
			}
		}
	}
}

// tryEach tries each copy once.
func (r *reading) tryEach(ctx context.Context) error {
	r.allBad, r.onlySlow = false, false
	size := int64(r.Blob.GetSize())
	switch {
	case r.Offset < 0 || r.Length < 0 || r.Offset > size || r.Length > size-r.Offset:
		return wire.Errorf(wire.Invalid, "%d bytes at %d are outside a blob of %d", r.Length, r.Offset, size)
	case r.Length == 0:
		return nil
	case int64(len(r.Blob.Inline)) == size:
		if wire.Checksum(0, r.Blob.Inline) != r.Blob.Checksum {
			return wire.Errorf(wire.Damaged, "inline contents of inode %d fail their checksum", r.Ino)
		}
		return r.take(r.Blob.Inline[r.Offset:][:r.Length])
	}
	holders, err := r.holders(ctx)
	if err != nil {
		return err
	}
	failure := wire.Errorf(wire.Unreachable, "no known store holds the contents of inode %d", r.Ino)
	bad := 0
	r.hopeful = len(holders) < len(r.Blob.Copies)
	for len(holders) > 0 {
		h := holders[0]
		holders = holders[1:]
		err := r.try(ctx, h, holders, errors.Is(failure, wire.Unauthorized))
		if final, ok := err.(finalError); ok {
			return final.error
		}
		switch {
		case err == nil || r.Length == 0:
			return nil
		case ctx.Err() != nil:
			return ended(ctx)
		case h.spare && errors.Is(err, wire.Declined): // it may yet be needed in earnest
			r.client.spareRefused.Store(new(time.Now()))
			h.spare = false
			holders = append(holders, h)
		case err == errOvertaken:
			holders = append(holders, h)
		case errors.Is(err, wire.Damaged), errors.Is(err, wire.NotFound):
			r.client.reports.add(&wire.ReportCopy{Ino: r.Ino, Blob: r.Blob.Id, Copy: h.copy})
			bad++
			if bad == len(r.Blob.Copies) {
				r.allBad = true
				failure = wire.Errorf(wire.Damaged, "no copy is good: %s: %v", h.store.Name, err)
			}
		case errors.Is(err, wire.Unauthorized):
			failure = err
		case !errors.Is(failure, wire.Unauthorized):
			r.onlySlow = r.client.onlySlow(h.store, toRead) || r.onlySlow // each is asked, or their waits would follow one another
			r.hopeful = r.hopeful || listedUp(h.store)
			failure = wire.Errorf(wire.Unreachable, "the contents of inode %d: %s: %v", r.Ino, h.store.Name, err)
		}
	}
	return failure
}

// afterRefusal is how long a store has to begin, once another has refused the grant. It may be behind a cut, and a new grant is quicker.
const afterRefusal = time.Second

func (r *reading) try(ctx context.Context, h holder, others []holder, refused bool) error {
	if refused {
		limited, giveUp := context.WithCancel(ctx)
		defer giveUp()
		before := r.taken.Load()
		defer time.AfterFunc(afterRefusal, func() {
			if r.taken.Load() == before {
				giveUp()
			}
		}).Stop()
		ctx = limited
	}
	return r.hedged(ctx, h, others)
}

type holder struct {
	copy  *wire.Copy
	store *wire.StoreInfo
	cost  int
	spare bool // see spare.go
}

// What each drawback adds to a holder's cost.
const stalled, far, slow, down, failing, mute = 1 << 19, 1 << 20, 1 << 21, 1 << 22, 1 << 23, 1 << 24

// isSound reports whether nothing but distance speaks against a copy.
func (h holder) isSound() bool { return h.cost&^far < stalled }

// holders returns the blob's copies in the order that they should be tried.
func (r *reading) holders(ctx context.Context) ([]holder, error) {
	c := r.client
	ids := make([]uint32, len(r.Blob.Copies))
	for i, held := range r.Blob.Copies {
		ids[i] = held.GetStore()
	}
	l, err := c.listing(ctx, ids...)
	if err != nil {
		return nil, err
	}
	holders, doubted := make([]holder, 0, len(ids)), c.doubted(l)|c.cutOff()
	for i, id := range ids {
		store := l.byID[id]
		if store == nil {
			continue
		}
		health := c.health(store)
		h := holder{copy: r.Blob.Copies[i], store: store, cost: health.load}
		passedOver := r.Repair && (store.SlowReads || store.SlowWrites) // but not for a copy across the link
		if r.Repair && r.Length <= SmallBlob {                          // the primary puts first a prompt store that this one is likely to be connected to
			h.cost, passedOver = i, false
		}
		if health.stalled || passedOver {
			h.cost += stalled
		}
		if int(store.Site) != c.site {
			h.cost += far
		}
		if !r.Repair && c.experience.slowToRead(store) {
			h.cost += slow
		}
		if store.State == wire.StoreInfo_DOWN || store.State == wire.StoreInfo_GONE || doubted.Has(int(store.Site)) {
			h.cost += down
		}
		if health.failing {
			h.cost += failing
		}
		if health.mute {
			h.cost += mute
		}
		holders = append(holders, h)
	}
	r.spreadOver(holders)
	slices.SortFunc(holders, func(a, b holder) int { return cmp.Compare(a.cost, b.cost) })
	return holders, nil
}

// from takes what is left of the range from one copy.
func (r *reading) from(ctx context.Context, h holder) error {
	if r.client.health(h.store).mute { // perhaps because earlier answers fill the path, and more would keep it full
		if err := r.client.ping(ctx, h.store); errors.Is(err, wire.Unreachable) && r.client.health(h.store).mute {
			return err
		}
	}
	if r.Length <= SmallBlob {
		data, err := r.client.readSmall(ctx, h, r.Range)
		if err != nil {
			return err
		}
		return r.accept(data)
	}

	op, err := r.client.begin(ctx, h.store)
	if err != nil {
		return err
	}
	defer op.end()
	lane := op.peer.lanes.take()
	defer lane.release()
	chunks, err := lane.Read(op, r.client.readRequest(h, r.Range))
	var chunk receivedChunk
	defer chunk.release()
	for err == nil {
		chunk.into = r.into
		if err = chunks.RecvMsg(&chunk); err == nil {
			op.peer.heard.Store(true)
			op.peer.lanes.carried(len(chunk.Data))
			if err := r.verify(&chunk.Chunk); err != nil {
				return err
			}
			if err := r.accept(chunk.Data); err != nil {
				return err
			}
		}
	}
	if errors.Is(err, io.EOF) {
		return wire.Errorf(wire.Internal, "the stream ended") // which matters only if bytes are left
	}
	return op.outcome(err)
}

func (r *reading) accept(data []byte) error {
	if err := r.take(data); err != nil {
		return finalError{err}
	}
	n := int64(len(data))
	r.Offset, r.Length = r.Offset+n, r.Length-n
	r.taken.Add(n)
	return nil
}

// readSmall returns the verified bytes of a range that fits in one request.
func (c *Client) readSmall(ctx context.Context, h holder, r Range) ([]byte, error) {
	reply, err := c.call(ctx, h.store, &wire.StoreRequest{Read: c.readRequest(h, r)})
	if err = cmp.Or(err, reply.GetFailure().Err()); err != nil {
		return nil, err
	}
	if int64(len(reply.Chunk.GetData())) != r.Length {
		return nil, wire.Errorf(wire.Damaged, "a reply of the wrong length")
	}
	return reply.Chunk.Data, r.verify(reply.Chunk)
}

func (c *Client) readRequest(h holder, r Range) *wire.ReadCopy {
	req := &wire.ReadCopy{
		Grant:  r.Grant,
		Copy:   &wire.CopyName{Ino: r.Ino, Blob: r.Blob.Id, Serial: h.copy.GetSerial()},
		Offset: uint64(r.Offset), Length: uint64(r.Length),
		Pass:   r.Blob.PassFor(uint64(r.Offset), uint64(r.Length)),
		Repair: r.Repair, Far: int(h.store.Site) != c.site, Spare: h.spare,
	}
	if r.list != nil {
		first := r.list[0]
		req.Offset, req.Bounds, req.Pass = r.Blob.Size, r.list.Bounds(), r.Blob.PassFor(first.From, first.To-first.From)
	}
	return req
}

// verify checks a chunk that is to be the start of the range.
func (r Range) verify(chunk *wire.Chunk) error {
	n := int64(len(chunk.Data))
	whole := n == int64(r.Blob.Size)
	if n > r.Length || wire.Checksum(0, chunk.Data) != chunk.Checksum || whole && chunk.Checksum != r.Blob.Checksum {
		return wire.Errorf(wire.Damaged, "a reply fails its checksum")
	}
	return nil
}
