package storeclient

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/base/stages"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	minRetryPause = 2 * time.Millisecond
	maxRetryPause = 100 * time.Millisecond
	turnPause     = 200 * time.Millisecond
	// maxAttemptCharge is the most patience that one failed attempt uses up: a long
	// one was making progress for most of its time.
	maxAttemptCharge = 2 * time.Second
)

var errSiteDropped = wire.Errorf(wire.Unreachable, "saves no longer need that site")

// An Upload is a blob to be saved.
type Upload struct {
	Ino uint64
	ID  *wire.BlobID
	// Grant is asked at each attempt for the freshest write grant.
	Grant  func() *wire.Grant
	Source Source
	// User is whose file it is, for when the grant is a shared session's.
	User uint32
	// TellPrimary has the stores send the primary the receipts too, at the first attempt.
	TellPrimary bool
	// OtherSiteFirst starts the blob at the site that the client does not prefer, unless the blob seems large.
	// Large ones keep to the preference, so that centres load both directions of the link. Queues overrule both: see firsthop.go.
	OtherSiteFirst bool
	// Postponed, if set, is called when there is no room to send the source as it grows. Nothing
	// is then sent until it is final, so its writer must not wait for that to begin.
	Postponed func()
}

// Upload returns once the source is final, and the blob has the copies that the
// required sites call for. It sends a source as it grows, once that is too large
// for one request. It fails with NoSpace if a needed site is full, and with
// Unreachable when it runs out of patience. If it fails after making a copy, it returns
// that with the error, so that Complete can go on from there.
func (c *Client) Upload(ctx context.Context, u Upload) (*wire.Upload, error) {
	up := &uploader{Upload: u, client: c, treeDigest: c.opts.Dialer.Retired()}
	err := up.run(ctx)
	return uploadOf(u.ID, up.receipts), err
}

// uploadOf returns nil if there are no receipts.
func uploadOf(id *wire.BlobID, receipts []*wire.Receipt) *wire.Upload {
	if len(receipts) == 0 {
		return nil
	}
	return &wire.Upload{Id: id, Size: receipts[0].Size, Checksum: receipts[0].Checksum, Receipts: receipts}
}

func hasTreeDigest(u *wire.Upload) bool {
	return len(u.Receipts) > 0 && wire.IsTreeDigest(u.Receipts[0].Digest)
}

// preferDonorAt puts a donor at one of the sites first. A store at a site that has just
// left would keep a save waiting until it was given up.
func (u *uploader) preferDonorAt(l *listing, sites wire.Sites) {
	stays := func(r *wire.Receipt) bool {
		s := l.byID[r.GetCopy().GetStore()]
		return s != nil && sites.Has(int(s.Site))
	}
	if i := slices.IndexFunc(u.donors, stays); i > 0 {
		u.donors[0], u.donors[i] = u.donors[i], u.donors[0]
	}
}

// BlobOf returns the blob that an upload made, so that it can be read.
func BlobOf(u *wire.Upload) *wire.Blob {
	blob := &wire.Blob{Id: u.Id, Size: u.Size, Checksum: u.Checksum, Inline: u.Inline}
	for _, r := range u.Receipts {
		blob.Copies = append(blob.Copies, r.Copy)
	}
	if len(u.Receipts) > 0 {
		blob.Passes = []*wire.Pass{{Receipt: u.Receipts[0]}}
	}
	return blob
}

// An uploader gathers receipts for one blob. Before each attempt it works out
// afresh what is missing, and so it follows a change of the required sites.
type uploader struct {
	Upload
	client *Client
	moving bool // its caller keeps what it has made, and tries again with a newer list of stores
	// refused says that earlier receipts did not do. Those of a store that is listed as down would not either, though it answers.
	refused bool
	// treeDigest is the same for all of a blob's copies, or a primary could not compare them.
	treeDigest bool

	size  int64 // of the source, so far
	final bool
	small *wire.Chunk // the whole of a small source

	receipts []*wire.Receipt
	donors   []*wire.Receipt // copies that another store could be made to fetch
	full     [2][]uint32     // at each site, the stores that had no room
	earlier  []uint32        // the stores with a copy that took no part in the last attempt
	cutOff   wire.Sites      // the client's, as of this attempt
	turnedTo wire.Sites      // where it begins, if that was chosen to share the load
	ignored  bool            // the last store that was sent the bytes fell silent
	declines int             // by first stores
}

