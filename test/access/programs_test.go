package access

import (
	"fmt"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/test/gridtest"
)

// run runs a program in a folder of its own, where it may leave logs.
func run(t *testing.T, env []string, program string, args ...string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), program, args...)
	cmd.Dir, cmd.Env = t.TempDir(), append(os.Environ(), env...)
	output, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s %q: %v\n%s", program, args, err, output)
	}
	return string(output)
}

func testCurl(t *testing.T, w *world) {
	gridtest.Need(t, "curl")
	authority, _ := w.Config().WebCertificate("northgate-gateway")
	url, local := w.Status().Gateways["northgate-gateway"]+"/curled", filepath.Join(t.TempDir(), "f")
	succeed(t, os.WriteFile(local, []byte(strings.Repeat("0123456789", 300_000)), 0o600))
	curl := func(args ...string) string {
		return run(t, nil, "curl", append(args, "-fsS", "--cacert", authority, url)...)
	}
	curl("--cert", w.Config().Credential("admin"), "-T", local)
	equal(t, "the end", curl("--oauth2-bearer", w.issuer.Token(nil), "-r", "-4"), "6789")
	equal(t, "the start", curl("--http1.1", "-u", "x:"+w.issuer.Token(nil), "-r", "0-3"), "0123")
}

func testRclone(t *testing.T, w *world) {
	gridtest.Need(t, "rclone")
	authority, _ := w.Config().WebCertificate("southmere-gateway")
	local := t.TempDir()
	succeed(t, os.Mkdir(filepath.Join(local, "sub dir"), 0o755))
	for i, name := range []string{"empty", "a&b <c>%20#?", "sub dir/größer"} {
		succeed(t, os.WriteFile(filepath.Join(local, name), []byte(strings.Repeat(name, i*50_000)), 0o600))
	}
	rclone := func(args ...string) string {
		return run(t, []string{
			"RCLONE_CONFIG=/dev/null", "RCLONE_WEBDAV_VENDOR=owncloud", "RCLONE_CA_CERT=" + authority, "RCLONE_RETRIES=1", "RCLONE_LOW_LEVEL_RETRIES=1",
			"RCLONE_WEBDAV_URL=" + w.Status().Gateways["southmere-gateway"], "RCLONE_WEBDAV_BEARER_TOKEN=" + w.issuer.Token(nil),
		}, "rclone", args...)
	}
	rclone("sync", local, ":webdav:cloned/first")
	// A change that keeps the size, which the user's guide's settings must not miss.
	changed := filepath.Join(local, "sub dir/größer")
	succeed(t, os.WriteFile(changed, []byte(strings.Repeat("SUB DIR/größer", 100_000)), 0))
	succeed(t, os.Chtimes(changed, time.Time{}, time.Now().Add(time.Minute)))
	rclone("sync", local, ":webdav:cloned/first")
	rclone("move", ":webdav:cloned/first", ":webdav:cloned/second")
	rclone("copy", ":webdav:cloned/second", ":webdav:cloned/third")
	rclone("check", "--download", local, ":webdav:cloned/third")
	rclone("purge", ":webdav:cloned")
	w.visit(t, gridtest.North, "ada").want(404, "GET /cloned", "")
}

