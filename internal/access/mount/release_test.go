package mount

import (
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
)

func TestX4509ANewerProtocolInAnOldKernelSaysNothingOfItsLocks(t *testing.T) {
	for _, c := range []struct {
		release  string
		protocol uint32
		want     [3]bool
	}{
		{"4.18.0-553.el8_10.x86_64", 33, [3]bool{}},
		{"4.18.0-553.el8_10.x86_64", 34, [3]bool{}},
		{"5.11.0", 33, [3]bool{true}},
		{"5.14.0-570.el9.x86_64", 37, [3]bool{true, true}},
		{"6.12.0-124.el10.x86_64", 44, [3]bool{true, true}},
		{"6.16-rc1", 44, [3]bool{true, true, true}},
		{"7.3.0", 45, [3]bool{true, true, true}},
		{"7.3.0", 32, [3]bool{}},
	} {
		linux, err := parseRelease(c.release)
		seeSyscall, pages := linux.locking(&fuse.InitIn{Major: 7, Minor: c.protocol})
		if got := [3]bool{seeSyscall, pages.UnlocksWritten, pages.AwaitsWriteBack}; err != nil || got != c.want {
			t.Errorf("%s with protocol 7.%d: %v and %v, want %v", c.release, c.protocol, got, err, c.want)
		}
	}
}
