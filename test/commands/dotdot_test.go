package commands

import (
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/test/gridtest"
)

func TestX1262CommandsTakeDotDotAfterALinkAsTheKernelDoes(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, c, edit, read := gridtest.StartHistoryGrid(t)
	g.Run("mkdir", "-p", "/p/x", "/p/real/x", "/p/real/sub")
	g.Run("versions", "on", "/p")
	succeed(t, c.Symlink(t.Context(), "real/sub", "/p/link"))
	const dir, meant, other = "/p/link/../x", "/p/real/x/f", "/p/x/f"
	edit(meant, "old")
	edit(other, "other, old")
	time.Sleep(1500 * time.Millisecond) // a history begins at a whole second
	then := time.Now().Format(time.RFC3339Nano)
	edit(meant, "new")
	edit(other, "other, new")
	want := func(after, text string) {
		t.Helper()
		if read(meant) != text || read(other) != "other, new" {
			t.Errorf("after %s, the files have %q and %q", after, read(meant), read(other))
		}
	}

	if found := strings.TrimSpace(g.Run("find", dir, "-type", "f")); read(found) != "new" {
		t.Errorf("find printed %s", found)
	}
	if listed := g.Run("ls", "--json", dir); !strings.Contains(listed, dir+"/f") {
		t.Errorf("ls printed %s", listed)
	}
	listed := strings.Fields(g.Run("versions", "list", dir+"/f"))
	g.Run("versions", "restore", listed[len(listed)-1])
	want("a restore", "old")
	edit(meant, "newer")
	g.Run("versions", "rollback", dir+"/f", "--to", then)
	want("a rollback", "old")
	g.Run("rm", meant)
	g.Run("trash", "restore", dir+"/f")
	want("an undeletion", "old")
}
