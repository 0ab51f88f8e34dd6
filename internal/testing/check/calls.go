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
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/testing/adapter"
)

// caller makes calls through a client, and records them.
type caller struct {
	*adapter.Client
	recorder *Recorder
	audit    bool
	owners   *sync.Map // name to *sync.Mutex, for all the callers of this client
}

func newCaller(c *adapter.Client, r *Recorder) caller {
	return caller{Client: c, recorder: r, owners: new(sync.Map)}
}

// own keeps a mount's other workers off a file, since they would share its view.
func (k caller) own(name string) (release func()) {
	if !k.isMount() {
		return func() {}
	}
	owner, _ := k.owners.LoadOrStore(name, new(sync.Mutex))
	owner.(*sync.Mutex).Lock()
	return owner.(*sync.Mutex).Unlock
}

// do times and records a call. A change comes with all that it means to do, and the body
// fills in what it saw.
func (k caller) do(c Call, body func(*Call) error) *Call {
	defer k.Use()()
	return k.record(&c, body)
}

func (k caller) record(c *Call, body func(*Call) error) *Call {
	c.Client, c.Site, c.Audit = k.Name, k.Site, k.audit
	k.recorder.begin(c)
	gone := k.Gone()
	if err := body(c); err != nil {
		c.Errno, c.Detail, c.Unsent = errnoOf(err), err.Error(), gone
	}
	if c.Errno == "EIO" && k.Kind == adapter.KindGateway && k.Dead() {
		c.Errno = "ECONNABORTED" // as from a mount that is killed
	}
	c.End = k.recorder.now()
	k.recorder.add(entry{Call: c})
	return c
}

func isAbsent(err error) bool { return errors.Is(err, fs.ErrNotExist) }

// errnoOf names an error as a program would see it. EIO comes last, since the
// client's flag of staleness is one too.
func errnoOf(err error) string {
	for _, errno := range []syscall.Errno{unix.EROFS, unix.ENOSPC, unix.ENOENT, unix.EEXIST, unix.ESTALE, unix.EACCES, unix.EINTR, unix.EIO} {
		if errors.Is(err, errno) {
			return unix.ErrnoName(errno)
		}
	}
	if errno, ok := errors.AsType[syscall.Errno](err); ok {
		return unix.ErrnoName(errno)
	}
	return "OTHER"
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
	f, err := k.Files.Open(name, flag)
	if err != nil {
		return err
	}
	return k.writeAndClose(f, name, contents(value, size), offset, pause)
}

// writeAndClose writes two halves, with a pause between them. A child that this process forks
// just then closes its copy of the descriptor, which on a mount saves the first half. So a
// file that others write too gets all the bytes in one call.
func (k caller) writeAndClose(f adapter.File, name string, data []byte, offset int64, pause func()) error {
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
	if isOverwritten(name) {
		size += -size & (blockBytes - 1) // so that a reader can tell whose end shows after it
	}
	if !k.isMount() || offset >= 0 {
		return k.do(Call{Op: Save, Path: name, Value: value, Size: size}, func(*Call) error {
			return k.write(name, value, size, pause)
		})
	}
	defer k.Use()()
	var f adapter.File
	emptied := k.record(&Call{Op: Empty, Path: name}, func(*Call) (err error) {
		f, err = k.Files.Open(name, overwriting)
		return err
	})
	if !emptied.confirmed() {
		return emptied
	}
	return k.record(&Call{Op: Save, Path: name, Value: value, Size: size, InPlace: true}, func(*Call) error {
		return k.writeAndClose(f, name, contents(value, size), 0, pause)
	})
}

func (k caller) mark(save *Call) {
	k.do(Call{Op: Mark, Path: save.Path}, func(c *Call) (err error) {
		c.Start = save.Start
		if k.Files != nil {
			c.Sites, c.Stale, err = k.Files.Sites(c.Path)
			return err
		}
		a, err := k.Get(c.Path)
		c.Sites, c.Stale = a.Sites, a.Stale
		return err
	})
}

