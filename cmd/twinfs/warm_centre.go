package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"strings"
	"sync/atomic"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/client/agent"
)

// A pinner is one run of warm that concerns the centre's relays.
type pinner struct {
	*app
	centre, list, release, json bool
	keep                        string

	cmd   *cobra.Command
	files *client.Client
}

func (p *pinner) isAsked() bool { return p.centre || p.list || p.release }

func (p *pinner) checkArgs(cmd *cobra.Command, args []string) error {
	switch {
	case p.list && p.release:
		return errors.New("give only one of --list and --release")
	case cmd.Flags().Changed("keep") && (!p.centre || p.list || p.release):
		return errors.New("--keep is for making a pin; give it with --centre")
	case p.list:
		return argCount(0, 1)(cmd, args)
	}
	return argCount(1, -1)(cmd, args)
}

// run always goes through a mount, since the relays serve the centre's credential and not a user's.
func (p *pinner) run(cmd *cobra.Command, args []string) error {
	through, err := p.agentAt(cmd.Context(), args)
	if err == nil && through == nil && p.list {
		through, err = p.findAgent(cmd.Context())
	}
	if through == nil {
		return cmp.Or(err, errors.New("pins are made through a centre's mount; name a path on one, or change to a directory there"))
	}
	defer through.Close()
	ctx := agent.With(cmd.Context(), through)
	p.cmd, p.shownOn = cmd, through
	if p.files, err = p.client(ctx, false); err != nil {
		return err
	}
	defer p.files.Close()
	if p.list {
		err = p.show(ctx)
	} else if err = through.CheckTop(ctx); err == nil {
		err = p.eachPathOf(ctx, cmd, args, followsLink, !p.release, func(_, name string) error {
			if p.release {
				return p.end(ctx, path.Clean(name))
			}
			return p.withShownPath(p.make(ctx, name))
		})
	}
	if err != nil {
		return advise(ctx, err)
	}
	return nil
}

func (p *pinner) make(ctx context.Context, name string) error {
	keep, err := parseAge("keep", p.keep)
	if err != nil {
		return err
	}
	top, err := p.files.Find(ctx, name, true)
	if err != nil {
		return err
	}
	var bytes atomic.Int64
	tally := p.newTally(p.cmd)
	hide := showText(func() string { return human.Bytes(bytes.Load()) + " in " + progressText(tally.Done(), 0) })
	pins, err := top.Pin(ctx, keep, func(e *client.Entry, err error) {
		if err != nil {
			tally.Fail(e, err)
			return
		}
		tally.Changed.Add(1)
		bytes.Add(e.Info().Stored())
	})
	if hide(); err != nil {
		return err
	}
	p.warnOfAbsent(pins, "so its share is on the others, and will be fetched again when it returns")
	files, until, shown := tally.Changed.Load(), pins.List[0].Until, p.shown(top.Path())
	if p.json {
		err = writeJSON(p.cmd.OutOrStdout(), map[string]any{"path": shown, "files": files, "bytes": bytes.Load(), "unreadable": tally.Failed.Load(), "until": until})
	} else {
		_, err = fmt.Fprintf(p.cmd.OutOrStdout(), "pinned %s in %s of %s, until %s\n", human.Bytes(bytes.Load()), human.Count(files, "file"), human.Printable(shown), until.Format(time.DateTime))
	}
	return unlessSomeFailed(err, tally)
}

func (p *pinner) warnOfAbsent(pins client.Pins, outcome string) {
	for _, relay := range pins.Absent {
		p.cmd.PrintErrf("%s: warning: the relay %s does not answer, %s\n", p.cmd.CommandPath(), relay, outcome)
	}
}

func (p *pinner) end(ctx context.Context, name string) error {
	pins, err := p.files.Release(ctx, name)
	switch shown := human.Printable(p.shown(name)); {
	case err != nil:
		return err
	case len(pins.Absent) > 0:
		return fmt.Errorf("%s may still be pinned on %s, which does not answer; run the command again later", shown, strings.Join(pins.Absent, ", "))
	case len(pins.List) == 0:
		return fmt.Errorf("you have no pin of %s; see `twinfs warm --list`", shown)
	case !p.json:
		_, err = fmt.Fprintf(p.cmd.OutOrStdout(), "released %s\n", shown)
		return err
	}
	return p.print(ctx, pins)
}

func (p *pinner) show(ctx context.Context) error {
	pins, err := p.files.Pins(ctx)
	if err != nil {
		return err
	}
	p.warnOfAbsent(pins, "so its part is left out")
	return p.print(ctx, pins)
}

func (p *pinner) print(ctx context.Context, pins client.Pins) error {
	names, table := p.ownerNames(ctx), tabwriter.NewWriter(p.cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
	if !p.json && len(pins.List) > 0 {
		fmt.Fprintln(table, "USER\tSIZE\tUNTIL\tSTATE\tPATH")
	}
	for _, pin := range pins.List {
		user, state := cmp.Or(names.name("user", uint32(pin.UID)), fmt.Sprint(pin.UID)), map[bool]string{true: "whole", false: "partial"}[pin.Whole]
		if !p.json {
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", user, human.Bytes(pin.Bytes), pin.Until.Format(time.DateTime), state, human.Printable(p.shown(pin.Path)))
			continue
		}
		row := map[string]any{"user": user, "path": p.shown(pin.Path), "bytes": pin.Bytes, "until": pin.Until, "state": state, "limit": pins.Limit}
		if err := writeJSON(p.cmd.OutOrStdout(), row); err != nil {
			return err
		}
	}
	if !p.json {
		fmt.Fprintf(table, "%s; each user may pin %s\n", human.Count(len(pins.List), "pin"), human.Bytes(pins.Limit))
	}
	return table.Flush()
}
