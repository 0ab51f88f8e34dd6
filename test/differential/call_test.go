package differential

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/testing/visibility"
)

// maxOrders bounds the orders of appends that the model must keep in mind.
const maxOrders = 20

// call is a step being made and judged. Each method tells the model what the call
// obliges the mount to do.
type call struct {
	run   *run
	actor *actor
	step
	local, remote answer
}

func (c *call) outcome() string {
	switch a := c.remote; {
	case a.Error != "":
		return a.Error
	case a.Stat.Mode != 0:
		return fmt.Sprintf("%d bytes, mode %v", a.Stat.Size, a.Stat.Mode&0o7777)
	case c.Op == "read" || c.Op == "pread":
		return fmt.Sprintf("%d bytes", len(a.Data))
	case strings.HasSuffix(c.Op, "write") || c.Op == "store":
		return fmt.Sprintf("wrote %#x or %#x", c.mark(len(c.run.made)-1), c.mark(len(c.run.made)-1)|0x80)
	}
	return "ok"
}

// mark returns the low bits of each byte that the nth step writes. They differ from
// every other step's, since a store that changes nothing cannot be noticed.
func (c *call) mark(n int) byte { return byte(1 + n%0x7f) }

func (c *call) data() []byte {
	data, mark := make([]byte, c.Length), c.mark(len(c.run.made))
	rand.NewChaCha8([32]byte{mark}).Read(data)
	for i := range data {
		data[i] = data[i]&0x80 | mark
	}
	return data
}

// both makes the call on both sides. It reports whether it succeeded, which the two
// must agree on.
func (c *call) both(data []byte) (ok bool, err error) {
	// A local disk wants O_DIRECT's transfers aligned, and gives the same answers without it.
	local := c.step
	local.Flags = strings.ReplaceAll(local.Flags+"|", "O_DIRECT|", "")
	c.local = c.actor.local.call(request{Step: local, Data: data})
	c.remote = c.actor.remote.call(request{Step: c.step, Data: data, Wait: c.has("WAIT") && c.local.Error == ""})
	if c.local.Error != c.remote.Error {
		return false, fmt.Errorf("the error is %q, but %q on the local disk", c.remote.Error, c.local.Error)
	}
	return c.local.Error == "", nil
}

// exactly is both, for a call whose whole answer must be the same.
func (c *call) exactly(data []byte) (ok bool, err error) {
	ok, err = c.both(data)
	if ok && (c.local.Number != c.remote.Number || !bytes.Equal(c.local.Data, c.remote.Data)) {
		return false, fmt.Errorf("the answer is %d %q, but %d %q on the local disk", c.remote.Number, c.remote.Data, c.local.Number, c.local.Data)
	}
	return ok, err
}

// permitted reports whether the change's outcome is one that the mount promises.
func permitted(f *file, change visibility.Change) bool {
	if change.Kind == visibility.Append && f.Orders() > maxOrders {
		return false
	}
	// Overlapping stores through mappings on different mounts have no order.
	return change.Kind != visibility.Store || !slices.ContainsFunc(f.Overlaps(change), func(c visibility.Change) bool { return c.Kind == visibility.Store })
}

// change makes a call that changes a file's contents. With no file, it should fail.
func (c *call) change(f *file, change visibility.Change) (ok bool, err error) {
	if f != nil && !permitted(f, change) {
		return false, errSkipped
	}
	if ok, err = c.exactly(change.Data); ok {
		f.apply(change)
	}
	return ok, err
}

func (c *call) make() (err error) {
	switch c.Op {
	case "open":
		return c.open()
	case "fork":
		return c.fork()
	case "exit", "kill":
		return c.run.end(c.Process, c.Op == "kill")
	case "warm":
		return c.warm()
	case "stat", "lstat":
		return c.stat()
	case "truncate":
		_, err = c.change(c.run.find(c.Path, unix.Stat), c.truncation(c.Offset))
	case "rename", "link":
		return c.publish()
	case "chmod", "unlink", "symlink", "mkdir", "rmdir", "list":
		_, err = c.exactly(nil)
	case "load", "store", "msync", "munmap":
		return c.useMapping()
	default:
		return c.useDescriptor()
	}
	return err
}

func (c *call) truncation(size int64) visibility.Change {
	return visibility.Change{By: visibility.Writer{Mount: c.actor.mount}, Kind: visibility.Truncate, Offset: size}
}

