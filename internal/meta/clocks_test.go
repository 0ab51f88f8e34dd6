package meta

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/admin/provision/testgrid"
	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/auth/token/certs"
	"github.com/twinfs/twinfs/internal/auth/token/testissuer"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/cluster/witness"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/store"
)

const day = 24 * time.Hour

// A skewedGrid is the real servers, in this process. The metadata servers' times of day can
// be wrong. Setting them back is the same as setting the stores' and clients' ahead.
type skewedGrid struct {
	*testgrid.Grid
	t      *testing.T
	issuer *testissuer.Issuer
	off    [4]atomic.Int64
	stop   func()
}

func newSkewedGrid(t *testing.T) *skewedGrid {
	if os.Getenv("TWINFS_TEST_LONG") == "" {
		t.Skip("needs TWINFS_TEST_LONG=1")
	}
	t.Parallel()
	g := &skewedGrid{Grid: testgrid.New(t), t: t, issuer: testissuer.Start(t, time.Hour), stop: func() {}}
	g.Tuning.Grace, g.Issuers = 400*time.Millisecond, []config.Issuer{g.issuer.Trust("ada")}
	g.check(g.Save())
	t.Cleanup(func() { g.stop() })
	return g
}

func (g *skewedGrid) check(err error) {
	g.t.Helper()
	if err != nil {
		g.t.Fatal(err)
	}
}

func (g *skewedGrid) eventually(what string, try func() error) {
	g.t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		if err := try(); err == nil {
			return
		} else if time.Now().After(deadline) {
			g.t.Fatalf("%s: %v", what, err)
		}
	}
}

func (g *skewedGrid) step(off ...time.Duration) {
	for i := range off {
		g.off[i].Store(int64(off[i]))
	}
}

// restart stops every server, steps the clocks, and starts those whose names have a prefix.
func (g *skewedGrid) restart(prefix string, off ...time.Duration) {
	g.stop()
	g.step(off...)
	ctx, cancel := context.WithCancel(context.Background())
	var servers sync.WaitGroup
	g.stop = func() { cancel(); servers.Wait() }
	start := func(node config.Node, run func(context.Context, *config.Grid, string, vfs.FS, *slog.Logger) error) {
		if strings.HasPrefix(node.Name, prefix) {
			servers.Go(func() {
				if err := run(ctx, g.Grid.Grid, node.Name, vfs.Default, slog.New(slog.NewTextHandler(g.t.Output(), nil)).With("node", node.Name)); err != nil && ctx.Err() == nil {
					g.t.Errorf("%s: %v", node.Name, err)
				}
			})
		}
	}
	for _, node := range g.Stores() {
		start(node, store.Run)
	}
	for i, node := range g.Metas() {
		start(node, func(ctx context.Context, grid *config.Grid, name string, fs vfs.FS, log *slog.Logger) error {
			return run(ctx, grid, name, fs, log, func() time.Time { return time.Now().Add(time.Duration(g.off[i].Load())) })
		})
	}
	start(g.Voters()[4], witness.Run)
}

func (g *skewedGrid) dial(dialer *transport.Dialer) *client.Client {
	c, err := client.Dial(transport.WithDialer(g.t.Context(), dialer), "", client.Options{})
	g.check(err)
	g.t.Cleanup(func() { c.Close() })
	return c
}

var storedContents = bytes.Repeat([]byte("too long to go inline in the journal "), 20_000)

// begin starts the grid, with the user ada and a file.
func (g *skewedGrid) begin(off ...time.Duration) *client.Client {
	g.restart("", off...)
	admin := g.dial(g.Dialer(config.Admin))
	g.eventually("the first save", func() error { return admin.WriteFile(g.t.Context(), "first", storedContents, 0o644) })
	router := metaclient.New(metaclient.Options{Dialer: g.Dialer(config.Admin)})
	defer router.Close()
	add := &wire.AccountChange{Op: &wire.AccountChange_AddUser_{AddUser: &wire.AccountChange_AddUser{Name: "ada"}}}
	_, err := router.Do(g.t.Context(), &wire.Request{Op: &wire.Request_AccountChange{AccountChange: add}})
	g.check(err)
	return admin
}

