package namespace

import (
	"bytes"
	"cmp"
	"errors"
	testflag "flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace/snapshots"
	"github.com/twinfs/twinfs/internal/net/wire"
)

var snapshotSeeds = testflag.Uint64("snapshot-seeds", 40, "how many histories the model of snapshots is given")

// A snapModel makes random changes, and holds each snapshot to a copy of all that three users could read when it was taken.
type snapModel struct {
	*grid
	random  *rand.Rand
	clients []*client // root, and two users of one group; the last has a session of its own
	copies  []*treeCopy
	taken   int
	fault   plantedFault

	frozen         []*frozenCopy
	entersProjects bool // a walk does, as a freeze shows them
}

type treeCopy struct {
	top   uint64
	name  string
	trees []map[string]seenFile // for each client, by path
}

// A seenFile has what a diff and a restore must notice apart from the rest.
type seenFile struct {
	kind            uint32
	ino, generation uint64
	lasting, rest   string
	nested          bool
	linked          int64 // its ctime, if it has several names
	mode, gid       uint32
}

// A plantedFault breaks one rule, by hiding keys from it or losing its writes.
type plantedFault struct {
	hides func(doing any, key []byte) bool
	loses func(key, value []byte) bool
}

type faultyReader struct {
	kv.Reader
	hides func(key []byte) bool
}

func (r faultyReader) Get(key []byte) ([]byte, bool) {
	if r.hides(key) {
		return nil, false
	}
	return r.Reader.Get(key)
}

func (r faultyReader) Scan(lo, hi []byte, visit func(key, value []byte) bool) {
	r.Reader.Scan(lo, hi, func(key, value []byte) bool { return r.hides(key) || visit(key, value) })
}

// run commits a transaction. If that can be run ahead, doing so must give the same writes.
func (m *snapModel) run(doing any, do func(kv.Txn) bool) {
	var base kv.Reader = m.keys
	if m.fault.hides != nil {
		base = faultyReader{m.keys, func(key []byte) bool { return m.fault.hides(doing, key) }}
	}
	draft, kept := kv.NewDraft(base), kv.NewDraft(m.keys)
	do(draft)
	written := kv.NewWritten(1)
	if ahead := kv.Speculate(base, m.env.Record-1, &written.Findings, do); ahead != nil {
		var settled kv.Settlement
		if settled.Settle(ahead, base, m.env.Record, written) && !bytes.Equal(settled.Sorted(), draft.Sorted()) {
			m.Fatalf("%v writes something else when it is run ahead", doing)
		}
	}
	for key, value := range draft.Writes {
		switch {
		case m.fault.loses != nil && m.fault.loses(key, value):
		case value == nil:
			kept.Delete(key)
		default:
			kept.Put(key, value)
		}
	}
	m.must(m.keys.Apply(kept.Changes()))
	m.env.Record++
	m.env.Now += int64(m.random.IntN(3)) * int64(time.Millisecond)
}

// grantsAll is a table of leases that has nothing to recall.
type grantsAll struct{ Callbacks }

func (grantsAll) Admit([]wire.Subject) error                       { return nil }
func (grantsAll) AdmitTargets([]Target) bool                       { return true }
func (grantsAll) AdmitWrite(uint64, []wire.RangeHolder, bool) bool { return true }
func (grantsAll) MayHold(uint64) bool                              { return true }
func (grantsAll) MayDelegate(uint64) bool                          { return true }
func (grantsAll) Recall(RecalledLease)                             {}
func (grantsAll) Bind(uint64)                                      {}

// change ends the leases that are in its way, as a client would. Some changes are sent twice, as after a failover.
func (m *snapModel) change(c *client, op any) (reply *wire.Reply) {
	req := c.request(op)
	for range 1 + m.random.IntN(8)/7 {
		env := Env{Env: m.env, Peer: c.peer, Callbacks: grantsAll{}}
		env.Committed.Epoch = 1
		m.run(op, func(tx kv.Txn) bool {
			got := Change(tx, env, req)
			if !kv.IsSpeculative(tx) {
				reply = got
			}
			return got.Failure == nil
		})
		req.Retry = true
	}
	switch err := reply.Failure.Err(); {
	case errors.Is(err, wire.Damaged):
		m.Fatalf("%v: %v", op, err)
	case !errors.Is(err, wire.Held):
		return reply
	case reply.Recall != nil:
		m.change(c, reply.Recall)
	default:
		m.change(c, &wire.EndHold{Dir: reply.Attr.Ref()})
	}
	return m.change(c, op)
}

