package bench

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

// A worker is one caller, with its own mounts, buffers and timings. It makes
// plain system calls, since package os would add polls and stats of its own.
type worker struct {
	*Options
	on, from  string // the run's folder under the worker's two mounts
	want, got []byte
	took      map[string][]time.Duration // by kind of call
	opening   time.Duration              // how long the latest check took to open its file
}

func newWorker(o *Options, i int) *worker {
	buffer := min(max(o.Size+1, logRecord), 1<<20)
	return &worker{
		Options: o,
		on:      filepath.Join(o.On[i%len(o.On)], o.Folder()),
		from:    filepath.Join(o.From[i%len(o.From)], o.Folder()),
		want:    make([]byte, buffer+16),
		got:     make([]byte, buffer),
		took:    map[string][]time.Duration{},
	}
}

// since records a call that began, or was due, at start.
func (w *worker) since(kind string, start time.Time) {
	w.took[kind] = append(w.took[kind], time.Since(start))
}

func (w *worker) timed(kind string, call func() error) error {
	defer w.since(kind, time.Now())
	return call()
}

// write saves file number n at path, opening it as fopen does for "w".
func (w *worker) write(path string, n int) error { return w.create(path, n, syscall.O_TRUNC) }

// writeAndRename saves file number n so that it appears whole or not at all.
func (w *worker) writeAndRename(path string, n int) error {
	if err := w.create(path+".tmp", n, syscall.O_EXCL); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}

// save saves file number n under a folder, in the way that the options ask for.
func (w *worker) save(folder string, n int) error {
	if w.Publish {
		return w.writeAndRename(w.path(folder, n), n)
	}
	return w.write(w.path(folder, n), n)
}

func (w *worker) create(path string, n, flag int) error {
	flag |= syscall.O_WRONLY | syscall.O_CREAT
	fd, err := open(path, flag)
	if w.Tree != nil && errors.Is(err, syscall.ENOENT) { // the first file of its directory
		if err = os.MkdirAll(filepath.Dir(path), 0o755); err == nil {
			fd, err = open(path, flag)
		}
	}
	if err != nil {
		return err
	}
	err = w.fill(fd, n, 0, w.sizeOf(n))
	defer w.since("close", time.Now())
	if err == nil && w.Fsync {
		_, err = uninterrupted(func() (int, error) { return 0, syscall.Fsync(fd) })
	}
	if err = cmp.Or(err, syscall.Close(fd)); err != nil {
		return fmt.Errorf("save %s: %w", path, err)
	}
	return nil
}

// fill writes bytes from..to of file number n.
func (w *worker) fill(fd, n, from, to int) error {
	for from < to {
		data, err := w.contents(n, from, min(to-from, len(w.got)))
		if err != nil {
			return err
		}
		wrote, err := uninterrupted(func() (int, error) { return syscall.Write(fd, data) })
		if err != nil {
			return err
		}
		from += wrote
	}
	return nil
}

// contents returns length bytes of file number n from offset at, in the worker's buffer.
func (w *worker) contents(n, at, length int) ([]byte, error) {
	if w.Tree != nil {
		return w.want[:length], w.Tree.read(w.want[:length], n, at)
	}
	return w.generate(w.want, n, at, length), nil
}

// check fails unless path holds exactly the first size bytes of file number n.
func (w *worker) check(path string, n, size int) error {
	began := time.Now()
	fd, err := open(path, syscall.O_RDONLY)
	if w.opening = time.Since(began); err != nil {
		return err
	}
	defer syscall.Close(fd)
	for at := 0; ; {
		got, err := uninterrupted(func() (int, error) { return syscall.Read(fd, w.got) })
		switch {
		case err != nil:
			return fmt.Errorf("read %s: %w", path, err)
		case got == 0 && at == size:
			return nil
		case got == 0:
			return fmt.Errorf("%w: %s ends at %d, not %d", ErrWrongAnswer, path, at, size)
		case at+got > size:
			return fmt.Errorf("%w: %s goes on after %d bytes", ErrWrongAnswer, path, size)
		}
		if want, err := w.contents(n, at, got); err != nil {
			return err
		} else if !bytes.Equal(w.got[:got], want) {
			return fmt.Errorf("%w: %s differs in bytes %d to %d", ErrWrongAnswer, path, at, at+got)
		}
		at += got
	}
}

func checkSize(path string, size int) error {
	got, err := fileSize(path)
	switch {
	case err != nil:
		return fmt.Errorf("stat %s: %w", path, err)
	case got != size:
		return fmt.Errorf("%w: %s has size %d, not %d", ErrWrongAnswer, path, got, size)
	}
	return nil
}

func checkAbsent(path string) error {
	if _, err := fileSize(path); err != syscall.ENOENT {
		return fmt.Errorf("%w: stat of absent %s gives %v", ErrWrongAnswer, path, err)
	}
	return nil
}

func fileSize(path string) (int, error) {
	return uninterrupted(func() (int, error) {
		var st syscall.Stat_t
		err := syscall.Stat(path, &st)
		return int(st.Size), err
	})
}

func open(path string, flags int) (int, error) {
	fd, err := uninterrupted(func() (int, error) { return syscall.Open(path, flags|syscall.O_CLOEXEC, 0o644) })
	if err != nil {
		return 0, fmt.Errorf("open %s: %w", path, err)
	}
	return fd, nil
}

// uninterrupted repeats a call that a signal cut short. Go's scheduler sends
// signals of its own, and any signal may interrupt a call on a FUSE mount.
func uninterrupted(call func() (int, error)) (int, error) {
	for {
		if n, err := call(); err != syscall.EINTR {
			return n, err
		}
	}
}
