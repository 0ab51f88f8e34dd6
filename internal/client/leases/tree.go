package leases

import (
	"errors"
	"path"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// This file decides which directories to lease with the scope Everything, and brings them into a lease's shadow.

const (
	// delegationIdle ends a delegation that has made no change for so long.
	delegationIdle = 2 * time.Second
	// passedLimit is how long its end waits for the bytes that attributes have passed. Those may stay unseen until their close.
	passedLimit = time.Second
	// maxShadowed bounds the bytes in all shadows. It has room for some 250,000 plain files.
	maxShadowed = 100 << 20

	// atWorkWithin is how soon after one change a user must make another for a delegation to be
	// worth asking for. It costs others a recall, so a lone change is no reason.
	atWorkWithin = 2 * time.Second
	// refusedFor is how long a directory that was refused is not asked for again.
	refusedFor = 5 * time.Second
	maxRefused = 4096
	// A delegation that gets in its own user's way after fewer changes than this has cost more trips than it saved.
	worthwhile                = 16
	firstBackOff, lastBackOff = 125 * time.Millisecond, 8 * time.Second

	// A directory's entries are fetched as they are needed, in pages that grow while each follows the last.
	firstPage = 32
)

// trees is the leases of the scope Everything. Each user has at most one, and to each other they are like strangers.
type trees struct {
	*table
	sites       func() wire.Sites
	holds       map[uint64]*hold // see names
	everywhere  bool             // changes are written behind, whatever their users have chosen
	onChosen    func() error     // hears that some user has chosen that; nil if choices are not heeded
	users       map[uint32]*user
	delegations []*delegation
	suspensions int // while there are any, servers answer all changes
}

// A user is a delegation, if there is one, and what says when it is worth asking for a directory.
type user struct {
	delegation *delegation
	changed    [2]time.Time // when they made their last change, and the one before
	nextAsk    time.Time
	backOff    time.Duration
	refused    map[uint64]time.Time
	choices    map[uint64]*choice // by directory
}

func (t *trees) userOf(caller *wire.Caller) *user {
	u := t.users[caller.GetUid()]
	if u == nil {
		u = &user{refused: map[uint64]time.Time{}, choices: map[uint64]*choice{}}
		t.users[caller.GetUid()] = u
	}
	return u
}

// mayAsk reports whether this is a good time to ask for a directory.
func (u *user) mayAsk(now time.Time, session Session, dir uint64) bool {
	return (now.Sub(u.changed[1]) < atWorkWithin || session.Numbered(dir)) && !now.Before(u.nextAsk) && now.Sub(u.refused[dir]) > refusedFor
}

func (u *user) noteRefusal(now time.Time, dir uint64) {
	if len(u.refused) >= maxRefused {
		clear(u.refused)
	}
	u.refused[dir] = now
}

// A delegation is a lease of the scope Everything. It answers from a shadow of its directories.
type delegation struct {
	*lease
	trees    *trees
	user     *user
	id       uint64
	inTheWay bool // it was ended for a request of its own user's

	shadow  *namespace.Shadow // nil until it is granted
	dirs    map[uint64]*delegatedDir
	joining map[uint64]bool // the directories that have been asked for
	skew    time.Duration   // by which the primary's clock is ahead
	stamp   int64           // the latest time that an inode has been given
	ahead   lookAhead
	passed  map[uint64]Work // by inode: the saves that changes have gone ahead of
}

type delegatedDir struct {
	grant *wire.Grant // to list it; nil until the primary has given one
	page  uint32      // how many entries were last fetched
	next  string      // where those ended
	// Its path, for reports, is name below parent's, if it has one.
	parent *delegatedDir
	name   string
}

func (d *delegatedDir) path() string {
	if d == nil {
		return "..."
	}
	if d.parent == nil {
		return d.name
	}
	return path.Join(d.parent.path(), d.name)
}

func (d *delegation) limits() (idle, flush time.Duration) { return delegationIdle, passedLimit }

func (d *delegation) outgrown() bool { return d.shadow.Size() > maxShadowed/len(d.trees.delegations) }

func (d *delegation) vacate() *wire.Request {
	end := &wire.Request_EndDelegation{EndDelegation: &wire.EndDelegation{Id: d.id, Vacate: true}}
	return &wire.Request{Session: d.session.ID(), LockEpoch: d.session.LockEpochNumber(), Caller: d.caller, Op: end}
}

func (d *delegation) ended() {
	t, u := d.trees, d.user
	switch {
	case d.shadow == nil:
	case d.committed >= worthwhile || !d.inTheWay:
		u.backOff = 0
	default:
		u.backOff = min(max(2*u.backOff, firstBackOff), lastBackOff)
		u.nextAsk = t.now().Add(u.backOff)
	}
	u.delegation, t.delegations = nil, slices.DeleteFunc(t.delegations, func(other *delegation) bool { return other == d })
}

func (d *delegation) has(ref *wire.Ref) bool {
	return ref != nil && d.shadow != nil && d.shadow.Has(ref.Ino)
}

func (d *delegation) meets(req *wire.Request) bool {
	refs := req.Refs()
	return d.has(refs[0]) || d.has(refs[1])
}

// delegate returns a user's delegation, which it begins if need be. An ask must follow.
func (t *trees) delegate(u *user, session Session, caller *wire.Caller) *delegation {
	if u.delegation == nil {
		d := &delegation{trees: t, user: u, id: session.NewIno(), dirs: map[uint64]*delegatedDir{}, joining: map[uint64]bool{}, passed: map[uint64]Work{}}
		d.lease = t.begin(d, session, caller)
		u.delegation, t.delegations = d, append(t.delegations, d)
	}
	return u.delegation
}

// ask starts to add directories to the delegation, and to learn whom the caller acts as. If then is set, it follows the outcome.
func (d *delegation) ask(caller *wire.Caller, dirs []*wire.Ref, then func()) {
	t, r := d.trees, d.rightOf(caller)
	if r == nil {
		r = &right{caller: caller}
		d.rights = append(d.rights, r)
	}
	for _, dir := range dirs {
		d.joining[dir.Ino] = true
	}
	op, sent := &wire.Delegate{Id: d.id, First: d.state == asking, Dirs: dirs, OnlyChosen: !t.everywhere}, t.now()
	req := &wire.Request{Session: d.session.ID(), LockEpoch: d.session.LockEpochNumber(), Caller: caller, Op: &wire.Request_Delegate{Delegate: op}}
	t.startFor(d.lease, errand{req: req, done: func(reply *wire.Reply, err error) {
		if op.First && err == nil && reply.Dependencies != nil {
			d.shadow = namespace.NewShadow(reply.Delegation)
			// This machine's clock is trusted as far as the exchange allows.
			primary := time.Unix(0, reply.Delegation.Now)
			d.skew = min(max(0, primary.Sub(t.now())), primary.Sub(sent))
			t.stats.Delegations++
		}
		d.take(r, dirs, reply, err)
		if then != nil {
			then()
		}
	}})
}

// take acts on the outcome of a Delegate.
func (d *delegation) take(r *right, dirs []*wire.Ref, reply *wire.Reply, err error) {
	given := reply.GetDelegation().GetDirs()
	for i, dir := range dirs {
		delete(d.joining, dir.Ino)
		if i >= len(given) || given[i].Inode == nil || d.shadow == nil {
			d.user.noteRefusal(d.trees.now(), dir.Ino)
			continue
		}
		d.shadow.Add(dir, given[i])
		d.dirs[dir.Ino] = &delegatedDir{grant: given[i].Grant, name: string(given[i].Path)}
		if parent, name := d.shadow.Name(dir.Ino); len(given[i].Path) == 0 {
			d.dirs[dir.Ino].parent, d.dirs[dir.Ino].name = d.dirs[parent], string(name)
		}
	}
	if reply.GetDependencies() == nil {
		// The answer to a request that was sent again says nothing of what the request did.
		d.granted = d.granted || errors.Is(err, wire.Unknown) || err == nil && reply.Delegation == nil
		d.end()
		return
	}
	if r.claim == nil {
		r.who = reply.Delegation.Principal
	}
	d.trees.grant(d.lease, r, reply.Dependencies)
}

// fetch starts to bring a page of a delegated directory into the shadow. It tells then whether it could.
func (d *delegation) fetch(caller *wire.Caller, ref *wire.Ref, from []byte, then func(fetched bool)) {
	dir := d.dirs[ref.Ino]
	limit := uint32(firstPage)
	if dir.next == string(from) || len(from) <= 1 {
		limit = min(max(4*dir.page, 8*firstPage), namespace.MaxPage)
	}
	list := &wire.ReadDir{Dir: ref, After: from, Limit: limit, Stored: true}
	req := &wire.Request{Session: d.session.ID(), Caller: caller, Delegated: &wire.Delegated{Id: d.id}, Op: &wire.Request_ReadDir{ReadDir: list}}
	d.trees.errands = append(d.trees.errands, errand{req: req, done: func(reply *wire.Reply, err error) {
		fetched := err == nil && !reply.Stale && d.state == active
		if fetched {
			d.shadow.AddEntries(ref.Ino, from, reply.StoredEntries, reply.More)
			if n := len(reply.StoredEntries); n > 0 {
				dir.page, dir.next = limit, string(reply.StoredEntries[n-1].Name)+"\x00"
			}
		}
		then(fetched)
		d.announce()
	}})
}

// afterFetch is fetch for a call that waits, and that takes the step orElse if the page cannot be had.
func (d *delegation) afterFetch(caller *wire.Caller, ref *wire.Ref, from []byte, then, orElse func() step) step {
	var next func() step
	d.fetch(caller, ref, from, func(fetched bool) {
		if next = orElse; fetched {
			next = then
		}
	})
	var poll func() step
	poll = func() step {
		if next == nil {
			return d.afterChange(poll)
		}
		return next()
	}
	return poll()
}

// A user who is removing a tree has its directories asked for ahead, since each would otherwise
// cost two round trips. As in reading ahead, each removal earns credit, and each entry fetched spends it.
const (
	creditPerRemoval = 16
	maxCredit        = 1 << 14
	leastCredit      = 2 * creditPerRemoval
	dirsPerAsk       = 16
	asksAhead        = 8 // in flight
)

type lookAhead struct {
	credit int
	next   []*wire.Ref // the directories to ask for, the first last
	caller *wire.Caller
	asking int
}

func (a *lookAhead) push(dirs []*wire.Ref) {
	slices.Reverse(dirs)
	a.next = append(a.next, dirs...)
}

// opening is told of each open. One of a subdirectory, by a user who has been removing, has
// that subdirectory asked for, with those that follow it and all beneath them.
func (d *delegation) opening(caller *wire.Caller, ref *wire.Ref) {
	if a := &d.ahead; a.credit >= leastCredit && d.shadow.Subdirectory(ref.Ino) && !d.joining[ref.Ino] {
		a.caller = caller
		a.push(d.shadow.SubdirectoriesFrom(ref.Ino, a.credit))
	}
	d.askAhead()
}

func (d *delegation) askAhead() {
	for a := &d.ahead; d.state == active && a.credit > 0 && a.asking < asksAhead && len(a.next) > 0; {
		var dirs []*wire.Ref
		for len(dirs) < dirsPerAsk && len(a.next) > 0 {
			dir := a.next[len(a.next)-1]
			a.next = a.next[:len(a.next)-1]
			wanted := d.shadow.Subdirectory(dir.Ino) && !d.joining[dir.Ino] && d.user.mayAsk(d.trees.now(), d.session, dir.Ino)
			if wanted && !slices.ContainsFunc(dirs, dir.EqualVT) {
				dirs = append(dirs, dir)
			}
		}
		if len(dirs) == 0 {
			return
		}
		a.asking, a.credit = a.asking+1, a.credit-len(dirs)
		d.ask(a.caller, dirs, func() { d.goDeeper(dirs) })
	}
}

// goDeeper fetches the first entries of directories that were asked for ahead, and then asks for those beneath.
func (d *delegation) goDeeper(dirs []*wire.Ref) {
	a, awaited := &d.ahead, 1
	arrived := func(bool) {
		if awaited--; awaited > 0 {
			return
		}
		for _, dir := range slices.Backward(dirs) {
			if d.has(dir) {
				entries, subdirs := d.shadow.Contents(dir.Ino)
				a.credit -= entries
				a.push(subdirs)
			}
		}
		a.asking--
		d.askAhead()
	}
	for _, dir := range dirs {
		if d.has(dir) && !d.shadow.Listed(dir.Ino) {
			awaited++
			d.fetch(a.caller, dir, nil, arrived)
		}
	}
	arrived(true)
}
