// Package namespace is the file system's rules: names, inodes, permissions and
// sessions, as pure functions of a key space. It follows Linux, and makes every
// permission decision itself, whatever a client sends.
//
// Invariants:
//   - Nothing here reads a clock, draws a random number, or depends on the order
//     of a map. There are no goroutines and no locks.
//   - A change happens at most once. One that fails writes nothing but, if it was
//     a retry, its outcome.
//   - An inode number is never used twice.
//   - An inode has as many names as its count of links says. With none it is in
//     the trash or is an orphan, and stays usable until Reclaim.
//   - Creating, saving and looking up never scan. A look-up depends on no key that
//     a change to a sibling writes, so it need not wait for that change to commit.
//
// keys.go lists the keys.
//
// Why it is built this way:
//   - journal/010-inodes-and-directories.md
//   - journal/011-exactly-once-retries.md
package namespace

import (
	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/gate"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace/accounts"
	"github.com/twinfs/twinfs/internal/meta/namespace/quota"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Env is all that a request's answer depends on besides the keys.
type Env struct {
	catalog.Env
	Peer auth.Identity
	// GrantClock is the steady clock by which grants expire, and GrantSkew how far it is ahead of Now.
	GrantClock uint64
	GrantSkew  int64
	// Lister, if set, answers ListStores more briefly than with the whole table.
	Lister Lister
	// Committed is the newest committed record that the keys include. With no epoch,
	// no answer may be cached.
	Committed struct{ Epoch, Seq uint64 }
	// Callbacks, if set, has a say in every change, once its rules have run.
	Callbacks Callbacks
	// Early says that the change is being run up to MaxEarly ahead of its turn, so others with later times may come before it.
	Early bool
	// Waited says that Callbacks has put the change aside before.
	Waited bool
	// Misled says that some client has lately had a flagged answer, on which any other may be acting.
	Misled bool
	// RepairsFirst says that a change which fails with NeedsRepair will be run again once the copies have been made.
	RepairsFirst bool
	// Vouched, if set, is where a change says which contents its success would confirm.
	Vouched *Vouched
	// StoresSaved has the mapping leases whose holders have saved all their stores at this change's request.
	StoresSaved map[uint64]bool
	// ImageRoom, if set, is how many more bytes changes may keep for snapshots. They take from it.
	ImageRoom *int

	leases   leaseFacts
	accounts kv.Reader // if set, a later state, which says who the caller is
}

// A Lister fills in the reply to a ListStores that has been allowed.
type Lister interface {
	ListStores(kv.Reader, *wire.ListStores, *wire.Reply) error
}

// The modes that a new grid's root directory can have.
const (
	ClosedRoot = 0o755
	OpenRoot   = sticky | 0o777 // as /tmp, so that a grid for trying things needs no setting up
)

// Format makes the root directory if there is none. Such a new grid never speaks the old protocol.
func Format(tx kv.Txn, now int64, mode uint32) {
	if _, ok := tx.Get(inodeKey(wire.RootIno)); ok {
		return
	}
	gate.Record(tx)
	BeginNotingReads(tx, 0)
	root := inode{
		ino: wire.RootIno, parent: wire.RootIno, mode: typeDir | mode, links: 1,
		atime: now, mtime: now, ctime: now,
	}
	// It can fail only on a damaged account, and before the root there is none.
	_ = quota.Transact(tx, func(tx *quota.Txn) error { root.store(tx); return nil })
}

// Admit refuses a credential that is revoked, or whose user or centre is unknown.
// Read, Change and KeepAlive do that themselves.
func Admit(r kv.Reader, peer auth.Identity) error { return accounts.Admit(r, peer) }

// Key returns an access key that may be used, and whom it stands for.
func Key(r kv.Reader, id string) (*wire.AccessKey, auth.Identity, error) { return accounts.Key(r, id) }

// Read answers a request of the class wire.Read.
func Read(r kv.Reader, env Env, req *wire.Request) *wire.Reply {
	c, err := begin(r, env, req)
	if err == nil {
		err = c.unlessGuessed(c.read(req))
	}
	return c.finish(req, err)
}

// KeepAlive checks that the request's session is alive and is the peer's own, and
// renews its grant.
func KeepAlive(r kv.Reader, env Env, req *wire.Request) *wire.Reply {
	c, err := begin(r, env, req)
	if err == nil {
		err = c.checkSession()
	}
	if err == nil {
		c.reply.Grant = c.grant(0, mayWrite)
	}
	return c.finish(req, err)
}

// A call is one request being answered.
type call struct {
	r           kv.Reader
	tx          *quota.Txn // the same as r during a change, and otherwise nil
	env         Env
	holder      string
	who         accounts.Principal
	session     uint64 // as claimed; a change has checked it
	secret      uint64 // likewise
	reply       *wire.Reply
	brief       bool    // layouts are to be mere summaries
	wholeLayout bool    // or as long as a reply can hold
	guessed     bool    // some decision turned on groups that the caller left out
	conditional bool    // it is held to what a name has now
	misled      bool    // some client has lately had a flagged answer
	skipped     *uint64 // where SkipNumbers last jumped to, once era has read it
	unlocking   bool    // the session is in the state SessionUnlocking

	mould *mould // nil unless it has one
	warm  bool   // that is not new, so the counters that it adds to are in memory
	// A first save's summary of its layout, which spares reading that back.
	firstSaved   *inode
	firstSummary *wire.Layout

	now         int64          // the time that it gives to inodes
	shadow      *Shadow        // nil unless the rules are being run by a delegation's holder
	delegation  uint64         // that it is made under, or zero
	behind      bool           // its caller has been answered already
	alsoTouched []wire.Subject // beyond what the keys that it writes show

	snapshot *snapshotReader // the same as r while a snapshot is being read, and otherwise nil

	listsInScope bool // it lists a directory that the scopes allow it to read, and so all that is in it

	listedDir uint64 // the directory that it lists, or zero
	above     readsAbove

	madeUnderHold uint64 // a held directory in which it gives a name

	ignoreHolds bool
	vacating    bool          // a directory's holder is giving it back
	rests       *dependencies // nil unless the answer is to be cached
	claims      claims
}

func begin(r kv.Reader, env Env, req *wire.Request) (*call, error) {
	c := &call{r: r, env: env, session: req.GetSession(), secret: req.GetSecret(), reply: new(wire.Reply)}
	c.now, c.conditional, c.misled = env.Now, req.GetExpect() != nil, req.GetMisled() || env.Misled
	if m, warm := mouldFor(r, &env, req); m != nil {
		c.mould, c.warm, c.holder, c.who, c.skipped = m, warm, m.holder, m.who, &m.skipped
		return c, nil
	}
	c.holder = env.Peer.Holder()
	switch env.Peer.Role {
	case auth.RoleAdmin, auth.RoleCentre, auth.RoleUser:
	default:
		if _, ok := req.GetOp().(*wire.Request_ListStores); !ok {
			return c, wire.Errorf(wire.Unauthorized, "%s may only list the stores", c.holder)
		}
	}
	c.ignoreHolds = req.GetIgnoreHolds() && req.Class() == wire.Read
	if id := req.GetDelegated().GetId(); id != 0 && numbers(r, c.session, id) {
		c.delegation = id
	}
	if c.mayCache(req) {
		c.rests = new(dependencies)
		r = accountReads{r, c.rests}
	}
	if env.accounts != nil {
		r = env.accounts
	}
	var err error
	c.who, err = accounts.Resolve(r, env.Peer, req.GetCaller())
	return c, err
}

func (c *call) finish(req *wire.Request, err error) *wire.Reply {
	reply := c.reply
	if err != nil {
		reply = &wire.Reply{Failure: wire.FailureOf(err), LockEpoch: c.reply.LockEpoch}
		if kind := wire.KindOf(err); kind == wire.NeedsRepair || kind == wire.Held {
			reply.Attr, reply.Recall = c.reply.Attr, c.reply.Recall
		}
	}
	reply.Id, reply.Stale = req.GetId(), c.ignoreHolds
	if req.Class() == wire.Read && (err == nil || err == wire.NotFound || err == wire.NoAttribute) {
		reply.Dependencies, reply.NarrowDependencies = c.sealDependencies(), c.sealNarrow()
	}
	return reply
}

func (c *call) read(req *wire.Request) error {
	if ref := req.Refs()[0]; ref.GetSnapshot() != 0 {
		return c.readInSnapshot(req, ref)
	}
	if err := c.checkScope(req); err != nil {
		return err
	}
	return c.readAny(req)
}

// readAny answers from the present, or from the snapshot that is being read.
func (c *call) readAny(req *wire.Request) (err error) {
	switch op := req.GetOp().(type) {
	case *wire.Request_Lookup:
		return c.lookup(op.Lookup)
	case *wire.Request_GetAttr:
		return c.getAttr(op.GetAttr)
	case *wire.Request_Access:
		return c.access(op.Access)
	case *wire.Request_ReadDir:
		return c.readDir(op.ReadDir)
	case *wire.Request_ReadLink:
		return c.readLink(op.ReadLink)
	case *wire.Request_Open:
		return c.open(op.Open)
	case *wire.Request_GetXattr:
		return c.getXattr(op.GetXattr)
	case *wire.Request_ListXattr:
		return c.listXattr(op.ListXattr)
	case *wire.Request_TestLock:
		return c.testLock(op.TestLock)
	case *wire.Request_QuotaQuery:
		return c.quotaQuery(op.QuotaQuery)
	case *wire.Request_TrashQuery:
		return c.trashQuery(op.TrashQuery)
	case *wire.Request_MultipartQuery:
		return c.listMultiparts(op.MultipartQuery)
	case *wire.Request_KeyQuery:
		c.reply.Keys, err = accounts.Keys(c.r, c.env.Peer, c.who, op.KeyQuery)
		return err
	case *wire.Request_HistoryQuery:
		return c.historyQuery(op.HistoryQuery)
	case *wire.Request_OpenVersion:
		return c.openVersion(op.OpenVersion)
	case *wire.Request_SnapshotQuery:
		return c.snapshotQuery(op.SnapshotQuery)
	case *wire.Request_SnapshotDiff:
		return c.snapshotDiff(op.SnapshotDiff)
	case *wire.Request_FreezeSurvey:
		return c.freezeSurvey(op.FreezeSurvey)
	case *wire.Request_AgeSurvey:
		return c.ageSurvey(op.AgeSurvey)
	case *wire.Request_FreezeQuery:
		return c.freezeQuery(op.FreezeQuery)
	case *wire.Request_ListStores:
		if c.env.Lister != nil {
			return c.env.Lister.ListStores(c.r, op.ListStores, c.reply)
		}
		c.reply.Stores, err = catalog.Stores(c.r)
		return err
	case *wire.Request_AccountQuery:
		c.reply.Account, err = accounts.Query(c.r, c.env.Peer, op.AccountQuery)
		return err
	}
	return wire.Errorf(wire.Invalid, "the request is not a read")
}

// change runs the rules for one change, and says what its reply is to show.
func (c *call) change(req *wire.Request) (result, error) {
	if err := c.checkLockEpoch(req); err != nil {
		return result{}, err
	}
	if err := c.checkScope(req); err != nil {
		return result{}, err
	}
	if err := c.checkExpected(req.Expect); err != nil {
		return result{}, err
	}
	switch op := req.GetOp().(type) {
	case *wire.Request_Create:
		return c.create(op.Create)
	case *wire.Request_Reserve:
		return c.reserve(op.Reserve)
	case *wire.Request_EndHold:
		return result{}, c.endHold(op.EndHold)
	case *wire.Request_Delegate:
		return result{}, c.delegate(op.Delegate)
	case *wire.Request_EndDelegation:
		return result{}, c.endDelegation(op.EndDelegation)
	case *wire.Request_Link:
		return c.link(op.Link)
	case *wire.Request_Remove:
		return result{}, c.remove(op.Remove)
	case *wire.Request_Rename:
		return result{}, c.rename(op.Rename)
	case *wire.Request_SetAttr:
		return c.setAttr(op.SetAttr)
	case *wire.Request_SetXattr:
		return result{}, c.setXattr(op.SetXattr)
	case *wire.Request_Save:
		return c.save(op.Save)
	case *wire.Request_TakeRanges:
		return c.takeRanges(op.TakeRanges)
	case *wire.Request_EndRangeLeases:
		return result{}, c.endRangeLeases(op.EndRangeLeases)
	case *wire.Request_SetLock:
		return c.setLock(op.SetLock)
	case *wire.Request_QuotaChange:
		return result{}, c.changeQuota(op.QuotaChange)
	case *wire.Request_TrashChange:
		return c.trashChange(op.TrashChange)
	case *wire.Request_AbortMultipart:
		return result{}, c.abortMultipart(op.AbortMultipart)
	case *wire.Request_KeyChange:
		return result{}, accounts.ChangeKeys(c.tx, c.env.Peer, c.who, c.env.Now, op.KeyChange)
	case *wire.Request_VersionChange:
		return c.versionChange(op.VersionChange)
	case *wire.Request_SnapshotChange:
		return result{}, c.snapshotChange(op.SnapshotChange)
	case *wire.Request_SnapshotRestore:
		return result{show: showRestored}, c.snapshotRestore(op.SnapshotRestore)
	case *wire.Request_FreezeChange:
		return result{}, c.freezeChange(op.FreezeChange)
	case *wire.Request_AccountChange:
		return result{show: showAccount}, accounts.Change(c.tx, c.env.Peer, c.keptFrom(), op.AccountChange)
	}
	return result{}, wire.Errorf(wire.Invalid, "the request is not a change")
}
