// Package disks tests disks that fail, fill, rot or are swapped.
package disks

import (
	"testing"

	"github.com/twinfs/twinfs/test/gridtest"
)

func TestMain(m *testing.M) { gridtest.Main(m) }
