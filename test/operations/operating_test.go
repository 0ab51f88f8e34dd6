package operations

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/twinfs/twinfs/internal/base/monitor/audit"
	"github.com/twinfs/twinfs/test/gridtest"
)

func TestEveryMetricThatAnAlertOrTheManualNamesIsServed(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	gridtest.Need(t, "promtool")
	gridtest.RunTool(t, "", "promtool", "test", "rules", "../../deploy/alerts_test.yml")
	g := gridtest.Start(t)
	succeed(t, os.WriteFile(filepath.Join(g.Mount(gridtest.North), "file"), []byte("contents"), 0o644))
	g.Run("user", "add", "ada")

	var served strings.Builder
	scrape := func(url string) {
		metrics, err := gridtest.HTTPGet(url + "/metrics")
		succeed(t, err)
		gridtest.RunTool(t, metrics, "promtool", "check", "metrics")
		served.WriteString(metrics)
	}
	for _, p := range g.State().Processes {
		gridtest.Eventually(t, p.Name+" to be ready", func() error {
			_, err := gridtest.HTTPGet(p.Metrics + "/readyz")
			return err
		})
		scrape(p.Metrics)
	}
	scrape(g.Status().Console)

	if !regexp.MustCompile(`twinfs_link_bytes_total{class="journal",direction="sent"} [1-9]`).MatchString(served.String()) {
		t.Error("the journal crossed the link, and was not counted")
	}

	alerts := gridtest.FileText(t, "../../deploy/alerts.yml")
	for _, name := range regexp.MustCompile(`twinfs_\w+`).FindAllString(alerts+gridtest.FileText(t, "../../docs/monitoring.md")+gridtest.FileText(t, "../../deploy/grafana-dashboard.json"), -1) {
		if !strings.Contains(served.String(), "\n"+name) {
			t.Errorf("nothing serves %s", name)
		}
	}
	anchors := strings.NewReplacer(" ", "-", ",", "", "'", "").Replace(strings.ToLower(gridtest.FileText(t, "../../docs/runbook.md")))
	for _, link := range regexp.MustCompile(`runbook.md#(\S+)`).FindAllStringSubmatch(alerts, -1) {
		if !strings.Contains(anchors, "##-"+link[1]+"\n") {
			t.Errorf("the runbook has no page %s", link[1])
		}
	}
}

func TestActsAndRefusalsAreAudited(t *testing.T) {
	gridtest.Long(t)
	t.Setenv("TWINFS_LOG_FORMAT", "json")
	g := gridtest.Start(t, "--mounts=0")
	credential := filepath.Join(t.TempDir(), "ada.pem")
	g.Run("user", "add", "ada")
	g.Run("credential", "issue", "user/ada", "--out", credential)
	if _, err := g.Try("switchover", gridtest.South, "--credential", credential); err == nil {
		t.Fatal("a user moved the lease")
	}
	g.Run("mkdir", "/p")
	g.Run("versions", "on", "/p")
	c := g.Client(gridtest.North)
	for _, name := range []string{"/p/edited", "/p/edited", "/p/deleted"} {
		succeed(t, writeInPlace(t.Context(), c, name, []byte("x"), 0o644))
	}
	g.Run("rm", "/p/deleted")
	g.Run("versions", "discard", "/p")
	g.Run("trash", "empty", "/p")
	const primary = "northgate-meta1"
	g.Stop()
	for file, want := range map[string]string{
		audit.DiscardsFile: `"what":"discard earlier versions.*"path":"/p/edited"}\n.*"what":"discard from the trash.*"path":"/p/deleted"}\n$`,
		audit.ActsFile:     `"who":"admin/admin","what":"account_change.*ada`,
		audit.RefusalsFile: `"who":"user/ada","what":"switchover.*"error":"not authorized`,
	} {
		if text := gridtest.FileText(t, filepath.Join(g.Disk(primary), file)); !regexp.MustCompile(want).MatchString(text) {
			t.Errorf("%s lacks %s:\n%s", file, want, text)
		}
	}
	for line := range strings.Lines(g.Log(primary)) {
		if !json.Valid([]byte(line)) {
			t.Errorf("a line of the log is not JSON: %s", line)
		}
	}
}

