package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/access/rights"
	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/meta/namespace/acl"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func init() { register(groupFiles, shareCommand) }

const groupPrefix = "group:"

// A sharer is one run of share.
type sharer struct {
	*app
	with, remove                 string
	write, list, recursive, json bool

	cmd   *cobra.Command
	files *client.Client
	names *ownerNames
	tally *rights.Tally
}

func shareCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "share DIR",
		Short: "Let a user or a group of the grid read or write a tree of yours",
		Long: `Let a user or a group of the grid read or write a tree of yours, from any centre.
NAME is the grid's name for a user, or group:NAME. The share covers the files that are
there, and those that are made later. Nobody else gains a right by it. It says which
directories above still block the way, and does not open them.

It sets plain ACLs. So a file that is moved in, or made with a mode such as 0600, is not
shared until you run the command again. Do that too if it was interrupted, or to give
or take --write. --remove leaves the rights that NAME had before, or has by another share.`,
		Example: "  twinfs share /grid/ada/results --with bob\n  twinfs share /grid/ada/paper --with group:physics --write\n" +
			"  twinfs share /grid/ada --list -R\n  twinfs share /grid/ada/results --remove bob",
		Args: argCount(1, 1),
	}
	s, flags := &sharer{app: a, cmd: cmd}, cmd.Flags()
	flags.Var((*oneName)(&s.with), "with", "share it with this `NAME`")
	flags.BoolVar(&s.write, "write", false, "let NAME make, change and remove files too")
	flags.Var((*oneName)(&s.remove), "remove", "end the share with this `NAME`")
	flags.BoolVar(&s.list, "list", false, "show the shares that cover DIR")
	recursiveFlag(cmd, &s.recursive, "with --list, show those below DIR too")
	flags.BoolVar(&s.json, "json", false, "print the outcome, or each share, as a line of JSON")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		switch asked := slices.DeleteFunc([]bool{s.with != "", s.remove != "", s.list}, func(is bool) bool { return !is }); {
		case len(asked) != 1:
			return errors.New("what is to be done? Give one of --with NAME, --list and --remove NAME")
		case s.write && s.with == "":
			return errors.New("--write goes only with --with")
		}
		return nil
	}
	return a.orOnMount(a.fileCommand(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		s.files, s.names, s.tally = c, a.ownerNames(ctx), a.newTally(cmd)
		defer s.names.close()
		err := a.eachPathOf(ctx, cmd, args, followsLink, !s.list || s.recursive, func(_, name string) error {
			dir, err := c.Find(ctx, name, true)
			if err == nil && s.list {
				err = s.show(ctx, dir)
			} else if err == nil {
				err = s.change(ctx, dir)
			}
			return a.withShownPath(err)
		})
		return unlessSomeFailed(err, s.tally)
	}), a.agentOfPaths)
}

// oneName is a flag that refuses a second name. Were the last to count, a user would think that the others had been let in, or shut out.
type oneName string

func (n *oneName) String() string { return string(*n) }
func (n *oneName) Type() string   { return "string" }

func (n *oneName) Set(name string) error {
	if *n != "" || strings.Contains(name, ",") {
		return errors.New("give one name, and run the command again for each of the others")
	}
	*n = oneName(name)
	return nil
}

// party returns whom a name means, and the groups by which they may pass a directory.
func (s *sharer) party(ctx context.Context, written string) (who acl.Entry, groups []uint32, err error) {
	name, isGroup := strings.CutPrefix(written, groupPrefix)
	query := &wire.AccountQuery{Table: wire.AccountQuery_USERS, Names: []string{name}}
	if who.Tag = acl.User; isGroup {
		who.Tag, query.Table = acl.Group, wire.AccountQuery_GROUPS
	}
	servers, err := s.names.connect()
	if err != nil {
		return who, nil, err
	}
	found, err := readTable(ctx, servers, query)
	number, notNumber := strconv.ParseUint(name, 10, 32)
	switch {
	case err != nil:
	case len(found.Users) > 0:
		who.ID, groups = found.Users[0].Uid, append(found.Users[0].Groups, found.Users[0].Gid)
	case len(found.Groups) > 0:
		who.ID, groups = found.Groups[0].Gid, []uint32{found.Groups[0].Gid}
	case notNumber == nil && s.remove != "": // which is how --list shows an account that has gone
		who.ID = uint32(number)
	default:
		err = fmt.Errorf("the grid has no %s %q; `twinfs whoami` tells your colleague their name, and a group is written group:NAME", kindOf(who.Tag), name)
	}
	return who, groups, err
}

