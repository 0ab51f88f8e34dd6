package store

import (
	"bytes"
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/internal/client/storeclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	composeBuffer  = 4 << 20
	composeReaders = 32
)

// compose makes one blob out of pieces of others. It fills a buffer from many
// pieces at once, since they are mostly tiny and may be on other stores.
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
		readers, ctx := errgroup.WithContext(ctx)
		readers.SetLimit(composeReaders)
		for rest := buffer; len(rest) > 0; {
			piece := pieces[0]
			n := min(int64(len(rest)), int64(piece.Length)-used)
			from := storeclient.Range{Ino: c.Ino, Blob: c.Sources[piece.Blob], Offset: int64(piece.BlobOffset) + used, Length: n, Repair: repair}
			into := rest[:n:n]
			readers.Go(func() error { return s.readPiece(ctx, from, into) })
			rest, used = rest[n:], used+n
			if used == int64(piece.Length) {
				pieces, used = pieces[1:], 0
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

// readPiece fills p from this store's own copy if it has a good one.
func (s *server) readPiece(ctx context.Context, from storeclient.Range, p []byte) error {
	for _, held := range from.Blob.Copies {
		if held.Store != s.identity.Load().store {
			continue
		}
		if r, err := s.disk.Reader(nameOf(&wire.CopyName{Ino: from.Ino, Blob: from.Blob.Id, Serial: held.Serial})); err == nil {
			err = r.Fill(p, from.Offset)
			r.Close()
			if err == nil {
				return nil
			}
		}
	}
	return s.others.Copy(ctx, bytes.NewBuffer(p[:0]), from)
}
