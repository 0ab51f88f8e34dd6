// Package tenancy is the primary's knowledge of which clients are alive and which
// files they have open. It ends the sessions that fall silent, and reclaims the
// files that have no name and that nobody holds. It limits what stores keep for open files. It also drives the namespace's
// other slow work: expiring the trash, and counting the files of new projects.
//
// None of this knowledge is durable. A new primary starts every clock afresh, and
// counts every file as held until the clients have had time to report. So a
// failover can only make a session or a file last longer.
package tenancy

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// maxHolds is how many files one session may hold.
	maxHolds = 1 << 18
	// holdsAtOnce is how many are dealt with under the lock, which others' KeepAlives need.
	holdsAtOnce = 512
)

// A Primary runs transactions, and tells the time in nanoseconds since 1970.
type Primary interface {
	View(ctx context.Context, do func(kv.Reader) error) error
	Update(ctx context.Context, do func(kv.Txn, catalog.Env) error) error
	// Today is the time of day, or the steady clock's if that is earlier.
	Today() int64
	// AgreedToday is no later than any metadata server in reach says, and takes a while.
	AgreedToday(ctx context.Context) int64
}

// A Keeper keeps the sessions for one term of office.
type Keeper struct {
	primary Primary
	tuning  config.Tuning
	log     *slog.Logger

	mu       sync.Mutex
	surveyed bool // tenants has every session that was open when the term began
	tenants  map[uint64]*tenant
	holds    map[uint64]map[uint64]hold // by inode, then session
	silent   int                        // tenants that have not reported in this term

	retaining  sync.Mutex // never held with mu
	retained   retained
	complained time.Time
	capacity   atomic.Uint64 // of all the stores
}

type hold struct {
	version uint64 // the oldest layout in use
	uid     uint32
}

type tenant struct {
	heard    time.Time
	reported bool
	excused  int // reasons not to expect to hear from it

	reporting sync.Mutex // taken before Keeper.mu
	holds     []*wire.Hold
	gone      bool
}

// New returns a keeper whose term begins now.
func New(primary Primary, tuning config.Tuning, log *slog.Logger) *Keeper {
	return &Keeper{
		primary: primary, tuning: tuning, log: log,
		tenants: map[uint64]*tenant{}, holds: map[uint64]map[uint64]hold{},
		retained: retained{map[copyName]retainedCopy{}, map[purpose]usage{}},
	}
}

func (k *Keeper) heard(session uint64) *tenant {
	k.mu.Lock()
	defer k.mu.Unlock()
	t := k.tenants[session]
	if t == nil {
		t = k.newTenant(session)
	}
	t.heard = time.Now()
	return t
}

func (k *Keeper) newTenant(session uint64) *tenant {
	// Only a session from before this term can hold files unreported.
	t := &tenant{reported: k.surveyed}
	if !t.reported {
		k.silent++
	}
	k.tenants[session] = t
	return t
}

// Excuse keeps a session alive until the function that it returns is called. One that has not
// said what it holds in this term has no excuse, since nothing is deleted until it does.
func (k *Keeper) Excuse(session uint64) (end func()) {
	k.mu.Lock()
	defer k.mu.Unlock()
	t := k.tenants[session]
	if t == nil || !t.reported {
		return func() {}
	}
	t.excused++
	return func() {
		k.mu.Lock()
		defer k.mu.Unlock()
		t.excused, t.heard = t.excused-1, time.Now()
	}
}

// Keep notes that a session is alive, and replaces the list of what it holds.
func (k *Keeper) Keep(session uint64, holds []*wire.Hold) error {
	t := k.heard(session)
	t.reporting.Lock()
	defer t.reporting.Unlock()
	if !t.gone {
		k.replaceHolds(session, t, holds[:min(len(holds), maxHolds)])
	}
	if len(holds) > maxHolds {
		return wire.Errorf(wire.OverLimit, "a client may keep %d files open", maxHolds)
	}
	return nil
}

