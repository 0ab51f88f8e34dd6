// Command twinfs-test has the benchmarks that start grids of their own, and that no
// installation needs.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	cmd := &cobra.Command{Use: "twinfs-test", Short: "Measure twinfs on grids that are made for the purpose", SilenceUsage: true, SilenceErrors: true}
	cmd.AddCommand(isolationCommand())
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := cmd.ExecuteContext(ctx)
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "twinfs-test:", err)
		os.Exit(1)
	}
}
