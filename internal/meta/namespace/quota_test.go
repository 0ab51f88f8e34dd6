package namespace

import (
	"fmt"
	"math/rand/v2"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace/quota"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func (c *client) projectOf(p string) *wire.QuotaChange {
	c.Helper()
	return &wire.QuotaChange{Kind: wire.Quota_PROJECT, Dir: c.ref(p)}
}

// project makes a directory that is open to all, and a project with these limits.
func (g *grid) project(p string, bytes, files int64) {
	g.root.create(p, typeDir|0o777)
	change := g.root.projectOf(p)
	change.MaxBytes, change.MaxFiles = &bytes, &files
	g.root.ok(change)
	g.adoptAll()
}

// adoptSome takes one step of the first adoption, if there is one.
func (g *grid) adoptSome() (found bool) {
	var first Adoption
	if Adoptions(g.keys, func(a Adoption) bool { first, found = a, true; return false }); found {
		g.update(func(tx kv.Txn) error { _, err := Adopt(tx, g.env, first); return err })
	}
	return found
}

func (g *grid) adoptAll() (steps int) {
	for g.adoptSome() {
		steps++
	}
	return steps
}

func (g *grid) uses(s quota.Subject, bytes, files int64) {
	g.Helper()
	a, err := quota.Load(g.keys.Get, s)
	if g.must(err); a.Bytes != bytes || a.Files != files {
		g.Errorf("%v has %d bytes in %d files, want %d in %d", s, a.Bytes, a.Files, bytes, files)
	}
}

func (g *grid) projectUses(p string, bytes, files int64) {
	g.Helper()
	g.uses(quota.Project(g.root.stat(p).Ino), bytes, files)
}

func (c *client) write(p, text string) *wire.Reply {
	c.Helper()
	create := c.createOf(p, 0o666)
	create.Save = c.appendOf(nil, nil, text)
	return c.ok(create)
}

var malloryQuota = quota.Subject{Kind: wire.Quota_USER, ID: malloryUID}

func TestLimitsRefuseOnlyGrowth(t *testing.T) {
	c := newCampus(t)
	m := c.mallory
	limit := &wire.QuotaChange{Id: malloryUID, MaxBytes: new(int64(10)), MaxFiles: new(int64(3))}
	m.refused(wire.Unauthorized, limit)
	c.root.ok(limit)
	m.write("a", "12345")
	m.write("b", "12345")
	m.refused(wire.OverQuota, m.appendOf(m.ref("a"), nil, "6"))
	m.ok(&wire.Save{File: m.ref("a"), Edits: []*wire.Edit{{Kind: wire.Edit_EXTEND, Offset: 1 << 40}}})
	m.create("dir", typeDir|0o755)
	m.refused(wire.OverQuota, m.createOf("more", typeDir|0o755))
	c.root.refused(wire.OverQuota, &wire.SetAttr{File: c.root.ref("secret"), Change: &wire.AttrChange{Uid: new(uint32(malloryUID))}})

	c.root.ok(&wire.QuotaChange{Id: malloryUID, MaxBytes: new(int64(1)), MaxFiles: new(int64(1))})
	m.ok(m.linkOf("a", "dir/a"))
	m.ok(m.renameOf("b", "a"))
	m.ok(&wire.Save{File: m.ref("a"), Edits: []*wire.Edit{{Kind: wire.Edit_TRUNCATE, Offset: 2}}})
	c.uses(malloryQuota, 7, 3)
	m.ok(m.removeOf("dir/a", false))
	c.uses(malloryQuota, 2, 2)
	own := m.ok(&wire.QuotaQuery{}).Quotas.Quotas
	if len(own) != 1 || own[0].Id != malloryUID || own[0].Bytes != 2 {
		t.Errorf("Mallory sees %v", own)
	}
}

