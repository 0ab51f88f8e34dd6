package repair

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// An order is one command that makes copies.
type order struct {
	inline  bool // the bytes go with the command
	store   *wire.StoreInfo
	backlog []catalog.QueueEntry

	receipts []*wire.Receipt
	err      error
}

// replicate makes the copies that some claimed blobs lack, records them, and gives up
// the claims. The error is the first of any. Copies that a save waits for come with a booking.
func (r *Repairer) replicate(ctx context.Context, backlog []catalog.QueueEntry, booked *booking) error {
	urgent := booked != nil
	claimed := &r.busy
	if urgent {
		claimed = &r.expedited
	}
	defer func() {
		for _, d := range backlog {
			claimed.drop(d.BlobName)
		}
	}()
	// A copy that was taken back may be all that a blob lacks. It has another turn if not.
	short, err := r.proveTakenBack(ctx, backlog, urgent)
	if err != nil {
		return err
	}
	p := &planner{Repairer: r, clusterState: r.clusterState.Load(), mode: r.primary.Sites(), urgent: urgent, booking: booked, cohorts: map[uint32]*cohort{}}
	var surplus []catalog.BlobName
	for _, d := range short {
		// An inline blob may have enough copies to destage on, though it would like better ones.
		if !p.plan(ctx, d) || d.Inline != 0 && len(d.Copies) > 1 {
			surplus = append(surplus, d.BlobName)
		}
	}
	ordered, copying := time.Now(), ctx
	if !urgent {
		var done func()
		copying, done = r.untilTakenOver(ctx, short)
		defer done()
	}
	var group sync.WaitGroup
	for _, o := range p.orders {
		group.Go(func() { o.err = r.contain(func() error { return r.carryOut(copying, p.clusterState, o, urgent) }) })
	}
	group.Wait()

	failure := p.err
	var receipts []*wire.Receipt
	var bytes uint64
	for _, o := range p.orders {
		receipts, failure = append(receipts, o.receipts...), cmp.Or(failure, o.err)
	}
	for _, receipt := range receipts {
		bytes += receipt.Size
	}
	if len(receipts)+len(surplus) == 0 {
		return failure
	}
	answered := catalog.Answered(catalog.NoAnswers)
	if !urgent { // a save that waits needs only the copies, and destaging will come to the rest
		answered, err = r.confirmCopies(ctx, p.clusterState, ordered, short, receipts)
		failure = cmp.Or(failure, err)
	}
	var mended int
	err = r.primary.UpdateAhead(ctx, func(tx kv.Txn, env catalog.Env) (err error) {
		if err = catalog.Tidy(tx, env, surplus, answered); err == nil {
			mended, err = catalog.AddCopies(tx, env, receipts, answered)
		}
		return err
	})
	if err == nil {
		r.progress.add(bytes, mended)
	}
	return cmp.Or(err, failure)
}

// A planner sorts a batch's new copies into as few orders as it can.
type planner struct {
	*Repairer
	clusterState *clusterState
	mode         wire.Sites
	urgent       bool
	booking      *booking

	cohorts map[uint32]*cohort
	*cohort // of the blob that is being planned
	orders  []*order
	err     error
}

// A cohort is the blobs of a batch whose first sources have neighbouring numbers. They share their
// targets, which are partners of one of those sources. If a whole batch shared them, then after an outage:
//
//  1. A batch has blobs from nearly every store of the other site.
//  2. So each store that takes a batch connects to all of those.
//  3. The handshakes, whose number grows with the square of the grid, starve live saves.
type cohort struct {
	source *catalog.Store // nil if the targets may be anywhere
	picked [2][]*wire.StoreInfo
	spent  [2]bool // the site has no further store to offer
}

// cohortStores is how many numbers of stores a cohort spans.
const cohortStores = 16

