package main

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"iter"
	"math"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/base/parallel"
	"github.com/twinfs/twinfs/internal/base/paths"
	"github.com/twinfs/twinfs/internal/client/agent"
)

func init() { register(groupFiles, lsCommand) }

func lsCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "ls [PATH...]",
		Short:   "List directories on the grid",
		Long:    "List directories on the grid. In order of name, entries are shown as they arrive.\nOwners are shown by the grid's names, on a mount's paths too.",
		Example: "  twinfs ls -lh /results\n  twinfs ls -aR /results\n  twinfs ls --json /results | jq -r .name",
	}
	var l lister
	flags := cmd.Flags()
	flags.Bool("help", false, "help for ls") // which frees -h
	flags.BoolVarP(&l.long, "long", "l", false, "show mode, links, owner, group, size and time")
	flags.BoolVarP(&l.humanSizes, "human-readable", "h", false, "show sizes such as 1.5M")
	flags.BoolVarP(&l.numeric, "numeric-uid-gid", "n", false, "as -l, with numbers for owners")
	flags.BoolVarP(&l.all, "all", "a", false, "show names that begin with a dot")
	flags.BoolVarP(&l.all, "almost-all", "A", false, "the same, since . and .. are never shown")
	flags.BoolVarP(&l.recursive, "recursive", "R", false, "list the directories below too")
	flags.BoolVarP(&l.itself, "directory", "d", false, "show a directory itself, and not what is in it")
	flags.BoolVarP(&l.byTime, "newest-first", "t", false, "sort by time")
	flags.BoolVarP(&l.bySize, "largest-first", "S", false, "sort by size")
	flags.BoolVarP(&l.reverse, "reverse", "r", false, "reverse the order")
	flags.BoolP("one-per-line", "1", false, "as always")
	flags.BoolVar(&l.json, "json", false, "print every entry as a line of JSON")
	return a.orOnMount(a.fileCommand(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		if len(args) == 0 && agent.From(ctx) != nil {
			args = []string{"."}
		} else if len(args) == 0 {
			args = []string{"/"}
		}
		args, refusals, err := a.gridPaths(ctx, args, func(local string) bool { return !l.itself && followsLinkToDir(local) }, l.recursive)
		if err != nil {
			return err
		}
		l.printer = a.newPrinter(ctx, cmd, c, l.format)
		defer l.names.close()
		l.headings = (len(args) > 1 || l.recursive) && !l.json
		for i, found := range parallel.Ordered(len(args), pathsAtOnce, func(i int) listable {
			if refusals[i] != nil {
				return listable{}
			}
			return l.find(ctx, gridPath(args[i]))
		}) {
			if l.note(refusals[i]); refusals[i] == nil {
				l.note(a.withShownPath(l.list(ctx, gridPath(args[i]), found)))
			}
		}
		return l.finish()
	}), a.agentOfPaths)
}

// A lister is one run of ls.
type lister struct {
	format
	*printer
	all, recursive, itself  bool
	byTime, bySize, reverse bool
	headings                bool
}

// A listable is a directory whose entries are to be shown, or else a file that is shown by itself.
type listable struct {
	dir  *client.Dir
	info *client.Info
	err  error
}

func (l *lister) find(ctx context.Context, name string) (found listable) {
	if !l.itself {
		if found.dir, found.err = openDir(ctx, l.client, name); !errors.Is(found.err, syscall.ENOTDIR) && !errors.Is(found.err, fs.ErrNotExist) {
			return found
		}
	}
	found.info, found.err = l.client.Lstat(ctx, name)
	return found
}

func (l *lister) list(ctx context.Context, name string, found listable) error {
	switch {
	case found.err != nil:
		return found.err
	case found.dir == nil:
		return l.print(ctx, name, l.shown(name), found.info)
	case !l.recursive || !l.byName():
		return l.listDir(ctx, found.dir, name)
	}
	dir, stop := found.dir.ListingAhead(ctx, math.MaxInt)
	defer stop()
	return l.listDir(ctx, dir, name)
}

func (l *lister) listDir(ctx context.Context, dir *client.Dir, name string) error {
	if l.headings {
		l.heading(l.shown(name))
	}
	var below []*client.Info
	for info, err := range l.sorted(dir.ReadDir(ctx, ".")) {
		if err != nil {
			return err
		}
		if strings.HasPrefix(info.Name(), ".") && !l.all && !l.json {
			continue
		}
		if err := l.print(ctx, paths.Join(name, info.Name()), info.Name(), info); err != nil {
			return err
		}
		if l.recursive && info.IsDir() {
			below = append(below, info)
		}
	}
	for _, info := range below {
		sub, err := dir.Entry(info).Dir(ctx)
		if err == nil {
			err = l.listDir(ctx, sub, paths.Join(name, info.Name()))
		}
		l.note(err)
		if ctx.Err() != nil {
			break
		}
	}
	return nil
}

func (l *lister) byName() bool { return !l.byTime && !l.bySize && !l.reverse }

// sorted puts entries, which come in order of name, in the order that was asked for.
func (l *lister) sorted(entries iter.Seq2[*client.Info, error]) iter.Seq2[*client.Info, error] {
	if l.byName() {
		return entries
	}
	return func(yield func(*client.Info, error) bool) {
		var all []*client.Info
		for info, err := range entries {
			if err != nil {
				yield(nil, err)
				return
			}
			all = append(all, info)
		}
		if l.bySize {
			slices.SortStableFunc(all, func(a, b *client.Info) int { return cmp.Compare(b.Size(), a.Size()) })
		} else if l.byTime {
			slices.SortStableFunc(all, func(a, b *client.Info) int { return b.ModTime().Compare(a.ModTime()) })
		}
		if l.reverse {
			slices.Reverse(all)
		}
		for _, info := range all {
			if !yield(info, nil) {
				return
			}
		}
	}
}
