package storeclient

import (
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A centre is about as far from one site as from the other. So while the store that it prefers has a queue of others' reads, it
// takes whichever copy has fewer of its own. The other site's bytes may yet cross the link, so those reads are spare: a store
// declines them rather than wait for its share of that. See journal/535-both-sites-serve-a-crowd.md.

// crowdOfReads is how many long reads of other clients' a store has in hand, when it has a queue.
const crowdOfReads = 32

// spreadOver takes distance out of the costs, if the read may be spare.
func (r *reading) spreadOver(holders []holder) {
	c := r.client
	if len(holders) != 2 || r.into == nil || r.Repair || r.Length <= SmallBlob || !c.opts.Dialer.Retired() {
		return
	}
	near, other := &holders[0], &holders[1]
	if near.cost > other.cost {
		near, other = other, near
	}
	refused := c.spareRefused.Load()
	resting := refused != nil && time.Since(*refused) < declineLasts
	if near.cost < stalled && other.cost >= far && other.isSound() && !resting && c.isCrowdedAfar(near.store) {
		other.cost, other.spare = other.cost-far, true
	}
}

// isCrowdedAfar reports whether a store has a queue of others' reads, and is not on this client's own network.
func (c *Client) isCrowdedAfar(store *wire.StoreInfo) bool {
	c.mu.Lock()
	p := c.peers[peerKey{store.Id, store.Address}]
	c.mu.Unlock()
	if p == nil || p.isLocal() {
		return false
	}
	at := p.readByCrowd.Load()
	return at != nil && time.Since(*at) < declineLasts
}

// noteReads takes a store's count from its answer to a ping.
func (p *peer) noteReads(reads uint32) {
	if int64(reads)-int64(p.load.Load()) >= crowdOfReads {
		p.readByCrowd.Store(new(time.Now()))
	}
}
