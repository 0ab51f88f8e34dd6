package backup

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/admin/revocations"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/durable"
	"github.com/twinfs/twinfs/internal/base/gate"
	"github.com/twinfs/twinfs/internal/cluster/membership/voter"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/metadb"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/meta/namespace/accounts"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// epochLead is by how much a restore moves the epoch on from the backup's or the stores', if the clock is behind that.
	epochLead = 1_000_000
	// maxStoresEpoch keeps a store that lies from using up the terms. The clock reaches it in 2109.
	maxStoresEpoch = 1 << 42
	userSpread     = 1 << 26
)

// A Target says where a backup is to be restored.
type Target struct {
	Server      string // a stopped metadata server
	DatabaseDir string // within its data folder, where there must be none
	Seen        uint64 // the newest epoch that the stores are known to have seen
	// LoseOtherSite is as in Pending.
	LoseOtherSite bool
}

// Restore unpacks a backup on the empty disk of a server, and leaves it Pending.
func Restore(ctx context.Context, grid *config.Grid, to Target, in io.Reader, log *slog.Logger) (*Summary, error) {
	r, err := newReader(bufio.NewReader(in))
	if err != nil {
		return nil, err
	}
	if r.label.Grid != grid.ID {
		return nil, fmt.Errorf("the backup is of another grid (%s, not %s); use that grid's cluster.toml and credentials", r.label.Grid, grid.ID)
	}
	revoked, err := revocations.Load(grid)
	if err != nil {
		return nil, err
	}
	signed, err := revocations.Signed(grid)
	if err != nil {
		return nil, err
	}
	holder, err := voter.Open(grid, to.Server, config.RoleMeta, vfs.Default, log)
	if err != nil {
		return nil, err
	}
	defer holder.Close()
	vouched, err := revocations.Demand(grid, holder.Dialer.Cred, signed)
	if err != nil {
		return nil, err
	}
	revoked = append(revoked, vouched.Entries...)
	database := filepath.Join(holder.Node.Data, to.DatabaseDir)
	// A server that has waited with an earlier restore has an empty database. If it is not empty, Judge sees that.
	earlier, _ := loadOrder(holder, pendingDir)
	if _, err := os.Lstat(database); err == nil && earlier == nil {
		return nil, fmt.Errorf("%s has a database already, which is never overwritten; if it is of no use, move %s aside", to.Server, database)
	}
	dir := filepath.Join(holder.Node.Data, pendingDir)
	if err := errors.Join(discard(holder, acceptedDir), Abandon(holder), os.Mkdir(dir, 0o700)); err != nil {
		return nil, err
	}
	unpacked := filepath.Join(dir, unpackedDir)
	pending, err := unpack(ctx, r, unpacked, to.Seen)
	if err == nil {
		// By the epoch, so that numbers also pass those of an earlier restore whose clock was ahead.
		age := time.UnixMilli(int64(pending.Epoch)).Sub(time.Unix(0, r.label.Time))
		err = markRestored(unpacked, holder.Dialer.Cred.Gate(), pending.Epoch, pending.LastSeq, age, revoked, log)
	}
	if err == nil {
		pending.LoseOtherSite = to.LoseOtherSite
		err = pending.save(holder, dir)
	}
	if err != nil {
		return nil, errors.Join(err, Abandon(holder))
	}
	return &Summary{Server: r.label.Server, Time: time.Unix(0, r.label.Time), Seq: pending.LastSeq}, durable.SyncDir(holder.Node.Data)
}

// StoresEpoch returns the newest epoch that any store which answers has seen, or zero.
func StoresEpoch(ctx context.Context, dialer *transport.Dialer) (newest uint64) {
	for _, reply := range AskStores(ctx, dialer) {
		newest = max(newest, reply.GetEpoch())
	}
	return newest
}

// ShowsUse reports whether a store has been part of a grid. It goes by the serials too, since a store may have registered and not yet saved an epoch.
func ShowsUse(reply *wire.StoreCommandReply) bool {
	return reply.GetEpoch() != 0 || reply.GetLastSerial()>>wire.IncarnationShift != 0
}

