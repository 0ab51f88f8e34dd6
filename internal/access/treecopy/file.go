package treecopy

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync/atomic"
)

// leaf copies anything but a directory.
func (j *Job) leaf(ctx context.Context, from, to entry) error {
	kind := from.info.Mode().Type()
	if kind != 0 && kind != fs.ModeSymlink {
		return fmt.Errorf("%s is a device, pipe or socket, and was left out", from)
	}
	if err := j.makeWay(ctx, from, &to); err != nil {
		return err
	}
	if kind == fs.ModeSymlink {
		return j.symlink(ctx, from, to)
	}
	return j.file(ctx, from, to)
}

func (j *Job) symlink(ctx context.Context, from, to entry) error {
	target, err := from.dir.readlink(ctx, from.name)
	if err != nil {
		return err
	}
	if to.info != nil {
		if old, err := to.dir.readlink(ctx, to.name); err == nil && old == target {
			j.unchanged.Add(1)
			return nil
		}
	}
	if err := to.sure(); err != nil {
		return err
	}
	err = j.change("link", to, func() error {
		if to.info != nil {
			if err := to.dir.removeAll(ctx, to.name); err != nil {
				return err
			}
		}
		return to.dir.symlink(ctx, target, to.name)
	})
	if err == nil {
		j.copied.Add(1)
	}
	return err
}

func (j *Job) file(ctx context.Context, from, to entry) error {
	same, err := j.sameContents(ctx, from, to)
	if err != nil {
		return err
	}
	if !same {
		if err := j.change("copy", to, func() error { return j.transfer(ctx, from, to) }); err != nil {
			return err
		}
		if j.copied.Add(1); j.DryRun {
			j.bytes.Add(from.info.Size())
		}
		return nil
	}
	j.unchanged.Add(1)
	j.skippedBytes.Add(from.info.Size())
	mode, modTime := from.info.Mode().Perm(), from.info.ModTime()
	if to.info.Mode().Perm() == mode && to.info.ModTime().Equal(modTime) {
		return nil
	}
	return j.change("attrs", to, func() error { return setAttrs(ctx, to, to.info, mode, modTime) })
}

// transfer takes the time from the open file before it reads. So a source that
// changes meanwhile ends up with a later time than its copy, and is copied again
// by the next run.
func (j *Job) transfer(ctx context.Context, from, to entry) error {
	source, err := from.dir.open(ctx, from.name)
	if err != nil {
		return err
	}
	defer source.Close()
	info, err := source.Stat()
	if err != nil {
		return err
	}
	return to.dir.put(ctx, to, &meter{ctx: ctx, source: source, total: &j.bytes}, info.Mode().Perm(), info.ModTime())
}

func (j *Job) sameContents(ctx context.Context, from, to entry) (bool, error) {
	switch {
	case to.info == nil || to.info.Size() != from.info.Size():
		return false, nil
	case !j.Checksum:
		return to.info.ModTime().Equal(from.info.ModTime()), nil
	}
	a, err := from.dir.open(ctx, from.name)
	if err != nil {
		return false, err
	}
	defer a.Close()
	b, err := to.dir.open(ctx, to.name)
	if err != nil {
		return false, err
	}
	defer b.Close()
	return equal(ctx, a, b, min(from.info.Size()+1, 256<<10))
}

func equal(ctx context.Context, a, b io.Reader, chunk int64) (bool, error) {
	read := func(r io.Reader, p []byte) ([]byte, error) {
		n, err := io.ReadFull(r, p)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			err = nil
		}
		return p[:n], err
	}
	for bufferA, bufferB := make([]byte, chunk), make([]byte, chunk); ; {
		x, errA := read(a, bufferA)
		y, errB := read(b, bufferB)
		if err := cmp.Or(errA, errB, ctx.Err()); err != nil || !bytes.Equal(x, y) {
			return false, err
		}
		if len(x) < len(bufferA) {
			return true, nil
		}
	}
}

// A meter counts the bytes that are read, and stops when its context ends.
type meter struct {
	ctx    context.Context
	source io.Reader
	total  *atomic.Int64
}

func (m *meter) Read(p []byte) (int, error) {
	if err := m.ctx.Err(); err != nil {
		return 0, err
	}
	n, err := m.source.Read(p)
	m.total.Add(int64(n))
	return n, err
}
