package history

import "github.com/twinfs/twinfs/test/gridtest"

var (
	inMode       = gridtest.InMode
	noise        = gridtest.Noise
	succeed      = gridtest.Succeed
	wantPhrases  = gridtest.WantPhrases
	wantRefusal  = gridtest.WantRefusal
	writeInPlace = gridtest.WriteInPlace
)
