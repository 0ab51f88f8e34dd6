//go:build !linux

package agent

import (
	"errors"
	"net"
)

// peerOf admits nobody where there are no mounts.
func peerOf(*net.UnixConn) (localUser, error) { return localUser{}, errors.ErrUnsupported }
