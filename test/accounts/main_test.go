// Package accounts tests users, credentials and keys, and their renewal and revocation.
package accounts

import (
	"testing"

	"github.com/twinfs/twinfs/test/gridtest"
)

func TestMain(m *testing.M) { gridtest.Main(m) }
