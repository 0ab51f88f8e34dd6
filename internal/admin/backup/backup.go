// Package backup copies a grid's metadata to a file, and starts a grid again from
// one. Contents are not in it: they stay on the stores.
//
// Invariants:
//   - A backup is the committed state as of one record. Its file appears only once
//     it is whole, checked and synced.
//   - A restored grid has a history of its own, which shares no record with any
//     other. So a server that survived after all sets its database aside.
//   - After a restore no store deletes anything until an operator says so.
package backup

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/durable"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/meta/metadb"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Service is a metadata server's side of a backup.
type Service struct {
	DB    *metadb.DB
	Admit func(context.Context) error
}

// Take implements wire.BackupServer.
func (s *Service) Take(_ *wire.TakeBackup, stream wire.Backup_TakeServer) error {
	if err := s.Admit(stream.Context()); err != nil {
		return transport.Error(err)
	}
	return transport.Error(s.DB.Export(stream.Context(), 0, stream.Send))
}

// Summary describes a backup. Scripts rely on its JSON names.
type Summary struct {
	Server string    `json:"server"`
	Time   time.Time `json:"time"`
	Seq    uint64    `json:"seq"`
	Bytes  int64     `json:"bytes"`
}

// Source chooses the server to copy: a running one that is in sync, and then one
// that is not primary, and then one at the given site.
func Source(grid *config.Grid, report *status.Report, site string) (config.Node, error) {
	fit := slices.DeleteFunc(slices.Clone(report.Nodes), func(n status.Node) bool { return !n.InSync || n.State != status.Up })
	if report.Primary == "" || len(fit) == 0 {
		return config.Node{}, errors.New("no server is known to have the newest state; see `twinfs status`, or accept one with --from and --unguarded")
	}
	cost := func(n status.Node) int {
		switch {
		case n.Name == report.Primary:
			return 2
		case n.Site != site:
			return 1
		}
		return 0
	}
	node, _ := grid.Node(slices.MinFunc(fit, func(a, b status.Node) int { return cost(a) - cost(b) }).Name)
	return node, nil
}

var errBehind = errors.New("it is behind the primary; try again, choose another with --from, or accept the risk with --unguarded")

// Take copies a server's state, as of the given record or a later one, or any if that is nil, to path. It replaces what was there only if it succeeds.
func Take(ctx context.Context, dialer *transport.Dialer, from config.Node, record *wire.Position, path string) (*Summary, error) {
	// A rename would put the backup in the place of a FIFO, a device or /dev/stdout, and not into it.
	if old, err := os.Lstat(path); err == nil && !old.Mode().IsRegular() {
		return nil, fmt.Errorf("%s is not a regular file; name one, or a new one", path)
	}
	file, err := os.CreateTemp(filepath.Dir(path), durable.TempPrefix)
	if err != nil {
		return nil, fmt.Errorf("cannot write %s: %w; name a file in a folder that you may write to", path, cmp.Or(errors.Unwrap(err), err))
	}
	defer os.Remove(file.Name())
	defer file.Close()
	summary := &Summary{Server: from.Name, Time: time.Now()}
	w := bufio.NewWriter(file)
	// A follower hears of a commit a moment after the client does.
	for pause := 10 * time.Millisecond; ; pause *= 2 {
		summary.Seq, err = fetch(ctx, dialer, from, record, w)
		if err != errBehind || pause > 10*time.Second || !wait.Sleep(ctx, pause) {
			break
		}
	}
	if err != nil {
		return nil, fmt.Errorf("copying from %s: %w", from.Name, err)
	}
	if err := cmp.Or(w.Flush(), file.Sync()); err != nil {
		return nil, err
	}
	if summary.Bytes, err = file.Seek(0, io.SeekCurrent); err != nil {
		return nil, err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return nil, err
	}
	return summary, durable.SyncDir(filepath.Dir(path))
}

// reaches reports whether a state has a record. Its length is not enough: a history that a promotion gave up may be the longer.
func reaches(head *wire.StateHead, record *wire.Position) bool {
	inItsEpoch := slices.ContainsFunc(head.GetEpochs(), func(start *wire.Position) bool { return start.GetEpoch() == record.GetEpoch() })
	return record == nil || inItsEpoch && head.GetSeq() >= record.Seq
}

// fetch writes nothing if it fails with errBehind.
func fetch(ctx context.Context, dialer *transport.Dialer, from config.Node, least *wire.Position, w io.Writer) (seq uint64, err error) {
	conn, err := dialer.Dial(from)
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	stream, err := wire.NewBackupClient(conn).Take(ctx, &wire.TakeBackup{})
	if err != nil {
		return 0, transport.FromError(err)
	}
	chunk, err := stream.Recv()
	if err != nil {
		return 0, transport.FromError(err)
	}
	if seq = chunk.GetHead().GetSeq(); !reaches(chunk.GetHead(), least) {
		return 0, errBehind
	}
	if err := writeLabel(w, &wire.BackupLabel{Grid: dialer.Grid.ID, Server: from.Name, Time: time.Now().UnixNano()}); err != nil {
		return 0, err
	}
	for export := new(metadb.ExportChecker); ; {
		if err := cmp.Or(export.Check(chunk), writeFrame(w, chunk)); err != nil || chunk.Last {
			return seq, err
		}
		if chunk, err = stream.Recv(); err != nil {
			return 0, transport.FromError(err)
		}
	}
}
