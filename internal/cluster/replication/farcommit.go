package replication

import (
	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A record is committed at the moment when the last awaited server has synced it, and that is
// usually one at the far site. Left to the primary, the news would cross the link and come back.
// So the primary passes on what its own site has synced, the far servers tell each other, and
// each of them makes the primary's own calculation. The primary is then the last to know, and
// must answer reads as a follower does. See journal/093-far-site-commits.md.

// relay tells the far followers how much the primary's site has synced, if that has risen.
func (p *primary) relay() {
	synced := p.journal.Synced()
	if standby := p.ID.Neighbour(); p.waitFor.Has(standby) {
		synced = min(synced, p.peers[standby].synced)
	}
	// While it is serving, it has committed a record of its own epoch, and these follow that.
	// A site that is only joining cannot tell what the witness has saved.
	if p.phase != serving || p.alone() || synced <= max(p.relayed, p.journal.Committed()) {
		return
	}
	p.relayed = synced
	for member := range p.waitFor.All() {
		if member.Site() == p.ID.Site() {
			continue
		}
		// A server that joins later is not listed until it has every record that exists by then.
		word := &wire.Relay{Epoch: p.epoch, Synced: synced}
		if neighbour := member.Neighbour(); p.waitFor.Has(neighbour) {
			word.AwaitNeighbour, word.NeighbourBoot = true, p.peers[neighbour].boot
		}
		p.send(member, &wire.PeerMessage{Relay: word})
	}
}

// farCommits is what a follower at the far site knows of the other servers' disks, in one epoch.
type farCommits struct {
	relay *wire.Relay // the latest; each is true by itself
	// The neighbour's last Ack, and the process that sent it.
	neighbourSynced, neighbourBoot uint64
	// atBothSites is the last record that this server has found to be committed.
	atBothSites uint64
}

func (r *Replica) atFarSite() bool { return r.following.primary.Site() != r.ID.Site() }

func (r *Replica) takeRelay(from membership.ID, word *wire.Relay) {
	if f := &r.following; r.primary == nil && word.Epoch == f.epoch && from == f.primary {
		f.relay = word
		r.commitAtFarSite()
	}
}

func (r *Replica) takeNeighboursAck(boot uint64, ack *wire.Ack) {
	if f := &r.following; ack.Epoch == f.epoch {
		f.neighbourSynced, f.neighbourBoot = ack.Synced, boot
		r.commitAtFarSite()
	}
}

func (r *Replica) commitAtFarSite() {
	f := &r.following
	if f.relay == nil || f.restoring || !r.knowsOfDrop() {
		return
	}
	commit := min(f.relay.Synced, f.matched, r.journal.Synced())
	if f.relay.AwaitNeighbour {
		// Once the primary has met a new process, it counts on nothing that the old one said.
		if f.neighbourBoot != f.relay.NeighbourBoot {
			return
		}
		commit = min(commit, f.neighbourSynced)
	}
	if commit <= f.atBothSites || r.epochAt(commit) != f.epoch {
		return
	}
	f.atBothSites = commit
	if commit > r.journal.Committed() {
		r.journal.Commit(commit)
	}
}

// AtBothSites returns a record that is committed, and is on this server's disk and the primary's,
// which are at different sites. It is zero at the primary's site.
func (r *Replica) AtBothSites() (epoch, seq uint64) {
	return r.following.epoch, r.following.atBothSites
}
