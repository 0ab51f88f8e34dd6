package kv

import (
	"fmt"
	"testing"
)

func TestARereaderAnswersAsItsReaderDoes(t *testing.T) {
	var r Rereader
	for round := range 3 {
		keys := new(Memory)
		for i := round; i < 200; i += 2 {
			_ = keys.Apply(Changes{}.Append(fmt.Append(nil, i), make([]byte, (i+round)%3)))
		}
		r.Restart(keys)
		var key []byte // in one buffer, as a scan's keys are
		for i := range 2000 {
			key = fmt.Append(key[:0], i*i/7%200)
			want, has := keys.Get(key)
			if got, ok := r.Get(key); ok != has || len(got) != len(want) {
				t.Fatalf("in round %d, key %s gave %q and %v", round, key, got, ok)
			}
		}
	}
}
