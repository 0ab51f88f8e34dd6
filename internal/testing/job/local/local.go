// Package local runs a whole job on one machine: a new grid, mounts at a centre, and a member on each.
//
// It runs the commands that would be typed on many machines, each as a child process, so that the
// members can be an ordinary user while the mounts are root's. It opens no file on a mount itself.
package local

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/testing/bench"
	"github.com/twinfs/twinfs/internal/testing/job"
	"github.com/twinfs/twinfs/internal/testing/lab"
	"github.com/twinfs/twinfs/internal/testing/packets"
)

// Options describe a run.
type Options struct {
	Twinfs, TwinfsTest string // the programs
	// StartLab runs `twinfs up` in a folder, and returns when the grid is ready.
	StartLab func(dir string, flags ...string) (stop func(), err error)
	Dir      string // an empty folder for the grid
	Results  string

	Mounts     int // that save; as many more read back
	MountFlags []string
	RoundTrip  time.Duration
	TCP        *packets.TCP // if set, the grid is on real packets, and not a lab
	Admin      bool         // the mounts have an administrator's credential, and the members are this user
	Kill       bool         // the primary's site dies in each phase, and is down until that has been read back

	// Tree, if set, is saved in the first phase. Phases has each other's name, and then its flags for `job save`.
	Tree     *bench.Tree
	Phases   [][]string
	Progress io.Writer
}

const (
	machine = "this machine"
	// stranger is the ordinary user when root runs the job. Systems give the number to nobody.
	stranger = 65_000
	// Midway is what a member that has --hold prints, a third of the way through. One of its workers then waits for its input to end.
	Midway = "midway"
)

type run struct {
	Options
	grid
	uid, gid int
	mounts   []mount
	results  *job.Recorder
}

// Check says why a run could not start.
func (o *Options) Check() error {
	const mostMounts = 128
	switch {
	case o.Mounts < 1 || o.Mounts > mostMounts:
		return fmt.Errorf("give 1 to %d mounts", mostMounts)
	case o.RoundTrip < 0:
		return errors.New("a round trip cannot be below zero")
	case o.Kill && o.TCP != nil:
		return errors.New("on real packets each site is one machine, so none can go on alone; leave out --kill")
	case o.TCP != nil && os.Geteuid() != 0:
		return errors.New("real packets need root, to make network namespaces; run this as root, or leave out --tcp")
	case o.Tree != nil && len(o.Tree.Files) < o.Mounts:
		return fmt.Errorf("%s has fewer files than there are mounts; name a larger tree, or give fewer --mounts", o.Tree.Root)
	}
	for _, phase := range o.Phases {
		if len(phase) == 0 {
			return errors.New("a phase needs a name")
		} else if err := job.CheckName(phase[0]); err != nil {
			return err
		}
	}
	if err := lab.CheckFUSE(o.Dir); err != nil {
		return fmt.Errorf("the job needs mounts, and this user cannot make one: %w. Run it as root, or have fuse3 installed and /dev/fuse open to all", err)
	}
	return nil
}

// Run runs the job, and leaves its results in their folder. It stops at the first phase that fails.
func Run(ctx context.Context, o Options) (err error) {
	r := &run{Options: o, uid: os.Geteuid(), gid: os.Getegid()}
	if r.uid == 0 && !o.Admin {
		r.uid, r.gid = stranger, stranger
	}
	if r.results, err = job.NewRecorder(o.Results, "machine"); err != nil {
		return err
	}
	defer r.results.Close()
	if o.Tree != nil {
		copied := filepath.Join(o.Dir, "tree")
		if err := r.copyTree(copied); err != nil {
			return fmt.Errorf("copying %s: %w", o.Tree.Root, err)
		}
		r.Phases = slices.Insert(slices.Clone(o.Phases), 0, []string{"tree", "--tree", copied, "--workers=16"})
	}
	if err := errors.Join(job.ProbeDisk(r.results, machine, o.Dir, 128<<20), r.results.RoundTrip(machine, o.RoundTrip)); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.stop()) }()
	if err := r.start(ctx); err != nil {
		return err
	}
	watching, stopWatching := context.WithCancel(ctx)
	watcher := job.Watcher{Machine: machine, Targets: r.targets, Tunnel: r.link, Results: r.results}
	var watch errgroup.Group
	watch.Go(func() error { return watcher.Run(watching, 500*time.Millisecond) })
	for _, phase := range r.Phases {
		if err == nil {
			err = r.phase(ctx, phase[0], phase[1:])
		}
	}
	stopWatching()
	return errors.Join(err, watch.Wait())
}

