package fsck

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A checker checks one fixed state.
type checker struct {
	state       kv.Reader
	stores      commander
	stillWanted func(catalog.BlobName, *wire.Copy) bool
	inSync      wire.Sites
	step        *wire.ExamineStep
	send        func(*wire.Examination) error

	totals  *wire.Examination
	sendErr error
	seen    map[uint32]*seenStore
	runs    int // in all their faults
}

// A seenStore is what has been learned of a store.
type seenStore struct {
	*catalog.Store
	silent           bool // it could not be examined to the end
	listing, reading faults
}

func (s *seenStore) faultOf(c catalog.Copy) string {
	return cmp.Or(s.listing.of(c.Serial), s.reading.of(c.Serial))
}

// hasSoundCopy reports whether the store was examined, and has a copy of a blob that counts and is without fault.
func (s *seenStore) hasSoundCopy(b *catalog.Blob) bool {
	return !s.silent && slices.ContainsFunc(b.Copies, func(c catalog.Copy) bool { return c.Store == s.ID && !c.Damaged && s.faultOf(c) == "" })
}

func (c *checker) run(ctx context.Context) (*wire.Examination, error) {
	c.totals = &wire.Examination{Counts: map[string]uint64{}}
	c.seen = map[uint32]*seenStore{}
	table, err := catalog.Table(c.state)
	c.inconsistent(0, err)
	// The stores come first, while they are most like the state.
	for _, row := range table {
		store := &seenStore{Store: row}
		c.seen[store.ID] = store
		if store.GivenUp() {
			continue // its copies are given up
		}
		if err := c.compareStore(ctx, store); err != nil {
			store.silent = true
			c.totals.Skipped = append(c.totals.Skipped, fmt.Sprintf("%s: %v", store.Name, err))
		}
	}
	namespace.Check(c.state, func(ino uint64, fault string) { c.report(Inconsistent, ino, fault) })
	c.inconsistent(0, catalog.Check(c.state))
	lo, hi := namespace.InodeKeys()
	c.state.Scan(lo, hi, func(key, _ []byte) bool {
		c.totals.Inodes++
		c.judgeFile(namespace.InodeOf(key))
		return c.sendErr == nil
	})
	return c.totals, c.sendErr
}

func (c *checker) report(kind Kind, ino uint64, detail string) {
	if c.totals.Counts[string(kind)]++; c.totals.Counts[string(kind)] > c.step.Limit || c.sendErr != nil {
		return
	}
	finding := &wire.Finding{Kind: string(kind), Ino: ino, Detail: []byte(detail)}
	if ino != 0 {
		finding.Path = []byte(namespace.Path(c.state, ino))
	}
	c.sendErr = c.send(&wire.Examination{Findings: []*wire.Finding{finding}})
}

func (c *checker) inconsistent(ino uint64, err error) {
	if err != nil {
		for line := range strings.SplitSeq(err.Error(), "\n") {
			c.report(Inconsistent, ino, line)
		}
	}
}

// judgeFile reports a file under the worst that can be said of any of its blobs.
func (c *checker) judgeFile(ino uint64) {
	var worst Kind
	var why string
	// An error here has been reported by the checks before.
	_ = catalog.EachBlob(c.state, ino, func(b *catalog.Blob) bool {
		kind, detail := c.judgeBlob(b)
		if b.Retired() && kind != "" && namespace.IsInSnapshot(c.state, ino) {
			detail = "in a snapshot or an earlier version, " + detail
		} else if b.Retired() {
			detail = "in an earlier version, " + detail
		}
		if kind != "" && (worst == "" || slices.Index(kinds, kind) < slices.Index(kinds, worst)) {
			worst, why = kind, detail
		}
		return true
	})
	if worst == "" {
		return
	}
	// Nobody will miss a file that has been deleted for good.
	if f, err := namespace.Inspect(c.state, ino); err == nil && (f.Attr.Nlink > 0 || f.Trashed) || namespace.IsInSnapshot(c.state, ino) {
		c.report(worst, ino, why)
	}
}

func (c *checker) store(id uint32) *seenStore {
	if store := c.seen[id]; store != nil {
		return store
	}
	return &seenStore{Store: &catalog.Store{Name: "an unknown store"}, silent: true}
}

// judgeBlob returns no kind for a blob that is sound at both sites.
func (c *checker) judgeBlob(b *catalog.Blob) (Kind, string) {
	var sound, reachable wire.Sites
	if b.Inline != 0 {
		sound = b.Inline | c.inSync
		reachable = sound
	}
	states, spoilt := make([]string, len(b.Copies)), false
	for i, held := range b.Copies {
		store := c.store(held.Store)
		fault := store.faultOf(held)
		switch site := wire.SiteSet(held.Site); {
		case fault == "" && held.Damaged && !held.Unproven && store.hasSoundCopy(b):
			states[i] = "spare" // the catalog flags a second copy on one store, so as not to count it twice
		case fault != "" || held.Damaged && !held.Unproven:
			states[i], spoilt = cmp.Or(fault, "damaged"), true
		case store.silent:
			states[i], sound = "out of reach", sound|site
		default:
			states[i], sound, reachable = "sound", sound|site, reachable|site
		}
	}
	var kind Kind
	switch {
	case sound == 0:
		kind = Lost
	case reachable == 0:
		kind = Unreachable
	case spoilt:
		kind = BadCopy
	case sound != wire.BothSites:
		kind = SingleSite
	case reachable != wire.BothSites:
		kind = Short
	default:
		return "", ""
	}
	for i, held := range b.Copies {
		states[i] += " on " + c.store(held.Store).Name
	}
	if b.Inline != 0 {
		states = append(states, "kept with the metadata")
	}
	return kind, cmp.Or(strings.Join(states, ", "), "every store that had it has lost it or been given up")
}
