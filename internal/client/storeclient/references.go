package storeclient

import (
	"context"
	"errors"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A Copied is a Source whose bytes are on the stores already, and so need not pass through the client. It must be longer
// than SmallBlob, and needs protocol 8. Its upload fails with Gone if the first store cannot read those bytes.
type Copied struct {
	Size int64
	// References is asked at each attempt, for the freshest grants.
	References func(context.Context) []*wire.Reference
}

// Wait implements Source.
func (c *Copied) Wait(context.Context, int64) (int64, bool, error) { return c.Size, true, nil }

// ReadAt implements Source.
func (c *Copied) ReadAt([]byte, int64) (int, error) {
	return 0, wire.Errorf(wire.Gone, "the bytes of a copy are not on this machine")
}

// refer sends the whole of an upload as references.
func (s *Stream) refer(references []*wire.Reference) (reply *wire.UploadReply, err error) {
	for i := 0; i < len(references) && err == nil; i++ {
		err = s.say(&wire.UploadPart{Reference: references[i], Last: i == len(references)-1})
	}
	for err == nil && reply.GetReceipt() == nil { // finish would hold the time of the whole copy against the store
		reply, err = s.receive()
	}
	if errors.Is(err, wire.Gone) {
		return nil, sourceError{err}
	}
	return reply, err
}
