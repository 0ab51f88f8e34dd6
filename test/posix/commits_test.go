package posix

import (
	"io"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"testing"

	"github.com/twinfs/twinfs/test/gridtest"
)

// Each change that a mount sends waits for the link, so copying a file should send
// one for each call that must be safe when it returns, and no other.
func toolsCommitOnlyWhatTheyMust(t *testing.T, g *gridtest.Grid, mounts twins) {
	const files = 3
	local := t.TempDir()
	shell(t, `cd "$1"; echo one >1; head -c 30000 /dev/urandom >2; echo three >3; chmod 755 3; tar cf tar 1 2 3`, local)
	for _, tool := range []struct {
		name, command string
		mustCommit    []string
		atBest        int // for each file, if attributes wait for the close; they do so only briefly
	}{
		{"cp", `cp "$1"/[123] .`, []string{"O_EXCL", "close"}, 2},
		{"cp", `cp --preserve=timestamps "$1"/[123] .`, []string{"O_EXCL", "the bytes", "utimes"}, 2},
		{"tar", `tar xf "$1/tar"`, []string{"O_EXCL", "the bytes", "utimes", "chown", "chmod"}, 2},
		{"rsync", `rsync -a "$1"/[123] .`, []string{"O_EXCL", "chmod", "close", "utimes", "chmod", "rename"}, 5},
	} {
		t.Run(tool.name, func(t *testing.T) {
			gridtest.Need(t, tool.name)
			for _, mount := range mounts.both() {
				gridtest.Eventually(t, "a run with the fewest changes", func() error {
					dir, err := os.MkdirTemp(mount, "")
					must(t, err)
					before := changesAnswered(t, g)
					shell(t, `cd "$2"; `+tool.command, local, dir)
					sent := changesAnswered(t, g) - before - 1
					if sent > files*len(tool.mustCommit) {
						t.Fatalf("%d changes for %d files in %s; each needs only %v", sent, files, dir, tool.mustCommit)
					}
					return expect(sent, files*tool.atBest)
				})
			}
		})
	}
}

// A slow machine adds requests that are not changes, and are not counted. A close that comes a second
// after the save asks whether that is still safe. A save is redirected to the stores if the journal lags.
// And a client that hears nothing for a second sends its change again.
var changeCounts = regexp.MustCompile(`twinfs_requests_total\{kind="(?:create|link|remove|rename|set_attr|set_xattr|save|set_lock)",outcome="(?:ok|declined|denied|full|failed)"\} (\S+)`)

// changesAnswered counts the changes to files that the metadata servers have answered, with one
// of its own. The far site may hear of a commit before the primary has counted it, so that one
// is made at the primary's site, and is answered after all the others.
func changesAnswered(t *testing.T, g *gridtest.Grid) (sum int) {
	_, err := os.MkdirTemp(g.Mount(gridtest.North), "")
	must(t, err)
	for _, node := range g.Config().Metas() {
		for _, match := range changeCounts.FindAllStringSubmatch(metricsAt(t, "http://"+node.Metrics), -1) {
			count, err := strconv.ParseFloat(match[1], 64)
			must(t, err)
			sum += int(count)
		}
	}
	if sum == 0 {
		t.Fatal("the servers count no changes")
	}
	return sum
}

func metricsAt(t *testing.T, url string) string {
	page, err := http.Get(url + "/metrics")
	must(t, err)
	defer page.Body.Close()
	text, err := io.ReadAll(page.Body)
	must(t, err)
	return string(text)
}
