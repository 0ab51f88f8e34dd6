package client

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"sync"
	"syscall"

	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A File is an open regular file. It reads the generation that was newest when
// it was opened, from start to end, with its own writes on top; only Sync moves
// it on. Others see its writes at Sync or Close, all at once.
//
// One save holds about 32,000 writes that do not adjoin. A file that is being
// replaced whole, as by Create, may have millions. Otherwise a write beyond that
// fails with EFBIG until Sync has been called. So may one beyond about 3,000 small
// ones, or 170 large ones, over the saved bytes of a file that is in over 65,536 pieces.
//
// The context that opened it governs all its calls. If that ends before Close,
// unsaved writes are dropped.
type File struct {
	ctx   context.Context
	dir   *Dir
	name  string
	flags files.Flags

	appends bool
	stale   bool // the way to it was

	cursor sync.Mutex // taken before open
	offset int64

	open   sync.RWMutex
	handle reading       // nil once closed
	writer *files.Handle // the same, unless the file is read through a mount
}

// Open opens a file for reading.
func (d *Dir) Open(ctx context.Context, name string) (*File, error) {
	return d.OpenFile(ctx, name, os.O_RDONLY, 0)
}

// Create opens a file for reading and writing, empty, making it if need be, with
// what a default ACL gives or else mode 0644. A new name shows at once; for one that shows only when the file is
// whole, see Put. An existing file keeps its old contents until Sync or Close.
func (d *Dir) Create(ctx context.Context, name string) (*File, error) {
	return d.openFile(ctx, name, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o666, usualUmask|d.client.umask)
}

// OpenFile opens a file as [os.OpenFile] does. It knows the access modes,
// O_CREATE, O_EXCL, O_TRUNC and O_APPEND. Appends from different clients never
// overwrite or tear one another.
//
// O_TRUNC replaces the file whole: others see its old contents until the first Sync or
// Close. Only with O_APPEND, as for a log that others add to, is it emptied at once.
func (d *Dir) OpenFile(ctx context.Context, name string, flag int, perm fs.FileMode) (*File, error) {
	return d.openFile(ctx, name, flag, perm, d.client.umask)
}

func (d *Dir) openFile(ctx context.Context, name string, flag int, perm fs.FileMode, umask uint32) (f *File, err error) {
	defer d.describe(ctx, &err, "open", name)
	if flag&^(syscall.O_ACCMODE|os.O_CREATE|os.O_EXCL|os.O_TRUNC|os.O_APPEND) != 0 {
		return nil, wire.Errorf(wire.NotSupported, "open flags %#x", flag)
	}
	f = d.newFile(ctx, name, flag)
	if flag&os.O_CREATE != 0 {
		err = f.create(perm, umask)
	} else if err = f.openExisting(); errors.Is(err, wire.Gone) {
		err = f.openExisting() // as the kernel does: the name may lead to another file by now
	}
	if f.flags.Truncate { // which is a save
		err = saveOutcome(ctx, err)
	}
	if err != nil {
		return nil, err
	}
	return f, nil
}

func (d *Dir) newFile(ctx context.Context, name string, flag int) *File {
	access := flag & syscall.O_ACCMODE
	empties, appends := flag&os.O_TRUNC != 0 && access != os.O_RDONLY, flag&os.O_APPEND != 0
	return &File{ctx: ctx, dir: d, name: name, appends: appends, flags: files.Flags{
		Private: true, Read: access != os.O_WRONLY, Write: access != os.O_RDONLY,
		Truncate: empties && appends, Replace: empties && !appends,
		Exclusive: flag&os.O_EXCL != 0 && flag&os.O_CREATE != 0,
	}}
}

func (f *File) create(perm fs.FileMode, umask uint32) error {
	dir, last, err := f.dir.fileEntry(f.ctx, f.name, !f.flags.Exclusive)
	if err != nil {
		return err
	}
	c := dir.client
	if c.mount != nil {
		return errThroughMount
	}
	f.writer, err = c.engine.Create(f.ctx, c.caller, files.NewFile{Dir: dir.ref, Name: last, Mode: permissionBits(perm), Umask: umask}, f.flags)
	f.handle = f.writer
	return err
}

func (f *File) openExisting() error {
	from := f.dir
	if f.flags.Write {
		from = from.toChange()
	} else if from.client.uncached {
		from = new(*from)
		from.opening = true
	}
	at, err := from.walk(f.ctx, f.name, true)
	if err != nil {
		return err
	}
	return f.openAt(at)
}

func (f *File) openAt(at *place) (err error) {
	switch at.kind {
	case syscall.S_IFREG:
	case syscall.S_IFDIR:
		return flagged(wire.IsDirectory, at.stale)
	default:
		return flagged(wire.Errorf(wire.NotSupported, "not a regular file"), at.stale)
	}
	f.flags.Stale = at.stale
	if err := f.attach(at); err != nil {
		return flagged(files.BeyondReach(err, at.stale), at.stale)
	}
	if f.handle.Stale() {
		at.client.staleAnswers.Add(1)
	}
	f.stale = at.stale
	return nil
}

