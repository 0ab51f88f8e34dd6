package accounts

import "github.com/twinfs/twinfs/test/gridtest"

var (
	succeed     = gridtest.Succeed
	wantPhrases = gridtest.WantPhrases
	wantRefusal = gridtest.WantRefusal
)
