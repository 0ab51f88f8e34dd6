package monitor

import (
	"net"
	"os"
	"time"
)

// NotifySocket is the variable in which systemd, or the mount helper, names the
// socket that waits to hear that the process is running. See sd_notify(3).
const NotifySocket = "NOTIFY_SOCKET"

// Started tells whoever started the process that it is running. It ignores failure:
// they have a time limit of their own.
func Started() {
	path := os.Getenv(NotifySocket)
	if path == "" {
		return
	}
	if conn, err := net.Dial("unixgram", path); err == nil {
		defer conn.Close()
		conn.SetDeadline(time.Now().Add(time.Second))
		conn.Write([]byte("READY=1"))
	}
}
