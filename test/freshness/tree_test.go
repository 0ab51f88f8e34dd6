package freshness

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

// A tree is a chain of directories, each called "d" in the one before. The last has a few files.
const (
	levels, slots = 5, 3
	leaf          = levels - 1
	longest       = 20_000
	word          = 8
)

// Inode numbers that no file in a tree has.
const (
	absent  = 0
	unknown = 1 // it is being made
)

type user struct{ uid, gid int }

// users are root, two members of a group, and a stranger.
var users = []user{{0, 0}, {5001, 6000}, {5002, 6000}, {5003, 6001}}

// rights are those of a directory, which root owns. Whoever may search it may list it.
type rights struct {
	mode uint32
	gid  int
}

var (
	public      = rights{0o755, 6000}
	ofGroup     = rights{0o2770, 6000}
	ofStrangers = rights{0o2770, 6001}
	private     = rights{0o700, 6000}
)

func (r rights) admit(u user) bool {
	return u.uid == 0 || u.gid == r.gid && r.mode&0o010 != 0 || u.gid != r.gid && r.mode&0o001 != 0
}

type directory struct {
	ino uint64
	rights
}

type file struct {
	ino  uint64
	data contents
}

type state struct {
	dirs  [levels]directory
	files [slots]file
	by    string // the change that led to it
}

// contents are a file's pieces, in order. Every word that is ever written is unique, and none is zero.
type contents []piece

type piece struct{ end, tag int }

var lastTag atomic.Int64

func randomSize(most int) int { return word * rand.N(most/word+1) }

// plus returns the contents with up to so many new bytes at their end.
func (c contents) plus(most int) contents {
	return append(slices.Clip(c), piece{c.size() + randomSize(most), int(lastTag.Add(1))})
}

func (c contents) size() int {
	if len(c) == 0 {
		return 0
	}
	return c[len(c)-1].end
}

// from returns the pieces that have bytes at an offset or beyond.
func (c contents) from(offset int) contents {
	for len(c) > 0 && c[0].end <= offset {
		c = c[1:]
	}
	return c
}

func (c contents) over(old contents) contents { return slices.Concat(c, old.from(c.size())) }

func (c contents) cut(size int) contents {
	rest := c.from(size)
	if len(rest) == 0 {
		return c
	}
	return append(slices.Clone(c[:len(c)-len(rest)]), piece{size, rest[0].tag})
}

// wordAt returns zero beyond the end.
func (c contents) wordAt(offset int) uint64 {
	if c = c.from(offset); len(c) == 0 {
		return 0
	}
	return uint64(c[0].tag)<<24 | uint64(offset)
}

func (c contents) bytes() []byte {
	all := make([]byte, 0, c.size())
	for len(all) < c.size() {
		all = binary.LittleEndian.AppendUint64(all, c.wordAt(len(all)))
	}
	return all
}

// A tree has one writer, and keeps every state that it has been in.
type tree struct {
	name string

	mu      sync.Mutex
	history []state
	done    int // the last state that is known to have been reached
}

func (t *tree) dir(level int) string { return "/" + t.name + strings.Repeat("/d", level+1) }
func (t *tree) file(slot int) string { return t.dir(leaf) + "/" + slotName(slot) }
func slotName(slot int) string       { return "xyz"[slot : slot+1] }

// begin comes before a change, with the states through which that takes the tree.
func (t *tree) begin(states ...state) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.history = append(t.history, states...)
}

// end follows a change, which may have learned an inode number.
func (t *tree) end(reached state) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.done = len(t.history) - 1
	t.history[t.done] = reached
}

// during makes a call, and returns the states that the tree may have been in meanwhile.
func (t *tree) during(call func()) window {
	t.mu.Lock()
	first := t.done
	t.mu.Unlock()
	call()
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Clone(t.history[first:])
}