func (m *snapModel) read(c *client, op any) *wire.Reply {
	req := c.request(op)
	req.IgnoreHolds = req.Refs()[0].Snapshot == 0 // no lease may be in the way of a snapshot's reader
	return Read(m.keys, Env{Env: m.env, Peer: c.peer}, req)
}

func (m *snapModel) refTo(ino uint64) *wire.Ref {
	return &wire.Ref{Ino: ino, Signature: m.env.Seal.Signature(m.root.peer.Holder(), ino)}
}

// walk notes all that a client can learn at and below a path.
func (m *snapModel) walk(c *client, tree map[string]seenFile, path string, ref *wire.Ref) {
	got := m.read(c, &wire.GetAttr{File: ref})
	m.must(got.Failure.Err())
	a, xattr := got.Attr, m.read(c, &wire.GetXattr{File: ref, Name: []byte("user.a")})
	seen := seenFile{a.Mode & typeMask, a.Ino, a.Generation, fmt.Sprint(a.Mode, a.Uid, a.Gid, xattr.Data), fmt.Sprint(a.Nlink, a.Mtime, a.Ctime), false, 0, a.Mode, a.Gid}
	if seen.kind != typeDir && a.Nlink > 1 {
		seen.linked = a.Ctime
	}
	if seen.kind == typeFile {
		opened := m.read(c, &wire.Open{File: ref, Read: true})
		seen.lasting += fmt.Sprintf("%d %v %q", a.Mtime, opened.Failure.Err(), inlineContents(opened))
	}
	n, err := loadInode(m.keys, ref.Ino)
	nested := !m.entersProjects && ref.Snapshot == 0 && err == nil && n.isTop() && path != "."
	if nested { // a snapshot has only its inode
		seen.rest = fmt.Sprint(2, n.mtime, n.ctime)
	}
	if shown, _ := readSnapshot(m.keys, 0, cmp.Or(ref.Snapshot, wire.SnapshotList)).inode(ref.Ino); shown != nil {
		seen.nested = !m.entersProjects && shown.isTop() && path != "."
	}
	if tree[path] = seen; nested || seen.kind != typeDir {
		return
	}
	for after := []byte{}; after != nil; {
		page := m.read(c, &wire.ReadDir{Dir: ref, After: after, Limit: 2})
		after = nil
		for _, e := range page.Entries {
			if page.More {
				after = e.Name
			}
			if found := m.read(c, &wire.Lookup{Dir: ref, Names: [][]byte{e.Name}}); found.Failure != nil {
				tree[joinPath(path, e.Name)] = seenFile{rest: found.Failure.Err().Error()}
			} else {
				m.walk(c, tree, joinPath(path, e.Name), found.Attr.Ref())
			}
		}
	}
}

func inlineContents(opened *wire.Reply) string {
	data := make([]byte, opened.Attr.GetSize())
	for _, e := range opened.Layout.GetExtents() {
		copy(data[e.Offset:], opened.Layout.Blobs[e.Blob].Inline[e.BlobOffset:][:e.Length])
	}
	return string(data)
}

func (m *snapModel) treeAt(c *client, ref *wire.Ref) map[string]seenFile {
	tree := map[string]seenFile{}
	m.walk(c, tree, ".", ref)
	return tree
}

