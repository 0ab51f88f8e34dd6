package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/base/human"
)

func init() { register(groupFiles, lsCommand) }

func lsCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "ls [PATH...]",
		Short:   "List directories on the grid",
		Long:    "List directories on the grid, in order of name, as the entries arrive.",
		Example: "  twinfs ls -l /results\n  twinfs ls --json /results | jq -r .name",
	}
	long := cmd.Flags().BoolP("long", "l", false, "show mode, owner, group, size and time")
	asJSON := cmd.Flags().Bool("json", false, "print each entry as a line of JSON")
	return a.fileCommand(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		if len(args) == 0 {
			args = []string{"/"}
		}
		out := bufio.NewWriter(cmd.OutOrStdout())
		show := func(name string, info *client.Info) error {
			if !*asJSON && !*long {
				_, err := fmt.Fprintln(out, human.Printable(info.Name()))
				return err
			}
			d, err := describeFile(ctx, c, name, info)
			switch {
			case err != nil:
				return err
			case *asJSON:
				return writeJSON(out, d)
			}
			return d.writeLine(out)
		}
		for _, arg := range args {
			if len(args) > 1 && !*asJSON {
				fmt.Fprintf(out, "%s:\n", arg)
			}
			if err := list(ctx, c, gridPath(arg), show); err != nil {
				return cmp.Or(out.Flush(), err)
			}
		}
		return out.Flush()
	})
}

// list shows a directory's entries, or anything else by itself.
func list(ctx context.Context, c *client.Client, name string, show func(string, *client.Info) error) error {
	if _, err := c.OpenDir(ctx, name); errors.Is(err, syscall.ENOTDIR) || errors.Is(err, fs.ErrNotExist) {
		info, err := c.Lstat(ctx, name)
		if err != nil {
			return err
		}
		return show(name, info)
	} else if err != nil {
		return err
	}
	for info, err := range c.ReadDir(ctx, name) {
		if err == nil {
			err = show(path.Join(name, info.Name()), info)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// fileDescription is what ls and stat print.
type fileDescription struct {
	Path       string    `json:"path"`
	Name       string    `json:"name"`
	Type       string    `json:"type"`
	Target     string    `json:"target,omitempty"`
	Size       int64     `json:"size"`
	Mode       string    `json:"mode"`
	UID        int       `json:"uid"`
	GID        int       `json:"gid"`
	Links      int       `json:"links"`
	Inode      uint64    `json:"inode"`
	Modified   time.Time `json:"modified"`
	Generation uint64    `json:"generation"`
	Sites      []string  `json:"sites,omitempty"`
	Stale      bool      `json:"stale"`
}

func describeFile(ctx context.Context, c *client.Client, name string, info *client.Info) (d fileDescription, err error) {
	d = fileDescription{
		Path: name, Name: info.Name(), Type: "special", Size: info.Size(), Mode: info.Mode().String(),
		UID: info.UID(), GID: info.GID(), Links: info.Links(), Inode: info.Inode(), Modified: info.ModTime(),
		Generation: info.Generation(), Sites: info.Sites(), Stale: info.Stale(),
	}
	switch info.Type() {
	case 0:
		d.Type = "file"
	case fs.ModeDir:
		d.Type = "directory"
	case fs.ModeSymlink:
		d.Type = "symlink"
		d.Target, err = c.Readlink(ctx, name)
	}
	return d, err
}

func (d fileDescription) writeLine(w io.Writer) error {
	name := human.Printable(d.Name)
	if d.Target != "" {
		name += " -> " + human.Printable(d.Target)
	}
	_, err := fmt.Fprintf(w, "%-11s %5d %5d %12d %s %s\n", d.Mode, d.UID, d.GID, d.Size, d.Modified.Format("2006-01-02 15:04"), name)
	return err
}
