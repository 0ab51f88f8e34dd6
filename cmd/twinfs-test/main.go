// Command twinfs-test checks, measures and loads grids that are there to be tested.
//
// Its commands break nodes and make up users, stores and files. So they are kept out of
// twinfs, and never use a machine's /etc/twinfs unless --config names it.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/base/procs"
)

func main() {
	procs.PaceCollector() // or its own collections would be timed as the grid's
	procs.Most()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal asks for an orderly end. A second one is not caught.
	context.AfterFunc(ctx, stop)
	a := new(app)
	cmd, err := rootCommand(a).ExecuteContextC(ctx)
	if a.close(); err != nil {
		fmt.Fprintf(os.Stderr, "%s: %s\n", cmd.CommandPath(), strings.ReplaceAll(strings.TrimSpace(err.Error()), "\n", "; "))
		os.Exit(1)
	}
}

func rootCommand(a *app) *cobra.Command {
	root := &cobra.Command{
		Use:           "twinfs-test",
		Short:         "Check, measure and load twinfs grids that are there to be tested",
		Example:       "  twinfs-test check --for 5m\n  twinfs-test bench --workers 1",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	flags := root.PersistentFlags()
	flags.StringVar(&a.configPath, "config", os.Getenv("TWINFS_CONFIG"), "the grid's cluster.toml (or set TWINFS_CONFIG; otherwise the one here)")
	flags.StringVar(&a.site, "site", os.Getenv("TWINFS_SITE"), "the site that this client is at or prefers (or set TWINFS_SITE)")
	flags.StringVar(&a.credential, "credential", os.Getenv("TWINFS_CREDENTIAL"), "a client's credential, by name or path (or set TWINFS_CREDENTIAL)")
	flags.StringVar(&a.twinfs, "twinfs", "", "the `program` that runs new grids (otherwise the twinfs beside this, or one built from the source here)")
	root.AddCommand(checkCommand(a), jobCommand(a), benchCommand(a), figuresCommand(a), loadCommand(a), watchCommand(a), isolationCommand(a), issuerCommand(a))
	return root
}

func writeJSON(w io.Writer, value any) error {
	encoder := json.NewEncoder(w)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}
