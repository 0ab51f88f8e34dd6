package slow

import "github.com/twinfs/twinfs/test/gridtest"

var (
	inMode  = gridtest.InMode
	noise   = gridtest.Noise
	succeed = gridtest.Succeed
)
