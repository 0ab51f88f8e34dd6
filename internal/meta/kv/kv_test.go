package kv

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func scan(r Reader, lo, hi []byte, limit int) (pairs []string) {
	r.Scan(lo, hi, func(key, value []byte) bool {
		pairs = append(pairs, string(key)+"="+string(value))
		return len(pairs) < limit
	})
	return pairs
}

func TestDraftReadsAsIfItsWritesWereMade(t *testing.T) {
	someKey := rapid.SliceOfN(rapid.ByteRange('a', 'd'), 1, 2)
	rapid.Check(t, func(t *rapid.T) {
		base, want := new(Memory), new(Memory)
		draft := NewDraft(base)
		same := func(got Reader) {
			lo, hi, limit := someKey.Draw(t, "lo"), someKey.Draw(t, "hi"), rapid.IntRange(1, 20).Draw(t, "limit")
			if got, want := scan(got, lo, hi, limit), scan(want, lo, hi, limit); !slices.Equal(got, want) {
				t.Fatalf("scanned %q, want %q", got, want)
			}
			value, ok := got.Get(lo)
			if wantValue, wantOK := want.Get(lo); ok != wantOK || !bytes.Equal(value, wantValue) {
				t.Fatalf("got %q, %v, want %q, %v", value, ok, wantValue, wantOK)
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"put": func(t *rapid.T) {
				key, value := someKey.Draw(t, "key"), rapid.SampledFrom([][]byte{nil, {'x'}, {'y'}}).Draw(t, "value")
				draft.Put(key, value)
				want.keys.Set(string(key), value)
			},
			"delete in a nested draft": func(t *rapid.T) {
				key, nested := someKey.Draw(t, "key"), NewDraft(draft)
				nested.Delete(key)
				nested.MergeInto(draft)
				want.keys.Delete(string(key))
			},
			"commit": func(t *rapid.T) {
				if err := base.Apply(draft.Changes()); err != nil {
					t.Fatal(err)
				}
				same(base)
				draft = NewDraft(base)
			},
			"": func(*rapid.T) { same(draft) },
		})
	})
}

func TestFailedUpdateWritesNothing(t *testing.T) {
	var m Memory
	err := m.Update(func(tx Txn) error {
		tx.Put([]byte("a"), nil)
		return errors.ErrUnsupported
	})
	if err == nil || m.Len() != 0 {
		t.Fatalf("got %v and %d keys", err, m.Len())
	}
}

func TestPrefixEndCarries(t *testing.T) {
	if got := PrefixEnd([]byte("a\xff\xff")); string(got) != "b" {
		t.Fatalf("got %q", got)
	}
}

func FuzzChanges(f *testing.F) {
	f.Add([]byte(Changes(nil).Append([]byte("gone"), nil).Append([]byte("empty"), []byte{}).Append([]byte("k"), []byte("v"))))
	f.Add([]byte("\x01k\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01"))
	rewrite := func(c Changes) (out Changes, err error) {
		err = c.Each(func(key, value []byte) { out = out.Append(key, value) })
		return out, err
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		once, err := rewrite(b)
		if err != nil {
			return
		}
		if twice, err := rewrite(once); err != nil || !bytes.Equal(once, twice) {
			t.Fatalf("%q came back as %q, %v", once, twice, err)
		}
	})
}
