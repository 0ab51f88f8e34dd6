package failover

import (
	"github.com/twinfs/twinfs/test/gridtest"
	"github.com/twinfs/twinfs/test/gridtest/judged"
)

var (
	inMode       = gridtest.InMode
	noise        = gridtest.Noise
	row          = judged.Row
	succeed      = gridtest.Succeed
	survives     = judged.Survives
	survivesWith = judged.SurvivesWith
	wantPhrases  = gridtest.WantPhrases
	wantRefusal  = gridtest.WantRefusal
)
