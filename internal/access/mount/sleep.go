package mount

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
)

// CheckSleepless returns an error unless this machine's kernel has no way to be suspended, which Options.KernelCache needs.
// Its time-outs would stand still meanwhile, and programs may wake before the mount. See journal/731-no-loans-where-the-kernel-can-sleep.md.
func CheckSleepless() error { return checkSleepless(os.DirFS("/sys/power")) }

// The list of states is not enough. It leaves out a hypervisor's suspension, and hibernation while something
// stands in its way. But the count of wake-ups is there in just those kernels that are built with any of them.
func checkSleepless(power fs.FS) error {
	states, err := fs.ReadFile(power, "state")
	if err != nil {
		return fmt.Errorf("cannot tell from /sys/power whether the kernel can be suspended: %w", err)
	}
	if _, err := fs.Stat(power, "wakeup_count"); !errors.Is(err, fs.ErrNotExist) || strings.TrimSpace(string(states)) != "" {
		return errors.New("the kernel can be suspended, since it was built with CONFIG_PM_SLEEP")
	}
	return nil
}
