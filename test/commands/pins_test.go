package commands

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/test/gridtest"
)

var relays = []string{"centre-relay1", "centre-relay2"}

func sumOf(g *gridtest.Grid, metric string) float64 {
	return g.Metric(relays[0], metric) + g.Metric(relays[1], metric)
}

func TestAPinnedTreeIsReadWithoutTheSites(t *testing.T) {
	g, m, here, there := startTwoCentres(t, "--relays=2")
	home, admin, set := here+"/ada", g.Client(gridtest.North), map[string][]byte{}
	succeed(t, admin.MkdirAll(t.Context(), "/ada/set/sub", 0o755))
	for i, size := range []int{0, 10, 70_000, 1 << 20, 5<<20 + 3, 9 << 20} {
		name := fmt.Sprint("/ada/set/sub/", i)
		set[name] = noise(size)
		succeed(t, admin.WriteFile(t.Context(), name, set[name], 0o644))
	}
	g.WaitHealthy()
	m.expect(localAda, home, "twinfs warm --centre --keep 3d set; twinfs warm --list", ok, "in 6 files of "+home+"/set", "whole", "1 pin;")

	// A new mount has nothing in its cache. Short reads in no order ask for other blocks than a whole file's do.
	epoch := func() (fetched float64) {
		top, before := g.AddMount(gridtest.South, "--credential=centre", "--cache-memory=2MiB"), sumOf(g, "twinfs_relay_fetched_bytes_total")
		succeed(t, admin.Chmod(t.Context(), "/ada", 0o755))
		served := sumOf(g, "twinfs_relay_served_bytes_total")
		for name, want := range set {
			f, err := os.Open(top + name)
			succeed(t, err)
			for at, part := len(want)-5000, make([]byte, 5000); at > 0; at -= 700_001 {
				if _, err := f.ReadAt(part, int64(at)); err != nil || !bytes.HasPrefix(want[at:], part) {
					t.Errorf("%s is wrong at %d: %v", name, at, err)
				}
			}
			succeed(t, f.Close())
			if got, err := os.ReadFile(top + name); err != nil || !bytes.Equal(got, want) {
				t.Errorf("%s is wrong: %v", name, err)
			}
		}
		if sumOf(g, "twinfs_relay_served_bytes_total") == served {
			t.Error("the relays served nothing")
		}
		return sumOf(g, "twinfs_relay_fetched_bytes_total") - before
	}
	restart := func(meanwhile func(path string)) {
		g.Kill(relays...)
		succeed(t, filepath.WalkDir(g.Disk(relays[0]), func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() {
				meanwhile(path)
			}
			return err
		}))
		g.Start(relays...)
		for _, relay := range relays {
			gridtest.Eventually(t, relay+" to serve", func() error {
				r, _ := g.Config().Relay(relay)
				_, err := gridtest.HTTPGet("http://" + r.Metrics + "/readyz")
				return err
			})
		}
	}
	restart(func(path string) {
		if held, _ := os.ReadFile(path); bytes.Contains(held, set["/ada/set/sub/5"][:32]) {
			t.Errorf("%s is not encrypted", path)
		}
	})
	if fetched := epoch(); fetched > 0 {
		t.Errorf("after a restart, the relays fetched %.0f bytes", fetched)
	}

	m.expect(localCarol, here, "twinfs warm --list; twinfs warm --release ada/set", failed, "0 pins", "you have no pin")
	m.expect(stranger, here, "twinfs warm --centre ada/set", failed, "only a user with an account")
	m.expect(localBob, there, "twinfs warm --centre ada/set", failed, "a relay at that centre")
	m.expect(localAda, home, "twinfs warm --centre --keep 31d set || twinfs warm --list", "at most", "whole")
	succeed(t, admin.Chmod(t.Context(), "/ada/set/sub/5", 0o600))
	m.expect(localCarol, here, "twinfs warm --centre ada/set/sub || twinfs warm --list --json", here+"/ada/set/sub/5: ", denied, `"state":"partial"`)
	succeed(t, admin.Chmod(t.Context(), "/ada/set/sub/5", 0o644))
	m.expect(0, here, "twinfs warm --list; twinfs warm --release ada/set/sub", ok, "2 pins", "carol", "released")
	m.expect(localAda, home, "twinfs warm --release set; twinfs warm --list", ok, "0 pins")
	m.expect(localAda, home, "twinfs warm --centre set", ok)

	set["/ada/set/sub/3"] = noise(1 << 20)
	succeed(t, writeInPlace(t.Context(), admin, "/ada/set/sub/3", set["/ada/set/sub/3"], 0o644))
	restart(func(path string) {
		if held, _ := os.ReadFile(path); len(held) > 0 {
			held[len(held)/2] ^= 1
			succeed(t, os.WriteFile(path, held, 0o600))
		}
	})
	if epoch() == 0 {
		t.Error("a changed file, and damaged blocks, were not fetched again")
	}
}

func TestX4895ARevokedCredentialCannotSeeOrReleasePins(t *testing.T) {
	gridtest.Long(t)
	g, m, here, _ := startTwoCentres(t, "--relays=2")
	g.WaitHealthy()
	m.expect(localAda, here+"/ada", "mkdir set; twinfs warm --centre set", ok)
	dialer, err := transport.NewDialer(g.Config(), g.Config().Credential("centre"), gridtest.South)
	succeed(t, err)
	channel, err := dialer.Dial(g.Config().Relays[0].Node())
	succeed(t, err)
	defer channel.Close()
	ask := func(step wire.PinRequest_Step) (*wire.PinReply, error) {
		reply, err := wire.NewPinsClient(channel).Do(t.Context(), &wire.PinRequest{Step: step, Pin: &wire.Pin{Path: []byte("/ada/other")}})
		return reply, transport.FromError(err)
	}
	gridtest.Eventually(t, "a list of pins", func() error {
		_, err := ask(wire.PinRequest_LIST)
		return err
	})
	g.Run("credential", "revoke", "centre/centre")
	for _, step := range []wire.PinRequest_Step{wire.PinRequest_LIST, wire.PinRequest_RELEASE, wire.PinRequest_BEGIN} {
		gridtest.Eventually(t, "a refusal", func() error {
			if reply, err := ask(step); !errors.Is(err, wire.Unauthorized) {
				return fmt.Errorf("%v gave %v: %v", step, reply, err) //nolint:errorlint // it may be nil
			}
			return nil
		})
	}
}