func (m *snapModel) verify() {
	for _, s := range m.copies {
		for i, c := range m.clients {
			found := m.read(c, &wire.Lookup{Dir: m.refTo(s.top), Names: [][]byte{[]byte(wire.SnapshotsDir), []byte(s.name)}})
			if entered := m.read(c, &wire.Access{File: m.refTo(s.top), Mask: uint32(mayExec)}); !found.Failure.EqualVT(entered.Failure) {
				m.Fatalf("entering snapshot %s gives %v, and its project %v", s.name, found.Failure, entered.Failure)
			} else if found.Failure != nil {
				continue
			}
			if got := m.treeAt(c, found.Attr.Ref()); !maps.Equal(got, s.trees[i]) {
				m.Fatalf("snapshot %s has changed for client %d:\n%v\n%v", s.name, i, got, s.trees[i])
			}
		}
		newer := m.copies[m.random.IntN(len(m.copies))]
		if newer.top != s.top || newer.name < s.name {
			newer = &treeCopy{trees: []map[string]seenFile{m.treeAt(m.root, m.refTo(s.top))}}
		}
		m.verifyDiff(s, newer)
	}
}

func (m *snapModel) verifyDiff(older, newer *treeCopy) {
	var got, want, unknown []string
	hasNewPath := map[uint64]bool{}
	for path, is := range newer.trees[0] {
		if is.kind != typeDir && older.trees[0][path].ino != is.ino {
			hasNewPath[is.ino] = true
		}
	}
	for path, was := range older.trees[0] {
		if was.kind == typeDir && !was.nested && newer.trees[0][path].nested {
			unknown = append(unknown, path+"/")
		}
	}
	for path, was := range older.trees[0] {
		switch is := newer.trees[0][path]; {
		case slices.ContainsFunc(unknown, func(top string) bool { return strings.HasPrefix(path, top) }):
		case is.kind != was.kind:
			want = append(want, "REMOVED "+path)
		case is.lasting != was.lasting, is.kind != typeDir && (is.ino != was.ino || is.generation != was.generation), is.linked != 0 && is.linked != was.linked, hasNewPath[is.ino]:
			want = append(want, "MODIFIED "+path)
		}
	}
	for path, is := range newer.trees[0] {
		if older.trees[0][path].kind != is.kind {
			want = append(want, "ADDED "+path)
		}
	}
	reply := m.read(m.root, &wire.SnapshotDiff{Dir: m.refTo(older.top), Older: []byte(older.name), Newer: []byte(newer.name), GoesOn: true})
	m.must(reply.Failure.Err())
	equal(m.TB, "the new projects that the diff names", len(reply.Differences.Unknown), len(unknown))
	for _, d := range reply.Differences.Differences {
		got = append(got, fmt.Sprintf("%v %s", d.Kind, d.Path))
	}
	slices.Sort(got)
	if slices.Sort(want); !slices.Equal(got, want) {
		m.Fatalf("the diff from %s to %q is\n%v, and should be\n%v", older.name, newer.name, got, want)
	}
}

func (m *snapModel) pick(want func(*inode) bool) *wire.Ref {
	var inos []uint64
	m.each(inodeTable, func(key, value []byte) {
		if n, _ := decodeInode(idOf(key), value); !n.reclaiming && want(n) {
			inos = append(inos, n.ino)
		}
	})
	if len(inos) == 0 {
		return m.refTo(wire.RootIno)
	}
	return m.refTo(inos[m.random.IntN(len(inos))])
}

func (m *snapModel) anyDir() *wire.Ref {
	return m.pick(func(n *inode) bool { return n.isDir() && n.links > 0 })
}

func (m *snapModel) anyFile() *wire.Ref { return m.pick(func(n *inode) bool { return !n.isDir() }) }

func (m *snapModel) anyName() []byte { return []byte{"abcd"[m.random.IntN(4)]} }

func (m *snapModel) oneIn(n int) bool { return m.random.IntN(n) == 0 }

