// Package history tests the trash, earlier versions, rollbacks, snapshots and the quotas that they count in.
package history

import (
	"testing"

	"github.com/twinfs/twinfs/test/gridtest"
)

func TestMain(m *testing.M) { gridtest.Main(m) }
