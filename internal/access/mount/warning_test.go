package mount

import "testing"

// The mount is not told who removes a file's capabilities, so a removal must prove nothing by itself.
func TestX1282ARemovalOfCapabilitiesClearsOnlySizesThatTheKernelHasNot(t *testing.T) {
	var k kernelCache
	k.toldLocked(200)
	k.toldLocked(100) // which it may have ignored
	if k.narrowUndo(); !k.mayUndoTo(200) {
		t.Error("the kernel's truncation to the old size passes for a program's")
	}
	k.ceiling = 100 // it has been measured
	if !k.mayUndoTo(200) {
		t.Error("a truncation that is on its way passes for a program's")
	}
	if k.narrowUndo(); k.mayUndoTo(200) {
		t.Error("a program cannot lengthen the file to its old size")
	}
}
