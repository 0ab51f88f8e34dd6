package meta

import (
	"context"

	"github.com/twinfs/twinfs/internal/procs"
	"github.com/twinfs/twinfs/internal/wire"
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
	defer reads[0].from.share.endTurn()
	for _, c := range reads {
		s.answerRead(c)
	}
}

// A bundler gathers the reads of one batch from one stream.
type bundler struct {
	*server
	batch int // requests
	reads []call
}

func (b *bundler) add(c call) {
	listing := c.GetReadDir() != nil // which the others should not wait for
	if listing {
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
	from := reads[0].from
	if from.beginTurn() {
		if b.batch == 1 && reads[0].GetReadDir() == nil && !b.readsCold.holds() {
			b.answerReads(reads)
			return
		}
		select {
		case b.server.reads <- reads:
			return
		case <-from.ctx.Done():
			from.share.endTurn()
		}
	}
	for _, c := range reads {
		c.refuse(wire.WrongServer)
	}
}
