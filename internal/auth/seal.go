package auth

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"sync"
	"sync/atomic"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// Seal makes and checks the seals on grants, receipts and handle signatures: HMAC-SHA256,
// cut to sealLength, under the key that metadata servers and stores share. While that key is
// being changed, seals are made with one key and accepted under either; see sealkeys.go.
//
// What is sealed is a purpose, 64-bit numbers whose count is fixed or comes first, and
// last a string, so no two different statements have the same bytes.
type Seal struct {
	keys atomic.Pointer[[]*sync.Pool] // of sealers; the first is for the key in use
}

const sealLength = 16

type purpose byte

const (
	forGrant purpose = iota + 1
	forReceipt
	forSignature
	forSession
	forDependencies
	forLink
	forDigest
	_
	forPass
	forDisguise
	forOpen
	forSnapshot
	forCursor
	forSurvey
)

// sealer keeps its buffers between uses, so that sealing does not allocate.
type sealer struct {
	mac     hash.Hash
	message []byte
	sum     [sha256.Size]byte
}

// NewSeal returns the seal for a key.
func NewSeal(key []byte) *Seal {
	s := &Seal{}
	s.setKeys([][]byte{key})
	return s
}

func (s *Seal) setKeys(keys [][]byte) {
	var pools []*sync.Pool
	for _, key := range keys {
		key = bytes.Clone(key)
		pools = append(pools, &sync.Pool{New: func() any { return &sealer{mac: hmac.New(sha256.New, key)} }})
	}
	s.keys.Store(&pools)
}

// A SealEdition stands for one set of keys. A seal that was accepted is so for as long as the edition is the same.
type SealEdition struct{ keys *[]*sync.Pool }

// Edition returns the present one.
func (s *Seal) Edition() SealEdition { return SealEdition{s.keys.Load()} }

func sumUnder(key *sync.Pool, p purpose, text string, numbers []uint64) [sealLength]byte {
	w := key.Get().(*sealer)
	defer key.Put(w)
	w.message = append(w.message[:0], byte(p))
	for _, n := range numbers {
		w.message = binary.LittleEndian.AppendUint64(w.message, n)
	}
	w.message = append(w.message, text...)
	w.mac.Reset()
	w.mac.Write(w.message)
	return [sealLength]byte(w.mac.Sum(w.sum[:0]))
}

func (s *Seal) sum(p purpose, text string, numbers ...uint64) []byte {
	sum := sumUnder((*s.keys.Load())[0], p, text, numbers)
	return sum[:]
}

// check reports whether seal is a statement's sum under any of the keys.
func (s *Seal) check(seal []byte, p purpose, text string, numbers ...uint64) bool {
	for _, key := range *s.keys.Load() {
		if sum := sumUnder(key, p, text, numbers); hmac.Equal(sum[:], seal) {
			return true
		}
	}
	return false
}

// short is sum, cut to a number.
func (s *Seal) short(p purpose, text string, numbers ...uint64) uint64 {
	sum := sumUnder((*s.keys.Load())[0], p, text, numbers)
	return binary.LittleEndian.Uint64(sum[:])
}

func (s *Seal) checkShort(seal uint64, p purpose, text string, numbers ...uint64) bool {
	for _, key := range *s.keys.Load() {
		if sum := sumUnder(key, p, text, numbers); binary.LittleEndian.Uint64(sum[:]) == seal {
			return true
		}
	}
	return false
}

func bit(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}

func grantNumbers(g *wire.Grant) [8]uint64 {
	return [...]uint64{
		g.GetIno(), g.GetSession(), uint64(g.GetUid()), bit(g.GetRead()),
		bit(g.GetWrite()) | bit(g.GetNeedsPass())<<2 | bit(g.GetSnapshot() != 0)<<3,
		uint64(g.GetExpires()), g.GetClock(), uint64(g.GetDated()),
	}
}

// grantText begins with the grant's snapshot, if its numbers say that it has one.
func grantText(g *wire.Grant) string {
	if g.GetSnapshot() == 0 {
		return g.GetHolder()
	}
	return string(binary.LittleEndian.AppendUint64(nil, g.Snapshot)) + g.Holder
}

