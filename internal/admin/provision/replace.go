package provision

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/durable"
)

// Replace puts a new machine in the place of the node with its name. It writes a new
// credential, and a configuration under which all earlier ones are refused.
func Replace(grid *config.Grid, node config.Node) error {
	i := slices.IndexFunc(grid.Nodes, func(n config.Node) bool { return n.Name == node.Name })
	if i < 0 {
		return fmt.Errorf("there is no node %q", node.Name)
	}
	authority, err := auth.LoadAuthority(grid.AuthorityPath())
	if err != nil {
		return err
	}
	// Certificates are dated to the second, so the line is drawn at the next one.
	node.Replaced = time.Now().Unix() + 1
	old, _ := auth.Inspect(grid.Credential(node.Name)) // the file may be gone with its machine
	if max(old.Issued.Unix(), grid.Nodes[i].Replaced) >= node.Replaced {
		return fmt.Errorf("this machine's clock is behind the date of %s's last credential; set it right", node.Name)
	}
	next := *grid
	next.Nodes = slices.Clone(grid.Nodes)
	next.Nodes[i] = node
	if err := next.Validate(); err != nil {
		return err
	}
	time.Sleep(time.Until(time.Unix(node.Replaced, 0)))
	credential, err := authority.IssueToSuccessor(auth.Role(node.Role), node.Name, node.Site, node.Replaced, DefaultLifetime)
	if err != nil {
		return err
	}
	// The old credential stays until the configuration has shut it out, and the new one is known to fit on the disk before that.
	path := grid.Credential(node.Name)
	staged := fmt.Sprintf("%s.new-%d", path, os.Getpid())
	if err := credential.Save(staged); err != nil {
		return err
	}
	err = grid.Update(func(now *config.Grid) error {
		at := slices.Index(now.Nodes, grid.Nodes[i])
		if at < 0 {
			return fmt.Errorf("%s has been changed in %s meanwhile; look at that, and try again", node.Name, now.Path())
		}
		now.Nodes[at] = node
		return nil
	})
	if err != nil {
		return errors.Join(err, os.Remove(staged))
	}
	if err := os.Rename(staged, path); err != nil {
		return err
	}
	return durable.SyncDir(filepath.Dir(path))
}

// MovedWith returns an address on the host of to, if it was on the host of from.
func MovedWith(address, from, to string) string {
	host, port, _ := net.SplitHostPort(address)
	oldHost, _, _ := net.SplitHostPort(from)
	if newHost, _, err := net.SplitHostPort(to); err == nil && address != "" && host == oldHost {
		return net.JoinHostPort(newHost, port)
	}
	return address
}
