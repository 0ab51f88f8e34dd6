package test

import (
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/test/gridtest"
)

type release struct{ version, commit, protocol string }

// releases returns the table in deploy/releases, oldest first.
func releases(t *testing.T) (all []release) {
	for line := range strings.Lines(fileText(t, "../deploy/releases")) {
		if fields := strings.Fields(line); len(fields) == 3 && fields[0] != "#" {
			all = append(all, release{fields[0], fields[1], fields[2]})
		}
	}
	if len(all) == 0 {
		t.Fatal("the table has no release")
	}
	return all
}

// lastRelease returns the newest release that speaks only the older of this build's protocols.
func lastRelease(t *testing.T) release {
	older := slices.DeleteFunc(releases(t), func(r release) bool { return r.protocol != strconv.Itoa(wire.OldestProtocol) })
	if len(older) == 0 {
		t.Fatalf("no release has protocol %d", wire.OldestProtocol)
	}
	return older[len(older)-1]
}

// build returns the release's program.
func (r release) build(t *testing.T) string {
	gridtest.Need(t, "git", "tar")
	if exec.Command("git", "cat-file", "-e", r.commit).Run() != nil {
		t.Skipf("this copy of the source lacks the commit of release %s", r.version)
	}
	source := t.TempDir()
	runTool(t, "", "sh", "-c", `git -C .. archive "$0" | tar -x -C "$1"`, r.commit, source)
	// With -trimpath, each build after the first comes from Go's cache, although its folder differs.
	runTool(t, "", "go", "build", "-C", source, "-trimpath", "-ldflags=-w -X github.com/twinfs/twinfs/internal/net/transport.release="+r.version, "./cmd/twinfs")
	return filepath.Join(source, "twinfs")
}

func TestTheTableOfReleasesHasThoseOfTheChangelog(t *testing.T) {
	var listed, described []string
	changelog := fileText(t, "../CHANGELOG.md")
	_, newest, _ := strings.Cut(changelog, "\n## ")
	for _, r := range releases(t) {
		listed = append(listed, r.version)
		// Otherwise the upgrades would start from this very build.
		if r.commit == "HEAD" && (!strings.HasPrefix(newest, r.version+" ") || r.protocol != strconv.Itoa(wire.NewestProtocol)) {
			t.Errorf("the source has moved on from %s; put that release's commit in deploy/releases", r.version)
		}
	}
	for _, heading := range regexp.MustCompile(`(?m)^## (\d\S*) `).FindAllStringSubmatch(changelog, -1) {
		described = slices.Insert(described, 0, heading[1])
	}
	if !slices.Equal(listed, described) {
		t.Errorf("deploy/releases has %v, and the changelog %v", listed, described)
	}
}
