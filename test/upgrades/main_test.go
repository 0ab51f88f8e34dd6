// Package upgrades tests rolling restarts, upgrades from the last release, and the disks of every release.
package upgrades

import (
	"testing"

	"github.com/twinfs/twinfs/test/gridtest"
)

func TestMain(m *testing.M) { gridtest.Main(m) }
