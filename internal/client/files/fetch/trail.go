package fetch

import (
	"sync"

	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A Trail notices a reader who skips through a file, but goes in order through its blobs. So does a rank that reads
// back the records which one machine wrote among others', whatever their lengths. It does no I/O.
type Trail struct {
	mu              sync.Mutex
	blob            *wire.BlobID
	inFile, inBlob  int64 // where the last read ended
	read            int64 // bytes, since the reader last went back
	fileGaps, skips int64 // what it has passed over in the file, and how often
	blobGaps        int64
}

// Advance notes a read that lay in one blob. If the reader is following its blobs, it returns the range of this one to have at hand.
func (t *Trail) Advance(blob *wire.BlobID, at, off, length int64) (ahead ranges.Range, following bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch same := blob.EqualVT(t.blob); {
	case t.blob == nil || off < t.inFile || same && at < t.inBlob || !same && t.skips == 0:
		t.read, t.fileGaps, t.blobGaps, t.skips = 0, 0, 0, 0
	case !same: // as at the writer's next save. One who keeps changing is following none
		t.read, t.fileGaps, t.blobGaps, t.skips = t.read/2, t.fileGaps/2, t.blobGaps/2, t.skips/2
	case off > t.inFile:
		t.fileGaps, t.blobGaps, t.skips = t.fileGaps+off-t.inFile, t.blobGaps+at-t.inBlob, t.skips+1
	}
	t.blob, t.inFile, t.inBlob, t.read = blob, off+length, at+length, t.read+length
	passed := t.read + t.blobGaps
	if t.skips == 0 || 2*(t.read+t.fileGaps) < 3*passed || t.blobGaps > nearReads*t.read {
		return ahead, false
	}
	// The end moves in steps, so that each request is for many records.
	window, step := min(2*passed, UsualAhead/4), int64(1)
	for 8*step <= window {
		step *= 2
	}
	return ranges.Range{From: uint64(at), To: uint64((t.inBlob + window + step - 1) / step * step)}, true
}
