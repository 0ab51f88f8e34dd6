package local

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/twinfs/twinfs/internal/admin/provision"
	"github.com/twinfs/twinfs/internal/admin/provision/ports"
	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/testing/job"
	"github.com/twinfs/twinfs/internal/testing/lab"
	"github.com/twinfs/twinfs/internal/testing/packets"
)

const (
	user, centre = "ada", "harwell"
	// patience is for a start, or for a site to catch up.
	patience = 10 * time.Minute
	// stopPatience is how long a child has to end in good order.
	stopPatience = 30 * time.Second
)

// A grid is what a run has started.
type grid struct {
	config  *config.Grid
	centre  *packets.Place // nil in a lab
	link    int            // the process that carries the traffic between places
	targets []job.Target
	exits   chan error // holds the first exit that nobody asked for
	stops   []func()
}

type mount struct{ point, metrics string }

func (r *run) gridDir() string { return filepath.Join(r.Dir, "grid") }

func (r *run) stop() error {
	for _, stop := range slices.Backward(r.stops) {
		stop()
	}
	return lab.Unmount(r.gridDir())
}

func (r *run) start(ctx context.Context) error {
	r.exits = make(chan error, 1)
	start := r.startLab
	if r.TCP != nil {
		start = r.startOnPackets
	}
	if err := start(ctx); err != nil {
		return err
	}
	if _, err := r.awaitSafe(ctx); err != nil {
		return err
	}
	steps, credential := []string{"user add " + user + " --home /" + user}, config.Admin
	if !r.Admin {
		credential = centre
		steps = append(steps, "centre add "+centre, fmt.Sprint("centre map ", centre, " ", user, " ", r.uid),
			fmt.Sprint("centre map ", centre, " ", user, " ", r.gid, " --group"), "credential issue centre/"+centre)
	} else if r.uid != 0 {
		steps[0] += fmt.Sprint(" --uid ", r.uid)
	}
	for _, step := range steps {
		if _, err := r.output(ctx, r.Twinfs, strings.Fields(step)...); err != nil {
			return err
		}
	}
	r.say("%s at a centre will save, and %d more will read back, as uid %d with the credential %s", human.Count(r.Mounts, "mount"), r.Mounts, r.uid, credential)
	return r.startMounts(ctx, credential)
}

func (r *run) startLab(ctx context.Context) error {
	// The lab's link reaches a centre only if the lab has a mount there. That one stays idle.
	stop, err := r.StartLab(r.gridDir(), "--mounts=0", "--centres=1", "--rtt="+r.RoundTrip.String())
	if err != nil {
		return err
	}
	r.stops = append(r.stops, stop)
	if r.config, err = config.Load(filepath.Join(r.gridDir(), config.FileName)); err != nil {
		return err
	}
	for _, n := range r.config.Nodes {
		r.watch(nil, n.Name, n.Role, n.Metrics)
	}
	state, err := lab.Control(r.gridDir()).State(ctx)
	if err != nil {
		return err
	}
	node, err := procfs.NewProc(state.Processes[0].PID)
	if err != nil {
		return err
	}
	stat, err := node.Stat()
	r.link = stat.PPID // the lab is its nodes' parent, and their link
	r.say("started a lab with a round trip of %v", r.RoundTrip)
	return err
}

// startOnPackets lays the grid out as on real machines, with one for each site.
func (r *run) startOnPackets(context.Context) error {
	network, err := packets.New(4, r.RoundTrip, *r.TCP)
	if err != nil {
		return err
	}
	r.stops, r.centre, r.link = append(r.stops, network.Close), network.Places[3], os.Getpid()
	at := map[string]*packets.Place{config.WitnessSite: network.Places[2]}
	machines := provision.Machines{Witness: at[config.WitnessSite].Address, FirstPort: 7400, MetricsOffset: 2000, Data: "nodes"}
	for i, site := range provision.DefaultSites {
		at[site] = network.Places[i]
		hosts := func(n int) string {
			return site + "=" + strings.Join(slices.Repeat([]string{at[site].Address}, n), ",")
		}
		machines.Metas, machines.Stores = append(machines.Metas, hosts(2)), append(machines.Stores, hosts(lab.DefaultStores))
	}
	if r.config, err = machines.Plan(r.gridDir()); err != nil {
		return err
	}
	r.config.Tuning.CacheBytes = config.SmallCache // as in a lab, since all share one machine's memory
	if _, err := provision.Create(r.config, provision.DefaultLifetime); err != nil {
		return err
	}
	for _, n := range r.config.Nodes {
		args := []string{n.Role, n.Name}
		if n.Role == config.RoleWitness {
			args = args[:1]
		}
		if err := r.serve(at[n.Site], n.Name, args...); err != nil {
			return err
		}
		r.watch(at[n.Site], n.Name, n.Role, n.Metrics)
	}
	r.say("started a grid on real packets of %d bytes, with %s and a round trip of %v", r.TCP.MTU, network.Algorithm, r.RoundTrip)
	return nil
}