// A finalError ends an upload, where others lead to another attempt.
type finalError struct{ error }

func (u *uploader) run(ctx context.Context) error {
	if err := u.awaitSource(ctx, SmallBlob); err != nil {
		return err
	}
	defer u.shareFirstHop()()
	left, atFirst := patience{limit: u.client.opts.Patience}, len(u.receipts)
	for {
		began, had := time.Now(), len(u.receipts)
		done, err := u.attempt(ctx)
		if done {
			u.client.uploaded(u.size)
			return nil
		}
		if final, ok := err.(finalError); ok {
			return final.error
		}
		if err == nil || len(u.receipts) > had {
			continue
		}
		pause := min(max((left.spent+left.slowly+left.forDrop)/8, minRetryPause), maxRetryPause)
		switch overLimit := errors.Is(err, wire.OverLimit); {
		case overLimit && !u.final:
			// Turns for whole blobs come by themselves. Those that growing ones hold may
			// never be given up, if their program is waiting for this one.
			if err := u.postpone(ctx); err != nil {
				return err
			}
			continue
		case overLimit:
			pause = turnPause/2 + rand.N(turnPause)
		case u.moving && len(u.receipts) > atFirst:
			return u.exhausted(err)
		case !u.moving && u.awaitsDrop() && left.awaitDrop(time.Since(began)+pause):
		case !left.spend(time.Since(began), pause, u.waitsForSlowStore()):
			return u.exhausted(err)
		}
		if err := u.client.pause(ctx, pause); err != nil {
			return err
		}
	}
}

// postpone waits until the source is final.
func (u *uploader) postpone(ctx context.Context) error {
	if u.Postponed != nil {
		u.Postponed()
	}
	return u.awaitSource(ctx, wire.MaxBlob)
}

func (u *uploader) exhausted(last error) error {
	kind := wire.Unreachable
	if len(u.full[0])+len(u.full[1]) > 0 {
		kind = wire.NoSpace
	}
	var where string
	if l, sites := u.client.storeList.current.Load(), u.client.opts.Sites(); l != nil && sites != 0 {
		if missing := u.missing(l, sites); len(missing) > 0 {
			where = " at " + u.client.opts.Dialer.Grid.Sites[missing[0]]
		}
	}
	return wire.Errorf(kind, "the contents of inode %d could not be stored%s: %s; `twinfs status` says what to do",
		u.Ino, where, wire.FailureOf(last).Detail)
}

// awaitSource waits until the source is final or is longer than have.
func (u *uploader) awaitSource(ctx context.Context, have int64) (err error) {
	if u.final {
		return nil
	}
	size, final, err := u.Source.Wait(ctx, have)
	if err != nil {
		return err
	}
	u.size, u.final = size, final
	if size > wire.MaxBlob {
		return wire.Errorf(wire.TooLarge, "a blob holds at most %d bytes", wire.MaxBlob)
	}
	return nil
}

func (u *uploader) holders() []uint32 {
	ids := make([]uint32, len(u.receipts))
	for i, r := range u.receipts {
		ids[i] = r.GetCopy().GetStore()
	}
	return ids
}

// missing returns the site of each copy that is still needed, in the order of an upload's hops.
func (u *uploader) missing(l *listing, sites wire.Sites) (missing []int) {
	var machines wire.Spread
	for _, id := range u.holders() {
		if s := l.byID[id]; s != nil && s.State != wire.StoreInfo_GONE {
			machines.Add(int(s.Site), s.Machine())
		}
	}
	first := u.usualSite()
	if u.turnedTo.Has(1 - first) {
		first = 1 - first
	}
	if u.cutOff.Has(first) {
		first = 1 - first
	}
	for _, site := range []int{first, 1 - first} {
		for range sites.Lacks(machines, site) {
			missing = append(missing, site)
		}
	}
	return missing
}