func (s *sharer) change(ctx context.Context, dir *client.Entry) error {
	name, shown := cmp.Or(s.with, s.remove), human.Printable(s.shown(dir.Path()))
	who, groups, err := s.party(ctx, name)
	if err != nil {
		return err
	}
	work := &rights.Sharing{Client: s.files, Dir: dir, With: who, Umask: currentUmask(), Tally: s.tally}
	hide := showProgress(func() (done, of int64) {
		if done = s.tally.Done(); done == 0 {
			return work.Surveyed.Load(), 0
		}
		return done, work.Surveyed.Load()
	})
	var blockers []*client.Entry
	if s.remove != "" {
		err = work.Remove(ctx)
	} else if err = work.Give(ctx, s.write); err == nil {
		blockers, err = rights.Blockers(ctx, s.files, dir, who, groups)
	}
	hide()
	switch {
	case errors.Is(err, rights.ErrNotShared) && work.Above != "":
		return fmt.Errorf("%s is shared with %s only as part of %s; remove that share, or close this part with chmod", shown, name, human.Printable(s.shown(work.Above)))
	case errors.Is(err, rights.ErrNotShared):
		return fmt.Errorf("%s is not shared with %s; see --list, or use `twinfs setfacl -R -x` for entries that were made in another way", shown, name)
	case err != nil && !hasPath(err):
		return fmt.Errorf("%s: %w", shown, err)
	case err != nil:
		return err
	}
	return s.report(work, name, blockers)
}

func (s *sharer) report(work *rights.Sharing, name string, blockers []*client.Entry) error {
	dir, blocked := s.shown(work.Dir.Path()), []string{}
	for _, b := range blockers {
		blocked = append(blocked, s.shown(b.Path()))
	}
	if s.json {
		outcome := totalsOf(s.tally)
		outcome["path"], outcome["with"], outcome["theirs"] = dir, name, work.Theirs.Load()
		if s.remove == "" {
			outcome["write"], outcome["blocked_by"] = s.write, blocked
		} else {
			outcome["still_shared_by"] = s.shown(work.Above)
		}
		return writeJSON(s.cmd.OutOrStdout(), outcome)
	}
	var text strings.Builder
	dir, changed := human.Printable(dir), human.Count(s.tally.Changed.Load(), "file")
	switch {
	case s.tally.Failed.Load() > 0:
	case s.remove != "":
		fmt.Fprintf(&text, "%s is no longer shared with %s (%s changed)\n", dir, name, changed)
	default:
		fmt.Fprintf(&text, "%s is shared with %s, to %s (%s changed)\n", dir, name, accessWords(s.write), changed)
	}
	if theirs := work.Theirs.Load(); theirs > 0 && s.remove != "" {
		fmt.Fprintf(&text, "%s owns %s in it, which only the owner can close\n", name, human.Count(theirs, "file"))
	}
	if work.Above != "" {
		fmt.Fprintf(&text, "%s is still shared with %s, and covers it\n", human.Printable(s.shown(work.Above)), name)
	}
	entry := "u:" + name
	if group, isGroup := strings.CutPrefix(name, groupPrefix); isGroup {
		entry = "g:" + group
	}
	for _, b := range blocked {
		fmt.Fprintf(&text, "%s cannot yet pass through %s. Its owner can allow that, and so let them reach whatever is open to them there:\n    twinfs setfacl -m %s:x %[2]s\n",
			name, human.Printable(b), entry)
	}
	_, err := fmt.Fprint(s.cmd.OutOrStdout(), text.String())
	return err
}

func accessWords(write bool) string {
	if write {
		return "read and write"
	}
	return "read"
}

func (s *sharer) show(ctx context.Context, dir *client.Entry) error {
	hide := showProgress(func() (int64, int64) { return s.tally.Done(), 0 })
	shares, err := rights.List(ctx, s.files, dir, s.recursive, s.tally)
	if hide(); err != nil {
		return err
	}
	slices.SortFunc(shares, func(a, b rights.Listed) int { return cmp.Or(cmp.Compare(a.Dir, b.Dir), acl.Compare(a.With, b.With)) })
	table := tabwriter.NewWriter(s.cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
	if len(shares) == 0 && !s.json {
		fmt.Fprintf(table, "%s has no shares\n", human.Printable(s.shown(dir.Path())))
	} else if !s.json {
		fmt.Fprintln(table, "WITH\tMAY\tSTATE\tDIRECTORY")
	}
	for _, share := range shares {
		name := cmp.Or(s.names.name(kindOf(share.With.Tag), share.With.ID), fmt.Sprint(share.With.ID))
		if share.With.Tag == acl.Group {
			name = groupPrefix + name
		}
		if !s.json {
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", name, accessWords(share.Write), share.State, human.Printable(s.shown(share.Dir)))
		} else if err := writeJSON(s.cmd.OutOrStdout(), map[string]any{"path": s.shown(share.Dir), "with": name, "write": share.Write, "state": share.State.String()}); err != nil {
			return err
		}
	}
	return table.Flush()
}
