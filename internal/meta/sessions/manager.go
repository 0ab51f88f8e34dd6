// Package sessions is the primary's knowledge of which clients are alive and which files
// they have open. It expires the sessions that fall silent, reclaims the files that have no
// name and that nobody holds, and limits what stores keep for open files. It also drives the
// namespace's other slow work: expiring the trash, and counting the files of new projects.
//
// A silent session loses its locks after session_timeout, because others wait for them. It
// ends then too, unless it may have files open: nobody waits for its uploads or for the
// generations that it reads, so those are kept until session_autoclose.
// See journal/077-locks-expire-before-sessions.md.
//
// Opening a file tells the primary nothing: clients report their open files every few seconds.
// So nothing that has lost its name or been replaced is freed until every session has reported
// since, or is overdue while a site runs short of room (silent.go).
// See journal/099-freeing-waits-for-reports.md.
//
// None of this knowledge is durable, but for pins.go. A new primary starts every clock afresh, and
// counts every file as held until each session has reported or ended. So a
// failover can only make a session, a lock or a file last longer.
//
// Why it is built this way:
//   - journal/049-space-outside-quotas.md
package sessions

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/invariant"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/limits"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// maxHolds is how many files one session may hold.
	maxHolds = wire.MaxHolds
	// holdsAtOnce is how many are dealt with under the lock, which others' KeepAlives need.
	holdsAtOnce = 512
	// reportGap is how far apart two reports must be for the later to vouch for the time of the
	// earlier. A report says nothing of its own time of arrival: a pause or a cut may have held it
	// up, or the answer to an open may have been waiting for the client as it was written.
	reportGap = time.Second
)

// A Primary runs transactions, and tells the time in nanoseconds since 1970.
type Primary interface {
	View(ctx context.Context, do func(kv.Reader) error) error
	Update(ctx context.Context, do func(kv.Txn, catalog.Env) error) error
	// Today is the time of day, or the steady clock's if that is earlier.
	Today() int64
	// AgreedToday is no later than any metadata server in reach says, and takes a while.
	AgreedToday(ctx context.Context) int64
	// Committed is the number of the newest committed record.
	Committed() uint64
	// MetadataFull reports whether new files are refused for want of room on a metadata server's disk.
	MetadataFull() bool
}

// A Manager keeps the sessions for one epoch.
type Manager struct {
	primary Primary
	tuning  config.Tuning
	log     *slog.Logger
	room    *limits.Pool // for holds

	mu        sync.Mutex
	surveyed  bool // sessions has every session that was open when the epoch began
	sessions  map[uint64]*session
	holds     map[uint64]map[uint64]hold // by inode, then session
	sketches  map[uint64]*sketch         // by session, of lists that could not be kept
	inherited map[uint64]bool            // the sessions that were recorded as pinning when the epoch began
	silent    int                        // sessions that have not reported in this epoch
	covered   time.Time                  // the earliest of the sessions', at the last survey
	deaf      time.Time                  // when clients were last being turned away
	space     spaceWatch
	unawaited unawaited            // at the last survey
	wanted    map[uint64]time.Time // for each orphan whose grace period runs, when it was last known to be

	pinsChanged  wait.Notifier
	pinsRecorded chan struct{} // under mu: closed by the next recordPins to begin, as it ends

	retaining  sync.Mutex // never held with mu
	retained   retained
	draining   map[uint32]bool // the stores that are being drained
	complained time.Time
	capacity   atomic.Uint64 // of all the stores
}

type hold struct {
	version uint64 // the oldest layout in use
	until   uint64 // the first that has not been seen
	users   []user
	pinned  bool // as in a wire.Hold
}

// A user has a file open through a session.
type user struct {
	uid    uint32
	writes bool
}

// maxUsers bounds those of one hold. Readers give way to writers, whose uploads are at stake.
const maxUsers = 64

func (h *hold) add(u user) {
	if slices.Contains(h.users, u) {
		return
	}
	if len(h.users) < maxUsers {
		h.users = append(h.users, u)
	} else if i := slices.IndexFunc(h.users, func(other user) bool { return !other.writes }); i >= 0 && u.writes {
		h.users[i] = u
	}
}

// covers reports whether a layout that the holder has may list a dead copy.
func (h hold) covers(d catalog.Dead) bool { return h.version < d.Version && d.Born < h.until }

// A report is what a primary knows of the files that a session has open.
//
//	from an earlier epoch ──▶ unreported ──KeepAlive──▶ holdsFiles ◀──▶ holdsNothing ◀── begun in this one
type report int

