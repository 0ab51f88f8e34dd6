package check

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// caller makes calls through a front, and records them.
type caller struct {
	*Front
	recorder *Recorder
	audit    bool
}

// do times and records a call. The body fills in what it saw.
func (k caller) do(op Op, name string, body func(*Call) error) *Call {
	k.calls.RLock()
	defer k.calls.RUnlock()
	return k.record(op, name, body)
}

func (k caller) record(op Op, name string, body func(*Call) error) *Call {
	c := &Call{Client: k.name, Site: k.site, Op: op, Path: name, Audit: k.audit, Start: k.recorder.now()}
	if err := body(c); err != nil {
		c.Errno, c.Detail = errnoOf(err), err.Error()
	}
	c.End = k.recorder.now()
	k.recorder.add(entry{Call: c})
	return c
}

// slotOf splits "file#3", which stands for the fourth slot of a file that many
// writers change in place. The offset of a whole file is -1.
func slotOf(name string) (file string, offset int64) {
	file, slot, ok := strings.Cut(name, "#")
	if !ok {
		return name, -1
	}
	n, _ := strconv.Atoi(slot)
	return file, int64(n) * slotBytes
}

const overwriting = os.O_WRONLY | os.O_CREATE | os.O_TRUNC

// write stores a save's bytes.
func (k caller) write(name string, value uint64, size int, pause func()) error {
	name, offset := slotOf(name)
	flag := os.O_WRONLY | os.O_CREATE
	if offset < 0 {
		flag, offset = overwriting, 0
	}
	f, err := k.open(name, flag)
	if err != nil {
		return err
	}
	return k.writeAndClose(f, name, contents(value, size), offset, pause)
}

// writeAndClose writes two halves, with a pause between them. A child that this process forks
// just then closes its copy of the descriptor, which on a mount saves the first half. So a
// file that others write too gets all the bytes in one call.
func (k caller) writeAndClose(f file, name string, data []byte, offset int64, pause func()) error {
	half := len(data) / 2
	if k.isMount() && !isOwnName(name) {
		half = len(data)
	}
	_, err := f.WriteAt(data[:half], offset)
	if err == nil {
		pause()
		_, err = f.WriteAt(data[half:], offset+int64(half))
	}
	return cmp.Or(f.Close(), err)
}

// save returns the last call that it made. The Go client replaces a file whole. Through a
// mount, as on a local disk, emptying it and writing it are two changes, and others' may
// come between them.
func (k caller) save(name string, value uint64, size int, pause func()) *Call {
	whole, offset := slotOf(name)
	defer k.own(whole)()
	if strings.HasPrefix(name, "over/") {
		size += -size & (blockBytes - 1) // so that a reader can tell whose end shows after it
	}
	if !k.isMount() || offset >= 0 {
		return k.do(Save, name, func(c *Call) error {
			c.Value, c.Size = value, size
			return k.write(name, value, size, pause)
		})
	}
	k.calls.RLock()
	defer k.calls.RUnlock()
	var f file
	emptied := k.record(Empty, name, func(*Call) (err error) {
		f, err = k.open(name, overwriting)
		return err
	})
	if !emptied.confirmed() {
		return emptied
	}
	return k.record(Save, name, func(c *Call) error {
		c.Value, c.Size, c.InPlace = value, size, true
		return k.writeAndClose(f, name, contents(value, size), 0, pause)
	})
}

func (k caller) mark(save *Call) {
	k.do(Mark, save.Path, func(c *Call) (err error) {
		c.Start = save.Start
		c.Stale, err = k.flagged(func() (err error) {
			c.Sites, err = k.sites(c.Path)
			return err
		})
		return err
	})
}

// moveIn renames a saved file over another. That is a save of the one name and
// a removal of the other, and both are recorded.
func (k caller) moveIn(from *Call, to string) *Call {
	saved := k.do(Save, to, func(c *Call) error {
		c.Value = from.Value
		return k.unlessUnseen(c, func() error { return k.rename(from.Path, to) })
	})
	moved := *saved
	moved.Op, moved.Path, moved.Value, moved.End = Remove, from.Path, 0, k.recorder.now()
	k.recorder.add(entry{Call: &moved})
	return saved
}

// swapIn saves a file in a new directory, and exchanges that for the directory
// of another name. No mount may go on following the path to the old one.
func (k caller) swapIn(dir, name string, value uint64, size int) {
	m := k.door.(*mountDoor)
	swap := func(flag uint) error {
		return unix.Renameat2(unix.AT_FDCWD, m.path(dir), unix.AT_FDCWD, m.path(path.Dir(name)), flag)
	}
	k.do(Save, name, func(c *Call) error {
		c.Value = value
		return k.unlessUnseen(c, func() error {
			if err := k.mkdir(dir); err != nil {
				return err
			}
			if err := k.write(path.Join(dir, path.Base(name)), value, size, atOnce); err != nil {
				return err
			}
			if err := swap(unix.RENAME_NOREPLACE); err != unix.EEXIST {
				return err
			}
			return swap(unix.RENAME_EXCHANGE)
		})
	})
}

// unlessUnseen runs a change to something new, of which a stale site may not
// have heard. The look-up then fails, and the change is never asked for.
func (k caller) unlessUnseen(c *Call, change func() error) error {
	stale, err := k.flagged(change)
	if stale && isAbsent(err) {
		c.Negative, c.Stale = true, true
		return nil
	}
	return err
}

