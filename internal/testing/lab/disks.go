package lab

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/testing/faultfs"
)

// DiskFaultsFlag is the flag of a server's command that names its disk's faultfs.Switch.
const DiskFaultsFlag = "disk-faults"

// BreakDisk gives the targets' disks a fault, which outlasts their restarts.
// faultfs.None mends them, and undoes FillDisk.
func (r *Remote) BreakDisk(ctx context.Context, fault faultfs.Fault, targets ...string) error {
	return r.tell(ctx, order{Action: breakDisk, Targets: targets, Fault: fault})
}

// FillDisk takes all but so many bytes of the free space on each of the targets' disks.
func (r *Remote) FillDisk(ctx context.Context, leave int64, targets ...string) error {
	return r.tell(ctx, order{Action: fillDisk, Targets: targets, Leave: leave})
}

// SwapDisk kills two nodes and exchanges their disks. Given one node, it exchanges that
// node's disk with its spare, which starts empty. Doing it twice undoes it.
func (r *Remote) SwapDisk(ctx context.Context, nodes ...string) error {
	return r.tell(ctx, order{Action: swapDisk, Targets: nodes})
}

// attachDisk gives a server a sound disk, whatever an earlier lab left it with.
func (l *lab) attachDisk(p *process) (err error) {
	path := filepath.Join(l.grid.Dir, faultsDir, p.name)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	if p.disk, err = faultfs.Share(path); err != nil {
		return err
	}
	p.disk.Set(faultfs.None)
	p.disk.SetSpeed(faultfs.Speed{})
	p.args = append(p.args, "--"+DiskFaultsFlag, path)
	return nil
}

// onDisks acts on the disks of targets that must all have one.
func onDisks(targets []*process, act func(*process)) error {
	if len(withDisks(targets)) < len(targets) {
		return errors.New("only metadata servers, stores and the witness have disks")
	}
	for _, p := range targets {
		act(p)
	}
	return nil
}

func breakDisks(targets []*process, fault faultfs.Fault) error {
	return onDisks(targets, func(p *process) { p.disk.Set(fault) })
}

func fillDisks(targets []*process, leave int64) error {
	return onDisks(targets, func(p *process) { p.disk.Fill(vfs.Default, p.node.Data, leave) })
}

func (l *lab) swapDisks(targets []*process) error {
	if n := len(targets); n < 1 || n > 2 || len(withDisks(targets)) < n {
		return errors.New("name one server, or two")
	}
	if err := kill(targets); err != nil {
		return err
	}
	one, other := targets[0].node.Data, filepath.Join(l.grid.Dir, sparesDir, targets[0].name)
	if len(targets) == 2 {
		other = targets[1].node.Data
	}
	between := filepath.Join(l.grid.Dir, sparesDir, ".moving")
	for _, move := range [][2]string{{one, between}, {other, one}, {between, other}} {
		if err := moveContents(move[0], move[1]); err != nil {
			return err
		}
	}
	return os.Remove(between)
}

// moveContents keeps the folders themselves, either of which may be a file system of its own.
func moveContents(from, to string) error {
	if err := errors.Join(os.MkdirAll(from, 0o700), os.MkdirAll(to, 0o700)); err != nil {
		return err
	}
	entries, err := os.ReadDir(from)
	for _, e := range entries {
		if output, err := exec.Command("mv", filepath.Join(from, e.Name()), to).CombinedOutput(); err != nil {
			return fmt.Errorf("moving %s: %w: %s", from, err, output)
		}
	}
	return err
}

// Anywhere lets Rot choose the offset.
const Anywhere = -1

// Rot flips one bit in a file on a node's disk, whether or not the node is running, and
// returns where. The file is named from the disk's folder; if it is empty, Rot draws one.
func Rot(disk, file string, offset int64, random *rand.Rand) (string, int64, error) {
	root, err := os.OpenRoot(disk)
	if err != nil {
		return "", 0, err
	}
	defer root.Close()
	if file == "" {
		files := filesWithContents(root.FS())
		if len(files) == 0 {
			return "", 0, fmt.Errorf("there is nothing in %s: %w", disk, fs.ErrNotExist)
		}
		file = files[random.IntN(len(files))]
	}
	f, err := root.OpenFile(file, os.O_RDWR, 0)
	if err != nil {
		return "", 0, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return "", 0, err
	}
	if offset == Anywhere {
		offset = random.Int64N(max(info.Size(), 1))
	}
	var b [1]byte
	if _, err := f.ReadAt(b[:], offset); err != nil {
		return "", 0, fmt.Errorf("%s has %d bytes, and none at offset %d: %w", file, info.Size(), offset, err)
	}
	b[0] ^= 1
	_, err = f.WriteAt(b[:], offset)
	return file, offset, err
}

// filesWithContents passes over files that a running node deletes meanwhile.
func filesWithContents(disk fs.FS) (names []string) {
	fs.WalkDir(disk, ".", func(name string, e fs.DirEntry, err error) error {
		if err != nil || !e.Type().IsRegular() {
			return nil
		}
		if info, err := e.Info(); err == nil && info.Size() > 0 {
			names = append(names, name)
		}
		return nil
	})
	return names
}
