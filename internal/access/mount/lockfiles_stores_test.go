package mount

import (
	"testing"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
	"github.com/twinfs/twinfs/internal/access/mount/kernelcache"
	"github.com/twinfs/twinfs/internal/client/files"
)

type shownThreads struct {
	caller.Threads
	shown bool
}

func (s shownThreads) ShowsDescriptors(uint32) bool { return s.shown }

func TestX4321AHiddenOpenerMayWorkUnderAnotherUsersLock(t *testing.T) {
	stranger := []*ancestor{{id: 7, started: func() string { return "1" }, open: func() map[uint64]bool { return nil }}}
	for _, shown := range []bool{true, false} {
		c := &call{fs: &fileSystem{threads: shownThreads{shown: shown}}}
		lock, file := &lockFile{Guard: new(files.Guard), takers: []uint32{5}}, &openFile{File: kernelcache.File{Mappable: true, Opener: 7}, uid: 6000, process: 7}
		if covers := lock.mayCoverStores(c, file, func() []*ancestor { return stranger }); covers == shown {
			t.Errorf("with descriptors shown: %v, the lock covers the stores: %v", shown, covers)
		}
	}
}
