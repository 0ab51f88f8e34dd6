package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/access/mount"
	"github.com/twinfs/twinfs/internal/client/agent"
)

func init() { register(groupNodes, unmountCommand) }

// forcedPatience is what --force leaves of mount.LastChangesTime. It is enough unless something has failed.
const forcedPatience = 2 * time.Second

type unmountFlags struct{ force, lazy bool }

func unmountCommand(*app) *cobra.Command {
	var f unmountFlags
	cmd := &cobra.Command{
		Use:     "unmount DIR",
		Aliases: []string{"umount"},
		Short:   "Make a mount's changes safe, and unmount it",
		Long: `Unmount DIR once all that it has written behind is safe. If that cannot be done
just now, fail, and leave it mounted to go on trying. If changes have been lost,
or the mount has died, unmount it and fail.

umount(8) does the same, where this program is installed as umount.fuse.twinfs.`,
		Example: "  twinfs unmount ~/grid",
		Args:    argCount(1, 1),
		RunE:    func(cmd *cobra.Command, args []string) error { return unmount(cmd.Context(), args[0], f) },
	}
	// These two free a mount point at once; that gain was not measured. They are off because changes that are not yet safe
	// may be lost. Turn them on when the grid will not be back in time. See journal/121-unmounting.md.
	cmd.Flags().BoolVarP(&f.lazy, "lazy", "l", false, "unmount even if it is in use, or its changes are not safe")
	cmd.Flags().BoolVarP(&f.force, "force", "f", false, "unmount even if its changes are not safe, and fail the calls in progress")
	return cmd
}

// unmountHelper is the whole program when umount(8) runs it as umount.fuse.twinfs.
func unmountHelper(name string) *cobra.Command {
	cmd := unmountCommand(nil)
	cmd.Use, cmd.Example, cmd.Aliases = name+" DIR", "  umount /grid", nil
	cmd.SilenceUsage, cmd.SilenceErrors = true, true
	flags := cmd.Flags()
	flags.StringP("type", "t", "", "ignored")
	flags.BoolP("no-mtab", "n", false, "ignored")
	flags.BoolP("read-only", "r", false, "ignored")
	flags.BoolP("verbose", "v", false, "ignored")
	return cmd
}

// unmount is a barrier, which umount(2) is not: the kernel neither tells a FUSE server
// beforehand nor waits for it. See journal/121-unmounting.md.
func unmount(ctx context.Context, dir string, f unmountFlags) error {
	m, found := agent.MountedOn(dir)
	if !found {
		return fmt.Errorf("%s is not a twinfs mount; `findmnt -t fuse.twinfs` lists them", dir)
	}
	if !m.WritesBehind() {
		return mount.Unmount(m.Dir, f.force, f.lazy)
	}
	patience := mount.LastChangesTime
	if f.force {
		patience = forcedPatience
	}
	resume, err := agent.Drain(ctx, m, patience)
	defer resume()
	switch {
	case err == nil, errors.Is(err, agent.ErrLost):
	case f.force || f.lazy:
		f.lazy = true // this process's own question may be stuck in the mount
	default:
		return fmt.Errorf("%s is still mounted: %w; see `twinfs status` and try again, or give up those changes with -f", m.Dir, err)
	}
	if failure := mount.Unmount(m.Dir, f.force, f.lazy); failure != nil || err == nil {
		return errors.Join(failure, err)
	}
	return fmt.Errorf("%s is unmounted, but %w; check the last changes that were made there", m.Dir, err)
}
