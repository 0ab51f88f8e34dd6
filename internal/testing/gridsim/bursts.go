package gridsim

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/testing/adapter"
)

// burstFiles is how many small files a burst saves at once.
const burstFiles = 64

// saveBursts now and then has a mount save many small files at once, as no other work does. A file whose
// save succeeded must have its bytes for any client that gets a current answer, both at once and before the next burst.
func (r *run) saveBursts(ctx context.Context) {
	var saved [burstFiles][]byte // nil after a failure
	name := func(i int) string { return fmt.Sprint("burst-", i) }
	each := func(do func(int)) {
		var programs sync.WaitGroup
		for i := range saved {
			programs.Go(func() { do(i) })
		}
		programs.Wait()
	}
	verify := func(i int) {
		reader := oneOf(r.clients...)
		if got, err := reader.Get(name(i)); err == nil && !got.Stale && saved[i] != nil && !bytes.Equal(got.Data, saved[i]) {
			r.trace.failf("%s read %.40q from %s, which was saved with %.40q", reader.Name, got.Data, name(i), saved[i])
		}
	}
	for burst := 0; wait.Sleep(ctx, rand.N(20*time.Second)); burst++ {
		writer := oneOf(r.clients...)
		if writer.Kind != adapter.KindMount {
			continue
		}
		each(verify)
		each(func(i int) {
			saved[i] = bytes.Repeat(fmt.Appendf(nil, "%d of burst %d\n", i, burst), oneOf(1, 40, 400))
			if writer.Put(name(i), saved[i], false) != nil {
				saved[i] = nil
			}
			verify(i)
		})
	}
}
