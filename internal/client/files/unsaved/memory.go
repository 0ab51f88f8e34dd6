package unsaved

import (
	"github.com/twinfs/twinfs/internal/base/sizes"
	"github.com/twinfs/twinfs/internal/net/transport"
)

// memory has a buffer's bytes until they move to the spool. A short one is a slice that doubles. A longer one is
// whole parts from the transport's pool, which are sent from where they lie. Its buffer's lock guards it.
type memory struct {
	short []byte
	parts []transport.Buffer
	size  int64
}

// room returns how many bytes it takes up.
func (m *memory) room() int64 { return int64(cap(m.short)) + int64(len(m.parts))*sizes.Part }

// roomFor returns what that would be with n more bytes.
func (m *memory) roomFor(n int) int64 {
	switch need, have := m.size+int64(n), m.room(); {
	case need <= have:
		return have
	case need <= sizes.Part:
		return min(max(need, 2*have), sizes.Part)
	default:
		return (need + sizes.Part - 1) / sizes.Part * sizes.Part
	}
}

func (m *memory) append(p []byte) {
	room := m.roomFor(len(p))
	if room <= sizes.Part {
		if room > m.room() {
			m.short = append(make([]byte, 0, room), m.short...)
		}
		m.short, m.size = append(m.short, p...), m.size+int64(len(p))
		return
	}
	if short := m.short; short != nil {
		m.short, m.size = nil, 0
		m.appendToParts(short)
	}
	m.appendToParts(p)
}

func (m *memory) appendToParts(p []byte) {
	for len(p) > 0 {
		if m.size%sizes.Part == 0 {
			m.parts = append(m.parts, transport.NewBuffer(int(sizes.Part)))
		}
		n := copy(m.parts[len(m.parts)-1].ReadOnlyData()[m.size%sizes.Part:], p)
		p, m.size = p[n:], m.size+int64(n)
	}
}

// from returns the bytes that lie together from an offset, which must be below the size.
func (m *memory) from(at int64) []byte {
	if m.parts == nil {
		return m.short[at:]
	}
	start := at - at%sizes.Part
	return m.parts[at/sizes.Part].ReadOnlyData()[at-start : min(m.size-start, sizes.Part)]
}

func (m *memory) read(p []byte, at int64) {
	for len(p) > 0 {
		n := copy(p, m.from(at))
		p, at = p[n:], at+int64(n)
	}
}

// lend returns up to most of what from does, or nil if there are no parts.
func (m *memory) lend(at, most int64) transport.Buffer {
	if m.parts == nil || at >= m.size {
		return nil
	}
	start := int(at % sizes.Part)
	return m.parts[at/sizes.Part].Slice(start, start+min(len(m.from(at)), int(most)))
}

// free returns the room that it had.
func (m *memory) free() (room int64) {
	for _, part := range m.parts {
		part.Free()
	}
	room, *m = m.room(), memory{}
	return room
}
