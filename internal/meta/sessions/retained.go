package sessions

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Stores keep two kinds of copy that no file has, and so no quota counts: uploads that are not yet
// committed, and the old generations of files that are open. Each is retained only on behalf of
// a user who has the file open, and counts against that user. What is retained stays so, and at the
// limit it is newer copies that go. A reader is charged only for layouts that it has seen, so
// what others write afterwards costs it nothing.

const (
	// leeway is what a user may have beyond their quota. It covers the bytes that a program
	// has overwritten in its open files since they were last saved.
	leeway = 512 << 20
	// unlimitedShare is the part of all the stores' capacity for a user who has no quota.
	unlimitedShare = 8
	// maxRetained bounds the primary's memory for one user's copies of one kind.
	maxRetained = 1 << 20
)

// A purpose is whom a copy is retained for, and why. The two kinds are counted apart, so
// that what a user reads cannot cost them what they have written.
type purpose struct {
	uid    uint32
	upload bool
	silent bool // it is for a session that has not reported, and the user owns the file
}

type copyName struct {
	store  uint32
	serial uint64
}

type retainedCopy struct {
	purpose
	size  uint64
	asked time.Time
}

type usage struct{ copies, bytes uint64 }

// retained is the copies that have been asked about of late. Deletion asks again and again
// about each that it has to leave, so one that is no longer asked about has been committed
// or deleted.
type retained struct {
	copies map[copyName]retainedCopy
	usage  map[purpose]usage
}

func (r *retained) add(name copyName, c retainedCopy) {
	r.remove(name)
	u := r.usage[c.purpose]
	r.copies[name], r.usage[c.purpose] = c, usage{u.copies + 1, u.bytes + c.size}
}

func (r *retained) remove(name copyName) {
	c, ok := r.copies[name]
	if !ok {
		return
	}
	delete(r.copies, name)
	if u := r.usage[c.purpose]; u.copies > 1 {
		r.usage[c.purpose] = usage{u.copies - 1, u.bytes - c.size}
	} else {
		delete(r.usage, c.purpose)
	}
}

// Retains reports whether a dead copy is to stay for a reader who may have a layout with it,
// or for a writer who may yet commit it.
func (m *Manager) Retains(ctx context.Context, store uint32, d catalog.Dead) bool {
	purposes, known := m.purposes(d)
	if !known {
		return true
	}
	forSilent, known := m.silentPurposes(ctx, d)
	if purposes = append(purposes, forSilent...); !known {
		return true
	}
	m.retaining.Lock()
	defer m.retaining.Unlock()
	name := copyName{store, d.Serial}
	if m.draining[store] && slices.ContainsFunc(purposes, func(p purpose) bool { return p.upload }) {
		m.retained.remove(name) // its writer makes another in its place, for which there must be room
		return true
	}
	if c, ok := m.retained.copies[name]; ok && slices.Contains(purposes, c.purpose) {
		m.retained.add(name, retainedCopy{c.purpose, d.Size, time.Now()})
		return true
	}
	m.retained.remove(name)
	for _, p := range purposes {
		if m.hasRoom(ctx, p, d) {
			m.retained.add(name, retainedCopy{p, d.Size, time.Now()})
			return true
		}
	}
	if len(purposes) > 0 && time.Since(m.complained) > time.Minute {
		m.complained = time.Now()
		m.log.Warn("a user has too much outside any file, so the rest is not kept",
			"uid", purposes[0].uid, "uncommitted_uploads", purposes[0].upload, "inode", d.Ino)
	}
	return false
}

// purposes lists those who want a copy, unless some have yet to say what they hold.
func (m *Manager) purposes(d catalog.Dead) (purposes []purpose, known bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.surveyed || m.silent > 0 {
		return nil, false
	}
	for session, h := range m.holdsOn(d.Ino) {
		upload := d.Orphan && session == d.ID.Session
		anyWrites := slices.ContainsFunc(h.users, func(u user) bool { return u.writes })
		for _, u := range h.users {
			p, wanted := purpose{uid: u.uid, upload: upload}, h.covers(d)
			if upload {
				wanted = u.writes || !anyWrites
			}
			if wanted && !slices.Contains(purposes, p) {
				purposes = append(purposes, p)
			}
		}
	}
	return purposes, true
}

// hasRoom gives the benefit of the doubt. A reader may hold as much as the file's owner
// could, since a small quota is no reason not to read a large file.
func (m *Manager) hasRoom(ctx context.Context, p purpose, d catalog.Dead) bool {
	u := m.retained.usage[p]
	if u.copies >= maxRetained {
		return false
	}
	room := true
	err := m.primary.View(ctx, func(r kv.Reader) error {
		room = u.bytes+d.Size <= m.allowance(r, p.uid)
		if !room && !p.upload {
			owner, exists := namespace.Owner(r, d.Ino)
			room = exists && u.bytes+d.Size <= m.allowance(r, owner)
		}
		return nil
	})
	return room || err != nil
}

// allowance is in bytes of copies, of which a blob has two.
func (m *Manager) allowance(r kv.Reader, uid uint32) uint64 {
	if quota := namespace.ByteQuota(r, uid); quota > 0 {
		return 2 * (min(quota, 1<<62) + leeway)
	}
	if capacity := m.capacity.Load(); capacity > 0 {
		return max(capacity/unlimitedShare, 2*leeway)
	}
	return math.MaxUint64 // until it is known
}

// reviewRetained forgets the copies that are no longer asked about, and learns the stores' capacity and which are draining.
func (m *Manager) reviewRetained(ctx context.Context) error {
	m.retaining.Lock()
	for name, c := range m.retained.copies {
		if time.Since(c.asked) > 3*m.askedEvery() {
			m.retained.remove(name)
		}
	}
	m.retaining.Unlock()
	draining := map[uint32]bool{}
	err := m.primary.View(ctx, func(r kv.Reader) error {
		stores, err := catalog.Stores(r)
		var capacity uint64
		for _, s := range stores {
			capacity += s.Capacity
			if s.State == wire.StoreInfo_DRAINING {
				draining[s.Id] = true
			}
		}
		if err == nil {
			m.capacity.Store(capacity)
			m.mu.Lock()
			defer m.mu.Unlock()
			m.space.observe(stores)
		}
		return err
	})
	if err == nil {
		m.retaining.Lock()
		defer m.retaining.Unlock()
		m.draining = draining
	}
	return err
}

// askedEvery is how often deletion comes back to a copy. If it is slower, less is counted.
func (m *Manager) askedEvery() time.Duration {
	return max(min(m.tuning.Grace, 10*time.Second), time.Second)
}
