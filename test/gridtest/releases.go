package gridtest

import (
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A Release is a row of deploy/releases. Only a package directly under test/ can find the table and the source.
type Release struct{ Version, Commit, Protocol string }

// Releases returns the table in deploy/releases, oldest first.
func Releases(t *testing.T) (all []Release) {
	for line := range strings.Lines(FileText(t, "../../deploy/releases")) {
		if fields := strings.Fields(line); len(fields) == 3 && fields[0] != "#" {
			all = append(all, Release{fields[0], fields[1], fields[2]})
		}
	}
	if len(all) == 0 {
		t.Fatal("the table has no release")
	}
	return all
}

// LastRelease returns the newest release that speaks only the older of this build's protocols.
func LastRelease(t *testing.T) Release {
	older := slices.DeleteFunc(Releases(t), func(r Release) bool { return r.Protocol != strconv.Itoa(wire.OldestProtocol) })
	if len(older) == 0 {
		t.Fatalf("no release has protocol %d", wire.OldestProtocol)
	}
	return older[len(older)-1]
}

// Build returns the release's program.
func (r Release) Build(t *testing.T) string {
	Need(t, "git", "tar")
	if exec.Command("git", "cat-file", "-e", r.Commit).Run() != nil {
		t.Skipf("this copy of the source lacks the commit of release %s", r.Version)
	}
	source := t.TempDir()
	RunTool(t, "", "sh", "-c", `git -C ../.. archive "$0" | tar -x -C "$1"`, r.Commit, source)
	// With -trimpath, each build after the first comes from Go's cache, although its folder differs.
	RunTool(t, "", "go", "build", "-C", source, "-trimpath", "-ldflags=-w -X github.com/twinfs/twinfs/internal/net/transport.release="+r.Version, "./cmd/twinfs")
	return filepath.Join(source, "twinfs")
}
