package history

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/test/gridtest"
)

func TestX3511ASnapshotThatIsTakenInAnOutageOutlastsAStore(t *testing.T) {
	gridtest.Long(t)
	g := gridtest.StartCopyGrid(t, "--stores=2")
	g.Run("mkdir", "/p")
	g.Run("quota", "set", "project", "/p", "--bytes", "1GiB")
	for i := range 12 {
		g.Save(fmt.Sprint("p/f", i), noise(200<<10))
	}
	g.Kill(gridtest.South)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	g.Run("snapshot", "create", "/p", "s")
	g.Kill("northgate-store1")
	for name, want := range g.Files {
		if got, err := g.Try("cat", "/"+name); err != nil || got != string(want) {
			t.Fatalf("%s has %d bytes: %v", name, len(got), err)
		}
	}
}

// Such a snapshot cannot vouch for its project, but it is there, so repeating the command would be refused.
func TestX3932ASnapshotThatLacksAStoreSaysWhatToDo(t *testing.T) {
	gridtest.Long(t)
	g := gridtest.StartCopyGrid(t, "--stores=2")
	g.Run("mkdir", "/p")
	g.Run("quota", "set", "project", "/p", "--bytes", "1GiB")
	for i := range 40 { // more than are copied at once
		g.Save(fmt.Sprint("p/f", i), noise(200<<10))
	}
	g.Kill(gridtest.South)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	g.Kill("northgate-store1")

	for _, name := range []string{"interrupted", "awaited"} {
		var said strings.Builder
		create := g.Command("snapshot", "create", "/p", name)
		create.Stderr = &said
		g.Must(create.Start())
		if name == "interrupted" {
			g.WaitFor("the snapshot", func(*status.Report) bool {
				listed, _ := g.Try("snapshot", "list", "/p")
				return strings.Contains(listed, name)
			})
			g.Must(create.Process.Signal(os.Interrupt))
		}
		if err := create.Wait(); err == nil || strings.Contains(said.String(), "again") || !strings.Contains(said.String(), "under another name") {
			t.Errorf("the command that was %s ended with %v, and said %q", name, err, &said)
		}
	}
	g.Start("northgate-store1")
	g.Run("snapshot", "create", "/p", "another")
}

func TestX4024ASnapshotThatCannotFitLeavesTheRoomToSaves(t *testing.T) {
	gridtest.Long(t)
	g := gridtest.StartCopyGrid(t, "--stores=2", "--set=store_capacity=64MiB")
	g.Run("mkdir", "/p")
	g.Run("quota", "set", "project", "/p", "--bytes", "1GiB")
	for i := range 70 {
		g.Save(fmt.Sprint("p/f", i), noise(1<<20))
	}
	g.Kill(gridtest.South)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	if _, err := g.Try("snapshot", "create", "/p", "s"); err == nil || !strings.Contains(err.Error(), "room") {
		t.Fatalf("a snapshot whose copies cannot fit gave %v", err)
	}
	g.Save("results", noise(12<<20))
}
