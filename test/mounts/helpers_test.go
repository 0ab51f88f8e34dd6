package mounts

import "github.com/twinfs/twinfs/test/gridtest"

var (
	noise   = gridtest.Noise
	succeed = gridtest.Succeed
)
