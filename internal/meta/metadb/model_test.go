package metadb

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A model drives a database beside a plain list of its records, and a second database
// that follows it by imports alone.
type model struct {
	fs, followerFS     *crashable
	database, follower *DB
	epoch              uint64
	records            []*wire.Record // records[i] has seq i+1
	states             []*kv.Memory   // states[i] is as of seq i
	committed          uint64
	held               *View // kept open across other steps
}

func TestDatabaseMatchesItsModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &model{fs: newCrashable(), followerFS: newCrashable(), epoch: 1, states: []*kv.Memory{{}}}
		m.database, m.follower = openDatabase(t, m.fs, small), openDatabase(t, m.followerFS, small)
		defer m.dropHeld(t)
		t.Repeat(map[string]func(*rapid.T){
			"append": m.append, "append more": m.append, "commit": m.commit, "commit more": m.commit,
			"cut": m.cut, "retain": m.retain, "read": m.read, "hold": m.hold,
			"lose power": m.losePower, "catch up": m.catchUp, "": m.check,
		})
	})
}

var someKey = rapid.SliceOfN(rapid.ByteRange('a', 'f'), 1, 3)

func (m *model) last() uint64 { return uint64(len(m.records)) }

func (m *model) append(t *rapid.T) {
	for range rapid.IntRange(1, 30).Draw(t, "records") {
		var c kv.Changes
		for _, key := range rapid.SliceOfN(someKey, 0, 4).Draw(t, "keys") {
			var value []byte
			if size := rapid.SampledFrom([]int{-1, -1, 0, 8, 900, 3000}).Draw(t, "size"); size >= 0 {
				value = append([]byte{}, bytes.Repeat([]byte{byte(m.last() + m.epoch)}, size)...)
			}
			c = c.Append(key, value)
		}
		state := m.states[m.last()].Clone()
		must(t, state.Apply(c))
		r := &wire.Record{Epoch: m.epoch, Seq: m.last() + 1, Changes: c}
		m.records, m.states = append(m.records, r), append(m.states, state)
		m.database.Append([]*wire.Record{r})
	}
}

func (m *model) commit(t *rapid.T) {
	m.committed = m.last() - rapid.Uint64Range(0, m.last()-m.committed).Draw(t, "left pending")
	m.database.Commit(m.committed)
	if rapid.Bool().Draw(t, "tidy") {
		must(t, m.database.waitApplied(t.Context()))
		tidy(t, m.database)
	}
}

func (m *model) cut(t *rapid.T) {
	after := rapid.Uint64Range(m.committed, m.last()).Draw(t, "after")
	must(t, m.database.Cut(after))
	if after < m.last() {
		if err := m.database.WaitCommitted(t.Context(), m.records[after].Epoch, after+1); !errors.Is(err, ErrCut) {
			t.Fatalf("waiting for a cut record: %v", err)
		}
	}
	m.forgetAfter(t, after)
}

func (m *model) forgetAfter(t *rapid.T, after uint64) {
	m.dropHeld(t)
	m.records, m.states = m.records[:after], m.states[:after+1]
	m.epoch++
}

func (m *model) retain(t *rapid.T) { m.database.Retain(m.follower.Committed()) }

func (m *model) read(t *rapid.T) {
	from := rapid.Uint64Range(1, m.last()+1).Draw(t, "from")
	for from <= m.last() {
		records, err := m.database.Read(from, 5000)
		if errors.Is(err, ErrTrimmed) && from < m.database.First() {
			return
		}
		must(t, err)
		if len(records) == 0 || !slices.EqualFunc(records, m.records[from-1:][:len(records)], (*wire.Record).EqualVT) {
			t.Fatalf("wrong records from %d", from)
		}
		from += uint64(len(records))
	}
}

func (m *model) hold(t *rapid.T) {
	m.dropHeld(t)
	m.held = m.database.View(Latest)
}

