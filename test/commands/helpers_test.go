package commands

import "github.com/twinfs/twinfs/test/gridtest"

var (
	noise        = gridtest.Noise
	succeed      = gridtest.Succeed
	wantPhrases  = gridtest.WantPhrases
	wantRefusal  = gridtest.WantRefusal
	writeInPlace = gridtest.WriteInPlace
)
