package mount

import (
	"testing"

	"github.com/twinfs/twinfs/internal/testing/knownbug"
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
	k.expectTruncation(func() {})
	if k.mayUndoTo(100) {
		t.Error("a program's truncation after a stat is suspected")
	}
}

func TestX976AProgramsQuestionClearsNoSizeThatMayBeOnItsWay(t *testing.T) {
	var k kernelCache
	k.toldLocked(100)
	k.toldLocked(200)
	k.expectTruncation(func() {
		if !k.mayUndoTo(100) {
			t.Error("a truncation that was on its way passes for real")
		}
		k.toldLocked(300)
	})
	if k.mayUndoTo(100) || !k.mayUndoTo(200) {
		t.Error("just the sizes from before the question should be cleared")
	}
}

// The wait for the kernel's truncation ends, as it does in a mount that was paused, with that still on its way.
func TestX983ATruncationThatOutlastsAProgramsQuestionIsStillSuspected(t *testing.T) {
	knownbug.Open(t, "X983")
	var k kernelCache
	k.toldLocked(100)
	k.toldLocked(200)
	if k.expectTruncation(func() {}); !k.mayUndoTo(100) {
		t.Error("it passes for real, and cuts off another machine's bytes")
	}
}
