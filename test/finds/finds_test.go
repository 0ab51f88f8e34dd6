// Package finds has a script for each open bug that a tester has shown on real processes.
//
// A script's name starts with its bug's ID, and harness.py says how it gives its verdict. When the bug
// is fixed it gets a test in Go, at the lowest level that fails without the fix, and its script is deleted.
package finds

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/twinfs/twinfs/internal/testing/knownbug"
	"github.com/twinfs/twinfs/test/gridtest"
)

func TestMain(m *testing.M) { gridtest.Main(m) }

func TestOpenBugs(t *testing.T) {
	scripts, err := filepath.Glob("[A-Z][0-9]*-*.py")
	if err != nil {
		t.Fatal(err)
	}
	for _, script := range scripts {
		id, _, _ := strings.Cut(script, "-")
		t.Run(id, func(t *testing.T) {
			knownbug.Open(t, id)
			run := exec.CommandContext(t.Context(), "/usr/bin/python3", "-B", script, gridtest.Binary(t))
			run.Env = append(run.Environ(), "TWINFS_SOURCE=../..")
			if output, err := run.CombinedOutput(); err != nil {
				t.Errorf("%v\n%s", err, output)
			}
		})
	}
}