// AskStores returns each store's answer to an empty command, or nil if it gives none that can be believed.
func AskStores(ctx context.Context, dialer *transport.Dialer) []*wire.StoreCommandReply {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	stores := dialer.Grid.Stores()
	replies := make([]*wire.StoreCommandReply, len(stores))
	var asking sync.WaitGroup
	for i, store := range stores {
		asking.Go(func() {
			conn, err := dialer.Dial(store)
			if err != nil {
				return
			}
			defer conn.Close()
			if reply, err := wire.NewStoreClient(conn).Command(ctx, &wire.StoreCommand{}); err == nil && reply.Epoch < maxStoresEpoch {
				replies[i] = reply
			}
		})
	}
	asking.Wait()
	return replies
}

// unpack makes a database with the backup's keys, whose whole history is of one new epoch.
func unpack(ctx context.Context, r *reader, dir string, seen uint64) (*Pending, error) {
	first, err := r.chunk()
	if err != nil {
		return nil, err
	}
	head := first.GetHead()
	if len(head.GetEpochs()) == 0 || head.Since != 0 {
		return nil, errDamaged
	}
	// Stores obey only the newest epoch that they have seen, and they may not have
	// answered. It may come from an earlier restore of this very backup, and the time
	// is what tells two restores apart. Elections never catch up with its milliseconds.
	epoch := uint64(time.Now().UnixMilli())
	lastEpoch := head.Epochs[len(head.Epochs)-1].GetEpoch()
	if last := max(seen, lastEpoch); epoch <= last {
		epoch = last + epochLead
	}
	fresh := &wire.StateHead{Seq: head.Seq, Epochs: []*wire.Position{{Epoch: epoch, Seq: 1}}}
	return &Pending{Epoch: epoch, LastEpoch: lastEpoch, LastSeq: head.Seq}, metadb.Seed(ctx, vfs.Default, dir, fresh, func() (keys kv.Changes, last bool, err error) {
		chunk := first
		if first = nil; chunk == nil {
			chunk, err = r.chunk()
		}
		return chunk.GetChanges(), chunk.GetLast(), err
	})
}

// markRestored adds the record that guards what came after the backup: its copies
// on the stores, and the numbers of its sessions, inodes and users.
//
// It also ends the backup's sessions. A client that outlived the restore would believe in
// locks that the backup lacks, and the primary would free nothing while it awaited the rest.
// And it revokes the access keys and the credentials of users, centres and administrators, as nothing says for sure which have been revoked since.
func markRestored(dir string, latch *gate.Latch, epoch, seq uint64, age time.Duration, revoked []revocations.Entry, log *slog.Logger) error {
	l, err := metadb.Open(vfs.Default, dir, metadb.Options{CacheBytes: 64 << 20, Log: log})
	if err != nil {
		return err
	}
	view := l.View(metadb.Latest)
	tx := kv.NewDraft(view)
	if gate.Retired(view) {
		err = latch.Retire()
	}
	skipNumbers(tx, age)
	catalog.KeepOrphans(tx, 0)
	catalog.KeepOrphans(tx, 1)
	accounts.Distrust(tx, time.Now().UnixNano(), "")
	err = errors.Join(err, namespace.EndAllSessions(tx), accounts.RevokeAllKeys(tx), revocations.Apply(tx, revoked, time.Now().UnixNano()), view.Close())
	if err == nil {
		l.Append([]*wire.Record{{Epoch: epoch, Seq: seq + 1, Changes: tx.Changes()}})
		l.Commit(seq + 1)
	}
	return errors.Join(err, l.Close())
}

func skipNumbers(tx kv.Txn, age time.Duration) {
	namespace.SkipNumbers(tx, age)
	// Users' numbers are too few to outrun a directory that is imported, so two restores are kept apart by chance too.
	accounts.SkipNumbers(tx, rand.Uint32N(userSpread))
}
