package files

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/client/idmap"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// pinWindow is how much of a file is pinned by one look at its layout.
	pinWindow = 1 << 30
	// A small file that has just been saved is on no store yet. A pin waits for it, and for a layout that has moved, in so many pauses.
	pinTries, pinPause = 20, 500 * time.Millisecond
)

// KeepAtCentre makes a request about the caller's pins in the centre's relays. For an ADD it takes a file, which the caller must be allowed to read.
func (e *Engine) KeepAtCentre(ctx context.Context, caller *wire.Caller, sent *wire.PinRequest) (*wire.PinReply, error) {
	relays := e.blobs.Relays()
	if err := relays.CheckPins(); err != nil {
		return nil, err
	} else if caller.Uid == idmap.Nobody {
		return nil, wire.Errorf(wire.NotPermitted, "only a user with an account on the grid can have pins; see `twinfs whoami`")
	}
	req := &wire.PinRequest{
		Step: sent.Step, KeepNanos: sent.KeepNanos, Absent: sent.Absent, Pin: &wire.Pin{Uid: caller.Uid, Path: sent.Pin.GetPath(), Run: sent.Pin.GetRun(), Finished: sent.Pin.GetFinished()},
	}
	if req.Step != wire.PinRequest_ADD {
		return relays.TellAll(ctx, req)
	}
	h, err := e.Open(ctx, caller, sent.File, Flags{Read: true, Private: true})
	if err != nil {
		return nil, err
	}
	defer h.Discard()
	for off := int64(0); off < int64(h.Attr().Size) && err == nil; off += pinWindow {
		for tries := 1; ; tries++ {
			err = h.pin(ctx, req, off)
			mayHaveMoved := err == errNotStored || tries <= maxRelocations && (errors.Is(err, wire.Damaged) || errors.Is(err, wire.NotFound) || errors.Is(err, wire.Unauthorized))
			if !mayHaveMoved || tries == pinTries || tries > 1 && !wait.Sleep(ctx, pinPause) {
				break
			} else if err := h.relocate(ctx, off); err != nil {
				return nil, err
			}
		}
	}
	return new(wire.PinReply), err
}

var errNotStored = wire.Errorf(wire.Changed, "it has only just been saved, and is on no store yet")

func (h *reader) pin(ctx context.Context, req *wire.PinRequest, off int64) error {
	pieces, _, err := h.locate(ctx, off, pinWindow)
	pinning := h.vnode.engine.blobs.Relays().Pinning(ctx, req, h.access.ref().GetIno(), h.access.fresh)
	for _, x := range pieces {
		if x.blob == nil || !pinning.Add(x.blob, uint64(x.at), uint64(x.at+x.length)) {
			err = errNotStored
		}
	}
	return cmp.Or(pinning.Wait(), err)
}
