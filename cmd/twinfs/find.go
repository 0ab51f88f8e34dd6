package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/base/paths"
)

func init() { register(groupFiles, findCommand) }

func findCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "find PATH... [TEST...]",
		Short: "List the files below a path that pass some tests",
		Long: `List the files below a path that pass some tests, which are written as for find(1).
Symbolic links are not followed. In a number, +N is more than N, and -N less.
Paths are printed, and tested by -path, from the grid's root and without twinfs:.

    -name GLOB, -iname GLOB, -path GLOB   -type f|d|l|p|s|b|c
    -size N[c|k|M|G|T]                    -mtime DAYS, -mmin MINUTES
    -user NAME, -group NAME               -links N, -inum N
    -single-site                          a file that is not yet at both sites
    !, -not, -a, -o, ( )                  join tests
    -maxdepth N, -mindepth N              -print, -print0, -ls`,
		Example: "  twinfs find /results -name '*.h5' -size +1G\n  twinfs find /scratch -type f -mtime +30 -print0 | xargs -0 twinfs rm\n" +
			"  twinfs find /results -single-site",
	}
	var f finder
	cmd.Flags().BoolVar(&f.json, "json", false, "print each file as a line of JSON")
	cmd.Flags().SetInterspersed(false) // -name is not the flags -n, -a, -m and -e
	var starts []string
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		end := slices.IndexFunc(args, func(arg string) bool { return strings.HasPrefix(arg, "-") || arg == "!" || arg == "(" })
		if end < 0 {
			end = len(args)
		}
		starts = args[:end]
		if err := argCount(1, -1)(cmd, starts); err != nil {
			return err
		}
		if err := f.parse(args[end:], cmd.Flags()); err != nil {
			return fmt.Errorf("%w; see `%s --help`", err, cmd.CommandPath())
		}
		return nil
	}
	return a.fileCommand(cmd, func(ctx context.Context, c *client.Client, _ []string) error {
		if err := a.checkGridPaths(ctx, starts); err != nil {
			return err
		}
		f.printer = a.newPrinter(ctx, cmd, c, f.format)
		defer f.names.close()
		if err := f.checkOwners(); err != nil {
			return err
		}
		for _, written := range starts {
			name := gridPath(written)
			entry, err := c.Lookup(ctx, name)
			if err == nil {
				err = f.visit(ctx, name, entry, 0)
			}
			f.note(err)
		}
		return f.finish()
	})
}

// A finder is one run of find.
type finder struct {
	format
	*printer
	passes             fileTest
	minDepth, maxDepth int
	named              [][2]string // the kind and name of each owner that a test names
}

// checkOwners refuses a mistyped owner, which would otherwise just match nothing.
func (f *finder) checkOwners() error {
	for _, owner := range f.named {
		if _, found, err := f.names.named(owner[0], owner[1]); !found {
			return cmp.Or(err, fmt.Errorf("there is no %s %q; `twinfs %[1]s list` shows them", owner[0], owner[1]))
		}
	}
	return nil
}

// isSingleSite asks about the file, since a listing does not say where copies are.
func (f *finder) isSingleSite(path string, info *client.Info) bool {
	if info.Type() != 0 {
		return false
	}
	info, err := f.client.Lstat(f.cmd.Context(), path)
	f.note(err)
	return err == nil && len(info.Sites()) < 2
}

func (f *finder) visit(ctx context.Context, name string, entry *client.Entry, depth int) error {
	info := entry.Info()
	if depth >= f.minDepth && f.passes(name, info) {
		if err := f.print(ctx, name, name, info); err != nil {
			return err
		}
	}
	if !info.IsDir() || depth >= f.maxDepth {
		return nil
	}
	dir, err := entry.Dir(ctx)
	if err != nil {
		return err
	}
	for child, err := range dir.ReadDir(ctx, ".") {
		if err != nil {
			return err
		}
		f.note(f.visit(ctx, paths.Join(name, child.Name()), dir.Entry(child), depth+1))
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return nil
}
