package files

import (
	"testing"

	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestN7AUserWhoIsRefusedMoreOpenFilesLeavesRoomForOthers(t *testing.T) {
	g, ctx := startGrid(t), t.Context()
	e := g.engine(t)
	e.vnodes.limit = 16
	var open []*Handle
	for {
		h, err := e.Create(ctx, alice, g.newName(), readWrite)
		if err != nil {
			wantKind(t, err, wire.TooManyOpen)
			break
		}
		defer h.Discard()
		if open = append(open, h); len(open) >= e.vnodes.limit {
			t.Fatal("one user has all the open files")
		}
	}
	_, err := e.Open(ctx, alice, open[0].Attr().Ref(), Flags{Read: true, Private: true})
	wantKind(t, err, wire.TooManyOpen)
	reopen(t, e, open[0], readWrite).Discard() // which is no other file

	another, err := e.Open(ctx, &wire.Caller{Uid: 1001, Gid: 1001}, open[0].Attr().Ref(), Flags{Read: true, Private: true})
	check(t, err)
	another.Discard()
	open[0].Discard()
	g.create(t, e, nil).Discard()
}

// A primary keeps only the first MaxHolds of a list, and frees the files in the rest.
func TestX131FilesThatManyUsersHaveOpenAreAllReported(t *testing.T) {
	const files, readers, writer = 5000, 60, 2000
	table := newVnodeTable(func(ino uint64, _ bool) *vnode { return &vnode{ino: ino} })
	for ino := range uint64(files) {
		v := table.acquire(ino, false)
		for uid := range uint32(readers) {
			v.users = append(v.users, user{uid: uid, handles: 1})
		}
		v.users = append(v.users, user{uid: writer, handles: 1, wrote: true})
	}
	holds, written := table.openFiles(), map[uint64]bool{}
	for _, h := range holds {
		if h.Uid == writer && !h.OnlyReads {
			written[h.Ino] = true
		}
	}
	if len(holds) >= wire.MaxHolds || len(written) != files {
		t.Errorf("there are %d holds, which name the writers of %d files", len(holds), len(written))
	}
}

func TestX580AHoldSaysIfAHandleStaysAtItsGeneration(t *testing.T) {
	table := newVnodeTable(func(ino uint64, private bool) *vnode { return &vnode{ino: ino, private: private} })
	table.acquire(1, false)
	table.acquire(2, false)
	table.acquire(2, true)
	for _, h := range table.openFiles() {
		if h.Pinned != (h.Ino == 2) {
			t.Errorf("a hold is %v", h)
		}
	}
}

func TestX1725TheLongestListOfOpenFilesFitsAMessageWithEveryProof(t *testing.T) {
	table := newVnodeTable(func(ino uint64, _ bool) *vnode { return &vnode{ino: ino} })
	for i := range uint64(wire.MaxHolds) {
		table.acquire(1<<63+i, false).opener = &access{grant: &wire.Grant{Read: true, OpenProof: 7}}
	}
	holds := table.openFiles()
	if size := (&wire.KeepAlive{Holds: holds}).SizeVT(); size >= transport.MaxMessage || len(holds) != wire.MaxHolds {
		t.Errorf("there are %d holds of %d bytes", len(holds), size)
	}
	for _, h := range holds {
		if h.OpenProof != 7 {
			t.Fatalf("inode %d lacks its proof", h.Ino)
		}
	}
}
