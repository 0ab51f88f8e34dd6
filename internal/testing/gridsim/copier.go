package gridsim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"syscall"

	"github.com/twinfs/twinfs/internal/testing/adapter"
	"github.com/twinfs/twinfs/internal/testing/gridsim/kernel"
)

// A rangeCopier is the adapter.Copier of a simulated mount. It mixes copy_file_range with plain writes, and sometimes
// copies over other bytes that it has written.
type rangeCopier struct{ calls adapter.Syscalls }

func (c rangeCopier) Copy(from, to string) (onStores int64, stale bool, err error) {
	source, err := c.calls.Open(from, os.O_RDONLY)
	if err != nil {
		return 0, false, err
	}
	defer source.Close()
	size, _, err := source.Fstat()
	if err != nil {
		return 0, false, err
	}
	before, beforeErr := source.Getxattr(staleXattr)
	target, err := c.calls.Open(to, os.O_WRONLY|os.O_CREATE)
	if err != nil {
		return 0, false, err
	}
	_, err = target.WriteAt(make([]byte, oneOf(0, rand.Int64N(size+1))), 0)
	for at, n := int64(0), int64(0); at < size && err == nil; at += n {
		length := oneOf(size-at, 1+rand.Int64N(size-at))
		if n, err = target.(*descriptor).copyFrom(source.(*descriptor), at, length); errors.Is(err, syscall.EOPNOTSUPP) {
			n, err = length, copyByHand(target, source, at, length)
		} else if onStores += n; err == nil && n == 0 {
			err = fmt.Errorf("%s ends at %d, and not at %d", from, at, size)
		}
	}
	after, afterErr := source.Getxattr(staleXattr)
	return onStores, before == "1" || after == "1", errors.Join(err, beforeErr, afterErr, target.Close())
}

const staleXattr = "user.twinfs.stale"

func copyByHand(to, from adapter.Descriptor, at, length int64) error {
	data := make([]byte, length)
	_, err := from.ReadAt(data, at)
	if err == nil {
		_, err = to.WriteAt(data, at)
	}
	return err
}

// copyFrom copies a range of another file to the same offset of this one.
func (d *descriptor) copyFrom(from *descriptor, at, length int64) (n int64, err error) {
	if from.kernel != d.kernel { // the machine has restarted between the opens
		return 0, syscall.EXDEV
	}
	err = d.do(func(t *kernel.Thread) (err error) {
		n, err = d.file.CopyFrom(t, from.file, at, at, length)
		return err
	})
	return n, err
}
