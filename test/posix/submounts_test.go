package posix

import (
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

// A new kernel keeps the container's mount whatever the error, so there only the errors can fail this.
func TestX4510AFailedLookUpUnmountsNothing(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	gridtest.Need(t, "unshare")
	start := sharedDirectory(t, "mkdir -m 700 home; mkdir -p 'home/a job/scratch' home/a", "--old-kernel", "--default-permissions=false")
	refused := func(name string, with error) {
		as(t, stranger.Uid, with, "a stat of "+name, func() error { return unix.Stat(within(start, "home/"+name), new(unix.Stat_t)) })
	}
	refused("a job", unix.EACCES)
	finish := startJob(t, `exec unshare -m sh -ec "$1" "$2/home/a job"`,
		`cd "$0"; mount -t tmpfs none scratch; echo result >scratch/out; echo; read go; cat scratch/out`, start.Name())
	refused("a job", unix.ENOMEM)
	refused("a", unix.EACCES)
	refused("missing", unix.EACCES)
	must(t, expect(finish(), "result"))
}
