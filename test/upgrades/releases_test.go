package upgrades

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/test/gridtest"
)

func TestTheTableOfReleasesHasThoseOfTheChangelog(t *testing.T) {
	var listed, described []string
	changelog := gridtest.FileText(t, "../../CHANGELOG.md")
	_, newest, _ := strings.Cut(changelog, "\n## ")
	for _, r := range gridtest.Releases(t) {
		if !strings.Contains(r.Version, "-") {
			listed = append(listed, r.Version)
		}
		// Otherwise the upgrades would start from this very build.
		if r.Commit == "HEAD" && (!strings.HasPrefix(newest, r.Version+" ") || r.Protocol != strconv.Itoa(wire.NewestProtocol)) {
			t.Errorf("the source has moved on from %s; put that release's commit in deploy/releases", r.Version)
		}
	}
	for _, heading := range regexp.MustCompile(`(?m)^## (\d\S*) `).FindAllStringSubmatch(changelog, -1) {
		described = slices.Insert(described, 0, heading[1])
	}
	if !slices.Equal(listed, described) {
		t.Errorf("deploy/releases has %v, and the changelog %v", listed, described)
	}
}
