package posix

import (
	"errors"
	"os"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

// heat follows a path until all that can be cached of it is. A directory that has just changed gets no callback for a while.
func heat(t *testing.T, path string) {
	for until := time.Now().Add(time.Second); time.Now().Before(until); time.Sleep(2 * time.Millisecond) {
		wantError(t, unix.Stat(path+"/absent", new(unix.Stat_t)), unix.ENOENT)
	}
}

// If the kernel believed a directory's name, it would answer most of these calls without asking the mount anything.
func TestAPathThatIsInHeavyUseFollowsEveryChangeAtOnce(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	if os.Geteuid() != 0 {
		gridtest.Skip(t, "only root can act as another user")
	}
	g := gridtest.Start(t, "--stores=2", "--rtt=1ms")
	mounts := twins{g.Mount(gridtest.North), g.Mount(gridtest.South)}
	for name, test := range map[string]func(*testing.T, twins){
		"a file takes the name":    fileTakesHotName,
		"a link takes the name":    linkTakesHotName,
		"it is closed here":        func(t *testing.T, top twins) { hotPathIsClosed(t, top, top.here) },
		"it is closed there":       func(t *testing.T, top twins) { hotPathIsClosed(t, top, top.there) },
		"a stranger is inside":     strangerInsideHotClosedTree,
		"a caller falls silent":    callerFallsSilent,
		"two machines rename it":   hotNameIsRenamedTwice,
		"it is moved with us open": hotDirectoryIsMoved,
	} {
		t.Run(name, func(t *testing.T) {
			top := mounts.fresh(t)
			must(t, errors.Join(os.Chmod(top.there, 0o755), os.MkdirAll(top.there+"/a/b/c", 0o755), os.MkdirAll(top.there+"/other/b", 0o755)))
			test(t, top)
		})
	}
}

func fileTakesHotName(t *testing.T, top twins) {
	save(t, top.there+"/file", "text")
	heat(t, top.here+"/a/b")
	must(t, os.Chtimes(top.here+"/a/b", time.Now(), time.Now())) // which has this mount give up its callback
	must(t, exchange(top.there+"/file", top.there+"/a/b"))
	save(t, top.here+"/a/b", "no directory")
}

func linkTakesHotName(t *testing.T, top twins) {
	must(t, os.Symlink("../other/b", top.there+"/a/link"))
	save(t, top.there+"/a/f", "old")
	save(t, top.there+"/other/f", "new")
	heat(t, top.here+"/a/b")
	must(t, exchange(top.there+"/a/link", top.there+"/a/b"))
	wantContents(t, top.here+"/a/b/../f", "new")
}

func hotPathIsClosed(t *testing.T, top twins, by string) {
	const stranger = 5003
	above, inside := open(t, top.here, os.O_RDONLY), open(t, top.here+"/a/b", os.O_RDONLY)
	heat(t, top.here+"/a/b/c")
	must(t, os.Chmod(by+"/a", 0o700))
	as(t, stranger, unix.EACCES, "watching a directory below", func() error { return watch(within(above, "a/b/c")) })
	as(t, stranger, nil, "going on inside", func() error { return unix.Stat(within(inside, "c"), new(unix.Stat_t)) })
}

func hotNameIsRenamedTwice(t *testing.T, top twins) {
	heat(t, top.here+"/a/b")
	outcomes := make(chan error)
	for _, dir := range []string{top.there, top.here} {
		go func() { outcomes <- unix.Rename(dir+"/a/b", dir+"/a/taken") }()
	}
	if first, second := <-outcomes, <-outcomes; (first == nil) == (second == nil) {
		t.Errorf("the renames gave %v and %v", first, second)
	}
}

func hotDirectoryIsMoved(t *testing.T, top twins) {
	inside := open(t, top.here+"/a/b", os.O_RDONLY)
	heat(t, top.here+"/a/b/c")
	must(t, os.Rename(top.there+"/a", top.there+"/moved"))
	wantError(t, closeOpened(unix.Open(top.here+"/a/b", unix.O_PATH, 0)), unix.ENOENT)
	must(t, unix.Fstat(int(inside.Fd()), new(unix.Stat_t)))
	save(t, within(inside, "c/f"), "text")
	wantContents(t, top.here+"/moved/b/c/f", "text")
}

func strangerInsideHotClosedTree(t *testing.T, top twins) {
	inside := open(t, top.here+"/a/b", os.O_RDONLY)
	for _, dir := range []string{"/a", "/a/b", "/a/b/c"} {
		must(t, os.Chmod(top.there+dir, 0o744))
	}
	heat(t, top.here+"/a/b/c")
	as(t, 5003, unix.EACCES, "a stat", func() error { return unix.Stat(within(inside, "c"), new(unix.Stat_t)) })
}

// O_PATH sends no request after its look-up, so none shows that its thread has woken.
func callerFallsSilent(t *testing.T, top twins) {
	inside := open(t, top.here+"/a/b", os.O_RDONLY)
	heat(t, top.here+"/a")
	time.Sleep(300 * time.Millisecond)
	opened := make(chan error)
	go func() {
		runtime.LockOSThread()
		opened <- closeOpened(unix.Open(top.here+"/a", unix.O_PATH|unix.O_CLOEXEC, 0))
		<-t.Context().Done()
	}()
	must(t, <-opened)
	must(t, os.Rename(top.there+"/a", top.there+"/moved"))
	save(t, within(inside, "f"), "text")
}
