package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/base/gate"
)

func claimWith(t *testing.T, latch *gate.Latch, dir string) {
	t.Helper()
	lock, err := (&Grid{ID: "grid"}).ClaimForNode(latch, vfs.Default, Node{Name: "node", Data: dir})
	if err != nil {
		t.Fatal(err)
	}
	lock.Close()
}

func TestADiskRemembersARetirementWhileEitherStampDoes(t *testing.T) {
	for _, name := range []string{StampFile, stampCopy} {
		dir, latch := t.TempDir(), new(gate.Latch)
		if claimWith(t, latch, dir); latch.Retired() {
			t.Fatal("an empty disk knows of a retirement")
		}
		if err := latch.Retire(); err != nil {
			t.Fatal(err)
		}
		// As if the power had failed between the two writes.
		path := filepath.Join(dir, name)
		if err := os.WriteFile(path, []byte(stamp{grid: "grid", node: "node"}.encode()), 0o600); err != nil {
			t.Fatal(err)
		}
		restarted := new(gate.Latch)
		claimWith(t, restarted, dir)
		if text, _ := os.ReadFile(path); !restarted.Retired() || !strings.HasPrefix(string(text), "twinfs disk 6\n") {
			t.Errorf("after a restart the latch is %v, and %s has %q", restarted.Retired(), name, text)
		}
	}
}

func TestADiskThatIsSwappedInIsMarked(t *testing.T) {
	latch, restarted, next := new(gate.Latch), new(gate.Latch), t.TempDir()
	claimWith(t, latch, t.TempDir())
	if err := latch.Retire(); err != nil {
		t.Fatal(err)
	}
	claimWith(t, latch, next)
	if claimWith(t, restarted, next); !restarted.Retired() {
		t.Error("the new disk does not know of the retirement")
	}
}

func TestNothingIsRetiredUnlessTheDiskIsMarked(t *testing.T) {
	dir, latch := t.TempDir(), new(gate.Latch)
	claimWith(t, latch, dir)
	if err := os.RemoveAll(dir); err != nil {
		t.Fatal(err)
	}
	if err := latch.Retire(); err == nil || latch.Retired() {
		t.Errorf("with the disk gone, retiring gave %v and the latch is %v", err, latch.Retired())
	}
}

func TestADiskOfAnEarlierFormatIsClosedToItsReleaseOnceItIsClaimed(t *testing.T) {
	for _, format := range []string{"3", "4", "5"} {
		dir, latch := t.TempDir(), new(gate.Latch)
		path := filepath.Join(dir, StampFile)
		if err := os.WriteFile(path, []byte(withChecksum("twinfs disk "+format+"\ngrid grid\nnode node\n")), 0o600); err != nil {
			t.Fatal(err)
		}
		claimWith(t, latch, dir)
		if text, _ := os.ReadFile(path); latch.Retired() || !strings.HasPrefix(string(text), "twinfs disk 5\n") {
			t.Errorf("from format %s, the latch is %v, and the stamp %q", format, latch.Retired(), text)
		}
	}
}
