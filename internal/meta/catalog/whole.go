package catalog

import (
	"slices"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A file is whole, for the sites in sync, if every one of its blobs has available
// copies that cover them. A save needs that of the generation that it builds on, and
// must find it out without looking at more than fewBlobs:
//
//   - In two-site mode, the file's head has the answer, unless one of its stores is troubled.
//   - Otherwise a small file's blobs are looked at.
//   - A large file is looked at outside any transaction, between BeginSurvey and
//     EndSurvey. The finding holds until some store gets worse, or one of the blobs does.
const fewBlobs = 64

// A storeSet has a bit for each store's number.
type storeSet []byte

// maxStores bounds a set's size, should a damaged record name a store that does not exist.
const maxStores = 1 << 16

func (s storeSet) has(id uint32) bool {
	id %= maxStores
	return int(id/8) < len(s) && s[id/8]&(1<<(id%8)) != 0
}

// with returns a set that has or lacks a store, and leaves s as it is.
func (s storeSet) with(id uint32, member bool) storeSet {
	if s.has(id) == member {
		return s
	}
	id %= maxStores
	changed := make(storeSet, max(len(s), int(id/8)+1))
	copy(changed, s)
	changed[id/8] ^= 1 << (id % 8)
	for len(changed) > 0 && changed[len(changed)-1] == 0 {
		changed = changed[:len(changed)-1]
	}
	return changed
}

func (s storeSet) members() (stores []uint32) {
	for id := range uint32(8 * len(s)) {
		if s.has(id) {
			stores = append(stores, id)
		}
	}
	return stores
}

func (s storeSet) meets(other storeSet) bool {
	for i := range min(len(s), len(other)) {
		if s[i]&other[i] != 0 {
			return true
		}
	}
	return false
}

// trouble sums up the table of stores in one key, which every save and open reads.
type trouble struct {
	setbacks uint64      // how often any store has got worse
	stores   storeSet    // those that are troubled
	doubted  [2]storeSet // those in doubt, at each site
}

func (k *txnContext) trouble() *trouble {
	if k.troubles == nil && k.shares {
		k.troubles, _ = kv.Find(k.r, kv.NameOf(troubleKey[0], 0, 0, 0), func(*trouble) bool { return true }, soundTrouble)
	}
	if k.troubles == nil {
		t := new(trouble)
		k.load(troubleKey, func(d *decoder) { *t = trouble{d.Uint(), d.Bytes(), [2]storeSet{d.Bytes(), d.Bytes()}} })
		k.troubles = t
	}
	return k.troubles
}

func soundTrouble(r kv.Reader) *trouble {
	k := reading(r)
	if t := k.trouble(); k.err == nil {
		return t
	}
	return nil
}

func (k *txnContext) noteTrouble(was, is *Store) {
	worse := is.State > was.State || is.InDoubt() && is.Incarnation != was.Incarnation
	if !worse && is.troubled() == was.troubled() && is.InDoubt() == was.InDoubt() {
		return
	}
	t := k.trouble()
	t.setbacks += packBits(worse)
	t.stores = t.stores.with(is.ID, is.troubled())
	t.doubted[is.Site] = t.doubted[is.Site].with(is.ID, is.InDoubt())
	v := appendUints(newValue(16), t.setbacks)
	for _, set := range [...]storeSet{t.stores, t.doubted[0], t.doubted[1]} {
		v = appendString(v, string(set))
	}
	k.tx.Put(troubleKey, v)
}

// mayUse reports whether any copy of the file may be on one of the stores.
func (f *file) mayUse(stores storeSet) bool {
	return f.holders.meets(stores) || f.first != nil && slices.ContainsFunc(f.first.Copies, func(c Copy) bool { return stores.has(c.Store) })
}

// asKnown returns b, or a duplicate that shows what the table of stores knows and its
// record does not yet: copies on abandoned stores are left out, and those in doubt are unproven.
func (k *txnContext) asKnown(b *Blob) *Blob {
	doubted := func(c Copy) bool {
		return k.trouble().doubted[c.Site].has(c.Store) && k.store(c.Store) != nil && k.store(c.Store).doubts(c.Serial)
	}
	if !slices.ContainsFunc(b.Copies, doubted) {
		return b
	}
	known := *b
	known.Copies = nil
	for _, c := range b.Copies {
		if doubted(c) && k.store(c.Store).Abandoned() {
			continue
		}
		c.Damaged = c.Damaged || doubted(c)
		known.Copies = append(known.Copies, c)
	}
	return &known
}

func (k *txnContext) whole(b *Blob, sites wire.Sites) bool {
	return b.Inline != 0 || k.covers(b, sites, k.available)
}

// A survey is the finding that a file is whole. The zero value says nothing.
type survey struct {
	sites    wire.Sites
	setbacks uint64 // of the stores, when it began
	token    uint64 // not zero until it has ended
}

// knownWhole reports whether the head alone shows the file to be whole.
func (f *file) knownWhole(sites wire.Sites) bool {
	t := f.trouble()
	return sites == wire.BothSites && f.short.single == 0 && !f.mayUse(t.stores) ||
		f.survey == survey{sites: sites, setbacks: t.setbacks}
}

// noteReplaced is for a change that has left the file using only some blobs, which it has just checked.
// Others may stay on record until a deferred release, and must not make the file seem short meanwhile.
func (f *file) noteReplaced(sites wire.Sites, used []*Blob) {
	short := func(b *Blob) bool { return !f.whole(b, sites) }
	if f.blobs > uint64(len(used)) && !f.knownWhole(sites) && !slices.ContainsFunc(used, short) {
		f.survey = survey{sites: sites, setbacks: f.trouble().setbacks}
	}
}

// checkSurvey keeps the file's survey true of a blob that is new or has changed.
func (f *file) checkSurvey(b *Blob) {
	if f.survey.sites != 0 && !b.Retired() && !f.whole(b, f.survey.sites) {
		f.survey = survey{}
	}
}

// NeedsSurvey reports whether a save would be refused even if the file is whole.
func NeedsSurvey(r kv.Reader, ino uint64, sites wire.Sites) (bool, error) {
	f, _ := reading(r).open(ino)
	return f.blobs > fewBlobs && !f.knownWhole(sites), f.close()
}

// BeginSurvey starts to watch a file for changes that leave it less than whole. If
// Shortfalls then finds none, the caller hands the token to EndSurvey.
func BeginSurvey(tx kv.Txn, ino uint64, sites wire.Sites) (token uint64, err error) {
	f, ok := writing(tx).open(ino)
	if ok {
		f.survey = survey{sites, f.trouble().setbacks, f.nextPlace()}
		f.flush()
	}
	return f.survey.token, f.close()
}

// EndSurvey records that a file is whole, unless it has changed for the worse.
func EndSurvey(tx kv.Txn, ino, token uint64) error {
	f, ok := writing(tx).open(ino)
	if ok && f.survey.token == token {
		f.survey.token = 0
		f.flush()
	}
	return f.close()
}

// Shortfalls returns up to limit of a file's blobs that a save could not build
// on while it must reach the given sites. It may look at all of them.
func Shortfalls(r kv.Reader, ino uint64, sites wire.Sites, limit int) (backlog []QueueEntry, err error) {
	f, _ := reading(r).open(ino)
	if !f.knownWhole(sites) {
		f.eachBlob(func(b *Blob) bool {
			if !f.whole(b, sites) {
				backlog = append(backlog, f.entry(b))
			}
			return len(backlog) < limit
		})
	}
	return backlog, f.close()
}

// AllShortfalls is Shortfalls for a file and all its earlier versions.
func AllShortfalls(r kv.Reader, ino uint64, sites wire.Sites, limit int) ([]QueueEntry, error) {
	backlog, err := Shortfalls(r, ino, sites, limit)
	if err != nil || len(backlog) == limit {
		return backlog, err
	}
	f, _ := reading(r).open(ino)
	f.eachRetired(func(b *Blob) bool {
		if len(b.Copies) > 0 && !f.whole(b, sites) {
			backlog = append(backlog, f.entry(b))
		}
		return len(backlog) < limit
	})
	return backlog, f.close()
}

// Holders returns the stores that may have a part of a file.
func Holders(r kv.Reader, ino uint64) (stores []uint32, err error) {
	f, _ := reading(r).open(ino)
	all := f.holders
	if f.first != nil {
		for _, c := range f.first.Copies {
			all = all.with(c.Store, true)
		}
	}
	return all.members(), f.close()
}

// TroubledStores returns the stores whose copies the queues count, though a save could not.
func TroubledStores(r kv.Reader) ([]uint32, error) {
	k := reading(r)
	return k.trouble().stores.members(), k.close()
}
