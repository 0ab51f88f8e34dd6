package namespace

import (
	"reflect"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/base/prefetch"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A change is made in two steps. Propose runs the rules, which are a pure function of the keys, the request and
// the Env. They take it that no lease is in their way, and list their claims. Make then puts the claims
// to the table of leases, and lets the writes take effect only if the table admits them.

// MaxEarly is how long before its turn a change may be run, and dated.
const MaxEarly = 250 * time.Millisecond

// A Proposal is the result of a change's rules, apart from their writes.
type Proposal struct {
	Reply  *wire.Reply
	claims claims
}

// claims are what a change needs of the table of leases, in the order in which Make asks.
type claims struct {
	// These hold even if the change has failed. It may succeed once the other writers have saved.
	hearsFor uint64 // a session that the client has proved to be its own, or zero
	writes   []writeClaim
	vacates  uint64 // a hold or a delegation, or zero

	complete    bool     // the rules got to their end, though a quota may have refused the change after that
	wanted      []uint64 // directories that it would lease, if it were offered them
	recalls     RecalledLease
	touched     []wire.Subject
	targets     []Target
	endedLeases []*wire.RangeLeaseName

	vouched Vouched // which is for the primary, and not for the table
}

// A writeClaim is for a file on which others have range leases.
type writeClaim struct {
	ino      uint64
	inTheWay []wire.RangeHolder
	mapper   bool
}

// leaseFacts are what the rules are told of the table of leases before they run.
type leaseFacts struct {
	inUse   bool     // there is a table
	offered []uint64 // directories that it may lease
	refusal error    // with which it is to fail, if it would otherwise succeed
}

// mayLease reports whether a directory has been offered. If not, Make will ask for it.
func (c *call) mayLease(dir uint64) bool {
	offered := slices.Contains(c.env.leases.offered, dir)
	if !offered && c.env.leases.inUse {
		c.claims.wanted = append(c.claims.wanted, dir)
	}
	return offered
}

// Change makes a request of the class wire.Change happen exactly once.
func Change(tx kv.Txn, env Env, req *wire.Request) *wire.Reply {
	if env.Callbacks == nil {
		p := propose(tx, env, req)
		env.report(p.claims.vouched)
		return p.Reply
	}
	draft := kv.NewDraft(tx)
	p := Propose(draft, env, req)
	return p.Make(tx, draft, env, req)
}

// Propose is the first half of Change. It does not use env.Callbacks.
func Propose(tx kv.Txn, env Env, req *wire.Request) Proposal {
	env.leases = leaseFacts{inUse: true}
	return propose(tx, env, req)
}

func propose(tx kv.Txn, env Env, req *wire.Request) Proposal {
	env.Callbacks = nil
	c, err := begin(tx, env, req)
	if err == nil {
		err = c.changeOnce(tx, req)
	}
	return Proposal{c.finish(req, err), c.claims}
}

// Make is the second half of Change. writes are those of the proposal, on top of tx.
func (p *Proposal) Make(tx kv.Txn, writes *kv.Draft, env Env, req *wire.Request) *wire.Reply {
	table := env.Callbacks
	again := func(facts leaseFacts) {
		env := env
		env.leases, env.leases.inUse = facts, true
		writes = kv.NewDraft(tx)
		*p = propose(writes, env, req)
	}
	err := p.claims.announce(table)
	if err == nil {
		if offered := p.claims.offers(table, req); len(offered) > 0 {
			again(leaseFacts{offered: offered})
		}
		err = p.admitWatched(table, req)
	}
	if err == wire.Recalling {
		return &wire.Reply{Id: req.GetId(), Failure: wire.FailureOf(err), LockEpoch: p.Reply.LockEpoch}
	} else if err != nil { // the rules record the failure of a retry
		again(leaseFacts{refusal: err})
	}
	writes.MergeInto(tx)
	env.report(p.claims.vouched)
	return p.Reply
}

func (c *claims) announce(table Callbacks) error {
	if c.hearsFor != 0 {
		table.Bind(c.hearsFor)
	}
	for _, w := range c.writes {
		if !table.AdmitWrite(w.ino, w.inTheWay, w.mapper) {
			return wire.Recalling
		}
	}
	if c.vacates != 0 {
		table.Vacate(c.vacates)
	}
	return nil
}

func (c *claims) offers(table Callbacks, req *wire.Request) (offered []uint64) {
	delegates := req.GetDelegate() != nil
	for _, dir := range c.wanted {
		if delegates && table.MayDelegate(dir) || !delegates && table.MayHold(dir) {
			offered = append(offered, dir)
		}
	}
	return offered
}

func (c *claims) admit(table Callbacks) error {
	if !c.complete {
		return nil
	}
	if c.recalls != (RecalledLease{}) {
		table.Recall(c.recalls)
	}
	if len(c.touched) > 0 {
		if err := table.Admit(c.touched); err != nil {
			return err
		}
	}
	if !table.AdmitTargets(c.targets) {
		return wire.Recalling
	}
	for _, lease := range c.endedLeases {
		if lease.Recall != 0 {
			table.YieldRanges(lease.Ino, lease.Id, lease.Recall)
		} else {
			table.EndRanges(lease.Ino, lease.Id)
		}
	}
	return nil
}

// renumberLayout is a kv.Difference that keeps the reply to a file's first save in step with
// the catalog, where the layout's version is the number of the record that the save ends up in.
func (c *call) renumberLayout(tx kv.Txn) error {
	if record := kv.Record(tx, c.env.Record); c.reply.Layout.GetVersion() == c.env.Record {
		c.reply.Layout.Version = record
	}
	return nil
}

// Equal reports whether two runs of a change have given the same reply and claims.
func (p *Proposal) Equal(q *Proposal) bool {
	a, b := p.claims, q.claims
	sameLeases := slices.EqualFunc(a.endedLeases, b.endedLeases, (*wire.RangeLeaseName).EqualVT)
	a.endedLeases, b.endedLeases = nil, nil
	return p.Reply.EqualVT(q.Reply) && sameLeases && reflect.DeepEqual(a, b)
}

// Reroutes reports whether the change moves a directory or takes a name from a symbolic link. Absences, freezes and
// readings below it go by the time of such a move, which should therefore be that of its turn.
func (p *Proposal) Reroutes() bool { return slices.Contains(p.claims.targets, AnyPath) }

// Foresee lists the memory that Make will touch, apart from the targets, which it returns.
func (p *Proposal) Foresee(lines *prefetch.List) []Target {
	prefetch.Add(lines, p.Reply)
	prefetch.Add(lines, p.Reply.Layout)
	prefetch.AddSlice(lines, p.claims.touched)
	return p.claims.targets
}