func (r *run) say(format string, args ...any) { fmt.Fprintf(r.Progress, format+"\n", args...) }

// copyTree makes a copy that only the members' user can read, and that nobody edits while it is compared.
func (r *run) copyTree(to string) error {
	if err := os.Mkdir(to, 0o700); err != nil {
		return err
	}
	for _, f := range r.Tree.Files {
		if err := copyFile(filepath.Join(r.Tree.Root, string(f.Path)), filepath.Join(to, string(f.Path))); err != nil {
			return err
		}
	}
	var paths []string
	err := filepath.WalkDir(to, func(path string, _ os.DirEntry, err error) error {
		paths = append(paths, path)
		return err
	})
	for _, path := range slices.Backward(paths) { // the top is given away last
		err = cmp.Or(err, os.Lchown(path, r.uid, r.gid))
	}
	r.say("the tree is %s: %s", r.Tree.Root, human.Count(len(r.Tree.Files), "file"))
	return err
}

func copyFile(from, to string) error {
	if err := os.MkdirAll(filepath.Dir(to), 0o700); err != nil {
		return err
	}
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.Create(to)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, target.Close())
}

// phase saves through the first half of the mounts, and reads back through the second.
func (r *run) phase(ctx context.Context, name string, flags []string) error {
	report, err := r.awaitSafe(ctx)
	if err != nil {
		return err
	}
	var kill func() error
	killed := false
	if r.Kill {
		kill = func() error {
			killed = true
			r.say("%s: killing %s, which has the primary", name, report.LeaseSite)
			return errors.Join(r.results.Fault("all servers of "+report.LeaseSite+" were killed"), lab.Control(r.gridDir()).Do(ctx, lab.Kill, report.LeaseSite))
		}
	}
	r.say("%s: saving", name)
	saveErr := r.members(ctx, r.mounts[:r.Mounts], kill, slices.Concat([]string{"save", name}, flags))
	if results, err := job.ReadResults(r.Results); err != nil || !slices.ContainsFunc(results.Parts, func(p job.Part) bool { return p.Phase == name }) {
		return cmp.Or(saveErr, err)
	}
	r.say("%s: reading back through other mounts", name) // even if some saves failed, the rest must be there
	if err := errors.Join(saveErr, r.members(ctx, r.mounts[r.Mounts:], nil, []string{"read", name + "-read", name})); err != nil || !r.Kill {
		return err
	}
	if !killed {
		return fmt.Errorf("%s never got a third of the way through its files, so no site died; give it fewer --files", name)
	}
	return lab.Control(r.gridDir()).Do(ctx, lab.Start, report.LeaseSite)
}

// members runs a member on each of some mounts. If midway is set, it is called when the first has got that far.
func (r *run) members(ctx context.Context, mounts []mount, midway func() error, words []string) error {
	errs := make([]error, len(mounts))
	var group sync.WaitGroup
	for rank, m := range mounts {
		args := slices.Concat([]string{"job"}, words, []string{
			"--folder", filepath.Join(m.point, user), "--rank", strconv.Itoa(rank), "--ranks", strconv.Itoa(len(mounts)),
			"--machine", machine, "--out", r.Results,
		})
		if words[0] == "save" {
			args = append(args, "--metrics", m.metrics)
		}
		if r.uid != os.Geteuid() {
			args = append(args, "--uid", strconv.Itoa(r.uid))
		}
		group.Go(func() {
			if rank == 0 && midway != nil {
				errs[rank] = r.holdMember(ctx, args, midway)
			} else {
				_, errs[rank] = r.output(ctx, r.TwinfsTest, args...)
			}
		})
	}
	group.Wait()
	return cmp.Or(errs...)
}

// holdMember keeps one of a member's files back until midway has returned. So the fault falls inside the phase, however fast that is.
func (r *run) holdMember(ctx context.Context, args []string, midway func() error) error {
	cmd := r.command(ctx, r.TwinfsTest, append(args, "--hold")...)
	proceed, inErr := cmd.StdinPipe()
	said, outErr := cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr); err != nil {
		return err
	}
	return r.runToEnd(cmd, func() (err error) {
		for lines := bufio.NewScanner(said); lines.Scan(); {
			if lines.Text() == Midway {
				err = errors.Join(midway(), proceed.Close())
			}
		}
		return err
	})
}
