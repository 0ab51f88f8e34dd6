package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// Stored bytes belong to one inode, so a file that needs a new one can come back only as a copy.
// This file carries the bytes. The primary decides all the rest.

const copiedAtOnce = 16

func (r *snapshotRestore) copyAll(ctx context.Context, copies []*wire.SnapshotCopy) error {
	copies = r.thoseThatFit(ctx, copies)
	var copying errgroup.Group
	copying.SetLimit(copiedAtOnce)
	for _, one := range copies {
		copying.Go(func() error {
			if copied, err := r.copyFile(ctx, one); copied || err != nil {
				r.note(string(one.Path), err)
			}
			return ctx.Err()
		})
	}
	return copying.Wait()
}

// thoseThatFit leaves every copy that takes room, if the project surely cannot hold them all. To make some would only fill it.
// Whatever cannot be measured is left for the primary to judge.
func (r *snapshotRestore) thoseThatFit(ctx context.Context, copies []*wire.SnapshotCopy) (fitting []*wire.SnapshotCopy) {
	if len(copies) < 2 {
		return copies
	}
	project, _ := r.top.ProjectOf(ctx, ".")
	if project == nil || project.MaxBytes == 0 {
		return copies
	}
	growth, needed, room := make([]int64, len(copies)), int64(0), max(project.MaxBytes-project.Bytes, 0)
	for i, one := range copies {
		present, err := r.bytesIn(ctx, string(one.Path))
		if err == nil || errors.Is(err, wire.NotFound) {
			old, _ := r.bytesIn(ctx, path.Join(SnapshotsDir, r.snapshot, string(one.Path)))
			growth[i], needed = old-present, needed+old-present
		}
	}
	for i, one := range copies {
		if needed <= room || growth[i] <= 0 {
			fitting = append(fitting, one)
			continue
		}
		r.note(string(one.Path), wire.Errorf(wire.OverQuota,
			"the copies need %d bytes, and the project has room for %d; move back what was renamed, or restore less", needed, room))
	}
	return fitting
}

// bytesIn returns what a file counts for in a quota.
func (r *snapshotRestore) bytesIn(ctx context.Context, name string) (sum int64, err error) {
	f, err := r.openSparse(ctx, name)
	if err != nil {
		return 0, err
	}
	for _, s := range f.data {
		sum += s.end - s.start
	}
	return sum, f.Close()
}

// note counts the outcome of one copy.
func (r *snapshotRestore) note(below string, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if err == nil {
		r.done.Changed++
		return
	}
	r.done.Left++
	r.explain(below, fmt.Errorf("it could not be copied back: %w", err))
}

func (r *snapshotRestore) copyFile(ctx context.Context, one *wire.SnapshotCopy) (copied bool, err error) {
	source, err := r.openSparse(ctx, path.Join(SnapshotsDir, r.snapshot, string(one.Path)))
	if err != nil {
		return false, err
	}
	defer source.Close()
	if source.handle.Attr().GetSnapshot() != one.Snapshot {
		return false, wire.Errorf(wire.Changed, "another snapshot has taken that name")
	} else if one.Alike && r.hasBytesOf(ctx, string(one.Path), source) {
		return false, nil
	}
	create := NewFile{Mode: 0o600, Replace: Unlink}.request()
	create.Restores = one
	u, err := r.top.upload(ctx, string(one.Path), false, create, nil)
	if err != nil {
		return false, err
	}
	defer u.Abort()
	if err := source.copyTo(u, u.Skip, fewerStretches(source.data, MaxUploadRanges)); err != nil {
		return false, err
	}
	_, err = u.Commit()
	return true, err
}

func (r *snapshotRestore) hasBytesOf(ctx context.Context, name string, source *sparseFile) bool {
	present, err := r.openSparse(ctx, name)
	if err != nil {
		return false
	}
	defer present.Close()
	for _, data := range slices.CompactFunc([][]stretch{source.data, present.data}, slices.Equal) {
		was, is, skip := sha256.New(), sha256.New(), func(int64) error { return nil }
		if source.copyTo(was, skip, data) != nil || present.copyTo(is, skip, data) != nil || !bytes.Equal(was.Sum(nil), is.Sum(nil)) {
			return false
		}
	}
	return present.size == source.size
}

// A sparseFile is an open file, and the stretches of it that are no holes.
type sparseFile struct {
	*File
	size int64
	data []stretch
}

type stretch struct{ start, end int64 }

func (r *snapshotRestore) openSparse(ctx context.Context, name string) (*sparseFile, error) {
	opened, err := r.top.Open(ctx, name)
	if err != nil {
		return nil, err
	}
	f := &sparseFile{File: opened, size: int64(opened.handle.Attr().GetSize())}
	for s := (stretch{}); ; f.data = append(f.data, s) {
		if s.start, s.end, err = f.NextData(s.end); errors.Is(err, io.EOF) {
			return f, nil
		} else if err != nil {
			return nil, errors.Join(err, f.Close())
		}
	}
}

// copyTo writes out some stretches in order, and gives skip the length of each gap.
func (f *sparseFile) copyTo(w io.Writer, skip func(int64) error, data []stretch) error {
	var at int64
	for _, s := range data {
		if err := skip(s.start - at); err != nil {
			return err
		}
		if _, err := io.CopyN(w, io.NewSectionReader(f, s.start, s.end-s.start), s.end-s.start); err != nil {
			return err
		}
		at = s.end
	}
	return skip(f.size - at)
}

// fewerStretches fills in the shortest holes, until at most so many stretches are left.
func fewerStretches(data []stretch, most int) []stretch {
	if len(data) <= most {
		return data
	}
	var holes []stretch
	for i, s := range data[1:] {
		holes = append(holes, stretch{data[i].end, s.start})
	}
	slices.SortStableFunc(holes, func(a, b stretch) int { return cmp.Compare(b.end-b.start, a.end-a.start) })
	holes = holes[:most-1]
	slices.SortFunc(holes, func(a, b stretch) int { return cmp.Compare(a.start, b.start) })
	start, fewer := data[0].start, make([]stretch, 0, most)
	for _, hole := range holes {
		start, fewer = hole.end, append(fewer, stretch{start, hole.start})
	}
	return append(fewer, stretch{start, data[len(data)-1].end})
}
