// Package operations tests running a grid: `twinfs up`, the status, metrics, the audit log, relays and centres.
package operations

import (
	"testing"

	"github.com/twinfs/twinfs/test/gridtest"
)

func TestMain(m *testing.M) { gridtest.Main(m) }
