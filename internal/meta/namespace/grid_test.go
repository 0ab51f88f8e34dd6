package namespace

import (
	"bytes"
	"errors"
	"fmt"
	"path"
	"reflect"
	"strings"
	"testing"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace/acl"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// grid is a namespace in memory. Its clock moves on with every request, and its
// invariants are checked when the test ends.
type grid struct {
	absences AbsenceLog

	testing.TB
	keys *kv.Memory
	env  catalog.Env
	root *client

	callbacks Callbacks // nil unless clients may cache
	grantSkew int64
	imageRoom *int
}

func newGrid(t testing.TB) *grid {
	g := &grid{TB: t, keys: new(kv.Memory)}
	g.env = catalog.Env{Now: 1_800_000_000e9, Sites: wire.BothSites, Seal: auth.NewSeal(make([]byte, 32))}
	g.update(func(tx kv.Txn) error { Format(tx, g.env.Now, OpenRoot); return nil })
	g.root = g.connect(auth.RoleAdmin, "admin")
	t.Cleanup(g.check)
	return g
}

func (g *grid) update(do func(kv.Txn) error) {
	g.Helper()
	g.must(g.keys.Update(do))
}

func (g *grid) must(err error) {
	g.Helper()
	if err != nil {
		g.Fatal(err)
	}
}

// finish repeats a bounded step until it is done.
func (g *grid) finish(step func(kv.Txn) (bool, error)) {
	g.Helper()
	for done := false; !done; {
		g.update(func(tx kv.Txn) (err error) { done, err = step(tx); return err })
	}
}

func (g *grid) expire(c *client) {
	g.finish(func(tx kv.Txn) (bool, error) { return EndSession(tx, c.session) })
}

func (g *grid) reclaimAll() {
	var orphans []uint64
	Orphans(g.keys, 0, func(ino uint64, _ bool) bool { orphans = append(orphans, ino); return true })
	for _, ino := range orphans {
		g.finish(func(tx kv.Txn) (bool, error) { return Reclaim(tx, g.env, ino) })
	}
}

func (g *grid) each(table byte, visit func(key, value []byte)) {
	g.keys.Scan([]byte{table}, []byte{table + 1}, func(key, value []byte) bool { visit(key, value); return true })
}

func (g *grid) count(table byte) (n int) {
	g.each(table, func(_, _ []byte) { n++ })
	return n
}

// check recomputes all that the namespace keeps twice.
func (g *grid) check() {
	links := map[uint64]uint32{wire.RootIno: 1}
	counts := map[uint64]activity{}
	aliases, orphans := 0, 0
	g.each(entryTable, func(k, value []byte) {
		ino, kind, err := decodeEntry(value)
		g.must(err)
		n, err := loadInode(g.keys, ino)
		g.must(err)
		_, alias := g.keys.Get(aliasKey(ino, idOf(k), k[keyHead:]))
		if own := n.parent == idOf(k) && bytes.Equal(n.name, k[keyHead:]); own == alias || kind != n.kind() {
			g.Errorf("entry %q disagrees with its inode %+v", k, n)
		}
		links[ino]++
		a := counts[idOf(k)]
		a.entries, a.subdirs = a.entries+1, a.subdirs+flag(1, n.isDir())
		counts[idOf(k)], aliases = a, aliases+int(flag(1, alias))
	})
	g.each(inodeTable, func(k, value []byte) {
		n, err := decodeInode(idOf(k), value)
		g.must(err)
		a, err := loadActivity(g.keys.Get, n.ino)
		g.must(err)
		_, orphan := g.keys.Get(key(orphanTable, n.ino, nil))
		_, xattrs := g.keys.Get(key(xattrTable, n.ino, nil))
		orphans += int(flag(1, orphan))
		switch want := counts[n.ino]; {
		case n.links != links[n.ino], orphan != (n.isOrphan() && !n.parked), xattrs != n.hasXattrs,
			a.entries != want.entries, a.subdirs != want.subdirs, orphan && a.entries > 0,
			n.access != nil && n.access.Mode() != n.mode&0o777,
			n.links > 0 && !strings.HasPrefix(Path(g.keys, n.ino), "/"):
			g.Errorf("inode %+v has %d names, activity %+v, orphan %v", n, links[n.ino], a, orphan)
		}
	})
	if aliases != g.count(aliasTable) || orphans != g.count(orphanTable) {
		g.Error("aliases or orphans are left over")
	}
	Check(g.keys, func(ino uint64, fault string) { g.Errorf("inode %d: %s", ino, fault) })
	g.must(catalog.Check(g.keys))
}

// client is a session, acting for one caller.
type client struct {
	*grid
	peer    auth.Identity
	caller  *wire.Caller
	session uint64
	secret  uint64
	grant   *wire.Grant
	last    *uint64 // numbers changes, inodes and blobs
}

func (g *grid) connect(role auth.Role, name string) *client {
	g.Helper()
	c := &client{grid: g, peer: auth.Identity{Role: role, Name: name, Serial: "1"}, last: new(uint64)}
	reply := c.ok(&wire.OpenSession{})
	c.session, c.secret, c.grant = reply.Session, reply.Secret, reply.Grant
	return c
}

// as returns the same session, acting for someone else.
func (c client) as(uid, gid uint32, groups ...uint32) *client {
	c.caller = &wire.Caller{Uid: uid, Gid: gid, Groups: groups}
	return &c
}

func (c *client) next() uint64 { *c.last++; return *c.last }

// request wraps an operation, and numbers it and any inode that it makes.
func (c *client) request(op any) *wire.Request {
	if create, ok := op.(*wire.Create); ok && create.Ino == 0 {
		create.Ino = c.session<<32 | c.next()
	}
	id := c.next()
	req := &wire.Request{Id: id, LowWater: id, Session: c.session, Secret: c.secret, Caller: c.caller}
	for _, wrapper := range wrappers {
		if t := reflect.TypeOf(wrapper).Elem(); t.Field(0).Type == reflect.TypeOf(op) {
			v := reflect.New(t)
			v.Elem().Field(0).Set(reflect.ValueOf(op))
			reflect.ValueOf(&req.Op).Elem().Set(v)
			return req
		}
	}
	panic("not an operation")
}

var wrappers = []any{
	&wire.Request_Lookup{}, &wire.Request_GetAttr{}, &wire.Request_Access{}, &wire.Request_ReadDir{},
	&wire.Request_ReadLink{}, &wire.Request_Open{}, &wire.Request_GetXattr{}, &wire.Request_ListXattr{},
	&wire.Request_TestLock{}, &wire.Request_ListStores{}, &wire.Request_AccountQuery{}, &wire.Request_OpenSession{},
	&wire.Request_CloseSession{}, &wire.Request_TakeInodes{}, &wire.Request_Create{}, &wire.Request_Link{}, &wire.Request_Remove{},
	&wire.Request_Rename{}, &wire.Request_SetAttr{}, &wire.Request_SetXattr{}, &wire.Request_Save{},
	&wire.Request_SetLock{}, &wire.Request_AccountChange{}, &wire.Request_KeepAlive{},
	&wire.Request_QuotaQuery{}, &wire.Request_QuotaChange{}, &wire.Request_TrashQuery{}, &wire.Request_TrashChange{},
	&wire.Request_KeyQuery{}, &wire.Request_KeyChange{}, &wire.Request_MultipartQuery{}, &wire.Request_AbortMultipart{},
	&wire.Request_HistoryQuery{}, &wire.Request_OpenVersion{}, &wire.Request_VersionChange{},
	&wire.Request_Delegate{}, &wire.Request_EndDelegation{},
	&wire.Request_SnapshotQuery{}, &wire.Request_SnapshotDiff{}, &wire.Request_SnapshotChange{}, &wire.Request_SnapshotRestore{},
	&wire.Request_Reserve{}, &wire.Request_EndHold{}, &wire.Request_TakeRanges{}, &wire.Request_EndRangeLeases{},
	&wire.Request_FreezeChange{}, &wire.Request_FreezeSurvey{}, &wire.Request_FreezeQuery{}, &wire.Request_AgeSurvey{},
}

func (c *client) send(req *wire.Request) (*wire.Reply, error) {
	c.Helper()
	c.env.Now += 1000
	env := Env{Env: c.env, Peer: c.peer, Callbacks: c.callbacks, GrantSkew: c.grantSkew, ImageRoom: c.imageRoom}
	if c.callbacks != nil {
		env.Committed.Epoch = 1
	}
	var reply *wire.Reply
	switch req.Class() {
	case wire.Read:
		reply = Read(c.keys, env, req)
	case wire.ForPrimary:
		reply = KeepAlive(c.keys, env, req)
	default:
		draft := kv.NewDraft(c.keys)
		reply = Change(draft, env, req)
		if reply.Failure != nil && !req.Retry && len(draft.Changes()) > 0 {
			c.Errorf("%v failed, yet wrote something", req)
		}
		c.must(c.keys.Apply(draft.Changes()))
	}
	return reply, reply.Failure.Err()
}

func (c *client) do(op any) (*wire.Reply, error) { c.Helper(); return c.send(c.request(op)) }

func (c *client) ok(op any) *wire.Reply {
	c.Helper()
	reply, err := c.do(op)
	if err != nil {
		c.Fatalf("%T{%v}: %v", op, op, err)
	}
	return reply
}

func (c *client) refused(kind wire.Kind, op any) {
	c.Helper()
	if _, err := c.do(op); err == nil || wire.KindOf(err) != kind {
		c.Errorf("%T{%.200v}: got %v, want %v", op, op, err, kind)
	}
}

func lookupOf(p string) *wire.Lookup {
	return &wire.Lookup{Dir: &wire.Ref{Ino: wire.RootIno}, Names: bytes.FieldsFunc([]byte(p), func(r rune) bool { return r == '/' })}
}

func (c *client) stat(p string) *wire.Attr { c.Helper(); return c.ok(lookupOf(p)).Attr }

func (c *client) ref(p string) *wire.Ref { c.Helper(); return c.stat(p).Ref() }

func (c *client) createOf(p string, mode uint32) *wire.Create {
	c.Helper()
	return &wire.Create{Dir: c.ref(path.Dir("/" + p)), Name: []byte(path.Base(p)), Mode: mode, Exclusive: true}
}

func (c *client) create(p string, mode uint32) *wire.Reply {
	c.Helper()
	return c.ok(c.createOf(p, mode))
}

func (c *client) removeOf(p string, directory bool) *wire.Remove {
	c.Helper()
	return &wire.Remove{Dir: c.ref(path.Dir("/" + p)), Name: []byte(path.Base(p)), Directory: directory}
}

func (c *client) renameOf(from, to string) *wire.Rename {
	c.Helper()
	a, b := c.removeOf(from, false), c.removeOf(to, false)
	return &wire.Rename{FromDir: a.Dir, FromName: a.Name, ToDir: b.Dir, ToName: b.Name}
}

func (c *client) linkOf(from, to string) *wire.Link {
	c.Helper()
	return &wire.Link{File: c.ref(from), Dir: c.ref(path.Dir("/" + to)), Name: []byte(path.Base(to))}
}

func (c *client) chmodOf(p string, mode uint32) *wire.SetAttr {
	c.Helper()
	return &wire.SetAttr{File: c.ref(p), Change: &wire.AttrChange{Mode: &mode}}
}

// appendOf returns a save that appends text.
func (c *client) appendOf(file *wire.Ref, grant *wire.Grant, text string) *wire.Save {
	size := uint64(len(text))
	return &wire.Save{
		File: file, Grant: grant,
		Uploads: []*wire.Upload{{
			Id: &wire.BlobID{Session: c.session, Number: c.next()}, Size: size,
			Checksum: wire.Checksum(0, []byte(text)), Inline: []byte(text),
		}},
		Edits: []*wire.Edit{{Kind: wire.Edit_APPEND, Length: size}},
	}
}

func aclOf(owner, group, mask, other uint16, named ...acl.Entry) []byte {
	list := append(acl.List{{Tag: acl.Owner, Perm: owner}, {Tag: acl.OwningGroup, Perm: group}, {Tag: acl.Other, Perm: other}}, named...)
	if len(named) > 0 {
		list = append(list, acl.Entry{Tag: acl.Mask, Perm: mask})
	}
	list, err := acl.Parse(list.Xattr())
	if err != nil {
		panic(err)
	}
	return list.Xattr()
}

func numbered(i int) []byte { return fmt.Appendf(nil, "file-%07d", i) }

func equal[T comparable](t testing.TB, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("%s is %v, want %v", what, got, want)
	}
}

func failsWith(t testing.TB, err error, kind wire.Kind) {
	t.Helper()
	if !errors.Is(err, kind) || wire.KindOf(err) != kind {
		t.Errorf("got %v, want %v", err, kind)
	}
}