func TestASoftLimitMayBePassedOnlyForTheGraceTime(t *testing.T) {
	c := newCampus(t)
	m := c.mallory
	c.root.refused(wire.Invalid, &wire.QuotaChange{Id: malloryUID, SoftBytes: new(int64(21)), MaxBytes: new(int64(20))})
	c.root.ok(&wire.QuotaChange{Id: malloryUID, SoftBytes: new(int64(4)), MaxBytes: new(int64(20)), GraceNanos: new(int64(time.Hour))})
	m.write("a", "1234")
	for range 2 {
		c.env.Now += int64(2 * time.Hour)
		m.write("b", "56")
		c.env.Now += int64(59 * time.Minute)
		m.write("c", "78")
		m.refused(wire.OverQuota, m.appendOf(m.ref("a"), nil, "past the hard limit"))
		if left := m.ok(&wire.QuotaQuery{}).Quotas.Quotas[0].BytesGraceEnds - c.env.Now; time.Duration(left).Round(time.Second) != time.Minute {
			t.Errorf("%v of grace is left", time.Duration(left))
		}
		c.env.Now += int64(time.Minute)
		m.refused(wire.OverQuota, m.appendOf(m.ref("a"), nil, "9"))
		m.refused(wire.OverQuota, &wire.QuotaQuery{Question: wire.QuotaQuery_ROOM, File: m.ref("a"), Bytes: 5})
		m.ok(m.removeOf("b", false))
		m.refused(wire.OverQuota, m.appendOf(m.ref("a"), nil, "9"))
		m.ok(m.removeOf("c", false))
	}
}

func TestDefaultsHoldThoseWithNoLimitOfTheirOwn(t *testing.T) {
	c := newCampus(t)
	m := c.mallory
	defaults := &wire.QuotaChange{Defaults: true, MaxBytes: new(int64(5)), SoftFiles: new(int64(1)), GraceNanos: new(int64(1))}
	m.refused(wire.Unauthorized, defaults)
	c.root.ok(defaults)
	c.root.write("root's", "123456")
	m.write("a", "12345")
	m.refused(wire.OverQuota, m.appendOf(m.ref("a"), nil, "6"))
	m.write("b", "")
	m.refused(wire.OverQuota, m.createOf("c", typeDir|0o755))

	c.root.ok(&wire.QuotaChange{Id: malloryUID, MaxBytes: new(int64), MaxFiles: new(int64(3))})
	m.write("c", "678")
	c.root.ok(&wire.QuotaChange{Id: malloryUID, DefaultBytes: true})
	m.refused(wire.OverQuota, m.appendOf(m.ref("a"), nil, "9"))
	if q := m.ok(&wire.QuotaQuery{}).Quotas.Quotas[0]; q.MaxBytes != 5 || !q.DefaultBytes || q.SoftFiles != 0 || q.DefaultFiles {
		t.Errorf("Mallory sees %v", q)
	}
	c.root.ok(&wire.QuotaChange{Defaults: true, MaxBytes: new(int64)})
	m.ok(m.appendOf(m.ref("a"), nil, "9"))
	c.root.ok(&wire.QuotaChange{Kind: wire.Quota_GROUP, Defaults: true, MaxBytes: new(int64(9))})
	m.refused(wire.OverQuota, m.appendOf(m.ref("a"), nil, "0"))
}

func TestADeletedFileCountsOnlyWhileItIsInUse(t *testing.T) {
	c := newCampus(t)
	m := c.mallory
	c.root.ok(&wire.QuotaChange{Id: malloryUID, MaxBytes: new(int64(10))})
	f := m.write("f", "12345")
	m.ok(m.removeOf("f", false))
	c.uses(malloryQuota, 0, 0)
	m.refused(wire.OverQuota, m.appendOf(f.Attr.Ref(), f.Grant, "678901"))
	m.ok(m.appendOf(f.Attr.Ref(), f.Grant, "6"))
	c.uses(malloryQuota, 6, 1)
	c.update(func(tx kv.Txn) error { return SetInUse(tx, f.Attr.Ino, false) })
	c.uses(malloryQuota, 0, 0)
	c.update(func(tx kv.Txn) error { return SetInUse(tx, f.Attr.Ino, true) })
	c.uses(malloryQuota, 6, 1)
	c.reclaimAll()
	c.uses(malloryQuota, 0, 0)
}

