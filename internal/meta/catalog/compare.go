package catalog

import "github.com/twinfs/twinfs/internal/meta/kv"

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
