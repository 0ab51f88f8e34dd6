package mount

import (
	"cmp"
	"context"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
	"github.com/twinfs/twinfs/internal/client/agent"
	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// commandGuards implements agent.Guards, with the checks that the kernel's requests pass.
type commandGuards struct{ liveChanges }

// call returns one that the kernel knows nothing of. It ends with ctx.
func (g commandGuards) call(ctx context.Context, from agent.Process) *call {
	return g.fs.adopt(&call{from: origin{Uid: from.UID, Gid: from.GID, Pid: from.PID}, waiting: ctx})
}

func (g commandGuards) LocksOver(ctx context.Context, from agent.Process) files.Guards {
	return g.fs.locks.heldOver(g.call(ctx, from))
}

func (g commandGuards) BeforeRead(ctx context.Context, from agent.Process, ino uint64) error {
	c := g.call(ctx, from)
	return g.eachWritable(ino, func(n *node) error { return c.inKernel(n).SettleStores(caller.Unlocked) })
}

func (g commandGuards) HasStores(ctx context.Context, from agent.Process, ino uint64) (some bool) {
	_ = g.eachWritable(ino, func(n *node) error {
		some = g.call(ctx, from).inKernel(n).HasStores() || some
		return nil
	})
	return some
}

func (g commandGuards) BeforeChange(ctx context.Context, from agent.Process, change *wire.Request) (context.Context, error) {
	c := g.call(ctx, from)
	err := g.fs.locks.guardCaller(c)
	if err != nil {
		return c, err
	}
	switch op := change.Op.(type) {
	case *wire.Request_Create:
		err = g.fs.locks.guardName(c, nodeFor(op.Create.GetDir()), string(op.Create.GetName()))
	case *wire.Request_Remove:
		err = g.fs.locks.guardName(c, nodeFor(op.Remove.GetDir()), string(op.Remove.GetName()))
	case *wire.Request_Rename:
		err = g.beforeRename(c, op.Rename)
	case *wire.Request_Link:
		err = g.saveFile(c, op.Link.GetFile())
	case *wire.Request_SetAttr:
		err = g.saveFile(c, op.SetAttr.GetFile())
	case *wire.Request_SetXattr:
		err = g.saveFile(c, op.SetXattr.GetFile())
	case *wire.Request_VersionChange:
		err = g.saveFile(c, op.VersionChange.GetFile())
	}
	return c, err
}

func (g commandGuards) beforeRename(c *call, r *wire.Rename) error {
	fromDir, toDir, from, to := nodeFor(r.GetFromDir()), nodeFor(r.GetToDir()), string(r.GetFromName()), string(r.GetToName())
	if err := g.saveBeforeRename(c, fromDir, from, toDir, new([]func())); err != nil {
		return err
	}
	return cmp.Or(g.fs.locks.guardName(c, toDir, to), g.checkReplacement(c, fromDir, from, toDir, to))
}

func (g commandGuards) saveFile(c *call, file *wire.Ref) error {
	if err := c.guardFile(file.GetIno()); err != nil {
		return err
	}
	if err := g.eachWritable(file.GetIno(), func(n *node) error { return c.inKernel(n).SaveStores() }); err != nil {
		return err
	}
	return g.fs.engine.SaveBeforeChange(c, file.GetIno())
}

// eachWritable visits the nodes through which an inode is open for writing.
func (g commandGuards) eachWritable(ino uint64, visit func(*node) error) error {
	if _, open := g.fs.engine.OpenGeneration(ino); !open {
		return nil
	}
	for _, f := range g.fs.writable.List() {
		if f.node.Ino != ino {
			continue
		}
		if err := visit(f.node); err != nil {
			return err
		}
	}
	return nil
}

func nodeFor(dir *wire.Ref) *node {
	return detachedNode(&wire.Attr{Ino: dir.GetIno(), Signature: dir.GetSignature(), Snapshot: dir.GetSnapshot()})
}
