package mount

import (
	"bufio"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// Where a caller's files cannot be seen, a child opens the node for the mount, by a name that only such children
// can find. It is not a thread of the mount's for the same reason as in statCommand.

const (
	// nodePrefix and a node's id are that name, in the mount's root.
	nodePrefix = ".twinfs-node-"
	// findersHandle is what their opens get. No other has it, and nothing is read through it.
	findersHandle = 0
)

// findByChild returns an O_PATH descriptor of a node, or nil. It waits for no page.
func (fs *fileSystem) findByChild(n *node, killAfter time.Duration) *os.File {
	return fs.findAs(nodePrefix+strconv.FormatUint(n.id, 10), n, killAfter)
}

// A leavingName is one that the kernel is removing or replacing, with the root locked. So there is one at a time.
type leavingName struct {
	place
	node uint64
}

// findLeaving is findByChild for the node that has such a name. To look up a new name, the kernel would wait
// for the root. Those that lead to this one it has at hand, and only asks whether they are still right.
func (fs *fileSystem) findLeaving(dir *node, name string, n *node, killAfter time.Duration) *os.File {
	above, ok := fs.pathTo(dir)
	if !ok {
		return nil
	}
	leaving := &leavingName{place{dir.id, name}, n.id}
	fs.leaving.Store(leaving)
	defer fs.leaving.CompareAndSwap(leaving, nil)
	return fs.findAs(filepath.Join(above, name), n, killAfter)
}

// pathTo returns where the kernel has a directory, from the mount's root.
func (fs *fileSystem) pathTo(dir *node) (path string, ok bool) {
	fs.places.mu.Lock()
	defer fs.places.mu.Unlock()
	for ; dir != nil && dir.place.name != "" && len(path) < unix.PathMax; dir = fs.nodes.get(dir.place.dir) {
		path = dir.place.name + "/" + path
	}
	return path, dir != nil && dir.id == wire.RootIno
}

func (fs *fileSystem) findAs(path string, n *node, killAfter time.Duration) *os.File {
	ctx, cancel := context.WithTimeout(context.Background(), killAfter)
	defer cancel()
	// The child says where it is in /proc, which may be another namespace's, and then waits for its input to end.
	child := exec.CommandContext(ctx, "/bin/sh", "-c", `exec 3<"$0" && cd -P /proc/self && pwd && read end`, filepath.Join(fs.dir, path))
	child.Dir, child.Env = "/", []string{}
	input, err := child.StdinPipe()
	if err != nil {
		return nil
	}
	defer input.Close()
	output, err := child.StdoutPipe()
	if err != nil || fs.finders.start(child) != nil {
		return nil
	}
	defer func() { go fs.finders.wait(child) }() // not among those that the mount waits for, as this call may outlast its request
	proc, err := bufio.NewReader(output).ReadString('\n')
	if err != nil {
		return nil
	}
	return fs.reopen(strings.TrimSpace(proc)+"/fd/3", n)
}

// findersNode returns the node that a finder's look-up is for, with one more reference, or nil.
func (fs *fileSystem) findersNode(in *fuse.InHeader, name string) *node {
	at := place{in.NodeId, name}
	if l := fs.leaving.Load(); l != nil && l.place == at {
		return fs.nodes.retain(l.node)
	}
	if number, ok := strings.CutPrefix(name, nodePrefix); ok && in.NodeId == wire.RootIno {
		id, _ := strconv.ParseUint(number, 10, 64)
		return fs.nodes.retain(id)
	}
	fs.places.mu.Lock()
	defer fs.places.mu.Unlock()
	if dir := fs.places.nodes[at]; dir != nil {
		return fs.nodes.retain(dir.id)
	}
	return nil
}

// showToFinder gives attributes that the kernel ignores. To take another size, it would wait for the pages.
func (fs *fileSystem) showToFinder(n *node, out *fuse.Attr) {
	fs.voidReplies(n)
	fs.convertAttr(out, n.attr.Load())
}
