package namespace

import (
	testflag "flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/namespace/acl"
	"github.com/twinfs/twinfs/internal/meta/namespace/quota"
	"github.com/twinfs/twinfs/internal/net/wire"
)

var restoreSeeds = testflag.Uint64("restore-seeds", 16, "how many histories the model of restores is given")

// A restoreModel has several users change the project p and the project q at random, and restore parts of p.
// Every write has a text of its own, so what a user could read is a set of texts.
type restoreModel struct {
	*grid
	random    *rand.Rand
	users     []*modelUser
	snapshots []string
	written   int
	history   []string
}

type modelUser struct {
	*client
	name     string
	known    map[string]bool   // the texts that it has ever been able to read
	rights   map[uint64]rights // by inode, in the present
	keptOpen map[uint64]bool   // the files that it could have opened since the last change that was no restore
}

type modelFile struct {
	ino, generation uint64
	kind            uint32
	text, attrs     string
}

const modelLimit = 150 // bytes in p

func oneOf[T any](m *restoreModel, all ...T) T { return all[m.random.IntN(len(all))] }

func (m *restoreModel) treeAt(top string) map[string]modelFile {
	tree := map[string]modelFile{}
	var walk func(at string, a *wire.Attr)
	walk = func(at string, a *wire.Attr) {
		access, _ := m.root.do(&wire.GetXattr{File: a.Ref(), Name: []byte(acl.AccessXattr)})
		f := modelFile{a.Ino, a.Generation, a.Mode & typeMask, "", fmt.Sprintf("%o %d %d %x", a.Mode, a.Uid, a.Gid, access.Data)}
		if f.kind == typeFile {
			f.text = inlineContents(m.root.ok(&wire.Open{File: a.Ref(), Read: true}))
		}
		if tree[at] = f; f.kind == typeDir {
			for _, e := range m.root.ok(&wire.ReadDir{Dir: a.Ref(), Attrs: true}).Entries {
				walk(path.Join(at, string(e.Name)), e.Attr)
			}
		}
	}
	walk(strings.Split(top, "/")[0], m.root.stat(top))
	return tree
}

// explore notes what a user can read at and below an inode, in its past too.
func (u *modelUser) explore(a *wire.Attr, present bool, seen map[uint64]bool) {
	for _, right := range []rights{mayRead, mayWrite} {
		if _, err := u.do(&wire.Access{File: a.Ref(), Mask: uint32(right)}); err == nil && present {
			u.rights[a.Ino] |= right
		}
	}
	if a.Mode&typeMask != typeDir {
		if opened, err := u.do(&wire.Open{File: a.Ref(), Read: true}); err == nil {
			u.known[inlineContents(opened)], u.keptOpen[a.Ino] = true, u.keptOpen[a.Ino] || present
		}
		return
	}
	for _, e := range u.root.ok(&wire.ReadDir{Dir: u.refOfRoot(a)}).Entries { // names can be guessed
		if found, err := u.do(&wire.Lookup{Dir: a.Ref(), Names: [][]byte{e.Name}}); err == nil {
			u.explore(found.Attr, present, seen)
		}
	}
	past, _ := u.do(&wire.HistoryQuery{Dir: a.Ref()})
	for _, e := range past.History.GetEntries() {
		for _, v := range e.Versions {
			if opened, err := u.do(&wire.OpenVersion{File: e.Attr.Ref(), Version: v.Until}); err == nil {
				u.known[inlineContents(opened)] = true
			}
		}
		if e.Attr != nil && e.Attr.Nlink == 0 && !seen[e.Attr.Ino] {
			seen[e.Attr.Ino] = true
			u.explore(e.Attr, false, seen)
		}
	}
}

func (g *grid) refOfRoot(a *wire.Attr) *wire.Ref {
	if a.Snapshot != 0 {
		return &wire.Ref{Ino: a.Ino, Snapshot: a.Snapshot, Signature: g.env.Seal.SnapshotSignature(g.root.peer.Holder(), a.Ino, a.Snapshot)}
	}
	return g.root.forged(a.Ref())
}

