package files

import (
	"context"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/client/files/work"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A change waits at the primary for another client's lease, and its caller leaves. It must not
// be made when the wait is over.
func TestK3AChangeThatWaitsAtThePrimaryEndsWithItsCaller(t *testing.T) {
	g := startGrid(t)
	for name, flags := range map[string]Flags{"on a mount": readWrite, "in the Go client": {Read: true, Write: true, Private: true}} {
		t.Run(name, func(t *testing.T) {
			ctx, here, there := t.Context(), g.engine(t), g.engine(t)
			holder := g.create(t, there, []byte("kept"))
			defer holder.Discard()
			h := reopen(t, here, holder, flags)
			defer h.Discard()

			// The caller leaves when the lease is recalled, which shows that the primary has its change.
			impatient, leave := context.WithCancel(ctx)
			defer leave()
			lease := there.router.NewRangeLease(holder.vnode.ino, false, leave)
			take := &wire.TakeRanges{File: holder.access.ref(), Grant: holder.access.held(), Length: ranges.All.To,
				Lease: &wire.RangeLease{Id: lease.ID(), First: true, Whole: true}}
			_, err := there.router.Do(ctx, &wire.Request{Caller: alice, Op: &wire.Request_TakeRanges{TakeRanges: take}})
			check(t, err)
			if err := h.Truncate(impatient, 0); err == nil {
				t.Fatal("the truncation did not wait for the lease")
			}
			ended, cancel := context.WithTimeout(ctx, wire.CacheLease/2) // it would never end by itself
			defer cancel()
			_ = work.Await(ended, h.last.done)
			// The answer to a later change shows that the primary has read the withdrawal.
			g.create(t, here, nil).Discard()
			lease.End()
			check(t, work.Await(ctx, h.last.done))
			patient, cancel := context.WithTimeout(ctx, time.Minute)
			defer cancel()
			here.router.AwaitAbandoned(patient, alice)
			wantSaved(t, there, holder, []byte("kept"))

			if !flags.Private { // others may share the descriptor
				check(t, h.WriteAt(ctx, []byte("K"), 0))
				check(t, h.Sync(ctx))
				wantSaved(t, there, holder, []byte("Kept"))
			}
		})
	}
}

// A program is killed between the two halves of an open that creates, and the creation has to wait.
func TestX161AFileThatWillNotBeOpenedIsNotMadeLate(t *testing.T) {
	g, ctx := startGrid(t), t.Context()
	here, there, n := g.engine(t), g.engine(t), g.newName()
	_, err := there.router.Do(ctx, &wire.Request{Caller: alice, Op: &wire.Request_Reserve{Reserve: &wire.Reserve{Dir: n.Dir, Name: n.Name}}})
	check(t, err)
	made, err := here.Make(ctx, alice, n, nil)
	check(t, err)
	made.Abandon()
	check(t, work.Await(ctx, made.done))
	here.router.AwaitAbandoned(ctx, alice)
	_, err = there.router.Do(ctx, &wire.Request{Caller: alice, Op: &wire.Request_Lookup{Lookup: &wire.Lookup{Dir: n.Dir, Names: [][]byte{n.Name}}}})
	wantKind(t, err, wire.NotFound)
}
