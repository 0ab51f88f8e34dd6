package seat

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"syscall"

	"github.com/twinfs/twinfs/internal/base/durable"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// The roster's file is this line, a wire.RosterLog, and the CRC-32C of both.
const rosterMagic = "twinfs roster 1\n"

// RosterFile is where in its data folder a voter keeps the roster's log.
const RosterFile = "roster"

func (h *Holder) rosterPath() string { return filepath.Join(h.Node.Data, RosterFile) }

// LoadRoster returns the saved log, or nil if there is none. A damaged one counts
// as none: the other voters know all that it held.
func (h *Holder) LoadRoster() (*wire.RosterLog, error) {
	data, err := durable.ReadFile(h.FS, h.rosterPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var log *wire.RosterLog
	if err == nil {
		log, err = decodeRoster(data)
	} else if !h.isBadSector(err) {
		return nil, err
	}
	if err != nil {
		h.Log.Error("the roster's file is damaged; it will be learned again from the other voters", "path", h.rosterPath(), "error", err)
	}
	return log, nil
}

// SaveRoster replaces the saved log, and returns once that is on disk.
func (h *Holder) SaveRoster(log *wire.RosterLog) error {
	data, err := encodeRoster(log)
	if err == nil {
		err = durable.Replace(h.FS, h.rosterPath(), data)
	}
	if err != nil {
		return fmt.Errorf("save the roster: %w", err)
	}
	return nil
}

func encodeRoster(log *wire.RosterLog) ([]byte, error) {
	body, err := log.MarshalVT()
	data := append([]byte(rosterMagic), body...)
	return binary.LittleEndian.AppendUint32(data, wire.Checksum(0, data)), err
}

func decodeRoster(data []byte) (*wire.RosterLog, error) {
	end := len(data) - 4
	if end < len(rosterMagic) || !bytes.HasPrefix(data, []byte(rosterMagic)) {
		return nil, wire.Errorf(wire.Damaged, "not a roster of this format")
	}
	if wire.Checksum(0, data[:end]) != binary.LittleEndian.Uint32(data[end:]) {
		return nil, wire.Errorf(wire.Damaged, "wrong checksum")
	}
	log := &wire.RosterLog{}
	if err := log.UnmarshalVT(data[len(rosterMagic):end]); err != nil {
		return nil, err
	}
	return log, nil
}

// isBadSector reports whether the roster's file stays unreadable on a disk that otherwise works.
func (h *Holder) isBadSector(err error) bool {
	if !errors.Is(err, syscall.EIO) || h.Disk.Check() != nil {
		return false
	}
	// The whole disk may have failed for a moment, or may have failed again since.
	_, err = durable.ReadFile(h.FS, h.rosterPath())
	return errors.Is(err, syscall.EIO) && h.Disk.Check() == nil
}
