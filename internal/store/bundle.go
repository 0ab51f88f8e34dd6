package store

import (
	"context"
	"crypto/sha256"
	"errors"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/store/disk"
)

// A bundle is the puts of one message that have one user and one second hop. They share a write, a sync, a message to
// the other store and a reply, which is most of what a small put costs. Each stays a blob of its own, with its own
// grant, receipt and outcome. See journal/201-bundles.md.
type bundle struct {
	requests []*wire.StoreRequest
	cost     int64
}

// A bundleKey is what the puts of a bundle have in common.
type bundleKey struct {
	user, forward        uint32
	forwards, anyForward bool
}

func (c *calls) bundleKeyOf(h *wire.UploadHeader) bundleKey {
	return bundleKey{userOf(c.peer, h), h.GetForward(), h.Forward != nil, h.GetAnyForward()}
}

// putBundle keeps the sound puts of a bundle, and forwards them meanwhile if it is asked to.
func (c *calls) putBundle(ctx context.Context, requests []*wire.StoreRequest) (replies []*wire.StoreReply) {
	var puts []*wire.PutBlob
	var admitted []*wire.StoreReply // one for each of the puts
	for _, req := range requests {
		reply := &wire.StoreReply{Id: req.Id, Failure: wire.FailureOf(c.admitPut(ctx, req.Put))}
		if replies = append(replies, reply); reply.Failure == nil {
			puts, admitted = append(puts, req.Put), append(admitted, reply)
		}
	}
	if len(puts) == 0 {
		return replies
	}
	var local sync.WaitGroup
	var keptAt time.Time
	local.Go(func() {
		for i, kept := range c.keepPuts(ctx, puts) {
			admitted[i].Receipt, admitted[i].Failure = kept.Receipt, kept.Failure
		}
		keptAt = time.Now()
	})
	if puts[0].Header.Forward != nil {
		for i, forwarded := range c.others.ForwardPuts(ctx, puts) {
			admitted[i].Forwarded = forwarded
		}
	}
	local.Wait()
	heldUp := int64(time.Since(keptAt))
	for _, reply := range admitted {
		reply.HeldUp = heldUp
	}
	return replies
}

func (c *calls) admitPut(ctx context.Context, put *wire.PutBlob) error {
	header := put.Header
	if header.Forward != nil && isServer(c.peer) {
		return errForwardedTwice
	}
	if err := c.mayWrite(ctx, c.peer, header.Grant, header.Ino, header.Blob); err != nil {
		return err
	}
	if wire.Checksum(0, put.Chunk.GetData()) != put.Chunk.GetChecksum() {
		return errChecksum
	}
	header.User = userOf(c.peer, header)
	return decline(header, &c.gauges.puts)
}

// keepPuts makes a copy here of each put.
func (s *server) keepPuts(ctx context.Context, puts []*wire.PutBlob) []*wire.Placed {
	blobs, results := make([]disk.Small, len(puts)), make([]*wire.Placed, len(puts))
	digests := make([][sha256.Size]byte, len(puts))
	for i, put := range puts {
		blobs[i] = disk.Small{Blob: blobOf(put.Header.Ino, put.Header.Blob), Data: put.Chunk.GetData(), Checksum: put.Chunk.GetChecksum()}
		digests[i] = sha256.Sum256(blobs[i].Data)
		s.attempts.begin(blobs[i].Blob)
	}
	start := s.gauges.puts.Begin()
	copies, refusal := s.disk.PutAll(blobs)
	s.gauges.puts.End(start)
	for i, b := range blobs {
		c, err := disk.Copy{}, refusal
		switch {
		case i < len(copies):
			c, err = copies[i], nil
		case errors.Is(refusal, wire.NoSpace) && len(blobs) > 1: // there may be room for some
			c, err = s.disk.Put(b.Blob, b.Data, b.Checksum)
		}
		r, err := s.receiptWith(digests[i][:], c, err)
		if err != nil {
			r, err = s.reconsider(ctx, b.Blob, err, known(digests[i][:]))
		}
		s.attempts.end(b.Blob)
		results[i] = placed(r, err)
	}
	for i, put := range puts { // all at once, so that they share a message
		if r := results[i].Receipt; r != nil {
			s.tellPrimary(put.GetHeader(), r)
		}
	}
	return results
}