func TestTheSystemdUnitsAreValid(t *testing.T) {
	t.Parallel()
	gridtest.Need(t, "systemd-analyze")
	units, _ := filepath.Glob("../../deploy/systemd/*.service")
	args := []string{"verify", "--man=no"}
	for _, unit := range units {
		installed := filepath.Join(t.TempDir(), filepath.Base(unit))
		text := strings.ReplaceAll(gridtest.FileText(t, unit), "ExecStart=twinfs ", "ExecStart="+gridtest.Binary(t)+" ")
		succeed(t, os.WriteFile(installed, []byte(text), 0o644))
		args = append(args, installed)
	}
	if complaints := gridtest.RunTool(t, "", "systemd-analyze", args...); strings.Contains(complaints, "twinfs") {
		t.Error(complaints)
	}
}

// The helper is installed in a mount namespace, so the machine's /sbin is not touched.
const fstabScript = `
set -eu
mount --bind "$1/sbin" /sbin
cd "$1"
trap 'umount -l "$1/grid" 2>/dev/null || true' EXIT
mount -T fstab -a
echo hello > grid/from-fstab
mount -T fstab -a
test "$(grep -c "$1/grid fuse.twinfs" /proc/mounts)" = 1
umount grid
test ! -e grid/from-fstab
mount -T fstab -o write_behind "$1/grid"
echo x > grid/kept/gone
rm grid/kept/gone
mount -T fstab -o remount,ro "$1/grid"
grep -q "$1/grid fuse.twinfs ro,nosuid,nodev" /proc/mounts
touch grid/new || echo refused
"$2" trash restore "$1/grid/kept/gone" || echo refused
mount -T fstab -o remount,rw "$1/grid" || echo refused
umount grid
mount -T fstab -o site=nowhere "$1/grid" || echo refused
mount -T fstab -o sync "$1/grid" || echo refused
`

func TestMountingFromFstab(t *testing.T) {
	t.Parallel()
	gridtest.NeedFUSE(t)
	if err := exec.Command("unshare", "--mount", "true").Run(); err != nil {
		gridtest.Skip(t, "it needs a mount namespace, and so root: %v", err)
	}
	g, dir := gridtest.Start(t, "--mounts=0"), t.TempDir()
	for _, folder := range []string{"sbin", "grid"} {
		succeed(t, os.Mkdir(filepath.Join(dir, folder), 0o755))
	}
	succeed(t, os.Symlink(gridtest.Binary(t), filepath.Join(dir, "sbin", "mount.fuse.twinfs")))
	fstab := fmt.Sprintf("%s %s/grid fuse.twinfs defaults,site=southmere,stale=refuse,protect_sticky,log=%[2]s/log,_netdev,x-systemd.automount 0 0\n", g.ConfigPath(), dir)
	succeed(t, os.WriteFile(filepath.Join(dir, "fstab"), []byte(fstab), 0o644))

	g.Run("mkdir", "/kept")
	g.Run("trash", "on", "/kept", "--keep", "1h")

	output := gridtest.RunTool(t, fstabScript, "unshare", "--mount", "sh", "-s", dir, gridtest.Binary(t))
	if !regexp.MustCompile(`Read-only file system\nrefused\n.*mount is read-only.*\nrefused\n.*can only make a mount read-only.*\nrefused\n`).MatchString(output) {
		t.Errorf("about the remount, the script said:\n%s", output)
	}
	if !regexp.MustCompile(`no site "nowhere".*\nrefused\n.*no option "sync".*\nrefused\n$`).MatchString(output) {
		t.Errorf("mount said:\n%s", output)
	}
	if got := g.Run("cat", "/from-fstab"); got != "hello\n" {
		t.Errorf("the file holds %q", got)
	}
}

func TestNamesAreCompleted(t *testing.T) {
	t.Parallel()
	g := gridtest.New(t)
	g.Run("init", "--dir", g.Dir, "--witness=w", "--meta=a=a1,a2", "--meta=b=b1,b2", "--store=a=a3", "--store=b=b3")
	for words, want := range map[string]string{
		"switchover": "a b", "status --site": "a b", "store": "a-store1 b-store1", "node drain": "a-store1 b-store1",
	} {
		offered, _, _ := strings.Cut(g.Run(append(strings.Fields("__complete "+words), "")...), ":")
		if got := strings.Join(strings.Fields(offered), " "); got != want {
			t.Errorf("after %q come %q, want %q", words, got, want)
		}
	}
}
