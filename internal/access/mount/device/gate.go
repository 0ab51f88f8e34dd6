package device

import (
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// A Gate is a file system that refuses some callers.
type Gate interface {
	// Admits is asked about each call that a program makes. The others get EACCES.
	Admits(fuse.Caller) bool
}

const opForget, opStatFs, opReleaseDir, opInterrupt, opDestroy, opBatchForget = 2, 17, 29, 36, 38, 42

// Shut has programs find the mount as they will once it has ended, while the kernel can still write pages back.
// It reports whether the earlier requests were all answered in time.
func (d *Device) Shut(within time.Duration) bool {
	d.shut.Store(true)
	for began := time.Now(); d.inProgress.Load() > 0; time.Sleep(tick) {
		if time.Since(began) > within {
			return false
		}
	}
	return true
}

// judge says whether a request may go to its handler.
func (d *Device) judge(request []byte) fuse.Status {
	switch {
	case d.shut.Load() && !outlastsShut(request):
		return fuse.Status(unix.ENOTCONN)
	case d.admits != nil && isProgramsCall(request) && !d.admits(header(request).Caller):
		return fuse.EACCES
	}
	return fuse.OK
}

func outlastsShut(request []byte) bool {
	switch header(request).Opcode {
	case opInterrupt, opForget, opBatchForget:
		return true
	case opWrite:
		return isTransfer(request)
	}
	return false
}

// isProgramsCall leaves out the requests that the kernel makes for itself, those that finish what
// an admitted caller began, and those that df and umount need.
func isProgramsCall(request []byte) bool {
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
