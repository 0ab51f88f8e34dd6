package repair

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// countLimit is where the count of a store's copies stops.
const countLimit = 100_000

func (r *Repairer) administer(ctx context.Context, peer auth.Identity, req *wire.Upkeep, reply *wire.UpkeepReply) error {
	if peer.Role != auth.RoleAdmin {
		return wire.Errorf(wire.Unauthorized, "only an administrator may manage stores")
	}
	switch op := req.GetOp().(type) {
	case *wire.Upkeep_ChangeStore:
		report, err := r.obey(ctx, op.ChangeStore)
		reply.Stores = append(reply.Stores, report)
		return err
	case *wire.Upkeep_SurveyStores:
		table, err := view(ctx, r, catalog.Table)
		if err != nil {
			return err
		}
		for _, s := range table {
			reply.Stores = append(reply.Stores, reportOf(s))
		}
		reply.Backlog, err = r.Backlog(ctx)
		return err
	case *wire.Upkeep_SetLinkPolicy:
		return r.primary.Update(ctx, func(tx kv.Txn, _ catalog.Env) error { return catalog.SetLinkPolicy(tx, op.SetLinkPolicy) })
	case *wire.Upkeep_NoteBackup:
		return r.primary.Update(ctx, func(tx kv.Txn, env catalog.Env) error {
			reply.Record = env.Record
			return catalog.NoteBackup(tx, env)
		})
	case *wire.Upkeep_ReleaseOrphans:
		site := op.ReleaseOrphans.GetSite()
		if site > 1 {
			return wire.Errorf(wire.Invalid, "there is no site %d", site)
		}
		r.log.Info("deletion goes on", "site", r.sites[site], "by", peer.Holder())
		return r.primary.Update(ctx, func(tx kv.Txn, _ catalog.Env) error { return catalog.ReleaseOrphans(tx, int(site)) })
	}
	return wire.Errorf(wire.Invalid, "unknown request about stores")
}

func reportOf(s *catalog.Store) *wire.StoreReport {
	return &wire.StoreReport{Info: s.Info(), Draining: s.Draining, Removed: s.State == catalog.Removed}
}

func (r *Repairer) obey(ctx context.Context, req *wire.ChangeStore) (*wire.StoreReport, error) {
	before, err := view(ctx, r, func(rd kv.Reader) (*wire.StoreReport, error) { return inspect(rd, req.GetName()) })
	if errors.Is(err, wire.NotFound) && req.GetAction() == wire.ChangeStore_REMOVE && !req.Force {
		err = cmp.Or(r.checkStranger(ctx, req.Name), err)
	}
	if err != nil || req.GetAction() == wire.ChangeStore_SHOW {
		return before, err
	}
	if req.Action == wire.ChangeStore_SERVICE {
		if before.Info.State == wire.StoreInfo_GONE && req.Lasts != 0 {
			return nil, wire.Errorf(wire.Invalid, "store %s has already been given up", req.Name)
		}
		return before, r.primary.Update(ctx, func(tx kv.Txn, env catalog.Env) error {
			return catalog.Service(tx, env, before.Info.Id, time.Duration(req.Lasts))
		})
	}
	change := map[wire.ChangeStore_Action]func(kv.Txn, uint32) (*catalog.Store, error){
		wire.ChangeStore_DRAIN: catalog.Drain, wire.ChangeStore_REMOVE: catalog.Remove, wire.ChangeStore_RESTORE: catalog.Reinstate,
	}[req.Action]
	if change == nil {
		return nil, wire.Errorf(wire.Invalid, "unknown action %d", req.Action)
	}
	if req.Action == wire.ChangeStore_REMOVE && !req.Force {
		if err := cmp.Or(r.checkNeedless(ctx, before), r.checkDispensable(req.Name)); err != nil {
			return nil, err
		}
	}
	s, err := r.changeStore(ctx, func(tx kv.Txn) (*catalog.Store, error) { return change(tx, before.Info.Id) })
	if err != nil {
		return nil, err
	}
	r.log.Info("an operator changed a store", "store", s.Name, "action", req.Action)
	after := reportOf(s)
	after.Copies, after.MoreCopies = before.Copies, before.MoreCopies
	return after, nil
}

