package unsaved

import (
	"github.com/twinfs/twinfs/internal/base/sizes"
	"github.com/twinfs/twinfs/internal/net/transport"
)

// memory has the last of a buffer's bytes. A few are a slice that doubles. More are whole parts from
// the transport's pool, which are sent from where they lie. Its buffer's lock guards it.
type memory struct {
	start int64 // the offset of its first byte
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
	if room <= sizes.Part && len(m.parts) == 0 {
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

// from returns the bytes that lie together from an offset, which must be one of its own.
func (m *memory) from(at int64) []byte {
	if at -= m.start; len(m.parts) == 0 {
		return m.short[at:]
	}
	start := at - at%sizes.Part
	return m.parts[at/sizes.Part].ReadOnlyData()[at-start : min(m.size-start, sizes.Part)]
}

// readEnd fills as much of the end of p as it has, and returns the rest.
func (m *memory) readEnd(p []byte, at int64) (rest []byte) {
	skip := min(max(m.start-at, 0), int64(len(p)))
	for done := skip; done < int64(len(p)); {
		done += int64(copy(p[done:], m.from(at+done)))
	}
	return p[:skip]
}

// lend returns up to most of what from does, or nil if that is in no part.
func (m *memory) lend(at, most int64) transport.Buffer {
	within := at - m.start
	if len(m.parts) == 0 || within < 0 || within >= m.size {
		return nil
	}
	start := int(within % sizes.Part)
	return m.parts[within/sizes.Part].Slice(start, start+min(len(m.from(at)), int(most)))
}

// dropFirst frees the first part, or the slice, unless that has bytes from an offset on. It returns the room that it gains.
func (m *memory) dropFirst(upTo int64) (room int64) {
	n, before := min(m.size, sizes.Part), m.room()
	if m.start+n > upTo {
		return 0
	}
	if m.short = nil; len(m.parts) > 0 {
		m.parts[0].Free()
		m.parts[0], m.parts = nil, m.parts[1:]
	}
	m.start, m.size = m.start+n, m.size-n
	return before - m.room()
}

// free returns the room that it had.
func (m *memory) free() (room int64) {
	for _, part := range m.parts {
		part.Free()
	}
	room, *m = m.room(), memory{}
	return room
}