func TestOnlyAFileWithOneNameMovesBetweenProjects(t *testing.T) {
	g := newGrid(t)
	c := g.root
	g.project("p", 0, 0)
	g.project("q", 4, 0)
	c.create("p/dir", typeDir|0o755)
	c.write("p/small", "123")
	c.write("p/large", "12345")
	c.refused(wire.CrossProject, c.renameOf("p/dir", "q/dir"))
	c.refused(wire.CrossProject, c.linkOf("p/small", "q/small"))
	c.refused(wire.OverQuota, c.renameOf("p/large", "q/large"))
	c.ok(c.renameOf("p/small", "q/small"))
	c.ok(c.linkOf("q/small", "q/again"))
	c.refused(wire.CrossProject, c.renameOf("q/again", "again"))
	c.ok(c.renameOf("q", "p/dir/q")) // a project stays one wherever it goes
	g.projectUses("p", 5, 3)
	g.projectUses("p/dir/q", 3, 2)
}

func TestALargeTreeIsAdoptedInStepsAndStaysInUse(t *testing.T) {
	g := newGrid(t)
	c := g.root
	for _, dir := range []string{"p", "p/z", "p/z/deep"} {
		c.create(dir, typeDir|0o755)
	}
	for i := range 3 * adoptedPerStep {
		c.write("p/"+string(numbered(i)), "x")
	}
	change := c.projectOf("p")
	change.MaxFiles = new(int64(1))
	c.ok(change)
	g.adoptSome()
	g.projectUses("p", adoptedPerStep, 1+adoptedPerStep)
	equal(t, "counting", c.ok(&wire.QuotaQuery{Question: wire.QuotaQuery_PROJECTS, File: c.ref("")}).Quotas.Quotas[0].Counting, true)
	c.ok(c.renameOf("p/z/deep", "p/behind-the-cursor"))
	g.adoptAll()
	g.projectUses("p", 3*adoptedPerStep, 3+3*adoptedPerStep)
}

func TestLookUpsAndOpensReadNoAccount(t *testing.T) {
	g := newGrid(t)
	c := g.root
	g.project("p", 100, 100)
	c.write("p/f", "x")
	reads := &spy{Reader: g.keys}
	for _, op := range []any{lookupOf("p/f"), lookupOf("p/new"), &wire.Open{File: c.ref("p/f"), Write: true}, &wire.GetAttr{File: c.ref("p")}} {
		Read(reads, Env{Env: g.env, Peer: c.peer}, c.request(op))
	}
	for _, key := range reads.gets {
		if key[0] == 'q' {
			t.Errorf("%q was read", key)
		}
	}
}

// wantAdopted checks that a tree is in the projects that its paths say, apart from
// files with several names.
func (g *grid) wantAdopted(dir *wire.Attr, project uint64) {
	n, err := loadInode(g.keys, dir.Ino)
	if g.must(err); n.isTop() {
		project = n.ino
	}
	equal(g, "the project of "+Path(g.keys, n.ino), n.project, project)
	if !n.isDir() {
		return
	}
	for _, entry := range g.root.ok(&wire.ReadDir{Dir: dir.Ref(), Attrs: true}).Entries {
		if entry.Attr.Mode&typeMask == typeDir || entry.Attr.Nlink == 1 {
			g.wantAdopted(entry.Attr, project)
		}
	}
}

