package auth

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"sync"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// Seal makes and checks the seals on grants, receipts and handle signatures: HMAC-SHA256,
// cut to sealLength, under the key that metadata servers and stores share.
//
// What is sealed is a purpose, 64-bit numbers whose count is fixed or comes first, and
// last a string, so no two different statements have the same bytes.
type Seal struct{ sealers sync.Pool }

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
	forHidden
)

// sealer keeps its buffers between uses, so that sealing does not allocate.
type sealer struct {
	mac     hash.Hash
	message []byte
	sum     [sha256.Size]byte
}

// NewSeal returns the seal for a key.
func NewSeal(key []byte) *Seal {
	key = bytes.Clone(key)
	s := &Seal{}
	s.sealers.New = func() any { return &sealer{mac: hmac.New(sha256.New, key)} }
	return s
}

func (s *Seal) sum(p purpose, holder string, numbers ...uint64) [sealLength]byte {
	w := s.sealers.Get().(*sealer)
	defer s.sealers.Put(w)
	w.message = append(w.message[:0], byte(p))
	for _, n := range numbers {
		w.message = binary.LittleEndian.AppendUint64(w.message, n)
	}
	w.message = append(w.message, holder...)
	w.mac.Reset()
	w.mac.Write(w.message)
	return [sealLength]byte(w.mac.Sum(w.sum[:0]))
}

func bit(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}

func (s *Seal) grantSum(g *wire.Grant) [sealLength]byte {
	return s.sum(forGrant, g.GetHolder(), g.GetIno(), g.GetSession(), uint64(g.GetUid()),
		bit(g.GetRead()), bit(g.GetWrite())|bit(g.GetVersioned())<<1, uint64(g.GetExpires()), g.GetClock(), uint64(g.GetDated()))
}

func (s *Seal) receiptSum(r *wire.Receipt) [sealLength]byte {
	return s.sum(forReceipt, "", r.GetIno(), r.GetBlob().GetSession(), r.GetBlob().GetNumber(),
		r.GetSize(), uint64(r.GetChecksum()), uint64(r.GetCopy().GetStore()), r.GetCopy().GetSerial())
}

// SealGrant sets the grant's seal.
func (s *Seal) SealGrant(g *wire.Grant) {
	g.MarkHiding()
	sum := s.grantSum(g)
	g.Seal = sum[:]
	if len(g.Hidden) > 0 {
		sum := s.hiddenSum(g)
		g.HiddenSeal = sum[:]
	}
}

// hiddenSum ties what is hidden to the rest of its grant, through the seal on that.
func (s *Seal) hiddenSum(g *wire.Grant) [sealLength]byte {
	return s.sum(forHidden, string(g.Seal)+string(g.Hidden))
}

// CheckGrant reports whether a server sealed the grant as it stands. Whether it
// has expired, and whose it is, are for the caller to judge.
func (s *Seal) CheckGrant(g *wire.Grant) bool {
	if g.MarkedHiding() || len(g.GetHidden())+len(g.GetHiddenSeal()) > 0 {
		if sum := s.hiddenSum(g); !hmac.Equal(sum[:], g.HiddenSeal) {
			return false
		}
	}
	sum := s.grantSum(g)
	return hmac.Equal(sum[:], g.GetSeal())
}

// SealReceipt sets the receipt's seal.
func (s *Seal) SealReceipt(r *wire.Receipt) {
	sum := s.receiptSum(r)
	r.Seal = sum[:]
	if len(r.Digest) > 0 {
		sum := s.digestSum(r)
		r.DigestSeal = sum[:]
	}
}

// digestSum ties a digest to the rest of its receipt, through the seal on that.
func (s *Seal) digestSum(r *wire.Receipt) [sealLength]byte {
	return s.sum(forDigest, string(r.Seal)+string(r.Digest))
}

// CheckReceipt reports whether a server sealed the receipt as it stands.
func (s *Seal) CheckReceipt(r *wire.Receipt) bool {
	if len(r.GetDigest())+len(r.GetDigestSeal()) > 0 {
		if sum := s.digestSum(r); !hmac.Equal(sum[:], r.DigestSeal) {
			return false
		}
	}
	sum := s.receiptSum(r)
	return hmac.Equal(sum[:], r.GetSeal())
}

func (s *Seal) linkSum(link *wire.ShareLink) [sealLength]byte {
	unsealed := link.CloneVT()
	unsealed.Seal = nil
	message, _ := unsealed.MarshalVT() // it has nothing that could fail
	return s.sum(forLink, string(message))
}

// SealLink sets the link's seal.
func (s *Seal) SealLink(link *wire.ShareLink) {
	sum := s.linkSum(link)
	link.Seal = sum[:]
}

// CheckLink reports whether a server sealed the link as it stands.
func (s *Seal) CheckLink(link *wire.ShareLink) bool {
	sum := s.linkSum(link)
	return hmac.Equal(sum[:], link.GetSeal())
}

// Signature returns the proof that holder was shown an inode.
func (s *Seal) Signature(holder string, ino uint64) uint64 {
	sum := s.sum(forSignature, holder, ino)
	return binary.LittleEndian.Uint64(sum[:])
}

// SessionSecret returns the proof that a request comes from the client that opened a session.
// The holder is not enough: several people may have one, as when they share a token.
func (s *Seal) SessionSecret(holder string, session uint64) uint64 {
	sum := s.sum(forSession, holder, session)
	return binary.LittleEndian.Uint64(sum[:])
}

// Dependencies returns the proof that holder was given an answer which rests on d. Without
// it anyone could watch, and delay, the changes to directories that are not theirs to see.
func (s *Seal) Dependencies(holder string, d *wire.Dependencies) uint64 {
	head := []uint64{uint64(len(d.GetSubjects())), d.GetAsOf().GetEpoch(), d.GetAsOf().GetSeq()}
	sum := s.sum(forDependencies, holder, append(head, d.GetSubjects()...)...)
	return binary.LittleEndian.Uint64(sum[:])
}