const (
	// unreported: it may have any file open, so none is deleted.
	unreported report = iota
	holdsNothing
	holdsFiles
)

type session struct {
	met     time.Time // when this primary first knew of it
	heard   time.Time
	report  report
	pinning bool // see pins.go
	excused int  // reasons not to expect to hear from it
	// Whatever it opened before covered, and still has open, is among its holds. That
	// will be true of nextCovered after its next report.
	covered, nextCovered time.Time
	waived               bool   // its next report is not awaited, for want of room
	horizon              moment // if it has been cut off since its last report, that was before this
	horizonAt            time.Time

	uploadStores []uint32 // see ReliesOn

	pinsKnown bool // it has itself reported in this epoch, and has not merely been given up on
	upgraded  bool // it has been heard in the new protocol

	order     reportOrder
	reporting sync.Mutex // taken before Manager.mu
	holds     []*wire.Hold
	share     share
	passed    *session // has the holds that a follower has passed on since its last report, if any
	gone      bool
}

// New returns a manager whose epoch begins now.
func New(primary Primary, tuning config.Tuning, log *slog.Logger) *Manager {
	return &Manager{
		primary: primary, tuning: tuning, log: log, room: newRoom(),
		sessions: map[uint64]*session{}, holds: map[uint64]map[uint64]hold{}, sketches: map[uint64]*sketch{},
		retained:    retained{map[copyName]retainedCopy{}, map[purpose]usage{}},
		pinsChanged: wait.NewNotifier(), pinsRecorded: make(chan struct{}),
	}
}

func (m *Manager) heard(id uint64) *session {
	m.mu.Lock()
	defer m.mu.Unlock()
	s := m.sessions[id]
	if s == nil {
		s = m.addSession(id)
	}
	s.heard = time.Now()
	return s
}

func (m *Manager) addSession(id uint64) *session {
	// Only a session from before this epoch can hold files unreported.
	s := &session{met: time.Now(), report: unreported}
	if m.surveyed {
		s.report, s.covered, s.nextCovered = holdsNothing, s.met, s.met
	} else {
		m.silent++
	}
	m.sessions[id] = s
	return s
}

// Excuse keeps a session alive until the function that it returns is called. One that has not
// said what it holds in this epoch has no excuse, since nothing is deleted until it does.
func (m *Manager) Excuse(id uint64) (end func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	s := m.sessions[id]
	if s == nil || s.report == unreported {
		return func() {}
	}
	s.excused++
	return func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		s.excused, s.heard = s.excused-1, time.Now()
	}
}

// Heard notes a sign of life from a session that does not say what it holds.
func (m *Manager) Heard(id uint64) { m.heard(id) }

// Deaf says that clients are not being told of a primary just now, and so send it nothing.
// Their silence is counted afresh, as it would be by another.
func (m *Manager) Deaf() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.deaf = time.Now()
}

// listened returns for how long since one time, and up to another, clients could have been heard.
func (m *Manager) listened(since, at time.Time) time.Duration {
	return min(at.Sub(since), at.Sub(m.deaf))
}

// HeardAgain is Heard for a session that may have ended.
func (m *Manager) HeardAgain(id uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if s := m.sessions[id]; s != nil {
		s.heard = time.Now()
	}
}

// Keep notes that a session is alive, and replaces the list of what it holds.
func (m *Manager) Keep(id uint64, holds []*wire.Hold) error {
	return m.KeepFor(limits.Person{}, id, holds)
}

// KeepFor is Keep within the room that a person has over all their sessions. Without room,
// the last list stands, with a sketch of this one.
func (m *Manager) KeepFor(who limits.Person, id uint64, holds []*wire.Hold) error {
	s := m.heard(id)
	s.reporting.Lock()
	defer s.reporting.Unlock()
	if kept := holds[:min(len(holds), maxHolds)]; !s.gone {
		m.noteUploadStores(s, kept)
		if p := s.passed; p != nil {
			p.share.resize(m.room, p.share.who, 0) // its room is for the list that takes its place
		}
		if !s.share.resize(m.room, who, len(kept)) {
			m.Spare(kept)
			m.keepSketch(id, s, kept)
			return wire.Errorf(wire.OverLimit, "the clients of %v have too many files open", who)
		}
		m.replaceHolds(id, s, kept)
		m.dropPassed(id, s)
	}
	if len(holds) > maxHolds {
		return wire.Errorf(wire.OverLimit, "a client may keep %d files open", maxHolds)
	}
	return nil
}

