package gridsim

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
)

// fillTogether now and then has many programs on the centre's mount fill a directory, while other clients give names
// there too. Once such a client's call has succeeded, the centre must not find the name free.
func (r *run) fillTogether(ctx context.Context) {
	const programs, filesEach, othersNames = 6, 12, 12
	for round := 0; wait.Sleep(ctx, rand.N(20*time.Second)); round++ {
		dir := fmt.Sprint("filled-", round)
		if oneOf(r.clients...).Mkdir(dir) != nil {
			continue
		}
		var work sync.WaitGroup
		for program := range programs {
			work.Go(func() {
				for n := 0; n < filesEach && r.centre.Put(fmt.Sprint(dir, "/", program, "-", n), nil, false) == nil; {
					n++
				}
			})
		}
		for n := range othersNames {
			other, name := oneOf(r.clients...), fmt.Sprint(dir, "/other-", n)
			err := other.Put(name, nil, true)
			if err == nil && n%3 == 2 {
				err, name = other.Rename(name, name+"-moved"), name+"-moved"
			}
			if err != nil {
				break
			}
			if stale, err := r.centre.Files.Stat(name); errors.Is(err, fs.ErrNotExist) && !stale {
				r.trace.failf("%s found no %s, which %s had made", r.centre.Name, name, other.Name)
			}
		}
		work.Wait()
	}
}
