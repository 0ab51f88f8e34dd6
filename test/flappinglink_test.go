package test

import (
	"os/exec"
	"testing"

	"github.com/twinfs/twinfs/internal/testing/knownbug"
)

// The seed shows it only while the code is as it was then, so a pass does not show that it is fixed.
func TestX559AStatEndsInAMinuteThoughTheLinkFlaps(t *testing.T) {
	knownbug.Open(t, "X559")
	replay := exec.CommandContext(t.Context(), "go", "run", "./cmd/twinfs-sim", "-seed", "179922012511767")
	replay.Dir = ".."
	if output, err := replay.CombinedOutput(); err != nil {
		t.Errorf("%v:\n%s", err, output[max(len(output)-1000, 0):])
	}
}
