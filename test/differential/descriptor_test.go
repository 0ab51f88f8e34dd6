package differential

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/testing/visibility"
)

// useDescriptor makes a call on an open descriptor.
func (c *call) useDescriptor() (err error) {
	fd, open := c.actor.fds[c.FD]
	if !open {
		return errSkipped
	}
	d := fd.description
	switch c.Op {
	case "close", "dup":
		return c.closeOrDup(d)
	case "fstat", "fchmod", "fsync", "fdatasync":
		return c.useInode(d)
	}
	// The kernel keeps to itself the locks on anything but a regular file.
	if d.file == nil {
		return errSkipped
	}
	switch c.Op {
	case "read", "pread":
		return c.read(d)
	case "write", "pwrite":
		return c.write(d)
	case "lseek":
		return c.seek(d)
	case "ftruncate":
		_, err = c.change(d.file, c.truncation(c.Offset))
	case "fallocate":
		change := visibility.Change{By: d.Writer, Kind: visibility.Extend, Offset: c.Offset + int64(c.Length)}
		if c.has("PUNCH_HOLE") {
			change.Kind, change.Offset, change.Data = visibility.Punch, c.Offset, make([]byte, c.Length)
		}
		_, err = c.change(d.file, change)
	case "flock", "setlk", "getlk":
		return c.lock(d)
	case "setfl":
		return c.setFlags(d)
	case "mmap":
		return c.mmap(d)
	default:
		return fmt.Errorf("there is no call named %s", c.Op)
	}
	return err
}

func (c *call) closeOrDup(d *description) error {
	if ok, err := c.exactly(nil); !ok {
		return err
	}
	if c.Op == "close" {
		c.actor.closed(c.FD)
		return nil
	}
	c.actor.closed(c.To)
	c.actor.fds[c.To] = descriptor{description: d}
	return nil
}

func (c *call) useInode(d *description) error {
	var stat unix.Stat_t
	if err := unix.Stat(c.localLink(), &stat); err != nil {
		return err
	}
	// Only an open regular file outlives its last name: the kernel tells a mount
	// nothing of O_PATH, or of a process's working directory.
	if stat.Nlink == 0 && !d.usable() {
		return errSkipped
	}
	if ok, err := c.both(nil); !ok || c.Op == "fchmod" {
		return err
	}
	if d.usable() {
		if c.Op != "fstat" {
			d.file.SaveMount(d.Mount)
		}
		d.file.Refresh(d.Mount)
	}
	if c.Op == "fstat" {
		return c.run.compareAttributes(d.Mount, c.local.Stat, c.remote.Stat)
	}
	return nil
}

func tell(p *process, fd int) int64 {
	return p.call(request{Step: step{Op: "lseek", FD: fd, Flags: "SEEK_CUR"}}).Number
}

// offset returns where the call will read or write on the local disk.
func (c *call) offset() int64 {
	if c.Op == "read" || c.Op == "write" {
		return tell(c.actor.local, c.FD)
	}
	return c.Offset
}

// realign puts the mount's descriptor where the local one is, after a call that
// may rightly have left them apart.
func (c *call) realign() error {
	seek := step{Op: "lseek", FD: c.FD, Flags: "SEEK_SET", Offset: tell(c.actor.local, c.FD)}
	if a := c.actor.remote.call(request{Step: seek}); a.Error != "" {
		return errors.New("lseek: " + a.Error)
	}
	return nil
}

func (c *call) read(d *description) error {
	offset := c.offset()
	if ok, err := c.both(nil); !ok {
		return err
	}
	view := d.file.View(d.Mount)
	if d.flags&unix.O_DIRECT != 0 {
		view = d.file.Latest(d.Mount)
	}
	return errors.Join(c.checkModel(d.file, offset), view.CheckRead(offset, c.Length, c.remote.Data), c.realign())
}

func (c *call) write(d *description) error {
	change := visibility.Change{By: d.Writer, Kind: visibility.Write, Offset: c.offset(), Data: c.data()}
	if c.has("RWF_APPEND") || d.flags&unix.O_APPEND != 0 && !c.has("RWF_NOAPPEND") {
		change.Kind = visibility.Append
	}
	if ok, err := c.change(d.file, change); !ok {
		return err
	}
	if d.flags&unix.O_DSYNC != 0 || c.has("RWF_SYNC") || c.has("RWF_DSYNC") {
		d.file.SaveWrites(d.Writer)
	}
	if change.Kind != visibility.Append || c.Op != "write" {
		return nil
	}
	// The kernel works the new offset out from the size that it last heard. A mount can
	// raise that at any time, but lower it only when it is asked for the attributes.
	after, view := tell(c.actor.remote, c.FD), d.file.View(d.Mount)
	tooLong := d.file.sizeHeard[d.Mount] < d.file.truncations && after > view.Sizes()[0]
	if err := view.CheckSize(after); err != nil && !tooLong {
		return fmt.Errorf("by the offset after the append, %w", err)
	}
	return c.realign()
}

func (c *call) seek(d *description) error {
	if !c.has("SEEK_END") {
		_, err := c.exactly(nil)
		return err
	}
	if ok, err := c.both(nil); !ok {
		return err
	}
	return errors.Join(d.file.View(d.Mount).CheckSize(c.remote.Number-c.Offset), c.realign())
}

func (c *call) setFlags(d *description) error {
	const settable = unix.O_APPEND | unix.O_DIRECT
	ok, err := c.exactly(nil)
	if ok {
		d.flags = d.flags&^settable | c.flags()&settable
	}
	return err
}

func (c *call) mmap(d *description) error {
	if _, taken := c.actor.mappings[c.FD]; taken {
		return errSkipped
	}
	ok, err := c.exactly(nil)
	if ok {
		c.actor.mappings[c.FD] = mapping{d, c.has("PROT_WRITE")}
	}
	return err
}

// lock leaves it to the local disk to say who may have a lock. It tracks only
// enough to know that an unlock had something to give up.
func (c *call) lock(d *description) error {
	ok, err := c.exactly(nil)
	if err != nil || c.Op == "getlk" {
		return err
	}
	holds := ok && !c.has("UN") // a refused flock drops the one that it would have replaced
	var held bool
	if c.Op == "flock" || c.has("OFD") {
		held, d.locked[c.Op] = d.locked[c.Op], holds
	} else {
		held, c.actor.locked[d.file] = c.actor.locked[d.file], holds
	}
	switch {
	case holds:
		d.file.Refresh(d.Mount)
	case ok && held:
		c.actor.unlocked(d.file)
	}
	return nil
}
