package namespace

import (
	"slices"

	"github.com/twinfs/twinfs/internal/meta/namespace/accounts"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A watch is a callback on a directory that its holder's own changes do not recall. Their replies bring the new answers
// instead. Nothing of a watch is stored, and it keeps nobody from reading. See journal/224-watches.md.

// Watches is the part of the primary's Callbacks that keeps watches. A table without it grants none.
type Watches interface {
	// WatchesEndedBy returns the WatchSubjects that a change must recall. The client's own is kept if the request Tracks the subject.
	WatchesEndedBy(touched []wire.Subject, req *wire.Request) []wire.Subject
	// Watch follows Admit. It grants a directory's WatchSubject, if that is wise.
	Watch(dir uint64) bool
	// WatchNames is Watch for a client that asks only which names are free.
	WatchNames(dir uint64) bool
	// GrantHold follows Admit too. It grants the HoldSubjects of a directory that the client has just been given.
	GrantHold(dir uint64, asOf *wire.Position) bool
}

// admitWatched is claims.admit, with the watches that the change ends and begins.
func (p *Proposal) admitWatched(table Callbacks, req *wire.Request) error {
	watches, keepsWatches := table.(Watches)
	claims := p.claims
	if keepsWatches && len(claims.touched) > 0 {
		ended := watches.WatchesEndedBy(claims.touched, req)
		claims.touched = append(slices.Clip(claims.touched), ended...)
	}
	err := claims.admit(table)
	if create, on := req.GetCreate(), p.Reply.Dependencies; err == nil && keepsWatches && create.GetHold() && on != nil && p.Reply.Failure == nil {
		p.Reply.HoldGranted = watches.GrantHold(create.Dir.GetIno(), on.AsOf)
	}
	if shown := p.Reply.Watched; err == nil && shown != nil {
		shown.Granted = slices.DeleteFunc(shown.Granted, func(dir uint64) bool {
			if keepsWatches && req.Watching.GetNames() {
				return !watches.WatchNames(dir)
			}
			return !keepsWatches || !watches.Watch(dir)
		})
	}
	return err
}

// showWatched describes what a change has left. The directories that it lists as granted are only those that may be.
func (c *call) showWatched(req *wire.Request) error {
	if req.Watching == nil || !req.IsTracked() || !c.env.leases.inUse || c.env.Peer.Scopes != nil {
		return nil
	}
	shown := &wire.Watched{Named: []*wire.Entry{{}, {}}}
	for i, part := range req.Effects().Parts {
		if part.Ref == nil {
			continue
		}
		if err := c.showInode(shown, req, part.Ref.Ino, part.Does(wire.WritesEntries)); err != nil {
			return err
		}
		if value, found := c.entryOf(part); found {
			ino, kind, err := decodeEntry(value)
			if err == nil && kind == typeDir && c.reply.Created {
				err = c.showInode(shown, req, ino, true)
			}
			if err == nil {
				_, shown.Named[i].Attr, err = c.loadWithAttr(ino)
			}
			if err != nil {
				return err
			}
		}
	}
	if err := c.showParent(shown, req); err != nil {
		return err
	}
	if c.reply.Watched = shown; len(shown.Granted) == 0 {
		return nil
	}
	resolving := *c
	resolving.rests = new(dependencies)
	_, err := accounts.Resolve(accountReads{c.r, resolving.rests}, c.env.Peer, req.Caller)
	shown.Accounts = resolving.sealDependencies()
	return err
}

// showParent is for the directory of a file that is changed. That is only where the client last found the file, and may have gone since.
func (c *call) showParent(shown *wire.Watched, req *wire.Request) error {
	dir := req.Watching.Parent
	if dir == nil || dir.Snapshot != 0 || req.Watching.Names {
		return nil
	}
	if n, err := c.loadDespiteHold(dir); err == nil && n.isDir() && c.mayOfferWatch(n, false) {
		return c.showInode(shown, req, dir.Ino, true)
	}
	return nil
}

func (c *call) entryOf(part wire.Part) ([]byte, bool) {
	if checkName(part.Name) != nil {
		return nil, false
	}
	return c.r.Get(entryKey(part.Ref.Ino, part.Name))
}

func (c *call) loadWithAttr(ino uint64) (*inode, *wire.Attr, error) {
	n, err := loadAnyInode(c.r, ino)
	if err != nil {
		return nil, nil, err
	}
	attr, err := c.attr(n, c.r.Get)
	return n, attr, err
}

// mayOfferWatch offers a whole watch only to a directory's owner, so that no group bears on what the watch may answer.
// Its names are offered to whoever may list them, and may keep others waiting there.
func (c *call) mayOfferWatch(dir *inode, ofNames bool) bool {
	if c.who.Anonymous || dir.links == 0 || c.isDelegated(dir) {
		return false
	}
	if !ofNames {
		return dir.uid == c.who.UID && (dir.heldBy == 0 || dir.heldBy == c.session)
	}
	a, err := loadActivity(c.r.Get, dir.ino)
	return err == nil && a.entries <= wire.MaxWatchedEntries && dir.heldBy == 0 && c.mayShut(dir) && c.surelyPermits(dir, mayRead|mayExec)
}

func (c *call) showInode(shown *wire.Watched, req *wire.Request, ino uint64, mayWatch bool) error {
	n, attr, err := c.loadWithAttr(ino)
	if err != nil {
		return err
	}
	e := &wire.Entry{Attr: attr}
	shown.Inodes = append(shown.Inodes, e)
	mayWatch = mayWatch && n.isDir() && slices.Contains(req.Watching.Wanted, ino) && !slices.Contains(shown.Granted, ino)
	if mayWatch && c.mayOfferWatch(n, req.Watching.Names) {
		shown.Granted = append(shown.Granted, ino)
	}
	// rsync sets a file's times, and then opens it to set its mode.
	if req.GetSetAttr() != nil && (n.isDir() || n.kind() == typeFile) && n.links > 0 && c.surelyPermits(n, mayRead) {
		e.Grant = c.grant(n.ino, mayRead)
	}
	return err
}