func (r *run) watch(at *packets.Place, name, role, metrics string) {
	target := job.Target{Name: name, Role: role, Metrics: metrics}
	if at != nil {
		target.Client = &http.Client{Transport: &http.Transport{DialContext: at.Dial}}
	}
	r.targets = append(r.targets, target)
}

// startMounts has each reader prefer the site that the mount whose files it reads does not.
func (r *run) startMounts(ctx context.Context, credential string) error {
	reserved := new(ports.Set)
	r.stops = append(r.stops, reserved.Release)
	for i := range 2 * r.Mounts {
		name, site := "saver"+strconv.Itoa(i), r.config.Sites[i%2]
		if rank := i - r.Mounts; rank >= 0 {
			name, site = "reader"+strconv.Itoa(rank), r.config.Sites[1-(rank+1)%r.Mounts%2]
		}
		metrics, err := reserved.Any()
		m := mount{filepath.Join(r.gridDir(), "mnt", name), metrics}
		if err = errors.Join(err, os.MkdirAll(m.point, 0o755)); err != nil {
			return err
		}
		args := append([]string{"mount", m.point, "--site", site, "--credential", credential, "--metrics", metrics}, r.MountFlags...)
		if r.centre == nil {
			args = append(args, "--"+lab.PlaceFlag, lab.Centre)
		}
		if err := r.serve(r.centre, name, args...); err != nil {
			return err
		}
		r.watch(r.centre, name, job.RoleMount, metrics)
		r.mounts = append(r.mounts, m)
	}
	for _, folder := range []string{r.Dir, r.gridDir(), filepath.Join(r.gridDir(), "mnt")} {
		if err := os.Chmod(folder, 0o711); err != nil { // the members' way to the mounts, whatever the umask
			return err
		}
	}
	return r.await(ctx, "the mounts", func() bool {
		return !slices.ContainsFunc(r.mounts, func(m mount) bool { return !lab.Mounted(m.point) })
	})
}

// awaitSafe waits until every node is up, and every file is at both sites.
func (r *run) awaitSafe(ctx context.Context) (report status.Report, err error) {
	err = r.await(ctx, "every file to be at both sites", func() bool {
		report = status.Report{}
		text, _ := r.output(ctx, r.Twinfs, "status", "--json") // it fails while the grid is unwell
		return json.Unmarshal(text, &report) == nil && report.Healthy() && report.SingleSiteFiles == 0 && report.StoresInSurvey == 0
	})
	return report, err
}

func (r *run) await(ctx context.Context, what string, done func() bool) error {
	for deadline := time.Now().Add(patience); !done(); {
		switch {
		case len(r.exits) > 0:
			return <-r.exits
		case time.Now().After(deadline):
			return fmt.Errorf("waited %v for %s", patience, what)
		case !wait.Sleep(ctx, 200*time.Millisecond):
			return ctx.Err()
		}
	}
	return nil
}

func (r *run) command(ctx context.Context, program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Env = append(os.Environ(), "TWINFS_CONFIG="+r.config.Path(), "TWINFS_SITE=", "TWINFS_CREDENTIAL="+config.Admin)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	cmd.Cancel, cmd.WaitDelay = func() error { return cmd.Process.Signal(syscall.SIGTERM) }, stopPatience
	return cmd
}

// runAt runs a command to its end, on one thread, since Pdeathsig follows the thread.
func runAt(at *packets.Place, cmd *exec.Cmd, meanwhile func() error) error {
	work := func() error {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		if err := cmd.Start(); err != nil {
			return err
		}
		return errors.Join(meanwhile(), cmd.Wait())
	}
	if at == nil {
		return work()
	}
	return at.Do(work)
}

func nothing() error { return nil }

// runToEnd runs a command at the centre. If that fails, the error is what it said.
func (r *run) runToEnd(cmd *exec.Cmd, meanwhile func() error) error {
	var complaint bytes.Buffer
	cmd.Stderr = &complaint
	err := runAt(r.centre, cmd, meanwhile)
	if err != nil && complaint.Len() > 0 {
		return errors.New(strings.TrimSpace(complaint.String()))
	}
	return err
}

func (r *run) output(ctx context.Context, program string, args ...string) ([]byte, error) {
	var output bytes.Buffer
	cmd := r.command(ctx, program, args...)
	cmd.Stdout = &output
	err := r.runToEnd(cmd, nothing)
	return output.Bytes(), err
}

// serve starts a node or a mount, which runs until the grid is stopped.
func (r *run) serve(at *packets.Place, name string, args ...string) error {
	path := lab.LogPath(r.gridDir(), name)
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	log, err := os.Create(path)
	if err != nil {
		return err
	}
	child := wait.NewWorkers()
	cmd := r.command(child.Context(), r.Twinfs, args...)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(cmd.Env, "TWINFS_CREDENTIAL="), log, log
	child.SpawnAlways(func() {
		defer log.Close()
		err := runAt(at, cmd, nothing)
		select {
		case r.exits <- fmt.Errorf("%s has ended: %w; its log is %s", name, cmp.Or(err, errors.New("it was told to")), path):
		default:
		}
	})
	r.stops = append(r.stops, child.Stop)
	return nil
}
