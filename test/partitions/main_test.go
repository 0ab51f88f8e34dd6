// Package partitions tests a site that is cut off: its flagged reads, the calls that a cut or a heal
// overtakes, and the safety net.
package partitions

import (
	"testing"

	"github.com/twinfs/twinfs/test/gridtest"
)

func TestMain(m *testing.M) { gridtest.Main(m) }
