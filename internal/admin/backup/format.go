package backup

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"github.com/twinfs/twinfs/internal/meta/metadb"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A backup is this line, then frames: a wire.BackupLabel, and the wire.StateChunks of
// a whole snapshot. A frame is a message's length and CRC-32C, then the message.
const (
	// The formats differ only in that older releases, which would misread some of the keys, refuse the later ones.
	magic     = "twinfs backup 4\n"
	frameHead = 8
)

var earlierMagics = []string{"twinfs backup 1\n", "twinfs backup 2\n", "twinfs backup 3\n"}

var errDamaged = wire.Errorf(wire.Damaged, "the backup is damaged or cut short; use another")

func writeLabel(w io.Writer, label *wire.BackupLabel) error {
	if _, err := io.WriteString(w, magic); err != nil {
		return err
	}
	return writeFrame(w, label)
}

func writeFrame(w io.Writer, m interface{ MarshalVT() ([]byte, error) }) error {
	body, err := m.MarshalVT()
	if err != nil {
		return err
	}
	head := binary.LittleEndian.AppendUint32(nil, uint32(len(body)))
	_, err = w.Write(append(binary.LittleEndian.AppendUint32(head, wire.Checksum(0, body)), body...))
	return err
}

// A reader takes a backup apart, and checks all that it returns.
type reader struct {
	in     io.Reader
	label  wire.BackupLabel
	export metadb.ExportChecker
}

func newReader(in io.Reader) (*reader, error) {
	r, line := &reader{in: in}, make([]byte, len(magic))
	if err := r.fill(line); err != nil && err != errDamaged {
		return nil, err
	}
	if string(line) != magic && !slices.Contains(earlierMagics, string(line)) {
		return nil, wire.Errorf(wire.Invalid, "it is not a twinfs backup of format 1 to 4")
	}
	return r, r.frame(&r.label)
}

func (r *reader) chunk() (*wire.StateChunk, error) {
	chunk := &wire.StateChunk{}
	if err := r.frame(chunk); err != nil {
		return nil, err
	}
	return chunk, r.export.Check(chunk)
}

func (r *reader) frame(into interface{ UnmarshalVT([]byte) error }) error {
	var head [frameHead]byte
	if err := r.fill(head[:]); err != nil {
		return err
	}
	size := binary.LittleEndian.Uint32(head[:])
	if size > transport.MaxMessage {
		return errDamaged
	}
	body := make([]byte, size)
	if err := r.fill(body); err != nil {
		return err
	}
	if wire.Checksum(0, body) != binary.LittleEndian.Uint32(head[4:]) || into.UnmarshalVT(body) != nil {
		return errDamaged
	}
	return nil
}

func (r *reader) fill(p []byte) error {
	_, err := io.ReadFull(r.in, p)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return errDamaged
	}
	return err
}
