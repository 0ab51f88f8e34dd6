package gateway

import (
	"cmp"
	"encoding/base64"
	"encoding/hex"
	"hash"
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/twinfs/twinfs/client"
)

// Checksums come in two dialects: RFC 3230's Digest, which the grids' transfer
// tools speak, and RFC 9530's Repr-Digest, which replaces it.

// ownCloudChecksum is what rclone sends with a PUT, as in "SHA1:" and then hexadecimal.
const ownCloudChecksum = "OC-Checksum"

var algorithms = map[string]client.Algorithm{
	"adler32": client.Adler32, "adler": client.Adler32, "crc32c": client.CRC32C,
	"md5": client.MD5, "sha": client.SHA1, "sha-256": client.SHA256, "sha-512": client.SHA512,
}

// A digest is one checksum, as it is written in one header.
type digest struct{ header, name string }

func (d digest) algorithm() client.Algorithm { return algorithms[d.name] }

func (d digest) format(sum []byte) string {
	switch {
	case d.header == "Repr-Digest" || d.header == "Content-Digest":
		return ":" + base64.StdEncoding.EncodeToString(sum) + ":"
	case len(sum) == 4, d.header == ownCloudChecksum:
		return hex.EncodeToString(sum)
	}
	return base64.StdEncoding.EncodeToString(sum)
}

// set puts the digest in a header, unless it is not known.
func (d digest) set(h http.Header, sum []byte) {
	if sum != nil {
		h.Set(d.header, d.name+"="+d.format(sum))
	}
}

// A claim is what somebody says that a digest is.
type claim struct {
	digest
	value string
}

func (c claim) matches(sum []byte) bool {
	if c.header == "Digest" && len(sum) == 4 || c.header == ownCloudChecksum { // in hexadecimal, perhaps without leading zeros
		return strings.EqualFold(strings.TrimLeft(c.value, "0"), strings.TrimLeft(c.format(sum), "0"))
	}
	return c.value == c.format(sum)
}

// members splits a header into its algorithms, each with whatever follows it.
func members(h http.Header, name string) map[string]string {
	found := map[string]string{}
	for member := range strings.SplitSeq(strings.Join(h.Values(name), ","), ",") {
		member = strings.ReplaceAll(member, " ", "")
		algorithm, rest, _ := strings.Cut(strings.Replace(member, ";q=", "=", 1), "=")
		if algorithm != "" {
			found[strings.ToLower(algorithm)] = rest
		}
	}
	return found
}

// wanted returns, for each dialect that a request uses, the digest that it likes best.
func wanted(h http.Header) (digests []digest) {
	for _, header := range []string{"Digest", "Repr-Digest"} {
		best, bestWeight := "", 0.0
		for algorithm, rest := range members(h, "Want-"+header) {
			weight, err := strconv.ParseFloat(rest, 64)
			if err != nil {
				weight = 1
			}
			if algorithms[algorithm] != 0 && weight > 0 && (weight > bestWeight || weight == bestWeight && algorithm > best) {
				best, bestWeight = algorithm, weight
			}
		}
		if best != "" {
			digests = append(digests, digest{header, best})
		}
	}
	return digests
}

// claimsIn returns the digests that headers give for a body. It fails if one header has none that can be checked,
// but still returns the others.
func claimsIn(h http.Header) (claims []claim, err error) {
	if value := h.Get("Content-MD5"); value != "" {
		claims = append(claims, claim{digest{"Content-MD5", "md5"}, value})
	}
	for given := range strings.FieldsSeq(h.Get(ownCloudChecksum)) {
		name, value, _ := strings.Cut(strings.ToLower(given), ":")
		if name = strings.NewReplacer("sha1", "sha", "sha256", "sha-256").Replace(name); algorithms[name] == 0 {
			err = refuse(http.StatusBadRequest, ownCloudChecksum+" needs one of ADLER32, MD5, SHA1 and SHA256")
			continue
		}
		claims = append(claims, claim{digest{ownCloudChecksum, name}, value})
	}
	for _, header := range []string{"Digest", "Repr-Digest", "Content-Digest"} {
		given, before := members(h, header), len(claims)
		for name, value := range given {
			if algorithms[name] != 0 {
				claims = append(claims, claim{digest{header, name}, value})
			}
		}
		if len(given) > 0 && len(claims) == before {
			err = refuse(http.StatusBadRequest, header+" needs one of adler32, crc32c, md5, sha, sha-256 and sha-512")
		}
	}
	return claims, err
}

