package bulk

import (
	"bufio"
	"bytes"
	"cmp"
	"container/heap"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/twinfs/twinfs/internal/kv"
)

const batchBytes = 1 << 20

// A run is a file that holds a kv.Changes in order of key.
type run struct {
	index      int
	file       *os.File
	in         *bufio.Reader
	key, value []byte
	deleted    bool
}

func (r *run) advance() error {
	size, err := binary.ReadUvarint(r.in)
	if err != nil {
		return err
	}
	if r.key, err = r.read(r.key, size); err != nil {
		return err
	}
	if size, err = binary.ReadUvarint(r.in); err != nil {
		return err
	}
	r.deleted = size == 0
	r.value, err = r.read(r.value, max(size, 1)-1)
	return err
}

func (r *run) read(into []byte, size uint64) ([]byte, error) {
	into = slices.Grow(into[:0], int(size)+1)[:size] // never nil, which would mean a delete
	_, err := io.ReadFull(r.in, into)
	return into, err
}

// A merge is a heap of runs. Of equal keys, a project's comes before the base's.
type merge struct {
	runs []*run
	last []byte
}

func openRuns(paths []string) (*merge, error) {
	m := &merge{}
	for i, path := range paths {
		file, err := os.Open(path)
		if err == nil {
			m.runs = append(m.runs, &run{index: i, file: file, in: bufio.NewReaderSize(file, 64<<10)})
			err = m.runs[i].advance()
		}
		if err != nil {
			m.close()
			return nil, err
		}
	}
	heap.Init(m)
	return m, nil
}

func (m *merge) close() {
	for _, r := range m.runs {
		r.file.Close()
	}
}

func (m *merge) next() (keys kv.Changes, last bool, err error) {
	keys = make(kv.Changes, 0, batchBytes+batchBytes/16)
	for len(m.runs) > 0 && len(keys) < batchBytes {
		r := m.runs[0]
		switch repeated := bytes.Equal(r.key, m.last); {
		case repeated && r.index > 0:
			return nil, false, fmt.Errorf("two projects write the key %q, so they cannot be made apart", r.key)
		case !repeated && !r.deleted:
			keys = keys.Append(r.key, r.value)
		}
		m.last = append(m.last[:0], r.key...)
		switch err := r.advance(); err {
		case nil:
			heap.Fix(m, 0)
		case io.EOF:
			heap.Pop(m)
			r.file.Close()
		default:
			return nil, false, err
		}
	}
	return keys, len(m.runs) == 0, nil
}

func (m *merge) Len() int      { return len(m.runs) }
func (m *merge) Swap(i, j int) { m.runs[i], m.runs[j] = m.runs[j], m.runs[i] }
func (m *merge) Push(r any)    { m.runs = append(m.runs, r.(*run)) }

func (m *merge) Less(i, j int) bool {
	return cmp.Or(bytes.Compare(m.runs[i].key, m.runs[j].key), m.runs[j].index-m.runs[i].index) < 0
}

func (m *merge) Pop() any {
	r := m.runs[len(m.runs)-1]
	m.runs = m.runs[:len(m.runs)-1]
	return r
}
