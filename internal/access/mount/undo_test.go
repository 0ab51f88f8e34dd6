package mount

import "testing"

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
