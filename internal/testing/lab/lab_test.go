package lab

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/twinfs/twinfs/internal/admin/provision/ports"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/transport"
)

// What needs real processes is tested in test/.

func prepared(t *testing.T, dir string, o Options) (*config.Grid, error) {
	t.Helper()
	var reserved ports.Set
	defer reserved.Release()
	return prepare(dir, o, &reserved)
}

func TestFirstRunThatWasCutShortIsCompleted(t *testing.T) {
	dir := t.TempDir()
	first, err := prepared(t, dir, Options{})
	if err != nil {
		t.Fatal(err)
	}
	os.Remove(first.Path())
	os.Remove(first.Credential("witness"))
	second, err := prepared(t, dir, Options{})
	if err != nil || second.ID != first.ID {
		t.Fatalf("the second run gave %+v, %v", second, err)
	}
	for _, n := range second.Nodes {
		if _, _, err := transport.NodeDialer(second, n.Name, n.Role); err != nil {
			t.Error(err)
		}
	}
}

func TestResumedGridKeepsItsStoresAndTuning(t *testing.T) {
	dir := t.TempDir()
	if _, err := prepared(t, dir, Options{Stores: 2, Tuning: []string{"grace=2s"}}); err != nil {
		t.Fatal(err)
	}
	if grid, err := prepared(t, dir, Options{}); err != nil || len(grid.Stores()) != 4 || grid.Tuning.Grace.Seconds() != 2 {
		t.Errorf("it resumed as %+v, %v", grid, err)
	}
	if _, err := prepared(t, dir, Options{Stores: 1}); err == nil || !strings.Contains(err.Error(), "hold its data") {
		t.Errorf("asking for fewer stores gave %v", err)
	}
}

func TestLastWordsComeFromThisLifeOnly(t *testing.T) {
	const earlier = "twinfs meta: an old failure\n"
	path := filepath.Join(t.TempDir(), "log")
	os.WriteFile(path, []byte(earlier+"time=now level=INFO\npanic: why\n\ngoroutine 1\n"), 0o644)
	if got := lastWords(path, int64(len(earlier))); got != ": panic: why" {
		t.Errorf("got %q", got)
	}
}
