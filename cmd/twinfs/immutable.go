package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/base/human"
)

func init() { register(groupFiles, immutableCommand) }

func immutableCommand(a *app) *cobra.Command {
	on := a.commandOnTree(&cobra.Command{
		Use: "on DIR", Short: "Freeze a tree of yours at its own path", Example: "  twinfs immutable on /grid/ada/envs/torch",
	}, true, func(ctx context.Context, c *client.Client, dir string) error {
		defer showWalk(c)()
		return c.Freeze(ctx, dir)
	})
	off := &cobra.Command{
		Use: "off DIR", Short: "Make a tree writable again; programs that are using it keep what it was",
		Example: "  twinfs immutable off /grid/ada/envs/torch\n  twinfs immutable off /grid/ada/data --keep 0",
	}
	keep := off.Flags().String("keep", "7d", "how long running programs can use the tree as it was, up to 30d; it also shortens that of earlier thaws")
	a.commandOnTree(off, true, func(ctx context.Context, c *client.Client, dir string) error {
		if !off.Flags().Changed("keep") {
			return c.Thaw(ctx, dir)
		}
		lasts, err := human.ParseDuration(*keep)
		if err != nil {
			return fmt.Errorf("--keep cannot be %q: %w", *keep, err)
		}
		return c.ThawKeeping(ctx, dir, lasts)
	})
	status := a.commandOnTree(&cobra.Command{
		Use: "status PATH", Short: "Say whether a path is in an immutable tree", Example: "  twinfs immutable status .",
	}, false, func(context.Context, *client.Client, string) error { return nil })
	cmd := registryFamily("immutable", "Freeze software or a data set, so that it reads at a local disk's speed",
		"  twinfs immutable on /grid/ada/envs/torch\n  twinfs immutable off /grid/ada/envs/torch", on, off, status)
	cmd.Long = `Freeze a tree at its own path. Every change inside is then refused, through every way in, and the
kernel keeps the tree's names, attributes and pages. All that is in it must be yours, unless you own its project.
On a mount, each of on and off is as if a copy had been renamed into the tree's place, so enter it again afterwards.
Paths are the grid's, or those on a mount, whose users need no credential.`
	return cmd
}

// commandOnTree completes a command that does something to a path, and then says whether that is immutable.
func (a *app) commandOnTree(cmd *cobra.Command, changes bool, do func(ctx context.Context, c *client.Client, name string) error) *cobra.Command {
	cmd.Args = argCount(1, 1)
	asJSON := cmd.Flags().Bool("json", false, "print the tree's state as JSON")
	complete := a.commandOnMount
	if changes {
		complete = a.changeOnMount
	}
	return complete(cmd, followsLink, func(ctx context.Context, c *client.Client, args []string) error {
		name := gridPath(args[0])
		var freezes []client.Freeze
		err := do(ctx, c, name)
		if err == nil {
			freezes, err = c.Freezes(ctx, name)
		}
		if failed, ok := errors.AsType[*fs.PathError](err); ok {
			return fmt.Errorf("%s: %w", a.shown(failed.Path), failed.Err)
		} else if err != nil {
			return err
		}
		state := a.immutabilityOf(name, freezes)
		if *asJSON {
			return writeJSON(cmd.OutOrStdout(), state)
		}
		_, err = fmt.Fprint(cmd.OutOrStdout(), state)
		return err
	})
}

type immutability struct {
	Path      string      `json:"path"`
	Immutable bool        `json:"immutable"`
	Top       string      `json:"top,omitempty"`
	Since     time.Time   `json:"since,omitzero"`
	KeptUntil []time.Time `json:"earlier_kept_until"`
}

func (a *app) immutabilityOf(name string, freezes []client.Freeze) immutability {
	state := immutability{Path: a.shown(name), KeptUntil: []time.Time{}}
	for _, f := range freezes {
		if !f.KeptUntil.IsZero() {
			state.KeptUntil = append(state.KeptUntil, f.KeptUntil.UTC())
			continue
		}
		if state.Immutable, state.Since, state.Top = true, f.Since.UTC(), ""; f.Path != "" { // the newest is the outermost
			state.Top = a.shown(f.Path)
		}
	}
	return state
}

func (s immutability) String() string {
	const layout = "2006-01-02 15:04 MST"
	var text strings.Builder
	switch name, since := human.Printable(s.Path), s.Since.Local().Format(layout); {
	case !s.Immutable:
		fmt.Fprintf(&text, "%s is not immutable\n", name)
	case s.Top == "" || s.Top == s.Path:
		fmt.Fprintf(&text, "%s is immutable, since %s\n", name, since)
	default:
		fmt.Fprintf(&text, "%s is immutable as part of %s, since %s\n", name, human.Printable(s.Top), since)
	}
	for _, until := range s.KeptUntil {
		fmt.Fprintf(&text, "an earlier state is kept for the programs that use it, until %s\n", until.Local().Format(layout))
	}
	return text.String()
}