// replaceHolds works in steps, and no file that is in both lists is ever seen not to be held.
// The caller holds s.reporting.
func (m *Manager) replaceHolds(id uint64, s *session, holds []*wire.Hold) {
	if !slices.EqualFunc(s.holds, holds, (*wire.Hold).EqualVT) {
		oldest := make(map[uint64]hold, len(holds))
		for _, h := range holds {
			merged := hold{version: h.GetVersion(), until: cmp.Or(h.GetUntil(), math.MaxUint64), pinned: h.GetPinned()}
			if other, ok := oldest[h.GetIno()]; ok {
				merged = hold{min(merged.version, other.version), max(merged.until, other.until), other.users, merged.pinned || other.pinned}
			}
			merged.add(user{h.GetUid(), !h.GetOnlyReads()})
			oldest[h.GetIno()] = merged
		}
		m.inSteps(holds, func(ino uint64) {
			if m.holds[ino] == nil {
				m.holds[ino] = map[uint64]hold{}
			}
			m.holds[ino][id] = oldest[ino]
		})
		m.inSteps(s.holds, func(ino uint64) {
			if _, still := oldest[ino]; still {
				return
			}
			delete(m.holds[ino], id)
			if len(m.holds[ino]) == 0 {
				delete(m.holds, ino)
			}
		})
		s.holds = holds
	}
	pinning := HasPinned(holds)
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.sketches, id)
	if s.report == unreported {
		m.silent--
	}
	s.report, s.waived, s.pinning, s.pinsKnown = holdsNothing, false, pinning, true
	if len(holds) > 0 {
		s.report = holdsFiles
	}
	if now := time.Now(); now.Sub(s.nextCovered) >= reportGap {
		s.covered, s.nextCovered = s.nextCovered, now
	}
}

// Unreported returns how far back the opens go that a session may have yet to report. Whatever has
// been out of reach for longer is either held or not open. One that keeps itself alive without
// reporting is waited for no longer than a silent one would be, so that it cannot stop all deletion.
func (m *Manager) Unreported() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.unreportedSince(m.covered)
}

// unreportedSince needs m.mu.
func (m *Manager) unreportedSince(covered time.Time) time.Duration {
	now, longest := time.Now(), m.tuning.SessionAutoclose+2*m.tuning.SessionTimeout
	if m.listened(covered, now) > longest {
		return longest
	}
	return now.Sub(covered)
}

// inSteps visits the holds' inodes with the lock held.
func (m *Manager) inSteps(holds []*wire.Hold, visit func(ino uint64)) {
	for some := range slices.Chunk(holds, holdsAtOnce) {
		m.mu.Lock()
		for _, h := range some {
			visit(h.GetIno())
		}
		m.mu.Unlock()
	}
}

// forget drops a session that has ended.
func (m *Manager) forget(id uint64, s *session) {
	s.reporting.Lock()
	defer s.reporting.Unlock()
	s.gone = true
	s.share.resize(m.room, s.share.who, 0)
	m.replaceHolds(id, s, nil)
	m.dropPassed(id, s)
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.sessions, id)
}

// held reports whether anyone may have an inode open.
func (m *Manager) held(ino uint64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return !m.surveyed || m.silent > 0 || len(m.holds[ino]) > 0
}

// Run ends sessions and reclaims files until ctx ends.
func (m *Manager) Run(ctx context.Context) {
	var chores sync.WaitGroup
	chores.Go(func() { m.every(ctx, m.tuning.SessionTimeout/10, "expiring silent sessions", m.expire) })
	orphans := &orphanReaper{Manager: m}
	chores.Go(func() { m.every(ctx, m.tuning.Grace/4, "reclaiming deleted files", orphans.reclaim) })
	chores.Go(func() { m.every(ctx, m.tuning.Grace/4, "emptying the trash", m.expireTrash) })
	chores.Go(func() { m.every(ctx, m.tuning.Grace/4, "trimming the safety nets", m.trimSafetyNets) })
	chores.Go(func() { m.every(ctx, multipartPoll, "deleting abandoned uploads", m.expireMultiparts) })
	chores.Go(func() { m.every(ctx, adoptionPoll, "counting new projects", m.adopt) })
	chores.Go(func() { m.every(ctx, snapshotPoll, "following the schedules of snapshots", m.followSchedules) })
	chores.Go(func() { m.every(ctx, snapshotPoll, "freeing deleted snapshots", m.sweepSnapshots) })
	chores.Go(func() { m.every(ctx, m.askedEvery(), "counting retained copies", m.reviewRetained) })
	chores.Go(func() {
		m.everyOr(ctx, m.tuning.SessionTimeout/10, m.pinsChanged, "recording which sessions pin files", m.recordPins)
	})
	chores.Wait()
}