// moveIn renames a saved file over another. That is a save of the one name and
// a removal of the other, and both are recorded.
func (k caller) moveIn(from *Call, to string) *Call {
	moved := Call{Client: k.Name, Site: k.Site, Op: Remove, Path: from.Path}
	k.recorder.begin(&moved)
	saved := k.do(Call{Op: Save, Path: to, Value: from.Value}, func(c *Call) error {
		return k.unlessUnseen(c, func() error { return k.Rename(from.Path, to) })
	})
	moved.Negative, moved.Stale, moved.Errno, moved.Detail, moved.End = saved.Negative, saved.Stale, saved.Errno, saved.Detail, k.recorder.now()
	moved.Unsent = saved.Unsent
	k.recorder.add(entry{Call: &moved})
	return saved
}

// swapIn saves a file in a new directory, and exchanges that for the directory
// of another name. No mount may go on following the path to the old one.
func (k caller) swapIn(dir, name string, value uint64, size int) {
	swap := func(flag uint) error { return k.Syscalls.Rename(dir, path.Dir(name), flag) }
	k.do(Call{Op: Save, Path: name, Value: value}, func(c *Call) error {
		return k.unlessUnseen(c, func() error {
			if err := k.Mkdir(dir); err != nil {
				return err
			}
			if err := k.write(path.Join(dir, path.Base(name)), value, size, atOnce); err != nil {
				return err
			}
			if err := swap(unix.RENAME_NOREPLACE); !errors.Is(err, unix.EEXIST) {
				return err
			}
			return swap(unix.RENAME_EXCHANGE)
		})
	})
}

// unlessUnseen runs a change to something new, of which a stale site may not
// have heard. The look-up then fails, and the change is never asked for.
func (k caller) unlessUnseen(c *Call, change func() error) error {
	stale, err := k.Files.Flagged(change)
	if stale && isAbsent(err) {
		c.Negative, c.Stale = true, true
		return nil
	}
	return err
}

// flagged makes a call by name, and returns its flag. The whole of a mount's time without a current server can
// fall between two questions about its top folder. It then tells only a thread whose next question is about the name's directory.
func (k caller) flagged(name string, call func() error) (stale bool, err error) {
	var told string
	stale, err = k.Files.Flagged(func() error {
		err := call()
		if k.isMount() && err != nil {
			told, _ = k.Syscalls.Getxattr(path.Dir(name), "user.twinfs.stale") // an error is no flag
		}
		return err
	})
	return stale || told == "1", err
}

// byName records a call that may be declined with the given error.
func (k caller) byName(op Op, name string, declined error, call func() error) *Call {
	return k.do(Call{Op: op, Path: name}, func(c *Call) error {
		stale, err := k.flagged(name, call)
		if errors.Is(err, declined) {
			c.Negative, c.Stale = true, stale
			return nil
		}
		return err
	})
}

func (k caller) removeFile(name string) *Call {
	return k.byName(Remove, name, fs.ErrNotExist, func() error { return k.Remove(name) })
}

func isOwnName(name string) bool { return strings.HasPrefix(name, "new/") }

func isOverwritten(name string) bool { return strings.HasPrefix(name, "over/") }

func isDirName(name string) bool { return strings.HasSuffix(name, ".d") }

func (k caller) make(name string) *Call {
	return k.byName(Make, name, fs.ErrExist, func() error {
		if isDirName(name) {
			return k.Mkdir(name)
		}
		f, err := k.Files.Open(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL)
		if err == nil {
			f.Close() // the name was safe before this
		}
		return err
	})
}

func (k caller) unmake(name string) *Call {
	return k.byName(Unmake, name, fs.ErrNotExist, func() error {
		if isDirName(name) {
			return k.Rmdir(name)
		}
		return k.Remove(name)
	})
}

func (k caller) probe(name string) {
	k.do(Call{Op: Probe, Path: name}, func(c *Call) (err error) {
		if c.Stale, err = k.Files.Stat(name); err == nil {
			c.Value = 1
		} else if isAbsent(err) {
			return nil
		}
		return err
	})
}

// growth is the most that a save or an append of another client's adds to a file.
const growth = 512 << 10

// readBuffers spares each read of a small file the cost of room for that growth.
var readBuffers = sync.Pool{New: func() any { return new([]byte) }}