// anyChange is one that has nothing to do with snapshots.
func (m *snapModel) anyChange(c *client) any {
	anything := m.pick(func(*inode) bool { return true })
	mode := []uint32{0o777, 0o777, 0o777, 0o770, 0o755, 0o744, 0o700}[m.random.IntN(7)]
	switch x := m.random.IntN(82); {
	case x < 18:
		return &wire.Create{Dir: m.anyDir(), Name: m.anyName(), Mode: []uint32{typeDir, typeFile}[x%2] | mode, Exclusive: true, Hold: x == 1}
	case x < 32:
		save := c.appendOf(m.anyFile(), nil, fmt.Sprint(m.random.IntN(1000)))
		save.Edits = []*wire.Edit{{Kind: wire.Edit_TRUNCATE}, {Offset: m.random.Uint64N(4), Length: save.Uploads[0].Size}}[x%2:]
		return save
	case x < 40:
		return &wire.Link{File: m.anyFile(), Dir: m.anyDir(), Name: m.anyName()}
	case x < 54:
		return &wire.Rename{FromDir: m.anyDir(), FromName: m.anyName(), ToDir: m.anyDir(), ToName: m.anyName(), Exchange: m.oneIn(5)}
	case x < 66:
		return &wire.Remove{Dir: m.anyDir(), Name: m.anyName(), Directory: m.oneIn(3), Recoverable: m.oneIn(6)}
	case x < 69:
		return &wire.SetXattr{File: anything, Name: []byte("user.a"), Value: m.anyName(), Remove: m.oneIn(4)}
	case x < 72:
		return &wire.SetAttr{File: anything, Change: &wire.AttrChange{Mode: &mode}}
	case x < 75:
		keep := m.random.Int64N(2) * 1e15
		return &wire.QuotaChange{Kind: wire.Quota_PROJECT, Dir: m.anyDir(), TrashNanos: &keep, Versions: new(keep > 0 && m.oneIn(2))}
	case x < 77:
		return &wire.QuotaChange{Kind: wire.Quota_PROJECT, Dir: m.pick((*inode).isTop), Dissolve: true}
	case x < 79:
		return &wire.TrashChange{Ino: m.pick((*inode).trashed).Ino, Dir: m.anyDir(), Name: m.anyName(), Discard: m.oneIn(2)}
	case x < 80:
		return &wire.VersionChange{File: m.anyFile(), Discard: m.oneIn(2)}
	case x < 81:
		return &wire.Reserve{Dir: m.anyDir(), Name: m.anyName(), Brief: true}
	}
	return &wire.Delegate{Id: c.session<<32 | c.next(), First: true, Dirs: []*wire.Ref{m.anyDir()}}
}

func (m *snapModel) take() {
	m.taken++
	s := &treeCopy{top: m.pick((*inode).isTop).Ino, name: fmt.Sprintf("%04d", m.taken)}
	if m.change(m.root, &wire.SnapshotChange{Dir: m.refTo(s.top), Action: wire.SnapshotChange_CREATE, Name: []byte(s.name)}).Failure == nil {
		for _, c := range m.clients {
			s.trees = append(s.trees, m.treeAt(c, m.refTo(s.top)))
		}
		m.copies = append(m.copies, s)
	}
}

func (m *snapModel) deleteOne() {
	i := m.random.IntN(len(m.copies))
	s := m.copies[i]
	m.must(m.change(m.root, &wire.SnapshotChange{Dir: m.refTo(s.top), Action: wire.SnapshotChange_DELETE, Name: []byte(s.name)}).Failure.Err())
	m.copies = slices.Delete(m.copies, i, i+1)
}

// restore requires that all which is not reported as left is as it was, and that no file has been destroyed.
func (m *snapModel) restore(c *client) {
	s := m.copies[m.random.IntN(len(m.copies))]
	paths := slices.Sorted(maps.Keys(s.trees[0]))
	root := paths[m.random.IntN(len(paths))*m.random.IntN(2)]
	op := &wire.SnapshotRestore{Dir: m.refTo(s.top), Snapshot: []byte(s.name), Names: lookupOf(strings.TrimPrefix(root, ".")).Names, Copies: true}
	for range visitsPerRestore {
		op.Inos = append(op.Inos, c.session<<32|c.next())
	}
	before, reply := m.treeAt(m.root, op.Dir), m.change(c, op)
	for path, was := range before {
		if n, err := loadInode(m.keys, was.ino); err != nil || n.isOrphan() || n.contents.Generation != was.generation && n.kept.count == 0 && !strings.HasSuffix(was.lasting, `""`) {
			m.Fatalf("a restore has destroyed %s", path)
		}
	}
	if reply.Failure != nil {
		return
	}
	now := m.treeAt(m.root, op.Dir)
	for path, was := range s.trees[0] {
		isBelow := func(dir string) bool { return dir == "." || dir == lostPath || strings.HasPrefix(path+"/", dir+"/") }
		left := slices.ContainsFunc(reply.Restored.GetFirstLeft(), func(l *wire.Restored_LeftOut) bool { return isBelow(string(l.Path)) })
		left = left || slices.ContainsFunc(reply.Restored.GetCopies(), func(c *wire.SnapshotCopy) bool { return isBelow(string(c.Path)) })
		inside := path != "." && isBelow(root) && !left
		is := now[path]
		asItWas := is.lasting == was.lasting || is.lasting == was.closedToNewcomers(s.trees[0]["."], before["."])
		if inside && (is.kind != was.kind || was.kind != typeDir && (textIn(is) != textIn(was) || c == m.root && !asItWas)) {
			m.Fatalf("%s has been restored from %s as %v, and was %v", path, s.name, is, was)
		}
	}
}

