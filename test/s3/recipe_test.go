package s3

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/twinfs/twinfs/test/gridtest"
)

// testRecipeForRclone runs the guide's lines as they are written, with the settings that a new key exports.
func (w *world) testRecipeForRclone(t *testing.T) {
	gridtest.Long(t)
	gridtest.Need(t, "rclone")
	guide, err := os.ReadFile("../../docs/user-guide.md")
	succeed(t, err)
	lines := regexp.MustCompile(`(?m)^    .*(twinfs s3 key create|rclone .*grids3).*$`).FindAllString(string(guide), -1)
	script := "mkdir results; echo 42 > results/answer\n" + strings.Join(lines, "\n")
	succeed(t, w.ClientOf("ada", gridtest.North).Mkdir(t.Context(), "/ada/results", 0o755))
	w.run(t, []string{"TWINFS_CONFIG=" + w.ConfigPath(), "BIN=" + filepath.Dir(gridtest.Binary(t))}, "sh", "-ec", "PATH=$BIN:$PATH\n"+script)
	if got, err := w.Client(gridtest.South).ReadFile(t.Context(), "/ada/results/answer"); err != nil || string(got) != "42\n" {
		t.Errorf("after this, the file has %q, %v:\n%s", got, err, script)
	}
}
