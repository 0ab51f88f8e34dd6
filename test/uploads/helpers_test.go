package uploads

import "github.com/twinfs/twinfs/test/gridtest"

var (
	inMode  = gridtest.InMode
	succeed = gridtest.Succeed
)
