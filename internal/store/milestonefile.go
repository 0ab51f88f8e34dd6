package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/base/durable"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// slotsFile has the milestone twice. It is allocated beforehand and overwritten in place, since a failover
	// waits for the stores to record a milestone, and without a primary nobody can delete to make room.
	slotsFile = "milestone.slots"
	// slotBytes is a page, so that a torn write of one slot leaves the other alone.
	slotBytes = 4096
	// milestoneFile is where earlier releases kept a plain milestone. It counts until a slot is written.
	milestoneFile = "milestone"
)

// isPlain reports whether release 0.2.0's three numbers say it all.
func isPlain(m *wire.Milestone) bool { return !m.Rejoining && m.Committed == nil }

func milestoneText(m *wire.Milestone) string {
	line := fmt.Sprint(m.Epoch, m.Version, m.Boot)
	if !isPlain(m) {
		line += fmt.Sprintf(" %d %d %t", m.Committed.GetEpoch(), m.Committed.GetSeq(), m.Rejoining)
	}
	return fmt.Sprintf("%s %d\n", line, wire.Checksum(0, []byte(line)))
}

// parseMilestone returns nil unless the text is a milestone's, with its checksum.
func parseMilestone(text string) *wire.Milestone {
	m := &wire.Milestone{Committed: &wire.Position{}}
	if _, err := fmt.Sscan(text, &m.Epoch, &m.Version, &m.Boot, &m.Committed.Epoch, &m.Committed.Seq, &m.Rejoining); err != nil {
		m.Committed = nil
	}
	if text != milestoneText(m) {
		return nil
	}
	return m
}

// milestoneDisk keeps a milestone in a data folder. It is for one goroutine at a time.
type milestoneDisk struct {
	fs  vfs.FS
	dir string
}

func (d milestoneDisk) path(name string) string { return d.fs.PathJoin(d.dir, name) }

// read returns nil if the disk has no milestone that can be read.
func (d milestoneDisk) read() *wire.Milestone {
	// A store that was killed before a sync, or whose sync failed, must not take the page cache's word.
	if file, err := d.fs.Open(d.path(slotsFile)); err == nil {
		_ = file.Sync()
		durable.DropCache(file)
		_ = file.Close()
	}
	return cmp.Or(d.readAt(slotsFile, 0), d.readAt(slotsFile, slotBytes), d.readAt(milestoneFile, 0))
}

func (d milestoneDisk) readAt(name string, offset int64) *wire.Milestone {
	file, err := d.fs.Open(d.path(name))
	if err != nil {
		return nil
	}
	defer file.Close()
	text, _ := io.ReadAll(io.NewSectionReader(file, offset, slotBytes)) // a short read does not match
	return parseMilestone(string(bytes.TrimRight(text, "\x00")))
}

// allocate makes sure that the slots have their room on the disk. It changes nothing that read returns.
func (d milestoneDisk) allocate() error {
	if info, err := d.fs.Stat(d.path(slotsFile)); err == nil && info.Size() >= 2*slotBytes {
		return nil
	}
	kept, err := durable.ReadFile(d.fs, d.path(slotsFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	slots := make([]byte, 2*slotBytes)
	copy(slots, kept)
	return durable.Replace(d.fs, d.path(slotsFile), slots)
}

// write follows allocate. A crash leaves the old milestone or the new.
//
// It writes and syncs one slot and then the other, beginning with the slot that read does not rely on. Taking
// turns would save a sync, but then damage to the later slot would pass for a torn write, and the store would
// go back to an earlier milestone than it had confirmed.
func (d milestoneDisk) write(m *wire.Milestone) error {
	order := []int64{0, slotBytes}
	if d.readAt(slotsFile, 0) != nil {
		order = []int64{slotBytes, 0}
	}
	file, err := d.fs.OpenReadWrite(d.path(slotsFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	for _, offset := range order {
		slot := make([]byte, slotBytes) // a vfs.File may change what it is given
		copy(slot, milestoneText(m))
		if _, err := file.WriteAt(slot, offset); err != nil {
			return err
		}
		if err := file.SyncData(); err != nil {
			return err
		}
	}
	_ = d.fs.Remove(d.path(milestoneFile)) // it is out of date, and mostly gone already
	return nil
}