func (p *planner) cohortOf(b *catalog.Blob) *cohort {
	var key uint32
	var source *catalog.Store
	if sc := p.clusterState; !p.pressing(b) && len(sc.stores) > cohortStores {
		if copies := sc.source(b).Copies; len(copies) > 0 {
			key, source = 1+copies[0].Store/cohortStores, sc.stores[copies[0].Store]
		}
	}
	if p.cohorts[key] == nil {
		p.cohorts[key] = &cohort{source: source}
	}
	return p.cohorts[key]
}

// plan orders the copies that a blob lacks, and reports whether it lacks any.
func (p *planner) plan(ctx context.Context, d catalog.QueueEntry) (lacks bool) {
	var targets []uint32
	p.cohort = p.cohortOf(d.Blob)
	for _, site := range [...]int{p.near, 1 - p.near} {
		for range p.wants(d, site) {
			lacks = true
			if store := p.target(ctx, d.Blob, site, targets); store != nil {
				targets = append(targets, store.Id)
				p.add(store, d)
			}
		}
	}
	return lacks
}

// wants returns how many more copies a blob should have at a site.
func (p *planner) wants(d catalog.QueueEntry, site int) int {
	return d.Lacks(p.mode, site, p.pressing(d.Blob), func(store uint32) (string, bool) {
		return p.clusterState.machineOf(store), p.clusterState.up(store)
	})
}

func (p *planner) pressing(b *catalog.Blob) bool { return p.urgent || b.Inline != 0 }

func (p *planner) counts(b *catalog.Blob, c catalog.Copy) bool {
	return c.Good() && (!p.pressing(b) || p.clusterState.up(c.Store))
}

// target returns a store for one more copy of b, or nil. It is on a machine that has no
// copy which counts. It prefers those that the batch already uses.
func (p *planner) target(ctx context.Context, b *catalog.Blob, site int, taken []uint32) *wire.StoreInfo {
	for i := 0; ; i++ {
		if i == len(p.picked[site]) && !p.pickAnother(ctx, site) {
			return nil
		}
		store := p.picked[site][i]
		known := p.clusterState.stores[store.Id]
		if p.mayTake(b, site, store.Id, taken) && p.booking.allows(b.BlobName, store.Id) && (known == nil || !known.Draining && known.State == catalog.Up) {
			return store
		}
	}
}

// mayTake reports whether a store is on a machine that has no copy which counts, and is not about to get one.
func (p *planner) mayTake(b *catalog.Blob, site int, store uint32, taken []uint32) bool {
	machine := p.clusterState.machineOf(store)
	holds := slices.ContainsFunc(b.Copies, func(c catalog.Copy) bool {
		beside := c.Site == site && p.counts(b, c) && p.clusterState.machineOf(c.Store) == machine
		return beside || c.Store == store && !c.Damaged
	})
	return !holds && !slices.ContainsFunc(taken, func(other uint32) bool {
		known := p.clusterState.stores[other]
		return (known == nil || known.Site == site) && p.clusterState.machineOf(other) == machine
	})
}

// A noTarget error says why there was no store to take a copy.
type noTarget struct{ error }

func (e noTarget) Unwrap() error { return e.error }

func (p *planner) pickAnother(ctx context.Context, site int) bool {
	if p.spent[site] {
		return false
	}
	// The other site's come first, so that copies go between stores that are connected.
	var not []uint32
	if p.source != nil && p.source.Site != site {
		not = append(not, p.source.ID)
	}
	for _, store := range slices.Concat(p.picked[1-site], p.picked[site]) {
		not = append(not, store.Id)
	}
	store, err := p.pickPrompt(ctx, site, not)
	if err != nil {
		p.spent[site], p.err = true, cmp.Or(p.err, error(noTarget{err}))
		return false
	}
	p.picked[site] = append(p.picked[site], store)
	return true
}

func (p *planner) add(store *wire.StoreInfo, d catalog.QueueEntry) {
	inline := d.Inline != 0
	i := slices.IndexFunc(p.orders, func(o *order) bool { return o.store.Id == store.Id && o.inline == inline })
	if i < 0 {
		i, p.orders = len(p.orders), append(p.orders, &order{inline: inline, store: store})
	}
	p.orders[i].backlog = append(p.orders[i].backlog, d)
}

