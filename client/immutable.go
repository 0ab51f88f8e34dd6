package client

import (
	"context"
	"errors"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// ErrImmutable is the refusal of a change in an immutable tree. It matches syscall.EROFS, but not [ErrReadOnly].
var ErrImmutable error = wire.Immutable

// ThawedKept is how long mounts can go on showing what a tree was, after [Dir.Thaw].
const ThawedKept = wire.ThawedKept

// A Freeze is one time that a tree was made immutable.
type Freeze struct {
	Path      string    // of the tree's top; empty if that is gone, or out of the caller's reach
	By        int       // a uid
	Since     time.Time // when it was frozen, or else thawed
	KeptUntil time.Time // zero while it is frozen. Until then, programs that were using it go on seeing it as it was
}

const (
	// freezeAttempts is how often a tree may change, or have a file open, before Freeze gives up. The first attempt
	// commits what mounts have written behind, which ends it, and a mount may be a moment late in saying that a file is closed.
	freezeAttempts = 5
	freezePause    = 100 * time.Millisecond
)

// Freeze makes a tree immutable, unless it is already. It is for the owner of the directory, who must own all that is in it,
// and for the owner of its project. It first commits what has been written behind there. It fails with syscall.EBUSY if a file
// is being written, and with [ErrChanged] if the tree keeps changing. Until it succeeds, no change is refused.
func (d *Dir) Freeze(ctx context.Context, name string) (err error) {
	defer d.describe(ctx, &err, "freeze", name)
	dir, err := d.toChange().openDir(ctx, name)
	if err != nil {
		return err
	}
	for attempt := 1; ; attempt++ {
		err := dir.attemptFreeze(ctx)
		again := errors.Is(err, wire.Busy) || errors.Is(err, wire.Changed)
		if !again || attempt == freezeAttempts || !wait.Sleep(ctx, freezePause<<(attempt-1)) {
			return err
		}
	}
}

func (d *Dir) attemptFreeze(ctx context.Context) error {
	if err := d.changeFreeze(ctx, &wire.FreezeChange{Action: wire.FreezeChange_BEGIN}); errors.Is(err, wire.Exists) {
		return nil
	} else if err != nil {
		return err
	}
	proof := new(wire.SurveyProof)
	err := d.survey(ctx, func(parts [][]byte) *wire.Request {
		return &wire.Request{Op: &wire.Request_FreezeSurvey{FreezeSurvey: &wire.FreezeSurvey{Dir: d.ref, Parts: parts}}}
	}, func(reply *wire.Reply) { proof.Add(reply.Surveyed.GetProof()) })
	if err != nil {
		return err
	}
	return d.changeFreeze(ctx, &wire.FreezeChange{Action: wire.FreezeChange_FINISH, Proof: proof})
}

func (d *Dir) changeFreeze(ctx context.Context, change *wire.FreezeChange) error {
	change.Dir = d.ref
	_, err := d.client.do(ctx, &wire.Request{Op: &wire.Request_FreezeChange{FreezeChange: change}})
	return err
}

// Thaw makes an immutable tree writable again. It is no error if the tree is not immutable. On mounts it is as if a copy had been
// renamed into the tree's place: programs that were using it see it as it was, for [ThawedKept].
func (d *Dir) Thaw(ctx context.Context, name string) error { return d.thaw(ctx, name, nil) }

// ThawKeeping is Thaw with another time, of up to 30 days. What earlier thaws of the tree have left stays no longer either.
func (d *Dir) ThawKeeping(ctx context.Context, name string, keep time.Duration) error {
	return d.thaw(ctx, name, new(int64(keep)))
}

func (d *Dir) thaw(ctx context.Context, name string, keep *int64) (err error) {
	defer d.describe(ctx, &err, "thaw", name)
	dir, err := d.toChange().openDir(ctx, name)
	if err != nil {
		return err
	}
	return dir.changeFreeze(ctx, &wire.FreezeChange{Action: wire.FreezeChange_THAW, KeepNanos: keep})
}

// Freezes returns the immutable trees that a file is in, and the thawed ones whose earlier states are still kept, oldest first.
func (d *Dir) Freezes(ctx context.Context, name string) (freezes []Freeze, err error) {
	reply, err := d.ask(ctx, "freezes of", name, func(file *wire.Ref) *wire.Request {
		return &wire.Request{Op: &wire.Request_FreezeQuery{FreezeQuery: &wire.FreezeQuery{File: file}}}
	})
	for _, f := range reply.GetFreezes() {
		freezes = append(freezes, Freeze{string(f.Path), int(f.By), time.Unix(0, f.Since), timeOrZero(f.KeptUntil)})
	}
	return freezes, err
}
