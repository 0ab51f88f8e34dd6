package client

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A Pin keeps the contents that a tree had on the disks of a centre's relays. It needs the centre's credential.
// It is only a cache: a file that changes is read from the sites again.
type Pin struct {
	Path  string
	UID   int   // the grid's number for whose it is
	Bytes int64 // that it takes on the relays' disks
	Until time.Time
	Whole bool // all of the tree was pinned, and none of the relays has lost its part of the pin
}

// Pins are what the relays have said.
type Pins struct {
	List   []Pin
	Limit  int64    // for one user, on the relays that answered
	Absent []string // the relays that did not
}

func (c *Client) tellRelays(ctx context.Context, req *wire.PinRequest) (*wire.PinReply, error) {
	if c.mount != nil {
		return c.mount.KeepAtCentre(ctx, req)
	}
	return c.engine.KeepAtCentre(ctx, c.caller, req)
}

func (c *Client) pins(ctx context.Context, req *wire.PinRequest) (Pins, error) {
	reply, err := c.tellRelays(ctx, req)
	type key struct {
		uid  uint32
		path string
	}
	joined, parts := map[key]Pin{}, map[key]int{}
	for _, part := range reply.GetPins() {
		k := key{part.Uid, string(part.Path)}
		p, until := joined[k], time.Unix(0, part.Until)
		if part.Finished {
			parts[k]++
		}
		if p.Until.IsZero() || until.Before(p.Until) {
			p.Until = until
		}
		joined[k] = Pin{Path: k.path, UID: int(k.uid), Bytes: p.Bytes + int64(part.Bytes), Until: p.Until, Whole: parts[k] == int(reply.Relays)}
	}
	list := slices.SortedFunc(maps.Values(joined), func(a, b Pin) int { return cmp.Or(cmp.Compare(a.UID, b.UID), cmp.Compare(a.Path, b.Path)) })
	return Pins{List: list, Limit: int64(reply.GetLimit()), Absent: reply.GetAbsent()}, err
}

// Pins lists the caller's pins or, for root, everyone's.
func (c *Client) Pins(ctx context.Context) (Pins, error) {
	return c.pins(ctx, &wire.PinRequest{Step: wire.PinRequest_LIST})
}

// Release ends the caller's pin of a path or, for root, everyone's. It returns those that it has ended.
func (c *Client) Release(ctx context.Context, path string) (Pins, error) {
	return c.pins(ctx, &wire.PinRequest{Step: wire.PinRequest_RELEASE, Pin: &wire.Pin{Path: []byte(path)}})
}

// Pin has the relays fetch the file, or the tree, and keep it for a time. That replaces the caller's earlier pin of the same path.
// It calls done for each regular file, and for each path that fails, from many goroutines. If Pin fails, what it has pinned stays so.
func (e *Entry) Pin(ctx context.Context, keep time.Duration, done func(*Entry, error)) (Pins, error) {
	c, pin := e.at.client, &wire.Pin{Path: []byte(e.Path()), Run: rand.Uint64()}
	begun, err := c.tellRelays(ctx, &wire.PinRequest{Step: wire.PinRequest_BEGIN, Pin: pin, KeepNanos: int64(keep)})
	if err != nil {
		return Pins{}, err
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var visit Visitor
	visit = func(ctx context.Context, e *Entry) (_ Visitor, err error) {
		if !e.info.Mode().IsRegular() {
			return visit, nil
		}
		defer e.describe(ctx, &err, "pin")
		if _, err = c.tellRelays(ctx, &wire.PinRequest{Step: wire.PinRequest_ADD, Pin: pin, Absent: begun.Absent, File: e.at.ref}); err == nil {
			done(e, nil)
		} else if kind := wire.KindOf(err); kind == wire.OverQuota || kind == wire.NoSpace || kind == wire.Invalid { // which no other file would escape
			stop(err)
		}
		return nil, err
	}
	var failed atomic.Bool
	err = e.Visit(ctx, visit, func(e *Entry, err error) {
		failed.Store(true)
		done(e, err)
	})
	if err = cmp.Or(context.Cause(ctx), err); err != nil {
		return Pins{}, err
	}
	pin.Finished = !failed.Load()
	return c.pins(ctx, &wire.PinRequest{Step: wire.PinRequest_FINISH, Pin: pin, Absent: begun.Absent})
}
