// Package knownbug marks the tests that are expected to fail, because the bug that they show is still open.
//
// Such a test asserts the right behaviour, and its name starts with the bug's ID, as in TestS10.
// docs/known-issues.md lists each open bug. Whoever fixes one removes the mark and that line.
package knownbug

import (
	"os"
	"testing"
)

// Open skips the test, naming its bug, unless TWINFS_TEST_KNOWN_BUGS=1.
func Open(t testing.TB, id string) {
	t.Helper()
	if os.Getenv("TWINFS_TEST_KNOWN_BUGS") != "1" {
		t.Skipf("known bug %s; TWINFS_TEST_KNOWN_BUGS=1 runs %s", id, t.Name())
	}
}
