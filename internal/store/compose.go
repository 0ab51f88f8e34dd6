package store

import (
	"context"
	"sort"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/client/storeclient"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/store/disk"
)

const (
	composeBuffer  = 4 << 20
	composeReaders = 32
)

// A stretch is the part of a piece that goes into the present buffer.
type stretch struct {
	ranges.Range // of its source
	into         []byte
}

// compose makes one blob out of pieces of others. They are mostly tiny, and may be on other stores.
// So it fills a buffer at a time, and reads all that it needs of each source together.
func (s *server) compose(ctx context.Context, c *wire.ComposeBlob, repair bool) (*wire.Receipt, error) {
	total, err := composedSize(c)
	if err != nil {
		return nil, err
	}
	if err := s.disk.Accepting(total); err != nil {
		return nil, err
	}
	w := s.disk.Create(blobOf(c.Ino, c.Id))
	defer w.Close()
	w.Background = repair
	buffer := make([]byte, min(total, composeBuffer))
	pieces, used := c.Pieces, int64(0) // used is how much of the first piece is done
	for ; total > 0; total -= int64(len(buffer)) {
		buffer = buffer[:min(total, composeBuffer)]
		bySource := make([][]stretch, len(c.Sources))
		for rest := buffer; len(rest) > 0; {
			piece := pieces[0]
			n := min(int64(len(rest)), int64(piece.Length)-used)
			if n > 0 {
				bySource[piece.Blob] = append(bySource[piece.Blob], stretch{ranges.Of(piece.BlobOffset+uint64(used), uint64(n)), rest[:n]})
			}
			rest, used = rest[n:], used+n
			if used == int64(piece.Length) {
				pieces, used = pieces[1:], 0
			}
		}
		readers, ctx := errgroup.WithContext(ctx)
		readers.SetLimit(composeReaders)
		for i, stretches := range bySource {
			if len(stretches) > 0 {
				readers.Go(func() error {
					return s.readStretches(ctx, storeclient.Range{Ino: c.Ino, Blob: c.Sources[i], Repair: repair}, stretches)
				})
			}
		}
		if err := readers.Wait(); err != nil {
			return nil, err
		}
		if _, err := w.Write(buffer); err != nil {
			return nil, err
		}
	}
	return s.receipt(w.Commit())
}

func composedSize(c *wire.ComposeBlob) (total int64, err error) {
	for _, piece := range c.Pieces {
		if int(piece.Blob) >= len(c.Sources) {
			return 0, wire.Errorf(wire.Invalid, "a piece of source %d, of %d", piece.Blob, len(c.Sources))
		}
		size := c.Sources[piece.Blob].Size
		if size > wire.MaxBlob || piece.BlobOffset > size || piece.Length > size-piece.BlobOffset {
			return 0, wire.Errorf(wire.Invalid, "a piece lies outside its source")
		}
		total += int64(piece.Length)
		if total > wire.MaxBlob {
			return 0, wire.Errorf(wire.TooLarge, "a blob holds at most %d bytes", wire.MaxBlob)
		}
	}
	return total, nil
}

func (s *server) readStretches(ctx context.Context, from storeclient.Range, stretches []stretch) error {
	wanted := make([]ranges.Range, len(stretches))
	for i, x := range stretches {
		wanted[i] = x.Range
	}
	set := ranges.New(wanted...)
	packed := make([]byte, set.Size())
	if err := s.readRanges(ctx, from, packed, set); err != nil {
		return err
	}
	parts := make([][]byte, len(set))
	for i, r := range set {
		parts[i], packed = packed[:r.To-r.From], packed[r.To-r.From:]
	}
	for _, x := range stretches {
		i := sort.Search(len(set), func(i int) bool { return set[i].To > x.From })
		copy(x.into, parts[i][x.From-set[i].From:])
	}
	return nil
}

// readRanges fills p from this store's own copy if it has a good one.
func (s *server) readRanges(ctx context.Context, from storeclient.Range, p []byte, set ranges.Set) error {
	if own := s.ownCopy(from); own != nil {
		defer own.Close()
		if _, err := own.FillRanges(p, set); err == nil {
			return nil
		}
	}
	return s.others.CopyRanges(ctx, from, p, set)
}

// ownCopy opens this store's copy of a range's blob, or returns nil.
func (s *server) ownCopy(of storeclient.Range) *disk.Reader {
	for _, held := range of.Blob.Copies {
		if self := s.identity.Load(); self == nil || held.GetStore() != self.store {
			continue
		}
		if r, err := s.disk.Reader(nameOf(&wire.CopyName{Ino: of.Ino, Blob: of.Blob.Id, Serial: held.GetSerial()})); err == nil {
			return r
		}
	}
	return nil
}
