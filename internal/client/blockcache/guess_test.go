package blockcache

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyGuessesThatAreEvictedUnreadRunUpADebt(t *testing.T) {
	const size, blobs = 20_000, 64
	for _, test := range []struct {
		name         string
		disk         int64
		read, inDebt bool
	}{
		{name: "read", read: true},
		{name: "unread", inDebt: true},
		{name: "unread, but still on the disk", disk: 2 * blobs * size},
		{name: "unread, and evicted from the disk", disk: blobs / 4 * size, inDebt: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var disk *Disk
				if test.disk > 0 {
					disk = openDisk(t, t.TempDir(), test.disk)
				}
				c, ledger := New(4*size, disk), new(Ledger)
				for number := range uint64(blobs) {
					s := newStored(number, size)
					c.Guess(s.name, s, ledger)
					if s.workers.Wait(); test.read {
						want(t, "a guess and its read", s.fetches(t, c, 0, size), size)
					}
					time.Sleep(awaitedFor)
				}
				if ledger.InDebt() != test.inDebt {
					t.Errorf("the debt is %d", ledger.debt)
				}
				if ledger.NoteMiss(plainPerWasted * blobs * size); ledger.InDebt() {
					t.Errorf("after many misses, the debt is %d", ledger.debt)
				}
			})
		})
	}
}

func TestBlobsThatPassThroughLeaveTheOthersInTheCache(t *testing.T) {
	const size = 20_000
	c, kept := New(4*size, nil), newStored(0, size)
	want(t, "the first read", kept.fetches(t, c, 0, size), size)
	for number := range uint64(20) {
		s := newStored(1+number, size)
		c.Pass(s.name, s)
		want(t, "a blob that is read in two parts", s.fetches(t, c, 0, size/2)+s.fetches(t, c, size/2, size/2), size)
	}
	want(t, "the first blob again", kept.fetches(t, c, 0, size), 0)
}
