package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/admin/provision"
	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func init() { register(groupGrid, nodeFamily) }

func nodeFamily(a *app) *cobra.Command {
	list := registryListing(a, &cobra.Command{
		Use:     "list",
		Short:   "List the stores that have joined the grid",
		Example: "  twinfs node list --json",
		Args:    argCount(0, 0),
	}, "STORE\tSITE\tADDRESS\tSTATE\tCAPACITY\tFREE", listStores)
	undrain := a.registryCommand(&cobra.Command{
		Use:     "undrain STORE",
		Short:   "Put a draining store back in service",
		Example: "  twinfs node undrain northgate-store2",
		Args:    argCount(1, 1),
	}, func(r *registry, args []string) error {
		_, err := r.changeStore(&wire.ChangeStore{Name: args[0], Action: wire.ChangeStore_RESTORE})
		return err
	})
	var force bool
	release := a.registryCommand(&cobra.Command{
		Use:   "release SITE",
		Short: "Let deletion go on at a site that a forced promotion left behind",
		Long: `Let deletion go on at a site that a forced promotion left behind.

Until then its stores delete nothing, since copies that the grid does not know
may be of files that only that site had. Recover what you need first: after this
they are deleted.

It also frees the uploads that a failover or a restart left unsaved, which are
otherwise kept for 30 days.`,
		Example: "  twinfs node release southmere",
		Args:    argCount(1, 1),
	}, func(r *registry, args []string) error {
		site, ok := r.grid.SiteIndex(args[0])
		if !ok {
			return fmt.Errorf("the grid has no site %q; choose %s or %s", args[0], r.grid.Sites[0], r.grid.Sites[1])
		}
		if err := checkRelease(status.Inspect(r.ctx, r.grid, r.router), force); err != nil {
			return err
		}
		_, err := r.upkeep(&wire.Upkeep{Op: &wire.Upkeep_ReleaseOrphans{ReleaseOrphans: &wire.ReleaseOrphans{Site: uint32(site)}}})
		return err
	})
	release.Flags().BoolVar(&force, "force", false, "go on though a metadata server is silent, and give up the files of any backup that was restored there")
	return registryFamily("node", "Add, drain and remove stores, and replace any node, on a live grid",
		"  twinfs node add northgate-store4 --site northgate --address n6:7400\n"+
			"  twinfs node drain northgate-store1\n  twinfs node remove northgate-store1",
		nodeAddCommand(a), nodeServiceCommand(a), nodeDrainCommand(a), undrain, nodeRemoveCommand(a), nodeReplaceCommand(a), list, release)
}

// checkRelease guards the files of a backup that was restored and not used, of which only its own server knows.
func checkRelease(report *status.Report, force bool) error {
	if len(report.UnusedRestores) > 0 {
		return errors.New("a restored backup is not in use, and this would delete the files that only it lists; `twinfs status` says how to use it or give it up")
	}
	for _, node := range report.Nodes {
		if node.Silent && !force {
			return fmt.Errorf("%s does not answer, and this would delete the files of any backup that was restored there and not used; start it, or give --force if it is lost", node.Name)
		}
	}
	return nil
}

func (r *registry) upkeep(req *wire.Upkeep) (*wire.UpkeepReply, error) {
	reply, err := r.router.Do(r.ctx, &wire.Request{Op: &wire.Request_Upkeep{Upkeep: req}})
	return reply.GetUpkeep(), err
}

func (r *registry) changeStore(change *wire.ChangeStore) (*wire.StoreReport, error) {
	if node, ok := r.grid.Node(change.Name); ok && node.Role != config.RoleStore {
		return nil, fmt.Errorf("%s is not a store, and a grid always has five voters; `twinfs node replace %[1]s` gives its place to another machine", node.Name)
	}
	reply, err := r.upkeep(&wire.Upkeep{Op: &wire.Upkeep_ChangeStore{ChangeStore: change}})
	if err != nil {
		return nil, err
	}
	if len(reply.GetStores()) != 1 {
		return nil, wire.Errorf(wire.Internal, "the primary said nothing of %s", change.Name)
	}
	return reply.Stores[0], nil
}

