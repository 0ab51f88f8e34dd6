package catalog

import (
	"slices"

	"github.com/twinfs/twinfs/internal/meta/kv"
)

// HasExtentsOf reports whether a file has the very extents of one of its versions, as it does after a Revert.
// It fails with TooLarge if Revert would.
func HasExtentsOf(r kv.Reader, ino, number uint64) (has bool, err error) {
	f, _ := reading(r).open(ino)
	wanted, _, err := f.readVersion(number)
	if err != nil {
		return false, err
	}
	has = true
	f.eachExtent(0, func(e Extent) bool {
		if has = len(wanted) > 0 && wanted[0] == e; has {
			wanted = wanted[1:]
		}
		return has
	})
	return has && len(wanted) == 0, f.close()
}

// IsCopyOf reports whether the digests of its blobs prove that a file has the data of a version of another, or with zero
// of that one's present contents. They do only if both were cut into blobs alike, and have the same kinds of digest.
func IsCopyOf(r kv.Reader, ino, original, number uint64) bool {
	has, known := digestedExtents(r, ino, 0)
	wanted, knownToo := digestedExtents(r, original, number)
	return known && knownToo && slices.Equal(has, wanted)
}

type digestedExtent struct {
	offset, length, blobOffset uint64
	digest                     string
}

func digestedExtents(r kv.Reader, ino, number uint64) (extents []digestedExtent, known bool) {
	f, known := reading(r).open(ino)
	each := f.eachExtent
	if number != 0 {
		old, err := f.earlier(number)
		if err != nil {
			return nil, false
		}
		each = old.eachExtent
	}
	digests := map[BlobID]string{}
	each(0, func(e Extent) bool {
		if b := f.anyBlob(e.Blob); b != nil && digests[e.Blob] == "" {
			digests[e.Blob] = f.pedigree(b).digest
		}
		extents = append(extents, digestedExtent{e.Offset, e.Length, e.BlobOffset, digests[e.Blob]})
		known = known && digests[e.Blob] != "" && len(extents) <= maxRevertExtents
		return known
	})
	return extents, known && f.close() == nil
}
