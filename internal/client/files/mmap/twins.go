package mmap

import (
	"io"
	"os"

	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/client/files/spool"
)

var pageSize = int64(os.Getpagesize())

// pagesPerWord is how many pages one entry of twins.known speaks for.
const pagesPerWord = 64

var wordSize = pagesPerWord * pageSize

// twins holds copies of some of a file's pages, in a sparse file on
// this machine. A nil twins has none.
type twins struct {
	create func() (spool.File, error)
	file   spool.File       // nil until it is needed
	known  map[int64]uint64 // a bit for each page that it has
	slots  map[int64]int64  // where each word's pages are, since a file here may not be as long as one of the grid's
	size   int64
	closed bool
}

func newTwins(create func() (spool.File, error)) *twins {
	return &twins{create: create, known: map[int64]uint64{}, slots: map[int64]int64{}}
}

func bitOf(at int64) (word int64, bit uint64) {
	return at / pageSize / pagesPerWord, 1 << (at / pageSize % pagesPerWord)
}

func (t *twins) has(at int64) bool {
	word, bit := bitOf(at)
	return t != nil && t.known[word]&bit != 0
}

// write changes the twins in a range, and adds those of the pages that it covers whole.
func (t *twins) write(data []byte, off int64) (err error) {
	if t.closed {
		return nil
	}
	if t.file == nil {
		if t.file, err = t.create(); err != nil {
			return err
		}
	}
	first, end := (off+pageSize-1)/pageSize*pageSize, off+int64(len(data))
	for at := first; at+pageSize <= end; at += pageSize {
		word, _ := bitOf(at)
		if _, ok := t.slots[word]; !ok {
			t.slots[word] = int64(len(t.slots)) * wordSize
		}
	}
	if err := t.update(data, off); err != nil {
		return err
	}
	for at := first; at+pageSize <= end; at += pageSize {
		if word, bit := bitOf(at); t.known[word]&bit == 0 {
			t.known[word] |= bit
			t.size += pageSize
		}
	}
	return nil
}

// update changes the twins in a range, and adds none.
func (t *twins) update(data []byte, off int64) error {
	if t == nil || t.file == nil {
		return nil
	}
	for len(data) > 0 {
		n := min(int64(len(data)), wordSize-off%wordSize)
		if slot, ok := t.slots[off/wordSize]; ok {
			if _, err := t.file.WriteAt(data[:n], slot+off%wordSize); err != nil {
				return err
			}
		}
		data, off = data[n:], off+n
	}
	return nil
}

func (t *twins) read(page []byte, at int64) error {
	if _, err := t.file.ReadAt(page, t.slots[at/wordSize]+at%wordSize); err != io.EOF {
		return err
	}
	return io.ErrUnexpectedEOF
}

func (t *twins) copyFrom(other *twins, at int64) error {
	page := make([]byte, pageSize)
	if err := other.read(page, at); err != nil {
		return err
	}
	return t.write(page, at)
}

// pages returns those that have twins.
func (t *twins) pages() ranges.Set {
	var pages []ranges.Range
	for word := range t.known {
		for at := word * wordSize; at < (word+1)*wordSize; at += pageSize {
			if t.has(at) {
				pages = append(pages, ranges.Of(uint64(at), uint64(pageSize)))
			}
		}
	}
	return ranges.New(pages...)
}

// room returns the free space on their disk, or none if that is not known.
func (t *twins) room() int64 {
	if disk, ok := t.file.(interface{ Room() int64 }); ok {
		return disk.Room()
	}
	return 0
}

func (t *twins) close() {
	if t.file != nil {
		t.file.Close()
	}
	t.file, t.known, t.slots, t.closed = nil, nil, nil, true
}
