// Package recovery tests what an operator does after a disaster: forced promotions, salvage, backups
// and replacing servers.
package recovery

import (
	"testing"

	"github.com/twinfs/twinfs/test/gridtest"
)

func TestMain(m *testing.M) { gridtest.Main(m) }
