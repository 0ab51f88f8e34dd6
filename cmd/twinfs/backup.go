package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/admin/backup"
	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/meta"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func init() {
	register(groupGrid, backupCommand)
	register(groupGrid, restoreCommand)
}

func backupCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup FILE",
		Short: "Copy the metadata of a live grid to a file",
		Long: `Copy the metadata of a live grid to a file, from a follower, as of one record.

It holds names, attributes, users and where each file's copies are. It does not
hold the contents, so it is no guard against deleting or overwriting a file: it
is for the loss of all four metadata servers. Keep cluster.toml, authority.pem and
the credentials with it.`,
		Example: "  twinfs backup /backups/twinfs-$(date +%F)",
		Args:    argCount(1, 1),
	}
	from := cmd.Flags().String("from", "", "the `server` to copy")
	// This gets a backup from a grid that cannot take changes; there is no gain to measure. It is off because compaction may
	// later spoil that backup. Turn it on when no primary can be had, and take another afterwards. See
	// journal/bugs/X108-backup-with-no-primary.md.
	unguarded := cmd.Flags().Bool("unguarded", false, "go ahead with no primary, or from a server that is behind, though untouched files may then not be restorable")
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	return a.operatorCommand(cmd, func(ctx context.Context, grid *config.Grid, router *metaclient.Router, args []string) error {
		dialer, err := a.operatorDialer()
		if err != nil {
			return err
		}
		source, known := grid.Node(*from)
		if *from == "" {
			source, err = backup.Source(grid, status.Inspect(ctx, grid, router), dialer.Site)
		} else if !known || source.Role != config.RoleMeta {
			err = fmt.Errorf("%s is not a metadata server; `twinfs status` lists them", *from)
		}
		if err != nil {
			return err
		}
		record, err := announceBackup(ctx, router)
		if *unguarded {
			record = nil // a backup is worth most when the grid is in trouble
			cmd.PrintErrln("warning: a file that the grid has compacted since this state, or goes on to, cannot be restored from it")
		} else if err != nil {
			return fmt.Errorf("no backup was taken, as the primary could not be told to keep what it would list (%w); try again, or accept the risk with --unguarded", err)
		}
		summary, err := backup.Take(ctx, dialer, source, record, args[0])
		switch {
		case err != nil:
		case *asJSON:
			err = writeJSON(cmd.OutOrStdout(), summary)
		default:
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s has the metadata as of record %d, from %s (%s)\n", args[0], summary.Seq, summary.Server, human.Bytes(summary.Bytes))
		}
		return err
	})
}

// announceBackup has the primary keep what a backup will list of the files that nobody changes. It returns
// the record that the backup must have for that to hold.
func announceBackup(ctx context.Context, router *metaclient.Router) (record *wire.Position, err error) {
	note := &wire.Upkeep{Op: &wire.Upkeep_NoteBackup{NoteBackup: &wire.NoteBackup{}}}
	reply, err := router.Do(ctx, &wire.Request{Op: &wire.Request_Upkeep{Upkeep: note}})
	return &wire.Position{Epoch: reply.GetUpkeep().GetEpoch(), Seq: reply.GetUpkeep().GetRecord()}, err
}

func restoreCommand(a *app) *cobra.Command {
	var lose string
	cmd := &cobra.Command{
		Use:   "restore FILE SERVER",
		Short: "Start again from a backup, when every metadata server's disk is lost",
		Long: `Start again from a backup, when every metadata server's disk is lost.

Stop all four metadata servers, the witness and the mounts. Run this once, on the
machine of one server, whose disk must be empty. Then start them all: the others
fetch the namespace from that one. It uses the backup only once the other three
have answered, and drops it if one of them still has the metadata. If the other
site is gone for good, name it with --lose.

The grid goes back to the time of the backup. Files that have not changed since
come back whole. Those that were changed or deleted since come back only if their
old contents are still on the stores. Newer files are not in it. docs/recovery.md
has the details.`,
		Example: "  twinfs restore /backups/twinfs-2027-01-04 northgate-meta1",
		Args:    argCount(2, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			grid, err := a.grid()
			if err != nil {
				return err
			}
			node, dialer, err := transport.NodeDialer(grid, args[1], config.RoleMeta)
			if err != nil {
				return err
			}
			if _, known := grid.SiteIndex(lose); lose != "" && (!known || lose == node.Site) {
				return fmt.Errorf("--lose must name the site that %s is not at", node.Name)
			}
			for _, voter := range grid.Voters() {
				if answers(cmd.Context(), dialer, voter) {
					return fmt.Errorf("%s is running; stop every metadata server and the witness first", voter.Name)
				}
			}
			file, err := os.Open(args[0])
			if err != nil {
				return err
			}
			defer file.Close()
			seen := backup.StoresEpoch(cmd.Context(), dialer)
			if seen == 0 {
				cmd.PrintErrln("warning: no store told its epoch; if an earlier restore was made by a clock that was ahead, start the stores and restore again")
			}
			to := backup.Target{Server: node.Name, DatabaseDir: meta.DatabaseDir, Seen: seen, LoseOtherSite: lose != ""}
			summary, err := backup.Restore(cmd.Context(), grid, to, file, a.quietLog(cmd.Context()))
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s has the metadata of %s, and will use it unless another server has newer.\n"+
				"Whatever has been restored since then counts as newer, so to replace that, move all four servers' databases aside.\n"+
				"Start all four metadata servers and the witness. Then `twinfs fsck` lists the files whose contents are gone.\n"+
				"No store deletes anything until `twinfs node release SITE`.\n"+
				"%s\n",
				args[1], summary.Time.Format(time.RFC3339), whatIsRevoked(grid))
			return err
		},
	}
	cmd.Flags().StringVar(&lose, "lose", "", "do not wait for the servers at this `site`, and give up whatever they have")
	return cmd
}

// answers reports whether a node is running.
func answers(ctx context.Context, dialer *transport.Dialer, node config.Node) bool {
	conn, err := dialer.Dial(node)
	if err != nil {
		return false
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	return transport.Ping(ctx, conn) == nil
}
