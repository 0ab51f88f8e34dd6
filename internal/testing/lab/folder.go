package lab

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/twinfs/twinfs/internal/admin/provision"
	"github.com/twinfs/twinfs/internal/admin/provision/ports"
	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/config"
)

const (
	mountsDir = "mnt"
	logsDir   = "logs"
	savedDir  = "saved"
	sparesDir = "spares"
	faultsDir = "faults"
)

// claim locks a grid's folder, clears the mounts that a killed lab left in it,
// and returns its path as the kernel spells it.
func claim(dir string) (string, io.Closer, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return "", nil, err
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return "", nil, fmt.Errorf("%w; choose another --dir", err)
	}
	if dir, err = filepath.EvalSymlinks(dir); err != nil {
		return "", nil, err
	}
	lock, err := config.LockDir(dir)
	if errors.Is(err, config.ErrInUse) {
		return "", nil, fmt.Errorf("%s is in use by another `twinfs up`; stop that, or choose another --dir", dir)
	} else if err != nil {
		return "", nil, err
	}
	mounts := filepath.Join(dir, mountsDir)
	err = cmp.Or(detachUnder(mounts), os.MkdirAll(mounts, 0o755), os.MkdirAll(filepath.Join(dir, logsDir), 0o755))
	if err != nil {
		lock.Close()
		return "", nil, err
	}
	return dir, lock, nil
}

// prepare brings the grid's files in line with the options, making any that are
// missing. A first run and a resumed one are thus the same.
func prepare(dir string, o Options, reserved *ports.Set) (*config.Grid, error) {
	grid, authority, err := loadOrPlan(dir, cmp.Or(o.Stores, DefaultStores))
	if err != nil {
		return nil, err
	}
	for _, site := range grid.Sites {
		provision.Grow(grid, site, config.RoleStore, o.Stores)
		if _, ok := grid.Gateway(site + "-gateway"); !ok {
			// It lets the administrator in, so that the grid's owner needs no setting up.
			grid.Gateways = append(grid.Gateways, config.Gateway{Name: site + "-gateway", Site: site, Admins: true, LinkDays: 30})
		}
		if _, ok := grid.S3Gateway(site + "-s3"); !ok {
			grid.S3 = append(grid.S3, config.Gateway{Name: site + "-s3", Site: site, Admins: true})
		}
	}
	grid.Relays = slices.DeleteFunc(grid.Relays, func(r config.Relay) bool { return r.Centre == Centre })
	for i := range o.Relays {
		grid.Relays = append(grid.Relays, config.Relay{Name: RelayName(i), Centre: Centre})
	}
	if have := len(grid.Stores()); o.Stores != 0 && have > 2*o.Stores {
		return nil, fmt.Errorf("the grid in %s has %d stores at each site, which hold its data; leave out --stores, or choose another --dir",
			dir, have/2)
	}
	grid.Tuning.CacheBytes = cmp.Or(grid.Tuning.CacheBytes, config.SmallCache)
	for _, setting := range o.Tuning {
		key, value, _ := strings.Cut(setting, "=")
		if err := grid.Tuning.Set(key, value); err != nil {
			return nil, err
		}
		if key == "grace" { // a lab that wants space back soon wants the orphans' too, unless a later setting says otherwise
			grid.Tuning.OrphanGrace = grid.Tuning.Grace
		}
	}
	if err := assignPorts(grid, reserved); err != nil {
		return nil, err
	}
	if err := provision.IssueMissing(grid, authority, provision.DefaultLifetime); err != nil {
		return nil, err
	}
	return grid, grid.Save()
}

// RelayName returns the name of the relay at Centre that has the given index.
func RelayName(index int) string { return fmt.Sprintf("%s-relay%d", Centre, index+1) }

func loadOrPlan(dir string, stores int) (*config.Grid, *auth.Authority, error) {
	grid, err := config.Load(filepath.Join(dir, config.FileName))
	fresh := errors.Is(err, fs.ErrNotExist)
	switch {
	case fresh:
		grid = provision.Plan(dir, provision.DefaultSites, [2]int{stores, stores})
		grid.Tuning.OpenRoot = true
	case err != nil:
		return nil, nil, err
	case grid.Link == "":
		return nil, nil, fmt.Errorf("%s is for real machines; run its nodes one by one, or choose another --dir", grid.Path())
	}
	authority, err := auth.LoadAuthority(grid.AuthorityPath())
	switch {
	case fresh && errors.Is(err, fs.ErrNotExist):
		if authority, err = auth.NewAuthority(grid.ID); err == nil {
			err = authority.Save(grid.AuthorityPath())
		}
	case fresh && err == nil: // the first run was cut short
		grid.ID = authority.Grid()
	}
	return grid, authority, err
}

// assignPorts keeps every address that is still free, and replaces the rest.
func assignPorts(grid *config.Grid, reserved *ports.Set) (err error) {
	addresses := []*string{&grid.Link, &grid.Console}
	for i := range grid.Nodes {
		addresses = append(addresses, &grid.Nodes[i].Address, &grid.Nodes[i].Metrics)
	}
	for i := range grid.Gateways {
		addresses = append(addresses, &grid.Gateways[i].Address, &grid.Gateways[i].Metrics)
	}
	for i := range grid.S3 {
		addresses = append(addresses, &grid.S3[i].Address, &grid.S3[i].Metrics)
	}
	for i, r := range grid.Relays {
		if r.Centre == Centre {
			addresses = append(addresses, &grid.Relays[i].Address, &grid.Relays[i].Metrics)
		}
	}
	var lost []*string
	for _, address := range addresses {
		if *address == "" || !reserved.Keep(*address) {
			lost = append(lost, address)
		}
	}
	for _, address := range lost {
		if *address, err = reserved.Any(); err != nil {
			return err
		}
	}
	return nil
}
