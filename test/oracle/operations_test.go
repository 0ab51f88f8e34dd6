package oracle

import (
	"cmp"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"strings"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/testing/adapter"
)

const (
	stampBytes = 8
	labelName  = "user.label"
)

var stamps atomic.Int64

// newData is one number, repeated. Most is small enough to go inline in the journal.
func newData() string {
	limit := pick([]int{2, 2, 64, 64, 64, 512, 512, 512, 12 << 10})
	return strings.Repeat(fmt.Sprintf("%07x ", stamps.Add(1)), 1+rand.N(limit))
}

// An operation is a change to a runner's files.
type operation struct {
	what string
	do   func() error
	done effect
	// begun is what an operation of several calls may have done, though its last call failed.
	begun effect
	// emptied is set if the operation opens a file on a mount with O_TRUNC or O_EXCL. That is a
	// change of its own, and written can follow it only if the open succeeds.
	emptied, written effect
	file             int
	moves            movement
	// creates is set if it may make a name, and syncs if it ends with an fsync.
	creates, syncs bool
}

// edit is the effect of changing a file, which must exist unless it is to be created.
func edit(i int, create bool, change func(*file)) effect {
	return func(s state) []state {
		if !s[i].exists && !create {
			return nil
		} else if !s[i].exists {
			s[i] = file{exists: true, mode: 0o644}
		}
		change(&s[i])
		return []state{s}
	}
}

func creation(i int) effect { return edit(i, true, func(*file) {}) }

func emptying(i int, create bool) effect { return edit(i, create, func(f *file) { f.data = "" }) }

func either(effects ...effect) effect {
	return func(s state) (states []state) {
		for _, e := range effects {
			if e != nil {
				states = append(states, e(s)...)
			}
		}
		return states
	}
}

func ifFree(i int, e effect) effect {
	return func(s state) []state {
		if s[i].exists {
			return nil
		}
		return e(s)
	}
}

// choose draws one of the operations that a client can make.
func (r *runner) choose(d *adapter.Client) operation {
	operations := []func(*adapter.Client, int) operation{r.save, r.save, r.save, r.remove, r.rename}
	if d.Files != nil {
		operations = append(operations, r.write, r.write, r.write, r.truncate, r.chmod, r.label)
	}
	if d.Kind == adapter.KindMount {
		operations = append(operations, r.exchange, r.renew, r.appendTwice)
	}
	i := rand.N(2)
	m := pick(operations)(d, i)
	m.what, m.file = fmt.Sprint(m.what, " #", i), i
	return m
}

func (r *runner) save(d *adapter.Client, i int) operation {
	data, exclusive := pick([]string{"", newData(), newData(), newData()}), rand.N(6) == 0
	m := operation{
		what: "save " + sketch(data),
		do:   func() error { return d.Put(r.path(i), []byte(data), exclusive) },
		done: edit(i, true, func(f *file) { f.data = data }), creates: true,
	}
	emptied := emptying(i, true)
	if exclusive {
		m.what, m.done, emptied = "exclusive "+m.what, ifFree(i, m.done), ifFree(i, emptied)
	}
	if d.Kind == adapter.KindMount {
		m.emptied, m.written = emptied, edit(i, true, func(f *file) { f.data = data })
	}
	return m
}

func (r *runner) remove(d *adapter.Client, i int) operation {
	return operation{what: "remove", moves: removes, do: func() error { return d.Remove(r.path(i)) }, done: edit(i, false, func(f *file) { *f = file{} })}
}

func (r *runner) rename(d *adapter.Client, i int) operation {
	return operation{what: "rename", moves: renames, do: func() error { return d.Rename(r.path(i), r.path(1-i)) }, done: func(s state) []state {
		if !s[i].exists {
			return nil
		}
		s[1-i], s[i] = s[i], file{}
		return []state{s}
	}}
}

// exchange swaps the files' directories.
func (r *runner) exchange(d *adapter.Client, i int) operation {
	return operation{what: "exchange", moves: exchanges, done: func(s state) []state { return []state{{s[1], s[0]}} }, do: func() error {
		return d.Syscalls.Rename(r.dirs[i], r.dirs[1-i], unix.RENAME_EXCHANGE)
	}}
}

// renew puts an empty directory in place of a file's. The mount that made it may newModel
// that it knows every name there.
func (r *runner) renew(d *adapter.Client, i int) operation {
	spare := fmt.Sprint(r.dirs[i], "-", stamps.Add(1))
	return operation{what: "renew", moves: renews, done: func(s state) []state { s[i] = file{}; return []state{s} }, do: func() error {
		if err := d.Mkdir(spare); err != nil {
			return err
		}
		return d.Syscalls.Rename(spare, r.dirs[i], unix.RENAME_EXCHANGE)
	}}
}

