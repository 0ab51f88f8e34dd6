package kernelcache

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// Terms are what one reply lets the kernel keep.
type Terms struct {
	// Name and Attrs are how long it may use those without asking.
	Name, Attrs time.Duration
	// OpenFlags are for the reply to an open.
	OpenFlags uint32
}

// A Kind is what a reply is about.
type Kind int

// The kinds.
const (
	Live            Kind = iota
	liveDirect           // an open that bypasses the page cache
	Listing              // an open of a directory that can change
	Found                // a finder's open
	Past                 // an earlier version, a deleted file, a list of snapshots, or a possibly stale answer about a snapshot
	Snapshot             // a file of a snapshot, or the attributes of a directory there
	snapshotListing      // an open of such a directory
	Immutable            // an open of a file in an immutable tree, whose close has nothing to wait for
)

// Terms decides every time-out and flag that the mount gives, but for those of a Loan and of the chain.
func (kind Kind) Terms() Terms {
	switch kind {
	case Live: // without the flag the kernel would drop pages that are current, and that may be pinned
		return Terms{OpenFlags: fuse.FOPEN_KEEP_CACHE}
	case liveDirect:
		return Terms{OpenFlags: fuse.FOPEN_KEEP_CACHE | fuse.FOPEN_DIRECT_IO}
	case Found:
		return Terms{OpenFlags: fuse.FOPEN_KEEP_CACHE | fuse.FOPEN_NOFLUSH}
	case Snapshot: // whoever has the node is given its attributes with no check
		return Terms{Attrs: LoanTerm, OpenFlags: fuse.FOPEN_KEEP_CACHE}
	case Immutable:
		return Terms{OpenFlags: fuse.FOPEN_KEEP_CACHE | fuse.FOPEN_NOFLUSH}
	case snapshotListing:
		return Terms{OpenFlags: fuse.FOPEN_KEEP_CACHE | fuse.FOPEN_CACHE_DIR}
	default:
		return Terms{}
	}
}

// Negotiate sets what the kernel is told of caching, once, for the whole mount. A public one is of an immutable tree that anyone may read.
func Negotiate(o *fuse.MountOptions, public bool) {
	o.DisableReadDirPlus = true     // with time-outs of zero the kernel would look each entry up again anyway
	o.EnableSymlinkCaching = public // elsewhere the mount can refuse to have a link followed
	o.ExtraCapabilities |= fuse.CAP_DIRECT_IO_ALLOW_MMAP
	// AUTO_INVAL_DATA would ask a server for the attributes before each cached read.
	o.DisabledCapabilities |= fuse.CAP_PASSTHROUGH | fuse.CAP_AUTO_INVAL_DATA
}
