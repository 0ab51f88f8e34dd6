package check

import (
	"fmt"

	"golang.org/x/sync/errgroup"
)

// prepareRemovals is that of faults.Remover. Each client has three files, of which the largest
// is too large to be inline if the load allows that, and two directories.
func (l *Load) prepareRemovals() (remove func() error, err error) {
	now := l.Recorder.now()
	sizes, dirs := []int{blockBytes + 100, 4 << 10, 100 << 10}, 2
	name := func(k caller, i int) string { return fmt.Sprintf("new/%s-spare-%d-%d", k.Name, now, i) }
	// everywhere has each client make or remove its things, and stops it at a call that is not confirmed.
	everywhere := func(file func(k caller, name string, size int) *Call, dir func(k caller, name string) *Call) error {
		var clients errgroup.Group
		for _, k := range l.callers {
			clients.Go(func() error {
				for i := range len(sizes) + dirs {
					var c *Call
					if i < len(sizes) {
						c = file(k, name(k, i), l.limit(sizes[i]))
					} else {
						c = dir(k, name(k, i)+".d")
					}
					if !c.confirmed() {
						return fmt.Errorf("%v", c)
					}
				}
				return nil
			})
		}
		return clients.Wait()
	}
	remove = func() error { return everywhere(caller.removeSpare, caller.removeSpareDir) }
	return remove, everywhere(caller.saveSpare, caller.makeSpareDir)
}

func (k caller) saveSpare(name string, size int) *Call {
	value := 2 + uint64(k.recorder.now())%(1<<52)
	if k.isMount() {
		return k.save(name, value, size, atOnce)
	}
	return k.put(name, value, size)
}

func (k caller) makeSpareDir(name string) *Call {
	return k.do(Call{Op: Make, Path: name}, func(*Call) error { return k.Mkdir(name) })
}

// No other worker knows these names, so ENOENT is an error like any other.
func (k caller) removeSpare(name string, _ int) *Call {
	return k.do(Call{Op: Remove, Path: name}, func(*Call) error { return k.Remove(name) })
}

func (k caller) removeSpareDir(name string) *Call {
	return k.do(Call{Op: Unmake, Path: name}, func(*Call) error { return k.Rmdir(name) })
}
