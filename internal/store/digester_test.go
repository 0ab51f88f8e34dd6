package store

import (
	"bytes"
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/twinfs/twinfs/internal/base/sizes"
	"github.com/twinfs/twinfs/internal/client/storeclient"
)

func TestDigestsAreRightHoweverManyPartsMayWait(t *testing.T) {
	data := make([]byte, sizes.Middling+2*hashLag*storeclient.PartSize+7)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	want := sha256.Sum256(data)
	for _, room := range []int{0, 1, 3, maxUnhashed} {
		unhashed := make(chan struct{}, room)
		var copies sync.WaitGroup
		for _, step := range []int{1000, hashAsideFrom, storeclient.PartSize + 1, len(data)} {
			copies.Go(func() {
				d := newDigester(unhashed, sha256.New())
				for part := range slices.Chunk(slices.Clone(data), step) {
					d.add(part, func() {})
					clear(part) // an upload reuses its buffer at once
				}
				if got := d.sum(); !bytes.Equal(got, want[:]) {
					t.Errorf("with room for %d parts, in steps of %d, the digest is %x, want %x", room, step, got, want)
				}
			})
		}
		copies.Wait()
		if len(unhashed) != 0 {
			t.Errorf("%d of %d places were never given back", len(unhashed), room)
		}
	}
}
