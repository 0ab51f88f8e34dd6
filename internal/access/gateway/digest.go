package gateway

import (
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/hex"
	"hash"
	"hash/adler32"
	"hash/crc32"
	"io"
	"net/http"
	"strconv"
	"strings"
)

// Checksums come in two dialects: RFC 3230's Digest, which the grids' transfer
// tools speak, and RFC 9530's Repr-Digest, which replaces it.

var algorithms = map[string]func() hash.Hash{
	"adler32": func() hash.Hash { return adler32.New() },
	"adler":   func() hash.Hash { return adler32.New() },
	"crc32c":  func() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) },
	"md5":     md5.New,
	"sha":     sha1.New,
	"sha-256": sha256.New,
	"sha-512": sha512.New,
}

// A digest is one checksum, as it is written in one header.
type digest struct {
	header, algorithm string
	hash              hash.Hash
}

func (d digest) value() string {
	sum := d.hash.Sum(nil)
	switch {
	case d.header == "Repr-Digest" || d.header == "Content-Digest":
		return ":" + base64.StdEncoding.EncodeToString(sum) + ":"
	case len(sum) == 4:
		return hex.EncodeToString(sum)
	}
	return base64.StdEncoding.EncodeToString(sum)
}

func (d digest) matches(claimed string) bool {
	if d.header == "Digest" && d.hash.Size() == 4 { // in hexadecimal, perhaps without leading zeros
		return strings.EqualFold(strings.TrimLeft(claimed, "0"), strings.TrimLeft(d.value(), "0"))
	}
	return claimed == d.value()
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
			if algorithms[algorithm] != nil && weight > 0 && (weight > bestWeight || weight == bestWeight && algorithm > best) {
				best, bestWeight = algorithm, weight
			}
		}
		if best != "" {
			digests = append(digests, digest{header, best, algorithms[best]()})
		}
	}
	return digests
}

func summing(r io.Reader, digests []digest) io.Reader {
	for _, d := range digests {
		r = io.TeeReader(r, d.hash)
	}
	return r
}

func (w *response) report(digests []digest) {
	for _, d := range digests {
		w.Header().Set(d.header, d.algorithm+"="+d.value())
	}
}

// verified returns a body that ends in an error, and so is not saved, unless it has
// the checksums that its sender claims. A claim that cannot be checked is refused.
func verified(h http.Header, body io.Reader) (io.Reader, error) {
	if claimed := h.Get("Content-MD5"); claimed != "" {
		body = &verifier{body, digest{"Content-MD5", "md5", md5.New()}, claimed}
	}
	for _, header := range []string{"Digest", "Repr-Digest", "Content-Digest"} {
		claims, known := members(h, header), 0
		for algorithm, claimed := range claims {
			if newHash := algorithms[algorithm]; newHash != nil {
				body = &verifier{body, digest{header, algorithm, newHash()}, claimed}
				known++
			}
		}
		if len(claims) > 0 && known == 0 {
			return nil, refuse(http.StatusBadRequest, header+" needs one of adler32, crc32c, md5, sha, sha-256 and sha-512")
		}
	}
	return body, nil
}

type verifier struct {
	body io.Reader
	digest
	claimed string
}

func (v *verifier) Read(p []byte) (int, error) {
	n, err := v.body.Read(p)
	v.hash.Write(p[:n])
	if err == io.EOF && !v.matches(v.claimed) {
		err = refuse(http.StatusBadRequest, "nothing was saved: the body's "+v.algorithm+" is "+v.value()+", not as in "+v.header)
	}
	return n, err
}