// verified returns a body that ends in an error, and so is not saved, unless the claims are true of it.
func verified(body io.Reader, claims []claim) io.Reader {
	for _, c := range claims {
		body = &verifier{body, c, c.algorithm().New()}
	}
	return body
}

type verifier struct {
	body io.Reader
	claim
	hash hash.Hash
}

func (v *verifier) Read(p []byte) (int, error) {
	n, err := v.body.Read(p)
	v.hash.Write(p[:n])
	if err == io.EOF {
		err = cmp.Or(v.check(v.hash.Sum(nil)), err)
	}
	return n, err
}

func (c claim) check(sum []byte) error {
	if c.matches(sum) {
		return nil
	}
	return refuse(http.StatusBadRequest, "nothing was saved: the body's "+c.name+" is "+c.format(sum)+", not as in "+c.header)
}

// withTrailers is verified, for the digests that follow a body. net/http has put their names in trailer, and adds
// their values at the end. Until then their algorithms are unknown, so it works out all.
func withTrailers(body io.Reader, trailer *http.Header) io.Reader {
	v := &lateVerifier{body: body, trailer: trailer, hashes: map[client.Algorithm]hash.Hash{}}
	if len(*trailer) > 0 {
		for _, a := range algorithms {
			v.hashes[a] = a.New()
		}
	}
	return v
}

type lateVerifier struct {
	body    io.Reader
	trailer *http.Header
	hashes  map[client.Algorithm]hash.Hash
}

func (v *lateVerifier) Read(p []byte) (int, error) {
	n, err := v.body.Read(p)
	for _, h := range v.hashes {
		h.Write(p[:n])
	}
	if err == io.EOF {
		err = cmp.Or(v.check(), err)
	}
	return n, err
}

func (v *lateVerifier) check() error {
	claims, err := claimsIn(*v.trailer)
	for _, c := range claims {
		if len(v.hashes) == 0 {
			return refuse(http.StatusBadRequest, "nothing was saved: announce "+c.header+" in the header Trailer")
		}
		err = cmp.Or(err, c.check(v.hashes[c.algorithm()].Sum(nil)))
	}
	return err
}

// toKeep returns the digests that are saved with an upload: those that its sender has shown an
// interest in, and Adler-32, which is cheap and which the grids' tools ask for after every transfer.
func toKeep(wanted []digest, claims []claim) []client.Algorithm {
	keep := []client.Algorithm{client.Adler32}
	for _, d := range wanted {
		keep = append(keep, d.algorithm())
	}
	for _, c := range claims {
		keep = append(keep, c.algorithm())
	}
	return keep
}

// Holes cost their owner nothing, and reading them waits for nothing. So these bound what
// one user's digests can take of a processor for them.
const (
	holeRate = 64 << 20 // bytes a second
	maxHoles = 4 << 30  // in one file
)

// sum returns a file's digest, or nil if it has too many holes. Both RFCs let a server leave one out.
func (x *exchange) sum(f *client.File, info *client.Info, a client.Algorithm) ([]byte, error) {
	holes := info.Size() - info.Stored()
	if known := info.Digest(a); known != nil || holes > maxHoles {
		return known, nil
	}
	for ; holes > 0; holes -= holeRate {
		if err := x.account.holes.WaitN(x.ctx, int(min(holes, holeRate))); err != nil {
			return nil, err
		}
	}
	digestBytes.Add(float64(info.Size()))
	return f.Digest(a)
}