// look returns, for each user, the texts that have become readable.
func (m *restoreModel) look(snapshots ...string) (gained map[*modelUser][]string) {
	gained = map[*modelUser][]string{}
	for _, u := range m.users {
		before := maps.Clone(u.known)
		u.rights = map[uint64]rights{}
		u.explore(u.stat(""), true, map[uint64]bool{})
		for _, name := range snapshots {
			u.explore(u.stat(path.Join("p", wire.SnapshotsDir, name)), false, nil)
		}
		for ino := range u.keptOpen {
			if opened, err := m.root.do(&wire.Open{File: m.root.forged(&wire.Ref{Ino: ino}), Read: true}); err == nil {
				u.known[inlineContents(opened)] = true
			}
		}
		for text := range u.known {
			if !before[text] {
				gained[u] = append(gained[u], text)
			}
		}
	}
	return gained
}

func (m *restoreModel) failf(format string, args ...any) {
	m.Helper()
	m.Fatalf("%s\nafter:\n%s", fmt.Sprintf(format, args...), strings.Join(m.history, "\n"))
}

func (m *restoreModel) anyPath(tree map[string]modelFile, kinds ...uint32) string {
	paths := []string{"p"}
	for _, p := range slices.Sorted(maps.Keys(tree)) {
		if p != "" && (len(kinds) == 0 || tree[p].kind == kinds[0]) {
			paths = append(paths, p)
		}
	}
	return oneOf(m, paths...)
}

// change makes one that is no restore, if the user may.
func (m *restoreModel) change(u *modelUser) {
	tree := m.treeAt("")
	ref := func(p string) *wire.Ref { found, _ := u.do(lookupOf(p)); return found.Attr.Ref() }
	dir, name, old, file := m.anyPath(tree, typeDir), []byte(oneOf(m, "a", "b", "c")), m.anyPath(tree), m.anyPath(tree, typeFile)
	mode, text := oneOf[uint32](m, 0o777, 0o775, 0o775, 0o755, 0o750, 0o705, 0o700), fmt.Sprintf("%04d", m.written)
	save := u.appendOf(ref(file), nil, text)
	save.Edits, m.written = slices.Insert(save.Edits, 0, &wire.Edit{Kind: wire.Edit_TRUNCATE}), m.written+1
	forEve := acl.List{{Tag: acl.Owner, ID: acl.NoID}, {Tag: acl.User, Perm: oneOf[uint16](m, 0, 7), ID: 1002},
		{Tag: acl.OwningGroup, Perm: 5, ID: acl.NoID}, {Tag: acl.Mask, ID: acl.NoID}, {Tag: acl.Other, ID: acl.NoID}}.WithMode(mode)
	var op any
	switch x := m.random.IntN(20); {
	case x < 3:
		op = &wire.Create{Dir: ref(dir), Name: name, Mode: oneOf[uint32](m, typeDir, typeDir, typeDir, typeFIFO) | mode}
	case x < 7:
		op = &wire.Create{Dir: ref(dir), Name: name, Mode: mode, Save: save, Replace: wire.Create_UNLINK}
	case x < 10:
		op = save
	case x < 11:
		op = &wire.Link{File: ref(file), Dir: ref(dir), Name: name}
	case len(old) == 1: // a top stays as it is, since every user must be able to look at the snapshots
		return
	case x < 14:
		op = &wire.Rename{FromDir: ref(path.Dir(old)), FromName: []byte(path.Base(old)), ToDir: ref(dir), ToName: name}
	case x < 17:
		op = &wire.Remove{Dir: ref(path.Dir(old)), Name: []byte(path.Base(old)), Directory: tree[old].kind == typeDir}
	case x < 19:
		op = &wire.SetAttr{File: ref(old), Change: oneOf(m, &wire.AttrChange{Mode: &mode}, &wire.AttrChange{Mode: &mode}, &wire.AttrChange{Gid: new(uint32(200))})}
	default:
		op = &wire.SetXattr{File: ref(old), Name: []byte(oneOf(m, acl.AccessXattr, acl.DefaultXattr)), Value: forEve.Xattr(), Remove: m.random.IntN(3) == 0}
	}
	if _, err := u.do(op); err == nil {
		m.history = append(m.history, fmt.Sprintf("%s: %T to %s/%s of %s, file %s, mode %o, text %s", u.name, op, dir, name, old, file, mode, text))
		for _, u := range m.users {
			clear(u.keptOpen)
		}
		m.look()
	}
}

