package catalog

import (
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
)

// Layout returns one page of a file's layout, starting with the extent that
// holds or follows from.
func Layout(r kv.Reader, env Env, ino uint64, c Contents, from uint64) (*wire.Layout, error) {
	f := reading(peekingStores{r}).openContents(ino, c)
	return f.layout(f.sites(env), from)
}

func (f *file) layout(sites wire.Sites, from uint64) (*wire.Layout, error) {
	layout := &wire.Layout{Version: f.version, Sites: uint32(sites)}
	extents, inline := firstPageExtents, uint64(firstPageInline)
	if from > 0 {
		extents, inline = laterPageExtents, laterPageInline
	}
	listed := make(map[BlobID]uint32)
	f.eachExtent(from, func(e Extent) bool {
		layout.MoreFrom = e.Offset
		if len(layout.Extents) == extents {
			return false
		}
		index, ok := listed[e.Blob]
		if !ok {
			b := f.anyBlob(e.Blob)
			if b == nil {
				f.broken(blobKey(f.ino, e.Blob))
				return false
			}
			blob := f.asKnown(b).Wire()
			if b.Inline != 0 {
				if b.Size > inline {
					return false
				}
				inline -= b.Size
				blob.Inline = f.inlineBytes(b)
			}
			index = uint32(len(layout.Blobs))
			listed[e.Blob] = index
			layout.Blobs = append(layout.Blobs, blob)
		}
		layout.Extents = append(layout.Extents, &wire.Extent{Offset: e.Offset, Length: e.Length, Blob: index, BlobOffset: e.BlobOffset})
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
	return &wire.Layout{Version: f.version, Sites: uint32(f.sites(env)), Withheld: true}, f.close()
}

// Sites returns the sites that hold the whole of a file's newest generation.
func Sites(r kv.Reader, env Env, ino uint64, c Contents) (wire.Sites, error) {
	f := reading(peekingStores{r}).openContents(ino, c)
	return f.sites(env), f.close()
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

// recordedAt returns the sites that have the record of the file's last save, and so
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