// write opens a file, writes and syncs. If that fails it leaves the file open until the
// fault is over, as a program that logs the error would. Closing it then must save nothing.
func (r *runner) write(d *adapter.Client, i int) operation {
	data, how, create := newData(), pick([]string{"overwrite", "append", "replace"}), rand.N(2) == 0
	flag := pick([]int{os.O_WRONLY, os.O_RDWR}) | map[string]int{"append": os.O_APPEND, "replace": os.O_TRUNC}[how]
	m := operation{creates: create, syncs: true, done: edit(i, create, func(f *file) {
		f.data = map[string]string{"overwrite": data + f.data[min(len(data), len(f.data)):], "append": f.data + data, "replace": data}[how]
	})}
	if create {
		flag, m.begun = flag|os.O_CREATE, creation(i)
	}
	if how == "replace" && d.Kind == adapter.KindMount {
		m.emptied, m.written = emptying(i, create), m.done
	}
	m.what = fmt.Sprintf("%s (flags %#o) %s", how, flag, sketch(data))
	m.do = func() error {
		f, err := d.Files.Open(r.path(i), flag)
		if err != nil {
			return fmt.Errorf("open: %w", err)
		}
		if _, err := f.Write([]byte(data)); err != nil {
			f.Close()
			return fmt.Errorf("%w: write: %w", adapter.ErrAfterOpen, err)
		}
		if err := f.Sync(); err != nil {
			r.leftOpen = append(r.leftOpen, f)
			return fmt.Errorf("%w: %w: %w", adapter.ErrAfterOpen, errSync, err)
		}
		f.Close() // it has nothing to save
		return nil
	}
	return m
}

// appendTwice writes through two descriptors of one mount, as two programs might. If
// the first's sync fails, the second's waits until the fault is over. It must not then
// succeed without its record.
func (r *runner) appendTwice(d *adapter.Client, i int) operation {
	first, second := newData(), newData()
	adds := func(data string) effect { return edit(i, false, func(f *file) { f.data += data }) }
	firstFailed := false
	m := operation{what: "append " + sketch(first) + " and " + sketch(second), syncs: true}
	m.done = func(s state) []state {
		if firstFailed {
			return either(adds(first+second), adds(second))(s)
		}
		return adds(first + second)(s)
	}
	m.begun = either(adds(first), adds(second), adds(first+second))
	m.do = func() error {
		var handles [2]adapter.File
		for n, data := range []string{first, second} {
			f, err := d.Files.Open(r.path(i), os.O_WRONLY|os.O_APPEND)
			if err != nil && n > 0 { // and the first record goes with the close
				return fmt.Errorf("%w: open: %w", errWrite, err)
			} else if err != nil {
				return fmt.Errorf("open: %w", err)
			}
			defer f.Close()
			if _, err := f.Write([]byte(data)); err != nil {
				return fmt.Errorf("%w: %w", errWrite, err)
			}
			handles[n] = f
		}
		err := handles[0].Sync()
		for firstFailed = err != nil; firstFailed && !d.Dead() && r.faulty(); {
			r.rest()
		}
		if failure := handles[1].Sync(); failure != nil {
			return fmt.Errorf("%w: %w", errSync, cmp.Or(err, failure))
		}
		return nil
	}
	return m
}

// The last three draw on few values, so that many changes seem to change nothing.

func (r *runner) truncate(d *adapter.Client, i int) operation {
	size := pick([]int{0, stampBytes})
	return operation{what: fmt.Sprint("truncate ", size), do: func() error { return d.Files.Truncate(r.path(i), int64(size)) },
		done: edit(i, false, func(f *file) { f.data = (f.data + strings.Repeat("\x00", size))[:size] })}
}

func (r *runner) chmod(d *adapter.Client, i int) operation {
	mode := pick([]fs.FileMode{0o644, 0o600})
	return operation{what: fmt.Sprint("chmod ", mode), do: func() error { return d.Files.Chmod(r.path(i), mode) },
		done: edit(i, false, func(f *file) { f.mode = mode })}
}

func (r *runner) label(d *adapter.Client, i int) operation {
	value := pick([]string{"red", "blue"})
	return operation{what: "label " + value, do: func() error { return d.Files.SetXattr(r.path(i), labelName, value) },
		done: edit(i, false, func(f *file) { f.label = value })}
}
