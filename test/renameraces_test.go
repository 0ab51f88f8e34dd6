package test

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

// Workers claim a job by renaming it. One's rename may fall between the kernel's two look-ups for the other's.
func TestX521OnlyOneOfTwoMountsWinsARename(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, north, unseeing := startWithMountInContainer(t)
	mounts, ctx := [2]string{g.AddMount(gridtest.North), unseeing}, t.Context()
	save := func(name, data string) error { return north.WriteFile(ctx, name, []byte(data), 0o644) }
	for kind, prepare := range map[string]func(from, to string) error{
		"file":      func(from, _ string) error { return save(from, "job") },
		"linked":    func(from, _ string) error { return errors.Join(save(from, "job"), north.Link(ctx, from, from+".link")) },
		"directory": func(from, _ string) error { return north.Mkdir(ctx, from, 0o755) },
		"exchange":  func(from, to string) error { return errors.Join(save(from, "first"), save(to, "second")) },
	} {
		t.Run(kind, func(t *testing.T) {
			flags := map[string]uint{"exchange": unix.RENAME_EXCHANGE}[kind]
			for i := range 80 {
				from, to := fmt.Sprint(kind, i, ".new"), fmt.Sprint(kind, i, ".taken")
				succeed(t, prepare(from, to))
				var errs [2]error
				var both sync.WaitGroup
				for m, mount := range mounts {
					both.Go(func() {
						if m == i%2 {
							time.Sleep(time.Duration(i) * 200 * time.Microsecond)
						}
						errs[m] = unix.Renameat2(unix.AT_FDCWD, mount+"/"+from, unix.AT_FDCWD, mount+"/"+to, flags)
					})
				}
				both.Wait()
				if flags == 0 {
					if errs != [2]error{nil, unix.ENOENT} && errs != [2]error{unix.ENOENT, nil} {
						t.Errorf("two renames of %s gave %v", from, errs)
					}
				} else if data, err := os.ReadFile(mounts[i%2] + "/" + to); errs != [2]error{} || string(data) != "second" {
					t.Errorf("two exchanges gave %v, and %s holds %q, %v", errs, to, data, err)
				}
			}
		})
	}
}
