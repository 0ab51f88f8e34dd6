package namespace

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/meta/namespace/quota"
	"github.com/twinfs/twinfs/internal/meta/namespace/writers"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A delegation lets its holder answer changes before they are committed. It covers some
// directories: their inodes, their entries, and those of their files that have no other name.
// Three rules make that safe:
//
//   - A request that meets what it covers, and does not name it, is refused with Held.
//   - The holder's changes are numbered, and each is made only right after the one before.
//   - It ends whole, when its holder says so or can be answering no more.
//
// So whoever looks sees every change that the holder has answered, or else a prefix of them, to which
// no more will be added. A directory's mark is not cleared when the delegation ends, so that ending
// one costs the same however much it covers. See journal/105-write-behind.md.

const (
	// maxDelegations bounds a session's. A mount has one for each user who is at work.
	maxDelegations = 1024
	// entriesWithDelegation is how many entries, in all, the reply to a Delegate may bring.
	entriesWithDelegation = 256
	// A change that was written behind keeps the time of its answer, so that no later stat shows
	// another. These bound that time, and so how far a client could forge a ctime.
	answeredBefore, answeredAfter = 10 * time.Second, time.Second
	// maxWarnings is how many changes a holder may make on overdraft once it has been told to stop. It is
	// two windows, as a failover can lose the replies to one.
	maxWarnings = 2 * wire.MaxBehind
	// maxOverdraft bounds what a client can gain by opening many delegations. It is about a
	// second of the whole grid's changes, and holders stop answering when commits are a quarter of that late.
	maxOverdraft = 64 * wire.MaxBehind
)

// limitsSubject covers the limits of all quotas. A holder must stop before one is lowered.
var limitsSubject = wire.AccountSubject([]byte("limits"))

func delegationKey(session, id uint64) []byte {
	return key(delegationTable, session, binary.BigEndian.AppendUint64(nil, id))
}

// madeKey has the count of a delegation's changes. It is apart, so that no read waits for those.
func madeKey(session, id uint64) []byte { return append(delegationKey(session, id), 0) }

// warningsKey has the count of those that were made with too little room in some quota.
func warningsKey(session, id uint64) []byte { return append(delegationKey(session, id), 1) }

func (c *call) lasts(delegation uint64) bool {
	_, found := c.r.Get(delegationKey(sessionOf(c.r, delegation), delegation))
	return found
}

func (c *call) isDelegated(dir *inode) bool { return dir.delegation != 0 && c.lasts(dir.delegation) }

// loadCurrent is loadInode for an inode that no other's delegation may have changed.
func (c *call) loadCurrent(ino uint64) (*inode, error) {
	n, err := loadInode(c.r, ino)
	if err == nil {
		err = c.checkNotDelegated(n)
	}
	if err != nil {
		return nil, err
	}
	return n, nil
}

func (c *call) checkNotDelegated(n *inode) (err error) {
	if c.shadow != nil || c.ignoreHolds || !n.isDir() && n.links != 1 {
		return nil
	}
	dir := n
	if !n.isDir() {
		if dir, err = loadInode(c.r, n.parent); err != nil {
			return err
		}
	}
	if dir.delegation == c.delegation || !c.isDelegated(dir) {
		return nil
	}
	c.reply.Recall = &wire.EndDelegation{Id: dir.delegation, Signature: c.signature(dir.delegation), Dir: dir.ino}
	if n != dir && sessionOf(c.r, dir.delegation) == c.session && c.checkSession() == nil {
		c.reply.Recall.Name = n.name
	}
	return wire.Held
}

// passDelegated is for an inode that a look-up has found. A delegated directory may be shown so,
// since its holder changes its inode only if it has the parent too. But it may get that later,
// and its changes must then find nobody else's callback in their way.
func (c *call) passDelegated(n *inode) {
	if c.rests != nil && c.isDelegated(n) && sessionOf(c.r, n.delegation) != c.session {
		c.rests.forbid()
	}
}