func (g *skewedGrid) withToken(token string) *transport.Dialer {
	guest := &transport.Dialer{Grid: g.Grid.Grid, Cred: g.Issue(auth.RoleGuest, "guest"), Site: g.Sites[0]}
	dialer, err := certs.Dialer(g.t.Context(), guest, func(context.Context) (*wire.Proof, error) { return &wire.Proof{Token: token}, nil })
	g.check(err)
	return dialer
}

func (g *skewedGrid) read(c *client.Client, name string) {
	g.t.Helper()
	got, err := c.ReadFile(g.t.Context(), name)
	if g.check(err); !bytes.Equal(got, storedContents) {
		g.t.Fatalf("%s has other contents", name)
	}
}

func TestOpenFilesOutliveARestartOfAllServersWithOtherClocks(t *testing.T) {
	g := newSkewedGrid(t)
	admin := g.begin(-3*time.Hour, 5*time.Hour, 0, 0)
	save := func(f *client.File) error {
		_, err := f.Write(storedContents)
		return errors.Join(err, f.Close())
	}
	for i, off := range []time.Duration{-9 * time.Hour, 9 * time.Hour, -time.Hour} {
		during, after := fmt.Sprint("during", i), fmt.Sprint("after", i)
		reader, err := admin.Open(t.Context(), "first")
		g.check(err)
		hasty, err := admin.Create(t.Context(), during)
		g.check(err)
		patient, err := admin.Create(t.Context(), after)
		g.check(err)
		stopped := time.Now()
		g.restart("", off, 2*off, off/2, -off)
		// A client waits out an outage of 5 s, and must refuse changes in a long one. A slow disk makes a restart long.
		err = save(hasty)
		if errors.Is(err, wire.ReadOnly) && time.Since(stopped) >= 5*time.Second {
			g.eventually("the end of the restart", func() error { return admin.WriteFile(t.Context(), during, storedContents, 0o644) })
		} else {
			g.check(err)
		}
		g.check(save(patient))
		_, err = io.ReadAll(reader)
		g.check(errors.Join(err, reader.Close()))
		g.read(admin, during)
		g.read(admin, after)
	}
}

func TestASiteRestartedAloneServesReadsWhateverItsClocks(t *testing.T) {
	g := newSkewedGrid(t)
	admin := g.begin(-day, -day, -day, -day)
	token := g.issuer.Token(nil)
	ada := g.dial(g.withToken(token))
	g.read(ada, "first")
	for _, site := range g.Sites {
		g.restart(site, -20*time.Hour, 11*time.Hour, day, -5*time.Hour)
		g.read(admin, "first")
		g.read(ada, "first") // with a short-lived certificate whose clock has died
		g.read(g.dial(g.withToken(token)), "first")
	}
}

func TestACertificateLastsAsLongAsItsTokenWhateverTheClocks(t *testing.T) {
	for _, off := range []time.Duration{-day, day} {
		t.Run(off.String(), func(t *testing.T) {
			g := newSkewedGrid(t)
			g.begin(off, off, off, off)
			ada := g.dial(g.withToken(g.issuer.Token(nil)))
			g.check(ada.WriteFile(t.Context(), "ada's", storedContents, 0o644))
			g.read(ada, "ada's")

			brief := g.withToken(g.issuer.Token(testissuer.Claims{"exp": time.Now().Unix() + 10}))
			channel, err := brief.Dial(g.Stores()[0])
			g.check(err)
			defer channel.Close()
			g.check(transport.Ping(t.Context(), channel))
			g.eventually("the certificate's end", func() error {
				if transport.Ping(t.Context(), channel) == nil {
					return errors.New("the store still answers")
				}
				return nil
			})
		})
	}
}