func nodeAddCommand(a *app) *cobra.Command {
	node := config.Node{Role: config.RoleStore}
	var centre string
	cmd := a.registryCommand(&cobra.Command{
		Use:   "add NAME {--site SITE | --centre CENTRE} --address HOST:PORT",
		Short: "Give a new store or relay its credential and its entry in cluster.toml",
		Long: `Give a new store or relay its credential and its entry in cluster.toml.

Only the new store needs the changed file. It joins the grid when it starts, and
the other nodes learn of it from the primary.

With --centre it adds a relay. Only that centre's machines need the changed file.`,
		Example: "  twinfs node add northgate-store4 --site northgate --address n6:7400\n" +
			"  twinfs node add harwell-relay1 --centre harwell --address login1:7400",
		Args: argCount(1, 1),
	}, func(r *registry, args []string) error {
		if centre != "" {
			return addRelay(r, config.Relay{Name: args[0], Centre: centre, Address: node.Address, Metrics: node.Metrics})
		}
		if _, ok := r.grid.SiteIndex(a.site); !ok {
			return fmt.Errorf("it needs --site %s or --site %s", r.grid.Sites[0], r.grid.Sites[1])
		}
		node.Name, node.Site = args[0], a.site
		return addStore(r, provision.LikeItsNeighbours(r.grid, node))
	})
	cmd.Flags().StringVar(&node.Address, "address", "", "where others reach it, as `HOST:PORT`")
	cmd.Flags().StringVar(&node.Data, "data", "", "its data `folder` (otherwise named and placed as for the other stores of its site)")
	cmd.Flags().StringVar(&node.Metrics, "metrics", "", "where it serves metrics and health checks, as `HOST:PORT` (otherwise placed as for those stores)")
	cmd.Flags().StringVar(&centre, "centre", "", "add a relay for this `centre`, and not a store")
	cmd.MarkFlagsMutuallyExclusive("centre", "data")
	cmd.PreRunE = needFlags("address")
	return cmd
}

func addStore(r *registry, node config.Node) error {
	add := func(grid *config.Grid) error {
		grid.Nodes = append(slices.Clone(grid.Nodes), node)
		return grid.Validate()
	}
	grid := r.grid
	if err := add(new(*grid)); err != nil {
		return err
	}
	path := grid.Credential(node.Name)
	if old, err := auth.Inspect(path); err == nil && (old.Role != auth.RoleStore || old.Site != node.Site) {
		return fmt.Errorf("%s is the credential of %s at %s; choose another name", path, old.Holder(), cmp.Or(old.Site, "no site"))
	}
	if err := checkAuthority(r.ctx, r.dialer, node.Role); err != nil {
		return err
	}
	credential, err := issueToNode(grid, node)
	if err != nil {
		return err
	}
	// A store of that name may have been removed, and its credentials revoked.
	_, err = r.changeStore(&wire.ChangeStore{Name: node.Name, Action: wire.ChangeStore_RESTORE})
	if err != nil && !errors.Is(err, wire.NotFound) {
		return err
	}
	return enrolNode(r, credential, add)
}

func issueToNode(grid *config.Grid, node config.Node) (*auth.Credential, error) {
	authority, err := auth.LoadAuthority(grid.AuthorityPath())
	if err != nil {
		return nil, err
	}
	return authority.Issue(auth.Role(node.Role), node.Name, node.Site, provision.DefaultLifetime)
}

// enrolNode tells the grid of a new node's credential, and writes that and the changed configuration.
func enrolNode(r *registry, credential *auth.Credential, add func(*config.Grid) error) error {
	grid, id := r.grid, credential.Identity()
	path := grid.Credential(id.Name)
	if err := r.record(id); err != nil {
		return err
	}
	err := grid.Update(func(now *config.Grid) error {
		if err := add(now); err != nil {
			return err
		}
		return credential.Save(path)
	})
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(r.out, "Copy %s and %s to its machine, keeping their layout. There, run:\n\n  twinfs %s %s\n", grid.Path(), path, id.Role, id.Name)
	return err
}

func nodeDrainCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drain STORE",
		Short: "Move a store's copies to the others at its site",
		Long: `Move a store's copies to the others at its site. It takes no new ones, and serves
each old one until that has been replaced. Draining goes on if this is interrupted.`,
		Example: "  twinfs node drain northgate-store1",
		Args:    argCount(1, 1),
	}
	untilEmpty := cmd.Flags().Bool("wait", true, "wait until it is empty")
	return a.registryCommand(cmd, func(r *registry, args []string) error {
		drained, err := r.changeStore(&wire.ChangeStore{Name: args[0], Action: wire.ChangeStore_DRAIN})
		if err != nil {
			return err
		}
		if r.warnOfTooFewStores(cmd.ErrOrStderr(), drained.Info); !*untilEmpty {
			return nil
		}
		for said := ""; ; {
			report, err := r.changeStore(&wire.ChangeStore{Name: args[0]})
			if err != nil {
				return err
			}
			switch left := copiesLeft(report); {
			case !report.Draining:
				return fmt.Errorf("%s was put back in service", args[0])
			case report.Copies == 0 && report.Info.GetState() != wire.StoreInfo_DRAINING:
				_, err := fmt.Fprintf(r.out, "%s is out of service, so nothing can be moved from it, and its disk may hold last copies; "+
					"keep that until `twinfs node remove %[1]s` succeeds\n", args[0])
				return err
			case report.Copies == 0:
				_, err := fmt.Fprintf(r.out, "%s is drained; `twinfs node remove %[1]s` takes it out of the grid\n", args[0])
				return err
			case left != said:
				fmt.Fprintf(cmd.ErrOrStderr(), "copies left: %s\n", left)
				said = left
			}
			if !wait.Sleep(r.ctx, time.Second) {
				return fmt.Errorf("%s goes on draining: %w", args[0], context.Cause(r.ctx))
			}
		}
	})
}

