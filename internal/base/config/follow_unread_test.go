package config

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

)

// The first look at the new file finds that it cannot be read: here for want of a descriptor, and
// in practice also because it was copied with the wrong owner or mode, which is then put right.
func TestN9AReplacementIsLearnedThoughTheFirstReadFailed(t *testing.T) {
	for _, fails := range []bool{false, true} {
		t.Run(fmt.Sprint("fails=", fails), func(t *testing.T) {
			check := func(err error) {
				if t.Helper(); err != nil {
					t.Fatal(err)
				}
			}
			path := filepath.Join(t.TempDir(), FileName)
			check(os.WriteFile(path, []byte(sample()), 0o644))
			running, err := Load(path)
			check(err)
			edited, err := Load(path)
			check(err)
			witness := &edited.Nodes[len(edited.Nodes)-1]
			witness.Address, witness.Replaced = "elsewhere:1", 100
			check(edited.Save())

			if fails {
				var usual syscall.Rlimit
				check(syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual))
				check(syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: usual.Max}))
				running.Current(running.Witness())
				check(syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual))
			}
			for range 10 {
				if time.Sleep(lookEvery); running.Current(running.Witness()) == *witness {
					return
				}
			}
			t.Errorf("the process still takes the witness to be at %s, and trusts the old machine", running.Current(running.Witness()).Address)
		})
	}
}
