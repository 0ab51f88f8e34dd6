package meta

import (
	"context"

	"github.com/twinfs/twinfs/internal/base/procs"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	readQueue = 1024
	// Waking a reader costs about as much as a read, so those of a large batch are
	// handed over in bundles. There are still several, in case they wait for the disk.
	bundlesInBatch = 4
	maxBundle      = 16
)

// startReaders starts the goroutines that answer reads. There are more of them
// than processors, since some wait for the disk.
func (s *server) startReaders() {
	for range 4 * procs.Most() {
		s.tasks.Go(func() {
			ctx, cancel := context.WithCancel(s.ctx) // a shared one's channel would be contended
			defer cancel()
			for {
				select {
				case reads := <-s.reads:
					s.answerReads(reads)
				case <-ctx.Done():
					return
				}
			}
		})
	}
}

// answerReads ends the turn that they share.
func (s *server) answerReads(reads []call) {
	defer s.limits.turns.Release(reads[0].person(), 1)
	for _, c := range reads {
		s.answerRead(c)
	}
}

// A bundler gathers one person's reads from one batch.
type bundler struct {
	*server
	batch int // requests
	reads []call
}

func (b *bundler) add(c call) {
	listing := c.GetReadDir() != nil // which the others should not wait for
	if listing || len(b.reads) > 0 && b.reads[0].Caller.GetUid() != c.Caller.GetUid() {
		b.handOver()
	}
	size := min(max(b.batch/bundlesInBatch, 1), maxBundle)
	if b.reads == nil {
		b.reads = make([]call, 0, size)
	}
	if b.reads = append(b.reads, c); listing || len(b.reads) == size {
		b.handOver()
	}
}

// handOver has the gathered reads answered. One that came alone is not worth a reader,
// unless it is likely to wait for the disk.
func (b *bundler) handOver() {
	reads := b.reads
	if b.reads = nil; len(reads) == 0 {
		return
	}
	s, ctx, who := b.server, reads[0].from.ctx, reads[0].person()
	switch {
	case !s.limits.turns.TryAcquire(who, 1):
		s.tasks.Go(func() { // the stream may have others' requests behind these
			if s.limits.turns.Acquire(ctx, who, 1) == nil {
				s.answerReads(reads)
			} else {
				refuseAll(reads)
			}
		})
	case b.batch == 1 && reads[0].GetReadDir() == nil && !s.readsCold.holds():
		s.answerReads(reads)
	default:
		select {
		case s.reads <- reads:
		case <-ctx.Done():
			s.limits.turns.Release(who, 1)
			refuseAll(reads)
		}
	}
}

func refuseAll(calls []call) {
	for _, c := range calls {
		c.refuse(wire.WrongServer)
	}
}
