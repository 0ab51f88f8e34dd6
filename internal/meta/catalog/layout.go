package catalog

import (
	"math"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// The first page of a layout comes with every open and save, so it is small.
// Whoever asks for more is reading a fragmented file, and gets a lot.
const (
	firstPageExtents = 64
	firstPageInline  = MaxInline
	laterPageExtents = 2048
	laterPageInline  = 1 << 20
	// A whole layout is cut short at about this many bytes, which is some 300,000 extents.
	wholeBytes = 6 << 20
)

// pageRoom is what a page of a layout may hold.
type pageRoom struct {
	extents int
	inline  uint64
	bytes   int
}

func roomFrom(offset uint64) pageRoom {
	if offset == 0 {
		return pageRoom{firstPageExtents, firstPageInline, wholeBytes}
	}
	return pageRoom{laterPageExtents, laterPageInline, wholeBytes}
}

// Layout returns one page of a file's layout, starting with the extent that
// holds or follows from.
func Layout(r kv.Reader, env Env, ino uint64, c Contents, from uint64) (*wire.Layout, error) {
	f := reading(peekingStores{r}).openContents(ino, c)
	return f.layout(f.sites(env), from, roomFrom(from))
}

// WholeLayout is Layout with as much as one reply can hold.
func WholeLayout(r kv.Reader, env Env, ino uint64, c Contents, from uint64) (*wire.Layout, error) {
	f := reading(peekingStores{r}).openContents(ino, c)
	return f.layout(f.sites(env), from, pageRoom{math.MaxInt, wholeBytes, wholeBytes})
}

func (f *file) layout(sites wire.Sites, from uint64, room pageRoom) (*wire.Layout, error) {
	layout := &wire.Layout{Version: f.version, Sites: uint32(sites)}
	listed := make(map[BlobID]uint32)
	f.eachExtent(from, func(e Extent) bool {
		layout.MoreFrom = e.Offset
		if len(layout.Extents) == room.extents || room.bytes <= 0 {
			return false
		}
		index, ok := listed[e.Blob]
		if !ok {
			b := f.anyBlob(e.Blob)
			if b == nil {
				f.broken(blobKey(f.ino, e.Blob))
				return false
			}
			blob := f.asKnown(f.forReaders(b)).Wire()
			if b.Inline != 0 {
				if b.Size > room.inline {
					return false
				}
				room.inline -= b.Size
				blob.Inline = f.inlineBytes(b)
			}
			room.bytes -= blob.SizeVT()
			index = uint32(len(layout.Blobs))
			listed[e.Blob] = index
			layout.Blobs = append(layout.Blobs, blob)
		}
		extent := &wire.Extent{Offset: e.Offset, Length: e.Length, Blob: index, BlobOffset: e.BlobOffset}
		layout.Extents = append(layout.Extents, extent)
		room.bytes -= extent.SizeVT() + 2 // with its tag and length
		layout.MoreFrom = 0
		return true
	})
	if f.err != nil {
		return nil, f.err
	}
	return layout, nil
}

// Summary returns a layout that has only its version and sites.
func Summary(r kv.Reader, env Env, ino uint64, c Contents) (*wire.Layout, error) {
	f := reading(peekingStores{r}).openContents(ino, c)
	return f.summary(env), f.close()
}

func (f *file) summary(env Env) *wire.Layout {
	return &wire.Layout{Version: f.version, Sites: uint32(f.sites(env)), Withheld: true}
}

// Sites returns the sites that hold the whole of a file's newest generation.
func Sites(r kv.Reader, env Env, ino uint64, c Contents) (wire.Sites, error) {
	f := reading(peekingStores{r}).openContents(ino, c)
	return f.sites(env), f.close()
}

// IsSafe reports whether both sites are up, and Confirm would pass at a glance.
func IsSafe(r kv.Reader, env Env, ino uint64, c Contents) bool {
	f := reading(peekingStores{r}).openContents(ino, c)
	safe := env.Sites == wire.BothSites && f.knownWhole(wire.BothSites) && f.sites(env) == wire.BothSites
	return f.close() == nil && safe
}

func (f *file) sites(env Env) wire.Sites {
	sites := f.recordedAt(env)
	doubted := f.trouble().doubted
	if f.blobs == 0 || f.short.single == 0 && !f.mayUse(doubted[0]) && !f.mayUse(doubted[1]) {
		return sites
	}
	if f.blobs > fewBlobs { // too many to look at, so a site counts only if the head vouches for it
		for site := range doubted {
			vouched := f.short.lacking[site] == 0 && !f.mayUse(doubted[site]) || env.Sites.Has(site) && f.knownWhole(env.Sites)
			if !vouched {
				sites &^= wire.SiteSet(site)
			}
		}
		return sites
	}
	held := sites
	f.eachBlob(func(b *Blob) bool {
		if b.Inline == 0 {
			held &= f.asKnown(b).sites()
		}
		return held != 0
	})
	if f.knownWhole(env.Sites) { // some of those blobs may only be waiting for their release
		held |= sites & env.Sites
	}
	return held
}

// NoteAltered is for files whose names or attributes a site that is away may not know. Their marks leave it out until it is back.
func NoteAltered(tx kv.Txn, env Env, inos []uint64) error {
	if env.Parted == 0 {
		return nil
	}
	k := writing(tx)
	for _, ino := range inos {
		if f, ok := k.open(ino); ok && f.version < env.Parted {
			f.version = env.Parted
			f.flush()
		}
	}
	return k.close()
}

// recordedAt returns the sites that have the record of the file's last change, and so
// its inline blobs too. The mode that it was numbered in does not tell: a record that
// was meant for both sites can be committed after one has been dropped.
func (f *file) recordedAt(env Env) wire.Sites {
	switch {
	case env.Sites != 0 && f.short.undestaged > 0: // as it is counted
		return env.Sites
	case env.Parted == 0:
		return f.savedAt | env.Sites
	case f.version == 0 || f.version >= env.Parted:
		return env.Sites
	}
	return wire.BothSites
}

// peekingStores reads the table of stores as it is committed. An open must not
// wait for the link because some store's free space has just changed.
type peekingStores struct{ kv.Reader }

func (r peekingStores) Get(key []byte) ([]byte, bool) {
	if key[0] == 'S' || key[0] == troubleKey[0] {
		return r.Peek(key)
	}
	return r.Reader.Get(key)
}
