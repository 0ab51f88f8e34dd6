package attack

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/test/gridtest"
)

func TestKL80RepliesThatAreNeverReadTakeBoundedMemory(t *testing.T) {
	gridtest.Long(t)
	const allowedMiB = 3 * 256 // the limit, with ample room for the replies that are being made
	g := newTarget(t)
	mallory := g.connect(t, "mallory")
	file := mallory.must(&wire.Create{Dir: root, Name: []byte("sieve"), Ino: wire.FirstIno(mallory.session) + 1, Mode: 0o600}).Attr.Ref()
	mallory.must(mallory.scatter(file, 0))
	open := &wire.Open{File: file, Read: true, Whole: true}

	before := liveHeap(t, g, primary)
	var flood wire.Requests
	for range 250 {
		flood.Requests = append(flood.Requests, mallory.request(open))
	}
	succeed(t, mallory.stream.Send(&flood))
	for range 10 {
		time.Sleep(time.Second)
		if grown := liveHeap(t, g, primary) - before; grown > allowedMiB {
			t.Fatalf("the primary keeps %d MiB for one user's replies", grown)
		}
	}
	g.Run("--credential=ada", "mkdir", "/after")
}
