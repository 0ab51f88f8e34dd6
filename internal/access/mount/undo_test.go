package mount

import (
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
)

func TestX620AStatDoesNotEndTheSuspicionOfATruncation(t *testing.T) {
	f := &openFile{node: &node{}}
	k := &f.node.cache
	k.reaches(100)
	f.noteWrite(k.bounds(), errNoUndo)
	k.reaches(200) // the kernel is told of another machine's bytes
	if !f.followsRefusal(100) {
		t.Error("a truncation to the size at the failure passes for real")
	}
	f.noteWrite(k.bounds(), errNoUndo)
	if f.followsRefusal(100) {
		t.Error("a truncation to a size that the kernel cannot have is suspected")
	}
	f.noteWrite(k.bounds(), errNoUndo)
	f.noteWrite(k.bounds(), nil)
	if f.followsRefusal(200) {
		t.Error("a truncation is suspected after a write that succeeded")
	}
}

func TestX552AStatDoesNotHideTheSizeThatAnUndoMayHave(t *testing.T) {
	var k kernelCache
	k.toldLocked(100)
	if k.mayUndoTo(0) || !k.mayUndoTo(100) {
		t.Error("just the kernel's size should be suspected")
	}
	k.toldLocked(200)
	if !k.mayUndoTo(100) {
		t.Error("a truncation that a stat has overtaken passes for real")
	}
	k.floor = 200 // the kernel has been made to take it
	k.narrowUndo()
	if k.mayUndoTo(100) {
		t.Error("a program's truncation after a stat is suspected")
	}
}

// askedAboutCapabilities returns the cache of an open file that grew, and about which an unseen caller then asked.
func askedAboutCapabilities(t *testing.T) *kernelCache {
	n := &node{}
	n.open.add(&openFile{node: n})
	n.cache.toldLocked(100)
	n.cache.toldLocked(200)
	if c := (&call{fs: &fileSystem{}}); !c.wantsWarning(n) {
		t.Error("a program's truncation would not be announced")
	}
	return &n.cache
}

func TestX976AProgramsQuestionClearsNoSizeThatMayBeOnItsWay(t *testing.T) {
	k := askedAboutCapabilities(t)
	if k.toldLocked(300); !k.mayUndoTo(100) || !k.mayUndoTo(200) {
		t.Error("a truncation that was on its way passes for real")
	}
}

func TestX983ATruncationThatOutlastsAProgramsQuestionIsStillSuspected(t *testing.T) {
	if !askedAboutCapabilities(t).mayUndoTo(100) {
		t.Error("it passes for real, and cuts off another machine's bytes")
	}
}

func TestX983NoSizeThatTheKernelMayHaveIsCleared(t *testing.T) {
	write := func(k *kernelCache, end uint64, err error) {
		before := k.bounds()
		k.reaches(end)
		k.endWrite(before, end, err)
	}
	for name, c := range map[string]struct {
		then func(*kernelCache)
		size uint64
	}{
		"it ignored a smaller one": {func(k *kernelCache) { k.toldLocked(10); k.narrowUndo(); write(k, 5, nil) }, 100},
		"it ignored a larger one":  {func(k *kernelCache) { k.toldLocked(200); k.narrowUndo(); write(k, 5, nil) }, 100},
		"a write failed late":      {func(k *kernelCache) { write(k, 200, errNoUndo); k.narrowUndo() }, 100},
		"a read was short":         {func(k *kernelCache) { k.pad(10, true) }, 10},
		"an open truncated":        {func(k *kernelCache) { k.emptied() }, 100},
		"an open has yet to":       {func(k *kernelCache) { k.emptied(); write(k, 200, nil) }, 0},
	} {
		var k kernelCache
		k.toldLocked(100)
		if c.then(&k); !k.mayUndoTo(c.size) {
			t.Errorf("%s: a truncation to %d passes for real", name, c.size)
		}
	}
}

func TestX983TheAnswerToAQuestionAboutCapabilitiesClearsNoSize(t *testing.T) {
	fs := &fileSystem{}
	n := &node{id: 2, ino: 2}
	fs.nodes.shard(n.id).nodes = map[uint64]*node{n.id: n}
	n.open.add(&openFile{node: n})
	n.cache.toldLocked(100)
	n.cache.toldLocked(200)
	for _, room := range []int{0, falseLength} { // as for a program that asks for the length
		fs.GetXAttr(nil, &fuse.InHeader{NodeId: n.id}, capabilityXattr, make([]byte, room))
		if !n.cache.mayUndoTo(100) {
			t.Errorf("after a question with room for %d bytes, a truncation that is on its way passes for real", room)
		}
	}
}
