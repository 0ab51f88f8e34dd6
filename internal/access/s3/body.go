package s3

import (
	"cmp"
	"crypto/md5"
	"fmt"
	"hash"
	"io"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3api/middlewares"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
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
type sent struct{ io.Reader }

func (s sent) Read(p []byte) (int, error) {
	n, err := s.Reader.Read(p)
	if _, explained := err.(s3err.S3Error); err != nil && err != io.EOF && !explained {
		err = s3err.GetAPIError(s3err.ErrIncompleteBody)
	}
	return n, err
}
