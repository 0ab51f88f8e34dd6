package lab

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/net/transport"
)

// nagInterval is how often a slow start says what it is waiting for.
const nagInterval = 15 * time.Second

// boot starts everything, and returns when it is serving or a process has
// failed. It has no time limit: a server may have much to catch up on, and a
// grid that was left broken can be mended with `twinfs lab` meanwhile.
func (l *lab) boot(ctx context.Context) error {
	for _, stage := range []struct {
		processes []*process
		serving   func(context.Context) error
	}{{l.servers, l.serversReady}, {l.relays, l.allAnswer(l.relays)}, {l.clients(), l.allAnswer(l.clients())}} {
		l.faults.Lock()
		_, err := startAll(stage.processes)
		l.faults.Unlock()
		if err != nil {
			return err
		}
		if err := l.await(ctx, stage.serving); err != nil {
			return err
		}
	}
	l.ready.Store(true)
	return nil
}

func (l *lab) await(ctx context.Context, serving func(context.Context) error) error {
	nag := time.NewTicker(nagInterval)
	defer nag.Stop()
	for {
		why := serving(ctx)
		if why == nil {
			return nil
		}
		select {
		case err := <-l.crashes:
			return err
		case <-ctx.Done():
			return ctx.Err()
		case <-nag.C:
			l.printf("still starting: %v", why)
		case <-time.After(pollInterval):
		}
	}
}

func (l *lab) crashed(err error) {
	if l.ready.Load() {
		l.printf("%v", err)
		return
	}
	select {
	case l.crashes <- err:
	default:
	}
}

func (l *lab) serversReady(ctx context.Context) error {
	report := status.Collect(ctx, l.grid, l.router)
	var late []string
	for _, n := range report.Nodes {
		// An operator may have drained or removed a store in an earlier run.
		// Gateways and relays are started later.
		if n.KeepsData() && n.State != status.Up && n.State != status.Draining && n.State != status.Gone {
			late = append(late, n.Name+" is "+n.State)
		}
	}
	if report.Mode != status.TwoSite || len(late) > 0 {
		return fmt.Errorf("the grid is %s", strings.Join(slices.Insert(late, 0, string(report.Mode)), "; "))
	}
	// After a restart, the membership and the list of stores still tell of the last run.
	for _, p := range l.servers {
		if err := l.answers(ctx, p); err != nil {
			return fmt.Errorf("%s: %w", p.name, err)
		}
	}
	return nil
}

func (l *lab) allAnswer(processes []*process) func(context.Context) error {
	return func(ctx context.Context) error {
		for _, p := range processes {
			if err := l.answers(ctx, p); err != nil {
				return fmt.Errorf("%s: %w", p.name, err)
			}
			if _, err := os.Stat(p.mountPoint); p.mountPoint != "" && err != nil {
				return err
			}
		}
		return nil
	}
}

// answers checks that a server, gateway or relay accepts calls, or that a mount is in place.
func (l *lab) answers(ctx context.Context, p *process) error {
	if p.web != "" {
		conn, err := net.DialTimeout("tcp", p.web, time.Second)
		if err != nil {
			return err
		}
		return conn.Close()
	}
	if p.mountPoint != "" {
		if !Mounted(p.mountPoint) {
			return errors.New("it has not mounted yet")
		}
		return nil
	}
	channel, err := l.direct.Dial(p.node)
	if err != nil {
		return err
	}
	defer channel.Close()
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	return transport.Ping(ctx, channel)
}
