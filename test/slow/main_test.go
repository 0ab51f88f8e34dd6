// Package slow tests grids in which some machine is alive, and slow.
package slow

import (
	"testing"

	"github.com/twinfs/twinfs/test/gridtest"
)

func TestMain(m *testing.M) { gridtest.Main(m) }
