package posix

import (
	"errors"
	"fmt"
	"math"
	"os"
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
		"a file takes the name":     fileTakesHotName,
		"a link takes the name":     linkTakesHotName,
		"it is closed here":         func(t *testing.T, top twins) { hotPathIsClosed(t, top, top.here) },
		"it is closed there":        func(t *testing.T, top twins) { hotPathIsClosed(t, top, top.there) },
		"two machines rename it":    hotNameIsRenamedTwice,
		"its public steps are free": func(t *testing.T, top twins) { depthIsFree(t, g, top) },
		"it is moved with us open":  hotDirectoryIsMoved,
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

// Each step in a closed tree is checked, as a stranger may have a descriptor anywhere inside.
func depthIsFree(t *testing.T, g *gridtest.Grid, top twins) {
	for mode, want := range map[uint32]float64{0o755: 1, 0o2770: 21} {
		path := ""
		for range 20 {
			path += fmt.Sprintf("/%o", mode)
			must(t, errors.Join(unix.Mkdir(top.there+path, 0), unix.Chmod(top.there+path, mode)))
		}
		gridtest.Eventually(t, "the directories to be lent", func() error {
			const paths = 500
			requests := func() float64 { return g.Metric(gridtest.North+"-mount", "twinfs_mount_calls_total") }
			before := requests()
			for range paths {
				wantError(t, unix.Stat(top.here+path+"/absent", new(unix.Stat_t)), unix.ENOENT)
			}
			return expect(min(math.Round((requests()-before)/paths), 21), want)
		})
	}
}
