package mount

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// findRoot looks up the directory that is to be mounted, as the user who mounts it. As with a
// bind mount, its users then need no right to the directories above it. It returns nil for
// the grid's own root, which can be mounted while no server answers. At a site that is cut off, it also returns a stale path.
func findRoot(ctx context.Context, o Options) (*wire.Attr, *stalePath, error) {
	lookup := &wire.Lookup{Dir: &wire.Ref{Ino: wire.RootIno}}
	for name := range strings.FieldsFuncSeq(o.Root, func(r rune) bool { return r == '/' }) {
		lookup.Names = append(lookup.Names, []byte(name))
	}
	if len(lookup.Names) == 0 {
		return nil, nil, nil
	}
	find := &wire.Request{Caller: mounter(o), Op: &wire.Request_Lookup{Lookup: lookup}}
	reply, err := o.Router.DoBeforeChange(ctx, find)
	if errors.Is(err, wire.ReadOnly) { // the last resort, since the mount is of no use if the directory proves to have been replaced
		reply, err = o.Router.Do(ctx, find)
	}
	if errors.Is(err, wire.StaleRefused) && o.AskUnrefused != nil { // no program is shown this answer
		reply, err = o.AskUnrefused(ctx, find)
	}
	switch {
	case err != nil:
		return nil, nil, fmt.Errorf("cannot mount the grid's %s: %w; check --subdir", o.Root, err)
	case reply.Attr.GetMode()&unix.S_IFMT != unix.S_IFDIR:
		return nil, nil, fmt.Errorf("the grid's %s is not a directory, or leads through a symbolic link; check --subdir", o.Root)
	case reply.Attr.Snapshot != 0:
		return nil, nil, fmt.Errorf("the grid's %s is in a snapshot; mount its project, and use `mount --bind`", o.Root)
	case reply.Stale:
		return reply.Attr, &stalePath{caller: find.Caller, dir: lookup.Dir, name: strings.Trim(o.Root, "/"), ino: reply.Attr.Ino, length: 1}, nil
	}
	return reply.Attr, nil, nil
}

func mounter(o Options) *wire.Caller {
	var groups []uint32
	gids, _ := os.Getgroups() // without them the user merely has fewer rights
	for _, gid := range gids {
		groups = append(groups, uint32(gid))
	}
	return o.IDs.Caller(uint32(os.Geteuid()), uint32(os.Getegid()), groups)
}

// restrictions returns the options that the kernel enforces by itself.
func restrictions(o Options) (options []string) {
	if o.ReadOnly {
		options = append(options, "ro")
	}
	// This one only tells whoever reads the table of mounts, as an unmount does, that nothing is written behind unasked.
	if o.ReadOnly || !o.Router.Leases().WritesBehind() {
		options = append(options, "dirsync")
	}
	if o.NoExec {
		options = append(options, "noexec")
	}
	return options
}
