package snapshots

import (
	"bytes"
	"cmp"
	"slices"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/kv/codec"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// The limits for one project.
const (
	MaxNamed     = 256  // snapshots that were taken by hand
	MaxScheduled = 1000 // snapshots that a schedule keeps at once
	MaxRules     = 8
	MaxLock      = 10 * 366 * 24 * time.Hour

	shortestPeriod         = time.Minute
	shortestPeriodForAdmin = time.Second
	scheduledPrefix        = "auto-"
)

// A Rule is one line of a schedule.
type Rule struct {
	Every, Keep int64
	Next        int64 // when its next snapshot is due
}

// DefaultSchedule is that of a new project.
func DefaultSchedule() []Rule {
	return []Rule{{Every: int64(24 * time.Hour), Keep: int64(7 * 24 * time.Hour)}}
}

// isDue is also true if the clock has been set back by more than a period.
func (r Rule) isDue(now int64) bool { return r.Next <= now || r.Next-now > 2*r.Every+int64(time.Hour) }

// A Policy is a project's settings, and what the primary needs to know of its snapshots without listing them.
type Policy struct {
	Project   uint64
	Newest    uint64 // the number of its newest snapshot, or zero
	Count     uint64 // of its snapshots
	Scratch   bool
	Allowance int64 // in kept bytes; zero is the default
	Schedule  []Rule
	// SparesStopgaps lets them stay beyond their locks, for as long as the schedule says. It is not stored.
	SparesStopgaps bool

	lastScheduled int64 // when its schedule last came due
	nextExpiry    int64 // or zero
}

// LoadPolicy returns an empty policy for a project that has none.
func LoadPolicy(r kv.Reader, project uint64) (*Policy, error) {
	value, ok := r.Get(kv.SnapshotPolicyTable.Key(project))
	if !ok {
		return &Policy{Project: project}, nil
	}
	return decodePolicy(project, value)
}

func decodePolicy(project uint64, value []byte) (*Policy, error) {
	r := codec.NewReader(value)
	p := &Policy{Project: project, Newest: r.Uint(), Count: r.Uint(), Scratch: r.Uint() != 0, Allowance: r.Int(), lastScheduled: r.Int(), nextExpiry: r.Int()}
	for r.More() {
		rule := Rule{r.Int(), r.Int(), r.Int()}
		if p.Schedule = append(p.Schedule, rule); rule.Every <= 0 {
			r.Fail()
		}
	}
	return p, r.Close("policy for snapshots")
}

// EachPolicy visits every project that has a policy.
func EachPolicy(r kv.Reader, visit func(*Policy) error) (err error) {
	r.Scan(kv.SnapshotPolicyTable.Key(), kv.PrefixEnd(kv.SnapshotPolicyTable.Key()), func(key, value []byte) bool {
		var p *Policy
		if p, err = decodePolicy(numberIn(key, 0), value); err == nil {
			err = visit(p)
		}
		return err == nil
	})
	return err
}

// Store must follow every change to the policy or to the project's snapshots.
func (p *Policy) Store(tx kv.Txn) error {
	all, err := All(tx, p.Project)
	if err != nil {
		return err
	}
	if p.Newest, p.Count, p.nextExpiry = 0, uint64(len(all)), 0; len(all) > 0 {
		p.Newest = all[len(all)-1].Number
	}
	for _, s := range p.mayExpire(all) {
		p.nextExpiry = max(min(cmp.Or(p.nextExpiry, s.LockedUntil), s.LockedUntil), 1)
	}
	key := kv.SnapshotPolicyTable.Key(p.Project)
	if p.Newest == 0 && !p.Scratch && p.Allowance == 0 && len(p.Schedule) == 0 {
		tx.Delete(key)
		return nil
	}
	w := codec.NewWriter(64).Uint(p.Newest).Uint(p.Count).Uint(bit(p.Scratch)).Int(p.Allowance).Int(p.lastScheduled).Int(p.nextExpiry)
	for _, r := range p.Schedule {
		w = w.Int(r.Every).Int(r.Keep).Int(r.Next)
	}
	tx.Put(key, w)
	return nil
}

// Any writer can spend the allowance, and a lock can keep it spent for years:
//
//  1. A stolen account takes snapshots, locks them for ten years, and rewrites a large file after each.
//  2. No room can be made, since nothing may drop a locked snapshot.
//  3. If the schedule stopped, no later work would ever be in a snapshot. If it went on as usual, kept bytes would have no bound.
//
// So the schedule goes on with stopgaps, each of which is locked only until the next is due. Unless there is room to spare
// them, there are two while one takes over from the other, and no third is taken until the first has expired.
const maxStopgaps = 2

// HasRoomForStopgap reports whether a project may take another.
func HasRoomForStopgap(r kv.Reader, project uint64) (bool, error) {
	all, err := All(r, project)
	return len(slices.DeleteFunc(all, func(s *Snapshot) bool { return !s.Stopgap })) < maxStopgaps, err
}

// mayExpire returns the scheduled snapshots. A schedule that is still in force always keeps its newest, and its newest
// that is no stopgap, or whoever spent the project's allowance would only have to wait for the last good one to go.
func (p *Policy) mayExpire(all []*Snapshot) []*Snapshot {
	scheduled := slices.DeleteFunc(slices.Clone(all), func(s *Snapshot) bool { return !s.Scheduled })
	if len(p.Schedule) == 0 {
		return scheduled
	}
	var newest, newestInFull *Snapshot
	for _, s := range scheduled {
		if newest = s; !s.Stopgap {
			newestInFull = s
		}
	}
	return slices.DeleteFunc(scheduled, func(s *Snapshot) bool { return s == newest || s == newestInFull })
}

// An Actor is whoever changes a policy, and when. Locks are counted from the later of the primary's
// clocks and end by the earlier, so that one wrong clock shortens none.
type Actor struct {
	UID            uint32
	Admin          bool
	Earlier, Later int64
}

func checkName(name []byte) error {
	switch {
	case len(name) == 0, len(name) > wire.MaxName, string(name) == ".", string(name) == "..":
		return wire.Errorf(wire.Invalid, `a snapshot's name has 1 to %d bytes, and is not "." or ".."`, wire.MaxName)
	case !utf8.Valid(name), bytes.ContainsFunc(name, func(r rune) bool { return r == '/' || unicode.IsControl(r) }):
		return wire.Errorf(wire.Invalid, "a snapshot's name is text in UTF-8, with no slash or control character")
	case bytes.HasPrefix(name, []byte(scheduledPrefix)):
		return wire.Errorf(wire.Invalid, "names that begin with %q are for scheduled snapshots; choose another", scheduledPrefix)
	}
	return nil
}

func (a Actor) lockEnd(keep int64) (int64, error) {
	switch {
	case keep < 0 || keep > int64(MaxLock):
		return 0, wire.Errorf(wire.Invalid, "a snapshot can be locked for up to ten years from now")
	case keep == 0:
		return 0, nil
	}
	return a.Later + keep, nil
}

// Take records a snapshot that was asked for by name. The caller has filled in its sizes.
func (p *Policy) Take(tx kv.Txn, a Actor, s *Snapshot, keep int64) (err error) {
	if err := checkName([]byte(s.Name)); err != nil {
		return err
	}
	if s.LockedUntil, err = a.lockEnd(keep); err != nil {
		return err
	}
	all, err := All(tx, p.Project)
	switch {
	case err != nil:
		return err
	case slices.ContainsFunc(all, func(other *Snapshot) bool { return other.Name == s.Name }):
		return wire.Errorf(wire.Exists, "the project already has a snapshot named %q; choose another name", s.Name)
	case len(slices.DeleteFunc(all, func(other *Snapshot) bool { return other.Scheduled })) >= MaxNamed:
		return wire.Errorf(wire.OverQuota, "a project may have %d snapshots besides its scheduled ones; delete one", MaxNamed)
	}
	s.Project, s.By, s.Taken = p.Project, a.UID, a.Earlier
	return s.add(tx)
}

func (s *Snapshot) refuseAsLocked(wish string) error {
	until := time.Unix(0, s.LockedUntil).UTC().Format(time.RFC3339)
	return wire.Errorf(wire.NotPermitted, "snapshot %q is locked until %s at least; only an administrator may %s", s.Name, until, wish)
}

// Delete ends a snapshot.
func (p *Policy) Delete(tx kv.Txn, a Actor, name []byte) error {
	s, err := ByName(tx, p.Project, name)
	if err != nil {
		return err
	}
	if spared := p.spared(s); spared.locked(tx, a.Earlier) && !a.Admin {
		return spared.refuseAsLocked("delete it sooner")
	}
	s.remove(tx)
	return nil
}

// Lock keeps a snapshot from being deleted for some time from now.
func (p *Policy) Lock(tx kv.Txn, a Actor, name []byte, keep int64) error {
	s, err := ByName(tx, p.Project, name)
	until, invalid := a.lockEnd(keep)
	if err := cmp.Or(err, invalid); err != nil {
		return err
	}
	if until < s.LockedUntil && !a.Admin {
		return s.refuseAsLocked("shorten that")
	}
	if s.Scheduled && !a.Admin && p.Count > MaxNamed+MaxScheduled { // or locking each as it is taken would pile them up without end
		return wire.Errorf(wire.OverQuota, "the project has %d snapshots, so only an administrator may keep a scheduled one for longer", p.Count)
	}
	if s.Stopgap && !a.Admin { // or two long locks would stop the schedule
		return wire.Errorf(wire.OverQuota, "snapshot %q was taken beyond the project's allowance, so only an administrator may keep it for longer", s.Name)
	}
	s.LockedUntil, s.Stopgap = until, s.Stopgap && until <= s.LockedUntil
	tx.Put(s.key(), s.encode())
	return nil
}

// SetSchedule replaces the schedule. A new rule is due one period after the last scheduled snapshot,
// so changing the schedule over and over makes no more of them.
func (p *Policy) SetSchedule(a Actor, wanted []*wire.SnapshotRule) error {
	if len(wanted) > MaxRules {
		return wire.Errorf(wire.Invalid, "a schedule may have %d rules", MaxRules)
	}
	shortest := shortestPeriod
	if a.Admin {
		shortest = shortestPeriodForAdmin
	}
	var rules []Rule
	var kept int64
	for _, w := range wanted {
		r := Rule{w.GetEveryNanos(), w.GetKeepNanos(), max(p.lastScheduled+w.GetEveryNanos(), a.Earlier)}
		same := slices.IndexFunc(p.Schedule, func(old Rule) bool { return old.Every == r.Every })
		if r.Every < int64(shortest) && same < 0 || r.Keep < r.Every || r.Keep > int64(MaxLock) {
			return wire.Errorf(wire.Invalid, "a schedule's period is at least %v, and it keeps each snapshot for between one period and ten years", shortest)
		}
		for _, old := range p.Schedule { // or a shorter period, set just in time, could put off the next snapshot for ever
			if r.Every <= old.Every {
				r.Next = min(r.Next, old.Next)
			}
		}
		rules, kept = append(rules, r), kept+r.Keep/r.Every
	}
	if kept > MaxScheduled {
		return wire.Errorf(wire.Invalid, "that schedule would keep %d snapshots, and may keep %d; take them less often", kept, MaxScheduled)
	}
	for _, old := range p.Schedule {
		if !a.Admin && !slices.ContainsFunc(rules, func(r Rule) bool { return r.Every <= old.Every && r.Keep >= old.Keep }) {
			return wire.Errorf(wire.NotPermitted, "the project takes a snapshot every %v and keeps it for %v; only an administrator may lessen that",
				time.Duration(old.Every), time.Duration(old.Keep))
		}
	}
	p.Schedule, p.Scratch = rules, p.Scratch && len(rules) == 0
	return nil
}

// IsDue reports whether the schedule wants a snapshot.
func (p *Policy) IsDue(now int64) bool {
	return slices.ContainsFunc(p.Schedule, func(r Rule) bool { return r.isDue(now) })
}

// TakeScheduled records one snapshot for all the rules that are due. The caller has filled in its sizes, and Stopgap.
func (p *Policy) TakeScheduled(tx kv.Txn, a Actor, s *Snapshot) error {
	s.Name = scheduledPrefix + time.Unix(0, a.Earlier).UTC().Format("2006-01-02T15.04.05Z")
	if _, taken := tx.Get(nameKey(p.Project, s.Name)); taken || !p.IsDue(a.Earlier) {
		return nil
	}
	for i := range p.Schedule {
		r := &p.Schedule[i]
		if !r.isDue(a.Earlier) {
			continue
		}
		s.LockedUntil = max(s.LockedUntil, a.Later+r.Keep)
		r.Next = a.Earlier + r.Every - max(a.Earlier-r.Next, 0)%r.Every // lateness does not add up
	}
	if s.Stopgap {
		for _, r := range p.Schedule {
			s.LockedUntil = min(s.LockedUntil, a.Later+r.Every)
		}
	}
	s.Project, s.Taken, s.Scheduled, p.lastScheduled = p.Project, a.Earlier, true, a.Earlier
	return s.add(tx)
}

// HasExpired reports whether Expire may have work.
func (p *Policy) HasExpired(r kv.Reader, now int64) bool {
	if p.nextExpiry == 0 || p.nextExpiry > now || Paused(r, now) {
		return false
	}
	all, err := All(r, p.Project)
	return err != nil || slices.ContainsFunc(p.mayExpire(all), func(s *Snapshot) bool { return p.isOver(r, s, now) }) // Expire reports any damage
}

func (p *Policy) isOver(r kv.Reader, s *Snapshot, now int64) bool {
	if p.SparesStopgaps {
		s = p.spared(s)
	}
	return !s.locked(r, now)
}

// spared returns a snapshot as it is if stopgaps have the keeping time of the most frequent rule.
func (p *Policy) spared(s *Snapshot) *Snapshot {
	if !s.Stopgap || len(p.Schedule) == 0 {
		return s
	}
	rule, spared := slices.MinFunc(p.Schedule, func(a, b Rule) int { return cmp.Compare(a.Every, b.Every) }), *s
	spared.LockedUntil = max(s.LockedUntil, s.Taken+rule.Keep)
	return &spared
}

// expiredPerStep bounds one call of Expire.
const expiredPerStep = 32

// Expire ends some of the scheduled snapshots whose locks have run out, and returns them.
func (p *Policy) Expire(tx kv.Txn, now int64) (ended []*Snapshot, err error) {
	all, err := All(tx, p.Project)
	if err != nil || Paused(tx, now) {
		return nil, err
	}
	for _, s := range p.mayExpire(all) {
		if p.isOver(tx, s, now) && len(ended) < expiredPerStep {
			s.remove(tx)
			ended = append(ended, s)
		}
	}
	return ended, nil
}
