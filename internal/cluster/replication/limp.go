package replication

import (
	"time"

	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Every commit waits for every in-sync server. So a server that limps, but is never silent for a whole lease,
// sets the pace of all writers. It steps aside as a server with a full disk does: only while both sites
// are in sync without it, and it returns as soon as it is needed.
//
// Load must not be taken for a limp, or it would go round for ever:
//
//  1. A crowd keeps one server busy, and that server falls behind the others.
//  2. The server is dropped, or hands over the lease.
//  3. The crowd moves to the next server, with its caches to fill again.
//
// So a server limps only if it is slow alone, and does not say that it is overloaded.
// See journal/218-limping-servers.md.
const (
	// pauseGap is a time between ticks that shows a process to have been stopped.
	pauseGap = 3 * membership.Tick
	// freezeGap is one that a wait for a processor seldom explains. It takes runToThaw times as long to make up for it.
	freezeGap = membership.Lease / 4
	runToThaw = 4
	// lateEcho is how much older than all the others' a follower's answer to the gossip may be. It allows for one missed beat.
	lateEcho = 3 * membership.Beat / 2
	// lateSync is how long after all the others a server may sync a record.
	lateSync = 100 * time.Millisecond
	// farSlower is how many times what the others take to sync a record a server may lag, if that is more. On a full
	// link both far servers take seconds, and one can stay a record behind the other for as long as the backlog lasts.
	farSlower = 3

	// limpAfter is by how much a server's time behind must exceed its time level.
	limpAfter = 5 * time.Second
	// unsteadyAfter is the same for a second server to count as slow too.
	unsteadyAfter = time.Second
	// steadyFor is how long a server that was dropped must keep level before it returns. Its least
	// time out starts there, and grows fourfold with each relapse, until its process is restarted.
	steadyFor   = 10 * time.Second
	maxRelapses = 4
)

// A deficit is the time that a server has spent behind, less the time that it has spent level, from zero to limpAfter.
type deficit time.Duration

func (d *deficit) add(lost time.Duration) { *d = min(max(*d+deficit(lost), 0), deficit(limpAfter)) }
func (d deficit) unsteady() bool          { return d >= deficit(unsteadyAfter) }
func (d deficit) limps() bool             { return d == deficit(limpAfter) }

func (d *deficit) addFreeze(gap time.Duration, counts bool) {
	if counts {
		d.add(min(gap, membership.Lease))
	} else {
		d.add(-gap / runToThaw)
	}
}

// ownGait is what a server knows of its own pace, and gossips.
//
// A primary can time a server only while it waits for it. One that keeps freezing will sooner or later miss a
// whole lease, and be dropped or lose its office before that count is full. Its own count goes on through both.
type ownGait struct {
	ticked  time.Duration
	paused  deficit
	frozen  deficit // for any reason
	halted  deficit // frozen while it was not overloaded
	halting bool    // halted has just been full; this lasts long enough to be heard
	limping bool    // as the last primary found, which may have been this server
	limps   uint32  // how often it has been found so

	yieldedUntil time.Duration // see yieldEvery
}

func (g *ownGait) tick(now time.Duration, overloaded bool) {
	gap := now - g.ticked
	if gap >= pauseGap && !overloaded {
		g.paused.add(min(gap, membership.Lease))
	} else {
		g.paused.add(-gap)
	}
	g.frozen.addFreeze(gap, gap >= freezeGap)
	g.halted.addFreeze(gap, gap >= freezeGap && !overloaded)
	g.halting = g.halted.limps() || g.halting && g.halted > deficit(limpAfter-unsteadyAfter)
	g.ticked = now
}

// pausing reports whether the server is too unsteady for another to count as slow alone.
func (g *ownGait) pausing() bool { return g.paused.unsteady() || g.frozen >= deficit(limpAfter/2) }

// hear takes a primary's finding: which limp of this process's it is in, or zero.
func (g *ownGait) hear(limp uint32) { g.limping, g.limps = limp != 0, max(g.limps, limp) }

func (r *Replica) overloaded() bool { return r.Overloaded != nil && r.Overloaded() }

// A gait is what a primary has seen of one server's pace.
type gait struct {
	known    bool // what the last primary found has been taken over
	lost     deficit
	starved  deficit       // see watchStarvation
	behindAt time.Duration // when it was last behind
	limp     uint32        // as in ownGait.hear
	limpedAt time.Duration // when it was found to limp
	neededAt time.Duration // see limperIsReturning

	// All the other awaited servers had synced the record owed at owedSince.
	owed      uint64
	owedSince time.Duration
	lateUntil time.Duration
	others    syncTimer
}

// A syncTimer times one record after another, from when the primary has the record until some servers have synced it.
type syncTimer struct {
	seq         uint64
	since, took time.Duration
}

// update returns what the last record took, or what the present one has taken so far, whichever is more.
func (t *syncTimer) update(now time.Duration, last, synced uint64) time.Duration {
	if synced >= t.seq {
		t.seq, t.since, t.took = last, now, now-t.since
	}
	return max(t.took, now-t.since)
}

// syncLag notes how far a server and the slowest of the others have synced, and returns how long it has lacked a record of theirs.
func (g *gait) syncLag(now time.Duration, own, others uint64, allowed time.Duration) time.Duration {
	if own >= g.owed {
		g.owed, g.owedSince = others, now
	}
	if now-g.owedSince >= max(lateSync, allowed) {
		g.lateUntil = now + lateSync // for the part of the wait that had passed before it counted as late
	}
	return now - g.owedSince
}

// gaitOf starts from what the last primary found, as a follower tells it.
func (p *primary) gaitOf(member membership.ID) *gait {
	if member == p.ID {
		return &p.gait
	}
	f := p.peers[member]
	if said := p.voter.Gossip(member).GetJournal(); said != nil && !f.gait.known {
		f.gait.known = true
		if said.Limping {
			f.gait = gait{known: true, limp: said.Limps, limpedAt: f.since, behindAt: f.since}
		}
	}
	return &f.gait
}

func (p *primary) limps(member membership.ID) bool { return p.gaitOf(member).limp != 0 }

// seenToLimp is limps, for the status. A limper may well miss a lease, but one that stays silent has another fault.
func (p *primary) seenToLimp(now time.Duration, member membership.ID) bool {
	return p.limps(member) && (member == p.ID || now-p.voter.LastHeard(member) < steadyFor)
}

// watchGaits is called at each tick, and finds which servers limp.
func (p *primary) watchGaits(now time.Duration) {
	p.watchStarvation(now)
	for member := range membership.Servers.All() {
		said := p.voter.Gossip(member).GetJournal()
		if member == p.ID {
			said = &wire.JournalState{Overloaded: p.overloaded(), Limps: p.ownGait.limps}
		}
		p.measureGait(now, member, said.GetOverloaded())
		p.judgeGait(now, member, said.GetLimps())
	}
}

// measureGait compares a server with the slowest of the others that commits wait for.
func (p *primary) measureGait(now time.Duration, member membership.ID, overloaded bool) {
	g, synced, heard := p.gaitOf(member), p.lastSeq(), now
	for other := range p.waitFor.Without(member).All() {
		synced = min(synced, p.syncedAt(other))
		if other != p.ID {
			heard = min(heard, p.voter.LastHeard(other))
		}
	}
	allowed := farSlower * g.others.update(now, p.lastSeq(), synced)
	lag, echoLag := g.syncLag(now, p.syncedAt(member), synced, allowed), time.Duration(0)
	if member != p.ID {
		echoLag = heard - p.voter.LastHeard(member)
	}
	// With no neighbour to compare it with, a far server may only be far.
	comparable := member.Site() == p.ID.Site() || p.waitFor.Has(member.Neighbour())
	behind := comparable && (now < g.lateUntil || echoLag > max(lateEcho, allowed))
	if behind {
		g.behindAt = now
	}
	switch {
	case !p.waitFor.Has(member):
		g.lost = 0
	case !behind || overloaded:
		g.lost.add(-membership.Tick)
	case max(lag, echoLag) < membership.Lease: // a longer wait is a hang, which disks.go deals with
		g.lost.add(membership.Tick)
	}
}

func (p *primary) judgeGait(now time.Duration, member membership.ID, limps uint32) {
	g, lost := p.gaitOf(member), p.lostBy(member)
	before := g.limp
	switch {
	case g.limp == 0:
		if lost.limps() && p.othersAreSteady(member) {
			g.limp, g.limpedAt, g.behindAt = limps+1, now, now
			p.Log.Warn("a metadata server is far slower than the others", "server", p.Names[member])
		}
	case now-g.behindAt < steadyFor || lost > 0:
	case p.waitFor.Has(member) || now-g.limpedAt >= steadyFor<<(2*min(g.limp-1, maxRelapses)):
		g.limp = 0
	}
	if member == p.ID && g.limp != before { // the next primary must hear of it, even if this one cannot hand over
		p.ownGait.hear(g.limp)
	}
}

func (p *primary) lostBy(member membership.ID) deficit {
	switch {
	case member == p.ID && p.ownGait.halting, member != p.ID && p.voter.Gossip(member).GetJournal().GetHalting():
		return deficit(limpAfter)
	case member == p.ID:
		return max(p.gait.lost, p.ownGait.paused)
	}
	return max(p.gaitOf(member).lost, p.gaitOf(member).starved)
}

func (p *primary) othersAreSteady(member membership.ID) bool {
	for other := range p.waitFor.Without(member).All() {
		if p.lostBy(other).unsteady() || p.voter.Gossip(other).GetJournal().GetPausing() || other == p.ID && p.ownGait.pausing() {
			return false
		}
	}
	return true
}

func (p *primary) sparedAsLimping(now time.Duration, member membership.ID) bool {
	neighbour := member.Neighbour()
	return p.limps(member) && !p.limps(neighbour) && !p.isFull(neighbour) && p.canSpare(now, member)
}

// yieldIfLimping hands over to the standby, which will then drop this server.
func (p *primary) yieldIfLimping(now time.Duration) {
	if p.phase == serving && p.sparedAsLimping(now, p.ID) {
		p.Log.Warn("handing over, as this server is far slower than the others")
		p.ownGait.hear(p.gait.limp)
		p.resign(now, membership.Set(0).With(p.ID.Neighbour()))
	}
}

// limperIsReturning reports whether a server that had stepped aside is about to keep its site in sync.
// Its neighbour's drop waits for that, so that a limp never costs a site.
func (p *primary) limperIsReturning(now time.Duration, drop membership.Set) bool {
	for member := range drop.All() {
		limper := member.Neighbour()
		// Only a primary's gossip is answered at once, so a new primary may last have heard the limper two pauses ago.
		if !p.limps(limper) || now-p.voter.LastHeard(limper) > 2*membership.Lease || membership.InSync(p.Membership()).Has(limper) {
			continue
		}
		g := p.gaitOf(limper)
		if g.neededAt == 0 || now-g.neededAt > steadyFor {
			g.neededAt = now
		}
		if now-g.neededAt < 2*membership.Lease {
			return true
		}
	}
	return false
}
