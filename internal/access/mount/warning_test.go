package mount

import (
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/twinfs/twinfs/internal/testing/knownbug"
)

// A shrunkFile is open, and the kernel may have kept its size of 200, though it has been told of 100 since.
type shrunkFile struct {
	fs *fileSystem
	*node
}

func newShrunkFile() shrunkFile {
	f := shrunkFile{&fileSystem{}, &node{id: 2, ino: 2}}
	f.fs.nodes.shard(f.id).nodes = map[uint64]*node{f.id: f.node}
	f.open.add(&openFile{node: f.node})
	f.cache.toldLocked(200)
	f.cache.toldLocked(100)
	return f
}

func (f shrunkFile) ask(room uint32) uint32 {
	length, _ := f.fs.GetXAttr(nil, &fuse.InHeader{NodeId: f.id}, capabilityXattr, make([]byte, room))
	return length
}

func (f shrunkFile) remove() { f.cache.clearBelowFloor() }

func TestX1044OnlyTheKernelsRemovalOfCapabilitiesWarnsOfATruncation(t *testing.T) {
	for name, c := range map[string]struct {
		requests func(shrunkFile)
		warned   bool
	}{
		"a truncation":          {func(f shrunkFile) { f.ask(0); f.ask(0); f.remove() }, true},
		"one beside a question": {func(f shrunkFile) { f.ask(0); f.ask(0); f.ask(f.ask(0)); f.remove() }, true},
		"one beside an older question": {func(f shrunkFile) {
			n := f.ask(0)
			f.ask(0)
			f.remove()
			f.ask(0)
			f.ask(n)
			f.remove()
		}, true},
		"one beside an audit":           {func(f shrunkFile) { f.ask(0); f.ask(0); f.ask(24); f.ask(24); f.remove() }, true},
		"one that has ended":            {func(f shrunkFile) { f.ask(0); f.remove(); f.cache.forgetWarnings() }, false},
		"a removal":                     {func(f shrunkFile) { f.remove() }, false},
		"one after a question":          {func(f shrunkFile) { f.ask(f.ask(0)); f.remove() }, false},
		"one in the middle of that":     {func(f shrunkFile) { n := f.ask(0); f.remove(); f.ask(n) }, false},
		"one before a further question": {func(f shrunkFile) { f.remove(); f.ask(0) }, false},
	} {
		f := newShrunkFile()
		if c.requests(f); f.cache.likelyUndoesTo(200) == c.warned {
			t.Errorf("%s: a lengthening to the old size passes for a program's: %v", name, !c.warned)
		}
	}
}

func TestX1282ARemovalAfterAKilledProgramsQuestionWarnsOfNothing(t *testing.T) {
	knownbug.Open(t, "X1282")
	f := newShrunkFile()
	f.ask(0)
	if f.remove(); !f.cache.likelyUndoesTo(200) {
		t.Error("the kernel's truncation to the old size passes for a program's")
	}
}
