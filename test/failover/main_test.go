// Package failover tests the loss of servers, sites and the witness, and holds the table of faults.
package failover

import (
	"testing"

	"github.com/twinfs/twinfs/test/gridtest"
)

func TestMain(m *testing.M) { gridtest.Main(m) }
