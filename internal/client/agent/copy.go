package agent

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"

	"github.com/twinfs/twinfs/internal/base/sizes"
	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// An upload can take a range of one of its user's readings, which the stores then copy. An upload's stream has no answers before
// its end, so the command names the reading there, and then asks the reading how much was copied.

// mostCopied at a time lets a command show its progress.
const mostCopied = 256 << 20

// A source is a reading that uploads can name.
type source struct {
	number int64
	user   uint32
	copied chan int64 // has the length of a copy, until the command has asked for it

	mu     sync.Mutex    // held for a copy
	handle *files.Handle // nil once the reading has ended
}

// offer lets uploads copy from a handle, until end has returned.
func (s *Server) offer(handle *files.Handle, caller *wire.Caller) (from *source, end func()) {
	from = &source{number: rand.Int64(), user: caller.GetUid(), copied: make(chan int64, 1), handle: handle}
	s.sources.Store(from.number, from)
	return from, func() {
		s.sources.Delete(from.number)
		from.mu.Lock()
		defer from.mu.Unlock()
		from.handle = nil
	}
}

var errNoSource = wire.Errorf(wire.Invalid, "the file to be copied is not open")

// copyInto carries out a copyFrame.
func (s *Server) copyInto(ctx context.Context, put *files.Put, caller *wire.Caller, payload []byte) error {
	found, _ := s.sources.Load(numberAt(payload, 0))
	from, _ := found.(*source)
	if from == nil || from.user != caller.GetUid() {
		return errNoSource
	}
	from.mu.Lock()
	defer from.mu.Unlock()
	if from.handle == nil {
		return errNoSource
	}
	n, err := put.CopyFrom(ctx, from.handle, numberAt(payload, 1), numberAt(payload, 2))
	if err != nil {
		return err
	}
	select {
	case from.copied <- n:
		return nil
	default: // nobody has asked for the last
		return errMalformed
	}
}

// awaitCopy answers a copiedFrame.
func (from *source) awaitCopy(ctx context.Context) (int64, error) {
	select {
	case n := <-from.copied:
		return n, nil
	case <-ctx.Done():
		return 0, wire.Interrupted
	}
}

// CopyFrom is files.Put's. If it fails, the reading may have been closed.
func (p *Put) CopyFrom(ctx context.Context, from *Reading, offset, length int64) (int64, error) {
	number := numberAt(from.opened.GetData(), 0) // an older mount gives none
	if number < 0 || from.client != p.client || length < sizes.Copied {
		return 0, nil
	}
	length = min(length, int64(from.Attr().GetSize())-offset, mostCopied) // the mount's own file may have grown since
	defer from.begin(ctx)()
	p.unsent = appendFrame(p.unsent, copyFrame, encodeNumbers(number, offset, length))
	if err := p.flush(ctx); err != nil {
		return 0, err
	}
	var reply *wire.Reply
	answered := make(chan error, 1)
	go func() {
		var err error
		reply, err = from.ask(copiedFrame)
		answered <- err
	}()
	select {
	case err := <-answered:
		if err != nil {
			return 0, err
		}
		return numberAt(reply.GetData(), 0), nil
	case <-p.ended:
		from.Discard()
		return 0, cmp.Or(p.err, <-answered, errMalformed)
	}
}