// closedToNewcomers returns f.lasting without the rights of those whom the project's top kept out, if it has let any of them in since.
func (f seenFile) closedToNewcomers(topThen, topNow seenFile) string {
	var withheld uint32
	switch {
	case topNow.mode&^topThen.mode&0o011 == 0:
	case topThen.mode&0o010 != 0 && f.gid == topThen.gid:
		withheld = 0o007
	default:
		withheld = 0o077
	}
	return fmt.Sprint(f.mode&^withheld) + strings.TrimPrefix(f.lasting, fmt.Sprint(f.mode))
}

func textIn(f seenFile) string { _, text, _ := strings.Cut(f.lasting, `"`); return text }

// chores does one step of each kind of the primary's own work, and reports whether there was any.
func (m *snapModel) chores(kinds int) (worked bool) {
	var steps []func(kv.Txn) (bool, error)
	switch kinds {
	case 0:
		Adoptions(m.keys, func(a Adoption) bool {
			steps = append(steps, func(tx kv.Txn) (bool, error) { return Adopt(tx, m.env, a) })
			return true
		})
	case 1:
		snapshots.Sweeps(m.keys, func(s snapshots.Sweep) bool {
			steps = append(steps, func(tx kv.Txn) (bool, error) { return SweepSnapshot(tx, m.env, s) })
			return true
		})
	default:
		Orphans(m.keys, 0, func(ino uint64, _ bool) bool {
			steps = append(steps, func(tx kv.Txn) (bool, error) { return Reclaim(tx, m.env, ino) })
			return true
		})
		if place := catalog.NextRelease(m.keys, catalog.Span{Through: 1 << 62}); place != 0 {
			steps = append(steps, func(tx kv.Txn) (bool, error) { return true, catalog.Release(tx, place) })
		}
	}
	if len(steps) > 0 {
		step := steps[m.random.IntN(len(steps))]
		m.run(kinds, func(tx kv.Txn) bool { _, err := step(tx); m.must(err); return true })
	}
	return len(steps) > 0
}

// runSnapModel follows each change with those of the further steps that it is given.
func runSnapModel(t testing.TB, seed uint64, fault plantedFault, further ...func(*snapModel)) {
	m := &snapModel{grid: newGrid(t), random: rand.New(rand.NewPCG(seed, 0)), fault: fault}
	m.env.Record = 1
	m.clients = []*client{m.root, m.root.as(1000, 100), m.connect(auth.RoleAdmin, "admin").as(1001, 100)}
	m.change(m.root, &wire.QuotaChange{Kind: wire.Quota_PROJECT, Dir: m.refTo(wire.RootIno)})
	for i := range 700 {
		c := m.clients[max(m.random.IntN(5)-2, 0)]
		switch x := m.random.IntN(100); {
		case x < 75:
			m.change(c, m.anyChange(c))
		case x < 79 && len(m.copies) < 6:
			m.take()
		case x < 81 && len(m.copies) > 0:
			m.deleteOne()
		case x < 83 && len(m.copies) > 0:
			m.restore(c)
		case x == 83 && m.oneIn(4): // a forced promotion, to a server whose clock is behind
			m.env.Now -= int64(time.Hour)
			m.run(nil, func(tx kv.Txn) bool { SkipNumbers(tx, 0); return true })
		default:
			m.chores(x % 3)
		}
		for _, step := range further {
			step(m)
		}
		if i%50 == 49 {
			m.verify()
			m.verifyFrozen()
			m.check()
		}
	}
	for len(m.copies) > 0 {
		m.deleteOne()
	}
	m.endFreezes()
	for m.chores(1) || m.chores(2) {
	}
	m.requireNothingKept()
}