// SealGrant sets the grant's seal.
func (s *Seal) SealGrant(g *wire.Grant) {
	numbers := grantNumbers(g)
	g.Seal = s.sum(forGrant, grantText(g), numbers[:]...)
}

// CheckGrant reports whether a server sealed the grant as it stands. Whether it
// has expired, and whose it is, are for the caller to judge.
func (s *Seal) CheckGrant(g *wire.Grant) bool {
	numbers := grantNumbers(g)
	return s.check(g.GetSeal(), forGrant, grantText(g), numbers[:]...)
}

func receiptNumbers(r *wire.Receipt) [7]uint64 {
	return [...]uint64{
		r.GetIno(), r.GetBlob().GetSession(), r.GetBlob().GetNumber(),
		r.GetSize(), uint64(r.GetChecksum()), uint64(r.GetRepeat())<<32 | uint64(r.GetCopy().GetStore()), r.GetCopy().GetSerial(),
	}
}

// SealReceipt sets the receipt's seal. Its digest has a second, which covers the first.
func (s *Seal) SealReceipt(r *wire.Receipt) {
	numbers := receiptNumbers(r)
	r.Seal = s.sum(forReceipt, "", numbers[:]...)
	if len(r.Digest) > 0 {
		r.DigestSeal = s.sum(forDigest, string(r.Seal)+string(r.Digest))
	}
}

// CheckReceipt reports whether a server sealed the receipt as it stands.
func (s *Seal) CheckReceipt(r *wire.Receipt) bool {
	if len(r.GetDigest())+len(r.GetDigestSeal()) > 0 && !s.check(r.DigestSeal, forDigest, string(r.Seal)+string(r.Digest)) {
		return false
	}
	numbers := receiptNumbers(r)
	return s.check(r.GetSeal(), forReceipt, "", numbers[:]...)
}

func passNumbers(ino uint64, blob *wire.BlobID, bounds []uint64) []uint64 {
	return append([]uint64{uint64(len(bounds)), ino, blob.GetSession(), blob.GetNumber()}, bounds...)
}

// Pass returns a pass for some ranges of one of an inode's blobs.
func (s *Seal) Pass(ino uint64, blob *wire.BlobID, bounds []uint64) *wire.Pass {
	return &wire.Pass{Bounds: bounds, Seal: s.sum(forPass, "", passNumbers(ino, blob, bounds)...)}
}

// CheckPass reports whether a server gave a pass, or the receipt in it, for that very blob.
func (s *Seal) CheckPass(pass *wire.Pass, ino uint64, blob *wire.BlobID) bool {
	if r := pass.GetReceipt(); r != nil {
		return r.Ino == ino && r.Blob.EqualVT(blob) && s.CheckReceipt(r)
	}
	return s.check(pass.GetSeal(), forPass, "", passNumbers(ino, blob, pass.GetBounds())...)
}

// Disguise returns a number that changes with a blob's checksum, and tells nothing about the blob's bytes.
func (s *Seal) Disguise(ino uint64, blob *wire.BlobID, checksum uint32) uint32 {
	return uint32(s.short(forDisguise, "", ino, blob.GetSession(), blob.GetNumber(), uint64(checksum)))
}

func linkText(link *wire.ShareLink) string {
	unsealed := link.CloneVT()
	unsealed.Seal = nil
	message, _ := unsealed.MarshalVT() // it has nothing that could fail
	return string(message)
}

// SealLink sets the link's seal.
func (s *Seal) SealLink(link *wire.ShareLink) { link.Seal = s.sum(forLink, linkText(link)) }

// CheckLink reports whether a server sealed the link as it stands.
func (s *Seal) CheckLink(link *wire.ShareLink) bool {
	return s.check(link.GetSeal(), forLink, linkText(link))
}

// Signature returns the proof that holder was shown an inode.
func (s *Seal) Signature(holder string, ino uint64) uint64 { return s.short(forSignature, holder, ino) }

