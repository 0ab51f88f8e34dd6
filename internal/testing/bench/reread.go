package bench

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"
)

// rereadWriters save the tree, however few its readers are.
const rereadWriters = 64

// reread is how results are used: a tree that was saved elsewhere is listed, examined and
// read, and then all that is done again. A file counts once for its three calls.
func (r *run) reread(ctx context.Context) error {
	writers := make([]*worker, rereadWriters)
	for i := range writers {
		writers[i] = newWorker(&r.Options, i)
	}
	saved, _, err := each(ctx, writers, r.Files, r.Limit, func(w *worker, n int) error { return w.write(r.path(w.on, n), n) })
	if err = cmp.Or(err, sleep(ctx, r.Settle)); err != nil {
		return err
	}
	byDir := make([][]int, r.Dirs)
	for n := range saved {
		byDir[r.dirOf(n)] = append(byDir[r.dirOf(n)], n)
	}
	for _, pass := range []string{"first", "again"} {
		start := time.Now()
		for dir, files := range byDir {
			if err := r.readDirectory(ctx, pass, dir, files); err != nil {
				return err
			}
		}
		r.result.add(pass, saved, r.totalSize(saved), time.Since(start))
	}
	return nil
}

// readDirectory lists a directory. Then, for each file, it looks for a neighbour that is
// not there, as a search along a path does, examines the file, and reads it.
func (r *run) readDirectory(ctx context.Context, pass string, dir int, files []int) error {
	entries, err := os.ReadDir(filepath.Join(r.workers[0].from, dirName(dir)))
	if err != nil {
		return err
	}
	if len(entries) != len(files) {
		return fmt.Errorf("%w: %s has %d entries, not %d", ErrWrongAnswer, dirName(dir), len(entries), len(files))
	}
	_, _, err = each(ctx, r.workers, len(files), noLimit, func(w *worker, i int) error {
		defer w.since(pass, time.Now())
		path, size := r.path(w.from, files[i]), r.sizeOf(files[i])
		return cmp.Or(checkAbsent(path+".new"), checkSize(path, size), w.check(path, files[i], size))
	})
	return err
}
