package files

import (
	"context"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// AttrUpdate is truncate, chmod, chown and utimes, in any combination.
type AttrUpdate struct {
	Change *wire.AttrChange
	Size   *uint64
	Handle *Handle // through which the call was made, if that is known
	Under  Guards  // as in Flags, for a change of size with no Handle
	ByName bool    // as in wire.SetAttr

	LastName   *wire.LastName // as in wire.SetAttr
	ClearSetID bool           // as in wire.SetAttr
	Watching   *wire.Watching // says where the file was found, if its neighbours are likely to be changed next
}

// SetAttr changes an inode's attributes, whether it is open or not, and returns once that
// is committed.
func (e *Engine) SetAttr(ctx context.Context, caller *wire.Caller, file *wire.Ref, u AttrUpdate) (*wire.Attr, error) {
	change := &wire.AttrChange{}
	if u.Change != nil {
		change = u.Change.CloneVT()
	}
	if u.Size != nil {
		attr, err := e.resize(ctx, caller, file, u)
		change.MtimeNow = false // resizing does that
		if err != nil || change.SizeVT() == 0 {
			return attr, err
		}
	}
	var reply *wire.Reply
	err := e.ChangeAttrs(ctx, caller, file, change, func() (err error) {
		set := &wire.SetAttr{File: file, Change: change, ByName: u.ByName, LastName: u.LastName, ClearSetId: u.ClearSetID}
		reply, err = e.router.Do(ctx, &wire.Request{Caller: caller, Watching: u.Watching, Op: &wire.Request_SetAttr{SetAttr: set}})
		return err
	})
	if err != nil {
		return nil, err
	}
	return e.Overlay(reply.Attr), nil
}

func (e *Engine) resize(ctx context.Context, caller *wire.Caller, file *wire.Ref, u AttrUpdate) (*wire.Attr, error) {
	h := u.Handle
	if h == nil {
		var err error
		if h, err = e.Open(ctx, caller, file, Flags{Write: true, Under: u.Under}); err != nil {
			return nil, err
		}
		defer h.Discard()
	}
	if err := h.Truncate(ctx, int64(*u.Size)); err != nil {
		return nil, err
	}
	return h.Attr(), nil
}
