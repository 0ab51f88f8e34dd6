package config

import (
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/base/durable"
)

// orderFile, in a data folder, has the Order under which the folder was written.
const orderFile = "ORDER"

// Order names the sites and the metadata servers as they are numbered. Disks and
// messages hold only the numbers, so every disk and every peer must agree on it.
func (g *Grid) Order() string {
	var sites []string
	for _, site := range g.Sites {
		var servers []string
		for _, server := range g.nodesAt(site, RoleMeta) {
			servers = append(servers, server.Name)
		}
		if len(servers) > 0 {
			sites = append(sites, fmt.Sprintf("%s (%s)", site, strings.Join(servers, ", ")))
		}
	}
	return strings.Join(sites, ", ")
}

// checkOrder refuses a folder that was written under another order. One that does not say, or no longer can, is given this one.
func checkOrder(disk vfs.FS, dir, order string) error {
	path := disk.PathJoin(dir, orderFile)
	text, _ := durable.ReadFile(disk, path)
	switch known, _, _ := strings.Cut(string(text), "\n"); {
	case withChecksum(known+"\n") != string(text):
		// A node must start even on a full disk, and its peers still check its order.
		_ = durable.Replace(disk, path, []byte(withChecksum(order+"\n")))
	case known != order:
		return fmt.Errorf("it was written with `sites` and the metadata servers in the order %s, and the configuration has %s; "+
			"put that order back, or if it never was the grid's, delete %s", known, order, path)
	}
	return nil
}
