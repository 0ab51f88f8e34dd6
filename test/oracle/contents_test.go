package oracle

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"syscall"

	"github.com/twinfs/twinfs/internal/testing/adapter"
)

// A version stands for the contents of one save. The zero version is no file.
type version struct {
	number uint64
	size   int
	over   *version // a longer one that it was written over, whose end shows
}

// empty is a file that a mount has made or truncated, and not yet written.
var empty = version{number: math.MaxUint64}

// largestWrite is the most that the kernel gives a mount in one piece.
const largestWrite = 1020 << 10

func versionOfSize(size int) version { return version{number: versions.Add(1), size: size} }

var versions atomic.Uint64

// newVersion is mostly small enough to go inline in the journal.
func newVersion() version {
	limit := []int{512, 512, 4096, 4096, 4096, 4096, 8192, 70 << 10}[rand.N(8)]
	if rand.N(100) == 0 {
		limit = 1 << 20
	}
	return versionOfSize(16 + rand.N(limit))
}

func (v version) bytes() []byte {
	data := make([]byte, v.size)
	rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, v.number))).Read(data)
	copy(data, fmt.Sprintf("%015d ", v.number))
	if v.over != nil {
		data = append(data, v.over.bytes()[v.size:]...)
	}
	return data
}

// leftBy returns what a name that held old may hold after a save of v has ended in err.
// The Go client and the gateway replace a file whole. A mount makes two changes, as on a
// local disk: the open empties the file, and the close saves the bytes.
func leftBy(d *adapter.Client, old, v version, err error) []version {
	refused := errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EDQUOT)
	switch opened := errors.Is(err, adapter.ErrAfterOpen); {
	case err == nil:
		return []version{v}
	case !opened && refused:
		return []version{old}
	case d.Kind != adapter.KindMount:
		return []version{old, v}
	case !opened:
		return []version{old, empty}
	}
	possible := []version{empty}
	if old == (version{}) {
		possible = append(possible, old) // a plain create is safe only at the close
	}
	if v.size > largestWrite {
		// A child that this process forks closes its copy of the descriptor, which saves.
		possible = append(possible, version{number: v.number, size: largestWrite})
	}
	if !refused {
		possible = append(possible, v)
	}
	return possible
}
