package s3

import (
	"cmp"
	"crypto/md5"
	"fmt"
	"hash"
	"io"
	"math"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/s3api/middlewares"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"

	"github.com/twinfs/twinfs/internal/access/gateway"
)

// A body is the contents of an object or a part, on their way in. It gives io.EOF only if
// they had the length and the checksums that their sender gave.
type body struct {
	from      *utils.HashReader
	algorithm types.ChecksumAlgorithm // of from's checksum, if it makes one
	md5       hash.Hash
	size      int64
	left      int64
}

// newBody also makes a checksum by the algorithm of want, and holds it to want's value if there is one.
func newBody(r io.Reader, size int64, want checksum) (*body, error) {
	switch {
	case size < 0:
		return nil, invalid("the length is negative")
	case size > maxPutSize:
		return nil, s3err.GetEntityTooLargeErr(size, maxPutSize)
	}
	kind := utils.HashType(cmp.Or(strings.ToLower(string(want.Algorithm)), string(utils.HashTypeNone)))
	from, err := utils.NewHashReader(r, want.Value, kind)
	if err != nil {
		return nil, s3err.GetAPIError(s3err.ErrInvalidChecksumAlgorithm)
	}
	return &body{from: from, algorithm: want.Algorithm, md5: md5.New(), size: size, left: size}, nil
}

// checksumAsked returns the checksum that a request asks for. One that follows
// the contents has no value yet, and r checks it.
func checksumAsked(request any, algorithm types.ChecksumAlgorithm, r io.Reader) checksum {
	if trailing, ok := r.(middlewares.ChecksumReader); ok && trailing.Algorithm() != "" {
		return checksum{Algorithm: types.ChecksumAlgorithm(strings.ToUpper(strings.TrimPrefix(trailing.Algorithm(), "x-amz-checksum-")))}
	}
	return cmp.Or(checksumIn(request), checksum{Algorithm: algorithm})
}

func (b *body) Read(p []byte) (int, error) {
	n, err := b.from.Read(p)
	b.md5.Write(p[:n])
	b.left -= int64(n)
	switch {
	case b.left < 0:
		return 0, s3err.GetAPIError(s3err.ErrContentLengthMismatch)
	case b.left > 0 && err == io.EOF:
		return 0, s3err.GetAPIError(s3err.ErrIncompleteBody)
	}
	return n, err
}

func (b *body) etag() string { return fmt.Sprintf(`"%x"`, b.md5.Sum(nil)) }

func (b *body) checksum() checksum {
	if b.algorithm == "" {
		return checksum{}
	}
	return checksum{b.algorithm, types.ChecksumTypeFullObject, b.from.Sum()}
}

// sent is what a client sends. Whatever goes wrong with reading it is that client's doing.
type sent struct {
	decoded io.Reader
	raw     *rawBody // which decoded reads
}

// maxFraming is how much more than twice its length one read of the contents may take of a body. Without
// a bound, versitygw would gather a trailer of any length in memory. See journal/114-attacking-the-gateways.md.
const maxFraming = 64 << 10

func (s sent) Read(p []byte) (int, error) {
	s.raw.allowed = 2*len(p) + maxFraming
	n, err := s.decoded.Read(p)
	if _, explained := err.(s3err.S3Error); err != nil && err != io.EOF && !explained {
		err = s3err.GetAPIError(s3err.ErrIncompleteBody)
	}
	return n, err
}

// A rawBody is a request's body as HTTP frames it. It remembers its end, since
// the server's own reader would go on into the next request.
type rawBody struct {
	stream io.Reader
	ended  error
	// allowed is how many more bytes may be read just now.
	allowed int
	// endsItself is set for signed chunks. Their reader stops at the last, which vouches for the one before. If it
	// is told of the body's end, it takes that for the last chunk, and checks neither a signature nor the checksum.
	endsItself bool
}

// watchBody has versitygw read an upload through a rawBody.
func watchBody(c fiber.Ctx) *rawBody {
	b := &rawBody{stream: c.Request().BodyStream(), allowed: maxFraming}
	b.endsItself = strings.HasPrefix(c.Get("X-Amz-Content-Sha256"), "STREAMING-AWS4-")
	if b.stream != nil {
		utils.ContextKeyBodyReader.Set(c, b)
	}
	return b
}

func (b *rawBody) Read(p []byte) (n int, _ error) {
	if b.ended == nil && b.allowed <= 0 {
		return 0, s3err.GetAPIError(s3err.ErrMalformedTrailer)
	}
	if b.ended == nil {
		n, b.ended = b.stream.Read(p)
		b.allowed -= n
	}
	switch {
	case b.ended == nil || !b.endsItself:
		return n, b.ended
	case n > 0:
		return n, nil
	}
	return 0, s3err.GetAPIError(s3err.ErrIncompleteBody)
}

// finish discards what has not been read, which must not be taken for the next request. Even a good upload
// can leave the end of its framing. And most clients read no answer until they have sent everything, so
// they would see a broken connection in the place of a refusal.
func (b *rawBody) finish(c fiber.Ctx) {
	if b.stream == nil || c.Request().BodyStream() == nil { // there was none, or it was read whole
		return
	}
	conn := c.RequestCtx().Conn()
	_ = conn.SetReadDeadline(time.Now().Add(gateway.DiscardLimit)) // if the connection is closed, the read fails too
	defer func() { _ = conn.SetReadDeadline(time.Time{}) }()
	b.allowed, b.endsItself = math.MaxInt, false
	if _, err := io.Copy(io.Discard, b); err != nil {
		c.Response().SetConnectionClose()
	}
}
