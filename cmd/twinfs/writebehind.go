package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func init() { register(groupFiles, writeBehindCommand) }

// writeBehindCommand lets a user choose write-behind for a tree. At a centre that halves the time of cp -a, and spares rm -rf
// nearly all of its. It is off because a mount that dies can then lose that user's changes since their last close or fsync.
// Turn it on for trees that can be unpacked or built again. See journal/223-write-behind-for-one-tree.md.
func writeBehindCommand(a *app) *cobra.Command {
	set := func(value, short string) *cobra.Command {
		cmd := &cobra.Command{Use: value + " DIR", Short: short, Example: "  twinfs write-behind " + value + " /grid/ada/build", Args: argCount(1, 1)}
		return a.commandOnMount(cmd, followsLink, func(ctx context.Context, c *client.Client, args []string) error {
			err := c.SetXattr(ctx, gridPath(args[0]), wire.WriteBehindXattr, []byte(value))
			if failed, ok := errors.AsType[*fs.PathError](err); ok {
				return fmt.Errorf("%s: %w", a.shown(failed.Path), failed.Err)
			}
			a.warnIfAllIsWrittenBehind(cmd, value)
			return err
		})
	}
	cmd := registryFamily("write-behind", "Have your own changes in a tree answered at once",
		"  twinfs write-behind on /grid/ada/build\n  twinfs write-behind status .",
		set("on", "Write your changes behind, in a directory of yours and all below it"),
		set("off", "Make your changes strict, in a directory of yours and all below it"), writeBehindStatusCommand(a))
	cmd.Long = `Have mkdir, rename, unlink, chmod and the like return at once in a tree of yours, on any
mount. Your next close or fsync makes them safe. If a mount dies or is cut off before
that, your last changes there can be lost. Other users' calls stay as they were.

The nearest directory of yours that has been turned on or off decides.
Paths are the grid's, or those on a mount, whose users need no credential.`
	return cmd
}

func writeBehindStatusCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{Use: "status PATH", Short: "Say whether you have turned write-behind on for a path", Example: "  twinfs write-behind status .", Args: argCount(1, 1)}
	asJSON := cmd.Flags().Bool("json", false, "print the answer as JSON")
	return a.commandOnMount(cmd, followsLink, func(ctx context.Context, c *client.Client, args []string) error {
		name := gridPath(args[0])
		value, err := c.GetXattr(ctx, name, wire.WriteBehindXattr)
		if err != nil {
			return err
		}
		a.warnIfAllIsWrittenBehind(cmd, string(value))
		if *asJSON {
			return writeJSON(cmd.OutOrStdout(), map[string]any{"path": a.shown(name), "write_behind": string(value) == "on"})
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "write-behind is %s for you in %s\n", value, human.Printable(a.shown(name)))
		return err
	})
}

func (a *app) warnIfAllIsWrittenBehind(cmd *cobra.Command, chosen string) {
	if chosen == "off" && a.shownOn != nil && !a.shownOn.Mount.Strict {
		cmd.PrintErrf("%s: warning: %s was mounted with --write-behind, which holds whatever you choose\n", cmd.CommandPath(), a.shownOn.Mount.Dir)
	}
}
