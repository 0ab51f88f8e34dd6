package locks

import (
	"errors"
	"math"
	"testing"

	"pgregory.net/rapid"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func set(keys *kv.Memory, ino, session uint64, l *wire.Lock) error {
	return keys.Update(func(tx kv.Txn) error { return Set(tx, ino, session, 0, l) })
}

func TestRangesBehaveAsALockOnEveryByte(t *testing.T) {
	const size, sessions = 12, 3
	rapid.Check(t, func(t *rapid.T) {
		var keys kv.Memory
		var model [sessions][size]wire.Lock_Kind
		for range 40 {
			session, start := rapid.Uint64Range(0, sessions-1).Draw(t, "session"), rapid.Uint64Range(0, size-1).Draw(t, "start")
			l := &wire.Lock{
				Kind: wire.Lock_Kind(rapid.Int32Range(0, 2).Draw(t, "kind")), Start: start, End: rapid.Uint64Range(start, size-1).Draw(t, "end"),
			}
			conflict := false
			for other, bytes := range model {
				for _, kind := range bytes[l.Start : l.End+1] {
					conflict = conflict || uint64(other) != session && min(kind, l.Kind) > 0 && max(kind, l.Kind) == wire.Lock_EXCLUSIVE
				}
			}
			found, _ := Test(&keys, 1, session, l)
			if err := set(&keys, 1, session, l); errors.Is(err, wire.Locked) != conflict || (found != nil) != conflict {
				t.Fatalf("%v gave %v and %v; the model has %v", l, err, found, model)
			}
			for i := l.Start; i <= l.End && !conflict; i++ {
				model[session][i] = l.Kind
			}
			runs := 0
			for _, bytes := range model {
				for i, kind := range bytes {
					if kind != wire.Lock_UNLOCK && (i == 0 || bytes[i-1] != kind) {
						runs++
					}
				}
			}
			if stored, _ := load(&keys, 1); len(stored) != runs {
				t.Fatalf("%v is not the fewest locks for %v", stored, model)
			}
		}
		for session := range uint64(sessions) {
			keys.Update(func(tx kv.Txn) error { _, err := ReleaseSession(tx, session); return err })
		}
		if keys.Len() != 0 {
			t.Fatalf("%d keys outlive their sessions", keys.Len())
		}
	})
}

func TestFamiliesAreSeparateAndOwnersAreNot(t *testing.T) {
	var keys kv.Memory
	for _, step := range []struct {
		lock *wire.Lock
		want error
	}{
		{&wire.Lock{Kind: wire.Lock_EXCLUSIVE, Owner: 1, End: math.MaxUint64}, nil},
		{&wire.Lock{Kind: wire.Lock_EXCLUSIVE, Owner: 2, Flock: true}, nil},
		{&wire.Lock{Kind: wire.Lock_SHARED, Owner: 1, Flock: true}, wire.Locked},
		{&wire.Lock{Kind: wire.Lock_SHARED, Owner: 2, Start: math.MaxInt64, End: math.MaxInt64}, wire.Locked},
		{&wire.Lock{Kind: wire.Lock_SHARED, Start: 2, End: 1}, wire.Invalid},
		{&wire.Lock{Kind: 3}, wire.Invalid},
	} {
		if err := set(&keys, 1, 1, step.lock); !errors.Is(err, step.want) {
			t.Errorf("%v: got %v, want %v", step.lock, err, step.want)
		}
	}
}

func TestLocksAreBounded(t *testing.T) {
	var keys kv.Memory
	shared := &wire.Lock{Kind: wire.Lock_SHARED}
	full := make(table, MaxPerFile)
	for i := range full {
		full[i] = lock{kind: wire.Lock_SHARED, session: 1, owner: uint64(i)}
	}
	for ino := range uint64(MaxPerUser / MaxPerFile) {
		if err := keys.Update(func(tx kv.Txn) error { return replace(tx, ino, 1, nil, full) }); err != nil {
			t.Fatal(err)
		}
	}
	if err := set(&keys, 0, 2, shared); !errors.Is(err, wire.OverLimit) {
		t.Errorf("one more on a full file: %v", err)
	}
	if err := set(&keys, 99, 1, shared); !errors.Is(err, wire.OverLimit) {
		t.Errorf("one more for a full session: %v", err)
	}
	if err := keys.Update(func(tx kv.Txn) error { return Set(tx, 98, 1, 2001, shared) }); err != nil {
		t.Errorf("one for another user of that session: %v", err)
	}
	if err := errors.Join(set(&keys, 0, 1, &wire.Lock{}), set(&keys, 99, 1, shared)); err != nil {
		t.Errorf("after an unlock: %v", err)
	}
}

func FuzzTable(f *testing.F) {
	f.Add(table{{kind: wire.Lock_SHARED, end: 9, session: 1}}.encode())
	f.Fuzz(func(_ *testing.T, value []byte) {
		if t, err := decode(value); err == nil {
			t.with(lock{start: 3, end: 4, session: 1})
		}
	})
}
