package access

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
	"github.com/twinfs/twinfs/test/gridtest"
)

// linkedTree makes /p/run7/f, with the links /p/latest to its directory and /p/farm/f to itself. It returns a way to run rclone.
func linkedTree(t *testing.T) (rclone func(...string) error, exists func(string) bool, grid *client.Client) {
	gridtest.Long(t)
	t.Parallel()
	gridtest.Need(t, "rclone")
	w := newWorld(t, time.Hour)
	ada, grid := w.visit(t, gridtest.North, "ada"), w.ClientOf("ada", gridtest.North)
	for _, dir := range []string{"/p", "/p/run7", "/p/farm"} {
		ada.want(201, "MKCOL "+dir, "")
	}
	for _, name := range []string{"f", "g", "h"} {
		ada.want(201, "PUT /p/run7/"+name, "precious")
	}
	succeed(t, grid.Symlink(t.Context(), "../run7/f", "/p/farm/f"))
	succeed(t, grid.Symlink(t.Context(), "run7", "/p/latest"))
	authority, _ := w.Config().WebCertificate("northgate-gateway")
	rclone = func(args ...string) error {
		out, err := exec.CommandContext(t.Context(), "rclone", append(args, "--config=/dev/null", "--low-level-retries=1", "--ca-cert", authority,
			"--webdav-vendor=owncloud", "--webdav-url", ada.url, "--webdav-bearer-token", w.issuer.Token(nil))...).CombinedOutput()
		t.Logf("rclone %q: %v\n%s", args, err, out)
		return err
	}
	return rclone, func(p string) bool {
		_, err := grid.Stat(t.Context(), p)
		return err == nil
	}, grid
}

func TestX1425RcloneStillDeletesWhatIsMeant(t *testing.T) {
	rclone, exists, _ := linkedTree(t)
	for _, args := range [][]string{
		{"move", ":webdav:p/run7/", ":webdav:p/latest/"},
		{"moveto", ":webdav:p/run7/f", ":webdav:p/latest/f"},
		{"moveto", ":webdav:p/run7/f", ":webdav:p/farm/f"},
	} {
		if err := rclone(args...); err == nil || !exists("/p/run7/f") {
			t.Fatalf("%q succeeded, or lost the file", args)
		}
	}
	succeed(t, rclone("deletefile", ":webdav:p/run7/h"))
	equal(t, "h's being there", exists("/p/run7/h"), false)

	// A mirror loses a file under all its paths at once, whichever rclone tries first.
	local := t.TempDir()
	succeed(t, rclone("copy", ":webdav:p", local))
	for _, name := range []string{"run7/f", "latest/f", "farm/f"} {
		succeed(t, os.Remove(filepath.Join(local, name)))
	}
	succeed(t, rclone("sync", local, ":webdav:p"))
	equal(t, "f's being there", exists("/p/run7/f"), false)
	equal(t, "g's being there", exists("/p/run7/g"), true)
}

func TestX1470WhatRcloneDeletesByAnotherConnectionCanBeRestored(t *testing.T) {
	rclone, exists, grid := linkedTree(t)
	_ = rclone("move", ":webdav:p/run7", ":webdav:p/latest", "--disable-http2", "--disable-http-keep-alives") // what it does is checked next
	if !exists("/p/run7/f") || !exists("/p/run7/g") || !exists("/p/run7/h") {
		_, err := grid.Restore(t.Context(), "/p/run7", client.RestoreOptions{})
		succeed(t, err)
	}
	for _, name := range []string{"f", "g", "h"} {
		contents, err := grid.ReadFile(t.Context(), "/p/run7/"+name)
		succeed(t, err)
		equal(t, name, string(contents), "precious")
	}
}

func TestX1454RcloneDeletesAFileBesideALinkToIt(t *testing.T) {
	knownbug.Open(t, "X1454")
	rclone, exists, _ := linkedTree(t)
	if err := rclone("delete", ":webdav:p", "--include=/run7/f", "--include=/farm/other"); err != nil || exists("/p/run7/f") {
		t.Error("a deletion that was meant is refused")
	}
}
