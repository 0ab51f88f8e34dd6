package files

import (
	"testing"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/sizes"
	"github.com/twinfs/twinfs/internal/client/files/spool"
	"github.com/twinfs/twinfs/internal/client/metaclient"
)

// A rottenFile gives back one wrong bit in each read.
type rottenFile struct{ spool.File }

func (f rottenFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	if n > 0 {
		p[0] ^= 1
	}
	return n, err
}

func TestX4450BytesThatRotInTheSpoolAreNotSaved(t *testing.T) {
	g := startGrid(t)
	for _, site := range g.Sites {
		dialer := g.Dialer(config.Admin)
		dialer.Site = site
		router := metaclient.New(metaclient.Options{Dialer: dialer})
		defer router.Close()
		e := New(Options{Router: router, Dialer: dialer, MemoryBytes: 1, Spool: func() (spool.File, error) {
			f, err := spool.In(t.TempDir())()
			return rottenFile{f}, err
		}})
		defer e.Close()
		for _, size := range []int{1 << 20, int(sizes.Middling) + 1} {
			h := g.create(t, e, nil)
			check(t, h.WriteAt(t.Context(), noise(1, size), 0))
			if h.Flush(t.Context()) == nil {
				t.Errorf("at %s, %d bytes were saved though the spool changed them", site, size)
			}
			wantSaved(t, g.engine(t), h, nil)
		}
	}
}