// warnOfTooFewStores only warns, since a failing disk may have to be drained whatever the cost.
func (r *registry) warnOfTooFewStores(to io.Writer, drained *wire.StoreInfo) {
	reply, err := r.router.Do(r.ctx, &wire.Request{Op: &wire.Request_ListStores{ListStores: &wire.ListStores{}}})
	left := 0
	for _, s := range reply.GetStores() {
		if s.Site == drained.Site && s.Id != drained.Id && s.State == wire.StoreInfo_UP && !s.Full {
			left++
		}
	}
	if err == nil && left < 2 {
		fmt.Fprintf(to, "warning: stores in service at %s: %d. Saves need one there, and two while it is the only site; `twinfs node undrain %s` undoes this\n",
			r.grid.Sites[drained.Site], left, drained.Name)
	}
	if err == nil && left == 0 {
		fmt.Fprintf(to, "warning: with none, %s is dropped within 45 s if the other site can go on alone, and saves then reach only that one\n", r.grid.Sites[drained.Site])
	}
}

func copiesLeft(report *wire.StoreReport) string {
	if report.MoreCopies {
		return "over " + human.Number(report.Copies)
	}
	return human.Number(report.Copies)
}

func nodeRemoveCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "remove STORE",
		Short:   "Take a drained or dead store, or a relay, out of the grid, and out of cluster.toml",
		Example: "  twinfs node remove northgate-store1\n  twinfs node remove southmere-store2 --force",
		Args:    argCount(1, 1),
	}
	// This removes a store that cannot be drained; there is no gain to measure. It is off because it can give up a file's
	// last copy. Turn it on when the store's disk is gone for good. See
	// journal/bugs/S9-remove-last-copy.md.
	force := cmd.Flags().Bool("force", false, "give up the copies that it still has; a file with no other copy becomes unreadable")
	return a.registryCommand(cmd, func(r *registry, args []string) error {
		name, grid := args[0], *r.grid
		if _, isRelay := grid.Relay(name); isRelay {
			return removeRelay(r, name)
		}
		leaveOut := func(grid *config.Grid) error {
			grid.Nodes = slices.DeleteFunc(slices.Clone(grid.Nodes), func(n config.Node) bool {
				return n.Name == name && n.Role == config.RoleStore
			})
			return grid.Validate()
		}
		if err := leaveOut(&grid); err != nil {
			return fmt.Errorf("without %s: %w", name, err)
		}
		remove := &wire.ChangeStore{Name: name, Action: wire.ChangeStore_REMOVE, Force: *force}
		_, err := r.changeStore(remove)
		if errors.Is(err, wire.NotEmpty) {
			cmd.PrintErrf("waiting: %v; --force would not wait\n", err)
		}
		for errors.Is(err, wire.NotEmpty) && wait.Sleep(r.ctx, time.Second) {
			_, err = r.changeStore(remove)
		}
		switch neverJoined := errors.Is(err, wire.NotFound) && len(grid.Nodes) < len(r.grid.Nodes); {
		case errors.Is(err, wire.NotPermitted):
			return fmt.Errorf("%w; run `twinfs node drain %s` first, or add --force if it is dead", err, name)
		case err != nil && !neverJoined:
			return err
		}
		if err := r.grid.Update(leaveOut); err != nil {
			return fmt.Errorf("%s is out of the grid, but still in %s: %w", name, grid.Path(), err)
		}
		_, err = fmt.Fprintf(r.out, "%s is out of the grid; stop it, and its disk can be reused\n", name)
		return err
	})
}

type storeRow struct {
	Name     string `json:"name"`
	Site     string `json:"site"`
	Address  string `json:"address"`
	State    string `json:"state"`
	Capacity uint64 `json:"capacity"`
	Free     uint64 `json:"free"`
}

func (s storeRow) cells() string {
	return strings.Join([]string{s.Name, s.Site, s.Address, s.State, human.Bytes(s.Capacity), human.Bytes(s.Free)}, "\t")
}

func listStores(r *registry, _ []string) (rows []storeRow, err error) {
	reply, err := r.upkeep(&wire.Upkeep{Op: &wire.Upkeep_SurveyStores{SurveyStores: &wire.SurveyStores{}}})
	for _, report := range reply.GetStores() {
		info := report.GetInfo()
		state := strings.ToLower(info.GetState().String())
		if report.Removed {
			state = "removed"
		} else if info.GetState() == wire.StoreInfo_UP && info.GetFull() {
			state = "full"
		}
		rows = append(rows, storeRow{info.GetName(), r.grid.Sites[info.GetSite()%2], info.GetAddress(), state, info.GetCapacity(), info.GetFree()})
	}
	slices.SortFunc(rows, func(a, b storeRow) int {
		return cmp.Or(cmp.Compare(a.Site, b.Site), cmp.Compare(len(a.Name), len(b.Name)), cmp.Compare(a.Name, b.Name))
	})
	return rows, err
}
