package namespace

import (
	"bytes"
	"cmp"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/kv/codec"
	"github.com/twinfs/twinfs/internal/meta/namespace/accounts"
	"github.com/twinfs/twinfs/internal/meta/namespace/locks"
	"github.com/twinfs/twinfs/internal/meta/namespace/snapshots"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// How many sessions a user may have at once, and how many the shared credential
// of a centre or an administrator may.
const (
	MaxUserSessions   = 1024
	MaxSharedSessions = 65536
)

const (
	sessionSkip = 1 << 22
	maxSkips    = 16
	maxAge      = 2 * 366 * 24 * time.Hour
	// forceSpread bounds, in seconds, the age by which a forced promotion jumps.
	forceSpread = 1 << 16
	// sessionsPerSecond is more than a grid can open.
	sessionsPerSecond = 1 << 14
	// generationsPerSession puts the generations of two histories as far apart as their sessions.
	generationsPerSession = 1 << 16
	sweepBatch            = 1024 // keys that one EndSession deletes
)

// A SessionState is stored. Both kinds of clearing away take many transactions.
//
//	           ExpireLocks
//	SessionLive ─────────▶ SessionUnlocking
//	     │      ◀─────────        │
//	     │      no lock left      │
//	     └─────▶ SessionEnded ◀───┘   EndSession, which in the end deletes it
type SessionState uint32

// The states of a session.
const (
	SessionLive      SessionState = iota
	SessionEnded                  // it takes no more changes
	SessionUnlocking              // it takes no new lock, which would be released with the old
)

// A session is one client's run. It numbers inodes and changes, and owns locks.
type session struct {
	state  SessionState
	holder []byte
	// lockEpoch counts the times that it has lost its locks. A change that names another
	// epoch was sent by a client that may believe in locks that others have taken since.
	lockEpoch uint64
}

func loadSession(r kv.Reader, id uint64) (s session, found bool, err error) {
	value, ok := r.Get(key(sessionTable, id, nil))
	if !ok {
		return s, false, nil
	}
	fields := codec.NewReader(value)
	s = session{state: SessionState(fields.Uint32()), holder: fields.Bytes()}
	if fields.More() {
		s.lockEpoch = fields.Uint()
	}
	ended, err := loadNumber(r, endedKey())
	if id <= ended {
		s.state = SessionEnded
	}
	return s, true, cmp.Or(err, fields.Close("session"))
}

func (s session) store(tx kv.Txn, id uint64) {
	value := codec.NewWriter(4 + len(s.holder)).Uint32(uint32(s.state)).Bytes(s.holder)
	if s.lockEpoch > 0 {
		value = value.Uint(s.lockEpoch)
	}
	tx.Put(key(sessionTable, id, nil), value)
}

// loadNumber returns zero for a missing key.
func loadNumber(r kv.Reader, key []byte) (uint64, error) {
	value, ok := r.Get(key)
	if !ok {
		return 0, nil
	}
	fields := codec.NewReader(value)
	number := fields.Uint()
	return number, fields.Close("counter")
}

func storeNumber(tx kv.Txn, key []byte, number uint64) {
	if number == 0 {
		tx.Delete(key)
	} else {
		tx.Put(key, codec.NewWriter(6).Uint(number))
	}
}

func (c *call) checkSession() error {
	if m := c.mould; m != nil {
		c.reply.LockEpoch, c.unlocking = m.lockEpoch, m.unlocking
		return nil
	}
	s, found, err := loadSession(c.r, c.session)
	switch {
	case err != nil:
		return err
	case found && string(s.holder) != c.holder:
		return wire.Errorf(wire.Unauthorized, "session %d belongs to another credential", c.session)
	case !found || s.state == SessionEnded:
		return wire.SessionExpired
	case !c.env.Seal.CheckSessionSecret(c.secret, c.holder, c.session):
		return wire.Errorf(wire.Unauthorized, "session %d belongs to another client", c.session)
	}
	c.reply.LockEpoch, c.unlocking = s.lockEpoch, s.state == SessionUnlocking
	return nil
}

// checkLockEpoch fences a client that has yet to learn that its locks are gone. It follows
// the search for an earlier outcome, so a change that happened under the locks is still
// reported as done.
func (c *call) checkLockEpoch(req *wire.Request) error {
	if req.LockEpoch != c.reply.LockEpoch || c.unlocking && req.GetSetLock() != nil {
		return wire.LocksExpired
	}
	return nil
}

// nextRange hands out a number that no session and no range of inodes has had.
func (c *call) nextRange() (uint64, error) {
	last, err := loadNumber(c.r, []byte{counterTable})
	if err != nil {
		return 0, err
	}
	if last >= wire.MaxRange {
		return 0, wire.Errorf(wire.NoSpace, "the grid has used all its inode numbers")
	}
	next := wire.NextRange(last)
	storeNumber(c.tx, []byte{counterTable}, next)
	return next, nil
}

// takeInodes needs no record of its outcome. If it runs twice, a range is never used.
func (c *call) takeInodes() (err error) {
	if err := c.checkSession(); err != nil {
		return err
	}
	if c.reply.InodeRange, err = c.nextRange(); err == nil {
		storeNumber(c.tx, key(rangeTable, c.reply.InodeRange, nil), c.session)
	}
	return err
}

// numbers reports whether an inode's number is, or was, a session's to use.
func numbers(r kv.Reader, session, ino uint64) bool {
	return session != 0 && (wire.RangeOf(ino) == session || wire.RangeOf(ino) > session && sessionOf(r, ino) == session)
}

// sessionOf returns the session that numbered an inode.
func sessionOf(r kv.Reader, ino uint64) uint64 {
	taker, _ := loadNumber(r, key(rangeTable, wire.RangeOf(ino), nil)) // damage proves no ownership
	return cmp.Or(taker, wire.RangeOf(ino))
}

func (c *call) openSession() error {
	count, err := loadNumber(c.r, holderKey(c.holder))
	if err != nil {
		return err
	}
	limit := uint64(MaxSharedSessions)
	if c.env.Peer.Role == auth.RoleUser {
		limit = MaxUserSessions
	}
	if count >= limit {
		return wire.Errorf(wire.OverLimit, "%s has %d clients already; stop some, or wait for those that were killed or never closed to expire", c.holder, count)
	}
	if c.session, err = c.nextRange(); err != nil {
		return err
	}
	storeNumber(c.tx, holderKey(c.holder), count+1)
	session{holder: []byte(c.holder)}.store(c.tx, c.session)
	c.reply.Session, c.reply.Secret = c.session, c.env.Seal.SessionSecret(c.holder, c.session)
	c.reply.Grant = c.grant(0, mayWrite)
	return nil
}

func (c *call) closeSession() error {
	switch err := c.checkSession(); err {
	case nil:
		_, err = EndSession(c.tx, c.session)
		return err
	case wire.SessionExpired:
		return nil
	default:
		return err
	}
}

// SkipNumbers jumps past the sessions, inodes, generations, users and groups that a history
// which was given up may have numbered. The jump grows with the age of the state, so that two
// restores of one backup land apart.
func SkipNumbers(tx kv.Txn, age time.Duration) {
	seconds := uint32(min(max(age, 0), maxAge) / time.Second)
	if last, err := loadNumber(tx, []byte{counterTable}); err == nil {
		last += sessionSkip + sessionsPerSecond*uint64(seconds)
		storeNumber(tx, []byte{counterTable}, last)
		storeNumber(tx, []byte{skipTable}, last)
	}
	accounts.SkipNumbers(tx, seconds)
	snapshots.SkipNumbers(tx, time.Duration(seconds)*time.Second)
}

// leastGeneration returns the lowest number that a file's next generation may have. One
// that a history which was given up had too must not be given that history's numbers again.
func (c *call) leastGeneration(n *inode) (uint64, error) {
	skipped, err := loadNumber(c.r, []byte{skipTable})
	if wire.RangeOf(n.ino) > skipped {
		return 0, err
	}
	return skipped * generationsPerSession, err
}

// era sets a generation that was saved before the last jump apart from one of the same number in
// a history that was given up. It is zero for later ones, whose numbers are this history's alone.
func (c *call) era(n *inode) (uint64, error) {
	if n.contents.Generation == 0 {
		return 0, nil
	}
	skipped, err := c.lastSkip()
	if err != nil || wire.RangeOf(n.ino) > skipped || n.contents.Generation >= skipped*generationsPerSession {
		return 0, err
	}
	return skipped, nil
}

func (c *call) lastSkip() (uint64, error) {
	if c.skipped == nil {
		var skipped uint64
		if value, ok := c.r.Peek([]byte{skipTable}); ok {
			fields := codec.NewReader(value)
			skipped = fields.Uint()
			if err := fields.Close("counter"); err != nil {
				return 0, err
			}
		}
		c.skipped = &skipped
	}
	return *c.skipped, nil
}

// RecoverFromForce prepares a history to go on after forced promotions that it knows nothing of.
// Those that were given up have numbered sessions, and so inodes, and have stored copies that may yet
// be salvaged. Some may be at the promoted site, even if no voter remembers that it was in sync then.
//
// Every session ends. Its client may believe in locks, leases and numbers that only those histories gave it.
// So does every access key, as they may have revoked it.
func RecoverFromForce(tx kv.Txn, promotions, forcedEpoch uint64) error {
	if promotions == 0 {
		return nil
	}
	// Each earlier promotion made a jump of its own, perhaps from this very number.
	for range min(promotions, maxSkips) - 1 {
		SkipNumbers(tx, forceSpread*time.Second)
	}
	// So may one that the voters have forgotten. The epoch tells the time, which sets this jump apart from that one.
	SkipNumbers(tx, time.Duration(forcedEpoch/wire.ForcedEpochs%forceSpread)*time.Second)
	catalog.KeepOrphans(tx, 0)
	catalog.KeepOrphans(tx, 1)
	return cmp.Or(EndAllSessions(tx), accounts.RevokeAllKeys(tx))
}

// Sessions visits, in order, the sessions that EndSession has not finished with.
func Sessions(r kv.Reader, visit func(id uint64, state SessionState) bool) {
	ended, _ := loadNumber(r, endedKey()) // loadSession reports any damage
	r.Scan([]byte{sessionTable}, []byte{sessionTable + 1}, func(key, value []byte) bool {
		if idOf(key) <= ended {
			return visit(idOf(key), SessionEnded)
		}
		fields := codec.NewReader(value)
		return visit(idOf(key), SessionState(fields.Uint32()))
	})
}

// HasLocks reports whether a session has any.
func HasLocks(r kv.Reader, id uint64) bool { return locks.Any(r, id) }

// ExpireLocks begins a session's next lock epoch, and does a bounded share of the work of
// releasing its locks. Call it until it is done. The epoch moves with the first release, so no
// change that relied on a lock can follow another client's taking it.
func ExpireLocks(tx kv.Txn, id uint64) (done bool, err error) {
	s, found, err := loadSession(tx, id)
	if !found || err != nil || s.state == SessionEnded {
		return err == nil, err
	}
	if s.state == SessionLive {
		s.lockEpoch++
	}
	if done, err = locks.ReleaseSession(tx, id); err != nil {
		return false, err
	}
	s.state = SessionUnlocking
	if done {
		s.state = SessionLive
	}
	s.store(tx, id)
	return done, nil
}

// EndSession ends a session at once, and does a bounded share of the work of
// releasing its locks and forgetting it. Call it until it is done.
func EndSession(tx kv.Txn, id uint64) (done bool, err error) {
	s, found, err := loadSession(tx, id)
	if !found || err != nil {
		return err == nil, err
	}
	if done, err = locks.ReleaseSession(tx, id); err != nil {
		return false, err
	}
	done = done && sweep(tx, key(outcomeTable, id, nil), key(outcomeTable, id+1, nil)) &&
		sweep(tx, key(retiredTable, id, nil), key(retiredTable, id+1, nil)) &&
		sweep(tx, key(delegationTable, id, nil), key(delegationTable, id+1, nil))
	if !done {
		s.state = SessionEnded
		s.store(tx, id)
		return false, nil
	}
	count, err := loadNumber(tx, holderKey(string(s.holder)))
	if err != nil {
		return false, err
	}
	storeNumber(tx, holderKey(string(s.holder)), max(count, 1)-1)
	tx.Delete(key(lowWaterTable, id, nil))
	tx.Delete(key(sessionTable, id, nil))
	return true, nil
}

// EndAllSessions ends every session at once, and leaves the rest of the work to EndSession.
// It writes one key, since a row for each of them might not fit in a record.
func EndAllSessions(tx kv.Txn) error {
	last, err := loadNumber(tx, []byte{counterTable})
	if err == nil {
		storeNumber(tx, endedKey(), last)
	}
	return err
}

// sweep deletes a batch of the keys in a range, and reports whether that was all.
func sweep(tx kv.Txn, lo, hi []byte) bool {
	var keys [][]byte
	tx.Scan(lo, hi, func(key, _ []byte) bool {
		keys = append(keys, bytes.Clone(key))
		return len(keys) < sweepBatch
	})
	for _, key := range keys {
		tx.Delete(key)
	}
	return len(keys) < sweepBatch
}
