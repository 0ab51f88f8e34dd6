package posix

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/twinfs/twinfs/test/gridtest"
)

func TestAWarmedTreeIsReadWithoutTheStores(t *testing.T) {
	t.Parallel()
	gridtest.Long(t)
	g := gridtest.Start(t, "--rtt=1ms", "--stores=2")
	dir := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}.fresh(t)
	const files, size = 12, 200_000
	name := func(i int) twins { return dir.join(fmt.Sprint(i%4, "/", i)) }
	text := func(i int) string { return strings.Repeat(string(rune('a'+i)), size) }
	for i := range files {
		must(t, os.MkdirAll(dir.join(fmt.Sprint(i%4)).there, 0o755))
		must(t, os.WriteFile(name(i).there, []byte(text(i)), 0o644))
	}
	must(t, os.Symlink(".", dir.join("loop").there))

	totals := strings.Join(strings.Fields(g.Run("warm", "--json", dir.here)), "")
	must(t, expect(totals, fmt.Sprintf(`{"bytes":%d,"files":%d,"unreadable":0}`, files*size, files)))
	for path, want := range map[string]string{t.TempDir(): "not on a mount", dir.here + "/absent": "no such file"} {
		if output, err := g.Try("warm", path); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("warming %s: %v: %s", path, err, output)
		}
	}

	stores := []string{"northgate-store1", "northgate-store2", "southmere-store1", "southmere-store2"}
	g.Pause(stores...)
	defer g.Resume(stores...)
	for i := range files {
		wantContents(t, name(i).here, text(i))
	}
}
