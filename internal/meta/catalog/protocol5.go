package catalog

import (
	"cmp"
	"slices"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Until protocol 5 is retired, what a file does not use of its blobs is found at every open, and goes with every read in
// its grant, so both are bounded. Past the bounds less is reported, and never a byte that is in use.
const (
	maxExamined = 4096 // extents
	maxUnused   = 256  // ranges
)

// Unused returns the parts of a file's blobs that were cut off or overwritten.
func Unused(r kv.Reader, ino uint64, c Contents) ([]wire.BlobRange, error) {
	f := reading(r).openContents(ino, c)
	return f.unused(nil), f.close()
}

// UnusedInVersion is Unused for an earlier version, with what that does not use of some other ranges.
func UnusedInVersion(r kv.Reader, ino, number uint64, others []wire.BlobRange) ([]wire.BlobRange, error) {
	f, _ := reading(r).open(ino)
	old, err := f.earlier(number)
	if err != nil {
		return nil, err
	}
	return old.unused(others), old.err
}

// StillUnused returns some ranges without what the file uses again, as it may once a version is restored.
func StillUnused(r kv.Reader, ino uint64, c Contents, ranges []wire.BlobRange) ([]wire.BlobRange, error) {
	if len(ranges) == 0 {
		return nil, nil
	}
	f := reading(r).openContents(ino, c)
	used, ok := f.allUsed()
	if !ok {
		return nil, f.close()
	}
	return used.takeFrom(ranges), f.close()
}

func (f *file) unused(others []wire.BlobRange) []wire.BlobRange {
	used, ok := f.allUsed()
	if !ok {
		return nil
	}
	var whole []wire.BlobRange
	for i, e := range used {
		if i > 0 && used[i-1].Blob == e.Blob {
			continue
		}
		if b := f.anyBlob(e.Blob); b != nil {
			whole = append(whole, wire.BlobRange{Session: b.ID.Session, Number: b.ID.Number, To: b.Size})
		}
	}
	return used.takeFrom(append(whole, others...))
}

// usedRanges is a file's extents, in order of blob and then of offset in that.
type usedRanges []Extent

func compareBlobs(e Extent, id BlobID) int {
	return cmp.Or(cmp.Compare(e.Blob.Session, id.Session), cmp.Compare(e.Blob.Number, id.Number))
}

// allUsed returns all that the file uses, unless that is too much.
func (f *file) allUsed() (used usedRanges, ok bool) {
	f.eachExtent(0, func(e Extent) bool {
		used = append(used, e)
		return len(used) <= maxExamined
	})
	if len(used) > maxExamined {
		return nil, false
	}
	slices.SortFunc(used, func(a, b Extent) int {
		return cmp.Or(compareBlobs(a, b.Blob), cmp.Compare(a.BlobOffset, b.BlobOffset))
	})
	return used, true
}

// takeFrom returns what is left of some ranges without those that are used.
func (used usedRanges) takeFrom(ranges []wire.BlobRange) (left []wire.BlobRange) {
	for _, r := range ranges {
		id := BlobID{r.Session, r.Number}
		i, _ := slices.BinarySearchFunc(used, id, compareBlobs)
		for ; i < len(used) && used[i].Blob == id && used[i].BlobOffset < r.To; i++ {
			if gap := r; gap.From < used[i].BlobOffset {
				gap.To = used[i].BlobOffset
				left = append(left, gap)
			}
			r.From = max(r.From, used[i].BlobOffset+used[i].Length)
		}
		if r.From < r.To {
			left = append(left, r)
		}
	}
	return left[:min(len(left), maxUnused)]
}
