package treecopy

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"syscall"
)

// hardLinks remembers the files that have several names.
type hardLinks struct {
	mu     sync.Mutex
	copies map[sourceID]*linkedCopy // of sources with names still to be met
	kept   map[fileID]fileID        // which source a file that was already there stands for
}

// A sourceID tells the two sides' files apart, as cp may have sources on both.
type sourceID struct {
	fileID
	onGrid bool
}

// A linkedCopy is the copy of a file with several names. Whoever meets the file first
// makes it, and the others wait for that and link to it.
type linkedCopy struct {
	namesLeft int           // guarded by hardLinks.mu
	done      chan struct{} // closed when the rest is set
	ref       fileRef
	path      string
	err       error
}

func (h *hardLinks) meet(source *info) (c *linkedCopy, first bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	id := sourceID{source.id, source.onGrid != nil}
	c, met := h.copies[id]
	if !met {
		c = &linkedCopy{namesLeft: source.links, done: make(chan struct{})}
		h.copies[id] = c
	}
	c.namesLeft--
	if c.namesLeft == 0 {
		delete(h.copies, id)
	}
	return c, !met
}

// claim reports whether a file at the destination may stand for a source. It may not if
// it does so for another, since the two would then be one.
func (h *hardLinks) claim(dest, source *info) bool {
	if dest.links < 2 {
		return true
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	other, claimed := h.kept[dest.id]
	if !claimed {
		h.kept[dest.id] = source.id
	}
	return !claimed || other == source.id
}

// link gives a file's copy a further name, once it has been made.
func (j *Job) link(ctx context.Context, c *linkedCopy, from, to entry) error {
	select {
	case <-c.done:
	case <-ctx.Done():
		return ctx.Err()
	}
	switch {
	case c.err != nil:
		return fmt.Errorf("%s is another name of %s: %w", to.path, c.path, c.err)
	case to.info != nil && to.info.id == c.ref.id:
		j.skip(from)
		return nil
	}
	err := j.change("link", to, func() error { return to.dir.link(ctx, c.ref, to.name, to.info != nil) })
	if errors.Is(err, syscall.EXDEV) || errors.Is(err, syscall.EMLINK) || errors.Is(err, syscall.EPERM) || errors.Is(err, syscall.ENOTSUP) {
		return &LossError{Path: to.path, Lost: Links, Cause: errors.Unwrap(err)}
	} else if err != nil {
		return err
	}
	j.copied.Add(1)
	j.skippedBytes.Add(from.info.size)
	return nil
}
