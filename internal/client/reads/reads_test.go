package reads

import (
	"context"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestReadsWaitForThePrimaryAndAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		refusal, reported, oldest := error(wire.Busy), 0, int64(0)
		l := New(func(_ context.Context, req *wire.Request) (*wire.Reply, error) {
			if files := req.GetNoteReads().Files; refusal == nil {
				reported, oldest = reported+len(files), max(oldest, files[0].NanosAgo)
			}
			return nil, refusal
		})
		file := func(ino uint64) *wire.Attr { return &wire.Attr{Ino: ino, Mode: syscall.S_IFREG, Atime: 1, Ctime: 2} }
		l.Read(&wire.Attr{Ino: 1, Atime: time.Now().UnixNano()}, 0)
		for ino := range uint64(maxUnsent + 3) {
			l.Read(file(ino), 0)
			l.Read(file(min(ino, maxUnsent-1)), 0)
		}
		l.Flush(t.Context())
		time.Sleep(time.Minute)
		refusal = nil
		if l.Flush(t.Context()); reported != maxUnsent || l.Lost() != 3 || oldest != int64(time.Minute) {
			t.Fatalf("%d reads were reported, up to %d ns late, and %d lost", reported, oldest, l.Lost())
		}

		read, changed := file(maxUnsent-1), file(maxUnsent-1)
		if changed.Ctime++; l.Atime(read) == read.Atime || l.Atime(changed) != changed.Atime {
			t.Errorf("the atimes are %d, and after a change %d", l.Atime(read), l.Atime(changed))
		}
		l.Learn([]*wire.NotedRead{{Ino: maxUnsent - 2, Atime: time.Now().UnixNano(), Ctime: 2}})
		time.Sleep(repeatAfter)
		l.Read(read, 0)
		l.Read(file(maxUnsent-2), 0)
		if l.Flush(t.Context()); reported != maxUnsent+1 {
			t.Errorf("%d were reported again, and not just the one that was never confirmed", reported-maxUnsent)
		}
	})
}
