package sim

import (
	"fmt"
	"hash"
	"hash/fnv"
	"math/bits"

	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// The referee sees everything, and holds the grid to its promises.
type referee struct {
	world  *World
	err    error
	digest hash.Hash64
	// forced means that an operator has accepted a loss, which voids the promises
	// about saves. The others stand.
	forced bool
	// amnesia means that a majority's disks have gone back in time, so that there may be
	// two histories. That voids every promise here, and the story must do its own judging.
	amnesia bool

	membership  *wire.Membership
	memberships []*wire.Membership // by version
	commits     []uint64           // the epoch of each committed record
	// syncedOn has the servers that have ever had a record on disk.
	syncedOn map[[2]uint64]membership.Set

	state     kv.Reader                 // after the newest commit
	deletions map[[2]uint64]bool        // by store and serial
	storedOn  map[catalog.BlobName]uint // the stores that replies have named or it settled on, a bit each
	succeeded map[[2]uint64]bool        // changes, by session and id
	savedIn   map[[2]uint64][2]uint64   // the record that committed a generation, by inode and size
	harmed    *store                    // the last to lose copies
}

func newReferee(w *World) referee {
	return referee{
		world: w, digest: fnv.New64a(), state: &kv.Memory{}, deletions: map[[2]uint64]bool{}, succeeded: map[[2]uint64]bool{},
		savedIn: map[[2]uint64][2]uint64{}, storedOn: map[catalog.BlobName]uint{},
	}
}

// failf notes a broken promise.
func (r *referee) failf(format string, args ...any) {
	if !r.amnesia {
		r.fatalf(format, args...)
	}
}

// fatalf notes what no fault can excuse.
func (r *referee) fatalf(format string, args ...any) {
	if r.err == nil {
		r.err = fmt.Errorf("at %v: %s", r.world.now, fmt.Sprintf(format, args...))
		r.world.notef("BROKEN: %v", r.err)
	}
}

func (r *referee) told(file []byte, reply *wire.Reply) {
	fmt.Fprintln(r.digest, int64(r.world.now), file, reply.Attr.GetSize(), reply.Stale, reply.Failure.GetKind())
}

// noteMembership checks that voters agree on every membership that they know is committed.
func (r *referee) noteMembership(member membership.ID, committed *wire.Membership) {
	for uint64(len(r.memberships)) <= committed.Version {
		r.memberships = append(r.memberships, nil)
	}
	if known := r.memberships[committed.Version]; known != nil && !known.EqualVT(committed) && !r.forced {
		r.failf("%s has committed another membership as version %d", names[member], committed.Version)
	}
	r.memberships[committed.Version] = committed
	if committed.Version >= r.membership.GetVersion() {
		r.membership = committed
	}
}

func (r *referee) noteSynced(member membership.ID, d *disk) {
	if r.syncedOn == nil {
		r.syncedOn = map[[2]uint64]membership.Set{}
	}
	for seq := d.synced; seq > 0; seq-- {
		record := [2]uint64{d.records[seq-1].Epoch, seq}
		if r.syncedOn[record].Has(member) {
			break
		}
		r.syncedOn[record] = r.syncedOn[record].With(member)
	}
}

// confirmed checks a change at the moment that its client is told it is safe.
func (r *referee) confirmed(epoch, seq uint64, reply *wire.Reply) {
	on, sites := r.syncedOn[[2]uint64{epoch, seq}], membership.InSync(r.membership).Sites()
	if seq != 0 && (on.Count() < 2 || on.Sites()&sites != sites) {
		r.failf("record %d was confirmed when only the members %04b had synced it, with sites %02b in sync", seq, on, sites)
	}
	if reply.Layout != nil {
		r.eachBlobOf(reply.Attr.GetIno(), r.auditBlob)
	}
	// A store may lose a copy at any moment, so those that the blob has had count.
	for _, blob := range reply.Layout.GetBlobs() {
		stores := r.storedOn[catalog.BlobName{Ino: reply.Attr.GetIno(), ID: catalog.IDOf(blob.Id)}]
		var copies wire.Sites
		for i, s := range r.world.stores {
			if stores&(1<<i) != 0 {
				copies |= wire.SiteSet(s.site())
			}
		}
		if count := bits.OnesCount(stores); blob.Inline == nil && (count < 2 || sites == wire.BothSites && copies != sites) {
			r.failf("record %d was confirmed with %d copies of %v at sites %02b, with sites %02b in sync", seq, count, blob, copies, sites)
		}
	}
}

// noteGenerations looks for the saves that the newest commit made.
func (r *referee) noteGenerations() {
	seq := uint64(len(r.commits))
	for _, c := range r.world.clients {
		if f, err := namespace.Inspect(r.state, c.ino()); err == nil {
			if generation := [2]uint64{c.ino(), f.Attr.Size}; r.savedIn[generation] == [2]uint64{} {
				r.savedIn[generation] = [2]uint64{r.commits[seq-1], seq}
			}
		}
	}
}

// marked checks that a generation which a current answer puts at both sites has had
// its record at both.
func (r *referee) marked(server membership.ID, reply *wire.Reply) {
	record, known := r.savedIn[[2]uint64{reply.Attr.GetIno(), reply.Attr.GetSize()}]
	if on := r.syncedOn[record]; known && !r.forced && wire.Sites(reply.Layout.GetSites()) == wire.BothSites && on.Sites() != wire.BothSites {
		r.failf("%s says that the save in record %d is at both sites, when only the members %04b have synced it", names[server], record[1], on)
	}
}

// ran checks a save when the rules first accept it. Then, unlike in a replay, the
// copies that the catalog still counts on must be enough by themselves.
func (r *referee) ran(req *wire.Request, reply *wire.Reply, sites wire.Sites) {
	id := [2]uint64{req.Session, req.Id}
	if reply.Failure != nil || r.succeeded[id] {
		return
	}
	r.succeeded[id] = true
	for _, blob := range reply.Layout.GetBlobs() {
		var at [2]int
		for _, c := range blob.Copies {
			at[r.world.stores[c.Store-1].site()]++
		}
		for site, copies := range at {
			if blob.Inline == nil && sites.Has(site) && copies < 2/sites.Count() {
				r.failf("a save for sites %02b was accepted with only %v", sites, blob)
			}
		}
	}
}

func (r *referee) noteCopies(reply *wire.Reply) {
	for _, blob := range reply.Layout.GetBlobs() {
		for _, c := range blob.Copies {
			r.storedOn[catalog.BlobName{Ino: reply.Attr.GetIno(), ID: catalog.IDOf(blob.Id)}] |= 1 << (c.Store - 1)
		}
	}
}

// inspect checks a metadata server after each of its steps.
func (r *referee) inspect(n *node) {
	d := n.disk
	for uint64(len(r.commits)) < d.committed {
		r.commits = append(r.commits, d.records[len(r.commits)].Epoch)
		r.state = d.states[len(r.commits)]
		r.noteGenerations()
	}
	if d.committed > 0 && !d.has(r.commits[d.committed-1], d.committed) && !r.forced {
		r.failf("%s has committed another record at %d", names[n.member], d.committed)
	}

	// Clients take this for a commit, so the checks here must come to apply to it.
	if epoch, seq := n.process.replica.AtBothSites(); seq > d.committed || seq > 0 && d.records[seq-1].Epoch != epoch {
		r.failf("%s says that record %d of epoch %d is at both sites", names[n.member], seq, epoch)
	}
	if n.process.replica.InConflict() {
		r.failf("%s has found a conflict where there is one history", names[n.member])
	}

	availability := n.availability()
	if !availability.Current(n.clock()) {
		return
	}
	if last := uint64(len(r.commits)); !d.has(r.commits[last-1], last) && !r.forced {
		r.failf("%s answers as current without committed record %d", names[n.member], last)
	}
	if availability.Epoch < r.membership.Epoch {
		r.failf("%s has a lease in epoch %d, after epoch %d began", names[n.member], availability.Epoch, r.membership.Epoch)
	}
}
