package monitor

import (
	"net"
	"os"
	"time"
)

// NotifySocket is the variable in which systemd, or the mount helper, names the
// socket that waits to hear that the process is running. See sd_notify(3).
const NotifySocket = "NOTIFY_SOCKET"

// notify ignores failure: whoever is waiting has a time limit of its own.
func notify(state string) {
	path := os.Getenv(NotifySocket)
	if path == "" {
		return
	}
	if conn, err := net.Dial("unixgram", path); err == nil {
		defer conn.Close()
		conn.SetDeadline(time.Now().Add(time.Second))
		conn.Write([]byte(state))
	}
}
