package access

import (
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/test/gridtest"
)

func isSingleSite(r *status.Report) bool { return r.Mode == status.SingleSite }

// WebDAV has no rmdir, so rclone lists a directory and then sends DELETE, which it repeats after a 503.
// It never shows Twinfs-Stale. `rclone rmdirs` is meant to be unable to delete a file.
func TestH9RemovingEmptyDirectoriesAcrossACutDeletesNoFile(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	gridtest.Need(t, "rclone")
	w := newWorld(t, time.Hour)
	north, south := w.visit(t, gridtest.North, "ada"), w.visit(t, gridtest.South, "ada")
	authority, _ := w.Config().WebCertificate("southmere-gateway")
	rmdirs := func(top string) *exec.Cmd {
		ada := w.Config().Credential("ada")
		cmd := exec.CommandContext(t.Context(), "rclone", "--config=/dev/null", "--ca-cert", authority, "--client-cert", ada, "--client-key", ada,
			"--webdav-vendor=owncloud", "--webdav-url", south.url, "rmdirs", "--leave-root", ":webdav:"+top)
		cmd.Stderr = new(strings.Builder)
		return cmd
	}
	for _, dir := range []string{"/control", "/control/out", "/runs", "/runs/out"} {
		north.want(201, "MKCOL "+dir, "")
	}
	north.want(201, "PUT /control/out/result", "a week's work")
	succeed(t, rmdirs("control").Run())
	north.holds("/control/out/result", "a week's work")

	w.Cut(gridtest.North, gridtest.South)
	w.WaitFor("one site to go on", isSingleSite)
	north.want(201, "PUT /runs/out/result", "a week's work")
	south.try("HEAD /runs", nil) // by its answer, the gateway knows that it is cut off
	cmd := rmdirs("runs")
	succeed(t, cmd.Start())
	time.Sleep(2 * time.Second)
	w.Heal()
	outcome := cmd.Wait()
	w.WaitHealthy()
	r, err := north.try("GET /runs/out/result", nil)
	succeed(t, err)
	if r.StatusCode != 200 {
		t.Errorf("a file was confirmed before rclone rmdirs began. That ended with %v and %q, and the file is %s", outcome, cmd.Stderr, r.Status)
	}
}
