package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/admin/provision"
	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/net/transport"
)

func sealKeyCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "seal-key [add|use|drop]",
		Short: "Change the key that the metadata servers and stores share, or show how far that has got",
		Long: `Change the key that the metadata servers and stores share, or show how far that has got.

It takes three steps: add a new key, use it, and drop the old one. Each step renews the
credential of every metadata server and store. Install those files before the next step,
which is refused until every one of them has taken up its file. No node needs a restart.

Dropping the old key ends all that was sealed with it: share links, and the sessions and open
files of clients that started before "use". Restart mounts and gateways between "use" and "drop".`,
		Example: "  twinfs credential seal-key add\n  twinfs credential seal-key",
		Args:    argCount(0, 1),
	}
	return a.registryCommand(cmd, func(r *registry, args []string) error {
		dialer, err := a.dialer()
		if err != nil {
			return err
		}
		authority, err := auth.LoadAuthority(r.grid.AuthorityPath())
		if err != nil {
			return err
		}
		stage := authority.SealStage()
		if len(args) == 1 && args[0] != stage.Next() {
			return fmt.Errorf("the grid %v, so the next step is %q, not %q", stage, stage.Next(), args[0])
		}
		if err := checkSealStage(r.ctx, dialer, stage); err != nil {
			return err
		}
		if len(args) == 1 {
			return takeSealStep(r, authority)
		}
		_, err = fmt.Fprintf(r.out, "Every metadata server and store %v.\n", stage)
		return err
	})
}

func sealHolders(grid *config.Grid) []config.Node {
	metas := grid.Metas()
	return slices.Concat(metas[:], grid.Stores())
}

// stagesOf returns the stage of each node that answers in time. It fails if one is further than the given stage, which is the authority's.
func stagesOf(ctx context.Context, dialer *transport.Dialer, nodes []config.Node, stage auth.SealStage, patience time.Duration) ([]*auth.SealStage, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	shown := make([]*auth.SealStage, len(nodes))
	var asking sync.WaitGroup
	for i, node := range nodes {
		asking.Go(func() {
			channel, err := dialer.Dial(node)
			if err != nil {
				return
			}
			defer channel.Close()
			if id, err := transport.Identify(ctx, channel); err == nil {
				shown[i] = &id.SealStage
			}
		})
	}
	asking.Wait()
	for i, theirs := range shown {
		if theirs != nil && *theirs > stage {
			return nil, fmt.Errorf("%s %v, which is further than %s has got; use the newest copy of that file", nodes[i].Name, *theirs, dialer.Grid.AuthorityPath())
		}
	}
	return shown, nil
}

// checkAuthority fails if a credential for the role would have an older seal key than the metadata servers have.
func checkAuthority(ctx context.Context, dialer *transport.Dialer, role string) error {
	if role != config.RoleMeta && role != config.RoleStore {
		return nil
	}
	authority, err := auth.LoadAuthority(dialer.Grid.AuthorityPath())
	if err == nil {
		metas := dialer.Grid.Metas()
		_, err = stagesOf(ctx, dialer, metas[:], authority.SealStage(), 2*time.Second)
	}
	return err
}

// checkSealStage fails unless every node that has the seal key shows a certificate of the given stage.
func checkSealStage(ctx context.Context, dialer *transport.Dialer, stage auth.SealStage) error {
	nodes := sealHolders(dialer.Grid)
	shown, err := stagesOf(ctx, dialer, nodes, stage, 10*time.Second)
	if err != nil {
		return err
	}
	var silent, behind, problems []string
	for i, node := range nodes {
		switch {
		case shown[i] == nil:
			silent = append(silent, node.Name)
		case *shown[i] < stage:
			behind = append(behind, node.Name)
		}
	}
	if len(silent) > 0 {
		problems = append(problems, fmt.Sprintf("no answer from %s; start, replace or remove each", human.List(silent)))
	}
	if len(behind) > 0 {
		problems = append(problems, fmt.Sprintf("the last step has not reached %s; install each one's file, which `twinfs credential renew` makes again", human.List(behind)))
	}
	if len(problems) > 0 {
		return errors.New(strings.Join(problems, "; and "))
	}
	return nil
}

// takeSealStep saves the authority first. If it is interrupted after that, renewing the rest finishes the step.
func takeSealStep(r *registry, authority *auth.Authority) error {
	if status.Inspect(r.ctx, r.grid, r.router).Mode == status.ReadOnly {
		return errors.New("the grid takes no changes just now; see `twinfs status`")
	}
	authority.TakeSealStep()
	if err := authority.Save(r.grid.AuthorityPath()); err != nil {
		return err
	}
	for _, node := range sealHolders(r.grid) {
		path := r.grid.Credential(node.Name)
		credential, err := authority.IssueToSuccessor(auth.Role(node.Role), node.Name, node.Site, node.Replaced, provision.DefaultLifetime)
		if err == nil {
			err = r.record(credential.Identity())
		}
		if err == nil {
			err = credential.Save(path)
		}
		if err != nil {
			return fmt.Errorf("renewing %s: %w; `twinfs credential renew` does the rest of the step", path, err)
		}
		fmt.Fprintln(r.out, "wrote", path)
	}
	_, err := fmt.Fprintf(r.out, "With its new file, each node %v. Install the files, check with `twinfs credential seal-key`, and back up %s again.\n",
		authority.SealStage(), r.grid.AuthorityPath())
	return err
}
