// Package saves tests that a save happens once, whole and in order, and is where its answer says.
package saves

import (
	"testing"

	"github.com/twinfs/twinfs/test/gridtest"
)

func TestMain(m *testing.M) { gridtest.Main(m) }