// source describes a blob to a store that is to read it. Slow stores come after the others. Damaged copies are
// offered too, last: two that are damaged in different blocks make a sound one.
// An unproven one may have other bytes, so it is the last resort.
func (sc *clusterState) source(b *catalog.Blob) *wire.Blob {
	blob := b.Wire()
	choice := slices.ContainsFunc(b.Copies, sc.dependable)
	blob.Copies = slices.DeleteFunc(blob.Copies, func(c *wire.Copy) bool {
		unproven := func(held catalog.Copy) bool { return held.Unproven && held.Store == c.Store && held.Serial == c.Serial }
		return !sc.readable(c.Store) || choice && slices.ContainsFunc(b.Copies, unproven)
	})
	rank := func(c *wire.Copy) int {
		switch {
		case slices.ContainsFunc(b.Copies, func(held catalog.Copy) bool { return held.Damaged && held.Store == c.Store && held.Serial == c.Serial }):
			return 2
		case sc.slow(c.Store):
			return 1
		}
		return 0
	}
	slices.SortStableFunc(blob.Copies, func(a, b *wire.Copy) int { return rank(a) - rank(b) })
	return blob
}

// carryOut adds to the order the receipts of the copies that were made, and returns the first failure.
func (r *Repairer) carryOut(ctx context.Context, sc *clusterState, o *order, urgent bool) (failure error) {
	items := make([]*wire.InodeBlob, len(o.backlog))
	for i, d := range o.backlog {
		items[i] = &wire.InodeBlob{Ino: d.Ino, Blob: sc.source(d.Blob)}
		items[i].Blob.Inline = d.Bytes
	}
	cmd := &wire.StoreCommand{Replicate: items, Urgent: urgent}
	if o.inline {
		cmd = &wire.StoreCommand{Put: items, Urgent: urgent}
	}
	send := r.command
	if o.inline {
		send = r.commandInTime
	}
	reply, err := send(ctx, o.store, len(items), cmd)
	if err != nil {
		return err
	}
	for i, placed := range reply.Results {
		if placed.GetReceipt() != nil {
			o.receipts = append(o.receipts, placed.Receipt)
			continue
		}
		err := placed.GetFailure().Err()
		failure = cmp.Or(failure, err)
		if err != nil && wire.KindOf(err) == wire.Damaged && !o.inline {
			r.doubt(sc, o.backlog[i].Blob)
		}
	}
	return failure
}

// How long an order to destage may take, at first and at most.
const (
	firstPatience   = 10 * time.Second
	longestPatience = 10 * time.Minute
)

// commandInTime is command with a time limit. Otherwise a store that answers pings
// and has lost one order would keep its blobs claimed for as long as this primary
// lasts. The limit doubles whenever it is met, as the link may just be slow.
func (r *Repairer) commandInTime(ctx context.Context, store *wire.StoreInfo, items int, cmd *wire.StoreCommand) (*wire.StoreCommandReply, error) {
	patience := r.patience.Load()
	brief, cancel := context.WithTimeout(ctx, time.Duration(patience))
	defer cancel()
	reply, err := r.command(brief, store, items, cmd)
	if err != nil && brief.Err() != nil && ctx.Err() == nil {
		r.patience.CompareAndSwap(patience, min(2*patience, int64(longestPatience)))
		r.log.Warn("a store is taking too long to destage small files; trying again", "store", store.Name, "files", items, "after", time.Duration(patience))
	}
	return reply, err
}

// doubt is for a blob that could not be read from any copy. That says nothing of a copy that
// has been found since, nor of a store that has changed since the cluster state in which the try began.
func (r *Repairer) doubt(sc *clusterState, b *catalog.Blob) {
	for _, c := range b.Copies {
		s := suspect{b.BlobName, c.Store, c.Serial}
		sc.unreadable.add(s, time.Minute)
		if !c.Damaged {
			r.suspect(s)
		}
	}
}
