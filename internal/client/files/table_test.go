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

// A server of protocol 5 gives grants with no proof, so those go into the list whole.
func TestX1725TheListOfOpenFilesFitsAMessageWhateverTheirGrants(t *testing.T) {
	for _, files := range []uint64{100, 6000} {
		table := newVnodeTable(func(ino uint64, _ bool) *vnode { return &vnode{ino: ino} })
		for ino := range files {
			table.acquire(ino, false).opener = &access{grant: &wire.Grant{Ino: ino, Read: true, Hidden: make([]byte, min(ino, 1)*3<<10)}}
		}
		holds := table.openFiles()
		if size := (&wire.KeepAlive{Holds: holds}).SizeVT(); size >= transport.MaxMessage || len(holds) != int(files) {
			t.Errorf("%d files make %d holds of %d bytes", files, len(holds), size)
		}
		for _, h := range holds {
			if h.Grant == nil && (files == 100 || h.Ino == 0) {
				t.Errorf("of %d files, number %d lacks a grant that would fit", files, h.Ino)
			}
		}
	}
}
