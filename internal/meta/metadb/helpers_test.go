package metadb

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A tester is a *testing.T, a *testing.B or a *rapid.T.
type tester interface {
	Helper()
	Fatalf(format string, args ...any)
	Cleanup(func())
	Context() context.Context
}

// small makes segments roll, and the journal overflow, within a few records.
var small = Options{CacheBytes: 1 << 20, JournalBytes: 64 << 10, Log: slog.New(slog.DiscardHandler)}

func must(t tester, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%v", err)
	}
}

func openDatabase(t tester, fs vfs.FS, o Options) *DB {
	t.Helper()
	l, err := Open(fs, "disk", o)
	must(t, err)
	t.Cleanup(func() { l.Close() })
	return l
}

func eventually(t tester, what string, holds func() bool) {
	t.Helper()
	for start := time.Now(); !holds(); runtime.Gosched() {
		if waited := time.Since(start); waited > time.Minute {
			t.Fatalf("gave up waiting until %s", what)
		} else if waited > time.Millisecond {
			time.Sleep(time.Millisecond)
		}
	}
}

// changes takes keys and values in turn. The value "-" is a delete.
func changes(pairs ...string) (c kv.Changes) {
	for ; len(pairs) > 0; pairs = pairs[2:] {
		if pairs[1] == "-" {
			c = c.Append([]byte(pairs[0]), nil)
		} else {
			c = c.Append([]byte(pairs[0]), []byte(pairs[1]))
		}
	}
	return c
}

// propose appends a record in the present epoch.
func propose(l *DB, pairs ...string) uint64 {
	epoch, seq := l.Last()
	l.Append([]*wire.Record{{Epoch: max(epoch, 1), Seq: seq + 1, Changes: changes(pairs...)}})
	return seq + 1
}

// wake commits every record, and waits until it is synced and applied.
func wake(t tester, l *DB) {
	t.Helper()
	_, last := l.Last()
	l.Commit(last)
	must(t, l.waitApplied(t.Context()))
	eventually(t, "all is synced", func() bool { return l.Synced() == last })
}

// fill commits n keys with the given prefix, one to a record.
func fill(t tester, l *DB, prefix string, n int) {
	t.Helper()
	for i := range n {
		propose(l, fmt.Sprintf("%s%06d", prefix, i), fmt.Sprintf("%0200d", i))
	}
	wake(t, l)
}

// tidy does all the keeper's work now.
func tidy(t tester, l *DB) {
	t.Helper()
	l.trimmer.mu.Lock()
	defer l.trimmer.mu.Unlock()
	for more := true; more; {
		var err error
		more, err = l.trimmer.dropSegment()
		must(t, err)
	}
	must(t, l.trimmer.index.prune(l.Retained()))
}

func dump(r kv.Reader) map[string]string {
	all := make(map[string]string)
	r.Scan(nil, stateEnd, func(key, value []byte) bool {
		all[string(key)] = string(value)
		return true
	})
	return all
}

func contents(t tester, l *DB, h Horizon) map[string]string {
	t.Helper()
	v := l.View(h)
	all := dump(v)
	must(t, v.Close())
	return all
}

func wantSame(t tester, got, want map[string]string) {
	t.Helper()
	for key, value := range got {
		if wanted, ok := want[key]; !ok || value != wanted {
			t.Fatalf("%q is %.9q, want %.9q (present: %v)", key, value, wanted, ok)
		}
	}
	if len(got) != len(want) {
		t.Fatalf("got the keys %q, want %q", slices.Sorted(maps.Keys(got)), slices.Sorted(maps.Keys(want)))
	}
}

func export(t tester, l *DB, since uint64) (chunks []*wire.StateChunk) {
	t.Helper()
	must(t, l.Export(t.Context(), since, func(c *wire.StateChunk) error {
		chunks = append(chunks, c)
		return nil
	}))
	return chunks
}

func stream(chunks []*wire.StateChunk) func() (*wire.StateChunk, error) {
	return func() (*wire.StateChunk, error) {
		if len(chunks) == 0 {
			return nil, io.EOF
		}
		next := chunks[0]
		chunks = chunks[1:]
		return next, nil
	}
}

// A crashable disk can lose power at any moment. MemFS alone cannot: its Link
// takes a read lock twice, and deadlocks with CrashClone.
type crashable struct {
	*vfs.MemFS
	linking sync.Mutex
}

func newCrashable() *crashable { return &crashable{MemFS: vfs.NewCrashableMem()} }

func (c *crashable) Link(oldname, newname string) error {
	c.linking.Lock()
	defer c.linking.Unlock()
	return c.MemFS.Link(oldname, newname)
}

// crash returns what a power loss would leave now.
func (c *crashable) crash(cfg vfs.CrashCloneCfg) *crashable {
	c.linking.Lock()
	defer c.linking.Unlock()
	return &crashable{MemFS: c.CrashClone(cfg)}
}
