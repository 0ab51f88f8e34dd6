package storeclient

import (
	"context"
	"io"

	"github.com/twinfs/twinfs/internal/net/transport"
)

// A Source is a blob's bytes, which may still be growing. Bytes below a size that
// it has reported never change.
type Source interface {
	io.ReaderAt
	// Wait blocks until the source is longer than have, or is final.
	Wait(ctx context.Context, have int64) (size int64, final bool, err error)
}

// A Lender is a Source that may have bytes which can be sent from where they lie.
type Lender interface {
	// Lend returns from one to most bytes at an offset, which the caller frees, or else nil.
	Lend(offset, most int64) transport.Buffer
}

// A sourceError is the source's fault, so no other store would do better.
type sourceError struct{ error }

func readSource(s Source, p []byte, offset int64) error {
	if n, err := s.ReadAt(p, offset); n < len(p) {
		return sourceError{err}
	}
	return nil
}

// nextBytes returns at least one byte from an offset, if there are any, and no more than most.
func nextBytes(s Source, offset, most int64) (transport.Buffer, error) {
	if lender, ok := s.(Lender); ok {
		if bytes := lender.Lend(offset, most); bytes != nil {
			return bytes, nil
		}
	}
	bytes := transport.NewBuffer(int(most))
	if err := readSource(s, bytes.ReadOnlyData(), offset); err != nil {
		bytes.Free()
		return nil, err
	}
	return bytes, nil
}
