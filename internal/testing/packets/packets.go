// Package packets joins places on one machine with delayed links that carry real packets.
//
// The lab's link relays streams, so the kernel's TCP never sees its delay: there is no slow
// start, and no window that shrinks while a connection is idle. Here each place is a network
// namespace with TCP settings of its own, and each pair is joined by two TUN devices and a delay
// line. The devices pass whole bursts, as network cards with segmentation offload do. Nothing is lost.
//
// It needs root and the ip command. It changes nothing on the machine's own network, and the
// namespaces have no names, so they end with the processes that are in them.
package packets

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// TCP is how every place's TCP is set.
type TCP struct {
	MTU     int
	Sysctls map[string]string // under net.ipv4
	// Algorithms are for congestion control. The first that the machine allows in a namespace is used.
	Algorithms []string
}

var (
	// Default is Linux as it is commonly installed. Newer kernels have a larger tcp_rmem.
	Default = TCP{1500, map[string]string{
		"tcp_slow_start_after_idle": "1", "tcp_rmem": "4096 131072 6291456", "tcp_wmem": "4096 16384 4194304",
	}, []string{"cubic", "reno"}}
	// Tuned is as kind to a long link as it can be.
	Tuned = TCP{65000, map[string]string{
		"tcp_slow_start_after_idle": "0", "tcp_rmem": "4096 4194304 33554432", "tcp_wmem": "4096 4194304 33554432",
	}, []string{"bbr", "cubic", "reno"}}
)

// A Network is some places, each a round trip from every other.
type Network struct {
	Places []*Place
	// Algorithm is the congestion control that they use.
	Algorithm string

	devices []*os.File
	lines   sync.WaitGroup
}

// A Place is one network namespace, with one address.
type Place struct {
	Address   string
	namespace *os.File
}

// New makes a network of so many places.
func New(places int, roundTrip time.Duration, tcp TCP) (_ *Network, err error) {
	if os.Geteuid() != 0 {
		return nil, errors.New("a network of real packets needs root")
	}
	// With a processor for every thread of the delay lines, none waits for Go's scheduler.
	runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), 2*lanes*places*(places-1)))
	n := new(Network)
	defer func() {
		if err != nil {
			n.Close()
		}
	}()
	for i := range places {
		p := &Place{Address: fmt.Sprintf("10.201.%d.1", i+1)}
		if err := onOwnThread(func() (err error) { n.Algorithm, err = p.create(tcp); return err }); err != nil {
			return nil, fmt.Errorf("making a network namespace: %w", err)
		}
		n.Places = append(n.Places, p)
		for j, earlier := range n.Places[:i] {
			if err := n.join(p, earlier, fmt.Sprintf("link%d-%d", j, i), roundTrip/2, tcp.MTU); err != nil {
				return nil, fmt.Errorf("joining network namespaces: %w", err)
			}
		}
	}
	return n, nil
}

// Close removes the links.
func (n *Network) Close() {
	for _, device := range n.devices {
		device.Close()
	}
	n.lines.Wait()
	for _, p := range n.Places {
		p.namespace.Close()
	}
}

// onOwnThread does some work on a thread that ends with it, so that it may change the thread's namespace.
func onOwnThread(work func() error) error {
	done := make(chan error)
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() == os.Getpid() { // the first thread would stay, and /proc/self speaks for it
			defer runtime.UnlockOSThread()
			done <- onOwnThread(work)
			return
		}
		done <- work()
	}()
	return <-done
}

// create moves the thread to a new namespace.
func (p *Place) create(tcp TCP) (algorithm string, err error) {
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return "", err
	}
	if p.namespace, err = os.Open("/proc/thread-self/ns/net"); err != nil {
		return "", err
	}
	set := func(name, value string) error { return os.WriteFile("/proc/sys/net/ipv4/"+name, []byte(value), 0) }
	for _, algorithm = range tcp.Algorithms {
		if err = set("tcp_congestion_control", algorithm); err == nil {
			break
		}
	}
	for name, value := range tcp.Sysctls {
		err = errors.Join(err, set(name, value))
	}
	return algorithm, errors.Join(err, ip("link set lo up", "address add "+p.Address+"/32 dev lo"))
}

func ip(commands ...string) error {
	cmd := exec.Command("ip", "-batch", "-")
	cmd.Stdin = strings.NewReader(strings.Join(commands, "\n") + "\n")
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("ip, of the package iproute2: %w: %s", err, output)
	}
	return nil
}

// Do does some work at the place: the sockets that it opens and the programs that it starts are there.
// Other goroutines that it starts are not.
func (p *Place) Do(work func() error) error {
	return onOwnThread(func() error {
		if err := unix.Setns(int(p.namespace.Fd()), unix.CLONE_NEWNET); err != nil {
			return err
		}
		return work()
	})
}

// Dial connects from the place to an address, which must be in numbers.
func (p *Place) Dial(ctx context.Context, network, address string) (conn net.Conn, err error) {
	err = p.Do(func() (err error) {
		conn, err = new(net.Dialer).DialContext(ctx, network, address)
		return err
	})
	return conn, err
}
