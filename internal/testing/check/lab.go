package check

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/admin/fsck"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/testing/adapter"
	"github.com/twinfs/twinfs/internal/testing/faults"
	"github.com/twinfs/twinfs/internal/testing/lab"
)

// RunLab is Run on the grid that `twinfs up` is running in dir. It works through each
// site's first mount, the one that writes behind if it has that too, its two gateways, and a Go client;
// and through the centre's first mount, if there is one.
func RunLab(ctx context.Context, dir string, o Options, recorder *Recorder) error {
	grid, err := config.Load(filepath.Join(dir, config.FileName))
	if err != nil {
		return err
	}
	grid.Link = "" // no cut may hide a server from the check itself
	dialer, err := transport.NewDialer(grid, grid.Credential(config.Admin), "")
	if err != nil {
		return err
	}
	router := metaclient.New(metaclient.Options{Dialer: dialer, Log: slog.New(slog.DiscardHandler)})
	defer router.Close()
	l := &labClients{ctx: ctx, grid: grid, router: router, folder: fmt.Sprint("check-", recorder.now())}
	defer l.close()
	cluster := faults.Lab(grid)
	clients, err := l.connect(cluster)
	if err != nil {
		return err
	}
	return Run(ctx, Target{
		Grid: faults.Grid{Config: grid, Cluster: cluster, Router: router, Clients: clients},
		Dial: l.dial,
		// The project's count begins while its files are changing.
		Prepare: func() error {
			return l.libraries[0].LimitProject(ctx, l.folder, client.Limits{Files: new(int64(math.MaxInt32))})
		},
		Examine: func() error { return Fsck(ctx, dialer) },
	}, o, recorder)
}

// Fsck compares the servers, counts every quota's usage afresh, and looks for each copy.
func Fsck(ctx context.Context, dialer *transport.Dialer) error {
	report, err := fsck.Run(ctx, dialer, fsck.Options{Limit: shownPerPromise})
	if err != nil || !report.Damaged && report.Complete {
		return err
	}
	var text strings.Builder
	report.WriteText(&text)
	return errors.New(text.String())
}

// labClients makes a lab grid's clients, and closes them.
type labClients struct {
	ctx    context.Context
	grid   *config.Grid
	router *metaclient.Router
	folder string

	libraries []*client.Client
	gateways  []*adapter.Gateway
	key       *wire.AccessKey // for the S3 gateways
	logs      []*os.File
}

func (l *labClients) connect(cluster faults.Cluster) (clients []*adapter.Client, err error) {
	state, err := cluster.State(l.ctx)
	if err != nil {
		return nil, err
	}
	running := func(name string) bool {
		return slices.ContainsFunc(state.Processes, func(p lab.ProcessState) bool { return p.Name == name && p.State == "running" })
	}
	for _, site := range append(l.grid.Sites[:], lab.Centre) {
		for _, p := range state.Processes {
			if (p.Name == site+"-mount" || p.Name == site+lab.BehindSuffix) && running(p.Name) {
				mount := adapter.Mount(p.Name, site, adapter.Local(filepath.Join(p.MountPoint, l.folder)))
				mount.WritesBehind = p.WritesBehind
				clients = append(clients, mount)
			}
		}
		if site == lab.Centre {
			continue
		}
		library, err := l.dial(site+"-client", site)
		if err != nil {
			return nil, err
		}
		clients = append(clients, library)
	}
	for _, gateway := range l.grid.Gateways {
		if !running(gateway.Name) {
			continue
		}
		certificate, _ := l.grid.WebCertificate(gateway.Name)
		c, err := adapter.DialGateway(gateway.Name, gateway.Site, gateway.URL()+"/"+l.folder, l.grid.Credential(config.Admin), certificate)
		if err != nil {
			return nil, err
		}
		clients, l.gateways = append(clients, c), append(l.gateways, c.Gateway)
	}
	for _, gateway := range l.grid.S3 {
		if !running(gateway.Name) {
			continue
		}
		c, err := l.dialS3(gateway)
		if err != nil {
			return nil, err
		}
		clients, l.gateways = append(clients, c), append(l.gateways, c.Gateway)
	}
	return clients, nil
}

func (l *labClients) dialS3(gateway config.Gateway) (*adapter.Client, error) {
	if l.key == nil {
		l.key = &wire.AccessKey{Id: rand.Text(), Secret: rand.Text() + rand.Text(), Root: "/", Note: l.folder}
		if err := l.changeKey(&wire.KeyChange{Add: l.key}); err != nil {
			return nil, err
		}
	}
	certificate, _ := l.grid.WebCertificate(gateway.Name)
	return adapter.DialS3(gateway.Name, gateway.Site, gateway.URL()+"/"+l.folder, l.key.Id, l.key.Secret, certificate)
}

func (l *labClients) changeKey(change *wire.KeyChange) error {
	_, err := l.router.Do(l.ctx, &wire.Request{Op: &wire.Request_KeyChange{KeyChange: change}})
	return err
}

func (l *labClients) dial(name, site string) (*adapter.Client, error) {
	log, err := os.Create(lab.LogPath(l.grid.Dir, "check-"+name))
	if err != nil {
		return nil, err
	}
	l.logs = append(l.logs, log)
	c, err := client.Dial(l.ctx, l.grid.Path(), client.Options{Site: site, MetadataCacheBytes: 1 << 20, Log: slog.New(slog.NewTextHandler(log, nil))})
	if err != nil {
		return nil, err
	}
	l.libraries = append(l.libraries, c)
	return adapter.Library(l.ctx, name, site, c, "/"+l.folder), nil
}

func (l *labClients) close() {
	if l.key != nil {
		l.changeKey(&wire.KeyChange{Revoke: l.key.Id}) // it may fail if the check has; nobody else knows the secret
	}
	for _, c := range l.libraries {
		c.Close()
	}
	for _, g := range l.gateways {
		g.Close()
	}
	for _, log := range l.logs {
		log.Close()
	}
}
