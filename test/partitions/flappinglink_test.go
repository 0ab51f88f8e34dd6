package partitions

import (
	"os/exec"
	"testing"

	"github.com/twinfs/twinfs/test/gridtest"
)

// The seed shows it only while the code is as it was then, so package metaclient has a test of the cause.
func TestX559AStatEndsInAMinuteThoughTheLinkFlaps(t *testing.T) {
	gridtest.Long(t)
	replay := exec.CommandContext(t.Context(), "go", "run", "./cmd/twinfs-sim", "-seed", "179922012511767")
	replay.Dir = "../.."
	if output, err := replay.CombinedOutput(); err != nil {
		t.Errorf("%v:\n%s", err, output[max(len(output)-1000, 0):])
	}
}
