package files

import (
	"testing"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestAnEvictedBlockNeverShowsItsSuccessorsBytes(t *testing.T) {
	const size = 8
	c, blob := newCache(size, size+blockOverhead), &wire.Blob{Size: 2 * size}
	first, _ := c.claim(1, blob, 0)
	first.data = []byte("11111111")
	c.filled(first, nil)
	c.used(first, true)

	second, _ := c.claim(1, blob, size)
	if copy(second.data, "22222222") != size {
		t.Fatal("the memory was not used again")
	}
	if p := make([]byte, size); first.read(p, 0) != 0 {
		t.Errorf("a late reader got %q", p)
	}
}