func TestKL39WrongClocksDoNotEmptyTheTrash(t *testing.T) {
	g := newSkewedGrid(t)
	admin, ctx := g.begin(), t.Context()
	// A file in "brief" shows when the trash has been looked through.
	for dir, keep := range map[string]time.Duration{"kept": time.Hour, "brief": time.Second} {
		g.check(errors.Join(admin.Mkdir(ctx, dir, 0o755), admin.SetTrash(ctx, dir, keep)))
	}
	discard := func(name string) {
		g.eventually("a save", func() error { return admin.WriteFile(ctx, name, nil, 0o644) })
		g.check(admin.Remove(ctx, name))
	}
	count := func(dir string) (n int) {
		for _, err := range admin.Trash(ctx, dir) {
			g.check(err)
			n++
		}
		return n
	}
	// If a server has been out of sync, what is due passes to the safety net. That is listed too, but no project is charged for it.
	charged := func(dir string) int64 {
		project, err := admin.ProjectOf(ctx, dir)
		g.check(err)
		return project.DeletedFiles
	}
	expectKept := func(when string) {
		g.eventually("the expiry of what is due", func() error {
			if count("brief") > 0 && charged("brief") > 0 {
				return errors.New("it is still there")
			}
			return nil
		})
		if n, own := count("kept"), charged("kept"); n != 1 || own != 1 {
			t.Fatalf("%s, the trash has %d files, and its project is charged for %d", when, n, own)
		}
	}

	g.step(-2*day, -2*day, -2*day, -2*day)
	discard("kept/file")
	discard("brief/file")
	g.step(2*day, 2*day, 2*day, 2*day)
	expectKept("after every clock was stepped back and then ahead")

	g.step(0, 0, 0, 0)
	g.check(admin.ShortenTrash(ctx, "brief", 3*time.Second))
	discard("brief/file")
	g.restart("", 2*day, 2*day, 2*day, 0)
	expectKept("after a restart with three clocks ahead")

	discard("brief/file")
	g.restart("", 30*day, 30*day, 30*day, 30*day)
	expectKept("after a restart with every clock ahead")
}

func TestKL74ASlowClockSparesNoTokenFromARevocation(t *testing.T) {
	for name, atFirst := range map[string]time.Duration{"from the start": -time.Hour, "after a step": 0} {
		t.Run(name, func(t *testing.T) {
			g := newSkewedGrid(t)
			g.begin(atFirst, atFirst, atFirst, atFirst)
			ada := g.dial(g.withToken(g.issuer.Token(nil)))
			g.read(ada, "first")
			g.step(-time.Hour, -time.Hour, -time.Hour, -time.Hour)
			router := metaclient.New(metaclient.Options{Dialer: g.Dialer(config.Admin)})
			defer router.Close()
			revoke := &wire.AccountChange{Op: &wire.AccountChange_Revoke_{Revoke: &wire.AccountChange_Revoke{Holder: "user/ada"}}}
			_, err := router.Do(t.Context(), &wire.Request{Op: &wire.Request_AccountChange{AccountChange: revoke}})
			g.check(err)
			if _, err := ada.Stat(t.Context(), "first"); !errors.Is(err, wire.Unauthorized) {
				t.Errorf("her token gives %v", err)
			}
			guest := &transport.Dialer{Grid: g.Grid.Grid, Cred: g.Issue(auth.RoleGuest, "guest"), Site: g.Sites[0]}
			g.eventually("a new token", func() error {
				_, err := certs.Dialer(t.Context(), guest, func(context.Context) (*wire.Proof, error) { return &wire.Proof{Token: g.issuer.Token(nil)}, nil })
				return err
			})
		})
	}
}

func TestX3624ASlowClockSparesNoTokenOfTheLastSeconds(t *testing.T) {
	g := newSkewedGrid(t)
	const slow = -900 * time.Millisecond
	g.begin(slow, slow, slow, slow)
	g.read(g.dial(g.withToken(g.issuer.Token(nil))), "first")
	router := metaclient.New(metaclient.Options{Dialer: g.Dialer(config.Admin)})
	defer router.Close()
	time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second))) // so that its date is not rounded down
	token := g.issuer.Token(testissuer.Claims{"iat": time.Now().Unix()})
	revoke := &wire.AccountChange{Op: &wire.AccountChange_Revoke_{Revoke: &wire.AccountChange_Revoke{Holder: "user/ada"}}}
	_, err := router.Do(t.Context(), &wire.Request{Op: &wire.Request_AccountChange{AccountChange: revoke}})
	g.check(err)
	guest := &transport.Dialer{Grid: g.Grid.Grid, Cred: g.Issue(auth.RoleGuest, "guest"), Site: g.Sites[0]}
	dialer, err := certs.Dialer(t.Context(), guest, func(context.Context) (*wire.Proof, error) { return &wire.Proof{Token: token}, nil })
	if err == nil {
		_, err = g.dial(dialer).Stat(t.Context(), "first")
	}
	if !errors.Is(err, wire.Unauthorized) {
		t.Errorf("her token gives %v", err)
	}
}