// requireNothingKept is for a grid whose snapshots have all been deleted and swept.
func (g *grid) requireNothingKept() {
	g.Helper()
	tables := []kv.Prefix{
		kv.SnapshotTable, kv.SnapshotNameTable, kv.SnapshotOwnerTable, kv.ImageTable, kv.ImageIndexTable,
		kv.ImageCountTable, kv.BirthTable, kv.SweepTable, kv.RestoreTable, kv.KeptBytesTable, kv.FreezeTable,
	}
	g.each('~', func(key, _ []byte) {
		if slices.Contains(tables, kv.Prefix(key[1])) {
			g.Fatalf("%q has outlived every snapshot", key)
		}
	})
	if g.count('V') != g.count(versionTable) || g.count('V') == 0 && g.count('R')+g.count('W') > 0 {
		g.Fatalf("contents have outlived every snapshot")
	}
}

func TestSnapshotsStayAsTheyWereTaken(t *testing.T) {
	for seed := range *snapshotSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runSnapModel(t, seed, plantedFault{})
		})
	}
}

// In these histories root restores a file after its project's top has been opened.
func TestSnapshotsStayAsTheyWereTakenUnderAnOpenedTop(t *testing.T) {
	for _, seed := range []uint64{89, 120, 127, 131, 170} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runSnapModel(t, seed, plantedFault{})
		})
	}
}

// panicking is a test whose failures are panics.
type panicking struct{ testing.TB }

func (panicking) Cleanup(func())                    {}
func (panicking) Error(args ...any)                 { panic(fmt.Sprint(args...)) }
func (panicking) Fatal(args ...any)                 { panic(fmt.Sprint(args...)) }
func (panicking) Errorf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }
func (panicking) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }

func TestTheModelOfSnapshotsCatchesPlantedFaults(t *testing.T) {
	noImagesOf := func(table byte) plantedFault {
		return plantedFault{loses: func(key, _ []byte) bool {
			return kv.ImageTable.Owns(key) && key[kv.PrefixLen] == table || kv.ImageIndexTable.Owns(key) && key[kv.PrefixLen+16] == table
		}}
	}
	hiddenFrom := func(chore int, table kv.Prefix) plantedFault {
		return plantedFault{hides: func(doing any, key []byte) bool { return doing == chore && table.Owns(key) }}
	}
	for name, fault := range map[string]plantedFault{
		"no images of inodes":           noImagesOf(inodeTable),
		"no images of entries":          noImagesOf(entryTable),
		"no images of activity":         noImagesOf(activityTable),
		"adoption preserves nothing":    hiddenFrom(0, kv.SnapshotPolicyTable),
		"a sweep ignores the others":    hiddenFrom(1, kv.SnapshotTable),
		"orphans are reclaimed anyway":  hiddenFrom(2, kv.ImageTable),
		"a deletion is never swept":     {loses: func(key, _ []byte) bool { return kv.SweepTable.Owns(key) }},
		"a sweep leaves the contents":   {loses: func(key, value []byte) bool { return key[0] == 'V' && value == nil }},
		"kept bytes are never refunded": {loses: func(key, value []byte) bool { return kv.KeptBytesTable.Owns(key) && value == nil }},
		"taken while being counted": {hides: func(doing any, key []byte) bool {
			_, takes := doing.(*wire.SnapshotChange)
			return takes && key[0] == adoptionTable
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			defer func() { t.Logf("%.200v", cmp.Or(recover(), any("it was not caught"))) }()
			for seed := range uint64(200) {
				runSnapModel(panicking{t}, seed, fault)
			}
			t.Fail()
		})
	}
}
