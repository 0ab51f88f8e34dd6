package main

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func init() { register("", versionCommand) }

func versionCommand(*app) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "version",
		Short:   "Show the version, and the versions of the protocol that it speaks",
		Example: "  twinfs version",
		Args:    argCount(0, 0),
	}
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *asJSON {
			return writeJSON(cmd.OutOrStdout(), map[string]any{
				"version": transport.Build(), "go": runtime.Version(), "platform": platform,
				"oldest_protocol": wire.OldestProtocol, "newest_protocol": wire.NewestProtocol,
			})
		}
		_, err := fmt.Fprintln(cmd.OutOrStdout(), versionLine())
		return err
	}
	return cmd
}

const platform = runtime.GOOS + "/" + runtime.GOARCH

func versionLine() string {
	return fmt.Sprintf("twinfs %s %s %s, %s", transport.Build(), runtime.Version(), platform, transport.Protocols())
}
