package voter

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

// The membership's file is this line, a wire.MembershipLog, and the CRC-32C of both.
const membershipMagic = "twinfs membership 1\n"

// MembershipFile is where in its data folder a voter keeps the membership's log.
const MembershipFile = "membership"

func (h *Process) membershipPath() string { return filepath.Join(h.Node.Data, MembershipFile) }

// LoadMembership returns the saved log, or nil if there is none. A damaged one counts
// as none: the other voters know all that it held.
func (h *Process) LoadMembership() (*wire.MembershipLog, error) {
	data, err := durable.ReadFile(h.FS, h.membershipPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var log *wire.MembershipLog
	if err == nil {
		log, err = decodeMembership(data)
	} else if !h.isBadSector(err) {
		return nil, err
	}
	if err != nil {
		h.Log.Error("the membership's file is damaged; it will be learned again from the other voters", "path", h.membershipPath(), "error", err)
	}
	return log, nil
}

// SaveMembership replaces the saved log, and returns once that is on disk.
func (h *Process) SaveMembership(log *wire.MembershipLog) error {
	data, err := encodeMembership(log)
	if err == nil {
		err = durable.Replace(h.FS, h.membershipPath(), data)
	}
	if err != nil {
		return fmt.Errorf("save the membership: %w", err)
	}
	return nil
}

func encodeMembership(log *wire.MembershipLog) ([]byte, error) {
	body, err := log.MarshalVT()
	data := append([]byte(membershipMagic), body...)
	return binary.LittleEndian.AppendUint32(data, wire.Checksum(0, data)), err
}

func decodeMembership(data []byte) (*wire.MembershipLog, error) {
	end := len(data) - 4
	if end < len(membershipMagic) || !bytes.HasPrefix(data, []byte(membershipMagic)) {
		return nil, wire.Errorf(wire.Damaged, "not a membership of this format")
	}
	if wire.Checksum(0, data[:end]) != binary.LittleEndian.Uint32(data[end:]) {
		return nil, wire.Errorf(wire.Damaged, "wrong checksum")
	}
	log := &wire.MembershipLog{}
	if err := log.UnmarshalVT(data[len(membershipMagic):end]); err != nil {
		return nil, err
	}
	return log, nil
}

// isBadSector reports whether the membership's file stays unreadable on a disk that otherwise works.
func (h *Process) isBadSector(err error) bool {
	if !errors.Is(err, syscall.EIO) || h.Disk.Check() != nil {
		return false
	}
	// The whole disk may have failed for a moment, or may have failed again since.
	_, err = durable.ReadFile(h.FS, h.membershipPath())
	return errors.Is(err, syscall.EIO) && h.Disk.Check() == nil
}
