package namespace

import (
	"bytes"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestLookupFollowsDotsAndStopsAtALink(t *testing.T) {
	c := newGrid(t).root
	dir := c.create("a", typeDir|0o755).Attr
	c.create("a/b", typeDir|0o755)
	link := c.createOf("a/link", typeSymlink)
	link.Target = []byte("b")
	c.ok(link)

	equal(t, "a/./b/..", c.stat("a/./b/..").Ino, dir.Ino)
	equal(t, "the root's parent", c.stat("..").Ino, wire.RootIno)
	reply := c.ok(lookupOf("a/link/x"))
	equal(t, "the count of names used", reply.Resolved, 2)
	equal(t, "the target", string(c.ok(&wire.ReadLink{File: reply.Attr.Ref()}).Data), "b")
	c.refused(wire.NotFound, lookupOf("a/x"))
	c.refused(wire.Exists, &wire.Create{Dir: dir.Ref(), Name: []byte(".."), Exclusive: true})
}

func TestNamesAreAnyBytesUpTo255(t *testing.T) {
	c := newGrid(t).root
	c.create(strings.Repeat("\xff", 255), 0)
	c.create("\x01\n\x80", 0)
	c.refused(wire.NameTooLong, c.createOf(strings.Repeat("x", 256), 0))
	for _, name := range []string{"a/b", "a\x00"} {
		c.refused(wire.Invalid, &wire.Create{Dir: c.ref(""), Name: []byte(name)})
	}
	equal(t, "the count of entries", len(c.ok(&wire.ReadDir{Dir: c.ref("")}).Entries), 2)
}

func TestPlainCreateOpensTheFileThatIsThere(t *testing.T) {
	c := newGrid(t).root
	first := c.create("f", 0o644)
	again := func(c *client, write bool) *wire.Create {
		op := c.createOf("f", 0o666)
		op.Exclusive, op.Read, op.Write = false, true, write
		return op
	}
	other := c.as(1, 1)
	reply := other.ok(again(other, false))
	if reply.Created || reply.Attr.Ino != first.Attr.Ino || reply.Grant.Write {
		t.Errorf("got %v", reply)
	}
	other.refused(wire.AccessDenied, again(other, true))
	c.refused(wire.Exists, c.createOf("f", 0o644))
}

func TestRenameRefusesWhatWouldBreakTheTree(t *testing.T) {
	c := newGrid(t).root
	for _, dir := range []string{"a", "a/b", "a/b/c", "empty"} {
		c.create(dir, typeDir|0o755)
	}
	c.create("f", 0o644)
	c.refused(wire.Invalid, c.renameOf("a", "a/b/c/d"))
	c.refused(wire.NotEmpty, c.renameOf("a/b/c", "a"))
	c.refused(wire.NotEmpty, c.renameOf("empty", "a"))
	c.refused(wire.IsDirectory, c.renameOf("f", "empty"))
	c.refused(wire.NotDirectory, c.renameOf("empty", "f"))

	exchange := c.renameOf("f", "a/b")
	exchange.Exchange = true
	c.ok(exchange)
	equal(t, "the parent of the directory that moved", c.stat("f/..").Ino, wire.RootIno)
	equal(t, "the links of a", c.stat("a").Nlink, 2)
	equal(t, "the links of the root", c.stat("").Nlink, 5)
	c.ok(c.renameOf("f", "empty"))
	equal(t, "the path", Path(c.keys, c.stat("empty/c").Ino), "/empty/c")
}

func TestAFileKeepsAPathWhileItHasAnyName(t *testing.T) {
	c := newGrid(t).root
	ino := c.create("f", 0o644).Attr.Ino
	c.create("d", typeDir|0o755)
	equal(t, "the links", c.ok(c.linkOf("f", "d/g")).Attr.Nlink, 2)
	c.ok(c.renameOf("f", "d/g")) // two names of one file: nothing happens
	equal(t, "the path", Path(c.keys, ino), "/f")
	c.ok(c.removeOf("f", false))
	equal(t, "the path", Path(c.keys, ino), "/d/g")
	c.ok(c.removeOf("d/g", false))
	equal(t, "the path", Path(c.keys, ino), "/d/g (deleted)")
}

func TestAnUnlinkedFileIsUsableUntilItIsReclaimed(t *testing.T) {
	g := newGrid(t)
	c := g.root.as(1, 1)
	made := c.create("f", 0)
	file := made.Attr.Ref()
	c.ok(c.removeOf("f", false))

	c.ok(c.appendOf(file, made.Grant, "still here"))
	c.ok(&wire.SetLock{File: file, Grant: made.Grant, Lock: &wire.Lock{Kind: wire.Lock_EXCLUSIVE, Flock: true}})
	opened := c.ok(&wire.Open{File: file, Read: true, Held: made.Grant})
	equal(t, "the links", opened.Attr.Nlink, 0)
	equal(t, "the contents", string(opened.Layout.Blobs[0].Inline), "still here")
	c.refused(wire.NotFound, &wire.Link{File: file, Dir: c.ref(""), Name: []byte("back")})

	g.reclaimAll()
	c.refused(wire.Gone, &wire.GetAttr{File: file})
	c.ok(&wire.SetLock{File: file, Lock: &wire.Lock{Flock: true}})
}

func TestNothingIsLeftOfWhatWasDeleted(t *testing.T) {
	g := newGrid(t)
	c := g.root
	dir := c.create("d", typeDir|0o755).Attr.Ref()
	file := c.create("d/f", 0o644).Attr.Ref()
	c.ok(c.linkOf("d/f", "g"))
	c.ok(&wire.SetXattr{File: file, Name: []byte("user.a")})
	c.ok(&wire.SetLock{File: file, Lock: &wire.Lock{Kind: wire.Lock_SHARED}})
	c.ok(c.removeOf("d/f", false))
	c.ok(c.removeOf("g", false))
	c.ok(c.removeOf("d", true))
	c.refused(wire.NotFound, &wire.Create{Dir: dir, Name: []byte("late")})
	g.reclaimAll()
	g.expire(c)

	var left []byte
	g.keys.Scan([]byte("a"), []byte("{"), func(key, _ []byte) bool { left = append(left, key[0]); return true })
	equal(t, "the tables left", string(left), string([]byte{counterTable, inodeTable, 'q', 'q', activityTable})) // the root's owners have quotas
}

func TestTimes(t *testing.T) {
	c := newGrid(t).root
	c.create("d", typeDir|0o755)
	file := c.create("d/f", 0o644).Attr
	equal(t, "the directory's mtime", c.stat("d").Mtime, file.Ctime)

	chmod := c.ok(c.chmodOf("d", 0o700)).Attr
	equal(t, "its mtime after a chmod", chmod.Mtime, file.Ctime)
	equal(t, "its ctime", c.stat("d").Ctime, chmod.Ctime)

	for _, p := range []string{"d", "d/f"} {
		c.ok(&wire.SetAttr{File: c.ref(p), Change: &wire.AttrChange{Atime: new(int64(math.MinInt64)), Mtime: new(int64(-1))}})
		attr := c.stat(p)
		equal(t, "the times of "+p, [2]int64{attr.Atime, attr.Mtime}, [2]int64{math.MinInt64, -1})
	}

	c.env.Now -= 3600e9 // the clock is stepped back
	c.ok(c.renameOf("d/f", "d/g"))
	renamed := c.env.Now
	equal(t, "the directory's mtime", c.stat("d").Mtime, renamed)
	equal(t, "the file's ctime", c.stat("d/g").Ctime, renamed)
	equal(t, "the file's mtime", c.stat("d/g").Mtime, -1)

	saved := c.ok(c.appendOf(file.Ref(), nil, "x")).Attr
	equal(t, "the mtime after a save", saved.Mtime, c.env.Now)
}

func TestAPageOfNamesAloneIsLargerOnRequest(t *testing.T) {
	c := newGrid(t).root
	dir := c.ref("")
	for i := range wire.MaxNames + 1 {
		c.ok(&wire.Create{Dir: dir, Name: numbered(i)})
	}
	equal(t, "the usual page", len(c.ok(&wire.ReadDir{Dir: dir}).Entries), MaxPage)
	page := c.ok(&wire.ReadDir{Dir: dir, Limit: math.MaxUint32})
	equal(t, "the largest page", len(page.Entries), wire.MaxNames)
	equal(t, "whether more follow", page.More, true)
	equal(t, "the rest", len(c.ok(&wire.ReadDir{Dir: dir, After: page.Entries[wire.MaxNames-1].Name}).Entries), 1)
}

func TestAListingHasNoSkipsOrRepeatsWhileTheDirectoryChanges(t *testing.T) {
	c := newGrid(t).root
	dir := c.ref("")
	var stable, listed []string
	for i := range 3000 {
		c.ok(&wire.Create{Dir: dir, Name: numbered(2 * i)})
		stable = append(stable, string(numbered(2*i)))
	}
	equal(t, "the largest page", len(c.ok(&wire.ReadDir{Dir: dir, Limit: math.MaxUint32, Attrs: true}).Entries), MaxPage)
	for after, more, i := []byte(nil), true, 0; more; i++ {
		page := c.ok(&wire.ReadDir{Dir: dir, After: after, Limit: 100, Attrs: true})
		for _, entry := range page.Entries {
			listed, after = append(listed, string(entry.Name)), entry.Name
		}
		more = page.More
		c.ok(&wire.Remove{Dir: dir, Name: after})
		c.ok(&wire.Create{Dir: dir, Name: numbered(2*i + 1)})
	}
	if !slices.Equal(listed, stable) {
		t.Errorf("listed %d names, want the %d that were there throughout", len(listed), len(stable))
	}
}

// spy records how a key space is read.
type spy struct {
	kv.Reader
	gets  [][]byte
	scans int
}

func (s *spy) Get(key []byte) ([]byte, bool) { s.gets = append(s.gets, key); return s.Reader.Get(key) }

func (s *spy) Scan(lo, hi []byte, visit func(key, value []byte) bool) {
	s.scans++
	s.Reader.Scan(lo, hi, visit)
}

func TestHotPathsDoNotScanOrDependOnSiblings(t *testing.T) {
	g := newGrid(t)
	c := g.root
	c.create("d", typeDir|0o755)
	c.create("d/f", 0o644)
	c.create("d/empty", typeDir|0o755)
	env := Env{Env: g.env, Peer: c.peer}

	reads := &spy{Reader: g.keys}
	for _, op := range []any{lookupOf("d"), lookupOf("d/f"), &wire.Open{File: c.ref("d/f"), Write: true}} {
		g.must(Read(reads, env, c.request(op)).Failure.Err())
	}
	equal(t, "the scans for look-ups", reads.scans, 0)

	writes := &spy{Reader: g.keys}
	draft := kv.NewDraft(writes)
	create := c.createOf("d/sibling", 0o644)
	create.Save = c.appendOf(nil, nil, "x")
	g.must(Change(draft, env, c.request(create)).Failure.Err())
	g.must(draft.Changes().Each(func(key, _ []byte) {
		if slices.ContainsFunc(reads.gets, func(got []byte) bool { return bytes.Equal(got, key) }) {
			t.Errorf("a look-up reads %q, which making a sibling writes", key)
		}
	}))
	g.must(Change(draft, env, c.request(c.removeOf("d/empty", true))).Failure.Err())
	equal(t, "the scans for a create, a save and an rmdir", writes.scans, 0)
}

func TestAReservedNameIsKeptFromOtherSessions(t *testing.T) {
	g := newGrid(t)
	c, rival := g.root, g.connect(auth.RoleAdmin, "rival")
	dir := c.create("d", typeDir|0o755).Attr
	c.create("fifo", typeFIFO)
	reserve := func(name string) *wire.Reserve { return &wire.Reserve{Dir: dir.Ref(), Name: []byte(name)} }
	moveTo := func(name string) *wire.Rename {
		return &wire.Rename{FromDir: rival.ref(""), FromName: []byte("fifo"), ToDir: rival.ref("d"), ToName: []byte(name)}
	}

	c.as(1, 1).refused(wire.AccessDenied, reserve("f"))
	equal(t, "what has a free name", c.ok(reserve("f")).Attr, nil)
	equal(t, "the directory's time", c.stat("d").Mtime, dir.Mtime)
	rival.refused(wire.Reserved, rival.createOf("d/f", typeFIFO))
	rival.refused(wire.Reserved, rival.createOf("d/f", 0o644))
	rival.refused(wire.Reserved, moveTo("f"))
	rival.refused(wire.Reserved, &wire.Reserve{Dir: rival.ref("d"), Name: []byte("f")}) // or each would stop the other
	rival.create("d/other", typeFIFO)
	file := c.create("d/f", 0o644).Attr
	equal(t, "what has a taken name", c.ok(reserve("f")).Attr.Ino, file.Ino)
	rival.ok(moveTo("f")) // the creation ended the reservation

	for _, step := range []time.Duration{reservationLife, -time.Hour} {
		c.ok(reserve(step.String()))
		g.env.Now += int64(step)
		rival.create("d/"+step.String(), typeFIFO)
	}
	for i := range maxReservations {
		c.ok(reserve(strconv.Itoa(i)))
	}
	for i := range maxReservations {
		c.refused(wire.Reserved, reserve(strconv.Itoa(maxReservations+i)))
	}
	a, err := loadActivity(g.keys.Get, dir.Ino)
	g.must(err)
	equal(t, "the count of reservations", len(a.reserved), maxReservations)
}

func TestX80AReservationIsKeptHoweverManyOthersAreAskedFor(t *testing.T) {
	g := newGrid(t)
	c, rival := g.root, g.connect(auth.RoleAdmin, "rival")
	c.ok(&wire.Reserve{Dir: c.create("d", typeDir|0o755).Attr.Ref(), Name: []byte("f")})
	reserve := func(i int) *wire.Reserve { return &wire.Reserve{Dir: rival.ref("d"), Name: []byte(strconv.Itoa(i))} }
	for i := range maxReservations {
		_, _ = rival.do(reserve(i)) // the last may have to wait
	}
	rival.refused(wire.Reserved, rival.createOf("d/f", 0o644))
	c.create("d/f", 0o644)
	rival.ok(reserve(maxReservations))
}
