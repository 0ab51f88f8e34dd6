package store

import (
	"context"
	"io"
	"slices"
	"sync"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/base/sizes"
	"github.com/twinfs/twinfs/internal/client/storeclient"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// An upload's parts may refer to bytes that the grid has already. Its first store reads those, if the client may, and from there
// on it is an upload like any other. See journal/534-copies-within-the-grid.md.

// A resolver gives the bytes of an upload's references as ordinary parts.
type resolver struct {
	server *server
	ctx    context.Context
	stop   context.CancelFunc
	peer   auth.Identity
	// parts brings the bytes of the present reference, and is closed once err is set. It is nil between references.
	parts   chan transport.Buffer
	err     error
	isLast  bool
	reading sync.WaitGroup

	part     storeclient.ReceivedPart
	size     uint64
	checksum uint32
}

func (s *server) newResolver(ctx context.Context) *resolver {
	r := &resolver{server: s, peer: transport.Peer(ctx)}
	r.ctx, r.stop = context.WithCancel(ctx)
	return r
}

func (r *resolver) close() {
	r.stop()
	r.reading.Wait()
	r.part.Release()
}

// next returns a part, whose bytes last until the next call. It asks sent for the client's parts as it needs them.
func (r *resolver) next(sent func() (*storeclient.ReceivedPart, error)) (*storeclient.ReceivedPart, error) {
	r.part.Release()
	for {
		if r.parts == nil {
			part, err := sent()
			if err != nil || part.Reference == nil {
				return part, err
			}
			if err := r.begin(part); err != nil {
				return nil, err
			}
		}
		if bytes, more := <-r.parts; more {
			r.size, r.checksum = r.size+uint64(bytes.Len()), wire.Checksum(r.checksum, bytes.ReadOnlyData())
			r.part.Take(bytes)
			return &r.part, nil
		}
		switch r.parts = nil; {
		case r.err != nil:
			return nil, errNoSource(r.err)
		case r.isLast:
			r.part.Last, r.part.Size, r.part.Checksum = true, r.size, r.checksum
			return &r.part, nil
		}
	}
}

// errNoSource is of one kind whatever the cause. It is not this store's fault, and the client can still send the bytes itself.
func errNoSource(cause error) error {
	return wire.Errorf(wire.Gone, "the bytes that an upload refers to cannot be read: %v", cause)
}

func (r *resolver) begin(part *storeclient.ReceivedPart) error {
	ref, s := part.Reference, r.server
	req := &wire.ReadCopy{Grant: ref.Grant, Copy: &wire.CopyName{Ino: ref.Ino, Blob: ref.Blob.GetId()}, Pass: ref.Pass}
	if size := ref.Blob.GetSize(); size > wire.MaxBlob || ref.Offset > size || ref.Length > size-ref.Offset || len(part.Data)+len(ref.Blob.GetInline()) > 0 || ref.Blob == nil {
		return errNoSource(wire.Errorf(wire.Invalid, "a reference must stand alone, and lie within a stored blob"))
	}
	if err := s.mayRead(r.ctx, r.peer, req); err != nil {
		return errNoSource(err)
	}
	if err := s.mayReadRanges(r.peer, req, ranges.Set{ranges.Of(ref.Offset, ref.Length)}); err != nil {
		return errNoSource(err)
	}
	const ahead = 4
	parts := make(chan transport.Buffer, ahead)
	r.parts, r.isLast = parts, part.Last
	from := storeclient.Range{Grant: ref.Grant, Ino: ref.Ino, Blob: ref.Blob, Offset: int64(ref.Offset), Length: int64(ref.Length)}
	r.reading.Go(func() {
		defer close(parts)
		r.err = s.copyNearest(r.ctx, partWriter{r.ctx, parts}, from)
	})
	return nil
}

// copyNearest takes as much as it can from this store's own copy.
func (s *server) copyNearest(ctx context.Context, w io.Writer, from storeclient.Range) error {
	if own := s.ownCopy(from); own != nil {
		defer own.Close()
		buffer := transport.NewBuffer(int(sizes.Part))
		defer buffer.Free()
		for from.Length > 0 {
			p := buffer.ReadOnlyData()[:min(from.Length, sizes.Part)]
			if own.Fill(p, from.Offset) != nil {
				break
			}
			if _, err := w.Write(p); err != nil {
				return err
			}
			from.Offset, from.Length = from.Offset+int64(len(p)), from.Length-int64(len(p))
		}
	}
	return s.others.Copy(ctx, w, from)
}

type partWriter struct {
	ctx   context.Context
	parts chan<- transport.Buffer
}

func (w partWriter) Write(p []byte) (int, error) {
	for piece := range slices.Chunk(p, int(sizes.Part)) {
		bytes := transport.NewBuffer(len(piece))
		copy(bytes.ReadOnlyData(), piece)
		select {
		case w.parts <- bytes:
		case <-w.ctx.Done():
			return 0, w.ctx.Err()
		}
	}
	return len(p), nil
}
