package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/net/limits"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A container with a network of its own cannot reach the mount's abstract socket. There the mount calls the command:
//
//  1. The command listens on a socket that is a file, opens that file with O_PATH, and removes its name.
//  2. It asks the mount for the attribute callBackXattr, with that descriptor's number.
//  3. The mount opens the descriptor through /proc, and connects if it is a socket that the asker owns.
//  4. The kernel says who is listening, just as it says who has connected. That must be the asker too.
//
// So /proc only finds the way. Commands reach all that their user may, so a container that has been shown less
// than that is not called, unless the mount has been told to trust it. See journal/562-commands-in-a-container.md.

const callBackPatience = 10 * time.Second

func (c *Client) haveMountCall(ctx context.Context) (net.Conn, error) {
	listener, file, err := listenUnseen()
	if err != nil {
		return nil, fmt.Errorf("its socket is in another network, and there is nowhere to make one for it to call: %w; set TMPDIR to a local directory", err)
	}
	defer listener.Close()
	defer file.Close()
	dir := cmp.Or(ReadTable().wholeOf(c.Mount).Dir, c.Mount.Dir)
	if _, err := unix.Getxattr(dir, fmt.Sprint(callBackXattr, file.Fd()), make([]byte, 1)); errors.Is(err, unix.EXDEV) {
		return nil, errors.New("this container has its own network, and only part of the grid or a read-only bind; " +
			"bind a mount of the whole grid, use the host's network, or ask for a mount with --trust-containers")
	} else if err != nil {
		return nil, fmt.Errorf("its socket is in another network, and it cannot call this process (%w); "+
			"use the host's network, or a mount of this release that can see the container's processes", err)
	}
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	return listener.Accept()
}

// listenUnseen returns a listener, and the only way to it.
func listenUnseen() (listener *net.UnixListener, file *os.File, err error) {
	for _, parent := range []string{"/dev/shm", os.TempDir(), "/tmp"} {
		if listener, file, err = listenIn(parent); err == nil {
			break
		}
	}
	return listener, file, err
}

func listenIn(parent string) (*net.UnixListener, *os.File, error) {
	dir, err := os.MkdirTemp(parent, "twinfs-")
	if err != nil {
		return nil, nil, err
	}
	defer os.RemoveAll(dir)
	name := dir + "/socket"
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: name, Net: "unix"})
	if err != nil {
		return nil, nil, err
	}
	listener.SetUnlinkOnClose(false)
	file, err := os.OpenFile(name, unix.O_PATH, 0)
	if err != nil {
		return nil, nil, errors.Join(err, listener.Close())
	}
	return listener, file, nil
}

// callBack answers a question about callBackXattr, from a thread that the kernel has named.
func (s *Server) callBack(ctx context.Context, from Process, ofTop bool, attribute string) error {
	descriptor, err := strconv.ParseUint(strings.TrimPrefix(attribute, callBackXattr), 10, 31)
	if err != nil {
		return wire.Invalid
	} else if !s.o.TrustContainers && (!ofTop || !s.showsAllTo(from)) {
		return wire.CrossProject // for its errno
	} else if !s.listener.admits(from.UID) {
		return wire.AccessDenied
	}
	// The descriptor may be of a file system that never answers. Such calls use up their own user's places, and no more.
	ctx, cancel := context.WithTimeout(ctx, callBackPatience)
	defer cancel()
	outcome := make(chan error, 1)
	go func() {
		c, err := s.listener.call(ctx, fmt.Sprintf("/proc/%d/fd/%d", from.PID, descriptor), from.UID)
		if err != nil {
			s.listener.places.Release(limits.User(from.UID), 1)
		} else {
			err = s.called.offer(ctx, c)
		}
		outcome <- err
	}()
	select {
	case err = <-outcome:
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err != nil {
		return wire.Errorf(wire.NotPermitted, "%v", err)
	}
	return nil
}

// showsAllTo reports whether a process has the whole grid, and can write there if the mount can.
func (s *Server) showsAllTo(p Process) bool {
	own, found := MountedOn(s.o.Dir)
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/mountinfo", p.PID)) // then it has nothing
	return s.o.Root == "/" && found && parseTable(string(text)).wholeOf(own).Twinfs
}

// wholeOf returns a bind of all of a mount that is neither covered nor more restricted than the mount, or else the zero value.
func (t Table) wholeOf(of Mount) Mount {
	for _, m := range t {
		if m.Twinfs && m.Device == of.Device && m.Bound == "/" && m.ReadOnly == m.allReadOnly && t.At(m.Dir).id == m.id {
			return m
		}
	}
	return Mount{}
}

func (l listener) call(ctx context.Context, path string, uid uint32) (net.Conn, error) {
	fd, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0) // which keeps the caller from swapping it, and opens nothing
	if err != nil {
		return nil, err
	}
	defer unix.Close(fd)
	var st unix.Statx_t
	err = unix.Statx(fd, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE|unix.STATX_UID|unix.STATX_NLINK, &st)
	if err != nil || st.Mode&unix.S_IFMT != unix.S_IFSOCK || st.Uid != uid || st.Nlink != 0 {
		return nil, cmp.Or(err, errNotCallers)
	}
	c, err := new(net.Dialer).DialContext(ctx, "unix", fmt.Sprint("/proc/self/fd/", fd))
	if err != nil {
		return nil, err
	}
	user, err := peerOf(c.(*net.UnixConn))
	if err != nil || user.UID != uid {
		c.Close()
		return nil, cmp.Or(err, errNotCallers)
	}
	return l.admitted(c, user), nil
}

var errNotCallers = errors.New("that is not a socket of the caller's own, with no name")