// byName records a call that may be declined with the given error.
func (k caller) byName(op Op, name string, declined error, call func() error) *Call {
	return k.do(op, name, func(c *Call) error {
		stale, err := k.flagged(call)
		if errors.Is(err, declined) {
			c.Negative, c.Stale = true, stale
			return nil
		}
		return err
	})
}

func (k caller) removeFile(name string) *Call {
	return k.byName(Remove, name, fs.ErrNotExist, func() error { return k.remove(name, false) })
}

func isOwnName(name string) bool { return strings.HasPrefix(name, "new/") }

func isDirName(name string) bool { return strings.HasSuffix(name, ".d") }

func (k caller) make(name string) *Call {
	return k.byName(Make, name, fs.ErrExist, func() error {
		if isDirName(name) {
			return k.mkdir(name)
		}
		f, err := k.open(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL)
		if err == nil {
			f.Close() // the name was safe before this
		}
		return err
	})
}

func (k caller) unmake(name string) *Call {
	return k.byName(Unmake, name, fs.ErrNotExist, func() error { return k.remove(name, isDirName(name)) })
}

func (k caller) probe(name string) {
	k.do(Probe, name, func(c *Call) (err error) {
		if c.Stale, err = k.flagged(func() error { return k.stat(name) }); err == nil {
			c.Value = 1
		} else if isAbsent(err) {
			return nil
		}
		return err
	})
}

// growth is the most that a save or an append of another client's adds to a file.
const growth = 512 << 10

// fetch returns a file's bytes, or none if it is absent. On a mount the file may have
// changed between the fstat and the read, so that asks for all that it could have.
func (k caller) fetch(c *Call, name string, meanwhile func()) (data []byte, err error) {
	f, err := k.open(name, os.O_RDONLY)
	if isAbsent(err) {
		c.Stale, err = k.flagged(func() (err error) {
			f, err = k.open(name, os.O_RDONLY)
			return err
		})
		if isAbsent(err) {
			c.Absent = true
			return nil, nil
		}
	}
	if err != nil {
		return nil, err
	}
	defer f.Close()
	meanwhile()
	size, err := f.size()
	if err != nil {
		return nil, err
	}
	if k.isMount() {
		size += int64(growth)
	}
	data = make([]byte, size)
	n, err := f.ReadAt(data, 0)
	if err != nil && err != io.EOF {
		return nil, err
	}
	c.Stale, err = f.stale()
	return data[:n], err
}

func (k caller) read(name string, meanwhile func()) *Call {
	file, offset := slotOf(name)
	defer k.own(file)()
	return k.do(Read, name, func(c *Call) error {
		data, err := k.fetch(c, file, meanwhile)
		if size := int64(len(data)); offset >= 0 {
			data = data[min(offset, size):min(offset+slotBytes, size)]
			if len(bytes.Trim(data, "\x00")) == 0 {
				data = nil // a hole
			}
			c.Value, c.Torn = identify(data)
		} else {
			c.Value, c.Records, c.Torn = identifyLayers(data)
			if c.Torn != "" && isOwnName(name) && isStartOfSave(data) {
				c.Partial, c.Torn = true, ""
			}
		}
		return err
	})
}

func (k caller) readLog(name string) {
	defer k.own(name)()
	k.do(ReadLog, name, func(c *Call) error {
		data, err := k.fetch(c, name, atOnce)
		c.Records, c.Torn = identifyAll(data)
		return err
	})
}

// appendTo adds a record through *f, which it opens if need be, and gives up
// after a failure.
func (k caller) appendTo(f *file, life *int32, name string, value uint64) *Call {
	defer k.own(name)()
	return k.do(Append, name, func(c *Call) error {
		c.Value = value
		if *f != nil && *life != k.lives.Load() {
			(*f).Close() // its mount has died
			*f = nil
		}
		if *life = k.lives.Load(); *f == nil {
			opened, err := k.open(name, os.O_WRONLY|os.O_CREATE|os.O_APPEND)
			if err != nil {
				return err
			}
			*f = opened
		}
		_, err := (*f).Write(contents(value, recordBytes))
		if err == nil {
			err = (*f).Sync()
		}
		if err != nil {
			(*f).Close()
			*f = nil
		}
		return err
	})
}

func (k caller) isMount() bool {
	_, ok := k.door.(*mountDoor)
	return ok
}

// count adds one to a number, guarded only by flock.
func (k caller) count(name string) *Call {
	return k.do(Count, name, func(c *Call) error {
		f, err := k.open(name, os.O_RDWR|os.O_CREATE)
		if err != nil {
			return err
		}
		defer f.Close()
		fd := int(f.(mountFile).Fd())
		if err := unix.Flock(fd, unix.LOCK_EX|unix.LOCK_NB); err == unix.EWOULDBLOCK {
			c.Negative = true
			return nil
		} else if err != nil {
			return err
		}
		var number [8]byte
		if _, err := f.ReadAt(number[:], 0); err != nil && err != io.EOF {
			return err
		}
		c.Value = binary.LittleEndian.Uint64(number[:]) + 1
		if _, err := f.WriteAt(binary.LittleEndian.AppendUint64(nil, c.Value), 0); err != nil {
			return err
		}
		return unix.Flock(fd, unix.LOCK_UN)
	})
}

func atOnce() {}
