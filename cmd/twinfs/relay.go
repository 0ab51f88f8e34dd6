package main

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/access/relaynode"
	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/base/procs"
	"github.com/twinfs/twinfs/internal/testing/lab"
)

func init() { register(groupNodes, relayCommand) }

func relayCommand(a *app) *cobra.Command {
	var o relaynode.Options
	var memory, disk, pinned config.SizeFlag
	cmd := &cobra.Command{
		Use:   "relay NAME",
		Short: "Run a relay at a computing centre",
		Long: `Run a relay at a computing centre.

Clients with the centre's credential connect to the grid through it, so they need no
route out, and it keeps what they read, so that each block reaches the centre once.
It can decrypt neither. ` + "`twinfs node add NAME --centre CENTRE`" + ` sets one up.`,
		Example: "  twinfs relay harwell-relay1 --cache-dir /nvme/twinfs --cache-size 3TiB --pin-limit 500GiB",
		Args:    argCount(1, 1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if o.Grid, err = a.grid(); err != nil {
				return err
			}
			o.Name, o.Site, o.Log, o.CacheBytes = args[0], a.site, a.log.With("node", args[0]), int64(memory)
			o.DiskBytes, o.UserPinBytes = int64(disk), int64(pinned)
			switch changed := cmd.Flags().Changed; {
			case o.CacheDir == "" && (changed("cache-size") || changed("pin-limit") || changed("longest-pin")):
				return errors.New("--cache-size, --pin-limit and --longest-pin are about the cache on disk; give --cache-dir too")
			case changed("cache-size") && disk <= 0 || changed("pin-limit") && pinned <= 0 || o.LongestPin <= 0:
				return errors.New("--cache-size, --pin-limit and --longest-pin must be above zero; leave them out for the defaults")
			case changed("cache-memory"):
			case o.CacheDir == "":
				o.CacheBytes = config.MachineMemory() / 4
			default: // the kernel caches the disk
				o.CacheBytes = config.MachineMemory() / 16
			}
			if self, listed := o.Grid.Relay(o.Name); listed {
				defer observe(o.Grid.Credential(o.Name), self.Metrics, o.Log)()
			}
			procs.PreferHugePages(min(o.CacheBytes, config.MachineMemory()/4))
			procs.RelaxTimers()
			procs.WidenDescriptors()
			defer procs.Fit(2)()
			return relaynode.Run(cmd.Context(), o)
		},
	}
	cmd.Flags().Var(&memory, "cache-memory", "how much of what the centre reads to keep in memory (otherwise a quarter of the machine's or, with --cache-dir, a sixteenth)")
	cmd.Flags().StringVar(&o.CacheDir, "cache-dir", "", "a local `directory` in which to keep it too, across restarts; users' pins need one")
	cmd.Flags().Var(&disk, "cache-size", "how much to keep in --cache-dir (otherwise half of the room there)")
	cmd.Flags().Var(&pinned, "pin-limit", "how much of that one user may pin (otherwise a quarter)")
	human.DurationVar(cmd.Flags(), &o.LongestPin, "longest-pin", relaynode.DefaultLongestPin, "for how long a user may pin it")
	cmd.Flags().StringVar(&o.Place, lab.PlaceFlag, "", "where on a lab's link the relay is")
	cmd.Flag(lab.PlaceFlag).Hidden = true
	return cmd
}

func addRelay(r *registry, relay config.Relay) error {
	add := func(grid *config.Grid) error {
		grid.Relays = append(slices.Clone(grid.Relays), relay)
		return grid.Validate()
	}
	if err := add(new(*r.grid)); err != nil {
		return err
	}
	if known, err := exists(r, auth.RoleCentre, relay.Centre); err != nil {
		return err
	} else if !known {
		return fmt.Errorf("the grid has no centre %q; see `twinfs centre list`", relay.Centre)
	}
	path := r.grid.Credential(relay.Name)
	if old, err := auth.Inspect(path); err == nil && old.Role != auth.RoleRelay {
		return fmt.Errorf("%s is the credential of %s; choose another name", path, old.Holder())
	}
	credential, err := issueToNode(r.grid, relay.Node())
	if err != nil {
		return err
	}
	if err := enrolNode(r, credential, add); err != nil {
		return err
	}
	_, err = fmt.Fprintf(r.out, "\nMounts with the credential of %s use it once they are started with the new %s.\n", relay.Centre, config.FileName)
	return err
}

func removeRelay(r *registry, name string) error {
	if err := revokeCredential(r, []string{string(auth.RoleRelay) + "/" + name}, true); err != nil {
		return err
	}
	err := r.grid.Update(func(now *config.Grid) error {
		now.Relays = slices.DeleteFunc(now.Relays, func(relay config.Relay) bool { return relay.Name == name })
		return nil
	})
	if err == nil {
		_, err = fmt.Fprintf(r.out, "%s is out of the grid; stop it\n", name)
	}
	return err
}
