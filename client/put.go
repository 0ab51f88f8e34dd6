package client

import (
	"bytes"
	"context"
	"io"
	"io/fs"
	"strings"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// usualUmask limits a new file for which no permissions were asked.
const usualUmask = 0o022

// PutOptions are what Put saves along with the contents.
type PutOptions struct {
	// Mode, unless zero, becomes the file's permissions. Otherwise it has those of the file
	// that it replaces, or else what its directory's default ACL gives, or else 0644.
	Mode fs.FileMode
	// ModTime, unless zero, becomes its modification time.
	ModTime time.Time
	// Exclusive makes Put fail if the name exists.
	Exclusive bool
	// IfVersion, unless zero, makes Put fail with ErrChanged if, at the moment of
	// saving, the name does not have that version.
	IfVersion Version
	// Digests are worked out on the way, and kept with the file if the grid takes the
	// client's word for them: see [Algorithm].
	Digests []Algorithm
}

// Put saves all that r yields as the file at name, in one step: until it is whole
// and safe, readers see the old file or none. An error from r, or the end of ctx,
// aborts it and changes nothing, unless the error is ErrUnknownOutcome.
//
// The path is followed again once r has ended, and the file goes where it leads then.
// If a symbolic link has been made or changed so that it leads to another path, Put fails with ErrChanged.
// The file is a new one, which takes the name as it would by a rename. So the caller
// must be allowed to remove what has the name at that moment, and its other names and its
// readers keep the old contents. The caller must also be allowed to write to the old
// file, and to read it unless they own it. The new one gets its owner, group,
// permissions, ACL and extended attributes, and the next generation.
//
// It is also the fastest way to save a file, taking one commit where Create and
// Close take two. If r is a long [File] of the same Client, the stores copy it as for [Upload.CopyFrom].
func (d *Dir) Put(ctx context.Context, name string, r io.Reader, o PutOptions) error {
	_, err := d.PutStat(ctx, name, r, o)
	return err
}

// PutStat is Put, and describes the very generation that it saved. If a failover delayed
// the answer, all but the version and size may be those of a later change.
func (d *Dir) PutStat(ctx context.Context, name string, r io.Reader, o PutOptions) (*Info, error) {
	attrs := Attrs{ModTime: o.ModTime}
	if o.Mode != 0 {
		attrs.Mode = &o.Mode
	}
	return d.put(ctx, name, r, o, &wire.Create{Mode: 0o666, Umask: usualUmask | d.client.umask, Change: attrs.change()})
}

// WriteFile saves data as Put does. A new file gets perm.
func (d *Dir) WriteFile(ctx context.Context, name string, data []byte, perm fs.FileMode) error {
	_, err := d.put(ctx, name, bytes.NewReader(data), PutOptions{}, &wire.Create{Mode: permissionBits(perm), Umask: d.client.umask})
	return err
}

var errRedirected = wire.Errorf(wire.Changed, "a symbolic link on the way was made or changed during the upload, so nothing was saved")

type copyBuffer [128 << 10]byte

var copyBuffers = sync.Pool{New: func() any { return new(copyBuffer) }}

func (d *Dir) put(ctx context.Context, name string, r io.Reader, o PutOptions, create *wire.Create) (_ *Info, err error) {
	defer d.describe(ctx, &err, "save", name)
	if !o.Exclusive {
		create.Replace = wire.Create_OVERWRITE
	}
	if f, size := smallFile(r); f != nil {
		if start, cannot := f.Seek(0, io.SeekCurrent); cannot == nil {
			defer func() {
				if err != nil { // the caller may mend what was wrong with the name, and give the same file again
					_, _ = f.Seek(start, io.SeekStart) // that fails only once it is closed
				}
			}()
			if r, err = takeInHand(f, size); err != nil {
				return nil, err
			}
		}
	}
	begun, atHand := create.CloneVT(), isAtHand(r)
	if atHand { // so nothing is asked about the old file, which would take longer than an upload in vain
		begun.Replace = wire.Create_NEVER
	}
	u, err := d.upload(ctx, name, !o.Exclusive, begun, o.Digests)
	if err != nil {
		return nil, err
	}
	defer u.Abort()
	if from, ok := r.(*File); ok {
		if err := u.copyRest(from); err != nil {
			return nil, err
		}
	}
	if err := fill(ctx, u.put, io.TeeReader(r, u.sums)); err != nil {
		return nil, err
	}
	dir, last := u.dir, []byte(u.name)
	if !atHand { // that may have taken hours, and the directory that the path led to may be a backup by now
		if dir, last, err = d.fileEntry(ctx, name, !o.Exclusive); err != nil {
			return nil, err
		}
	}
	if dir.Path() != u.dir.Path() || string(last) != u.name {
		return nil, errRedirected
	}
	u.aimAt(dir, last, create.CloneVT(), o.IfVersion)
	return u.commit()
}

// isAtHand reports whether contents are small, and are all in memory already. See journal/246-go-and-the-gateways-from-a-centre.md.
func isAtHand(r io.Reader) bool {
	switch r.(type) {
	case *bytes.Reader, *bytes.Buffer, *strings.Reader:
		return r.(interface{ Len() int }).Len() <= 8<<20
	}
	return false
}

// smallFile returns r and its size, if it is a small regular file that can seek, and otherwise nil.
func smallFile(r io.Reader) (io.ReadSeeker, int64) {
	const most = 1 << 20
	var info fs.FileInfo
	var err error
	switch f := r.(type) {
	case fs.File:
		info, err = f.Stat()
	case *File:
		info, err = f.Stat()
	default:
		return nil, 0
	}
	f, seeks := r.(io.ReadSeeker)
	if !seeks || err != nil || !info.Mode().IsRegular() || info.Size() > most {
		return nil, 0
	}
	return f, max(0, info.Size())
}

// takeInHand reads the whole of a small file, so that it is at hand.
func takeInHand(r io.Reader, size int64) (io.Reader, error) {
	held := make([]byte, size+1)
	for n := 0; n < len(held); {
		more, err := r.Read(held[n:])
		if n += more; err == io.EOF {
			return bytes.NewReader(held[:n]), nil
		} else if err != nil {
			return nil, err
		}
	}
	return io.MultiReader(bytes.NewReader(held), r), nil // it is longer than it said
}

// copyRest has the stores copy as much as they can of what a file has yet to yield, and moves its offset past that.
func (u *Upload) copyRest(from *File) error {
	info, err := from.Stat()
	from.cursor.Lock()
	defer from.cursor.Unlock()
	for n := int64(1); n > 0 && err == nil; from.offset += n {
		n, err = u.copyFrom(from, from.offset, info.Size()-from.offset)
	}
	return err
}

func fill(ctx context.Context, put putter, r io.Reader) error {
	buffer := copyBuffers.Get().(*copyBuffer)
	defer copyBuffers.Put(buffer)
	for ctx.Err() == nil {
		n, err := r.Read(buffer[:])
		if n > 0 {
			if err := put.Write(ctx, buffer[:n]); err != nil {
				return err
			}
		}
		if err == io.EOF {
			break
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// ReadFile returns the whole of one generation of a file.
func (d *Dir) ReadFile(ctx context.Context, name string) ([]byte, error) {
	f, err := d.Open(ctx, name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(f)
}
