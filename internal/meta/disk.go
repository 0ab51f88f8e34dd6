package meta

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/diskhealth"
	"github.com/twinfs/twinfs/internal/base/durable"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/cluster/membership/voter"
	"github.com/twinfs/twinfs/internal/meta/leases"
	"github.com/twinfs/twinfs/internal/meta/metadb"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// reserveBytes of free disk let Pebble flush and compact while files are deleted.
const reserveBytes = 256 << 20

// wantedSpace makes the ballast at least as large as a memtable, which must fit when it is flushed.
func wantedSpace(t config.Tuning) diskhealth.Space {
	return diskhealth.Space{Reserve: reserveBytes, Ballast: uint64(min(t.Cache()/8, reserveBytes))}
}

// damaged starts the name of a folder that holds a database which could not be read.
const damaged = "damaged"

// setAside keeps a database that cannot be used, so that the server can start again
// with an empty one and catch up from the others.
func setAside(holder *voter.Process, why string, cause error) error {
	kept := filepath.Join(holder.Node.Data, why+"-"+time.Now().UTC().Format("20060102T150405.000"))
	holder.Log.Error("setting the database aside, to fetch the namespace from the other servers", "kept", kept, "error", cause)
	if err := holder.FS.Rename(filepath.Join(holder.Node.Data, DatabaseDir), kept); err != nil {
		return fmt.Errorf("set the database aside after %v: %w", cause, err)
	}
	if err := durable.SyncDirVia(holder.FS.OpenDir, holder.Node.Data); err != nil {
		return err
	}
	return voter.ErrAgain
}

// damagedDatabases lists the folders that have been set aside for damage.
func damagedDatabases(holder *voter.Process) []string {
	names, _ := holder.FS.List(holder.Node.Data) // the probe will tell of a disk that fails
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, damaged+"-") })
	slices.Sort(names)
	return names
}

// listDamagedDatabases notices when an operator has deleted them. A status request must not
// look for itself, as the disk may hang.
func (s *server) listDamagedDatabases() {
	for len(*s.damagedDatabases.Load()) > 0 && wait.Sleep(s.tasks.ctx, time.Second) {
		s.damagedDatabases.Store(new(damagedDatabases(s.holder)))
	}
}

// badSector reports whether the failure that ended a server's last run lies in one file
// of its database: that still cannot be read, though the disk works. Starting again on that
// database would only fail again.
func badSector(holder *voter.Process, failure error) bool {
	read, ok := errors.AsType[*fs.PathError](failure)
	if !ok || read.Op != "read" || !strings.HasPrefix(read.Path, filepath.Join(holder.Node.Data, DatabaseDir)) {
		return false
	}
	file, err := holder.FS.Open(read.Path)
	if err != nil {
		return false
	}
	defer file.Close()
	// The disk may have failed again as a whole, or have been mended, in the meantime.
	for range 2 {
		_, err := io.Copy(io.Discard, io.NewSectionReader(file, 0, 1<<62))
		if !errors.Is(err, syscall.EIO) || holder.Disk.Check() != nil {
			return false
		}
	}
	return true
}

// watchedJournal is the database as the replica sees it, with what the probe knows of its disk.
type watchedJournal struct {
	*metadb.DB
	disk  *diskhealth.Monitor
	trail *leases.Trail
}

// Append implements replication.Journal.
func (j watchedJournal) Append(records []*wire.Record) {
	endedIn, _ := j.Last()
	j.DB.Append(records)
	j.trail.Note(endedIn, records)
}

// DiskStalled implements replication.Journal.
func (j watchedJournal) DiskStalled() bool { return j.disk.Stalled() }

// Checkpointed implements replication.Journal.
func (j watchedJournal) Checkpointed() []uint64 { return j.Checkpoints.Ends() }
