package leases

import (
	"iter"
	"syscall"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A strict mount writes behind where a directory's owner has turned that on, and only that user's changes. The primary
// checks the choice whenever it delegates a directory. What this file keeps is only a hint of where to ask,
// and so a wrong or old one costs time and nothing else. See journal/223-write-behind-for-one-tree.md.

const (
	choiceLasts = 5 * time.Second // after which the next change has it read again
	maxChoices  = 4096            // of one user's
)

// A choice is what a server has said of a user's directory. A directory that the client makes shares its parent's.
type choice struct {
	behind bool
	asked  time.Time
}

// isChosen reports whether it is worth asking for a delegation of a directory.
func (t *trees) isChosen(caller *wire.Caller, dir uint64) bool {
	u := t.users[caller.GetUid()]
	switch {
	case t.everywhere:
		return true
	case u == nil:
		return false
	case u.choices[dir] != nil && u.choices[dir].behind:
		return true
	}
	d := u.delegation
	return d != nil && d.shadow != nil && (d.shadow.Has(dir) || d.shadow.Subdirectory(dir))
}

// wantsDelegation reports whether a directory is to be kept free of holds, since no held directory is delegated. One that has been
// refused may be wanted only by readers of its finished files. They leave a hold alone, so it is held for as long as it is being filled.
func (t *trees) wantsDelegation(caller *wire.Caller, dir uint64) bool {
	if !t.isChosen(caller, dir) {
		return false
	}
	refused, was := t.userOf(caller).refused[dir]
	return !was || t.holds[dir] == nil && t.now().Sub(refused) > refusedFor
}

func (m machine) beginCreate(caller *wire.Caller, create *wire.Create, creation Work, plain bool) *wire.Attr {
	return m.names.beginCreate(caller, create, creation, plain && !m.trees.wantsDelegation(caller, create.Dir.GetIno()))
}

func (m machine) considerHold(session Session, caller *wire.Caller, create *wire.Create, pending iter.Seq[*wire.Request]) (h *hold, asks bool) {
	if m.trees.wantsDelegation(caller, create.Dir.GetIno()) {
		return nil, false
	}
	return m.names.consider(session, caller, create, pending)
}

// changing is told of each change as it is queued. It reads the choice for the change's directory in the background.
func (t *trees) changing(req *wire.Request) {
	part := req.Effects().Parts[0]
	switch {
	case t.onChosen == nil || t.everywhere:
	case string(req.GetSetXattr().GetName()) == wire.WriteBehindXattr:
		u := t.userOf(req.Caller)
		clear(u.choices)
		clear(u.refused)
	case part.Does(wire.WritesEntries):
		u := t.userOf(req.Caller)
		if len(u.choices) >= maxChoices {
			clear(u.choices)
		}
		c := u.choices[part.Ref.GetIno()]
		if req.Delegated.GetBehind() {
			c = &choice{behind: true, asked: t.now()}
		} else if c == nil || t.now().Sub(c.asked) > choiceLasts {
			c = &choice{behind: c != nil && c.behind, asked: t.now()}
			t.readChoice(req.Caller, part.Ref, c)
		}
		u.choices[part.Ref.GetIno()] = c
		if made := req.GetCreate(); made.GetMode()&syscall.S_IFMT == syscall.S_IFDIR {
			u.choices[made.Ino] = c
		}
	}
}

func (t *trees) readChoice(caller *wire.Caller, dir *wire.Ref, c *choice) {
	get := &wire.Request_GetXattr{GetXattr: &wire.GetXattr{File: dir, Name: []byte(wire.WriteBehindXattr)}}
	isOn, onChosen := func(reply *wire.Reply) bool { return string(reply.GetData()) == "on" }, t.onChosen
	t.errands = append(t.errands, errand{
		req: &wire.Request{Caller: caller, Op: get},
		unlocked: func(reply *wire.Reply) error {
			if isOn(reply) {
				return onChosen()
			}
			return nil
		},
		done: func(reply *wire.Reply, err error) { c.behind = err == nil && isOn(reply) },
	})
}
