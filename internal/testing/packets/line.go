package packets

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// lanes is the number of a device's queues. The kernel keeps a flow on one, so flows
	// stay in order while several processors share the copying.
	lanes       = 4
	laneBursts  = 1 << 13 // the most in flight
	largest     = 1<<16 + 64
	smallPacket = 4096 // one up to this size does not hold a whole buffer
)

// join gives two places a device each, and carries packets between those.
func (n *Network) join(a, b *Place, device string, delay time.Duration, mtu int) error {
	var ends [2][lanes]*os.File
	for i, way := range [2][2]*Place{{a, b}, {b, a}} {
		err := way[0].Do(func() (err error) {
			for lane := range lanes {
				if ends[i][lane], err = openQueue(device); err != nil {
					return err
				}
				n.devices = append(n.devices, ends[i][lane])
			}
			return ip(fmt.Sprintf("link set %s mtu %d txqueuelen 4096 up", device, mtu),
				fmt.Sprintf("route add %s/32 dev %s src %s", way[1].Address, device, way[0].Address))
		})
		if err != nil {
			return err
		}
	}
	for i := range ends {
		for lane := range lanes {
			flight := make(chan burst, laneBursts)
			n.lines.Go(func() { receive(ends[i][lane], delay, flight) })
			n.lines.Go(func() { deliver(ends[1-i][lane], flight) })
		}
	}
	return nil
}

// openQueue adds a queue to a TUN device, and makes the device if need be.
func openQueue(device string) (*os.File, error) {
	const path = "/dev/net/tun"
	request, err := unix.NewIfreq(device)
	if err != nil {
		return nil, err
	}
	fd, err := unix.Open(path, unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	// With the header, a burst of TCP's packets passes as one, and the far end still counts each.
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_MULTI_QUEUE | unix.IFF_VNET_HDR)
	if err := cmp.Or(unix.IoctlIfreq(fd, unix.TUNSETIFF, request), unix.IoctlSetInt(fd, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4)); err != nil {
		unix.Close(fd)
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return os.NewFile(uintptr(fd), path), nil
}

type burst struct {
	data []byte
	due  time.Time
}

var buffers = sync.Pool{New: func() any { return new([largest]byte) }}

// receive puts what a queue sends in flight, until the queue is closed.
func receive(queue *os.File, delay time.Duration, flight chan<- burst) {
	defer close(flight)
	for buffer := buffers.Get().(*[largest]byte); ; {
		size, err := queue.Read(buffer[:])
		if err != nil {
			return
		}
		b := burst{buffer[:size], time.Now().Add(delay)}
		if size <= smallPacket {
			b.data = bytes.Clone(b.data)
		} else {
			buffer = buffers.Get().(*[largest]byte)
		}
		flight <- b
	}
}

// deliver writes each burst when it is due. Go's timers can be a millisecond late, so it sleeps in the kernel.
func deliver(queue *os.File, flight <-chan burst) {
	runtime.LockOSThread()
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 1, 0, 0, 0) // without it, each is 50 µs later
	for b := range flight {
		for left := time.Until(b.due); left > 0; left = time.Until(b.due) {
			span := unix.NsecToTimespec(int64(left))
			_ = unix.Nanosleep(&span, nil) // if a signal cuts it short, the loop goes on
		}
		_, _ = queue.Write(b.data) // a device that is closed loses it
		if len(b.data) > smallPacket {
			buffers.Put((*[largest]byte)(b.data[:largest]))
		}
	}
}