// fetch returns a file's bytes, or none if it is absent. On a mount the file may have
// changed between the fstat and the read, so that asks for all that it could have.
func (k caller) fetch(c *Call, name string, meanwhile func()) (data []byte, err error) {
	if k.Files == nil {
		a, err := k.Get(name)
		if c.Stale, c.Absent = a.Stale, isAbsent(err); c.Absent {
			return nil, nil
		}
		return a.Data, err
	}
	f, err := k.Files.Open(name, os.O_RDONLY)
	if isAbsent(err) {
		c.Stale, err = k.flagged(name, func() (err error) {
			f, err = k.Files.Open(name, os.O_RDONLY)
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
	size, err := f.Size()
	if err != nil {
		return nil, err
	}
	if k.isMount() {
		size += int64(growth)
	}
	buffer := readBuffers.Get().(*[]byte)
	defer readBuffers.Put(buffer)
	*buffer = slices.Grow((*buffer)[:0], int(size))
	data = (*buffer)[:size]
	n, err := readAll(c, f, data)
	if err != nil && err != io.EOF {
		clear(data)
		return nil, err
	}
	data = bytes.Clone(data[:n])
	clear((*buffer)[:n]) // so that no later read can pass with bytes that it did not bring
	c.Stale, err = f.Stale()
	return data, err
}

// readAll reads a file that has just been opened. The call that finds its end brings a mount's reader up to
// date, and so may find the end of a longer save instead. So it notes which saves the first call saw.
func readAll(c *Call, f adapter.File, into []byte) (int, error) {
	oneCall, ok := f.(io.Reader)
	if !ok || !c.InPlace {
		return f.ReadAt(into, 0)
	}
	first, err := oneCall.Read(into)
	if err != nil {
		return first, err
	}
	rest, err := f.ReadAt(into[first:], int64(first))
	if rest > 0 {
		_, before, torn := identifyLayers(into[:first])
		if _, after, _ := identifyLayers(into[:first+rest]); torn == "" {
			c.ReadOn = max(len(after)-len(before), 0)
		}
	}
	return first + rest, err
}

func (k caller) read(name string, meanwhile func()) *Call {
	file, offset := slotOf(name)
	defer k.own(file)()
	// A rename or a PUT puts another file under the name, of which an open one must show nothing.
	mayChange := k.isMount() && isOverwritten(name)
	return k.do(Call{Op: Read, Path: name, InPlace: mayChange}, func(c *Call) error {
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
	k.do(Call{Op: ReadLog, Path: name}, func(c *Call) error {
		data, err := k.fetch(c, name, atOnce)
		c.Records, c.Torn = identifyAll(data)
		return err
	})
}

// logUse is what is known of the descriptor through which a worker appends.
type logUse struct {
	life  int   // the client's restarts, when it was opened
	began int64 // the start of its last append
}

// appendTo adds a record through *f, which it opens if need be, and gives up
// after a failure.
func (k caller) appendTo(f *adapter.File, use *logUse, name string, value uint64) *Call {
	defer k.own(name)()
	return k.do(Call{Op: Append, Path: name, Value: value}, func(c *Call) error {
		if *f != nil && use.life != k.Restarts() {
			(*f).Close() // its mount has died
			*f = nil
		}
		var since int64
		if *f != nil && k.isMount() {
			since = use.began
		}
		if *use = (logUse{k.Restarts(), c.Start}); *f == nil {
			opened, err := k.Files.Open(name, os.O_WRONLY|os.O_CREATE|os.O_APPEND)
			if err != nil {
				c.Unopened = true
				return err
			}
			*f = opened
		}
		_, err := (*f).Write(contents(value, recordBytes))
		if err == nil {
			c.Since, err = since, (*f).Sync()
		}
		if err != nil {
			(*f).Close()
			*f = nil
		}
		return err
	})
}

func (k caller) isMount() bool { return k.Kind == adapter.KindMount }

// count adds one to a number, guarded only by flock.
func (k caller) count(name string) *Call {
	return k.do(Call{Op: Count, Path: name}, func(c *Call) error {
		f, err := k.Files.Open(name, os.O_RDWR|os.O_CREATE)
		if err != nil {
			return err
		}
		defer f.Close()
		if err := f.Flock(unix.LOCK_EX | unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) {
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
		return f.Flock(unix.LOCK_UN)
	})
}

func atOnce() {}
