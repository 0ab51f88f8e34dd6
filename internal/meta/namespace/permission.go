package namespace

import (
	"cmp"
	"time"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace/accounts"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// GrantLifetime is how long stores honour a grant. It is also how long a revoked
// credential can go on using a store that cannot reach the primary.
const GrantLifetime = 5 * time.Minute

// rights is a set of permissions, numbered as in a mode.
type rights uint32

const (
	mayExec rights = 1 << iota // or search
	mayWrite
	mayRead
)

func rightsOf(read, write bool) rights {
	return rights(flag(uint64(mayRead), read) | flag(uint64(mayWrite), write))
}

// permits reports whether the inode's mode and ACL give the caller all of want.
func (c *call) permits(n *inode, want rights) bool {
	bits := n.mode
	switch {
	case c.who.Root():
		return want&mayExec == 0 || n.isDir() || n.mode&0o111 != 0
	case c.who.Anonymous && (want&mayWrite != 0 || rights(bits)&want != want): // naming Nobody can shut them out, but lets none in
		return false
	case c.owns(n):
		bits >>= 6
	case n.access != nil && n.mode&0o070 != 0: // Linux ignores an ACL whose mask is empty
		return n.access.Permits(c.who.UID, c.inGroup, n.gid, uint32(want))
	case rights(bits^bits>>3)&want != 0 && c.inGroup(n.gid):
		bits >>= 3
	}
	return rights(bits)&want == want
}

// inGroup is to be asked only when the answer matters. Finding a process's groups
// is slow, so a mount leaves them out until a request is refused for want of them.
func (c *call) inGroup(gid uint32) bool {
	in := c.who.InGroup(gid)
	c.guessed = c.guessed || !in && c.who.GroupsLeftOut
	return in
}

func (c *call) unlessGuessed(err error) error {
	if c.guessed {
		return wire.AccessDenied
	}
	return err
}

// surelyPermits is permits for a decision that must not fail the request.
func (c *call) surelyPermits(n *inode, want rights) bool {
	trial := *c
	return trial.permits(n, want) && !trial.guessed
}

func (c *call) require(n *inode, want rights) error {
	if want != 0 && !c.permits(n, want) {
		return wire.AccessDenied
	}
	return nil
}

// owns reports whether the caller may do what only the inode's owner may.
func (c *call) owns(n *inode) bool { return c.who.Root() || c.who.UID == n.uid && !c.who.Anonymous }

// mayLink is Linux's fs.protected_hardlinks, which the kernel does not apply to a mount
// that checks permissions itself. Without it anyone could keep another's private file
// in being, on their quota, or plant it where a job of theirs will write.
func (c *call) mayLink(n *inode) bool {
	privileged := n.mode&setuid != 0 || n.mode&(setgid|groupExec) == setgid|groupExec
	return c.owns(n) || n.kind() == typeFile && !privileged && c.permits(n, mayRead|mayWrite)
}

// keepsSetgid reports whether the caller may make or keep a file setgid to gid.
func (c *call) keepsSetgid(gid uint32) bool { return c.who.Root() || c.inGroup(gid) }

// unprivileged returns the mode that a write or chown leaves. Without the group's
// execute bit, setgid gives no privilege, and a member of the group keeps it.
func (c *call) unprivileged(n *inode) uint32 {
	if n.mode&groupExec != 0 || !c.who.Root() && !c.who.InGroup(n.gid) {
		return n.mode &^ (setuid | setgid)
	}
	return n.mode &^ setuid
}

func (c *call) signature(ino uint64) uint64 {
	if c.shadow != nil {
		return c.shadow.signature(ino)
	}
	if c.snapshot != nil {
		return c.env.Seal.SnapshotSignature(c.holder, ino, c.snapshot.Number)
	}
	return c.env.Seal.Signature(c.holder, ino)
}

// ownSignature is good for every inode that a session numbered, even once that has ended. It
// borrows the first number of the session's range, which no inode has.
func (c *call) ownSignature(session uint64) uint64 { return c.signature(wire.FirstIno(session)) }

// checkSignature makes sure that the peer came by the inode's number honestly.
func (c *call) checkSignature(ref *wire.Ref) error {
	ino := ref.GetIno()
	switch {
	case ino == 0:
		return wire.Errorf(wire.Invalid, "the request names no inode")
	case ref.Snapshot != c.snapshot.number():
		return errInSnapshot
	case ref.Snapshot != 0: // snapshotOf has checked it
		return nil
	case ino == wire.RootIno, c.shadow != nil, c.env.Seal.CheckSignature(ref.Signature, c.holder, ino):
		return nil
	case numbers(c.r, c.session, ino) && (c.tx != nil || c.checkSession() == nil):
		return nil
	case c.env.Seal.CheckSignature(ref.Signature, c.holder, wire.FirstIno(sessionOf(c.r, ino))): // see ownSignature
		return nil
	}
	return wire.Errorf(wire.Unauthorized, "inode %d was not reached by a look-up", ino)
}

// CheckHolds empties the holds on inodes that a session neither numbered nor was
// allowed to open. They stay in the list, so as to count against its limit. It gives the
// others the user for whom the peer really acts.
func CheckHolds(r kv.Reader, env Env, session uint64, holds []*wire.Hold) {
	users := map[uint32]uint32{}
	for i, h := range holds {
		if h == nil || !numbers(r, session, h.Ino) && !wasOpened(r, env, h) {
			holds[i] = nil
			continue
		}
		if _, known := users[h.Uid]; !known {
			who, _ := accounts.Resolve(r, env.Peer, &wire.Caller{Uid: h.Uid}) // nobody, if it fails
			users[h.Uid] = who.UID
		}
		h.Uid = users[h.Uid]
		h.ProtoReflect().SetUnknown(nil) // the hold outlasts the charge for its request
	}
}

// wasOpened reports whether a hold shows that the peer was given a grant for the file. The file's mode
// by now is no test, since a descriptor outlives a chmod.
func wasOpened(r kv.Reader, env Env, h *wire.Hold) bool {
	seal, holder := env.Seal, env.Peer.Holder()
	if h.OpenProof == 0 {
		return false
	}
	return seal.CheckOpenProof(h.OpenProof, holder, h.Ino) || seal.CheckOpenProof(h.OpenProof, holder, wire.FirstIno(sessionOf(r, h.Ino)))
}

// ResolveHolders is the cheap part of CheckHolds, for a list that is too long to check now. Users
// after the first few are taken for the first.
func ResolveHolders(r kv.Reader, env Env, holds []*wire.Hold) {
	const fewUsers = 64
	users := map[uint32]uint32{}
	for _, h := range holds {
		uid, known := users[h.Uid]
		if !known && len(users) == fewUsers {
			uid = holds[0].Uid
		} else if !known {
			who, _ := accounts.Resolve(r, env.Peer, &wire.Caller{Uid: h.Uid}) // nobody, if it fails
			uid, users[h.Uid] = who.UID, who.UID
		}
		h.Uid = uid
		h.ProtoReflect().SetUnknown(nil)
	}
}

func (c *call) load(ref *wire.Ref) (*inode, error) {
	if c.mould.isOf(ref) {
		return new(c.mould.dir), nil
	}
	n, err := c.loadDespiteHold(ref)
	if err != nil {
		return nil, err
	}
	return n, c.seeFile(n)
}

func (c *call) loadDespiteHold(ref *wire.Ref) (*inode, error) {
	if err := c.checkSignature(ref); err != nil {
		return nil, err
	}
	n, err := c.loadCurrent(ref.Ino)
	if err == nil {
		c.rests.onInode(n)
	}
	return n, err
}

// grant seals rights to an inode's contents, or with ino zero, to uploads for
// the inodes that the session numbers.
func (c *call) grant(ino uint64, allowed rights) *wire.Grant {
	if ino != 0 {
		allowed &= c.scopeRights(ino)
	}
	g := &wire.Grant{
		Ino: ino, Holder: c.holder, Uid: c.who.UID, Read: allowed&mayRead != 0, Write: allowed&mayWrite != 0,
		Session: c.session, Expires: c.env.Now + c.env.GrantSkew + int64(GrantLifetime),
		Clock: c.env.GrantClock, Dated: c.env.Now / int64(time.Second), Snapshot: c.snapshot.number(),
	}
	g.NeedsPass = g.Read
	if g.Read || g.Write {
		g.OpenProof = c.env.Seal.OpenProof(c.holder, cmp.Or(ino, wire.FirstIno(c.session))) // as in ownSignature
	}
	c.env.Seal.SealGrant(g)
	return g
}

// held returns what a grant shows that the peer has the inode open for. Like a
// descriptor it does not expire. Whoever made a file could have opened it for
// anything in doing so, so a session's grant covers the files that it numbered.
func (c *call) held(n *inode, g *wire.Grant) rights {
	switch {
	case g == nil || g.Holder != c.holder || g.Snapshot != c.snapshot.number() || !c.env.Seal.CheckGrant(g):
		return 0
	case g.Ino == n.ino:
		return rightsOf(g.Read, g.Write)
	case g.Ino == 0 && numbers(c.r, g.Session, n.ino) && n.kind() == typeFile && !n.forAnother:
		return mayRead | mayWrite
	}
	return 0
}
