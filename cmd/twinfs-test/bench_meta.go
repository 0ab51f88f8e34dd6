package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/testing/bench"
	"github.com/twinfs/twinfs/internal/testing/bulk"
)

func benchMetaCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "meta",
		Short: "Measure the metadata servers alone: nine reads in ten, with no cache in the way",
		Long: "Measure the metadata servers alone: nine reads in ten, with no cache in the way.\n" +
			"Clients are at both sites unless --site is given. Every answer is checked.",
		Example: "  twinfs-test bench meta\n  twinfs-test bench meta --site northgate --server northgate-meta1",
		Args:    cobra.NoArgs,
	}
	o := bench.MetadataOptions{Seed: rand.Uint64()}
	flags := cmd.Flags()
	flags.StringVar(&o.Server, "server", "", "send every read to this metadata server")
	flags.IntVar(&o.Files, "files", 100000, "files to read among")
	flags.IntVar(&o.Dirs, "dirs", 200, "directories that share the files")
	flags.IntVar(&o.Workers, "workers", 1024, "parallel callers")
	flags.Float64Var(&o.Rate, "rate", 0, "operations offered a second, each timed from when it is due (default: flat out)")
	flags.DurationVar(&o.Limit, "limit", 10*time.Second, "how long to measure for")
	flags.BoolVar(&o.Uniform, "uniform", false, "with --loaded, read every file equally often")
	loaded := flags.Int("loaded", 0, "read among the `COUNT` files of twinfs-test load, by their whole paths")
	clients := flags.Int("clients", 8, "clients, each with its own connections, that the callers share")
	keep := flags.Bool("keep", false, "leave the files on the grid")
	asJSON := flags.Bool("json", false, "print JSON")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if min(o.Files, o.Dirs, o.Workers, *clients) < 1 {
			return errors.New("files, dirs, workers and clients must be above zero")
		}
		if *loaded > 0 {
			o.Loaded = bulk.NamesOf(*loaded)
		}
		for i := range *clients {
			dialer, err := a.dialer()
			if err != nil {
				return err
			}
			if a.site == "" {
				dialer.Site = dialer.Grid.Sites[i%2]
			}
			router := metaclient.New(metaclient.Options{Dialer: dialer})
			defer router.Close()
			o.Routers = append(o.Routers, router)
		}
		r, err := bench.Metadata(cmd.Context(), o)
		switch {
		case err != nil:
		case *asJSON:
			err = writeJSON(cmd.OutOrStdout(), r)
		default:
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "%.0f operations/s; reads p50 %.2f ms, p99 %.2f ms; changes p50 %.2f ms, p99 %.2f ms\n",
				r.PerSecond, r.ReadP50, r.ReadP99, r.ChangeP50, r.ChangeP99)
		}
		if err != nil || *keep {
			return err
		}
		return a.removeFromGrid(cmd.Context(), r.Folder)
	}
	return cmd
}