// CheckSignature reports whether Signature gave that proof.
func (s *Seal) CheckSignature(proof uint64, holder string, ino uint64) bool {
	return s.checkShort(proof, forSignature, holder, ino)
}

// SnapshotSignature is Signature for an inode in a snapshot. Neither is good for the other.
func (s *Seal) SnapshotSignature(holder string, ino, snapshot uint64) uint64 {
	return s.short(forSnapshot, holder, ino, snapshot)
}

// CheckSnapshotSignature reports whether SnapshotSignature gave that proof.
func (s *Seal) CheckSnapshotSignature(proof uint64, holder string, ino, snapshot uint64) bool {
	return s.checkShort(proof, forSnapshot, holder, ino, snapshot)
}

// cursorNonce is the length of the nonce with which a sealed cursor begins.
const cursorNonce = 12

func cursorCipher(key *sync.Pool) cipher.AEAD {
	secret := sumUnder(key, forCursor, "", []uint64{0})
	block, _ := aes.NewCipher(secret[:]) // neither fails, given these sizes
	gcm, _ := cipher.NewGCM(block)
	return gcm
}

// SealCursor encrypts the place at which a listing stopped, which may have names that the client must not learn.
// The nonce is a keyed sum of the cursor, since the rules draw no random numbers.
func (s *Seal) SealCursor(cursor []byte) []byte {
	nonce := s.sum(forCursor, string(cursor), 1)[:cursorNonce]
	return cursorCipher((*s.keys.Load())[0]).Seal(bytes.Clone(nonce), nonce, cursor, nil)
}

// OpenCursor is the inverse of SealCursor.
func (s *Seal) OpenCursor(sealed []byte) (cursor []byte, ok bool) {
	if len(sealed) < cursorNonce {
		return nil, false
	}
	for _, key := range *s.keys.Load() {
		if cursor, err := cursorCipher(key).Open(nil, sealed[:cursorNonce], sealed[cursorNonce:], nil); err == nil {
			return cursor, true
		}
	}
	return nil, false
}

// SurveyTags returns the secret numbers that stand for a part of a tree, one for each fact that a survey proves.
func (s *Seal) SurveyTags(part []byte) (tags [3]uint64) {
	for fact := range tags {
		tags[fact] = s.short(forSurvey, string(part), uint64(fact))
	}
	return tags
}

// OpenProof returns the proof that holder has been allowed to open an inode.
func (s *Seal) OpenProof(holder string, ino uint64) uint64 { return s.short(forOpen, holder, ino) }

// CheckOpenProof reports whether OpenProof gave that proof.
func (s *Seal) CheckOpenProof(proof uint64, holder string, ino uint64) bool {
	return s.checkShort(proof, forOpen, holder, ino)
}

// SessionSecret returns the proof that a request comes from the client that opened a session.
// The holder is not enough: several people may have one, as when they share a token.
func (s *Seal) SessionSecret(holder string, session uint64) uint64 {
	return s.short(forSession, holder, session)
}

// CheckSessionSecret reports whether SessionSecret gave that proof.
func (s *Seal) CheckSessionSecret(proof uint64, holder string, session uint64) bool {
	return s.checkShort(proof, forSession, holder, session)
}

func dependencyNumbers(d *wire.Dependencies) []uint64 {
	return append([]uint64{uint64(len(d.GetSubjects())), d.GetAsOf().GetEpoch(), d.GetAsOf().GetSeq()}, d.GetSubjects()...)
}

// Dependencies returns the proof that holder was given an answer which rests on d. Without
// it anyone could watch, and delay, the changes to directories that are not theirs to see.
func (s *Seal) Dependencies(holder string, d *wire.Dependencies) uint64 {
	return s.short(forDependencies, holder, dependencyNumbers(d)...)
}

// CheckDependencies reports whether d has the seal that Dependencies gave.
func (s *Seal) CheckDependencies(holder string, d *wire.Dependencies) bool {
	return s.checkShort(d.GetSeal(), forDependencies, holder, dependencyNumbers(d)...)
}
