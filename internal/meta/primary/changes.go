package primary

import (
	"context"
	"errors"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/metadb"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Arriving is told that some changes have been read from a stream, or part of a long one, whenever they may be run. They show that
// its client lives, though its KeepAlives and renewals may be queued behind many more.
func (p *Primary) Arriving(from *Client) {
	p.sessions.HeardAgain(from.session.Load())
	from.holder().Progress(p.clocks.Now())
}

// Change takes a client's change, and answers it in due course. It is for the goroutine that reads the stream.
func (p *Primary) Change(c Call) {
	if takesRange(c.Request) && !p.limits.Ranges.Allow(c.From.Who, 1) {
		// No later change depends on this one, so it waits apart from them.
		p.spawn(func() {
			if p.limits.Ranges.Wait(c.From.Ctx, c.From.Who, 1) != nil {
				c.TurnAway(wire.WrongServer)
				return
			}
			p.submit(c, maxRepairs)
		})
		return
	}
	if wire.HearsRecalls(c.Request) && p.ctx.Err() == nil {
		c.From.joinLeases(p)
	}
	p.prefetch(c)
	if u := awaitedUpload(c.Request); u != nil {
		p.submitWithReceipts(c, u)
	} else {
		p.submit(c, maxRepairs)
	}
}

func takesRange(req *wire.Request) bool {
	return req.GetOpenSession() != nil || req.GetTakeInodes() != nil
}

// prefetch brings a change's keys into the database's cache, if the sequencer is busy.
// Most of a change's time goes in looking them up, and streams can do that side by side.
// A creation's are known. Any other change is run, and its result thrown away, which
// is worth it only when the sequencer is far behind.
func (p *Primary) prefetch(c Call) {
	farBehind := p.sequencer.jobs.Len() >= batchJobs/2 && c.Cost.Stream <= batchBytes
	began := p.clocks.Now()
	worthwhile := farBehind || c.GetCreate() != nil && p.sequencer.inFlight()
	if !worthwhile || began < c.From.prefetchFrom {
		return
	}
	if !p.limits.Turns.TryAcquire(c.Person(), 1) {
		return
	}
	defer func() {
		p.limits.Turns.Release(c.Person(), 1)
		// The stream goes unread meanwhile, so costly changes are mostly left to the sequencer.
		if took := p.clocks.Now() - began; took > batchTime {
			c.From.prefetchFrom = began + 100*took
		}
	}()
	view := p.database.View(metadb.Latest)
	defer view.Close()
	p.rules.Contain(c.From.Peer, func() *wire.Reply {
		if !namespace.Prefetch(view, c.Request) {
			return namespace.Change(kv.NewDraft(view), p.env(c.From.Peer), c.Request)
		}
		if uploads := c.GetCreate().GetSave().GetUploads(); len(uploads) > 0 {
			catalog.PrefetchUpload(view, uploads[0]) // a new file seldom has more
		}
		return nil
	})
}

// awaitedUpload returns a change's upload, if its receipts are to come from the stores.
func awaitedUpload(req *wire.Request) *wire.Upload {
	if uploads := wire.SaveIn(req).GetUploads(); len(uploads) == 1 && uploads[0].GetReceiptsFollow() {
		return uploads[0]
	}
	return nil
}

// submitWithReceipts runs a save once its receipts have come. If they do not, it is run all the
// same: it may be a retry of one that was committed, and otherwise the rules refuse it.
func (p *Primary) submitWithReceipts(c Call, u *wire.Upload) {
	p.receipts.Await(u.Id, func(receipts []*wire.Receipt) {
		if receipts == nil {
			receiptsLate.Inc()
		} else {
			receiptsCame.Inc()
		}
		u.Receipts, c.awaitedReceipts = receipts, time.Since(c.Arrived)
		p.submit(c, maxRepairs)
	})
}

// maxRepairs is how often one save may wait for its base to be repaired.
const maxRepairs = 4

// submit queues a client's change, and answers it once that is safe.
func (p *Primary) submit(c Call, repairs int) {
	// A retry goes through, as it may have happened already. So does a change that was written
	// behind, whose caller has been answered.
	full := p.lease.replica.Availability().Full
	if full && !c.Retry && !c.Delegated.GetBehind() && c.Effects().Is(wire.TakesSpace) {
		c.refuse(wire.Errorf(wire.NoSpace, "a metadata server's disk is nearly full"))
		return
	}
	var reply *wire.Reply
	var sites wire.Sites
	var provisional func(*wire.Position)
	if c.Provisional {
		provisional = func(record *wire.Position) { c.answerProvisionally(reply, sites, record) }
	}
	began := time.Now()
	p.sequencer.submit(&job{
		from: c.From, who: c.Person(), save: wire.SaveIn(c.Request), provisional: provisional,
		answered: mayBeAnswered(c.Request), delegated: c.Delegated != nil, leased: isLeased(c.GetSave()),
		takesRangesOf: c.GetTakeRanges().GetFile().GetIno(),
		run: func(tx kv.Txn, env namespace.Env) {
			env.Peer = c.From.Peer
			if c.From.hasWithdrawn(c.Id) {
				reply = p.rules.Change(tx, env, wire.InPlaceOf(c.Request))
				reply = &wire.Reply{Failure: wire.FailureOf(wire.ErrWithdrawn), LockEpoch: reply.LockEpoch}
				return
			}
			env.NoInline = !p.admission.Take(c.Request)
			reply, sites = p.rules.Change(tx, env, c.Request), env.Sites
			reply.Vacate = reply.Vacate || full && c.Delegated != nil
			reply.SequencedIn, reply.AwaitedReceipts = int64(time.Since(c.Arrived)), int64(c.awaitedReceipts)
			if reply.Failure != nil {
				c.From.letGo(c.Request)
			}
			if c.GetSetLock() != nil && reply.Failure == nil {
				p.sessions.Heard(c.Session) // so that a lock is good for the whole of session_timeout
			}
			if reply.Failure == nil && !takesRange(c.Request) && c.GetCloseSession() == nil {
				c.From.session.Store(c.Session)
			}
		},
		done: func(err error) {
			p.changes.took.Add(int64(time.Since(began)))
			p.changes.count.Add(1)
			switch now := p.lease.sites(); {
			case err != nil:
				c.refuse(err)
			case errors.Is(reply.Failure.Err(), wire.NeedsRepair) && repairs > 0 && !c.GetSave().GetBackground():
				p.spawn(func() { p.repairFirst(c, reply.Attr.GetIno(), repairs-1) })
			case errors.Is(reply.Failure.Err(), wire.NeedsRepair) && errors.Is(c.unrepaired, wire.NoSpace):
				reply.Failure = wire.FailureOf(c.unrepaired)
				c.answer(reply)
			case namespace.Overtaken(c.Request, reply, now), namespace.Stranded(c.Request, reply, sites, now):
				p.spawn(func() { p.copyFirst(c, reply, sites) })
			case c.GetOpenSession() != nil && reply.Failure == nil:
				p.sessions.Keep(reply.Session, nil)
				c.From.session.Store(reply.Session)
				c.answer(reply)
			default:
				reply.Narrow(sites, now)
				c.answer(reply)
			}
		},
	})
}

// answerProvisionally sends a reply that will be final if its record is committed. That is not
// so of one which the primary has yet to act on, or whose contents may be at only one site.
func (c Call) answerProvisionally(reply *wire.Reply, sites wire.Sites, record *wire.Position) {
	if reply.Failure == nil && sites == wire.BothSites && !takesRange(c.Request) && !namespace.Overtaken(c.Request, reply, sites) {
		early := reply.CloneVT()
		early.Id, early.OnceCommitted = c.Id, record
		c.From.Replies.AnswerProvisionally(early)
	}
}

// mayBeAnswered reports whether a change is cheap, and may be part of what a holder does to let go. No such
// change is sent while it depends on one of another kind, so it may pass those.
func mayBeAnswered(req *wire.Request) bool {
	const fewEdits = 64
	save := wire.SaveIn(req)
	deferred := req.GetCreate() != nil || save.GetChange() != nil
	return req.Delegated.GetBehind() || req.GetEndHold().GetVacate() || req.GetEndDelegation().GetVacate() ||
		deferred && len(save.GetEdits()) <= fewEdits
}

func isLeased(save *wire.Save) bool { return save.GetLease() != nil && !save.GetLease().First }

// repairFirst copies the generation that a save builds on or a revert puts back, then tries the save
// again: a change is not safe until what it leaves unchanged is safe too.
func (p *Primary) repairFirst(c Call, ino uint64, repairs int) {
	ctx, cancel := p.during(c.From.Ctx)
	defer cancel()
	p.spawn(func() { c.tellOfCopy(ctx, p.repairer.Fetched) })
	file, version, reverts := c.PutsBack()
	if reverts {
		ino = file
	}
	unrepaired := p.repairer.ExpediteVersion(ctx, ino, uint64(version))
	if unrepaired != nil {
		// Another attempt at the same change may have worked meanwhile. The rules
		// know, so they have the last word.
		repairs = 0
	}
	again := c // the task above still uses c
	again.unrepaired = unrepaired
	p.submit(again, repairs)
}

// A client gives a change up after ten minutes without news, and a large file can take far longer to copy.
const copyNewsEvery = time.Minute

// tellOfCopy keeps the caller waiting, until ctx ends, for as long as progress keeps rising.
func (c Call) tellOfCopy(ctx context.Context, progress func() uint64) {
	for last := progress(); wait.Sleep(ctx, copyNewsEvery); {
		if now := progress(); now != last {
			last = now
			c.From.Replies.AnswerProvisionally(&wire.Reply{Id: c.Id, AwaitsCopy: true})
		}
	}
}

// copyFirst confirms a save once its contents are where the mode requires, which has changed
// since it ran: at a site that has joined, or on two machines of the one that is left.
func (p *Primary) copyFirst(c Call, reply *wire.Reply, ranWith wire.Sites) {
	ctx, cancel := p.during(c.From.Ctx)
	defer cancel()
	p.spawn(func() { c.tellOfCopy(ctx, p.repairer.Fetched) })
	var err error
	var sites wire.Sites
	for settled := false; !settled; ranWith |= sites {
		sites = p.lease.sites()
		reply.Narrow(ranWith, sites)
		err = p.repairer.Expedite(ctx, reply.Attr.GetIno())
		settled = ctx.Err() != nil && err != nil || sites == p.lease.sites()
	}
	switch {
	case err == nil:
		reply.Layout.Sites |= uint32(sites)
		c.answer(reply)
	case p.lease.holds():
		c.refuse(wire.Errorf(wire.Unknown, "the save is short of a copy so far: %v", err))
	default:
		c.TurnAway(wire.Deposed)
	}
}