// attempt tries once to make one or both of the missing copies.
func (u *uploader) attempt(ctx context.Context) (done bool, err error) {
	c := u.client
	l, err := c.listing(ctx)
	if err != nil {
		return false, err
	}
	sites := c.opts.Sites() & wire.BothSites
	if sites == 0 {
		return false, wire.Errorf(wire.Unreachable, "it is not known which sites a save must reach")
	}
	u.cutOff = c.cutOff()
	missing := u.missing(l, sites)
	if len(missing) == 0 {
		err := u.askEarlierStores(ctx, l, sites)
		return err == nil, err
	}
	first, err := u.pick(l, missing[0], c.ownWindow(), u.holders())
	if err != nil && u.moving && len(missing) > 1 { // half a move is worth making, at either site
		missing = missing[1:]
		first, err = u.pick(l, missing[0], c.ownWindow(), u.holders())
	}
	if err != nil {
		return false, err
	}
	if at := missing[0]; (at == c.site || u.turnedTo.Has(at)) && !u.cutOff.Has(at) && u.seemsLarge() {
		first = leastBusy(ctx, u.rivals(l, first), c.uploadsAt)
	}
	ctx, cancel := c.whileRequired(ctx, missing[0])
	defer cancel()
	if len(u.donors) > 0 {
		return false, u.fetch(ctx, l, first)
	}
	if u.Source == nil {
		return false, finalError{wire.Errorf(wire.Unreachable, "every copy of an upload to inode %d is lost", u.Ino)}
	}
	var second *wire.StoreInfo
	if len(missing) > 1 {
		// With no second store to be had just now, one copy is still progress.
		second, err = u.pick(l, missing[1], l.partners(first, missing[1]), append(u.holders(), first.Id))
		if errors.As(err, new(finalError)) {
			return false, err
		}
	}
	return false, u.send(ctx, first, second)
}

// askEarlierStores gives up the receipt of a store that no longer answers for it. It may have died
// before the last copy was made, and the primary would believe its receipt for seconds yet.
// See journal/118-inline-bytes-wait-for-answers.md.
func (u *uploader) askEarlierStores(ctx context.Context, l *listing, sites wire.Sites) error {
	for _, id := range u.earlier {
		store := l.byID[id]
		if store == nil || !sites.Has(int(store.Site)) {
			continue
		}
		its := func(r *wire.Receipt) bool { return r.GetCopy().GetStore() == id }
		if err := u.confirm(ctx, store, its); err != nil {
			u.receipts, u.donors = slices.DeleteFunc(u.receipts, its), slices.DeleteFunc(u.donors, its)
			u.earlier = u.holders()
			u.client.backOff(store)
			return err
		}
	}
	return nil
}

// confirm checks that a store's disk works, and still has the copies with these receipts.
// The store may have started again, on another disk.
func (u *uploader) confirm(ctx context.Context, store *wire.StoreInfo, its func(*wire.Receipt) bool) error {
	ctx, cancel := u.client.whileRequired(ctx, int(store.Site))
	defer cancel()
	for _, r := range u.receipts {
		if !its(r) {
			continue
		}
		if err := u.client.findCopy(ctx, store, u.Grant(), r); err != nil {
			return err
		}
	}
	return u.client.ping(ctx, store)
}

func (c *Client) ping(ctx context.Context, store *wire.StoreInfo) error {
	op, err := c.begin(ctx, store)
	if err != nil {
		return err
	}
	defer op.end()
	_, err = op.peer.quick.Ping(op, &wire.StorePing{})
	return op.outcome(err)
}

func (u *uploader) pick(l *listing, site, window int, not []uint32) (*wire.StoreInfo, error) {
	store, err := u.client.pick(l, placement{
		site: site, size: u.size, window: window, not: l.withNeighbours(not, site), refused: u.full[site], relayed: u.cutOff.Has(site), onlyUp: u.refused,
	})
	if errors.Is(err, wire.NoSpace) {
		return nil, finalError{err}
	}
	return store, err
}

// whileRequired returns a context that ends if saves stop needing the site.
func (c *Client) whileRequired(ctx context.Context, site int) (context.Context, context.CancelFunc) {
	c.mu.Lock()
	if c.required[site].end == nil {
		c.required[site] = newLifetime(c.ctx)
	}
	required := c.required[site]
	c.mu.Unlock()
	return required.within(ctx)
}