// use runs a call on the handle, if the file is still open and its mode allows.
func (f *File) use(op string, allowed bool, call func(reading) error) (err error) {
	defer f.dir.describe(f.ctx, &err, op, f.name)
	f.open.RLock()
	defer f.open.RUnlock()
	switch {
	case f.handle == nil:
		return fs.ErrClosed
	case !allowed:
		return syscall.EBADF
	case f.ctx.Err() != nil:
		return f.ctx.Err()
	}
	return call(f.handle)
}

// Stat describes the generation that the file is reading, with its own writes.
func (f *File) Stat() (info *Info, err error) {
	err = f.use("stat", true, func(h reading) error {
		info = &Info{name: path.Base(f.name), attr: h.Attr(), sites: f.dir.client.siteNames(h.Sites()), stale: f.stale || h.Stale()}
		return nil
	})
	return info, err
}

// ReadAt implements [io.ReaderAt].
func (f *File) ReadAt(p []byte, offset int64) (n int, err error) {
	err = f.use("read", f.flags.Read, func(h reading) (err error) {
		if offset < 0 {
			return wire.Invalid
		}
		n, err = h.ReadAt(f.ctx, p, offset)
		return files.BeyondReach(err, h.Stale())
	})
	if err == nil && n < len(p) {
		err = io.EOF
	}
	return n, err
}

// Read implements [io.Reader].
func (f *File) Read(p []byte) (int, error) {
	f.cursor.Lock()
	defer f.cursor.Unlock()
	n, err := f.ReadAt(p, f.offset)
	f.offset += int64(n)
	if n > 0 && err == io.EOF {
		err = nil
	}
	return n, err
}

// WriteAt implements [io.WriterAt]. A file opened with O_APPEND refuses it.
func (f *File) WriteAt(p []byte, offset int64) (int, error) {
	err := f.use("write", f.flags.Write, func(reading) error {
		if offset < 0 || f.appends {
			return wire.Invalid
		}
		return f.writer.WriteAt(f.ctx, p, offset)
	})
	if err != nil {
		return 0, err
	}
	return len(p), nil
}

// Write implements [io.Writer].
func (f *File) Write(p []byte) (int, error) {
	f.cursor.Lock()
	defer f.cursor.Unlock()
	if !f.appends {
		n, err := f.WriteAt(p, f.offset)
		f.offset += int64(n)
		return n, err
	}
	n := 0
	err := f.use("write", f.flags.Write, func(reading) error {
		if err := f.writer.Append(f.ctx, p); err != nil {
			return err
		}
		n, f.offset = len(p), int64(f.writer.Attr().GetSize())
		return nil
	})
	return n, err
}

// Seek implements [io.Seeker].
func (f *File) Seek(offset int64, whence int) (int64, error) {
	f.cursor.Lock()
	defer f.cursor.Unlock()
	err := f.use("seek", true, func(h reading) error {
		switch whence {
		case io.SeekStart:
		case io.SeekCurrent:
			offset += f.offset
		case io.SeekEnd:
			offset += int64(h.Attr().GetSize())
		default:
			return wire.Invalid
		}
		if offset < 0 {
			return wire.Invalid
		}
		f.offset = offset
		return nil
	})
	return f.offset, err
}

// NextData returns the first stretch of bytes, from offset on, that is not in a hole.
// If there is none, the error is [io.EOF].
func (f *File) NextData(offset int64) (start, end int64, err error) {
	err = f.use("seek", f.flags.Read, func(h reading) (err error) {
		if start, err = h.SeekData(f.ctx, offset); err == nil && start >= 0 {
			end, err = h.SeekHole(f.ctx, start)
		}
		return err
	})
	if err == nil && start < 0 {
		return 0, 0, io.EOF
	}
	return start, end, err
}

// Truncate sets the size, and saves the file as Sync does.
func (f *File) Truncate(size int64) error {
	return f.use("truncate", f.flags.Write, func(reading) error {
		if size < 0 {
			return wire.Invalid
		}
		return saveOutcome(f.ctx, f.writer.Truncate(f.ctx, size))
	})
}

// Sync saves the writes so far as a new generation, and moves on to the newest.
func (f *File) Sync() error {
	return f.use("sync", f.writer != nil, func(reading) error { return saveOutcome(f.ctx, f.writer.Sync(f.ctx)) })
}

// Close saves the writes, and releases the file even if that fails.
func (f *File) Close() (err error) {
	defer f.dir.describe(f.ctx, &err, "close", f.name)
	f.open.Lock()
	h := f.handle
	f.handle = nil
	f.open.Unlock()
	switch {
	case h == nil:
		return fs.ErrClosed
	case !f.flags.Write:
		h.Discard()
		return nil
	case f.ctx.Err() != nil:
		h.Discard()
		return f.ctx.Err()
	}
	return saveOutcome(f.ctx, f.writer.Close(f.ctx))
}

// saveOutcome allows for the fact that a save goes on when its caller gives up, or
// runs out of time. The engine reports a deadline as wire.Unreachable.
func saveOutcome(ctx context.Context, err error) error {
	if errors.Is(err, wire.Interrupted) || errors.Is(err, wire.Unreachable) && ctx.Err() != nil {
		return wire.Errorf(wire.Unknown, "the save was under way")
	}
	return err
}
