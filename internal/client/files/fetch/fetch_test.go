package fetch

import (
	"testing"

	"github.com/twinfs/twinfs/internal/client/blockcache"
)

func TestKJ51ASmallCacheHoldsAllThatIsFetchedAhead(t *testing.T) {
	const size = 16 << 20
	r := &Reader{cache: blockcache.New(size, nil)}
	if ahead := r.MostAhead(); ahead <= 0 || ahead > size/2 {
		t.Errorf("a reader may fetch %d bytes ahead, into a cache of %d", ahead, size)
	}
}
