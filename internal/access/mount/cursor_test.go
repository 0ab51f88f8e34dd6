package mount

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// directory lists its sorted names as a server does.
type directory struct {
	names    []string
	pageSize int
	fetches  int
}

func numbered(count, pageSize int) *directory {
	d := &directory{pageSize: pageSize}
	for i := range count {
		d.names = append(d.names, fmt.Sprintf("%07d", i))
	}
	return d
}

func (d *directory) fetch(after []byte) (page []*wire.Entry, more bool, err error) {
	d.fetches++
	start, found := slices.BinarySearch(d.names, string(after))
	if found {
		start++
	}
	end := min(start+d.pageSize, len(d.names))
	for _, name := range d.names[start:end] {
		page = append(page, &wire.Entry{Name: []byte(name)})
	}
	return page, end < len(d.names), nil
}

// read is one request from the kernel, with room for so many entries.
func (d *directory) read(c *cursor, at, room int) (names []string) {
	_ = c.list(uint64(at), d.fetch, func(e *wire.Entry) bool {
		if len(names) == room {
			return false
		}
		names = append(names, string(e.Name))
		return true
	})
	return names
}

func TestListingNeitherSkipsNorRepeatsWhileTheDirectoryChanges(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		d := numbered(60, rapid.IntRange(1, 9).Draw(t, "page"))
		stayed := slices.Clone(d.names)
		var c cursor
		var listed []string
		for {
			reply := d.read(&c, len(listed), rapid.IntRange(1, 12).Draw(t, "room"))
			if len(reply) == 0 {
				break
			}
			// The kernel drops what does not fit the program's buffer, and asks again.
			listed = append(listed, reply[:rapid.IntRange(1, len(reply)).Draw(t, "kept")]...)

			i := rapid.IntRange(0, len(d.names)-1).Draw(t, "changed")
			name := d.names[i]
			stayed = slices.DeleteFunc(stayed, func(s string) bool { return s == name })
			d.names[i] = fmt.Sprintf("%07d+%d", rapid.IntRange(0, 50).Draw(t, "renamed"), len(listed))
			slices.Sort(d.names)
		}
		if !slices.IsSorted(listed) || len(slices.Compact(slices.Clone(listed))) != len(listed) {
			t.Fatalf("out of order or repeated: %q", listed)
		}
		for _, name := range stayed {
			if !slices.Contains(listed, name) {
				t.Fatalf("%s was skipped", name)
			}
		}
	})
}

func TestSeekFindsItsPlaceAfterEarlierEntriesAreRemoved(t *testing.T) {
	d := numbered(100, 7)
	var c cursor
	for at := 0; at < 100; {
		at += len(d.read(&c, at, 10))
	}
	d.names = d.names[40:]
	if got := d.read(&c, 50, 1); got[0] != "0000050" {
		t.Errorf("entry 50 is now %s", got[0])
	}
}

func TestAMillionEntriesAreListedAndSoughtInBoundedMemory(t *testing.T) {
	d := numbered(1_000_000, 1000)
	var c cursor
	for at := 0; at < len(d.names); {
		at += len(d.read(&c, at, 128))
	}
	if len(c.marks) > maxMarks || d.fetches != 1000 {
		t.Errorf("kept %d names and fetched %d pages", len(c.marks), d.fetches)
	}
	for _, at := range []int{999_999, 1, 654_321, 0, 128, 500_000} {
		d.fetches = 0
		if got := d.read(&c, at, 1); got[0] != d.names[at] || d.fetches > 1 {
			t.Errorf("entry %d is %s, after %d fetches", at, got[0], d.fetches)
		}
	}
	if got := d.read(&c, 2_000_000, 1); got != nil {
		t.Errorf("found %q beyond the end", got)
	}
}