func TestCountsEqualARecountAfterAnyOperations(t *testing.T) {
	succeeded := map[string]int{}
	for seed := range uint64(30) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			s := &shuffler{grid: newGrid(t), Rand: rand.New(rand.NewPCG(seed, 0))}
			for range 500 {
				if op := s.operation(); op != nil {
					_, err := s.root.as(s.Uint32N(4)/2*s.Uint32N(3), s.Uint32N(3)).do(op)
					if _, removes := op.(*wire.Remove); err != nil && (wire.KindOf(err) == wire.Damaged || removes && wire.KindOf(err) == wire.OverQuota) {
						t.Fatalf("%T{%v}: %v", op, op, err)
					}
					succeeded[fmt.Sprintf("%T", op)] += int(flag(1, err == nil))
				}
				if faults := faultsOf(s.keys); faults != nil {
					t.Fatal(faults)
				}
			}
			s.adoptAll()
			s.wantAdopted(s.root.stat(""), 0)
		})
	}
	for op, n := range succeeded {
		if n < 20 {
			t.Errorf("%s succeeded only %d times", op, n)
		}
	}
}

// A shuffler makes random operations on a small tree, and does some upkeep between them.
type shuffler struct {
	*grid
	*rand.Rand
	seen []*wire.Ref // with or without a name
}

func (s *shuffler) place() (dir *wire.Ref, name []byte, file *wire.Ref) {
	p := "/"
	for {
		dir, name = s.root.ref(p), []byte{"abc"[s.IntN(3)]}
		p = path.Join(p, string(name))
		reply, err := s.root.do(lookupOf(p))
		if err != nil {
			return dir, name, dir
		}
		if reply.Attr.Mode&typeMask != typeDir || s.IntN(4) == 0 {
			s.seen = append(s.seen, reply.Attr.Ref())
			return dir, name, reply.Attr.Ref()
		}
	}
}

func (s *shuffler) operation() any {
	dir, name, file := s.place()
	toDir, toName, _ := s.place()
	recent := file
	if n := len(s.seen); n > 0 {
		recent = s.seen[n-1-s.IntN(min(n, 20))]
	}
	limit := func(most int64) *int64 { return new(s.Int64N(2) * s.Int64N(most)) }
	switch s.IntN(20) {
	case 0, 1:
		return &wire.Create{Dir: dir, Name: name, Mode: typeDir | 0o777}
	case 2, 3, 4:
		return &wire.Create{Dir: dir, Name: name, Mode: 0o666, Save: s.root.appendOf(nil, nil, strings.Repeat("x", 1+s.IntN(9)))}
	case 5, 6, 7:
		return &wire.Remove{Dir: dir, Name: name, Directory: s.IntN(3) == 0}
	case 8, 9:
		return &wire.Rename{FromDir: dir, FromName: name, ToDir: toDir, ToName: toName, Exchange: s.IntN(3) == 0}
	case 10:
		return &wire.Link{File: file, Dir: toDir, Name: toName}
	case 11:
		return s.root.appendOf(recent, nil, "more")
	case 12:
		return &wire.Save{File: recent, Edits: []*wire.Edit{{Kind: wire.Edit_TRUNCATE, Offset: s.Uint64N(9)}}}
	case 13:
		return &wire.SetAttr{File: recent, Change: &wire.AttrChange{Uid: new(s.Uint32N(3)), Gid: new(s.Uint32N(3))}}
	case 14:
		return &wire.QuotaChange{Kind: wire.Quota_Kind(s.IntN(2)), Id: s.Uint32N(3), MaxBytes: limit(300), MaxFiles: limit(60)}
	case 15:
		return &wire.QuotaChange{
			Kind: wire.Quota_PROJECT, Dir: dir, MaxBytes: limit(200), MaxFiles: limit(40),
			TrashNanos: new(s.Int64N(3) * int64(200*time.Microsecond)), Dissolve: s.IntN(2) == 0,
		}
	case 16:
		inos := []uint64{recent.Ino}
		s.each(trashTable, func(key, _ []byte) { inos = append(inos, trashedIno(key)) })
		return &wire.TrashChange{Ino: inos[s.IntN(len(inos))], Dir: toDir, Name: toName, Discard: s.IntN(4) == 0}
	case 17:
		s.update(func(tx kv.Txn) error { return SetInUse(tx, recent.Ino, s.IntN(2) == 0) })
	case 18:
		if s.expireTrash(); s.IntN(4) == 0 {
			s.reclaimAll()
		}
	default:
		s.adoptSome()
	}
	return nil
}
