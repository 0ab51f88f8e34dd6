package device

import (
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// A Gate is a file system that refuses some callers.
type Gate interface {
	// Admits is asked about each call that a program makes. The others get EACCES.
	Admits(fuse.Caller) bool
}

// isProgramsCall leaves out the requests that the kernel makes for itself, those that finish what
// an admitted caller began, and those that df and umount need.
func isProgramsCall(request []byte) bool {
	const opForget, opStatFs, opReleaseDir, opInterrupt, opDestroy, opBatchForget = 2, 17, 29, 36, 38, 42
	flagsAt := func(offset uintptr) uint32 { return native.Uint32(request[offset:]) }
	switch in := header(request); in.Opcode {
	case opInit, opDestroy, opInterrupt, opForget, opBatchForget, opFlush, opRelease, opReleaseDir, opStatFs:
		return false
	case opGetAttr:
		return in.NodeId != fuse.FUSE_ROOT_ID
	case opRead:
		return flagsAt(unsafe.Offsetof(fuse.ReadIn{}.ReadFlags))&fuse.READ_LOCKOWNER != 0
	case opWrite:
		return flagsAt(unsafe.Offsetof(fuse.WriteIn{}.WriteFlags))&fuse.WRITE_CACHE == 0
	}
	return true
}
