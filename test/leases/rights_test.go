package leases

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/twinfs/twinfs/test/gridtest"
)

// Ada reads by way of her group, on a centre's mount that she shares with Bob.
func TestAWarmCacheGivesNobodyARightThatTheyLack(t *testing.T) {
	gridtest.Long(t)
	if os.Geteuid() != 0 {
		gridtest.Skip(t, "acting as several users needs root")
	}
	const ada, bob, physics = 501, 502, 3000
	g := start(t)
	run := func(lines ...string) {
		for _, line := range lines {
			g.Run(strings.Fields(line)...)
		}
	}
	run("group add physics --gid 3000", "user add ada", "user add bob", "group add-member physics ada", "centre add harwell",
		"centre map harwell ada 501", "centre map harwell bob 502", "credential issue centre/harwell")
	g.save(g.north+"/f", "secret")
	for path, mode := range map[string]os.FileMode{g.north: 0o750, g.north + "/f": 0o640} {
		g.must(os.Chown(path, 0, physics))
		g.must(os.Chmod(path, mode))
	}
	mount := g.AddMount(gridtest.South, "--credential=harwell")
	g.must(os.Chmod(filepath.Dir(mount), 0o755))
	reads := func(uid uint32, times int) bool {
		cmd := exec.Command("sh", "-c", fmt.Sprintf(`for i in $(seq %d); do cat "$0/dir/f" || exit; done`, times), mount)
		cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uid, Gid: uid}}
		return cmd.Run() == nil
	}
	chmod := func(name string, mode os.FileMode) func() { return func() { g.must(os.Chmod(g.north+name, mode)) } }
	command := func(line string) func() { return func() { run(line) } }
	for _, change := range []struct {
		what       string
		make, undo func()
	}{
		{"the file's mode", chmod("/f", 0o600), chmod("/f", 0o640)},
		{"the directory's mode", chmod("", 0o700), chmod("", 0o750)},
		{"her groups", command("group remove-member physics ada"), command("group add-member physics ada")},
		{"her mapping", command("centre unmap harwell ada"), command("centre map harwell ada 501")},
		{"the centre's credential", command("credential revoke centre/harwell"), func() {}},
	} {
		const recalls = "twinfs_recalls_total"
		before := g.Metric("northgate-meta1", recalls)
		// Until a change needs a recall, nothing that it touches had been cached. What keeps changing is
		// never cached, so each try reads for longer than the last.
		warmUp := 200
		gridtest.Eventually(t, "a recall for "+change.what, func() error {
			if !reads(ada, warmUp) {
				return fmt.Errorf("ada cannot read before a change to %s", change.what)
			}
			if reads(bob, 1) {
				t.Fatal("Bob read what Ada had cached")
			}
			if change.make(); reads(ada, 1) {
				t.Fatalf("Ada read after a change to %s", change.what)
			}
			recalled := g.Metric("northgate-meta1", recalls) > before
			change.undo()
			if before = g.Metric("northgate-meta1", recalls); !recalled {
				warmUp *= 2
				return fmt.Errorf("nothing was recalled")
			}
			return nil
		})
	}
}
