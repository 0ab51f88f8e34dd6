package repair

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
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
	store := r.clusterState.Load().stores[s.store]
	own := store != nil && peer.Role == auth.RoleStore && peer.Name == store.Name
	news, err := view(ctx, r, func(rd kv.Reader) (bool, error) {
		if unheard, err := catalog.UnheardOf(rd, req); err != nil || own && unheard {
			return err == nil, err
		}
		return catalog.HasSoundCopy(rd, s.blob, s.copy())
	})
	if !news {
		return err
	}
	if own {
		r.complainOfDamage(store, s)
		return r.primary.Update(ctx, func(tx kv.Txn, _ catalog.Env) error { return catalog.NoteDamage(tx, req) })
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

func (r *Repairer) complainOfDamage(store *catalog.Store, s suspect) {
	r.complain("damage", "a copy is damaged or missing", "store", store.Name, "ino", s.blob.Ino, "blob", s.blob.ID, "serial", s.serial)
}

func (r *Repairer) verify(ctx context.Context) {
	const workers = 4
	for range workers {
		r.tasks.Go(func() {
			for {
				select {
				case s := <-r.suspects:
					r.note(ctx, "verifying a copy", r.contain(func() error { return r.verifyOne(ctx, s) }))
				case <-ctx.Done():
					return
				}
			}
		})
	}
}

func (r *Repairer) verifyOne(ctx context.Context, s suspect) error {
	if r.verified.has(s) {
		return nil
	}
	if counted, err := r.countedOn(ctx, s); !counted {
		return err
	}
	// Whether a copy is to be given up must not wait behind repair.
	readings := r.readThrough(ctx, []catalog.Reading{{BlobName: s.blob, Copy: catalog.Copy{Store: s.store, Serial: s.serial}}}, true)
	if len(readings) == 1 && readings[0].Intact {
		r.verified.add(s, time.Minute)
		return nil
	}
	return r.record(ctx, readings)
}

// readThrough has stores read copies from start to end, and returns the outcomes. A copy
// whose store did not answer for it is left out.
func (r *Repairer) readThrough(ctx context.Context, asked []catalog.Reading, urgent bool) (answered []catalog.Reading) {
	return r.readAs(ctx, asked, manner{urgent: urgent})
}

// A manner is how copies are to be read through.
type manner struct{ urgent, digest bool }

func (r *Repairer) readAs(ctx context.Context, asked []catalog.Reading, how manner) (answered []catalog.Reading) {
	sc, byStore := r.clusterState.Load(), make(map[uint32][]catalog.Reading)
	for _, reading := range asked {
		if id := reading.Copy.Store; sc.up(id) {
			byStore[id] = append(byStore[id], reading)
		}
	}
	var mu sync.Mutex
	var group sync.WaitGroup
	for id, readings := range byStore {
		group.Go(func() {
			r.note(ctx, "verifying copies", r.contain(func() error {
				outcomes, err := r.readThroughOn(ctx, sc.stores[id].Info(), readings, how)
				mu.Lock()
				defer mu.Unlock()
				answered = append(answered, outcomes...)
				return err
			}))
		})
	}
	group.Wait()
	return answered
}

func (r *Repairer) readThroughOn(ctx context.Context, store *wire.StoreInfo, readings []catalog.Reading, how manner) (answered []catalog.Reading, err error) {
	cmd := &wire.StoreCommand{Urgent: how.urgent, Digest: how.digest}
	for _, reading := range readings {
		cmd.Verify = append(cmd.Verify, &wire.CopyName{Ino: reading.Ino, Blob: reading.ID.Wire(), Serial: reading.Copy.Serial})
	}
	reply, err := r.command(ctx, store, len(readings), cmd)
	for i, result := range reply.GetResults() {
		err := result.GetFailure().Err()
		readings[i].Intact, readings[i].Digest = err == nil, string(result.GetDigest())
		if err == nil || errors.Is(err, wire.Damaged) || errors.Is(err, wire.NotFound) {
			answered = append(answered, readings[i])
		}
	}
	return answered, err
}

// record commits the outcomes of readThrough.
func (r *Repairer) record(ctx context.Context, readings []catalog.Reading) error {
	if len(readings) == 0 {
		return nil
	}
	for _, reading := range readings {
		if !reading.Intact {
			r.complainOfDamage(r.clusterState.Load().stores[reading.Copy.Store], suspect{reading.BlobName, reading.Copy.Store, reading.Copy.Serial})
		}
	}
	return r.primary.Update(ctx, func(tx kv.Txn, env catalog.Env) error { return catalog.Prove(tx, env, readings) })
}

// proveTakenBack has the blobs' unproven copies read through, and returns the blobs
// that have gained no copy by it.
func (r *Repairer) proveTakenBack(ctx context.Context, backlog []catalog.QueueEntry, urgent bool) ([]catalog.QueueEntry, error) {
	var asked []catalog.Reading
	for _, d := range backlog {
		for _, c := range d.Copies {
			if c.Unproven {
				asked = append(asked, catalog.Reading{BlobName: d.BlobName, Copy: c})
			}
		}
	}
	if len(asked) == 0 {
		return backlog, nil
	}
	how := manner{urgent: urgent, digest: true}
	readings, gained := r.readAs(ctx, asked, how), make(map[catalog.BlobName]bool)
	r.findForeign(ctx, backlog, readings, how)
	for _, reading := range readings {
		gained[reading.BlobName] = gained[reading.BlobName] || reading.Intact // a foreign copy must not be a source either
	}
	return slices.DeleteFunc(slices.Clone(backlog), func(d catalog.QueueEntry) bool { return gained[d.BlobName] }), r.record(ctx, readings)
}

// findForeign compares each copy that was taken back with one that its blob counts on, if any answers.
func (r *Repairer) findForeign(ctx context.Context, backlog []catalog.QueueEntry, readings []catalog.Reading, how manner) {
	sc, found := r.clusterState.Load(), make(map[catalog.BlobName]bool)
	for _, reading := range readings {
		found[reading.BlobName] = found[reading.BlobName] || reading.Digest != ""
	}
	var originals []catalog.Reading
	for _, d := range backlog {
		if i := slices.IndexFunc(d.Copies, sc.dependable); i >= 0 && found[d.BlobName] {
			originals = append(originals, catalog.Reading{BlobName: d.BlobName, Copy: d.Copies[i]})
		}
	}
	digests := make(map[catalog.BlobName]string)
	for _, original := range r.readAs(ctx, originals, how) {
		digests[original.BlobName] = original.Digest
	}
	for i, reading := range readings {
		same, known := wire.SameDigest(digests[reading.BlobName], reading.Digest)
		readings[i].Foreign = known && !same
	}
}

// dependable reports whether a copy is sound, and on a store that is worth asking at a site in sync.
func (sc *clusterState) dependable(c catalog.Copy) bool {
	return !c.Damaged && sc.up(c.Store) && sc.sites.Has(c.Site)
}