// Litmus knows neither client certificates nor passwords as long as a token, so a
// proxy shows the certificate for it, and passes all else on unchanged.
func testLitmus(t *testing.T, w *world) {
	gridtest.Need(t, "litmus")
	ada := w.visit(t, gridtest.North, "ada")
	target, err := url.Parse(ada.url)
	succeed(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.Transport = ada.http.Transport
	front := httptest.NewServer(proxy)
	defer front.Close()
	output := run(t, []string{"TESTS=basic copymove"}, "litmus", front.URL+"/")
	t.Log(output[strings.LastIndex(output, "<- "):], fmt.Sprint(strings.Count(output, "WARNING"), " warnings"))
	equal(t, "suites with no failure", strings.Count(output, " 0 failed"), 2)
}

func TestX1082ARefusedUploadByRcloneLeavesTheOldFile(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	gridtest.Need(t, "rclone")
	w := newWorld(t, time.Hour)
	ada := w.visit(t, gridtest.North, "ada")
	ada.want(201, "MKCOL /p", "")
	ada.want(201, "PUT /p/f", "precious")
	w.Run("quota", "set", "project", "/p", "--bytes", "1MiB")
	local := t.TempDir()
	succeed(t, os.WriteFile(filepath.Join(local, "f"), make([]byte, 3<<20), 0o600))
	authority, _ := w.Config().WebCertificate("northgate-gateway")
	flags := []string{"--config=/dev/null", "--retries=1", "--low-level-retries=1", "--ca-cert", authority,
		"--webdav-url", ada.url, "--webdav-bearer-token", w.issuer.Token(nil)}
	if out, err := exec.CommandContext(t.Context(), "rclone", append(flags, "sync", local, ":webdav:p")...).CombinedOutput(); err == nil {
		t.Fatalf("it passed the quota: %s", out)
	}
	ada.holds("/p/f", "precious")

	// Deletions that are meant go through, after a failure as after a success.
	run(t, nil, "rclone", append(flags, "deletefile", ":webdav:p/f")...)
	ada.want(201, "PUT /p/f", "new", "User-Agent: rclone/v1")
	ada.want(204, "DELETE /p/f", "", "User-Agent: rclone/v1")
}

func TestX1085WhatRcloneCleansUpThroughAnotherGatewayCanBeRestored(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t, time.Hour)
	north, south := w.visit(t, gridtest.North, "ada"), w.visit(t, gridtest.South, "ada")
	north.want(201, "PUT /f", "precious")
	north.want(412, "PUT /f", "new", "User-Agent: rclone/v1", "If-None-Match: *")
	removal, err := south.try("DELETE /f", strings.NewReader(""), "User-Agent: rclone/v1")
	succeed(t, err)
	if removal.StatusCode/100 != 4 { // a refusal is right too
		equal(t, "the status", removal.StatusCode, 204)
		if list := w.Run("--credential=ada", "trash", "list"); !strings.Contains(list, " /f\n") {
			t.Errorf("the trash has:\n%s", list)
		}
		w.Run("--credential=ada", "trash", "restore", "/f")
	}
	north.holds("/f", "precious")
}

// A listing shows a link as what it leads to, so rclone finds the file to be there already, and only deletes the source.
func TestX1425AMoveByRcloneOntoLinksToItsSourceLosesNoFile(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	gridtest.Need(t, "rclone")
	w := newWorld(t, time.Hour)
	ada, grid := w.visit(t, gridtest.North, "ada"), w.ClientOf("ada", gridtest.North)
	for _, dir := range []string{"/run6", "/run7", "/farm"} {
		ada.want(201, "MKCOL "+dir, "")
	}
	succeed(t, grid.Symlink(t.Context(), "../run6/f", "/farm/f"))
	succeed(t, grid.Symlink(t.Context(), "run7", "/latest"))
	authority, _ := w.Config().WebCertificate("northgate-gateway")
	for from, to := range map[string]string{"/run6": "/farm", "/run7": "/latest"} {
		ada.want(201, "PUT "+from+"/f", "precious")
		out, _ := exec.CommandContext(t.Context(), "rclone", "--config=/dev/null", "--retries=1", "--low-level-retries=1", "--ca-cert", authority,
			"--webdav-url", ada.url, "--webdav-bearer-token", w.issuer.Token(nil), "move", ":webdav:"+from, ":webdav:"+to).CombinedOutput() // it may refuse
		if _, err := grid.Stat(t.Context(), to+"/f"); err != nil {
			if _, err := grid.Stat(t.Context(), from+"/f"); err != nil {
				t.Errorf("after a move from %s to %s, the file is at neither: %s", from, to, out)
			}
		}
	}
}