func (m *model) dropHeld(t *rapid.T) {
	if held := m.held; held != nil {
		m.held = nil
		got := dump(held)
		must(t, held.Close())
		wantSame(t, got, dump(m.states[held.Seq()]))
	}
}

func crash(t *rapid.T, fs *crashable) *crashable {
	return fs.crash(vfs.CrashCloneCfg{
		UnsyncedDataPercent: rapid.SampledFrom([]int{0, 50, 100}).Draw(t, "unsynced data kept"),
		RNG:                 rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)),
	})
}

func (m *model) losePower(t *rapid.T) {
	m.dropHeld(t)
	synced := m.database.Synced()
	m.fs = crash(t, m.fs)
	must(t, m.database.Close())
	m.database = openDatabase(t, m.fs, small)
	_, last := m.database.Last()
	if last < synced || last > m.last() || m.database.Synced() != last || m.database.Committed() > m.committed {
		t.Fatalf("had %d records, %d synced and %d committed; now %+v", m.last(), synced, m.committed, m.database.Stats())
	}
	m.forgetAfter(t, last)
	m.committed = min(m.committed, last)
	m.database.Commit(m.committed)
}

func (m *model) catchUp(t *rapid.T) {
	since := m.follower.Committed()
	chunks := export(t, m.database, since)
	if chunks[0].Head.Since != since {
		t.Fatalf("the whole state was sent to a follower at %d", since)
	}
	must(t, m.follower.Import(t.Context(), stream(chunks)))
	if rapid.Bool().Draw(t, "restart") {
		m.followerFS = crash(t, m.followerFS)
		must(t, m.follower.Close())
		m.follower = openDatabase(t, m.followerFS, small)
	}
	if epoch, seq := m.follower.Last(); seq != m.committed || seq > 0 && epoch != m.records[seq-1].Epoch {
		t.Fatalf("the follower is at %d in epoch %d, want %d", seq, epoch, m.committed)
	}
	wantSame(t, contents(t, m.follower, Committed), dump(m.states[m.committed]))
}

// needs returns the newest pending record that wrote a key in [lo, hi].
func (m *model) needs(lo, hi []byte) (seq uint64) {
	for _, r := range m.records[m.committed:] {
		_ = kv.Changes(r.Changes).Each(func(key, _ []byte) {
			if bytes.Compare(lo, key) <= 0 && bytes.Compare(key, hi) <= 0 {
				seq = r.Seq
			}
		})
	}
	return seq
}

func (m *model) check(t *rapid.T) {
	if epoch, seq := m.database.Last(); seq != m.last() || seq > 0 && epoch != m.records[seq-1].Epoch {
		t.Fatalf("the database ends at %d in epoch %d, want %d", seq, epoch, m.last())
	}
	latest, committed := m.states[m.last()], m.states[m.committed]
	wantSame(t, contents(t, m.database, Latest), dump(latest))
	wantSame(t, contents(t, m.database, Committed), dump(committed))

	key := someKey.Draw(t, "key")
	v := m.database.View(Latest)
	defer v.Close()
	compare := func(name string, got, want func([]byte) ([]byte, bool), needs uint64) {
		value, ok := got(key)
		if wantValue, wantOK := want(key); ok != wantOK || !bytes.Equal(value, wantValue) || v.Needs() != needs {
			t.Fatalf("%s(%q) = %.9q, %v and needs %d; want %.9q, %v and %d", name, key, value, ok, v.Needs(), wantValue, wantOK, needs)
		}
	}
	compare("Peek", v.Peek, committed.Get, 0)
	compare("Get", v.Get, latest.Get, m.needs(key, key))

	reached := stateEnd
	v.Scan(key, stateEnd, func(found, _ []byte) bool {
		reached = bytes.Clone(found)
		return false
	})
	if want := m.needs(key, reached); v.Needs() != want {
		t.Fatalf("a scan from %q to %q needs %d, want %d", key, reached, v.Needs(), want)
	}
}
