package client

import (
	"bytes"
	"context"
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"hash"
	"hash/adler32"
	"hash/crc32"
	"io"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// An Algorithm is a way to make a digest of a file's contents.
//
// The grid keeps a digest with its generation, for all who may read the file. It takes only a
// gateway's or an administrator's word for one, so that no user can plant a false one.
type Algorithm int

// The algorithms.
const (
	Adler32 = Algorithm(wire.Digest_ADLER32)
	CRC32C  = Algorithm(wire.Digest_CRC32C)
	MD5     = Algorithm(wire.Digest_MD5)
	SHA1    = Algorithm(wire.Digest_SHA1)
	SHA256  = Algorithm(wire.Digest_SHA256)
	SHA512  = Algorithm(wire.Digest_SHA512)
)

// New returns a hash, or nil if the digest cannot be worked out from the contents.
func (a Algorithm) New() hash.Hash {
	switch a {
	case Adler32:
		return adler32.New()
	case CRC32C:
		return crc32.New(crc32.MakeTable(crc32.Castagnoli))
	case MD5:
		return md5.New()
	case SHA1:
		return sha1.New()
	case SHA256:
		return sha256.New()
	case SHA512:
		return sha512.New()
	}
	return nil
}

// Digest returns the generation's digest, or nil if the grid keeps none by that algorithm
// or the caller may not read the file. Listings have them too.
func (i *Info) Digest(a Algorithm) []byte {
	for _, d := range i.attr.GetDigests() {
		if Algorithm(d.Algorithm) == a && !i.attr.Unsaved {
			return bytes.Clone(d.Sum)
		}
	}
	return nil
}

// A summer works out several digests of what is written to it.
type summer map[Algorithm]hash.Hash

func newSummer(algorithms []Algorithm) (summer, error) {
	s := summer{}
	for _, a := range algorithms {
		if s[a] = a.New(); s[a] == nil {
			return nil, wire.Errorf(wire.Invalid, "digest %v cannot be worked out from the contents", wire.Digest_Algorithm(a))
		}
	}
	return s, nil
}

func (s summer) Write(p []byte) (int, error) {
	for _, h := range s {
		h.Write(p)
	}
	return len(p), nil
}

func (s summer) digests() (all []*wire.Digest) {
	for a, h := range s {
		all = append(all, &wire.Digest{Algorithm: wire.Digest_Algorithm(a), Sum: h.Sum(nil)})
	}
	return all
}

// keepLimit is how long an answer waits for its digest to be recorded, which a site that is cut off cannot do.
const keepLimit = 2 * time.Second

// Digest returns the digest of what the file is reading. Unless the grid keeps it already,
// the whole file is read, and the grid is told the result if it would take the client's word.
func (f *File) Digest(a Algorithm) (sum []byte, err error) {
	info, err := f.Stat()
	if err != nil {
		return nil, err
	}
	if sum := info.Digest(a); sum != nil {
		return sum, nil
	}
	s, err := newSummer([]Algorithm{a})
	if err != nil {
		return nil, err
	}
	if _, err := io.CopyBuffer(s, io.NewSectionReader(f, 0, info.Size()), make([]byte, 256<<10)); err != nil {
		return nil, err
	}
	sum = s[a].Sum(nil)
	// A file that is open for writing may have read its own writes, and any may have become stale.
	if after, err := f.Stat(); err == nil && !after.Stale() && !f.flags.Write && f.dir.client.recordsDigests {
		ctx, cancel := context.WithTimeout(f.ctx, keepLimit)
		defer cancel()
		_ = f.dir.client.keepDigest(ctx, info, a, sum) // the next to ask works it out again
	}
	return sum, nil
}

// KeepDigest records a digest of the generation that [Entry.Info] describes. It fails with
// ErrChanged if the file has changed since, and with syscall.EPERM for an ordinary user.
func (e *Entry) KeepDigest(ctx context.Context, a Algorithm, sum []byte) (err error) {
	defer e.describe(ctx, &err, "digest")
	return e.at.client.keepDigest(ctx, e.info, a, sum)
}

func (c *Client) keepDigest(ctx context.Context, of *Info, a Algorithm, sum []byte) error {
	if of.stale {
		return ErrChanged // as a stale Version matches nothing
	}
	keep := &wire.KeepDigests{
		Generation: of.attr.GetGeneration(), Ctime: of.attr.GetCtime(),
		Digests: []*wire.Digest{{Algorithm: wire.Digest_Algorithm(a), Sum: bytes.Clone(sum)}},
	}
	_, err := c.do(ctx, &wire.Request{Op: &wire.Request_SetAttr{SetAttr: &wire.SetAttr{File: of.attr.Ref(), Keep: keep}}})
	return err
}
