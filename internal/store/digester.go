package store

import (
	"hash"
	"slices"
	"sync"

	"github.com/twinfs/twinfs/internal/base/sizes"
	"github.com/twinfs/twinfs/internal/client/storeclient"
	"github.com/twinfs/twinfs/internal/net/transport"
)

const (
	// hashAsideFrom is the length from which hashing takes far longer than waking another processor.
	hashAsideFrom = 128 << 10
	// One copy may have hashLag parts waiting to be hashed, and all of a store's copies maxUnhashed.
	hashLag     = 8
	maxUnhashed = 32
)

// A digester computes a copy's digest. That is the slowest step of an upload, so in a long one it runs behind
// the others, and always has its next part at hand. One goroutine at a time may use it.
// See journal/296-what-holds-a-stream-back.md.
type digester struct {
	unhashed chan struct{} // has an item for each of the store's parts that waits
	hash     hash.Hash
	off      bool // the digest will come from elsewhere
	size     int64
	pending  []chan struct{} // oldest first; each is closed once its part has been hashed
}

func newDigester(unhashed chan struct{}, hash hash.Hash) *digester {
	return &digester{unhashed: unhashed, hash: hash}
}

// add hashes p, and calls meanwhile. It does not keep p.
func (d *digester) add(p []byte, meanwhile func()) { d.addFrom(p, nil, meanwhile) }

// addCounted is add, for bytes that need not be copied to wait.
func (d *digester) addCounted(bytes transport.Buffer, meanwhile func()) {
	d.addFrom(bytes.ReadOnlyData(), bytes, meanwhile)
}

func (d *digester) addFrom(p []byte, counted transport.Buffer, meanwhile func()) {
	switch d.size += int64(len(p)); {
	case d.off:
	case d.size > sizes.Middling: // a shorter save would only wait longer at its end
		d.addBehind(p, counted)
	case len(p) >= hashAsideFrom:
		var hashing sync.WaitGroup
		defer hashing.Wait()
		hashing.Go(func() { d.hash.Write(p) })
	default:
		d.hash.Write(p)
	}
	meanwhile()
}

func (d *digester) addBehind(p []byte, counted transport.Buffer) {
	if len(p) > storeclient.PartSize { // a piece would keep all of it
		counted = nil
	}
	for part := range slices.Chunk(p, storeclient.PartSize) {
		if !d.enqueue(part, counted) {
			d.catchUp(0)
			d.hash.Write(part)
		}
	}
}

// enqueue reports false if too many of the store's parts are waiting. It copies the part, unless counted has just those bytes.
func (d *digester) enqueue(part []byte, counted transport.Buffer) bool {
	d.catchUp(hashLag - 1)
	select {
	case d.unhashed <- struct{}{}:
	default:
		return false
	}
	var before chan struct{}
	if len(d.pending) > 0 {
		before = d.pending[len(d.pending)-1]
	}
	if counted == nil {
		counted = transport.NewBuffer(len(part))
		copy(counted.ReadOnlyData(), part)
	} else {
		counted.Ref()
	}
	done := make(chan struct{})
	d.pending = append(d.pending, done)
	go func() {
		if before != nil {
			<-before
		}
		d.hash.Write(counted.ReadOnlyData())
		counted.Free()
		<-d.unhashed
		close(done)
	}()
	return true
}

// catchUp waits until no more than so many parts are pending.
func (d *digester) catchUp(lag int) {
	for ; len(d.pending) > lag; d.pending = d.pending[1:] {
		<-d.pending[0]
	}
}

func (d *digester) sum() []byte {
	d.catchUp(0)
	return d.hash.Sum(nil)
}
