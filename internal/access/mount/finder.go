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
	ctx, cancel := context.WithTimeout(context.Background(), killAfter)
	defer cancel()
	// The child says where it is in /proc, which may be another namespace's, and then waits for its input to end.
	child := exec.CommandContext(ctx, "/bin/sh", "-c", `exec 3<"$0" && cd -P /proc/self && pwd && read end`,
		filepath.Join(fs.dir, nodePrefix+strconv.FormatUint(n.id, 10)))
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

// findersNode returns the node that a look-up is for, if it is a finder's, with one more reference.
func (fs *fileSystem) findersNode(in *fuse.InHeader, name string) *node {
	number, ok := strings.CutPrefix(name, nodePrefix)
	if !ok || !fs.finders.has(in.Pid) {
		return nil
	}
	id, _ := strconv.ParseUint(number, 10, 64)
	return fs.nodes.retain(id)
}

// showToFinder gives attributes that the kernel ignores. To take another size, it would wait for the pages.
func (fs *fileSystem) showToFinder(n *node, out *fuse.Attr) {
	fs.voidReplies(n)
	fs.convertAttr(out, n.attr.Load())
}
