// Package lab runs a whole grid on one machine, and breaks it on request.
//
// Every node and mount is a child process that runs the same command as on a
// real machine. The lab itself is their parent, the link between their sites,
// and a control socket. A grid's folder holds:
//
//	cluster.toml, authority.pem, credentials/   as `twinfs init` makes them
//	nodes/NAME   a node's whole disk, and nothing else
//	mnt/NAME     a mount
//	logs/        each process's output
//	saved/       copies of disks, by label
//	spares/      disks that have been swapped out
//	faults/      each disk's faultfs.Switch, shared with its node
//	lab.sock     the control socket
//
// One lab at a time holds a folder. No child outlives the lab, and the lab
// never restarts one by itself: that would hide a crash.
//
// Lock order: lab.faults, then process.mu, then lab.outMu.
//
// Why it is built this way:
//   - journal/005-lab-processes.md
package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/twinfs/twinfs/internal/admin/provision/ports"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/testing/faultfs"
	"github.com/twinfs/twinfs/internal/testing/lab/link"
)

const (
	// DefaultStores is how many stores each site of a new grid has.
	DefaultStores = 3
	maxPerSite    = 256

	// Centre is the place of the mounts that are at neither site.
	Centre = "centre"
	// PlaceFlag tells `twinfs mount` that it is there.
	PlaceFlag = "lab-place"
	// BehindSuffix follows a site's name in that of the mount which Options.BothKinds adds, and of its folder.
	BehindSuffix = "-behind"

	// stopPatience is how long a process has to end in good order.
	stopPatience = 8 * time.Second
	// behindPatience is that for a mount that writes behind, which may wait for a failover.
	behindPatience = 20 * time.Second
)

// Options say what grid to run.
type Options struct {
	Dir         string
	Link        link.Conditions
	Stores      int      // at each site; zero keeps what the grid has
	Mounts      int      // at each site
	Centres     int      // mounts at Centre
	Relays      int      // at Centre
	Tuning      []string // KEY=VALUE; kept in the grid's configuration
	WriteBehind bool     // is passed on to every mount
	KernelCache bool     // likewise, unless that is
	BothKinds   bool     // each site has one more mount, which writes behind
	Program     string   // the build that every process runs until another is installed; empty for this one
	// Out gets the lines that a person watches.
	Out io.Writer
	// Ready is called once, when everything is serving.
	Ready func(grid *config.Grid, mounts []string)
}

func (o Options) validate() error {
	if o.Stores < 0 || o.Stores > maxPerSite || o.Mounts < 0 || o.Mounts > maxPerSite {
		return fmt.Errorf("a site can have 1 to %d stores and 0 to %[1]d mounts", maxPerSite)
	}
	if o.Centres < 0 || o.Centres > maxPerSite || o.Relays < 0 || o.Relays > maxPerSite {
		return fmt.Errorf("the centre can have 0 to %d mounts, and as many relays", maxPerSite)
	}
	return o.Link.Validate()
}

type lab struct {
	grid     *config.Grid
	link     *link.Link
	direct   *transport.Dialer  // goes round the link, so that no cut hides anything
	router   *metaclient.Router // on direct
	servers  []*process
	mounts   []*process
	gateways []*process
	relays   []*process

	ready   atomic.Bool
	crashes chan error // holds the first exit before ready that nobody asked for

	faults  sync.Mutex // one fault at a time
	stopped bool       // guarded by faults

	outMu sync.Mutex
	out   io.Writer
}