// replaceHolds works in steps, and no file that is in both lists is ever seen not to be held.
// The caller holds t.reporting.
func (k *Keeper) replaceHolds(session uint64, t *tenant, holds []*wire.Hold) {
	if !slices.EqualFunc(t.holds, holds, (*wire.Hold).EqualVT) {
		oldest := make(map[uint64]hold, len(holds))
		for _, h := range holds {
			if other, ok := oldest[h.GetIno()]; !ok || h.GetVersion() < other.version {
				oldest[h.GetIno()] = hold{h.GetVersion(), h.GetUid()}
			}
		}
		k.inSteps(holds, func(ino uint64) {
			if k.holds[ino] == nil {
				k.holds[ino] = map[uint64]hold{}
			}
			k.holds[ino][session] = oldest[ino]
		})
		k.inSteps(t.holds, func(ino uint64) {
			if _, still := oldest[ino]; still {
				return
			}
			if delete(k.holds[ino], session); len(k.holds[ino]) == 0 {
				delete(k.holds, ino)
			}
		})
		t.holds = holds
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if !t.reported {
		t.reported = true
		k.silent--
	}
}

// inSteps visits the holds' inodes with the lock held.
func (k *Keeper) inSteps(holds []*wire.Hold, visit func(ino uint64)) {
	for some := range slices.Chunk(holds, holdsAtOnce) {
		k.mu.Lock()
		for _, h := range some {
			visit(h.GetIno())
		}
		k.mu.Unlock()
	}
}

// forget drops a session that has ended.
func (k *Keeper) forget(session uint64, t *tenant) {
	t.reporting.Lock()
	defer t.reporting.Unlock()
	t.gone = true
	k.replaceHolds(session, t, nil)
	k.mu.Lock()
	defer k.mu.Unlock()
	delete(k.tenants, session)
}

// held reports whether anyone may have an inode open.
func (k *Keeper) held(ino uint64) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return !k.surveyed || k.silent > 0 || len(k.holds[ino]) > 0
}

// Run ends sessions and reclaims files until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	var chores sync.WaitGroup
	chores.Go(func() { k.every(ctx, k.tuning.SessionTimeout/10, "ending silent sessions", k.expire) })
	orphans := &orphanage{Keeper: k, since: map[uint64]time.Time{}}
	chores.Go(func() { k.every(ctx, k.tuning.Grace/4, "reclaiming deleted files", orphans.reclaim) })
	chores.Go(func() { k.every(ctx, k.tuning.Grace/4, "emptying the trash", k.expireTrash) })
	chores.Go(func() { k.every(ctx, adoptionPoll, "counting new projects", k.adopt) })
	chores.Go(func() { k.every(ctx, k.askedEvery(), "counting retained copies", k.reviewRetained) })
	chores.Wait()
}

func (k *Keeper) every(ctx context.Context, period time.Duration, what string, chore func(context.Context) error) {
	ticker := time.NewTicker(max(period, time.Millisecond))
	defer ticker.Stop()
	for {
		if err := chore(ctx); err != nil && ctx.Err() == nil {
			k.log.Warn(what+" failed, and will be tried again", "error", err)
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

func (k *Keeper) expire(ctx context.Context) error {
	began := time.Now()
	open := map[uint64]bool{}
	err := k.primary.View(ctx, func(r kv.Reader) error {
		namespace.Sessions(r, func(id uint64) bool { open[id] = true; return true })
		return nil
	})
	if err != nil {
		return err
	}
	silent := k.survey(open, began)
	if len(silent) > 0 {
		k.log.Info("ending silent sessions", "count", len(silent), "among_them", silent[:min(len(silent), 8)])
	}
	return finishAll(ctx, k.primary, silent, stepsPerTxn, func(tx kv.Txn, _ catalog.Env, id uint64) (bool, error) {
		return namespace.EndSession(tx, id)
	})
}

// survey matches the tenants to the sessions that were open at a time, and
// returns those that have been silent for too long.
func (k *Keeper) survey(open map[uint64]bool, at time.Time) (silent []uint64) {
	for id, t := range k.ended(open, at) {
		k.forget(id, t)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	for id := range open {
		switch t := k.tenants[id]; {
		case t == nil:
			k.newTenant(id).heard = at
		case t.excused == 0 && at.Sub(t.heard) > k.tuning.SessionTimeout:
			silent = append(silent, id)
		}
	}
	k.surveyed = true
	return silent
}

func (k *Keeper) ended(open map[uint64]bool, at time.Time) map[uint64]*tenant {
	k.mu.Lock()
	defer k.mu.Unlock()
	ended := map[uint64]*tenant{}
	for id, t := range k.tenants {
		if !open[id] && t.heard.Before(at) {
			ended[id] = t
		}
	}
	return ended
}
