package backup

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/twinfs/twinfs/internal/base/durable"
	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/cluster/membership/voter"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A restore overrules every other history, and from a site that is cut off a live grid looks dead. So Restore only
// leaves the backup ready in a folder of its own. The server starts as one with an empty disk, which is always safe,
// and takes the backup up once the others have shown that they have nothing better.
// See journal/335-a-restore-waits-for-the-others.md.

const (
	pendingDir  = "restored"
	acceptedDir = "restored.accepted" // pendingDir, once the server has decided to use it
	orderFile   = "order"
	unpackedDir = "database"
	// unusedFile says that a restore was dropped. It is in the folder of the database that prevailed, and so goes with that.
	unusedFile = "restore-not-used"

	// losePatience is how long a site that is to be given up has to answer. It covers a redial and a slow handshake many times over.
	losePatience = 10 * time.Second
)

// A Pending is a restore that has yet to take effect.
type Pending struct {
	Epoch uint64 `json:"epoch"` // that it would begin
	// The backup's last record.
	LastEpoch uint64 `json:"last_epoch"`
	LastSeq   uint64 `json:"last_seq"`
	// LoseOtherSite means that the operator has given up whatever the other site has, if it does not answer.
	LoseOtherSite bool `json:"lose_other_site"`

	giveUpAt time.Duration // zero while this server may itself be the one that is cut off
}

// Last returns the backup's last record, or nil if no restore is pending.
func (p *Pending) Last() *wire.Position {
	if p == nil {
		return nil
	}
	return &wire.Position{Epoch: p.LastEpoch, Seq: p.LastSeq}
}

// Judge weighs what the voters, self included, are saying; heard returns nil for one that is silent. The rivals
// have, or serve, what the restore would undo. It may take effect once there are none, and nobody is awaited.
func (p *Pending) Judge(now time.Duration, self membership.ID, heard func(membership.ID) *wire.Gossip) (rivals, awaited membership.Set) {
	needed := p.needed(now, self, heard)
	last := p.Last()
	for member := range membership.Servers.With(membership.Witness).All() {
		switch g := heard(member); {
		case g.GetAsks() != 0 || g.GetJournal().GetWhole() && g.Journal.Last.Compare(last) >= 0, g.GetJournal().GetBackup().Compare(last) > 0:
			rivals = rivals.With(member)
		case g == nil && needed.Has(member):
			awaited = awaited.With(member)
		case p.LoseOtherSite && g.GetPromised(): // perhaps to a primary that this server cannot hear
			awaited = awaited.With(member)
		}
	}
	return rivals, awaited
}

// needed returns the voters that must answer. A server is given up only if nobody hears it,
// and its site has had time to answer since the neighbour and the witness did.
func (p *Pending) needed(now time.Duration, self membership.ID, heard func(membership.ID) *wire.Gossip) membership.Set {
	if !p.LoseOtherSite {
		return membership.Servers
	}
	trio := membership.AtSite(self.Site()).With(membership.Witness)
	needed := trio
	p.giveUpAt = cmp.Or(p.giveUpAt, now+losePatience)
	for member := range trio.All() {
		g := heard(member)
		if g == nil {
			p.giveUpAt = 0
		}
		for other := range membership.Servers.All() {
			if boots := g.GetBoots(); int(other) < len(boots) && boots[other] != 0 {
				needed = needed.With(other)
			}
		}
	}
	if p.giveUpAt == 0 || now < p.giveUpAt {
		return trio | membership.Servers
	}
	return needed
}

func (p *Pending) save(holder *voter.Process, dir string) error {
	data, err := json.Marshal(p)
	if err != nil {
		return err
	}
	return durable.Replace(holder.FS, filepath.Join(dir, orderFile), data)
}

// loadOrder returns nil if the server's data folder has no order under that name.
func loadOrder(holder *voter.Process, dir string) (*Pending, error) {
	path := filepath.Join(holder.Node.Data, dir, orderFile)
	data, err := durable.ReadFile(holder.FS, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	p := &Pending{}
	if err := json.Unmarshal(data, p); err != nil {
		return nil, fmt.Errorf("%s is damaged, so restore the backup again: %w", path, err)
	}
	return p, nil
}

// Resume is for a server that is about to open its database, in the folder databaseDir.
// It puts a restore that has been accepted in place, and returns the one that is pending, or nil.
func Resume(holder *voter.Process, databaseDir string) (*Pending, error) {
	accepted, err := loadOrder(holder, acceptedDir)
	if accepted != nil {
		err = accepted.install(holder, filepath.Join(holder.Node.Data, databaseDir))
	}
	if err != nil {
		return nil, err
	}
	return loadOrder(holder, pendingDir)
}

// Accept has the next Resume put the pending restore in place.
func Accept(holder *voter.Process) error {
	data := holder.Node.Data
	if err := holder.FS.Rename(filepath.Join(data, pendingDir), filepath.Join(data, acceptedDir)); err != nil {
		return err
	}
	return durable.SyncDirVia(holder.FS.OpenDir, data)
}

// Overrule abandons the pending restore for the metadata that other servers have, and leaves a note of that for the operator.
// The backup may be the only record of some files, as when that metadata comes from the restore of an older one.
func Overrule(holder *voter.Process, databaseDir string) error {
	const text = "A backup was restored here, but is not used: other servers still had metadata. See `twinfs status`.\n"
	if err := durable.Replace(holder.FS, filepath.Join(holder.Node.Data, databaseDir, unusedFile), []byte(text)); err != nil {
		return err
	}
	return Abandon(holder)
}

// OverruledNote returns the path of Overrule's note, or "" if there is none.
func OverruledNote(holder *voter.Process, databaseDir string) string {
	path := filepath.Join(holder.Node.Data, databaseDir, unusedFile)
	if _, err := holder.FS.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return ""
	}
	return path
}

// Abandon deletes the pending restore. The backup's own file is left.
func Abandon(holder *voter.Process) error { return discard(holder, pendingDir) }

// discard removes the order first, since a folder without one means nothing.
func discard(holder *voter.Process, name string) error {
	dir := filepath.Join(holder.Node.Data, name)
	err := holder.FS.Remove(filepath.Join(dir, orderFile))
	if err == nil {
		err = durable.SyncDirVia(holder.FS.OpenDir, dir)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return holder.FS.RemoveAll(dir)
}

// install can be repeated after a crash at any point. The database that it replaces is the empty one that the server waited with.
func (p *Pending) install(holder *voter.Process, database string) error {
	unpacked := filepath.Join(holder.Node.Data, acceptedDir, unpackedDir)
	_, err := holder.FS.Stat(unpacked)
	if err == nil {
		if err = holder.FS.RemoveAll(database); err == nil {
			err = holder.FS.Rename(unpacked, database)
		}
	} else if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	if err == nil {
		err = holder.SaveMembership(soleMembership(holder, p.Epoch)) // which syncs the data folder
	}
	if err != nil {
		return err
	}
	return discard(holder, acceptedDir)
}

func soleMembership(holder *voter.Process, epoch uint64) *wire.MembershipLog {
	event := &wire.Event{Time: time.Now().UnixNano(), Epoch: epoch, Reason: "an operator restored a backup on " + holder.Node.Name}
	term := membership.TermOf(epoch)
	return &wire.MembershipLog{Term: term, Base: &wire.MembershipEntry{Term: term, Index: term, Membership: &wire.Membership{
		Version: term, Epoch: epoch, Primary: uint32(holder.ID), InSync: uint32(membership.Set(0).With(holder.ID)),
		Events: []*wire.Event{event}, Choice: &wire.Choice{Epoch: epoch},
	}}}
}