// Up runs a grid until ctx ends, and then stops all of it. It fails if a mount could not make its last changes safe.
func Up(ctx context.Context, o Options) (err error) {
	if err := o.validate(); err != nil {
		return err
	}
	if o.Program != "" {
		if o.Program, err = findProgram(o.Program); err != nil {
			return err
		}
	}
	dir, lock, err := claim(o.Dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	var reserved ports.Set
	defer reserved.Release()
	grid, err := prepare(dir, o, &reserved)
	if err != nil {
		return err
	}
	l, err := newLab(grid, o, &reserved)
	if err != nil {
		return err
	}
	defer l.router.Close()
	stopServing, err := l.serve()
	if err != nil {
		return err
	}
	defer stopServing()
	defer func() { err = errors.Join(err, l.stop()) }()

	l.printf("starting %d servers in %s, with a link of %v", len(l.servers), dir, o.Link)
	if err := l.boot(ctx); ctx.Err() == nil && err != nil {
		return err
	} else if err == nil {
		l.announce(o.Ready)
	}
	<-ctx.Done()
	l.printf("stopping; the data stays in %s", dir)
	return nil
}

func newLab(grid *config.Grid, o Options, reserved *ports.Set) (*lab, error) {
	unlinked := *grid
	unlinked.Link = ""
	direct, err := transport.NewDialer(&unlinked, grid.Credential(config.Admin), "")
	if err != nil {
		return nil, err
	}
	places := []string{grid.Sites[0], grid.Sites[1], config.WitnessSite}
	if o.Centres+o.Relays > 0 {
		places = append(places, Centre)
	}
	l := &lab{
		grid: grid, direct: direct, out: o.Out, crashes: make(chan error, 1),
		link: link.New(places, o.Link),
	}
	for _, n := range grid.Nodes {
		p := l.newProcess(n.Name, n.Site, n.Role, n.Name)
		if n.Role == config.RoleWitness {
			p = l.newProcess(n.Name, n.Site, n.Role)
		}
		p.node, p.metrics = n, n.Metrics
		if err := l.attachDisk(p); err != nil {
			return nil, err
		}
		l.servers = append(l.servers, p)
	}
	for _, w := range grid.Gateways {
		p := l.newProcess(w.Name, w.Site, "gateway", w.Name)
		p.web, p.metrics = w.Address, w.Metrics
		l.gateways = append(l.gateways, p)
	}
	for _, w := range grid.S3 {
		p := l.newProcess(w.Name, w.Site, "s3", "serve", w.Name)
		p.web, p.metrics = w.Address, w.Metrics
		l.gateways = append(l.gateways, p)
	}
	for _, r := range grid.RelaysOf(Centre) {
		cacheDir := filepath.Join(grid.Dir, "nodes", r.Name)
		args := []string{config.RoleRelay, r.Name, "--" + PlaceFlag, Centre, "--cache-memory=256MiB"}
		if o.Program == "" { // a relay of 0.4.0 has no cache on disk
			args = append(args, "--cache-dir", cacheDir)
		}
		p := l.newProcess(r.Name, Centre, args...)
		p.web, p.metrics, p.node.Data = r.Address, r.Metrics, cacheDir
		l.relays = append(l.relays, p)
	}
	if err := l.addMounts(o, reserved); err != nil {
		return nil, err
	}
	for _, p := range slices.Concat(l.servers, l.clients(), l.relays) {
		p.program = o.Program
	}
	l.router = metaclient.New(metaclient.Options{Dialer: direct})
	return l, nil
}

func (l *lab) addMounts(o Options, reserved *ports.Set) error {
	if o.Mounts+o.Centres == 0 {
		return nil
	}
	if err := CheckFUSE(filepath.Join(l.grid.Dir, mountsDir)); err != nil {
		l.printf("running without mounts, since FUSE does not work here: %v", err)
		return nil
	}
	var errs []error
	for _, site := range l.grid.Sites {
		for i := range o.Mounts {
			errs = append(errs, l.addMount(site, i, o, reserved, "--site", site))
		}
		if o.BothKinds {
			errs = append(errs, l.addMountAt(site, site+BehindSuffix, site+BehindSuffix, true, reserved, "--site", site))
		}
	}
	for i := range o.Centres { // they prefer each site in turn
		errs = append(errs, l.addMount(Centre, i, o, reserved, "--site", l.grid.Sites[i%2], "--"+PlaceFlag, Centre))
	}
	return cmp.Or(errs...)
}

// addMount adds the mount that has the given index among those at its place.
func (l *lab) addMount(place string, index int, o Options, reserved *ports.Set, flags ...string) error {
	name, folder := place+"-mount", place
	if index > 0 {
		name, folder = name+strconv.Itoa(index+1), folder+"-"+strconv.Itoa(index+1)
	}
	if o.KernelCache && !o.WriteBehind {
		flags = append(flags, "--kernel-cache")
	}
	return l.addMountAt(place, name, folder, o.WriteBehind, reserved, flags...)
}

func (l *lab) addMountAt(place, name, folder string, behind bool, reserved *ports.Set, flags ...string) error {
	point := filepath.Join(l.grid.Dir, mountsDir, folder)
	metrics, err := reserved.Any()
	if err != nil {
		return err
	}
	args := append([]string{"mount", point, "--credential", config.Admin, "--metrics", metrics}, flags...)
	if behind {
		args = append(args, "--write-behind")
	}
	p := l.newProcess(name, place, args...)
	p.mountPoint, p.metrics, p.writesBehind = point, metrics, behind
	l.mounts = append(l.mounts, p)
	return nil
}

// clients returns the processes that keep no data, and outlive their site's servers.
func (l *lab) clients() []*process { return slices.Concat(l.mounts, l.gateways) }

// serve starts the link, the console and the control socket.
func (l *lab) serve() (stop func(), err error) {
	relay, relayErr := net.Listen("tcp", l.grid.Link)
	console, consoleErr := net.Listen("tcp", l.grid.Console)
	control, controlErr := listenControl(l.grid.Dir)
	if err := cmp.Or(relayErr, consoleErr, controlErr); err != nil {
		for _, listener := range []net.Listener{relay, console, control} {
			if listener != nil {
				listener.Close()
			}
		}
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	var services sync.WaitGroup
	services.Go(func() { l.link.Serve(ctx, relay) })
	services.Go(func() { l.serveConsole(ctx, console) })
	services.Go(func() { serveHTTP(ctx, control, http.HandlerFunc(l.serveOrder)) })
	return func() {
		cancel()
		services.Wait()
		os.Remove(filepath.Join(l.grid.Dir, controlSocket))
	}, nil
}

func serveHTTP(ctx context.Context, listener net.Listener, handler http.Handler) {
	server := &http.Server{Handler: handler, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: time.Minute}
	context.AfterFunc(ctx, func() { server.Close() })
	server.Serve(listener)
}

func (l *lab) announce(ready func(*config.Grid, []string)) {
	var points []string
	for _, p := range l.mounts {
		points = append(points, p.mountPoint)
	}
	l.outMu.Lock()
	defer l.outMu.Unlock()
	ready(l.grid, points)
}

// stop ends the mounts while the servers can still hear their last words, and
// then the servers. It returns the failures of mounts that write behind.
func (l *lab) stop() (unsafe error) {
	l.faults.Lock()
	defer l.faults.Unlock()
	l.stopped = true
	l.link.Heal()
	for _, p := range l.servers {
		p.disk.Set(faultfs.None)
		l.slowServer(p, Slowness{})
	}
	signalAll(slices.Concat(l.servers, l.relays), syscall.SIGCONT)
	behind := map[*process]*incarnation{}
	for _, p := range l.mounts {
		if current := p.alive(); p.writesBehind && current != nil {
			behind[p] = current
		}
	}
	err := errors.Join(terminate(l.clients()), Unmount(l.grid.Dir), terminate(l.relays))
	for p, last := range behind {
		if !last.ended() || !last.succeeded {
			unsafe = errors.Join(unsafe, fmt.Errorf("%s may have lost changes that it wrote behind; see %s", p.name, p.logPath))
		}
	}
	// No site is a majority, so with every path cut the last servers to stop
	// cannot take the others' going for a failure and change the membership.
	for _, p := range l.link.Paths() {
		l.link.Cut(p.From, p.To)
	}
	if err = errors.Join(err, terminate(l.servers)); err != nil {
		l.printf("while stopping: %v", err)
	}
	return unsafe
}

func (l *lab) printf(format string, args ...any) {
	l.outMu.Lock()
	defer l.outMu.Unlock()
	fmt.Fprintf(l.out, format+"\n", args...)
}
