package files

import (
	"context"
	"errors"
	"syscall"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// Put writes the whole of a new file. It takes its name, with its contents and
// attributes, in one step at Commit. One goroutine uses a Put.
type Put struct {
	handle  *Handle
	file    *pinnedFile
	size    int64
	written int64 // where the last bytes that are not a hole end
	appends bool  // it is from AppendWhole

	// Expect, if set before Commit, is the condition on which the file is saved.
	Expect *wire.Expect
}

// creation is the making of a Put's file, which its one save carries.
type creation struct {
	*wire.Create
	replaces *wire.Ref // the file that had the name at the start, whose room it may count on
}

// request is exclusive because the uploads were made for this inode and no other.
func (c *creation) request(ino uint64, body *wire.Save) *wire.Create {
	return &wire.Create{
		Dir: c.Dir, Name: c.Name, Ino: ino, Mode: syscall.S_IFREG | c.Mode&0o7777, Umask: c.Umask,
		Exclusive: true, Write: true, Save: body, Replace: c.Replace, Change: c.Change, Xattrs: c.Xattrs,
		Digests: c.Digests, Recoverable: c.Recoverable, Restores: c.Restores,
	}
}

// Put begins a new regular file. Of the creation it uses Dir, Name, Mode, Umask,
// Replace, Change and Xattrs. Unless Replace says otherwise, the name must be free.
func (e *Engine) Put(ctx context.Context, caller *wire.Caller, create *wire.Create) (*Put, error) {
	session, err := e.router.Session(ctx)
	if err != nil {
		return nil, err
	}
	old, err := e.toReplace(ctx, caller, create)
	if err != nil {
		return nil, err
	}
	v := e.vnodes.acquire(session.NewIno(), true)
	if err := e.vnodes.open(v, caller, false); err != nil {
		e.vnodes.release(v)
		return nil, err
	}
	h := v.newHandle(e.newAccess(caller, false), Flags{Replace: true, Private: true})
	v.mu.Lock()
	file := v.kind.(*pinnedFile)
	file.creation = &creation{Create: create, replaces: old}
	v.onlyWrites = true
	v.users.add(h)
	v.mu.Unlock()
	// Even an empty file is saved with an edit, which is what gives it a generation.
	if err := h.edit(ctx, edit{record: truncation(0)}); err != nil {
		h.Discard()
		return nil, err
	}
	return &Put{handle: h, file: file}, nil
}

// AppendWhole begins a Put whose bytes are added to the end of a file, all in one save or not at all.
func (e *Engine) AppendWhole(ctx context.Context, caller *wire.Caller, file *wire.Ref) (*Put, error) {
	h, err := e.Open(ctx, caller, file, Flags{Write: true, Private: true})
	if err != nil {
		return nil, err
	}
	return &Put{handle: h, file: h.vnode.kind.(*pinnedFile), appends: true}, nil
}

// Recreate replaces the creation that the Put was begun with. It must come before Commit.
func (p *Put) Recreate(create *wire.Create) {
	v := p.file
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.creation != nil {
		v.creation = &creation{Create: create, replaces: v.creation.replaces}
	}
}

// WorkUnder adds to the locks that the file relies on. Their unlocks do not save it, since it is not yet whole.
func (p *Put) WorkUnder(locks Guards) {
	h, v := p.handle, p.file
	v.mu.Lock()
	defer v.mu.Unlock()
	if len(locks) > 0 && h.refusal() == nil {
		h.under = h.under.With(locks)
		v.dirtySetFor(&h.writer)
	}
}

// toReplace returns the regular file that a creation would replace now, if any, and
// refuses what is bound to fail before it is uploaded. The commit has the last word.
func (e *Engine) toReplace(ctx context.Context, caller *wire.Caller, create *wire.Create) (*wire.Ref, error) {
	if create.Replace == wire.Create_NEVER {
		return nil, nil
	}
	old, err := e.lookUpRegular(ctx, caller, NewFile{Dir: create.Dir, Name: create.Name})
	switch {
	case errors.Is(err, wire.NotFound), errors.Is(err, wire.Exists) && create.Replace == wire.Create_UNLINK,
		errors.Is(err, wire.IsDirectory) && create.Restores != nil:
		return nil, nil
	case err != nil || create.Replace == wire.Create_UNLINK:
		return old, err
	}
	const write = 2 // W_OK
	access := &wire.Request_Access{Access: &wire.Access{File: old, Mask: write}}
	if _, err := e.router.DoBeforeChange(ctx, &wire.Request{Caller: caller, Op: access}); errors.Is(err, wire.AccessDenied) {
		return nil, err
	}
	return old, nil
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

// Write adds to the contents.
func (p *Put) Write(ctx context.Context, data []byte) error {
	if err := p.checkRoom(); err != nil || len(data) == 0 {
		return err
	}
	if p.appends {
		return p.handle.Append(ctx, data)
	}
	if err := p.handle.WriteAt(ctx, data, p.size); err != nil {
		return err
	}
	p.size += int64(len(data))
	p.written = p.size
	return nil
}

// checkRoom refuses an edit for which a handle would save what it has, and go on.
func (p *Put) checkRoom() error {
	v := p.file
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.open != nil && v.open.full(v.engine.limits) {
		return wire.Errorf(wire.TooLarge, "too much for one atomic save")
	}
	return nil
}

// Skip adds a hole to the contents.
func (p *Put) Skip(length int64) error {
	if err := checkRange(p.size, length); err != nil {
		return err
	}
	p.size += length
	return nil
}

// SetDigests has digests of the contents saved with them. It must come before Commit.
func (p *Put) SetDigests(digests []*wire.Digest) {
	v := p.file
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.creation != nil {
		v.creation.Digests = digests
	}
}

// Commit saves the file and ends the Put. The generation and size that it returns are
// those that it saved, whatever has been saved since. If ctx ends first the outcome is unknown.
func (p *Put) Commit(ctx context.Context) (*wire.Attr, error) {
	h, v := p.handle, p.file
	defer h.Discard()
	if p.written < p.size { // it ends in a hole
		if err := p.checkRoom(); err != nil {
			return nil, err
		}
		if err := h.edit(ctx, edit{record: truncation(p.size)}); err != nil {
			return nil, err
		}
	}
	v.mu.Lock()
	err := h.refusal()
	if err == nil {
		v.dirtySetFor(&h.writer).expect = p.Expect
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
		attr.Digests = nil // they are the later generation's
	}
	return attr, nil
}

// Sites returns where the contents are, after a Commit that succeeded.
func (p *Put) Sites() wire.Sites { return p.handle.Sites() }

// Abort drops the contents. After Commit it does nothing.
func (p *Put) Abort() { p.handle.Discard() }