// send uploads from the source to first, which forwards to second if there is one.
func (u *uploader) send(ctx context.Context, first, second *wire.StoreInfo) error {
	if u.ignored { // perhaps because those bytes fill the path, and more would keep it full
		if err := u.client.ping(ctx, first); err != nil {
			return u.note(first, nil, err)
		}
	}
	if source, ok := errors.AsType[sourceError](u.readSmall()); ok {
		return finalError(source)
	}
	t := u.sendSoonest(ctx, u.newTry(first, second, 0))
	if !u.final && (t.final || t.size > u.size) {
		u.size, u.final = t.size, t.final
	}
	// The primary must not pair the receipts of different attempts, as it asks no store again.
	u.earlier, u.TellPrimary = u.holders(), false
	first, second, header, reply, err := t.first, t.second, t.header, t.reply, t.err
	if source, ok := err.(sourceError); ok {
		return finalError(source)
	}
	if errors.Is(err, wire.Declined) { // so the primary has been told nothing
		u.declines, u.TellPrimary = u.declines+1, header.GetTellPrimary()
	}
	u.ignored = err != nil && u.client.health(first).mute
	err = u.note(first, reply.GetReceipt(), err)
	if forwarded := reply.GetForwarded(); forwarded != nil && second != nil {
		stages.Of(ctx).Add(stages.Permit, time.Duration(forwarded.PermitWait))
		if second = u.forwardedTo(second, forwarded); isDeclined(forwarded.GetFailure()) {
			u.client.experience.noteDecline(second.GetId())
		}
		if err := u.note(second, forwarded.Receipt, forwarded.Failure.Err()); errors.As(err, new(finalError)) {
			return err
		}
	}
	return err
}

// fetch has a store copy the blob from another. If this client has no path to the store, the donor passes the request on.
func (u *uploader) fetch(ctx context.Context, l *listing, to *wire.StoreInfo) error {
	relayed := u.cutOff.Has(int(to.Site))
	if relayed {
		u.preferDonorAt(l, wire.BothSites&^u.cutOff)
	}
	donor, asked := u.donors[0], to
	req := &wire.TopUpRequest{Grant: u.Grant(), From: donor}
	if relay := l.byID[donor.GetCopy().GetStore()]; relayed && relay != nil && relay.Site != to.Site {
		asked, req.Forward = relay, &to.Id
	}
	op, err := u.client.begin(ctx, asked)
	if err != nil {
		return err
	}
	defer op.end()
	u.earlier = slices.DeleteFunc(u.holders(), func(id uint32) bool { return id == donor.GetCopy().GetStore() })
	placed, err := op.peer.quick.TopUp(op, req)
	if err = op.outcome(err); placed.GetFailure() != nil {
		err = placed.Failure.Err()
	} else if asked == to || !u.client.health(asked).failing {
		return u.note(to, placed.GetReceipt(), err)
	}
	u.donors = u.donors[1:]
	if errors.Is(err, wire.Damaged) {
		u.receipts = slices.DeleteFunc(u.receipts, func(r *wire.Receipt) bool { return r == donor })
	} else if u.Source == nil {
		u.donors = append(u.donors, donor)
	}
	return err
}

// note records what became of the blob at one store.
func (u *uploader) note(store *wire.StoreInfo, r *wire.Receipt, err error) error {
	if err == nil && (r == nil || r.Copy.GetStore() != store.Id) {
		err = wire.Errorf(wire.Internal, "%s gave no receipt in its own name", store.Name)
	}
	if err == nil {
		if len(u.receipts) > 0 && (r.Size != u.receipts[0].Size || r.Checksum != u.receipts[0].Checksum) {
			return finalError{wire.Errorf(wire.Damaged, "the contents of inode %d changed while they were being stored", u.Ino)}
		}
		u.receipts, u.donors = append(u.receipts, r), append(u.donors, r)
		return nil
	}
	switch wire.KindOf(err) {
	case wire.Unauthorized, wire.TooLarge:
		return finalError{err}
	case wire.Interrupted, wire.OverLimit, wire.Declined:
		return err
	case wire.NoSpace:
		u.full[store.Site] = append(u.full[store.Site], store.Id)
	}
	u.client.opts.Log.Debug("a store did not take a copy", "store", store.Name, "error", err)
	u.client.backOff(store)
	return err
}
