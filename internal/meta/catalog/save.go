package catalog

import (
	"slices"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Save makes a file's next generation: the newest, with the edits applied in
// order. It trusts nothing in the request. Unless the catalog itself is damaged,
// a failure writes nothing and leaves c as it was. So does a save that changes
// nothing. Its cost follows the number of edits, and not the size of what they cut.
func Save(tx kv.Txn, env Env, ino, session uint64, c *Contents, uploads []*wire.Upload, edits []*wire.Edit) error {
	if len(uploads) > MaxUploads || len(edits) > MaxEdits {
		return wire.Errorf(wire.TooLarge, "a save may have %d uploads and %d edits", MaxUploads, MaxEdits)
	}
	if len(edits) == 0 {
		return nil
	}
	s := saving{file: writing(tx).openContents(ino, *c), env: env, size: c.Size}
	s.shares = c.Generation == 0
	if kv.IsSpeculative(tx) && c.Generation == 0 && len(uploads) == 1 && env.KeepAs == 0 {
		// The file's marks depend on whether its record comes before a site's absence.
		s.numberedLater, s.excuse = env.Record >= env.Parted, (*onlyUpload)(uploads[0])
	}
	var replaced []byte
	if env.KeepAs != 0 {
		replaced = s.asVersion()
	}
	err := s.prepare(session, uploads, edits)
	switch {
	case s.err != nil:
		return s.err
	case err != nil:
		return err
	// An empty file that replaces another still needs a generation above that one's.
	case len(s.uses) == 0 && s.size == c.Size && (c.Generation > 0 || env.LeastGeneration == 0):
		return nil
	}
	next := Contents{Size: s.size, Stored: s.root.summary().stored, Generation: max(c.Generation+1, env.LeastGeneration)}
	if err := s.checkSafety(next.Stored); err != nil {
		return err
	}
	if s.split {
		s.askForReview()
	}
	if env.KeepAs != 0 {
		s.keep(env.KeepAs, 0, replaced)
	}
	s.lodges = s.lodges || c.Generation == 0 && s.mayLodge()
	s.commit(uploads)
	if env.FirstSummary != nil && c.Generation == 0 {
		*env.FirstSummary = s.summary(env)
	}
	if err := s.finish(); err != nil {
		return err
	}
	*c = next
	return nil
}

// Confirm fails with NeedsRepair unless a file's newest generation is where the mode
// requires, as a save that built on all of it would.
func Confirm(r kv.Reader, env Env, ino uint64, c Contents) error {
	s := saving{file: reading(r).openContents(ino, c), env: env}
	return s.checkSafety(c.Stored)
}

// saving is a save in progress. Nothing is written until it has passed every check.
type saving struct {
	*file
	env     Env
	size    uint64
	fresh   []*Blob        // one for each upload
	digests [][]byte       // likewise; nil unless it is on stores
	named   map[BlobID]int // their indexes, if there are several

	fingerprinted int // extents
}

func (s *saving) prepare(session uint64, uploads []*wire.Upload, edits []*wire.Edit) error {
	inline := 0
	if len(uploads) > 1 {
		s.named = make(map[BlobID]int, len(uploads))
	}
	for i, u := range uploads {
		b, digest, err := s.admit(session, u)
		if err != nil {
			return err
		}
		if s.isFresh(b.ID) || s.anyBlob(b.ID) != nil {
			return wire.Errorf(wire.Invalid, "upload %v is committed twice", b.ID)
		}
		inline += len(u.Inline)
		if inline > MaxInlineTotal {
			return wire.Errorf(wire.TooLarge, "a save may have %d bytes inline", MaxInlineTotal)
		}
		s.fresh, s.digests = append(s.fresh, b), append(s.digests, digest)
		if s.named != nil {
			s.named[b.ID] = i
		}
	}
	for _, e := range edits {
		if err := s.apply(e); err != nil {
			return err
		}
		// What has been read will be written again, with what the edits add.
		if s.pageBytes+len(edits)*editBytes > maxRewrite {
			return wire.Errorf(wire.TooLarge, "the edits are scattered over too much of inode %d; save fewer at once", s.ino)
		}
	}
	return nil
}

func (s *saving) isFresh(id BlobID) bool {
	_, ok := s.named[id]
	return ok || len(s.fresh) == 1 && s.fresh[0].ID == id
}

// admit checks an upload, and returns it with the copies that can be committed.
func (s *saving) admit(session uint64, u *wire.Upload) (_ *Blob, digest []byte, _ error) {
	b := &Blob{BlobName: BlobName{s.ino, IDOf(u.GetId())}, Size: u.GetSize(), Checksum: u.GetChecksum()}
	switch {
	case u.GetId() == nil || len(u.Receipts) > maxReceipts:
		return nil, nil, wire.Errorf(wire.Invalid, "an upload has no name, or too many receipts")
	case b.ID.Session != session:
		return nil, nil, wire.Errorf(wire.Unauthorized, "upload %v is not of session %d", b.ID, session)
	case b.Size > wire.MaxBlob || len(u.Inline) > MaxInline:
		return nil, nil, wire.Errorf(wire.TooLarge, "upload %v has %d bytes", b.ID, max(b.Size, uint64(len(u.Inline))))
	case len(u.Inline) > 0:
		if uint64(len(u.Inline)) != b.Size || wire.Checksum(0, u.Inline) != b.Checksum {
			return nil, nil, wire.Errorf(wire.Invalid, "the bytes of upload %v do not match its size and checksum", b.ID)
		}
		if s.env.NoInline || !s.numberedLater && s.totals().inline+b.Size > MaxInlineBytes {
			return nil, nil, noRoomInline(b)
		}
		b.Inline = s.env.Sites
		return b, nil, nil
	}
	b.Copies = slices.Grow(b.Copies, len(u.Receipts))
	for _, r := range u.Receipts {
		if r.GetCopy() == nil || !s.env.Seal.CheckReceipt(r) || !b.matches(r) {
			return nil, nil, wire.Errorf(wire.Unauthorized, "a receipt is forged, or is not for upload %v to inode %d", b.ID, s.ino)
		}
		switch store := s.store(r.Copy.Store); {
		case len(r.Digest) == 0 && store != nil && wire.GivesDigests(store.boot):
			continue // it was stripped, or is from before the store's upgrade
		case len(digest) == 0:
			digest = r.Digest
		case wire.IsTreeDigest(digest) != wire.IsTreeDigest(r.Digest):
			continue // nothing shows that it has the same bytes
		case len(r.Digest) > 0 && !slices.Equal(digest, r.Digest):
			return nil, nil, wire.Errorf(wire.Invalid, "the copies of upload %v have different bytes", b.ID)
		}
		// A copy at a site that has been dropped is of no use without this record, and
		// would keep the file from being counted as single-site. An inventory finds it.
		if c, ok := s.committable(r); ok && s.env.Sites.Has(c.Site) && !b.soundOn(c.Store) {
			b.Copies = append(b.Copies, c)
		}
	}
	return b, digest, nil
}

func noRoomInline(b *Blob) error {
	return wire.Errorf(wire.NeedsCopy, "there is no room for upload %v to go inline in the journal", b.ID)
}

func (b *Blob) matches(r *wire.Receipt) bool {
	return r.Ino == b.Ino && IDOf(r.Blob) == b.ID && r.Size == b.Size && r.Checksum == b.Checksum
}

func (s *saving) apply(e *wire.Edit) error {
	offset, length := e.GetOffset(), e.GetLength()
	switch e.GetKind() {
	case wire.Edit_APPEND:
		offset = s.size
	case wire.Edit_TRUNCATE, wire.Edit_EXTEND:
		length = 0
	}
	if offset > MaxFileSize || length > MaxFileSize-offset {
		return wire.Errorf(wire.TooLarge, "an edit goes past the largest offset")
	}
	end := offset + length

	switch e.GetKind() {
	case wire.Edit_WRITE, wire.Edit_APPEND:
		if uint64(e.GetUpload()) >= uint64(len(s.fresh)) {
			return wire.Errorf(wire.Invalid, "an edit names upload %d of %d", e.GetUpload(), len(s.fresh))
		}
		b := s.fresh[e.GetUpload()]
		if e.GetBlobOffset() > b.Size || length > b.Size-e.GetBlobOffset() {
			return wire.Errorf(wire.Invalid, "an edit goes past the end of upload %v", b.ID)
		}
		if err := s.checkOver(e.Over, offset, end); err != nil {
			return err
		}
		if length > 0 {
			s.splice(offset, end, Extent{offset, length, b.ID, e.BlobOffset})
			s.size = max(s.size, end)
		}
	case wire.Edit_TRUNCATE:
		if offset < s.size {
			s.splice(offset, s.size)
		}
		s.size = offset
	case wire.Edit_ZERO:
		end = min(end, s.size)
		if offset < end {
			s.splice(offset, end)
		}
	case wire.Edit_EXTEND:
		s.size = max(s.size, offset)
	default:
		return wire.Errorf(wire.Invalid, "unknown kind of edit %d", e.GetKind())
	}
	return nil
}

// checkOver holds a write to its condition, if it has one.
func (s *saving) checkOver(want *uint64, lo, hi uint64) error {
	if want == nil {
		return nil
	}
	var sum wire.Fingerprint
	s.eachExtent(lo, func(e Extent) bool {
		if e.Offset >= hi {
			return false
		}
		e = e.within(lo, hi)
		sum.Add(e.Offset, e.Length, e.Blob.Session, e.Blob.Number, e.BlobOffset)
		s.fingerprinted++
		return s.fingerprinted <= wire.MaxFingerprinted
	})
	if hi > s.size || s.fingerprinted > wire.MaxFingerprinted || sum != wire.Fingerprint(*want) {
		return wire.Errorf(wire.Changed, "bytes %d to %d are not those that the write was merged with", lo, hi)
	}
	return nil
}

// checkSafety makes sure that the whole new generation, which has the given
// number of bytes in extents, is where the mode requires.
func (s *saving) checkSafety(stored uint64) error {
	blobs := s.blobs
	for _, b := range s.fresh {
		b.live = s.liveAfter(b)
		if b.live == 0 {
			continue
		}
		if b.Inline == 0 && !s.covers(b, s.env.Sites, anyCopy) {
			return wire.Errorf(wire.NeedsCopy, "upload %v has %d valid copies, which do not cover sites %02b",
				b.ID, len(b.Copies), s.env.Sites)
		}
		stored -= b.live
		blobs++
	}
	if stored == 0 {
		blobs -= s.blobs
	}
	if blobs > maxBlobs && blobs > s.blobs {
		return wire.Errorf(wire.TooLarge, "inode %d is in too many pieces", s.ino)
	}
	if stored > 0 && !s.baseIsWhole() && s.err == nil {
		return wire.Errorf(wire.NeedsRepair, "inode %d is short of a copy", s.ino)
	}
	return s.err
}

// baseIsWhole reports whether what survives of the old generation is known to be safe.
func (s *saving) baseIsWhole() bool {
	if s.knownWhole(s.env.Sites) {
		return true
	}
	if s.blobs > fewBlobs {
		return s.env.Sites == wire.BothSites && !s.mayUse(s.trouble().stores) && s.dropsAllThatIsShort()
	}
	whole := true
	s.eachBlob(func(b *Blob) bool {
		whole = s.liveAfter(b) == 0 || s.whole(b, s.env.Sites)
		return whole
	})
	return whole
}

// dropsAllThatIsShort reports whether the save ends every blob that is not at both sites.
func (s *saving) dropsAllThatIsShort() bool {
	short := s.short.single
	for _, u := range s.uses[:min(len(s.uses), batch)] {
		if b := s.blob(u.id); b != nil && s.liveAfter(b) == 0 {
			short -= b.condition().short.single
		}
	}
	return short == 0
}

func (f *file) beginGeneration(env Env) {
	record := env.Record
	if !f.numberedLater {
		record = kv.Record(f.tx, record)
	}
	f.version = max(f.version+1, record)
	f.savedAt = env.Sites
	if env.Sites != wire.BothSites {
		f.counters().behind |= wire.BothSites &^ env.Sites
	}
}

func (s *saving) commit(uploads []*wire.Upload) {
	first := s.version == 0
	s.beginGeneration(s.env)
	s.releaseOrDefer(slices.DeleteFunc(s.uses, func(u use) bool { return s.isFresh(u.id) }))
	old := s.root.summary().stored // less the fresh bytes, below
	for i, b := range s.fresh {
		old -= b.live
		if b.live > 0 {
			if !first { // most files have no other generation, and are spared the bytes
				b.born = s.version
			}
			if b.Inline != 0 {
				s.noteAbsence(s.env)
			}
			s.add(b, uploads[i].Inline)
			if digest := s.digests[i]; len(digest) > 0 {
				s.putPedigree(b, pedigree{digest: string(digest)})
			}
			if b.mostlyDead() {
				s.askForReview()
			}
		}
	}
	if old == 0 && !first {
		s.noteReplaced(s.env.Sites, slices.DeleteFunc(slices.Clone(s.fresh), func(b *Blob) bool { return b.live == 0 }))
	}
	if s.churn >= reviewAfter {
		s.askForReview()
	}
	s.flush()
}

// finish is close for a save.
//
// A save that is run ahead of its turn knows neither its record nor the next place in a queue. As a rule it
// must be run again if it has guessed wrong. But a file's first save, if it has one upload, puts those
// numbers only in the head and in one entry of a queue, so a kv.Difference can put them right.
func (s *saving) finish() error {
	if !s.numberedLater || s.err != nil {
		return s.close()
	}
	if s.sumsKnown { // it has needed other places too
		return errInTurn
	}
	if s.sums == nil && s.fresh[0].Need() == Nothing {
		r := &renumbering{ino: s.ino, guess: s.env.Record}
		kv.Foresee(s.tx, r)
		err := kv.Add(s.tx, r.run)
		r.drafted = s.putHead(s.tx)
		return err
	}
	mayLodge := s.lodges
	var drafted []byte // the head, once the Difference has had its first run
	err := kv.Add(s.tx, func(tx kv.Txn) error {
		if err := s.number(tx); err != nil || drafted == nil {
			return err
		}
		// Its new numbers may change its length, and so where it belongs.
		_, head, lodged := reading(tx).storedHead(s.ino)
		if !slices.Equal(head, drafted) || lodged != (len(s.putHead(tx)) <= maxLodged && mayLodge) {
			return errInTurn
		}
		return nil
	})
	drafted = s.putHead(s.tx)
	return err
}

// A renumbering is that Difference for a head which lacks only its version. It works
// on the bytes, since all that the save has decoded is in another processor's cache.
type renumbering struct {
	ino, guess uint64
	drafted    []byte // the head, once the Difference has had its first run
}

func (r *renumbering) run(tx kv.Txn) error {
	version := kv.Record(tx, r.guess)
	if r.drafted == nil {
		return nil
	}
	key, head, lodges := reading(tx).storedHead(r.ino)
	next := headWithVersion(r.drafted, version)
	switch {
	case !slices.Equal(head, r.drafted), len(next) <= maxLodged != (len(head) <= maxLodged):
		return errInTurn
	case lodges:
		kv.PutHead(tx, key, next)
	default:
		tx.Put(key, next)
	}
	return nil
}

// An onlyUpload is that of a file's first save. It is the kv.Excuse for the rows of its stores, which are written
// all the time under load: as free space falls, and as the comparison of new copies moves on, a grace period behind the saves.
type onlyUpload wire.Upload

// Holds implements kv.Excuse.
func (u *onlyUpload) Holds(found any, present kv.Reader) bool {
	was := found.(*Store)
	now := reading(present).loadStore(was.ID)
	if now == nil || now.InDoubt() != was.InDoubt() {
		return false
	}
	for _, r := range u.Receipts {
		if c := r.GetCopy(); c.GetStore() == was.ID && c.GetSerial() > now.Compared != (c.GetSerial() > was.Compared) {
			return false
		}
	}
	now.Compared, now.revision, now.Room, now.machine = was.Compared, was.revision, was.Room, was.machine
	now.SlowWrites, now.SlowReads = was.SlowWrites, was.SlowReads
	return *now == *was
}

// errInTurn reaches no client, since a change that fails ahead of its turn is run again.
var errInTurn = wire.Errorf(wire.Internal, "the save cannot be run ahead of its turn")

// number gives a first save its version, and its place in a queue if it needs one, and adds it to the totals.
func (s *saving) number(tx kv.Txn) error {
	s.version = kv.Record(tx, s.env.Record)
	k, b := writing(tx), s.fresh[0]
	if b.Inline != 0 && k.totals().inline+b.Size > MaxInlineBytes {
		return noRoomInline(b)
	}
	if s.sums != nil {
		k.totals().add(s.sums)
	}
	if need := b.Need(); b.live > 0 && need != Nothing {
		k.enqueue(b, need)
	}
	return k.close()
}
