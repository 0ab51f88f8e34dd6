package mounts

import (
	"errors"
	"math/rand/v2"
	"os"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

// Few sizes are used, so that most truncations name one that the kernel has had.
func TestX983UnseenProgramsOnTwoMountsCanTruncateInTurn(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, north, mount := gridtest.StartWithMountInContainer(t)
	mounts := []string{mount, g.AddMountWith(&syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWPID}, gridtest.North, "--old-kernel")}
	succeed(t, north.WriteFile(t.Context(), "shared", nil, 0o644))
	var files [2]*os.File
	reopen := func(m, flags int) (err error) {
		files[m].Close()
		files[m], err = os.OpenFile(mounts[m]+"/shared", os.O_RDWR|flags, 0)
		return err
	}
	succeed(t, errors.Join(reopen(0, 0), reopen(1, 0)))
	defer func() { _, _ = files[0].Close(), files[1].Close() }()
	random, want := rand.New(rand.NewPCG(1, 1)), int64(0)
	for step := range 140 {
		m, size := random.IntN(2), random.Int64N(4)*3000
		var err error
		for range 2 { // the kernel ignores the first answer, if pages were dropped for it
			_, err = files[m].Stat()
			succeed(t, err)
		}
		switch random.IntN(6) {
		case 0:
			err, want = reopen(m, os.O_TRUNC), 0
		case 1:
			_, err = files[m].WriteAt([]byte("x"), size)
			want = max(want, size+1)
		case 2:
			err, want = unix.Fallocate(int(files[m].Fd()), 0, size, 1), max(want, size+1)
		}
		if succeed(t, err); random.IntN(3) > 0 {
			want = random.Int64N(4) * 3000
			err = files[m].Truncate(want)
		}
		if err = errors.Join(err, files[m].Sync()); err != nil {
			t.Fatalf("step %d: %v", step, err)
		}
		if info, err := north.Stat(t.Context(), "shared"); err != nil || info.Size() != want {
			t.Fatalf("step %d should have left %d bytes: %v, %v", step, want, info, err)
		}
		if _, err := unix.Fgetxattr(int(files[1-m].Fd()), "security.capability", nil); !errors.Is(err, unix.ENODATA) {
			t.Fatalf("a question about capabilities gave %v", err)
		}
	}
}