func (c *call) open() error {
	truncates := c.has("O_TRUNC") && !c.has("O_PATH")
	old := c.run.find(c.Path, unix.Stat)
	if _, taken := c.actor.fds[c.FD]; taken || truncates && old != nil && !permitted(old, c.truncation(0)) {
		return errSkipped
	}
	// A local disk refuses O_DIRECT for a directory too, but is not given that flag.
	if info, err := os.Stat(filepath.Join(c.run.localDir, c.Path)); err == nil && info.IsDir() && c.has("O_DIRECT") {
		return errSkipped
	}
	if ok, err := c.both(nil); !ok {
		return err
	}
	d := &description{Writer: visibility.Writer{Mount: c.actor.mount, Handle: len(c.run.made)}, flags: c.flags(), locked: map[string]bool{}}
	c.actor.fds[c.FD] = descriptor{d, c.has("O_CLOEXEC")}
	var err error
	if d.file, err = c.run.adopt(c.localLink()); d.usable() {
		if truncates {
			d.file.apply(c.truncation(0))
		}
		d.file.Refresh(d.Mount)
		d.file.sizeHeard[d.Mount] = d.file.truncations
	}
	return err
}

// localLink returns a path to what the local process has open.
func (c *call) localLink() string {
	return fmt.Sprintf("/proc/%d/fd/%d", c.actor.local.pid, firstFD+c.FD)
}

func (c *call) fork() error {
	if c.To < startedProcesses || c.run.actors[c.To] != nil {
		return errSkipped
	}
	var children []*process
	for _, parent := range []*process{c.actor.local, c.actor.remote} {
		forked := parent.call(request{Step: c.step})
		if forked.Error != "" {
			return errors.New(forked.Error)
		}
		child, err := acceptProcess(c.run.listener, int(forked.Number))
		if err != nil {
			return err
		}
		children = append(children, child)
	}
	child := newActor(children[0], children[1], c.actor.mount)
	c.run.actors[c.To] = child
	for fd, d := range c.actor.fds {
		if child.fds[fd] = d; d.closeOnExec {
			child.closed(fd)
		}
	}
	return nil
}

func (c *call) stat() error {
	if ok, err := c.both(nil); !ok {
		return err
	}
	return c.run.compareAttributes(c.actor.mount, c.local.Stat, c.remote.Stat)
}

// warm waits for Length milliseconds, since what has just changed is not cached. Each mount
// then looks at a name and the directory often enough to have callbacks on them.
func (c *call) warm() error {
	time.Sleep(time.Duration(c.Length) * time.Millisecond)
	for range 2 {
		for slot := range c.run.mountDirs {
			a, err := c.run.actor(slot)
			for _, look := range []step{{Op: "lstat", Path: c.Path}, {Op: "list", Path: "."}} {
				if err == nil {
					err = (&call{run: c.run, actor: a, step: look}).make()
				}
			}
			if err != nil {
				return fmt.Errorf("on mount %d, %w", slot, err)
			}
		}
		time.Sleep(20 * time.Millisecond) // for the primary's answer
	}
	return nil
}

// publish gives a file a new name, under which all that this mount wrote must be found.
func (c *call) publish() error {
	source, target := c.run.find(c.Path, unix.Lstat), c.run.find(c.NewPath, unix.Lstat)
	if ok, err := c.exactly(nil); !ok || source == target { // the kernel drops a rename of a file onto itself
		return err
	}
	if source != nil {
		source.SaveMount(c.actor.mount)
	}
	if target != nil && c.has("RENAME_EXCHANGE") {
		target.SaveMount(c.actor.mount)
	}
	return nil
}

func (c *call) useMapping() error {
	m, mapped := c.actor.mappings[c.FD]
	if !mapped {
		return errSkipped
	}
	view := m.file.View(m.Mount)
	if c.Op == "load" || c.Op == "store" {
		// Beyond the end, even a local disk's answers are undefined.
		if c.Length = int(min(int64(c.Length), view.Sizes()[0]-c.Offset)); c.Length <= 0 || c.Op == "store" && !m.writable {
			return errSkipped
		}
	}
	if c.Op == "store" {
		_, err := c.change(m.file, visibility.Change{By: m.Writer, Kind: visibility.Store, Offset: c.Offset, Data: c.data()})
		return err
	}
	if ok, err := c.both(nil); !ok {
		return err
	}
	switch {
	case c.Op == "load":
		return errors.Join(c.checkModel(m.file, c.Offset), view.CheckLoad(c.Offset, c.remote.Data))
	case c.Op == "munmap":
		delete(c.actor.mappings, c.FD)
	case m.flags&unix.O_ACCMODE == unix.O_RDWR: // any other msync stops in the kernel
		m.file.SaveMount(m.Mount)
		m.file.Refresh(m.Mount)
	}
	return nil
}

// checkModel makes sure that the model stands for the local disk, by what was just read there.
func (c *call) checkModel(f *file, offset int64) error {
	contents := f.Local()
	contents = contents[min(offset, int64(len(contents))):]
	if !bytes.Equal(c.local.Data, contents[:min(c.Length, len(contents))]) {
		return errors.New("the model is wrong: the local disk gave other bytes")
	}
	return nil
}
