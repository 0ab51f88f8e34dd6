package repair

import (
	"context"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/catalog"
	"github.com/twinfs/twinfs/internal/kv"
	"github.com/twinfs/twinfs/internal/wire"
)

// maxSuspects bounds the copies that wait to be verified. A report that does not
// fit is dropped: the next read of that copy makes it again.
const maxSuspects = 4096

// A suspect is a copy that somebody could not read.
type suspect struct {
	blob   catalog.BlobName
	store  uint32
	serial uint64
}

func (s suspect) copy() *wire.Copy { return &wire.Copy{Store: s.store, Serial: s.serial} }

// report believes a store about its own copies. Anyone else could have every
// copy of a file written off, so their word only has the copy verified.
func (r *Repairer) report(ctx context.Context, peer auth.Identity, req *wire.ReportCopy) error {
	s := suspect{catalog.BlobName{Ino: req.GetIno(), ID: catalog.IDOf(req.GetBlob())}, req.GetCopy().GetStore(), req.GetCopy().GetSerial()}
	if counted, err := r.countedOn(ctx, s); !counted {
		return err
	}
	if store := r.scene.Load().stores[s.store]; store != nil && peer.Role == auth.RoleStore && peer.Name == store.Name {
		return r.markDamaged(ctx, store, s)
	}
	r.suspect(s)
	return nil
}

func (r *Repairer) countedOn(ctx context.Context, s suspect) (bool, error) {
	return view(ctx, r, func(rd kv.Reader) (bool, error) { return catalog.HasSoundCopy(rd, s.blob, s.copy()) })
}

func (r *Repairer) suspect(s suspect) {
	select {
	case r.suspects <- s:
	default:
	}
}

func (r *Repairer) markDamaged(ctx context.Context, store *catalog.Store, s suspect) error {
	r.complain("damage", "a copy is damaged or missing", "store", store.Name, "ino", s.blob.Ino, "blob", s.blob.ID, "serial", s.serial)
	return r.primary.Update(ctx, func(tx kv.Txn, _ catalog.Env) error { return catalog.MarkDamaged(tx, s.blob, s.copy()) })
}

func (r *Repairer) verify(ctx context.Context) {
	const workers = 4
	for range workers {
		r.tasks.Go(func() {
			for {
				select {
				case s := <-r.suspects:
					r.note(ctx, "verifying a copy", r.verifyOne(ctx, s))
				case <-ctx.Done():
					return
				}
			}
		})
	}
}

func (r *Repairer) verifyOne(ctx context.Context, s suspect) error {
	store := r.scene.Load().stores[s.store]
	if store == nil || store.Down || r.verified.has(s) {
		return nil
	}
	if counted, err := r.countedOn(ctx, s); !counted {
		return err
	}
	name := &wire.CopyName{Ino: s.blob.Ino, Blob: s.blob.ID.Wire(), Serial: s.serial}
	reply, err := r.command(ctx, store.Info(), 1, &wire.StoreCommand{Verify: []*wire.CopyName{name}})
	if err != nil {
		return err
	}
	switch err := reply.Results[0].GetFailure().Err(); {
	case err == nil:
		r.verified.add(s, time.Minute)
		return nil
	case wire.KindOf(err) == wire.Damaged || wire.KindOf(err) == wire.NotFound:
		return r.markDamaged(ctx, store, s)
	default:
		return err
	}
}
