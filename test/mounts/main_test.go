// Package mounts tests mounts that race with one another over names, locks and appends, and programs
// that a mount cannot see.
package mounts

import (
	"testing"

	"github.com/twinfs/twinfs/test/gridtest"
)

func TestMain(m *testing.M) { gridtest.Main(m) }
