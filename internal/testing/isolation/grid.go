package isolation

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// The two users' numbers in the grid, which their centre uses too.
const (
	adaUID     = 2001
	malloryUID = 2002
)

// A site is how clients reach a grid.
type site struct {
	dir  string
	grid *config.Grid
}

func openSite(dir string) (site, error) {
	grid, err := config.Load(filepath.Join(dir, config.FileName))
	return site{dir, grid}, err
}

func (s site) mount() string { return filepath.Join(s.dir, "mnt", "shared") }

func (s site) dialer(credential string) (*transport.Dialer, error) {
	return transport.NewDialer(s.grid, s.grid.Credential(credential), s.grid.Sites[0])
}

// A webClient uses the first site's gateway.
type webClient struct {
	*http.Client
	url string
}

// web shows the credential as its certificate, if one is named.
func (s site) web(credential string) (webClient, error) {
	gateway := s.grid.Gateways[0]
	path, _ := s.grid.WebCertificate(gateway.Name)
	trusted, err := os.ReadFile(path)
	settings := &tls.Config{RootCAs: x509.NewCertPool()}
	if settings.RootCAs.AppendCertsFromPEM(trusted); err == nil && credential != "" {
		settings.Certificates = make([]tls.Certificate, 1)
		settings.Certificates[0], err = tls.LoadX509KeyPair(s.grid.Credential(credential), s.grid.Credential(credential))
	}
	return webClient{&http.Client{Transport: &http.Transport{TLSClientConfig: settings, ForceAttemptHTTP2: true}}, gateway.URL()}, err
}

// do takes the names and values of headers in turn.
func (c webClient) do(ctx context.Context, method, path string, body io.Reader, headers ...string) error {
	req, err := http.NewRequestWithContext(ctx, method, c.url+path, body)
	if err != nil {
		return err
	}
	for pair := range slices.Chunk(headers, 2) {
		req.Header.Set(pair[0], pair[1])
	}
	response, err := c.Do(req)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if _, err = io.Copy(io.Discard, response.Body); response.StatusCode >= http.StatusBadRequest {
		return fmt.Errorf("%s: %s", method, response.Status)
	}
	return err
}

// A grid is `twinfs up`, and a mount with a centre's credential.
type grid struct {
	site
	twinfs  string
	running []*exec.Cmd
}

func startGrid(ctx context.Context, o Options) (_ *grid, err error) {
	g := &grid{twinfs: o.Twinfs}
	if g.dir, err = os.MkdirTemp(o.Dir, "twinfs-isolation-"); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, g.stop())
		}
	}()
	// A short grace period lets the sweep and deletion meet what Mallory leaves, within a run.
	if err := g.up("up", "--dir", g.dir, "--mounts=0", "--rtt", o.RTT.String(), "--set", "grace=4s"); err != nil {
		return nil, err
	}
	if g.site, err = openSite(g.dir); err != nil {
		return nil, err
	}
	if err := g.enrol(ctx); err != nil {
		return nil, err
	}
	return g, g.startMount(ctx)
}

func (g *grid) command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, g.twinfs, args...)
	cmd.Env = append(os.Environ(), "TWINFS_CONFIG="+filepath.Join(g.dir, config.FileName))
	return cmd
}

func (g *grid) run(ctx context.Context, lines ...string) error {
	for _, line := range lines {
		if out, err := g.command(ctx, strings.Fields(line)...).CombinedOutput(); err != nil {
			return fmt.Errorf("twinfs %s: %w: %s", line, err, out)
		}
	}
	return nil
}

func (g *grid) up(args ...string) error {
	cmd := g.command(context.Background(), args...)
	cmd.Stderr = os.Stderr
	out, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return err
	}
	g.running = append(g.running, cmd)
	for lines := bufio.NewScanner(out); lines.Scan(); {
		if strings.HasPrefix(lines.Text(), "ready") {
			return nil // the few lines that follow fit in the pipe
		}
	}
	return errors.New("twinfs up ended before it was ready")
}

// enrol makes the users, their centre and their home directories.
func (g *grid) enrol(ctx context.Context) error {
	if err := g.run(ctx, "centre add centre", "credential issue centre/centre"); err != nil {
		return err
	}
	dialer, err := g.dialer(config.Admin)
	if err != nil {
		return err
	}
	admin := metaclient.New(metaclient.Options{Dialer: dialer})
	defer admin.Close()
	for name, uid := range map[string]uint32{"ada": adaUID, "mallory": malloryUID} {
		err := g.run(ctx, fmt.Sprint("user add ", name, " --uid ", uid), fmt.Sprint("centre map centre ", name, " ", uid), "credential issue user/"+name)
		if err != nil {
			return err
		}
		home := &wire.Create{Dir: root, Name: []byte(name), Mode: syscall.S_IFDIR | 0o700}
		made, err := admin.Do(ctx, &wire.Request{Caller: &wire.Caller{}, Op: &wire.Request_Create{Create: home}})
		if err != nil {
			return err
		}
		chown := &wire.SetAttr{File: made.Attr.Ref(), Change: &wire.AttrChange{Uid: &uid}}
		if _, err := admin.Do(ctx, &wire.Request{Caller: &wire.Caller{}, Op: &wire.Request_SetAttr{SetAttr: chown}}); err != nil {
			return err
		}
	}
	return nil
}

var root = &wire.Ref{Ino: wire.RootIno}

func (g *grid) startMount(ctx context.Context) error {
	if err := os.MkdirAll(g.mount(), 0o755); err != nil {
		return err
	}
	cmd := g.command(context.Background(), "mount", g.mount(), "--credential=centre", "--site", g.grid.Sites[0], "--spool", g.dir, "--log-level=error")
	cmd.Stderr = os.Stderr
	if err := cmd.Start(); err != nil {
		return err
	}
	g.running = append(g.running, cmd)
	for range 600 {
		var outer, inner syscall.Stat_t
		if syscall.Stat(g.dir, &outer) == nil && syscall.Stat(g.mount(), &inner) == nil && outer.Dev != inner.Dev {
			return nil
		}
		if !wait.Sleep(ctx, 50*time.Millisecond) {
			break
		}
	}
	return errors.New("the mount did not appear")
}

// stop removes the grid, unless a part of it did not end well.
func (g *grid) stop() (err error) {
	for _, cmd := range slices.Backward(g.running) {
		err = errors.Join(err, cmd.Process.Signal(syscall.SIGTERM), cmd.Wait())
	}
	if err != nil {
		return fmt.Errorf("stopping the grid, which is left in %s: %w", g.dir, err)
	}
	return os.RemoveAll(g.dir)
}
