package catalog

import (
	"slices"

	"github.com/twinfs/twinfs/internal/meta/kv"
)

// How many blobs, and how many detached pages, one transaction gets rid of.
const (
	batch        = 256
	releasePages = 64
)

// Drop removes a bounded part of a file that nobody can read any more, and
// reports whether all of it is gone. Pages may be left for Release. Its earlier
// versions must have been dropped.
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

// dropSome takes the extents before the blobs, so that what is left is always a
// well-formed file.
func (f *file) dropSome() (done bool) {
	f.splice(0, infinity)
	f.version++
	f.releaseOrDefer(f.uses)
	var blobs []*Blob // those that only a deferred release keeps
	f.eachBlob(func(b *Blob) bool {
		blobs = append(blobs, b)
		return len(blobs) < batch
	})
	for _, b := range blobs {
		f.remove(b)
	}
	if swept := f.sweep(); f.blobs > 0 || !swept {
		f.flush()
		return false
	}
	f.endReview()
	f.clearWaste()
	f.flushPages()
	f.recount()
	f.deleteHead()
	return true
}

// A release is work that a large cut left for later, so as not to hold up everyone else.
// Until it is done, blobs count as in use some bytes that are not.
type release struct {
	ino   uint64
	uses  []use    // falls in the use of blobs
	pages []uint64 // subtrees that are no longer in the file

	sifting sifting // for a sweep that is not of the oldest deadlists
}

func (r release) isSweep() bool { return len(r.uses) == 0 && len(r.pages) == 0 }

// releaseOrDefer releases the first blobs now and queues the rest.
func (f *file) releaseOrDefer(uses []use) {
	now := min(len(uses), batch)
	f.release(uses[:now])
	f.deferRelease(uses[now:], nil)
}

func (f *file) deferRelease(uses []use, pages []uint64) {
	for some := range slices.Chunk(uses, batch) {
		f.tx.Put(queueKey(releases, f.nextPlace()), release{ino: f.ino, uses: some}.encode())
	}
	for some := range slices.Chunk(pages, releasePages) {
		f.tx.Put(queueKey(releases, f.nextPlace()), release{ino: f.ino, pages: some}.encode())
	}
}

func (r release) encode() []byte {
	v := appendUints(newValue(16+8*len(r.uses)), r.ino, uint64(len(r.uses)))
	for _, u := range r.uses {
		v = appendUints(u.id.append(v, r.ino), uint64(-u.bytes))
	}
	v = appendUints(appendUints(v, uint64(len(r.pages))), r.pages...)
	if r.sifting.end != 0 {
		v = appendString(appendUints(v, r.sifting.end), string(r.sifting.from))
	}
	return v
}

func (d *decoder) release() release {
	r := release{ino: d.Uint()}
	r.uses = make([]use, d.count())
	for i := range r.uses {
		r.uses[i] = use{d.blobID(r.ino), -int64(d.upTo(MaxFileSize))}
	}
	r.pages = make([]uint64, d.count())
	for i := range r.pages {
		r.pages[i] = d.Uint()
	}
	if d.More() {
		r.sifting = sifting{end: d.Uint(), from: d.Bytes()}
	}
	return r
}

// NextRelease returns the place of the first deferred release in a span, or zero.
func NextRelease(r kv.Reader, span Span) (place uint64) {
	reading(r).scanQueue(releases, span, func(key, _ []byte) bool {
		place = lastNumber(key)
		return false
	})
	return place
}

// Release carries out a deferred release. What lies below its pages joins the queue.
func Release(tx kv.Txn, place uint64) error {
	var r release
	k, key := writing(tx), queueKey(releases, place)
	if !k.load(key, func(d *decoder) { r = d.release() }) {
		return k.close()
	}
	tx.Delete(key)
	f, exists := k.open(r.ino)
	f.uses = r.uses
	var below []uint64
	for _, id := range r.pages {
		p := k.readPage(r.ino, id)
		f.freePage(id)
		for _, c := range p.children {
			below = append(below, c.id)
		}
		for _, e := range p.extents {
			f.use(e.Blob, -int64(e.Length))
		}
	}
	f.deferRelease(nil, below)
	if exists {
		f.releaseOrDefer(f.uses)
		if r.sifting.end != 0 {
			f.sift(r.sifting)
		} else if r.isSweep() && !f.sweep() {
			f.deferSweep()
		}
		f.flush()
	}
	return k.close()
}
