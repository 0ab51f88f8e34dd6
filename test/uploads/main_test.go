// Package uploads tests large uploads that are cut, killed or abandoned, or that lose a store or a path.
package uploads

import (
	"testing"

	"github.com/twinfs/twinfs/test/gridtest"
)

func TestMain(m *testing.M) { gridtest.Main(m) }
