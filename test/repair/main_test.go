// Package repair tests how copies are made again, catching up, fsck, and adding and removing stores.
package repair

import (
	"testing"

	"github.com/twinfs/twinfs/test/gridtest"
)

func TestMain(m *testing.M) { gridtest.Main(m) }
