package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/base/human"
)

func init() { register(groupFiles, statCommand) }

func statCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "stat PATH...",
		Short:   "Show a file's generation, the sites that hold it, and its attributes",
		Example: "  twinfs stat /results/run1.h5\n  twinfs stat --json --site southmere /results/run1.h5",
		Args:    argCount(1, -1),
	}
	follow := cmd.Flags().BoolP("dereference", "L", false, "follow a symbolic link")
	asJSON := cmd.Flags().Bool("json", false, "print each file as a line of JSON")
	show := func(ctx context.Context, c *client.Client, names *ownerNames, name string) error {
		stat := c.Lstat
		if *follow {
			stat = c.Stat
		}
		info, err := stat(ctx, name)
		if err != nil {
			return err
		}
		d, err := describeFile(ctx, c, name, info)
		d.nameOwners(names, info)
		switch d.Path = a.shown(d.Path); {
		case err != nil:
		case *asJSON:
			err = writeJSON(cmd.OutOrStdout(), d)
		default:
			err = d.writeFields(cmd.OutOrStdout())
		}
		return err
	}
	return a.orOnMount(a.fileCommand(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		names := a.ownerNames(ctx)
		defer names.close()
		return a.eachPathOf(ctx, cmd, args, func(string) bool { return *follow }, false, func(_, name string) error { return show(ctx, c, names, name) })
	}), a.agentOfPaths)
}

func (d fileDescription) writeFields(w io.Writer) error {
	var text strings.Builder
	field := func(name string, value any) { fmt.Fprintf(&text, "%-11s %v\n", name, value) }
	field("path", human.Printable(d.Path))
	field("type", d.Type)
	if d.Target != "" {
		field("target", human.Printable(d.Target))
	}
	field("size", d.Size)
	field("mode", d.Mode)
	field("owner", fmt.Sprintf("%d:%d", d.UID, d.GID))
	if d.User+d.Group != "" {
		field("names", cmp.Or(d.User, "-")+":"+cmp.Or(d.Group, "-"))
	}
	field("modified", d.Modified.Format(time.RFC3339Nano))
	if d.Type == "file" {
		field("accessed", d.Accessed.Format(time.RFC3339Nano))
		field("generation", d.Generation)
		field("sites", strings.Join(d.Sites, ","))
	}
	field("stale", map[bool]string{false: "no", true: "possibly"}[d.Stale])
	_, err := io.WriteString(w, text.String())
	return err
}
