package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/testing/faultfs"
	"github.com/twinfs/twinfs/internal/testing/lab"
)

func (v *labVerbs) disk() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "disk",
		Short: "Make a server's disk fail, fill, turn read-only, hang or rot, or swap it",
		Long: `Make a server's disk fail, fill, turn read-only, hang or rot, or swap it.

The first four take effect under a running server, and outlast its restarts, until
the disk is mended. None needs root.`,
		Example: "  twinfs lab disk fail northgate-meta1\n  twinfs status\n  twinfs lab disk mend northgate-meta1",
		Args:    argCount(0, 0),
		RunE:    func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	breaking := func(name, short string, fault faultfs.Fault) *cobra.Command {
		return v.verb(name+" TARGET...", short, 1, manyTargets, func(ctx context.Context, r *lab.Remote, args []string) error {
			return r.BreakDisk(ctx, fault, args...)
		})
	}
	for _, verb := range []*cobra.Command{
		breaking("fail", "Make every read and write give EIO", faultfs.Fail),
		breaking("read-only", "Make every write give EROFS", faultfs.ReadOnly),
		breaking("hang", "Make every read and write wait", faultfs.Hang),
		breaking("mend", "Undo fail, fill, read-only and hang", faultfs.None),
		v.fill(), v.rot(),
		v.verb("swap NODE [OTHER]", "Kill two nodes and exchange their disks; or one, and exchange its disk with its spare", 1, 2,
			func(ctx context.Context, r *lab.Remote, args []string) error { return r.SwapDisk(ctx, args...) }),
	} {
		verb.Example = "  twinfs lab disk " + sampleArgs.Replace(verb.Use)
		cmd.AddCommand(verb)
	}
	return cmd
}

func (v *labVerbs) fill() *cobra.Command {
	var leave string
	cmd := v.verb("fill TARGET...", "Take the disks' free space, so that files cannot grow", 1, manyTargets,
		func(ctx context.Context, r *lab.Remote, args []string) error {
			bytes, err := config.ParseSize(leave)
			if err != nil {
				return fmt.Errorf("--leave: %w", err)
			}
			return r.FillDisk(ctx, bytes, args...)
		})
	cmd.Flags().StringVar(&leave, "leave", "0", "the `size` to leave free, such as 100MiB")
	return cmd
}

func (v *labVerbs) rot() *cobra.Command {
	var cmd *cobra.Command
	cmd = v.verb("rot NODE [FILE [OFFSET]]", "Flip one bit on a node's disk; what is not given is drawn at random", 1, 3,
		func(_ context.Context, _ *lab.Remote, args []string) error {
			grid, err := config.Load(filepath.Join(v.dir, config.FileName))
			if err != nil {
				return err
			}
			node, ok := grid.Node(args[0])
			if !ok || grid.Link == "" {
				return fmt.Errorf("there is no server called %q in a lab here; `twinfs lab ps` lists them", args[0])
			}
			file, offset := "", int64(lab.Anywhere)
			if len(args) > 1 {
				file = args[1]
			}
			if len(args) > 2 {
				if offset, err = strconv.ParseInt(human.Unpadded(args[2]), 0, 64); err != nil || offset < 0 {
					return fmt.Errorf("%q is not an offset; give a number of bytes", args[2])
				}
			}
			if file, offset, err = lab.Rot(node.Data, file, offset, rand.New(rand.NewPCG(rand.Uint64(), 0))); err != nil {
				return err
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "flipped a bit of %s at offset %d\n", file, offset)
			return err
		})
	return cmd
}
