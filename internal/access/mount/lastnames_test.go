package mount

import (
	"path"
	"strings"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
)

// A walker makes one thread's requests as the kernel would, on a mount where others are always queueing.
type walker struct {
	*fakeMachine
	mount *fileSystem
}

const walkerPID = 1

// startWalker makes some paths through another mount. Those that end in a slash are directories.
func startWalker(t *testing.T, paths ...string) walker {
	g := startServers(t)
	m, maker := startMount(t, g), walker{fakeMachine: startMount(t, g)}
	for _, p := range paths {
		above, name := path.Split(strings.TrimSuffix(p, "/"))
		in := from(walkerPID, maker.follow(above))
		if strings.HasSuffix(p, "/") {
			check(maker.fs.Mkdir(nil, &fuse.MkdirIn{InHeader: in, Mode: 0o755}, name, new(fuse.EntryOut)))
		} else {
			check(maker.fs.Symlink(nil, &in, "nowhere", name, new(fuse.EntryOut)))
		}
	}
	w := walker{m, m.fs.(*handlers).fs}
	w.with(func() { w.state = "State:\tS (sleeping)\n" })
	for _, p := range paths {
		if strings.HasSuffix(p, "/") {
			all := &w.mount.lastNames.lockers
			dir := w.follow(p)
			all[dir%uint64(len(all))] = lockers{lock: dir, last: walkerPID, otherAt: time.Now().Add(time.Hour)}
		}
	}
	return w
}

func (w walker) enter(number int, paths ...string) {
	w.with(func() {
		w.call, w.memory = caller.Call{Number: number}, make([]byte, 4<<12)
		for i, p := range paths {
			w.call.Args[2*i], w.call.Args[2*i+1] = 1<<32+unix.AT_FDCWD, uint64(i+1)<<12
			copy(w.memory[(i+1)<<12:], p)
		}
	})
}

func (w walker) lookUp(dir uint64, name string) (node uint64) {
	var out fuse.EntryOut
	w.fs.Lookup(nil, new(from(walkerPID, dir)), name, &out)
	return out.NodeId
}

// follow returns the node of a directory.
func (w walker) follow(dirs string) uint64 {
	way := []uint64{fuse.FUSE_ROOT_ID}
	for name := range strings.FieldsFuncSeq(dirs, func(r rune) bool { return r == '/' }) {
		if name == ".." {
			way = way[:len(way)-1]
		} else {
			way = append(way, w.lookUp(way[len(way)-1], name))
		}
	}
	return way[len(way)-1]
}

func TestX4720AnEarlyAnswerIsOnlyForItsOwnDirectory(t *testing.T) {
	t.Parallel()
	w := startWalker(t, "data/", "data/old/", "data/old/data/", "data/x")
	w.enter(unix.SYS_RENAMEAT2, "data/x", "data/old/data/x")
	source, target := w.follow("data"), w.follow("data/old/data")
	if w.lookUp(source, "x") == 0 || w.lookUp(target, "x") != 0 {
		t.Error("a name was answered for from another directory of the same name")
	}
}
