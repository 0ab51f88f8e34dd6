package recovery

import (
	"testing"

	"github.com/twinfs/twinfs/test/gridtest"
)

var (
	inMode       = gridtest.InMode
	noise        = gridtest.Noise
	succeed      = gridtest.Succeed
	wantPhrases  = gridtest.WantPhrases
	wantRefusal  = gridtest.WantRefusal
	writeInPlace = gridtest.WriteInPlace
)

// A copyGrid adds this package's methods.
type copyGrid struct{ *gridtest.CopyGrid }

func startCopyGrid(t testing.TB, flags ...string) *copyGrid {
	return &copyGrid{gridtest.StartCopyGrid(t, flags...)}
}