// changeInOrder is change, for a request that may follow changes which were written behind.
func (c *call) changeInOrder(req *wire.Request) (result, error) {
	under := req.Delegated
	if under == nil {
		return c.changeOnTerms(req)
	}
	made, err := loadNumber(c.r, madeKey(c.session, c.delegation))
	switch {
	case err != nil:
		return result{}, err
	case under.Behind && (c.delegation == 0 || !c.lasts(c.delegation)):
		return result{}, wire.Errorf(wire.Changed, "another client needed the directory, and this one did not answer in time")
	case made < under.Follows:
		return result{}, wire.OutOfOrder
	case under.Behind && made > under.Follows:
		return result{}, nil // an earlier copy has been made
	case under.Behind:
		c.behind, c.tx.Overdraft = true, c.overdraft(req.Refs()[0])
		c.now = min(max(under.AnsweredAt, c.env.Now-int64(answeredBefore)), c.env.Now+int64(answeredAfter))
		storeNumber(c.tx, madeKey(c.session, c.delegation), made+1)
	}
	res, err := c.changeOnTerms(req)
	if err == nil && res.file != nil && req.GetSave() == nil {
		c.reply.Vacate = c.reply.Vacate || !c.hasRoom(res.file.charge())
	}
	if err == nil && c.behind && c.reply.Vacate {
		err = c.countWarning()
	}
	return res, err
}

// overdraft returns by how many files a change that was written behind may pass a limit. Every holder
// under that limit may have answered a window of them before it hears that the room has run out.
func (c *call) overdraft(ref *wire.Ref) int64 {
	dir, err := loadInode(c.r, ref.GetIno())
	if err == nil && !dir.isDir() {
		dir, err = loadInode(c.r, dir.parent)
	}
	warnings, damaged := loadNumber(c.r, warningsKey(c.session, c.delegation))
	if err != nil || damaged != nil || dir.delegation != c.delegation || warnings >= maxWarnings {
		return 0
	}
	return maxOverdraft
}

func (c *call) countWarning() error {
	warnings, err := loadNumber(c.r, warningsKey(c.session, c.delegation))
	storeNumber(c.tx, warningsKey(c.session, c.delegation), warnings+1)
	return err
}

// hasRoom reports whether the quotas leave room for all the files and renames that a holder may make before it
// can hear otherwise. So by itself it never passes a limit. The overdraft is for when others use that room.
func (c *call) hasRoom(like quota.Charge) bool {
	like.Usage = quota.Usage{Files: wire.MaxBehind + 1}
	return like.FitsWithoutGrace(c.r.Get) == nil && like.HasSpareRecords(c.r.Get) == nil
}

