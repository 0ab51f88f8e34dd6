package faults

import (
	"context"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/testing/faultfs"
	"github.com/twinfs/twinfs/internal/testing/lab"
	"github.com/twinfs/twinfs/internal/testing/lab/link"
)

// A Cluster is a grid that can be broken: real processes in a lab, or simulated ones.
// Methods with no comment here do as those of lab.Remote do.
type Cluster interface {
	State(ctx context.Context) (*lab.State, error)
	Do(ctx context.Context, action lab.Action, targets ...string) error

	Cut(ctx context.Context, from, to string, oneWay bool) error
	Heal(ctx context.Context) error
	SetLink(ctx context.Context, c link.Conditions) error

	SaveDisk(ctx context.Context, target, label string) error
	Rollback(ctx context.Context, target, label string) error
	BreakDisk(ctx context.Context, fault faultfs.Fault, targets ...string) error
	FillDisk(ctx context.Context, leave int64, targets ...string) error
	SwapDisk(ctx context.Context, nodes ...string) error
	Slow(ctx context.Context, s lab.Slowness, targets ...string) error

	// RotContents damages a byte in about every 300 KB of the contents that a store holds.
	RotContents(ctx context.Context, store string, random *rand.Rand) error
	// RotBit flips one bit in a file on a node's disk, and says where. The file is named
	// from the disk's folder. It may fail if the node has just deleted the file.
	RotBit(ctx context.Context, node string, random *rand.Rand) (file string, offset int64, err error)
	// Retune sets the tuning of the nodes that start from now on.
	Retune(ctx context.Context, tuning config.Tuning) error
}

// Lab returns the Cluster for a grid that `twinfs up` is running.
func Lab(grid *config.Grid) Cluster { return labCluster{lab.Control(grid.Dir), grid} }

type labCluster struct {
	*lab.Remote
	grid *config.Grid
}

func (l labCluster) disk(name string) (string, error) {
	node, ok := l.grid.Node(name)
	if !ok {
		return "", fmt.Errorf("there is no node called %q", name)
	}
	return node.Data, nil
}

func (l labCluster) RotBit(_ context.Context, node string, random *rand.Rand) (string, int64, error) {
	disk, err := l.disk(node)
	if err != nil {
		return "", 0, err
	}
	return lab.Rot(disk, "", lab.Anywhere, random)
}

func (l labCluster) RotContents(_ context.Context, store string, random *rand.Rand) error {
	disk, err := l.disk(store)
	if err != nil {
		return err
	}
	for _, folder := range []string{"packs", "blobs"} {
		filepath.WalkDir(filepath.Join(disk, folder), func(path string, _ fs.DirEntry, _ error) error {
			flipBytes(path, random)
			return nil
		})
	}
	return nil
}

// flipBytes ignores errors: the store may delete the file at any time.
func flipBytes(path string, random *rand.Rand) {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return
	}
	defer f.Close()
	const stride = 300_007
	var b [1]byte
	for at := random.Int64N(stride); ; at += stride {
		if _, err := f.ReadAt(b[:], at); err != nil {
			return
		}
		f.WriteAt([]byte{^b[0]}, at)
	}
}

func (l labCluster) Retune(_ context.Context, tuning config.Tuning) error {
	grid, err := config.Load(l.grid.Path())
	if err != nil {
		return err
	}
	grid.Tuning = tuning
	return grid.Save()
}
