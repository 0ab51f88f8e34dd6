package main

import (
	"context"
	"encoding/csv"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/testing/scrape"
)

// watched are the metrics that would show a leak, or a cost that grows with age.
var watched = []string{
	"process_cpu_seconds_total", "process_resident_memory_bytes", "process_open_fds", "go_goroutines", "go_memstats_next_gc_bytes",
	"twinfs_epoch", "twinfs_single_site_files", "twinfs_inline_files", "twinfs_dead_copies", "twinfs_callbacks",
	"twinfs_metadb_state_bytes", "twinfs_metadb_journal_bytes", "twinfs_metadb_compaction_debt_bytes",
	"twinfs_metadb_compacted_bytes_total", "twinfs_metadb_cache_misses_total", "twinfs_requests_total",
	"twinfs_store_free_bytes", "twinfs_mount_inodes", "twinfs_mount_metadata_bytes",
}

type watchedNode struct{ name, address string }

func watchCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "watch",
		Short: "Print every node's processor time, memory, descriptors and disk as CSV, until stopped",
		Long: `Print every node's processor time, memory, descriptors and disk as CSV, until stopped.

It reads the metrics of each node that has an address for them in cluster.toml, and of the
mounts that are named. A metric with labels is summed, and one that a node lacks is left empty.`,
		Example: "  twinfs-test watch > nodes.csv\n  twinfs-test watch --metrics client1:9500,client2:9500 --every 1m",
		Args:    cobra.NoArgs,
	}
	mounts := cmd.Flags().StringSlice("metrics", nil, "the mounts' metrics `addresses` (default: a lab's)")
	every := cmd.Flags().Duration("every", 15*time.Second, "the time between readings")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *every <= 0 {
			return fmt.Errorf("--every must be above zero, not %v", *every)
		}
		nodes, err := a.nodesToWatch(cmd.Context(), *mounts)
		if err != nil {
			return err
		}
		out := csv.NewWriter(cmd.OutOrStdout())
		lines, tick := [][]string{append([]string{"time", "node"}, watched...)}, time.Tick(*every)
		for {
			for _, node := range nodes {
				if line, err := node.read(cmd.Context()); err != nil {
					cmd.PrintErrf("%s: %v\n", node.name, err) // and the others are still worth watching
				} else {
					lines = append(lines, line)
				}
			}
			if err := out.WriteAll(lines); err != nil {
				return err
			}
			select {
			case <-tick:
				lines = nil
			case <-cmd.Context().Done():
				return nil
			}
		}
	}
	return cmd
}

func (a *app) nodesToWatch(ctx context.Context, mounts []string) (nodes []watchedNode, err error) {
	grid, err := a.grid()
	if err != nil {
		return nil, err
	}
	for _, node := range grid.Nodes {
		if node.Metrics != "" {
			nodes = append(nodes, watchedNode{node.Name, node.Metrics})
		}
	}
	if len(mounts) == 0 {
		mounts, _ = a.labMounts(ctx) // it may be no lab
	}
	for _, address := range mounts {
		address = strings.TrimPrefix(address, "http://")
		nodes = append(nodes, watchedNode{"mount " + address, address})
	}
	return nodes, nil
}

// read returns the node's line of CSV.
func (n watchedNode) read(ctx context.Context) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	metrics, err := scrape.Metrics(ctx, http.DefaultClient, n.address)
	if err != nil {
		return nil, err
	}
	line := []string{time.Now().UTC().Format("2006-01-02T15:04:05.000Z"), n.name}
	for _, name := range watched {
		field := ""
		if sum, ok := metrics[name]; ok {
			field = strconv.FormatFloat(sum, 'f', -1, 64)
		}
		line = append(line, field)
	}
	return line, nil
}
