package fileio

import (
	"context"
	"errors"
	"syscall"

	"github.com/twinfs/twinfs/internal/wire"
)

// Put writes the whole of a file's new contents. The name appears, or its
// contents are replaced, in one step at Commit. One goroutine uses a Put.
type Put struct {
	handle *Handle
	size   int64

	// Expect, if set before Commit, is the condition on which the contents are saved.
	Expect *wire.Expect
}

// Put begins new contents for a name. Unless exclusive is set, a regular file
// that has the name keeps its inode, owner and mode, and gets the contents.
func (e *Engine) Put(ctx context.Context, caller *wire.Caller, n NewFile, exclusive bool) (*Put, error) {
	session, err := e.router.Session(ctx)
	if err != nil {
		return nil, err
	}
	flags := Flags{Write: true, Truncate: true, Private: true}
	if !exclusive {
		file, err := e.lookUpRegular(ctx, caller, n)
		if err == nil {
			h, err := e.Open(ctx, caller, file, flags)
			if err != nil {
				return nil, err
			}
			return &Put{handle: h}, nil
		}
		if !errors.Is(err, wire.NotFound) {
			return nil, err
		}
	}
	v := e.acquire(session.NewIno(), true)
	h := &Handle{view: v, access: newAccess(e.router, caller, false), flags: flags}
	v.mu.Lock()
	v.birth = &birth{NewFile: n, handle: h, exclusive: exclusive}
	v.mu.Unlock()
	// The name may yet turn out to have a file.
	if err := h.Truncate(ctx, 0); err != nil {
		h.Discard()
		return nil, err
	}
	return &Put{handle: h}, nil
}

func (e *Engine) lookUpRegular(ctx context.Context, caller *wire.Caller, n NewFile) (*wire.Ref, error) {
	lookup := &wire.Lookup{Dir: n.Dir, Names: [][]byte{n.Name}}
	reply, err := e.router.DoBeforeChange(ctx, &wire.Request{Caller: caller, Op: &wire.Request_Lookup{Lookup: lookup}})
	if err != nil {
		return nil, err
	}
	switch reply.Attr.GetMode() & syscall.S_IFMT {
	case syscall.S_IFREG:
		return reply.Attr.Ref(), nil
	case syscall.S_IFDIR:
		return nil, wire.IsDirectory
	}
	return nil, wire.Errorf(wire.Exists, "the name belongs to something other than a regular file")
}

func (h *Handle) mayAdopt() bool {
	v := h.view
	v.mu.Lock()
	defer v.mu.Unlock()
	return h.birth != nil || v.birth != nil && !v.birth.exclusive
}

// adoptExisting turns a save that was to create a file into one for the file
// that took the name first. If that has gone again, the creation stands.
func (h *Handle) adoptExisting(ctx context.Context) error {
	if h.birth != nil {
		return h.birth.await(ctx)
	}
	v, e, caller := h.view, h.view.engine, h.access.caller
	file, err := e.lookUpRegular(ctx, caller, v.birth.NewFile)
	if errors.Is(err, wire.NotFound) {
		return nil
	}
	if err != nil {
		return err
	}
	open := &wire.Open{File: file, Read: h.flags.Read, Write: true}
	reply, err := e.router.Do(ctx, &wire.Request{Caller: caller, Op: &wire.Request_Open{Open: open}})
	if err != nil {
		return err
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.born(reply)
	v.adopt(sightingOf(reply, 0))
	return nil
}

// Write adds to the contents.
func (p *Put) Write(ctx context.Context, data []byte) error {
	v := p.handle.view
	v.mu.Lock()
	full := v.open != nil && v.open.full(v.engine.limits)
	v.mu.Unlock()
	if full { // a handle would save what it has, and go on
		return wire.Errorf(wire.TooLarge, "too much for one atomic save")
	}
	if err := p.handle.WriteAt(ctx, data, p.size); err != nil {
		return err
	}
	p.size += int64(len(data))
	return nil
}

// Commit saves the contents, with change applied if it is not nil, and ends the
// Put. The generation and size that it returns are those that it saved, whatever has
// been saved since. If ctx ends first the outcome is unknown.
func (p *Put) Commit(ctx context.Context, change *wire.AttrChange) (*wire.Attr, error) {
	h, v := p.handle, p.handle.view
	defer h.Discard()
	v.mu.Lock()
	err := h.refusal()
	if err == nil {
		d := v.draftFor(h)
		d.change, d.expect = change, p.Expect
	}
	v.mu.Unlock()
	if err != nil {
		return nil, err
	}
	if err := h.Flush(ctx); err != nil {
		return nil, err
	}
	attr := h.Attr()
	if made := h.last.made; made != nil {
		attr = attr.CloneVT()
		attr.Generation, attr.Size, attr.Stored = made.Generation, made.Size, made.Size
	}
	return attr, nil
}

// Sites returns where the contents are, after a Commit that succeeded.
func (p *Put) Sites() wire.Sites { return p.handle.Sites() }

// Abort drops the contents. After Commit it does nothing.
func (p *Put) Abort() { p.handle.Discard() }
