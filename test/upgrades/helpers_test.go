package upgrades

import "github.com/twinfs/twinfs/test/gridtest"

var (
	inMode       = gridtest.InMode
	succeed      = gridtest.Succeed
	wantPhrases  = gridtest.WantPhrases
	wantRefusal  = gridtest.WantRefusal
	writeInPlace = gridtest.WriteInPlace
)
