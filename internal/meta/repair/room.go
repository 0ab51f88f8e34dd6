package repair

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A save that waits for a file to be copied gains nothing by part of that copy, and the part would take room
// from other saves. So room is booked for all of the file before any of it is copied.

const (
	// maxBooked is how many of a file's blobs are booked for at once.
	maxBooked = 1 << 16
	// bookingLingers is how long a booking outlasts its copies, until heartbeats show the room that they took.
	bookingLingers = 2 * time.Second
)

// A booking is the room for the copies that one file lacks.
type booking struct {
	// stores says where each blob must go for all to fit. It is nil if they fit wherever they go.
	stores map[catalog.BlobName][]uint32
	bytes  map[uint32]uint64
}

// allows reports whether a store may take a copy of a blob. A nil booking allows all.
func (b *booking) allows(blob catalog.BlobName, store uint32) bool {
	return b == nil || b.stores[blob] == nil || slices.Contains(b.stores[blob], store)
}

// bookings is the room that is booked on each store.
type bookings struct {
	mu    sync.Mutex
	bytes map[uint32]uint64
}

// book sets room aside for what a file lacks, until release. It fails with NoSpace if the copies cannot fit, and
// waits if only other files' bookings are in the way.
func (r *Repairer) book(ctx context.Context, t target, short []catalog.QueueEntry) (b *booking, release func(), err error) {
	for {
		sites := r.primary.Sites()
		if len(short) == batchBlobs {
			if short, err = view(ctx, r, func(rd kv.Reader) ([]catalog.QueueEntry, error) { return t.shortfalls(rd, sites, maxBooked) }); err != nil {
				return nil, nil, err
			}
		}
		p := &planner{Repairer: r, clusterState: r.clusterState.Load(), mode: sites, urgent: true}
		room := r.roomForCopies(p.clusterState)
		if b, err = r.bookings.add(p, short, room); err == nil {
			return b, func() { time.AfterFunc(bookingLingers, func() { r.bookings.remove(b) }) }, nil
		}
		if _, err := p.fit(short, room); err != nil {
			return nil, nil, err
		}
		if !wait.Sleep(ctx, watchEvery) {
			return nil, nil, ctx.Err()
		}
	}
}

// roomForCopies returns what each store that is up can give to one file. A store keeps the room
// for saves, or half of what it has if that is less, so a small file fits even then.
func (r *Repairer) roomForCopies(sc *clusterState) map[uint32]uint64 {
	room := map[uint32]uint64{}
	for id, s := range sc.stores {
		if s.State != catalog.Up || s.Draining {
			continue
		}
		h, _ := r.heartbeats.last(s)
		switch now := cmp.Or(h.room, s.Room); {
		case now.Full:
			room[id] = 0
		case now.Capacity == 0: // it has yet to say
			room[id] = 1 << 62
		default:
			room[id] = now.Free - min(wire.RoomForSaves(now.Capacity), now.Free/2)
		}
	}
	return room
}

// CheckRoom fails with NoSpace if the copies that the listed files lack would take over half of the room that the sites in sync have.
// A snapshot in an outage asks before it copies any, since those copies stay until the outage ends, and saves need the room too.
func (r *Repairer) CheckRoom(ctx context.Context, list func(r kv.Reader, from [][]byte) ([]uint64, [][]byte, error)) error {
	sites, counted := r.primary.Sites(), map[uint64]bool{}
	var lacking, room uint64
	err := r.EachListed(ctx, func(rd kv.Reader, from [][]byte) ([]uint64, [][]byte, error) {
		inos, next, err := list(rd, from)
		for i := 0; err == nil && i < len(inos); i++ {
			var short []catalog.QueueEntry
			if short, err = catalog.AllShortfalls(rd, inos[i], sites, maxBooked); len(short) > 0 && !counted[inos[i]] {
				lacking, counted[inos[i]] = lacking+bytesOf(short), true
			}
		}
		return nil, next, err
	}, nil)
	sc, anyUp := r.clusterState.Load(), false
	for id, free := range r.roomForCopies(sc) {
		if sites.Has(sc.stores[id].Site) {
			room, anyUp = min(room+free, 1<<62), true
		}
	}
	if err == nil && anyUp && lacking > room/2 {
		return wire.Errorf(wire.NoSpace, "second copies of %d bytes would take over half of the room that is left for saves", lacking)
	}
	return err
}

func (all *bookings) add(p *planner, short []catalog.QueueEntry, room map[uint32]uint64) (*booking, error) {
	all.mu.Lock()
	defer all.mu.Unlock()
	room = maps.Clone(room)
	for id, free := range room {
		room[id] = free - min(free, all.bytes[id])
	}
	b, err := p.fit(short, room)
	if err != nil {
		return nil, err
	}
	if all.bytes == nil {
		all.bytes = map[uint32]uint64{}
	}
	for id, bytes := range b.bytes {
		all.bytes[id] += bytes
	}
	return b, nil
}

func (all *bookings) remove(b *booking) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for id, bytes := range b.bytes {
		all.bytes[id] -= bytes
	}
}

// fit finds room for each missing copy, the largest first, on the store that has most left.
// A copy for which no store is up is left out: what is missing there is not room.
func (p *planner) fit(short []catalog.QueueEntry, room map[uint32]uint64) (*booking, error) {
	b := &booking{stores: map[catalog.BlobName][]uint32{}, bytes: map[uint32]uint64{}}
	total, tight := bytesOf(short), false
	for _, d := range slices.SortedFunc(slices.Values(short), func(a, b catalog.QueueEntry) int { return cmp.Compare(b.Size, a.Size) }) {
		if slices.ContainsFunc(d.Copies, func(c catalog.Copy) bool { return c.Unproven && p.clusterState.up(c.Store) }) {
			continue // a copy that was taken back may be all that it lacks
		}
		for site := range p.sites {
			for range p.wants(d, site) {
				var best uint32
				var most uint64
				for id, free := range room {
					left := free - b.bytes[id]
					better := best == 0 || left > most
					cramped := free > 0 && free < total // a full store is passed over in any case
					if !better && (tight || !cramped) || p.clusterState.stores[id].Site != site || !p.mayTake(d.Blob, site, id, b.stores[d.BlobName]) {
						continue
					}
					if tight = tight || cramped; better {
						best, most = id, left
					}
				}
				if best == 0 {
					continue
				} else if most < d.Size {
					return nil, wire.Errorf(wire.NoSpace, "inode %d needs another copy of %d bytes at %s before it can be changed, and the stores there have no room for that", d.Ino, total, p.sites[site])
				}
				b.stores[d.BlobName] = append(b.stores[d.BlobName], best)
				b.bytes[best] += d.Size
			}
		}
	}
	if !tight {
		b.stores = nil
	}
	return b, nil
}
