package main

import (
	"fmt"

	"github.com/spf13/cobra"
)

func init() {
	register(groupLab, movedCommand("check"))
	register(groupLab, movedCommand("bench"))
}

// movedCommand tells whoever knew a command here that it is now in twinfs-test.
func movedCommand(name string) func(*app) *cobra.Command {
	return func(*app) *cobra.Command {
		return &cobra.Command{
			Use:                name,
			Hidden:             true,
			DisableFlagParsing: true,
			RunE: func(*cobra.Command, []string) error {
				return fmt.Errorf("this is now `twinfs-test %s`; in the source tree, run `go run ./cmd/twinfs-test %[1]s`", name)
			},
		}
	}
}
