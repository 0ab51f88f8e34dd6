package catalog

import (
	"slices"

	"github.com/twinfs/twinfs/internal/kv"
)

// batch is how many blobs or pages one transaction gets rid of.
const batch = 256

// Drop removes a bounded part of a file that nobody can read any more, and
// reports whether all of it is gone.
func Drop(tx kv.Txn, _ Env, ino uint64, c *Contents) (done bool, err error) {
	if c.Generation == 0 {
		return true, nil
	}
	f, ok := writing(tx).open(ino)
	if ok && !f.dropSome() {
		*c = Contents{Generation: c.Generation}
		return false, f.close()
	}
	*c = Contents{}
	return f.err == nil, f.close()
}

// dropSome works from the front, pages before blobs, so that what is left is
// always a well-formed file.
func (f *file) dropSome() (done bool) {
	end, pages := uint64(infinity), 0
	f.storedPages(0, func(p *page) bool {
		if pages++; pages == batch {
			end = p.end
		}
		return pages < batch
	})
	f.splice(0, end)
	f.version++
	f.releaseOrDefer(f.uses)
	if end == infinity {
		var blobs []*Blob // those that only a deferred release keeps
		f.eachBlob(func(b *Blob) bool {
			blobs = append(blobs, b)
			return len(blobs) < batch
		})
		for _, b := range blobs {
			f.remove(b)
		}
	}
	if end != infinity || f.blobs > 0 {
		f.flush()
		return false
	}
	f.endReview()
	f.flushPages()
	f.recount()
	f.tx.Delete(headKey(f.ino))
	return true
}

// releaseOrDefer releases the first blobs now and queues the rest, so that
// truncating a file of many blobs does not hold up everyone else.
func (f *file) releaseOrDefer(uses []use) {
	now := min(len(uses), batch)
	f.release(uses[:now])
	for later := range slices.Chunk(uses[now:], batch) {
		v := appendUints(newValue(16+8*len(later)), f.ino, uint64(len(later)))
		for _, u := range later {
			v = appendUints(u.id.append(v, f.ino), uint64(-u.bytes))
		}
		f.tx.Put(queueKey(releases, f.nextPlace()), v)
	}
}

func (d *decoder) release() (ino uint64, uses []use) {
	ino = d.Uint()
	uses = make([]use, d.count())
	for i := range uses {
		uses[i] = use{d.blobID(ino), -int64(d.upTo(MaxFileSize))}
	}
	return ino, uses
}

// NextRelease returns the place of the first deferred release in a span, or zero.
func NextRelease(r kv.Reader, span Span) (place uint64) {
	reading(r).scanQueue(releases, span, func(key, _ []byte) bool {
		place = lastNumber(key)
		return false
	})
	return place
}

// Release carries out a deferred release.
func Release(tx kv.Txn, place uint64) error {
	var ino uint64
	var uses []use
	k, key := writing(tx), queueKey(releases, place)
	if k.load(key, func(d *decoder) { ino, uses = d.release() }) {
		tx.Delete(key)
		if f, ok := k.open(ino); ok {
			f.release(uses)
			f.flush()
		}
	}
	return k.close()
}