func (c *call) delegate(op *wire.Delegate) error {
	switch {
	case !numbers(c.r, c.session, op.GetId()) || len(op.Dirs) > wire.MaxDelegateDirs:
		return wire.Invalid
	case !c.lasts(op.Id) && (!op.First || isRetired(c.r, c.session, op.Id)):
		return wire.Errorf(wire.Changed, "the delegation has ended")
	}
	count, err := loadNumber(c.r, key(delegationTable, c.session, nil))
	if err != nil {
		return err
	}
	begins := !c.lasts(op.Id)
	if _, isInode := c.r.Get(inodeKey(op.Id)); begins && isInode { // which may be a directory that another client holds
		return wire.Errorf(wire.Invalid, "number %d is an inode's", op.Id)
	}
	given := &wire.Delegation{
		Principal:    &wire.Principal{Uid: c.who.UID, Gid: c.who.GID, Groups: c.who.Groups, GroupsLeftOut: c.who.GroupsLeftOut},
		OwnSignature: c.ownSignature(c.session), Now: c.env.Now, Retired: true,
	}
	c.reply.Delegation, c.delegation = given, op.Id
	if c.rests == nil || !c.env.leases.inUse || c.who.Anonymous || begins && count >= maxDelegations {
		return nil
	}
	if !c.hasRoom(quota.Charge{UID: c.who.UID, GID: c.who.GID}) { // the directories may have been given for another group
		return nil
	}
	if !begins && !c.termsStand(op.Id) {
		return nil
	}
	stored, _ := c.r.Get(delegationKey(c.session, op.Id))
	projects := decodeDelegatedProjects(stored)
	room, some, had := uint64(entriesWithDelegation), false, len(projects)
	for _, ref := range op.Dirs {
		d, err := c.delegateDir(op, ref, room, &projects)
		if err != nil {
			return err
		}
		given.Dirs, room, some = append(given.Dirs, d), room-uint64(len(d.Entries)), some || d.Inode != nil
	}
	if begins && !some {
		return nil
	}
	if begins {
		storeNumber(c.tx, key(delegationTable, c.session, nil), count+1)
		if err := c.storeTerms(op.Id); err != nil {
			return err
		}
	}
	if begins || len(projects) > had {
		c.tx.Put(delegationKey(c.session, op.Id), projects.encode())
	}
	c.rests.on(wire.HoldSubject(op.Id))
	c.rests.on(limitsSubject)
	c.rests.on(wire.ProjectsSubject)
	c.rests.on(wire.BehindSubject(op.Id)) // see awaitWrittenBehind
	if len(projects) > 0 {
		c.rests.on(wire.BehindSubject(projects[0]))
	}
	if op.OnlyChosen {
		c.rests.on(choicesSubject(c.who.UID))
	}
	c.reply.Dependencies = c.sealDependencies()
	return nil
}

// delegateDir adds a directory if that is wise. It brings the entries too, if there are at most room.
func (c *call) delegateDir(op *wire.Delegate, ref *wire.Ref, room uint64, projects *delegatedProjects) (*wire.DelegatedDir, error) {
	d := new(wire.DelegatedDir)
	if c.checkSignature(ref) != nil {
		return d, nil
	}
	dir, err := loadInode(c.r, ref.Ino)
	if err != nil || !dir.isDir() || dir.links == 0 || !c.surelyPermits(dir, mayRead|mayWrite|mayExec) || !c.mayShut(dir) {
		return d, nil
	}
	if op.OnlyChosen && !c.hasChosen(dir) {
		return d, nil
	}
	a, err := loadActivity(c.r.Get, dir.ino)
	if err != nil {
		return nil, err
	}
	reserved := slices.ContainsFunc(a.reserved, func(r reservation) bool { return !r.over(c.env.Now) })
	if reserved || dir.heldBy != 0 || c.isDelegated(dir) || !projects.hasRoomFor(dir.project) ||
		!c.hasRoom(c.chargeIn(dir)) || c.mayBeUncounted(dir, op) || !c.mayChangeUnasked(dir) || !c.mayLease(dir.ino) {
		return d, nil
	}
	projects.add(dir.project)
	dir.delegation = op.Id
	dir.store(c.tx)
	c.alsoTouched = append(c.alsoTouched, wire.EntriesSubject(dir.ino), wire.ShutSubject(dir.ino))
	d.Inode, d.Grant = dir.encode(), c.grant(dir.ino, mayRead)
	if len(op.Dirs) == 1 { // a holder that asks for several has their parents
		d.Path = []byte(pathOf(c.r, dir.ino))
	}
	if a.present {
		a.reserved = nil
		d.Activity = a.encode()
	}
	d.More = a.entries > room
	if a.entries > 0 && !d.More {
		d.Entries, err = c.storedEntries(dir, nil, int(a.entries))
	}
	return d, err
}

// mayBeUncounted reports whether the room in a directory's project may not be known yet. Finding
// out takes a climb, so one request gets that for one directory.
func (c *call) mayBeUncounted(dir *inode, op *wire.Delegate) bool {
	var adopting bool
	Adoptions(c.r, func(Adoption) bool { adopting = true; return false })
	if !adopting || len(op.Dirs) > 1 {
		return adopting
	}
	top, err := c.topAbove(dir.ino)
	return err != nil || c.isBeingCounted(top)
}

