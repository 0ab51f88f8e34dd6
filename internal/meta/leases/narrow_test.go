package leases_test

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/twinfs/twinfs/internal/client/cache"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// The world of TestACacheNeverGivesAnOldAnswer, in one busy directory that is sometimes held or delegated, and whose files are leased.
func TestACacheNeverGivesAnOldAnswerInABusyDirectory(t *testing.T) {
	narrow := 0
	for seed := range uint64(200) {
		w := newWorld(t, seed)
		w.changeRate = 32
		for _, c := range w.clients {
			c.cache = cache.New(cache.Options{Bytes: 1 << 20, Send: func() {}})
		}
		dir, delegation := w.dirs[0], uint64(0)
		w.redrawChange = func(req *wire.Request) {
			create := &wire.Create{Dir: dir, Name: []byte(fmt.Sprint(w.lastID)), Ino: wire.FirstIno(w.session) + w.lastID, Mode: syscall.S_IFREG | 0o644}
			switch n := w.IntN(100); {
			case w.lastID == 1:
				req.Op = &wire.Request_Create{Create: create}
			case delegation != 0:
				req.Op, delegation = &wire.Request_EndDelegation{EndDelegation: &wire.EndDelegation{Id: delegation, Vacate: true}}, 0
			case n == 0:
				delegation = create.Ino
				req.Op = &wire.Request_Delegate{Delegate: &wire.Delegate{Id: delegation, First: true, Dirs: []*wire.Ref{dir}}}
			case n < 10:
				req.Op = &wire.Request_EndHold{EndHold: &wire.EndHold{Dir: dir, Vacate: true}}
			case n < 13:
				lease := &wire.RangeLease{Id: w.lastID, First: true, Whole: true}
				req.Op = &wire.Request_TakeRanges{TakeRanges: &wire.TakeRanges{File: w.recent(w.inodes), Lease: lease}}
			case n < 15:
				create.Hold, req.Op = true, &wire.Request_Create{Create: create}
			case n < 85 && len(w.inodes) > 1 && w.lastID > 12: // the first file keeps the directory busy
				req.Op = &wire.Request_Save{Save: &wire.Save{File: w.inodes[1], Edits: []*wire.Edit{{Kind: wire.Edit_TRUNCATE, Offset: w.lastID}}}}
			}
		}
		w.redrawRead = func(req *wire.Request) {
			w.dirs = w.dirs[:1]
			req.Caller = new(wire.Caller)
		}
		w.onHit = func(req *wire.Request, c *client) {
			listing := &wire.Request{Caller: req.Caller, Op: &wire.Request_ReadDir{ReadDir: &wire.ReadDir{Dir: dir}}}
			asked := &wire.Request{Caller: req.Caller, Op: req.Op, ToCache: true}
			wider, _ := c.cache.Widen(w.clock(), listing) // which is not to be cached if the entries have no callback
			if !wider.ToCache && namespace.Read(w.keys, w.env, asked).NarrowDependencies != nil {
				narrow++
			}
		}
		for range 6000 {
			w.step()
		}
	}
	if t.Logf("%d answers rested on one name or one file", narrow); narrow < 3000 {
		t.Error("that is too few to show anything")
	}
}

func (g gate) MayHold(uint64) bool                              { return true }
func (g gate) MayDelegate(uint64) bool                          { return true }
func (g gate) Vacate(dir uint64)                                { g.w.table.Vacate(dir) }
func (g gate) Bind(uint64)                                      {}
func (g gate) AdmitWrite(uint64, []wire.RangeHolder, bool) bool { return true }
