package primary

import (
	"flag"
	"fmt"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinfs/twinfs/internal/meta/metadb"
	"github.com/twinfs/twinfs/internal/meta/namespace/snapshots"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// newProjectCrowd is a crowd that works in a project.
func newProjectCrowd(t testing.TB) *crowd {
	c := newCrowd(t, false)
	c.clock += time.Minute // a new primary waits for the delegations of the last
	c.top = c.streams[0].mkdir(&wire.Ref{Ino: wire.RootIno})
	c.streams[0].do(&wire.Request{Op: &wire.Request_QuotaChange{QuotaChange: &wire.QuotaChange{Kind: wire.Quota_PROJECT, Dir: c.top}}})
	for i := range c.dirs {
		c.dirs[i] = c.streams[i%4].mkdir(c.top)
	}
	return c
}

func (c *crowd) snapshot(name string) {
	create := &wire.SnapshotChange{Dir: c.top, Action: wire.SnapshotChange_CREATE, Name: []byte(name)}
	c.streams[0].send(&wire.Request{Op: &wire.Request_SnapshotChange{SnapshotChange: create}})
	c.sequence() // its answer waits for stores, and the rig has none that run
	view := c.database.View(metadb.Latest)
	_, err := snapshots.ByName(view, c.top.Ino, create.Name)
	c.must(view.Close())
	c.must(err)
}

// The first save in each directory after a snapshot also keeps the directory's old state, and that is counted here.
func TestAHundredSnapshotsAddLittleButTheirStampsToASave(t *testing.T) {
	const rounds, stampBytes = 32, 26 // one is for the length of the inode's value, which they take past 127
	var costs []saveCosts
	for _, snapshots := range []int{0, 100} {
		synctest.Test(t, func(t *testing.T) {
			c := newProjectCrowd(t)
			for i := range snapshots {
				c.snapshot(fmt.Sprint(i))
			}
			before := c.totals()
			for range rounds {
				c.database.Commit(math.MaxUint64)
				c.send(c.nextSaves(false))
				c.sequence()
			}
			after := c.totals()
			c.nextSaves(false)
			costs = append(costs, saveCosts{
				keysRead: after.keysRead - before.keysRead, keysWritten: after.keysWritten - before.keysWritten, recordBytes: after.recordBytes - before.recordBytes,
			})
		})
	}
	none, many := costs[0], costs[1]
	t.Logf("with none: %+v; with a hundred: %+v", none, many)
	if max(many.keysRead/none.keysRead, many.keysWritten/none.keysWritten) > 1.02 || many.recordBytes-none.recordBytes > stampBytes*rounds*256 {
		t.Error("that is too much")
	}
}

var diffFiles = flag.Int("diff-files", 100_000, "how many files BenchmarkADiffOfAThousandChanges makes, up to a million")

func BenchmarkADiffOfAThousandChanges(b *testing.B) {
	c := newProjectCrowd(b)
	var made []*wire.Create // spread over the directories, and over each
	save := func(round int) {
		c.database.Commit(math.MaxUint64)
		saves := c.nextSaves(false)
		for i := range 2 {
			made = append(made, saves[(2*round+i)%len(saves)].GetCreate())
		}
		c.clock += time.Second // or the primary puts changes aside, having made too many too lately
		c.send(saves)
		c.sequence()
	}
	for round := range *diffFiles / len(c.dirs) {
		save(round)
	}
	c.snapshot("old")
	s, others := c.streams[0], 1000-len(c.dirs)
	for i := range others {
		file := made[i*len(made)/others]
		s.do(&wire.Request{Op: &wire.Request_Remove{Remove: &wire.Remove{Dir: file.Dir, Name: file.Name}}})
	}
	save(0)
	c.snapshot("new")
	for b.Loop() {
		found := 0
		for op := (&wire.SnapshotDiff{Dir: c.top, Older: []byte("old"), Newer: []byte("new"), From: []byte{}}); op.From != nil; {
			view := c.database.View(metadb.Latest)
			reply := c.rules.Read(view, c.rules.Env(s.Peer, wire.BothSites, 0), &wire.Request{Op: &wire.Request_SnapshotDiff{SnapshotDiff: op}})
			c.must(view.Close())
			c.must(reply.Failure.Err())
			found, op.From = found+len(reply.Differences.Differences), reply.Differences.Next
		}
		if found != 1000 {
			b.Fatalf("the diff has %d lines", found)
		}
	}
}
