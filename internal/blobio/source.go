package blobio

import (
	"context"
	"io"
)

// A Source is a blob's bytes, which may still be growing. Bytes below a size that
// it has reported never change.
type Source interface {
	io.ReaderAt
	// Wait blocks until the source is longer than have, or is final.
	Wait(ctx context.Context, have int64) (size int64, final bool, err error)
}

// Bytes returns a final source. The bytes must not be changed afterwards.
func Bytes(p []byte) Source { return byteSource(p) }

type byteSource []byte

func (b byteSource) Wait(context.Context, int64) (int64, bool, error) {
	return int64(len(b)), true, nil
}

func (b byteSource) ReadAt(p []byte, offset int64) (int, error) {
	n := copy(p, b[min(offset, int64(len(b))):])
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

// A sourceError is the source's fault, so no other store would do better.
type sourceError struct{ error }

func readSource(s Source, p []byte, offset int64) error {
	if n, err := s.ReadAt(p, offset); n < len(p) {
		return sourceError{err}
	}
	return nil
}
