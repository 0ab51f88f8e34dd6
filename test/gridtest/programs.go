package gridtest

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/twinfs/twinfs/internal/admin/provision/ports"
)

// FreeAddress returns an address for a server, which no grid takes while the test lasts.
func FreeAddress(t *testing.T) string {
	t.Helper()
	var reserved ports.Set
	t.Cleanup(reserved.Release)
	address, err := reserved.Any()
	if err != nil {
		t.Fatal(err)
	}
	return address
}

// RunTool returns all that a program prints. If it fails, so does the test, which goes on.
func RunTool(t *testing.T, input, name string, args ...string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), name, args...)
	cmd.Stdin = strings.NewReader(input)
	output, err := cmd.CombinedOutput()
	if err != nil {
		t.Errorf("%s %s: %v\n%s", name, strings.Join(args, " "), err, output)
	}
	return string(output)
}

// RunShell returns all that a script prints. It must succeed.
func RunShell(t *testing.T, dir, script string, args ...string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), "sh", append([]string{"-ec", script, "sh"}, args...)...)
	cmd.Dir = dir
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return string(out)
}

// Shell is like RunShell, but returns the words with one space between them.
func Shell(t *testing.T, dir, script string) string {
	t.Helper()
	cmd := exec.Command("sh", "-ec", script)
	cmd.Dir = dir
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v: %s", script, err, out)
	}
	return strings.Join(strings.Fields(string(out)), " ")
}

// NeedACLs returns a local directory in which root can set ACLs.
func NeedACLs(t *testing.T) string {
	dir := t.TempDir()
	_, missing := exec.LookPath("setfattr")
	if err := errors.Join(missing, exec.Command("setfacl", "-m", "u:0:r", dir).Run()); err != nil || os.Geteuid() != 0 {
		Skip(t, "it needs root, setfacl, setfattr and ACLs in TMPDIR: %v", err)
	}
	return dir
}
