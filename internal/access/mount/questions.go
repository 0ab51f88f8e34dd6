package mount

import (
	"context"
	"slices"
	"sync"
	"time"
)

// The kernel tells a mount of a file's last close, or its last munmap, only after the call has returned. So a program
// elsewhere can hear of that call before the mount has freed the file's locks, or saved its stores. That program's client asks.

// answerWithin keeps a slow save from holding up the answer to a later question.
const answerWithin = 750 * time.Millisecond

// answerQuestion is the mount's metaclient.Holder.
func (fs *fileSystem) answerQuestion(ctx context.Context, filesOpened []uint64) (unfinished []uint64) {
	limited, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	var showing sync.WaitGroup
	unfinished = slices.Clone(filesOpened)
	for i, ino := range filesOpened {
		showing.Go(func() {
			mappable := slices.DeleteFunc(fs.writable.List(), func(f *openFile) bool { return f.node.Ino != ino || !f.Mappable })
			if fs.awaitReleases(limited, mappable); limited.Err() == nil {
				unfinished[i] = 0
			}
			fs.engine.OpenedElsewhere(limited, ino) // a file that is still open may never be finished
		})
	}
	fs.releaseClosed(ctx)
	showing.Wait()
	return slices.DeleteFunc(unfinished, func(ino uint64) bool { return ino == 0 })
}

// releaseClosed returns once the locks of the files that have been closed are gone.
func (fs *fileSystem) releaseClosed(ctx context.Context) {
	fs.awaitReleases(ctx, fs.locks.locked.List())
}

// awaitReleases returns once those of some open files that the kernel has let go of have been saved and unlocked.
func (fs *fileSystem) awaitReleases(ctx context.Context, open []*openFile) {
	// Any node will do that the kernel has not forgotten, as it may have once it was released.
	for _, f := range open {
		if fs.kernel.Drain(ctx, f.node.ID) {
			break
		}
	}
	for _, f := range open {
		if f.Releasing.Load() {
			select {
			case <-f.released:
			case <-ctx.Done():
			}
		}
	}
}
