package transport

import (
	"encoding/binary"
	"errors"
	"io"
	"strings"
)

// Crossing is what a dialer first tells the emulated link: between which sites
// the connection runs, and where to relay it. All that follows is the peer's.
type Crossing struct {
	From, To string
	Address  string
}

const (
	crossingVersion = "twinfs-link-1"
	maxCrossing     = 512
)

// Encode returns the crossing as it is sent: a length, then words.
func (c Crossing) Encode() []byte {
	words := strings.Join([]string{crossingVersion, c.From, c.To, c.Address}, " ")
	return append(binary.BigEndian.AppendUint16(nil, uint16(len(words))), words...)
}

// ReadCrossing reads a crossing, and no byte beyond it.
func ReadCrossing(r io.Reader) (Crossing, error) {
	var length uint16
	if err := binary.Read(r, binary.BigEndian, &length); err != nil {
		return Crossing{}, err
	}
	if length > maxCrossing {
		return Crossing{}, errNotCrossing
	}
	text := make([]byte, length)
	if _, err := io.ReadFull(r, text); err != nil {
		return Crossing{}, err
	}
	words := strings.Split(string(text), " ")
	if len(words) != 4 || words[0] != crossingVersion {
		return Crossing{}, errNotCrossing
	}
	return Crossing{From: words[1], To: words[2], Address: words[3]}, nil
}

var errNotCrossing = errors.New("the connection does not start with " + crossingVersion)
