package metadb

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"

	"github.com/twinfs/twinfs/internal/meta/kv"
)

// The keys differ in their length, in zeros at their end, and on either side of the bytes that a writeRank holds.
func TestTheNetEffectIsThatOfADraft(t *testing.T) {
	var net netEffect
	rapid.Check(t, func(t *rapid.T) {
		defer net.reset()
		want := kv.NewDraft(nil)
		for n := range rapid.IntRange(0, 200).Draw(t, "writes") {
			key := append([]byte("k"), make([]byte, rapid.SampledFrom([]int{0, 6, 7, 14, 15, 16}).Draw(t, "zeros"))...)
			key = append(key, rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 255}), 0, 2).Draw(t, "end")...)
			value := rapid.SampledFrom([][]byte{nil, {}, {byte(n)}}).Draw(t, "value")
			must(t, net.add(kv.Changes(nil).Append(key, value)))
			if value == nil {
				want.Delete(key)
			} else {
				want.Put(key, value)
			}
		}
		var got kv.Changes
		net.settle()
		net.each(func(key, value []byte) { got = got.Append(key, value) })
		if !bytes.Equal(got, want.Sorted()) {
			t.Fatalf("got %q, want %q", got, want.Sorted())
		}
	})
}
