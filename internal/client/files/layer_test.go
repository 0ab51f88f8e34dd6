package files

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/twinfs/twinfs/internal/client/files/unsaved"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// model is a file as a slice of bytes.
type model []byte

func (m model) extend(size int64) model {
	return append(m, make([]byte, max(size-int64(len(m)), 0))...)
}

func (m model) write(p []byte, off int64) model {
	m = m.extend(off + int64(len(p)))
	copy(m[off:], p)
	return m
}

func (m model) truncate(size int64) model { return m.extend(size)[:size] }

func (m model) zero(off, length int64) model {
	clear(m[min(off, int64(len(m))):min(off+length, int64(len(m)))])
	return m
}

func bytesOf(buf *unsaved.Buffer) []byte {
	size, _ := buf.Length()
	data := make([]byte, size)
	if err := buf.Read(data, 0); err != nil {
		panic(err)
	}
	return data
}

// apply does what the primary does with a save.
func (m model) apply(edits []*wire.Edit, buffers []*unsaved.Buffer) model {
	for _, e := range edits {
		off, length := int64(e.Offset), int64(e.Length)
		switch e.Kind {
		case wire.Edit_WRITE:
			m = m.write(bytesOf(buffers[e.Upload])[e.BlobOffset:][:length], off)
		case wire.Edit_APPEND:
			m = append(m, bytesOf(buffers[e.Upload])[e.BlobOffset:][:length]...)
		case wire.Edit_TRUNCATE:
			m = m.truncate(off)
		case wire.Edit_ZERO:
			m = m.zero(off, length)
		case wire.Edit_EXTEND:
			m = m.extend(off)
		}
	}
	return m
}

// baseOf lays contents out as inline blobs of three bytes, two to a page.
func baseOf(contents model) base {
	b := base{attr: &wire.Attr{Size: uint64(len(contents))}}
	for from := 0; from < len(contents); from += 6 {
		layout := &wire.Layout{MoreFrom: uint64(from + 6)}
		for blob := range slices.Chunk(contents[from:min(from+6, len(contents))], 3) {
			n := len(layout.Blobs)
			layout.Extents = append(layout.Extents, &wire.Extent{Offset: uint64(from + 3*n), Length: uint64(len(blob)), Blob: uint32(n)})
			layout.Blobs = append(layout.Blobs, &wire.Blob{Inline: blob})
		}
		b.add(int64(from), layout)
	}
	return b
}

func someBytes(t *rapid.T, least, most int) []byte {
	return rapid.SliceOfN(rapid.ByteRange(1, 255), least, most).Draw(t, "bytes")
}

// drawEdit makes one edit to a dirty set, and returns the same edit for a model.
func drawEdit(t *rapid.T, d *dirtySet) func(model) model {
	if len(d.buffers) == 0 || rapid.IntRange(0, 9).Draw(t, "new log") == 0 {
		d.buffers = append(d.buffers, unsaved.New(unsaved.Options{}).NewBuffer(0, nil))
	}
	off := rapid.Int64Range(0, 60).Draw(t, "offset")
	data := someBytes(t, 1, 12)
	logged := func() piece {
		buf := d.buffers[len(d.buffers)-1]
		at, err := buf.Append(data)
		if err != nil {
			t.Fatal(err)
		}
		return piece{off: off, length: int64(len(data)), buffer: buf, at: at}
	}
	switch rapid.SampledFrom([]string{"write", "append", "truncate", "zero", "extend"}).Draw(t, "edit") {
	case "write":
		d.top(false).put(logged())
		return func(m model) model { return m.write(data, off) }
	case "append":
		d.top(true).append(logged())
		return func(m model) model { return append(m, data...) }
	case "truncate":
		d.top(false).truncate(off)
		return func(m model) model { return m.truncate(off) }
	case "zero":
		d.top(false).put(piece{off: off, length: int64(len(data))})
		return func(m model) model { return m.zero(off, int64(len(data))) }
	}
	d.top(false).extend(off)
	return func(m model) model { return m.extend(off) }
}

// Others may save before this dirty set does, so it must be right on any base.
func TestADraftOnAnyBaseEqualsItsEditsInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		d := &dirtySet{}
		var edits []func(model) model
		for range rapid.IntRange(0, 30).Draw(t, "edits") {
			edits = append(edits, drawEdit(t, d))
		}
		for range 3 {
			below := model(someBytes(t, 0, 50))
			want := slices.Clone(below)
			for _, edit := range edits {
				want = edit(want)
			}
			sent, buffers := d.layers.edits()
			if got := slices.Clone(below).apply(sent, buffers); !bytes.Equal(got, want) || len(sent) > d.layers.count() {
				t.Fatalf("saving %v gives %v, want %v", sent, got, want)
			}
			off := rapid.Int64Range(0, int64(len(want))).Draw(t, "read offset")
			length := rapid.Int64Range(0, 200).Draw(t, "read length")
			v := &vnode{base: baseOf(below), open: d}
			if got, want := readLocal(t, v, off, length), want[off:min(off+length, int64(len(want)))]; !bytes.Equal(got, want) {
				t.Fatalf("read %v, want %v", got, want)
			}
		}
	})
}

func readLocal(t *rapid.T, v *vnode, off, length int64) []byte {
	pieces, end, gap := v.locate(off, length)
	if gap >= 0 {
		t.Fatalf("no page at %d", gap)
	}
	got, next := make([]byte, end-off), off
	for _, p := range pieces {
		if p.off < next || p.length <= 0 {
			t.Fatalf("pieces overlap or are empty: %v", pieces)
		}
		next = p.end()
		source := p.blob.GetInline()
		if p.buffer != nil {
			source = bytesOf(p.buffer)
		}
		copy(got[p.off-off:], source[p.at:p.at+p.length])
	}
	return got
}

func TestSequentialWritesBecomeOneEdit(t *testing.T) {
	l, source := newLayer(), &unsaved.Buffer{}
	for off := int64(0); off < 1000; off += 10 {
		l.put(piece{off: 500 + off, length: 10, buffer: source, at: off})
	}
	if edits, _ := (stack{l}).edits(); len(edits) != 1 {
		t.Fatalf("got %v", edits)
	}
}
