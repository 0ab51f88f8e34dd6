//go:build !linux

package agent

import (
	"context"
	"errors"
	"net"
)

// peerOf admits nobody where there are no mounts.
func peerOf(*net.UnixConn) (localUser, error) { return localUser{}, errors.ErrUnsupported }

func (*Client) haveMountCall(context.Context) (net.Conn, error) { return nil, errors.ErrUnsupported }

func (*Server) callBack(context.Context, Process, bool, string) error { return errors.ErrUnsupported }
