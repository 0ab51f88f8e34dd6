package procs

import (
	"os"
	"strconv"
	"time"
)

// timerSlack is how late the kernel may end a thread's sleep. Its default is 50 µs.
const timerSlack = 200 * time.Microsecond

// RelaxTimers lets this process's short sleeps run late. The runtime takes thousands each second, to watch
// system calls and before it steals work, and on a virtual machine each timer is a call to the host.
// See journal/106-the-cost-of-a-save.md.
//
// New threads inherit the setting. For those that exist it needs CAP_SYS_NICE, and without that
// nothing changes, so the systemd units set it too.
func RelaxTimers() {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		_ = os.WriteFile("/proc/"+thread.Name()+"/timerslack_ns", strconv.AppendInt(nil, int64(timerSlack), 10), 0)
	}
}
