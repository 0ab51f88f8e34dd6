package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/testing/crowd"
)

func benchCrowdCommand(a *app) *cobra.Command {
	c := new(crowd.Crowd)
	cmd := &cobra.Command{
		Use:   "crowd",
		Short: "Connect thousands of clients and stores to a grid that is for testing",
		Long: `Connect thousands of clients and stores to a grid, to see what they cost its servers.

It needs the grid's authority.pem, and its users and stores stay in the grid's tables.
A client takes four descriptors and a store seven, so run several for a large crowd.`,
		Example: "  twinfs-test bench crowd --clients 2500 --stores 250 --name a --for 5m",
		Args:    cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.IntVar(&c.Clients, "clients", 1000, "clients, each with a session")
	flags.IntVar(&c.Holding, "holding", 0, "how many of them have a file open")
	flags.IntVar(&c.Caching, "caching", 0, "directories that each keeps cached, and in use; at most 1024")
	flags.IntVar(&c.Saving, "saving", 0, "how many of them save a small file every second")
	flags.IntVar(&c.Centres, "centres", 0, "centres whose credentials the clients have, in place of users'")
	record := flags.String("record", "", "a `file` to which each second's calls are added, as a line of JSON")
	flags.IntVar(&c.Users, "users", 40000, "users to make known")
	flags.IntVar(&c.Stores, "stores", 0, "stores, which are full and so take no copies")
	flags.StringVar(&c.Name, "name", "crowd", "what the stores' names start with")
	flags.StringVar(&c.Host, "host", "", "this machine's address, at which servers elsewhere reach the stores")
	duration := flags.Duration("for", time.Minute, "how long to stay")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if c.Users < 1 || c.Centres < 0 {
			return errors.New("give --users 1 or more, and --centres 0 or more")
		}
		dialer, err := a.dialer()
		if err != nil {
			return err
		}
		c.Grid = dialer.Grid
		c.Grid.Link = "" // the emulator would need two descriptors for each connection
		if c.Authority, err = auth.LoadAuthority(c.Grid.AuthorityPath()); err != nil {
			return err
		}
		admin := metaclient.New(metaclient.Options{Dialer: dialer})
		if err := errors.Join(c.Enrol(cmd.Context(), admin), c.Plant(cmd.Context(), admin), admin.Close()); err != nil {
			return err
		}
		seconds, err := os.OpenFile(cmp.Or(*record, os.DevNull), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
		if err != nil {
			return err
		}
		defer seconds.Close()
		var reporter sync.WaitGroup
		defer reporter.Wait()
		ctx, cancel := context.WithTimeout(cmd.Context(), *duration)
		defer cancel()
		reporter.Go(func() {
			began := time.Now()
			for ctx.Err() == nil && c.Connected() < c.Clients {
				time.Sleep(50 * time.Millisecond)
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%d of %d clients had sessions after %.1f s\n", c.Connected(), c.Clients, time.Since(began).Seconds())
		})
		reporter.Go(func() {
			for wait.Sleep(ctx, time.Second) {
				if err := json.NewEncoder(seconds).Encode(c.TakeSecond()); err != nil {
					cmd.PrintErrln(err)
				}
			}
		})
		if err := c.Run(ctx); err != nil {
			return err
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "%d saved files were read back\n", c.Checked())
		return err
	}
	return cmd
}