// listStored is ReadDir for the holder of the directory's delegation.
func (c *call) listStored(dir *inode, op *wire.ReadDir) (err error) {
	c.rests.forbid()
	if c.delegation == 0 || dir.delegation != c.delegation || !c.lasts(c.delegation) || !c.permits(dir, mayExec) {
		return wire.Errorf(wire.Changed, "the directory is not delegated")
	}
	limit := int(min(cmp.Or(op.Limit, MaxPage), MaxPage))
	c.reply.StoredEntries, err = c.storedEntries(dir, op.After, limit)
	c.reply.More = len(c.reply.StoredEntries) == limit
	return err
}

func (c *call) storedEntries(dir *inode, from []byte, limit int) (entries []*wire.StoredEntry, err error) {
	c.r.Scan(entryKey(dir.ino, from), entryKey(dir.ino+1, nil), func(key, value []byte) bool {
		e := &wire.StoredEntry{Name: bytes.Clone(key[keyHead:])}
		entries = append(entries, e)
		err = c.describeStored(e, value)
		return err == nil && len(entries) < limit
	})
	return entries, err
}

func (c *call) describeStored(e *wire.StoredEntry, entry []byte) error {
	ino, kind, err := decodeEntry(entry)
	if err != nil {
		return err
	}
	e.File, e.Kind = &wire.Ref{Ino: ino, Signature: c.signature(ino)}, kind
	if kind == typeDir {
		return nil
	}
	n, err := loadInode(c.r, ino)
	// A change to a file that another is writing may have to wait for that one's save, which
	// would be waiting for the delegation to end.
	if err == nil && n.links == 1 && writers.Load(c.r, ino).Alone(c.session) {
		n.digests = digests{} // which only a reader may know
		e.Inode = n.encode()
	}
	return err
}

func (c *call) endDelegation(op *wire.EndDelegation) error {
	if err := c.checkSignature(&wire.Ref{Ino: op.GetId(), Signature: op.GetSignature()}); err != nil {
		return err
	}
	// This keeps the directory from being delegated again at once, even if its holder has just
	// exchanged that delegation for another. It is a client's word, and must reach no other's hold. Nor may the
	// recall wait for any other's client, which could then keep everyone from ending the directory's delegation.
	session := sessionOf(c.r, op.Id)
	if dir, err := loadInode(c.r, op.Dir); err == nil && c.isDelegated(dir) && sessionOf(c.r, dir.delegation) == session {
		c.alsoTouched = append(c.alsoTouched, wire.HoldSubject(op.Dir))
		if err := c.recallLease(session, RecalledLease{Subject: wire.HoldSubject(op.Dir), Dir: op.Dir}); err != nil {
			return err
		}
	}
	if !c.lasts(op.Id) {
		return nil
	}
	count, err := loadNumber(c.r, key(delegationTable, session, nil))
	if err != nil {
		return err
	}
	_, isInode := c.r.Get(inodeKey(op.Id)) // its holder chose the number, and a primary of protocol 5 lets that be a held directory's
	switch {
	case !op.Vacate || session != c.session || isInode:
		c.alsoTouched = append(c.alsoTouched, wire.HoldSubject(op.Id))
		if err := c.recallLease(session, RecalledLease{Subject: wire.HoldSubject(op.Id), Dir: op.Dir, Delegation: true}); err != nil {
			return err
		}
	default:
		c.claims.vacates = op.Id
	}
	c.tx.Delete(delegationKey(session, op.Id))
	c.tx.Delete(termsKey(session, op.Id))
	c.tx.Delete(madeKey(session, op.Id))
	c.tx.Delete(warningsKey(session, op.Id))
	storeNumber(c.tx, key(delegationTable, session, nil), max(count, 1)-1)
	return retire(c.tx, op.Id) // its directories keep their marks
}
