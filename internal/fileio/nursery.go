package fileio

import (
	"context"
	"slices"
	"sync"

	"github.com/twinfs/twinfs/internal/wire"
)

// A nursery has the early creations that are not yet committed, by name.
type nursery struct {
	mu     sync.RWMutex
	births map[string][]*birth
}

func (n *nursery) add(b *birth) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.births == nil {
		n.births = map[string][]*birth{}
	}
	n.births[string(b.Name)] = append(n.births[string(b.Name)], b)
}

func (n *nursery) remove(b *birth) {
	n.mu.Lock()
	defer n.mu.Unlock()
	rest := slices.DeleteFunc(n.births[string(b.Name)], func(other *birth) bool { return other == b })
	if len(rest) == 0 {
		delete(n.births, string(b.Name))
	} else {
		n.births[string(b.Name)] = rest
	}
}

func (n *nursery) named(dir *wire.Ref, name []byte) (found []*birth) {
	n.mu.RLock()
	defer n.mu.RUnlock()
	for _, b := range n.births[string(name)] {
		if b.Dir.GetIno() == dir.GetIno() {
			found = append(found, b)
		}
	}
	return found
}

func (n *nursery) where(matches func(*birth) bool) (found []*birth) {
	n.mu.RLock()
	defer n.mu.RUnlock()
	for _, births := range n.births {
		for _, b := range births {
			if matches(b) {
				found = append(found, b)
			}
		}
	}
	return found
}

func (n *nursery) in(dir *wire.Ref) []*birth {
	return n.where(func(b *birth) bool { return b.Dir.GetIno() == dir.GetIno() })
}

// below returns the births in a directory's subdirectories, which are not empty.
func (n *nursery) below(dir *wire.Ref) []*birth {
	return n.where(func(b *birth) bool { return b.DirParent == dir.GetIno() })
}

// concerning returns the births that must come before a request, and the field
// in which the request names a file, if it has one.
func (n *nursery) concerning(req *wire.Request) (births []*birth, file **wire.Ref) {
	switch op := req.Op.(type) {
	case *wire.Request_ReadDir:
		births = n.in(op.ReadDir.Dir)
	case *wire.Request_Create:
		births = n.named(op.Create.Dir, op.Create.Name)
	case *wire.Request_Remove:
		if births = n.named(op.Remove.Dir, op.Remove.Name); op.Remove.Directory {
			births = append(births, n.below(op.Remove.Dir)...)
		}
	case *wire.Request_Rename:
		r := op.Rename
		births = slices.Concat(n.named(r.FromDir, r.FromName), n.named(r.ToDir, r.ToName), n.below(r.ToDir))
	case *wire.Request_Link:
		return n.named(op.Link.Dir, op.Link.Name), &op.Link.File
	case *wire.Request_SetAttr:
		return n.in(op.SetAttr.File), &op.SetAttr.File
	case *wire.Request_SetXattr:
		return n.in(op.SetXattr.File), &op.SetXattr.File
	case *wire.Request_GetAttr:
		file = &op.GetAttr.File
	case *wire.Request_Access:
		file = &op.Access.File
	case *wire.Request_GetXattr:
		file = &op.GetXattr.File
	case *wire.Request_ListXattr:
		file = &op.ListXattr.File
	}
	return births, file
}

// Do is Router.Do for a client that creates files early; for a look-up, see SyncName.
// It first commits the creations
// that the request could see or disturb, and points it at the file that such a
// creation turned out to open.
func (e *Engine) Do(ctx context.Context, req *wire.Request) (*wire.Reply, error) {
	births, file := e.nursery.concerning(req)
	if err := awaitAll(ctx, births); err != nil {
		return nil, err
	}
	if file != nil {
		ref, err := e.resolve(ctx, *file)
		if err != nil {
			return nil, err
		}
		if ref != *file {
			*file = ref
		}
	}
	return e.router.Do(ctx, req)
}

// SyncName ends the early creation of a name, if there is one. A look-up must do
// that first.
func (e *Engine) SyncName(ctx context.Context, dir uint64, name string) error {
	return awaitAll(ctx, e.nursery.named(&wire.Ref{Ino: dir}, []byte(name)))
}

// SyncDir commits the early creations in a directory.
func (e *Engine) SyncDir(ctx context.Context, dir *wire.Ref) error {
	births := e.nursery.in(dir)
	err := awaitAll(ctx, births)
	for i := 0; err == nil && i < len(births); i++ {
		err = births[i].err
	}
	return err
}

// awaitAll waits for births to end, well or badly.
func awaitAll(ctx context.Context, births []*birth) error {
	for _, b := range births {
		b.hurry()
	}
	for _, b := range births {
		if err := await(ctx, b.done); err != nil {
			return err
		}
	}
	return nil
}

// resolve turns a reference made from an early creation's attributes, which have
// no ticket, into one that the servers know.
func (e *Engine) resolve(ctx context.Context, file *wire.Ref) (*wire.Ref, error) {
	if file.GetTicket() != 0 {
		return file, nil
	}
	v := e.find(file.GetIno())
	if v == nil {
		return file, nil
	}
	v.mu.Lock()
	b := v.birth
	v.mu.Unlock()
	if err := b.await(ctx); err != nil {
		return nil, err
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.base.attr == nil {
		return file, nil
	}
	return v.base.attr.Ref(), nil
}

// Unborn returns the attributes of a file whose early creation is under way, or nil.
func (e *Engine) Unborn(ino uint64) *wire.Attr {
	v := e.find(ino)
	if v == nil {
		return nil
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.birth == nil {
		return nil
	}
	return v.show(v.base.attr)
}