// checkNeedless fails if a store's disk may hold something that is still wanted. Its
// index does not tell all: that lacks the copies that were given up while it was
// silent, and those of a history that was given up.
func (r *Repairer) checkNeedless(ctx context.Context, store *wire.StoreReport) error {
	name, site := store.Info.Name, int(store.Info.Site)
	// A store that is not draining may be given a copy at any moment.
	if inService := !store.Draining && store.Info.State != wire.StoreInfo_GONE; store.Copies > 0 || inService {
		return wire.Errorf(wire.NotPermitted, "store %s has not been drained", name)
	}
	asked := r.primary.Sites()
	if err := r.AskAllStores(ctx); err != nil { // one that has just died still counts as up
		return err
	}
	asked &= r.primary.Sites() // no store is asked at a site that is out of sync
	backlog, err := view(ctx, r, catalog.Backlog)
	if err != nil {
		return err
	}
	spare, err := view(ctx, r, func(rd kv.Reader) (bool, error) { return othersSuffice(rd, name, asked) })
	switch {
	case err != nil:
		return err
	case backlog.UnreachableFiles > 0:
		return wire.Errorf(wire.Invalid, "some files have no known copy, and the disk of %s may hold one; "+
			"start it and see `twinfs fsck`, or give them up with --force", name)
	case !spare:
		return wire.Errorf(wire.Invalid, "the disk of %s may hold the last copies of some files, as other stores are down or still being counted; "+
			"start it or them and see `twinfs status`, or give those files up with --force", name)
	case wire.Sites(backlog.KeptSites).Has(site):
		return wire.Errorf(wire.Invalid, "the disk of %s may hold files that a promotion or a restore gave up; "+
			"salvage them and run `twinfs node release %s`, or give them up with --force", name, r.sites[site])
	case store.Info.State == wire.StoreInfo_DRAINING:
		return cmp.Or(r.checkUnsaved(ctx, store.Info), r.checkUnread(ctx, store.Info), r.checkStillDrained(ctx, name))
	}
	return nil
}

// checkStillDrained comes last, since a save may have given a file a copy on the store during the other checks.
func (r *Repairer) checkStillDrained(ctx context.Context, name string) error {
	store, err := view(ctx, r, func(rd kv.Reader) (*wire.StoreReport, error) { return inspect(rd, name) })
	if err == nil && store.Copies > 0 {
		return wire.Errorf(wire.NotEmpty, "%s has contents that have just been saved", name)
	}
	return err
}

// checkStranger is checkNeedless for a store that the catalog does not know. It may have
// joined all the same, in a history that a restore or a promotion gave up.
func (r *Repairer) checkStranger(ctx context.Context, name string) error {
	backlog, err := view(ctx, r, catalog.Backlog)
	if err == nil && (backlog.UnreachableFiles > 0 || backlog.KeptSites != 0) {
		return wire.Errorf(wire.Invalid, "%s may have joined before a promotion or a restore, and its disk may hold last copies; "+
			"start it and see `twinfs status`, or give them up with --force", name)
	}
	return err
}

// checkUnread fails with NotEmpty while a reader may need contents on a store that no file has any more.
// Draining does not move those, since nothing could tell the reader where they had gone. A reader that stays
// at its generation is no safer if they have been moved: the file may be overwritten before it asks.
// And it may have opened any file since its last report.
func (r *Repairer) checkUnread(ctx context.Context, store *wire.StoreInfo) error {
	reported := r.clusterState.Load().pinsReported
	return r.eachDeadPage(ctx, store.Id, func(page []catalog.Candidate) error {
		for _, c := range page {
			if !c.Orphan && c.Place > reported {
				return wire.Errorf(wire.NotEmpty, "%s has contents that a program may have opened since it last reported", store.Name)
			}
			if !c.Orphan && (len(c.Others) == 0 || r.primary.Pins(c.Dead)) && r.primary.Retains(ctx, store.Id, c.Dead) {
				return wire.Errorf(wire.NotEmpty, "%s has contents that a program may still be reading", store.Name)
			}
		}
		return nil
	})
}

// othersSuffice reports whether every file has a copy on a store that answers, or else the
// named store's index is known to list all that its disk has. Totals are kept by site, so
// only one of the answering sites can vouch for its copies, and only if its stores all answer.
func othersSuffice(rd kv.Reader, name string, answering wire.Sites) (bool, error) {
	table, err := catalog.Table(rd)
	if err != nil {
		return false, err
	}
	for _, s := range table {
		sure := s.State == catalog.Up && !s.InDoubt()
		if s.Name == name {
			if sure {
				return true, nil
			}
			continue
		}
		if sure {
			continue
		}
		report, err := inspect(rd, s.Name)
		if err != nil {
			return false, err
		}
		if report.Copies > 0 {
			answering &^= wire.SiteSet(s.Site)
		}
	}
	backlog, err := catalog.BacklogFor(rd, answering)
	return answering != 0 && backlog.GetUnreachableFiles() == 0, err
}

func inspect(rd kv.Reader, name string) (*wire.StoreReport, error) {
	s, err := catalog.StoreByName(rd, name)
	if err != nil {
		return nil, err
	}
	report := reportOf(s)
	err = catalog.EachEntry(rd, s.ID, 0, func(e catalog.Entry) bool {
		if !e.Dead() {
			report.Copies++
		}
		report.MoreCopies = report.Copies == countLimit
		return !report.MoreCopies
	})
	return report, err
}