func within(p, top string) bool { return strings.HasPrefix(p+"/", top+"/") }

var asideSuffix = regexp.MustCompile(`\.before-restore-[0-9a-f]+`)

// judge runs a restore that may replace only some paths, and holds it to the rules that all restores share.
// It returns the texts that each user has come to be able to read.
func (m *restoreModel) judge(caller *modelUser, mayReplace func(string) bool, restore func() (whole bool)) map[*modelUser][]string {
	before, had := m.treeAt(""), map[*modelUser]map[uint64]rights{}
	for _, u := range m.users {
		had[u] = u.rights
	}
	whole := restore()
	after, lasting := m.treeAt(""), map[string]bool{}
	for p, f := range after {
		lasting[fmt.Sprint(asideSuffix.ReplaceAllString(p, ""), f)] = true
	}
	gained := m.look()
	for p, was := range before {
		if !lasting[fmt.Sprint(asideSuffix.ReplaceAllString(p, ""), was)] && !mayReplace(p) {
			m.failf("%s was %v, and is %v", p, was, after[p])
		} else if _, is := after[p]; !is && after[path.Dir(p)].ino == before[path.Dir(p)].ino {
			m.failf("the name %s has been taken away", p)
		}
		m.requireKept(p, was)
		for _, u := range m.users {
			if u.rights[was.ino]&^had[u][was.ino] != 0 && !m.hasNewName(was.ino, before, after) {
				m.failf("%s has gained a right over %s", u.name, p)
			}
		}
	}
	if whole {
		restore()
		if again := m.treeAt(""); !maps.Equal(again, after) {
			m.failf("a second run has changed\n%v to\n%v", after, again)
		}
	}
	return gained
}

// hasNewName reports whether one of a file's hard links has come back, and with it the rights that it gave.
func (*restoreModel) hasNewName(ino uint64, before, after map[string]modelFile) bool {
	for p, f := range after {
		if f.ino == ino && f.kind != typeDir && before[p].ino != ino && !asideSuffix.MatchString(p) {
			return true
		}
	}
	return false
}

// requireKept is for a file that had a name before a restore.
func (m *restoreModel) requireKept(p string, was modelFile) {
	n, err := loadInode(m.keys, was.ino)
	m.must(err)
	_, marked := m.keys.Get(caughtKey(n.ino, 0))
	if n.isOrphan() || n.trashed() && !marked && !quota.IsSafetyNet(n.project) {
		m.failf("%s is not kept for a week", p)
	}
	if n.contents.Generation == was.generation || was.text == "" {
		return
	}
	_, marked = m.keys.Get(caughtKey(n.ino, n.kept.newest))
	if kept, _ := m.root.do(&wire.OpenVersion{File: m.root.forged(&wire.Ref{Ino: n.ino}), Version: n.kept.newest}); !marked || inlineContents(kept) != was.text {
		m.failf("what %s held is not kept for a week", p)
	}
}

func (m *restoreModel) bytesInP() int64 {
	account, err := quota.Load(m.keys.Get, quota.Project(m.root.ref("p").Ino))
	m.must(err)
	return account.Bytes
}

func (m *restoreModel) restoreSnapshot(u *modelUser) {
	name := oneOf(m, m.snapshots...)
	then, used := m.treeAt(path.Join("p", wire.SnapshotsDir, name)), m.bytesInP()
	top := oneOf(m, "p", m.anyPath(then, typeDir), m.anyPath(then))
	gained := m.judge(u, func(p string) bool { return within(p, top) && then[p].ino != 0 }, func() bool {
		totals, err := u.restoreWhole(&wire.SnapshotRestore{Dir: u.ref("p"), Snapshot: []byte(name), Names: lookupOf(top).Names[1:]})
		if m.history = append(m.history, fmt.Sprintf("%s: restore %s from %s: %v %v", u.name, top, name, totals, err)); err != nil {
			return false
		}
		now := m.treeAt("")
		for p, was := range then {
			left := slices.ContainsFunc(totals.FirstLeft, func(l *wire.Restored_LeftOut) bool {
				return string(l.Path) == lostPath || within(p, path.Join("p", string(l.Path)))
			})
			if is := now[p]; within(p, top) && !left && (is.kind != was.kind || is.text != was.text || u.name == "root" && is.attrs != was.attrs) {
				m.failf("%s has been restored as %v, and was %v", p, is, was)
			}
		}
		return totals.Left == 0
	})
	for reader, texts := range gained {
		m.failf("%s has come to read %v", reader.name, texts)
	}
	if m.bytesInP() > max(used, modelLimit) {
		m.failf("the project has grown past its limit, from %d bytes to %d", used, m.bytesInP())
	}
}

