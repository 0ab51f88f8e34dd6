// Package commands tests the commands that work on files, such as cp, sync, rm and find.
package commands

import (
	"testing"

	"github.com/twinfs/twinfs/test/gridtest"
)

func TestMain(m *testing.M) { gridtest.Main(m) }
