package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/admin/fsck"
	"github.com/twinfs/twinfs/internal/net/transport"
)

func init() { register(groupGrid, fsckCommand) }

// operatorDialer goes round a lab's emulated link, as operatorCommand does.
func (a *app) operatorDialer() (*transport.Dialer, error) {
	dialer, err := a.dialer()
	if err == nil {
		dialer.Grid.Link = ""
	}
	return dialer, err
}

func fsckCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "fsck",
		Short: "Check a live grid, and list the files that are damaged or at risk",
		Long: `Check a live grid, and list the files that are damaged or at risk.

It compares the metadata servers at one record, checks the metadata against its
own rules, and compares it with what the stores hold. Work goes on meanwhile. Copies
that it finds missing or damaged are then replaced. Servers that are down are named
and left out.

It exits non-zero if it finds damage or a file that cannot be read, or if it could
not examine a store whose copies still count. A file that only waits for its second
copy is listed, but is not damage.`,
		Example: "  twinfs fsck\n  twinfs fsck --verify --json | jq -r '.findings[] | select(.kind == \"lost\") | .path'",
		Args:    argCount(0, 0),
	}
	var o fsck.Options
	// This finds rot without waiting for the scrub; its cost was not measured. It is off because it reads every copy. Turn
	// it on when a disk is suspect. See journal/028-fsck-at-one-record.md.
	cmd.Flags().BoolVar(&o.Verify, "verify", false, "have the stores read every byte; what they find is then repaired")
	cmd.Flags().Uint64Var(&o.Limit, "limit", 1000, "list at most `N` findings of each kind, and count the rest")
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		dialer, err := a.operatorDialer()
		if err != nil {
			return err
		}
		report, err := fsck.Run(cmd.Context(), dialer, o)
		switch {
		case err != nil:
		case *asJSON:
			err = writeJSON(cmd.OutOrStdout(), report)
		default:
			err = report.WriteText(cmd.OutOrStdout())
		}
		if err == nil && report.Damaged {
			return errors.New("there is damage; the report lists it, and docs/recovery.md says what to do")
		}
		if err == nil && report.StoresSkipped > 0 {
			return errors.New("not every store could be examined; the report names them")
		}
		return err
	}
	return cmd
}
