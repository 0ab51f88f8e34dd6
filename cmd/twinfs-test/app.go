package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/auth/token/login"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/testing/lab"
)

// app is what commands share: the global flags, and what follows from them.
type app struct {
	configPath string
	site       string
	credential string
	twinfs     string

	builtIn string // the folder of a twinfs that was built for this run
}

func (a *app) close() {
	if a.builtIn != "" {
		os.RemoveAll(a.builtIn)
	}
}

// grid loads the configuration that was named or, failing that, the one here.
func (a *app) grid() (*config.Grid, error) {
	if a.configPath != "" {
		return config.Load(a.configPath)
	}
	if path, err := config.Here(config.FileName, filepath.Join("twinfs-grid", config.FileName)); err != nil {
		return nil, err
	} else if path != "" {
		return config.Load(path)
	}
	return nil, errors.New("no grid was named; give --config or set TWINFS_CONFIG, or start one with `twinfs up`")
}

func (a *app) dialer() (*transport.Dialer, error) {
	grid, err := a.grid()
	if err != nil {
		return nil, err
	}
	return login.Dialer(context.Background(), grid, a.credentialPath(grid), a.site)
}

func (a *app) client(ctx context.Context) (*client.Client, error) {
	grid, err := a.grid()
	if err != nil {
		return nil, err
	}
	return client.Dial(ctx, grid.Path(), client.Options{
		Credential: a.credentialPath(grid), Site: a.site, Umask: 0o022, Log: slog.New(slog.DiscardHandler),
	})
}

// credentialPath resolves --credential, which is a name, a path or empty.
func (a *app) credentialPath(grid *config.Grid) string {
	path := a.credential
	if path != "" && !strings.Contains(path, "/") && filepath.Ext(path) != ".pem" {
		return grid.Credential(path)
	}
	return path
}

// labMounts returns the addresses of the metrics of a lab's running mounts.
func (a *app) labMounts(ctx context.Context) (addresses []string, err error) {
	grid, err := a.grid()
	if err != nil {
		return nil, err
	}
	state, err := lab.Control(grid.Dir).State(ctx)
	if err != nil {
		return nil, err
	}
	for _, p := range state.Processes {
		if p.MountPoint != "" && p.State == "running" {
			addresses = append(addresses, p.Metrics)
		}
	}
	return addresses, nil
}

// program returns the path of twinfs. It builds one if there is none beside this program, as under `go run`.
func (a *app) program() (string, error) {
	if a.twinfs != "" {
		return filepath.Abs(a.twinfs)
	}
	self, err := os.Executable()
	if err != nil {
		return "", err
	}
	beside := filepath.Join(filepath.Dir(self), "twinfs")
	if info, err := os.Stat(beside); err == nil && !info.IsDir() {
		return beside, nil
	}
	if a.builtIn, err = os.MkdirTemp("", "twinfs-"); err != nil {
		return "", err
	}
	if output, err := exec.Command("go", "build", "-o", a.builtIn, "github.com/twinfs/twinfs/cmd/twinfs").CombinedOutput(); err != nil {
		return "", fmt.Errorf("there is no %s, and building one failed; give --twinfs, or run this in the source tree: %w: %s", beside, err, output)
	}
	a.twinfs = filepath.Join(a.builtIn, "twinfs")
	return a.twinfs, nil
}

// startGrid runs `twinfs up` as a child. Were the lab in this process, each node
// that it started would inherit the workers' open files, and close them.
func (a *app) startGrid(dir string, flags ...string) (stop func(), err error) {
	program, err := a.program()
	if err != nil {
		return nil, err
	}
	up := exec.Command(program, append([]string{"up", "--dir", dir}, flags...)...)
	up.Stderr = os.Stderr
	up.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	runtime.LockOSThread() // Pdeathsig follows the thread
	output, err := up.StdoutPipe()
	if err == nil {
		err = up.Start()
	}
	if err != nil {
		return nil, err
	}
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if strings.HasPrefix(lines.Text(), "ready") {
			return func() {
				up.Process.Signal(syscall.SIGTERM)
				io.Copy(io.Discard, output)
				up.Wait()
			}, nil
		}
	}
	return nil, fmt.Errorf("the grid did not start: %w", up.Wait())
}