func (m *Manager) every(ctx context.Context, period time.Duration, what string, chore func(context.Context) error) {
	m.everyOr(ctx, period, nil, what, chore)
}

// everyOr is every for a chore that can also be asked for.
func (m *Manager) everyOr(ctx context.Context, period time.Duration, asked wait.Notifier, what string, chore func(context.Context) error) {
	ticker := time.NewTicker(max(period, time.Millisecond))
	defer ticker.Stop()
	for {
		var err error
		if bug := invariant.Run(func() { err = chore(ctx) }); bug != nil {
			invariant.Log(m.log, what+" failed", bug) // the next primary would meet it too
		} else if err != nil && ctx.Err() == nil {
			m.log.Warn(what+" failed, and will be tried again", "error", err)
		}
		select {
		case <-ticker.C:
		case <-asked:
		case <-ctx.Done():
			return
		}
	}
}

// A penalty is what a session's silence has cost it.
type penalty int

const (
	noPenalty penalty = iota
	loseLocks
	loseSession
)

// expire carries out the penalties, and finishes those that were begun, perhaps by another primary.
func (m *Manager) expire(ctx context.Context) error {
	began := time.Now()
	open := map[uint64]bool{}
	var ending, unlocking []uint64
	err := m.primary.View(ctx, func(r kv.Reader) error {
		m.inheritPins(r)
		namespace.Sessions(r, func(id uint64, state namespace.SessionState) bool {
			open[id] = true
			switch p := m.penalty(id, began); {
			case p == loseSession || state == namespace.SessionEnded:
				ending = append(ending, id)
			case p == loseLocks && namespace.HasLocks(r, id) || state == namespace.SessionUnlocking:
				unlocking = append(unlocking, id)
			}
			return true
		})
		return nil
	})
	if err != nil {
		return err
	}
	m.survey(open, began)
	m.noteHorizons(began, moment{m.primary.Today(), m.primary.Committed()})
	return errors.Join(
		m.impose(ctx, "releasing the locks of silent sessions", unlocking, namespace.ExpireLocks),
		m.impose(ctx, "ending silent sessions", ending, namespace.EndSession))
}

func (m *Manager) impose(ctx context.Context, what string, ids []uint64, step func(kv.Txn, uint64) (bool, error)) error {
	if len(ids) > 0 {
		m.log.Info(what, "count", len(ids), "among_them", ids[:min(len(ids), 8)])
	}
	return finishAll(ctx, m.primary, ids, stepsPerTxn, func(tx kv.Txn, _ catalog.Env, id uint64) (bool, error) {
		return step(tx, id)
	})
}

func (m *Manager) penalty(id uint64, at time.Time) penalty {
	m.mu.Lock()
	defer m.mu.Unlock()
	s := m.sessions[id]
	if s == nil || s.excused > 0 {
		return noPenalty
	}
	autoclose := max(m.tuning.SessionAutoclose, m.tuning.SessionTimeout)
	switch silence := m.listened(s.heard, at); {
	case s.report == unreported && m.listened(s.met, at) > autoclose:
		return loseSession // whatever else it says, since nothing is deleted until it reports
	case silence <= m.tuning.SessionTimeout:
		return noPenalty
	case silence <= autoclose && s.report != holdsNothing:
		return loseLocks
	}
	return loseSession
}

// survey matches the sessions that the manager knows to those that were open at a time.
func (m *Manager) survey(open map[uint64]bool, at time.Time) {
	for id, s := range m.ended(open, at) {
		m.forget(id, s)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for id := range open {
		if m.sessions[id] == nil {
			m.addSession(id).heard = at
		}
	}
	m.surveyed, m.covered = true, at
	m.reviewOverdue(at)
	m.unawaited = m.listUnawaited()
	for _, s := range m.sessions {
		if s.covered.Before(m.covered) && !s.waived {
			m.covered = s.covered
		}
	}
}

func (m *Manager) ended(open map[uint64]bool, at time.Time) map[uint64]*session {
	m.mu.Lock()
	defer m.mu.Unlock()
	ended := map[uint64]*session{}
	for id, s := range m.sessions {
		if !open[id] && s.heard.Before(at) {
			ended[id] = s
		}
	}
	return ended
}
