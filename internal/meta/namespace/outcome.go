package namespace

import (
	"cmp"
	"slices"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/kv/codec"
	"github.com/twinfs/twinfs/internal/meta/namespace/accounts"
	"github.com/twinfs/twinfs/internal/meta/namespace/quota"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A session's outcomes are spread over a fixed set of buckets by the low byte of
// their ids. Writing to a bucket drops what the low-water mark has passed, so forgetting
// takes no delete and no scan.
const (
	outcomeBuckets = 256
	bucketLimit    = wire.MaxOutcomes / outcomeBuckets
	// bucketVersion 1 lacked the generation and size, which then read as zero.
	bucketVersion = 2
)

// SessionOfOutcome returns the session whose outcomes a key holds, or zero. Each change that succeeds writes such a key.
func SessionOfOutcome(key []byte) uint64 {
	if len(key) != keyHead+1 || key[0] != outcomeTable {
		return 0
	}
	return idOf(key)
}

// shown says which parts a reply has.
type shown uint32

const (
	showAttr shown = 1 << iota
	showLayout
	showGrant
	showCreated
	showAccount
	showRestored
	// These say what it confirms; see vouched.go.
	vouchesForFile
	vouchesForList
	vouchesForProject
)

// A result is what a change that succeeded lets its caller see.
type result struct {
	file   *inode
	show   shown
	rights rights // of the grant; with mayRead, the layout has its inline bytes
}

// An outcome is a result or a failure as it is remembered. It says everything that
// the answer to a retry may show, because a retry could claim to be anything.
type outcome struct {
	id      uint64
	failure uint32 // zero, or one more than a wire.Kind
	show    shown
	rights  rights
	ino     uint64

	generation, size uint64   // as the change left the file
	vouched          []uint64 // with vouchesForList
}

func decodeOutcomes(value []byte) ([]outcome, error) {
	var outcomes []outcome
	r, version := codec.NewReaderUpTo(bucketVersion, value)
	for r.More() {
		o := outcome{id: r.Uint(), failure: r.Uint32(), show: shown(r.Uint32())}
		if o.show&showAttr != 0 {
			o.rights, o.ino = rights(r.Uint32()), r.Ino()
			if version > 1 {
				o.generation, o.size = r.Uint(), r.Uint()
			}
		}
		if o.show&vouchesForList != 0 {
			for n := r.Uint(); n > 0 && !r.Failed(); n-- {
				o.vouched = append(o.vouched, r.Ino())
			}
		}
		outcomes = append(outcomes, o)
	}
	return outcomes, r.Close("outcome")
}

func encodeOutcomes(outcomes []outcome) []byte {
	w := codec.NewWriterOf(bucketVersion, 1+24*len(outcomes))
	for _, o := range outcomes {
		w = w.Uint(o.id).Uint32(o.failure).Uint32(uint32(o.show))
		if o.show&showAttr != 0 {
			w = w.Uint32(uint32(o.rights)).Ino(o.ino).Uint(o.generation).Uint(o.size)
		}
		if o.show&vouchesForList != 0 {
			w = w.Uint(uint64(len(o.vouched)))
			for _, ino := range o.vouched {
				w = w.Ino(ino)
			}
		}
	}
	return w
}

func (c *call) changeOnce(tx kv.Txn, req *wire.Request) error {
	switch req.GetOp().(type) {
	case *wire.Request_OpenSession:
		return c.atomically(tx, c.openSession)
	case *wire.Request_TakeInodes:
		return c.atomically(tx, c.takeInodes)
	case *wire.Request_CloseSession:
		return c.atomically(tx, c.closeSession)
	}
	if err := c.checkSession(); err != nil {
		return err
	}
	if wire.HearsRecalls(req) || req.GetDelegate() != nil || req.GetCreate().GetHold() { // word of a detour names only the session
		c.claims.hearsFor = c.session
	}
	if kv.IsSpeculative(tx) {
		return c.changeIfNew(tx, req)
	}
	m, err := loadMark(tx, req)
	if err != nil {
		return err
	}
	b, err := loadBucket(tx, req)
	if err != nil {
		return err
	} else if b.earlier != nil {
		return c.repeat(*b.earlier, req)
	}
	o, err := c.attempt(tx, req)
	if err != nil {
		// A first attempt that failed can safely run again. Once there has been a
		// retry, an earlier copy may still be on its way, and must fail too.
		kind := wire.KindOf(err)
		if !req.Retry || mayRunAgain(req, kind) {
			return err
		}
		o = outcome{id: req.Id, failure: uint32(kind) + 1}
	}
	b.add(tx, o)
	m.store(tx)
	return err
}

// changeIfNew is for a change that is run ahead of its turn, and so is run again if it fails. A session's changes all
// share its low-water mark, and some share a bucket. So each of those is left to a Difference.
func (c *call) changeIfNew(tx kv.Txn, req *wire.Request) error {
	o, err := c.attempt(tx, req)
	if err != nil {
		return err
	}
	err = kv.Add(tx, func(tx kv.Txn) error {
		b, err := loadBucket(tx, req)
		if err != nil || b.earlier != nil {
			return cmp.Or(err, error(wire.Exists))
		}
		b.add(tx, o)
		return nil
	})
	if err != nil {
		return err
	}
	return kv.AddLast(tx, c.warm, func(tx kv.Txn) error {
		m, err := loadMark(tx, req)
		if err == nil {
			m.store(tx)
		}
		return err
	})
}

// A mark is a session's low-water mark, as one change finds it and would leave it.
type mark struct {
	key            []byte
	stored, raised lowWater
}

// loadMark fails if the change is too old to be known.
func loadMark(r kv.Reader, req *wire.Request) (m mark, err error) {
	m.key = key(lowWaterTable, req.Session, nil)
	if m.stored, err = loadLowWater(r, m.key); err != nil {
		return m, err
	}
	if m.raised, err = m.stored.raisedBy(req); err == nil && m.raised.hasPassed(req.Id) {
		err = wire.Errorf(wire.Invalid, "change %d is below its session's low-water mark of %d", req.Id, m.raised.mark)
	}
	return m, err
}

func (m *mark) store(tx kv.Txn) {
	if m.raised.mark != m.stored.mark || len(m.raised.setAside) != len(m.stored.setAside) {
		tx.Put(m.key, m.raised.encode())
	}
}

// A bucket is where one change's outcome belongs.
type bucket struct {
	key      []byte
	outcomes []outcome
	earlier  *outcome // of that change, if it has happened already
}

// loadBucket fails if there is no room for the change's outcome. It makes room by the request's
// own mark, which the session's will have reached too. Only if that is not enough does it read the session's.
func loadBucket(r kv.Reader, req *wire.Request) (b bucket, err error) {
	b.key = key(outcomeTable, req.Session, []byte{byte(req.Id)})
	if value, ok := r.Get(b.key); ok {
		if b.outcomes, err = decodeOutcomes(value); err != nil {
			return b, err
		}
	}
	if i := slices.IndexFunc(b.outcomes, func(o outcome) bool { return o.id == req.Id }); i >= 0 {
		b.earlier = &b.outcomes[i]
		return b, nil
	}
	if b.forget(lowWater{req.LowWater, req.SetAside}); len(b.outcomes) < bucketLimit {
		return b, nil
	}
	m, err := loadMark(r, req)
	if b.forget(m.raised); err == nil && len(b.outcomes) >= bucketLimit+len(m.raised.setAside) {
		err = wire.Errorf(wire.OverLimit, "a client may have at most %d changes unanswered", wire.MaxOutcomes)
	}
	return b, err
}

func (b *bucket) forget(below lowWater) {
	b.outcomes = slices.DeleteFunc(b.outcomes, func(o outcome) bool { return below.hasPassed(o.id) })
}

func (b *bucket) add(tx kv.Txn, o outcome) { tx.Put(b.key, encodeOutcomes(append(b.outcomes, o))) }

// mayRunAgain reports whether a failure leaves a change's id open. A save that did not wait for the
// stores is not tried again under its id, and a late copy could find the room or receipts that it lacked.
func mayRunAgain(req *wire.Request, failure wire.Kind) bool {
	if failure == wire.NeedsCopy {
		hurried := func(u *wire.Upload) bool { return u.GetReceiptsFollow() || len(u.GetInline()) > 0 }
		return !slices.ContainsFunc(wire.SaveIn(req).GetUploads(), hurried)
	}
	return failure == wire.NeedsRepair || failure == wire.Held || failure == wire.Recalling
}

// attempt makes a change and its reply.
func (c *call) attempt(tx kv.Txn, req *wire.Request) (o outcome, err error) {
	err = c.atomically(tx, func() error {
		res, err := c.changeInOrder(req)
		if err := c.unlessGuessed(err); err != nil {
			return err
		}
		if err := c.guardFrozen(tx, req); err != nil {
			return err
		}
		o = outcome{id: req.Id, show: res.show, rights: res.rights}
		if res.file != nil {
			o.ino, o.generation, o.size = res.file.ino, res.file.contents.Generation, res.file.contents.Size
		}
		if err := c.vouchForWrites(tx, req, &o); err != nil {
			return err
		}
		if err := cmp.Or(c.present(res, req), c.noteDate(), c.payForImages()); err != nil {
			return err
		}
		if err := c.showWatched(req); err != nil {
			return err
		}
		return c.claim(tx, req)
	})
	return o, err
}

// atomically lets do write to tx only if it succeeds, and within the quotas.
func (c *call) atomically(tx kv.Txn, do func() error) error {
	return quota.Transact(tx, func(txn *quota.Txn) error {
		c.r, c.tx, txn.Now = txn.Draft, txn, c.env.Now
		c.mould.prepare(txn, c.warm)
		if err := do(); err != nil {
			return err
		}
		return CheckSize(txn.Draft)
	})
}

// maxChange leaves room in a message for the records that travel with this one.
const maxChange = 27 << 19

// CheckSize refuses a transaction that no follower could be sent. Once numbered, it
// would stop every commit after it.
func CheckSize(draft *kv.Draft) error {
	if draft.Size() > maxChange {
		return wire.Errorf(wire.TooLarge, "the change would write %d MiB of metadata at once", draft.Size()>>20)
	}
	return nil
}

// repeat answers a change that has happened already. Only the newest layout is kept, so
// the answer is from the present state, and says so if that is not the change's own work.
func (c *call) repeat(o outcome, req *wire.Request) error {
	if o.failure != 0 {
		return wire.Kind(o.failure - 1)
	}
	c.vouchAgain(o, req)
	if o.show&showRestored != 0 {
		return c.repeatRestore(req.GetSnapshotRestore())
	}
	res := result{show: o.show, rights: o.rights}
	if o.show&showAttr != 0 {
		var err error
		if res.file, err = loadInode(c.r, o.ino); err == wire.Gone {
			// The change did succeed, so it is shown as an empty file with no name.
			res.file = &inode{ino: o.ino, mode: req.GetCreate().GetMode()}
			if res.file.kind() == 0 {
				res.file.mode |= typeFile
			}
		} else if err != nil {
			return err
		}
		switch {
		case res.file.contents.Generation == o.generation:
		case o.show&showCreated != 0 && len(wire.SaveIn(req).GetEdits()) == 0:
			// A maker must not take another's save for the empty file that it made.
			res.file.contents, c.brief = catalog.Contents{}, true
		default:
			c.reply.Made = &wire.Made{Generation: o.generation, Size: o.size}
		}
	}
	return c.present(res, req)
}

func (c *call) present(res result, req *wire.Request) error {
	if res.show&showAccount != 0 {
		c.reply.Account = accounts.Added(c.r, req.GetAccountChange())
	}
	c.brief = c.brief || wire.SaveIn(req).GetBrief()
	c.reply.Created = res.show&showCreated != 0
	if id := req.Effects().RangeLease; id != 0 && res.file != nil && !req.GetSave().GetLease().GetLast() {
		c.showLease(res.file.ino, id)
	}
	return c.show(res, 0)
}

// show puts a file in the reply, with its layout from the given offset.
func (c *call) show(res result, from uint64) (err error) {
	if res.show&showAttr != 0 {
		if c.reply.Attr, err = c.attr(res.file, c.r.Get); err != nil {
			return err
		}
	}
	if res.show&showLayout != 0 {
		if c.reply.Layout, err = c.layout(res.file, res.rights, from); err != nil {
			return err
		}
		c.markLayout(res.file, c.reply.Layout)
	}
	if res.show&showGrant != 0 {
		c.reply.Grant = c.grant(res.file.ino, res.rights)
	}
	return err
}
