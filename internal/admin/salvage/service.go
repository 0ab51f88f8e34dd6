package salvage

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/client/storeclient"
	"github.com/twinfs/twinfs/internal/cluster/replication"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/metadb"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Diverged starts the name of a folder that holds a database which was given up.
const Diverged = "diverged"

// Service is a metadata server's side of a salvage.
type Service struct {
	DB     *metadb.DB
	Dialer *transport.Dialer
	Admit  func(context.Context) error
	FS     vfs.FS
	Dir    string // the server's data folder
	// Ambiguous reports whether an epoch of a history that was set aside here may be another
	// than the grid's of the same number.
	Ambiguous func(epoch uint64) bool

	busy sync.Mutex // a database can be open only once
}

// enter admits one call at a time, and returns the folders that it may open.
func (s *Service) enter(ctx context.Context) (folders []string, err error) {
	if err := s.Admit(ctx); err != nil {
		return nil, err
	}
	folders, err = s.FS.List(s.Dir)
	folders = slices.DeleteFunc(folders, func(name string) bool { return !strings.HasPrefix(name, Diverged+"-") })
	slices.Sort(folders)
	if err == nil && !s.busy.TryLock() {
		err = wire.Errorf(wire.OverLimit, "another salvage is under way")
	}
	return folders, err
}

func (s *Service) open(folder string) (*metadb.DB, *wire.Diverged, error) {
	old, err := metadb.OpenReadOnly(s.FS, filepath.Join(s.Dir, folder))
	if err != nil {
		return nil, nil, err
	}
	epoch, seq := old.Last()
	_, now := s.DB.Last()
	fork := replication.CommonPrefix(old.Epochs(), seq, s.DB.Epochs(), now)
	ambiguous := s.Ambiguous(epoch)
	for _, start := range old.Epochs() {
		if ambiguous && s.Ambiguous(start.Epoch) {
			fork = min(fork, start.Seq-1)
		}
	}
	return old, &wire.Diverged{Folder: folder, Last: &wire.Position{Epoch: epoch, Seq: seq}, Fork: fork, Epochs: old.Epochs(), Ambiguous: ambiguous}, nil
}

// List implements wire.SalvageServer.
func (s *Service) List(ctx context.Context, _ *wire.ListDiverged) (*wire.DivergedList, error) {
	folders, err := s.enter(ctx)
	if err != nil {
		return nil, transport.Error(err)
	}
	defer s.busy.Unlock()
	list := &wire.DivergedList{}
	for _, folder := range folders {
		old, history, err := s.open(folder)
		if err == nil {
			err = old.Close()
		}
		if err != nil {
			history = &wire.Diverged{Folder: folder, Failure: wire.FailureOf(err)}
		}
		list.Histories = append(list.Histories, history)
	}
	return list, nil
}

// Read implements wire.SalvageServer.
func (s *Service) Read(req *wire.ReadDiverged, stream wire.Salvage_ReadServer) error {
	folders, err := s.enter(stream.Context())
	if err != nil {
		return transport.Error(err)
	}
	defer s.busy.Unlock()
	if !slices.Contains(folders, req.Folder) {
		return transport.Error(wire.Errorf(wire.NotFound, "no history is kept in %.80q", req.Folder))
	}
	old, history, err := s.open(req.Folder)
	if err != nil {
		return transport.Error(err)
	}
	defer old.Close()
	return transport.Error(s.read(stream.Context(), old, history.Fork, req.Contents, stream.Send))
}

func (s *Service) read(ctx context.Context, old *metadb.DB, fork uint64, contents bool, send func(*wire.Salvaged) error) error {
	// Its last records may have been committed without its having noted that.
	then, now := old.View(metadb.Latest), s.DB.View(metadb.Latest)
	defer then.Close()
	defer now.Close()
	c := &comparison{then: then, now: now, send: send}
	if contents {
		stores, err := storesOf(then, now)
		if err != nil {
			return err
		}
		c.stores = storeclient.New(storeclient.Options{Dialer: s.Dialer, Stores: func(context.Context) ([]*wire.StoreInfo, error) { return stores, nil }})
		defer c.stores.Close()
	}
	// Compaction changes no inode, yet deletes copies that the grid may be counting on.
	var failed error
	merged := map[uint64]bool{}
	lo, hi := catalog.FileKeys()
	noteIfMerged := func(ino uint64) bool {
		var lacks bool
		if lacks, failed = c.lacksGivenUpBlob(ino); lacks {
			merged[ino] = true
		}
		failed = cmp.Or(failed, ctx.Err())
		return failed == nil
	}
	err := old.ChangedKeys(fork, lo, hi, func(key []byte) bool { return noteIfMerged(catalog.FileOf(key)) })
	compare := func(ino uint64) bool {
		delete(merged, ino)
		failed = cmp.Or(ctx.Err(), c.compare(ctx, ino), then.Err(), now.Err())
		return failed == nil
	}
	visit := func(key []byte) bool { return compare(namespace.InodeOf(key)) }
	var newlyNamed map[uint64]bool
	if err == nil && failed == nil {
		newlyNamed, err = namedSince(old, then, fork)
	}
	if lo, hi = namespace.InodeKeys(); err == nil && failed == nil {
		err = old.ChangedKeys(fork, lo, hi, func(key []byte) bool {
			if ino := namespace.InodeOf(key); namespace.SameInode(then, now, ino) || !newlyNamed[ino] && c.onlyRepaired(ino, fork) {
				return noteIfMerged(ino)
			}
			return visit(key)
		})
	}
	if errors.Is(err, metadb.ErrTrimmed) {
		// This also lists files that only the grid has changed, which is the safe side.
		then.Scan(lo, hi, func(key, _ []byte) bool { return visit(key) })
		err = then.Err()
	}
	for _, ino := range slices.Sorted(maps.Keys(merged)) {
		if err != nil || failed != nil || !compare(ino) {
			break
		}
	}
	return cmp.Or(failed, err)
}

// namedSince returns the inodes that have a name which was given after a record.
func namedSince(db *metadb.DB, state kv.Reader, record uint64) (map[uint64]bool, error) {
	inos := map[uint64]bool{}
	var failed error
	lo, hi := namespace.EntryKeys()
	err := db.ChangedKeys(record, lo, hi, func(key []byte) bool {
		var ino uint64
		ino, failed = namespace.InodeNamedBy(state, key)
		inos[ino] = true
		return failed == nil
	})
	return inos, cmp.Or(err, failed)
}

// storesOf returns the stores by the numbers that the old history gave them, and
// at the addresses that they have now.
func storesOf(then, now kv.Reader) ([]*wire.StoreInfo, error) {
	stores, err := catalog.Stores(then)
	for _, store := range stores {
		if known, err := catalog.StoreByName(now, store.Name); err == nil {
			store.Address, store.State = known.Address, known.Info().State
		}
	}
	return stores, err
}
