package metaclient

import (
	"context"
	"errors"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/twinfs/twinfs/internal/client/leases"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// On a slow link another program's create can begin a delegation ahead of every attempt at a request.
func TestAClientsOwnDelegationsStarveNoRequest(t *testing.T) {
	file := &wire.Ref{Ino: 7}
	for name, starved := range map[string]*wire.Request{
		"a save": {Op: &wire.Request_Save{Save: &wire.Save{File: file}}},
		"a read": {Op: &wire.Request_GetAttr{GetAttr: &wire.GetAttr{File: file}}},
	} {
		scripted(t, Options{CacheBytes: 1 << 20, WriteBehind: true}, func(t *testing.T, _ *grid, r *Router) {
			session, err := r.Session(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			var begun uint64
			// overtake makes such a create, and returns the refusal that its delegation would cause, if it asks for one.
			overtake := func() *wire.Reply {
				begun = 0
				create := &wire.Create{Dir: &wire.Ref{Ino: session.NewIno()}, Name: []byte("f"), Mode: syscall.S_IFREG, Exclusive: true}
				if _, err := r.Do(t.Context(), &wire.Request{Op: &wire.Request_Create{Create: create}}); err != nil {
					t.Fatal(err)
				}
				if begun == 0 {
					return nil
				}
				return &wire.Reply{Failure: wire.FailureOf(wire.Held), Recall: &wire.EndDelegation{Id: begun}}
			}
			synctest.Wait()
			start, ask := r.leases.Start, r.reader.ask
			r.leases.Start = func(ctx context.Context, req *wire.Request) leases.Call {
				if op := req.GetDelegate(); op != nil {
					begun = op.Id
				}
				if req.GetSave() != nil {
					if refusal := overtake(); refusal != nil {
						c := r.dispatcher.newCall(req)
						c.complete(refusal, wire.Held)
						return c
					}
				}
				return start(ctx, req)
			}
			r.reader.ask = func(ctx context.Context, req *wire.Request, current bool) (*wire.Reply, error) {
				if refusal := overtake(); refusal != nil {
					return refusal, wire.Held
				}
				return ask(ctx, req, current)
			}

			if _, err := r.Do(t.Context(), starved); err != nil {
				t.Errorf("%s: %v", name, err)
			}
			if overtake() == nil {
				t.Errorf("after %s, the client asks for no more delegations", name)
			}
		})
	}
}

// Each level of a path may be delegated to another user. Only a directory that is taken again and again is reason to give up.
func TestP7ARequestMakesWayThroughAnyNumberOfDirectories(t *testing.T) {
	const refusals = 40
	file := &wire.Ref{Ino: 7}
	for name, req := range map[string]*wire.Request{
		"a save": {Op: &wire.Request_Save{Save: &wire.Save{File: file}}},
		"a read": {Op: &wire.Request_GetAttr{GetAttr: &wire.GetAttr{File: file}}},
	} {
		for dirs, want := range map[uint64]error{refusals: nil, 1: wire.Held} {
			scripted(t, Options{CacheBytes: 1 << 20, WriteBehind: true}, func(t *testing.T, _ *grid, r *Router) {
				var met uint64
				refuse := func() *wire.Reply {
					if met++; met > refusals {
						return nil
					}
					return &wire.Reply{Failure: wire.FailureOf(wire.Held), Recall: &wire.EndDelegation{Id: 1000 + met, Dir: 100 + met%dirs}}
				}
				start, ask := r.leases.Start, r.reader.ask
				r.leases.Start = func(ctx context.Context, sent *wire.Request) leases.Call {
					if sent.GetSave() != nil {
						if refusal := refuse(); refusal != nil {
							c := r.dispatcher.newCall(sent)
							c.complete(refusal, wire.Held)
							return c
						}
					}
					return start(ctx, sent)
				}
				r.reader.ask = func(ctx context.Context, sent *wire.Request, current bool) (*wire.Reply, error) {
					if refusal := refuse(); refusal != nil {
						return refusal, wire.Held
					}
					return ask(ctx, sent, current)
				}
				if _, err := r.Do(t.Context(), req); !errors.Is(err, want) {
					t.Errorf("%s that met %d directories gave %v, want %v", name, dirs, err, want)
				}
			})
		}
	}
}