// restoreEarlier puts back a version or a deleted file. That is a user's own choice of one file, which
// may show it to others as a copy by hand would. So only a text that was new to the user is a leak.
func (m *restoreModel) restoreEarlier(u *modelUser) {
	dir := m.anyPath(m.treeAt(""), typeDir)
	found, _ := u.do(lookupOf(dir))
	past, _ := u.do(&wire.HistoryQuery{Dir: found.Attr.Ref()})
	if len(past.History.GetEntries()) == 0 {
		return
	}
	e := oneOf(m, past.History.Entries...)
	p, version := path.Join(dir, string(e.Name)), oneOf(m, append(e.Versions, nil)...).GetUntil()
	before := m.treeAt("")
	var op any = wire.RestoreAs(found.Attr.Ref(), string(e.Name), &wire.TrashChange_Restore{Ino: e.Attr.GetIno(), Version: version, Replaces: before[p].ino})
	if e.Until == 0 && version != 0 {
		op = &wire.VersionChange{File: e.Attr.Ref(), Version: version}
	}
	gained := m.judge(u, func(other string) bool { return before[other].ino == before[p].ino }, func() bool {
		_, err := u.do(op)
		m.history = append(m.history, fmt.Sprintf("%s: %T of %s: %v", u.name, op, p, err))
		return err == nil
	})
	if len(gained[u]) > 0 {
		m.failf("%s has come to read %v", u.name, gained[u])
	}
}

func TestRestoresOnlyAddAndReplace(t *testing.T) {
	for seed := range *restoreSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := &restoreModel{grid: newGrid(t), random: rand.New(rand.NewPCG(seed, 1))}
			ada := m.root.as(1000, 100, 200)
			token := ada.withScopes(scopes{"/p": auth.Read | auth.Modify | auth.Create}).as(1000, 100, 200)
			for i, c := range []*client{m.root, ada, m.root.as(1001, 100), m.root.as(1002, 200), token} {
				m.users = append(m.users, &modelUser{c, []string{"root", "ada", "bob", "eve", "token"}[i], map[string]bool{"": true}, nil, map[uint64]bool{}})
			}
			ada.create("p", typeDir|0o777)
			m.root.ok(&wire.QuotaChange{Kind: wire.Quota_PROJECT, Dir: m.root.ref("p"), MaxBytes: new(int64(modelLimit))})
			m.project("q", 0, 0)
			m.keepVersions("q", time.Hour)
			oneOf(m, m.keepTrash, m.keepVersions, func(string, time.Duration) {})("p", time.Hour)
			m.adoptAll()
			m.look()
			for range 300 {
				m.pass(10 * time.Millisecond)
				switch u, x := m.users[oneOf(m, 0, 1, 1, 2, 2, 2, 3, 4)], m.random.IntN(100); {
				case x < 75:
					m.change(u)
				case x < 79:
					m.snapshots = append(m.snapshots, fmt.Sprint("s", len(m.snapshots)))
					m.root.snap(m.snapshots[len(m.snapshots)-1])
					m.history = append(m.history, "take "+m.snapshots[len(m.snapshots)-1])
					m.look(m.snapshots[len(m.snapshots)-1])
				case x < 82:
					m.freeAll()
				case x < 88 || len(m.snapshots) == 0:
					m.restoreEarlier(u)
				default:
					for range 1 + m.random.IntN(2) {
						m.restoreSnapshot(u)
					}
				}
			}
		})
	}
}
