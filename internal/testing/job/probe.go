package job

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/internal/base/wait"
)

// A Probe is what one machine's hardware did without twinfs. The limit is counted from these.
type Probe struct {
	Machine   string  `json:"machine"`
	RoundTrip float64 `json:"round_trip,omitempty"` // seconds, from a member to a store
	Network   float64 `json:"network,omitempty"`    // bytes a second that it sent to the stores, while all members did
	Disk      float64 `json:"disk,omitempty"`       // bytes a second that it wrote and synced
}

const probeBlock = 1 << 20

func randomBlock() []byte {
	block := make([]byte, probeBlock)
	rand.Read(block)
	return block
}

// ProbeDisk records how fast the disk under a folder takes so many bytes from four writers.
func ProbeDisk(results *Recorder, machine, folder string, size int) error {
	const writers = 4
	var group errgroup.Group
	block, blocks, began := randomBlock(), max(size/probeBlock/writers, 1), time.Now()
	for range writers {
		f, err := os.CreateTemp(folder, "probe-")
		if err != nil {
			return errors.Join(err, group.Wait())
		}
		defer os.Remove(f.Name())
		defer f.Close()
		group.Go(func() error {
			for range blocks {
				if _, err := f.Write(block); err != nil {
					return err
				}
			}
			return f.Sync()
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return results.add(record{Probe: &Probe{Machine: machine, Disk: float64(writers*blocks*probeBlock) / time.Since(began).Seconds()}})
}

// Sink discards what its connections send, until ctx ends.
func Sink(ctx context.Context, listener net.Listener) error {
	const mostConnections = 4096
	var drains errgroup.Group
	drains.SetLimit(mostConnections)
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	for {
		conn, err := listener.Accept()
		if ctx.Err() != nil {
			return drains.Wait()
		} else if err != nil {
			return err
		}
		drains.Go(func() error {
			defer conn.Close()
			defer context.AfterFunc(ctx, func() { conn.Close() })()
			for room := make([]byte, probeBlock); ; {
				if _, err := conn.Read(room); err != nil {
					return nil // its sender will say so
				}
			}
		})
	}
}

// ProbeNetwork records the round trip to some sinks, and then what plain TCP carries to them while all members send.
func (m *Member) ProbeNetwork(ctx context.Context, phase string, sinks []string, span time.Duration) error {
	if err := m.enter(phase); err != nil {
		return err
	}
	var conns []*net.TCPConn
	var trips []time.Duration
	for _, sink := range sinks {
		began := time.Now()
		conn, err := (&net.Dialer{Timeout: m.Patience}).DialContext(ctx, "tcp", sink)
		if err != nil {
			return err
		}
		defer conn.Close()
		defer context.AfterFunc(ctx, func() { conn.Close() })()
		conns, trips = append(conns, conn.(*net.TCPConn)), append(trips, time.Since(began))
	}
	start, err := m.meet(ctx, phase)
	if err != nil {
		return err
	}
	wait.Sleep(ctx, time.Until(start))
	var sent atomic.Int64
	var senders sync.WaitGroup
	block, errs := randomBlock(), make([]error, len(conns))
	for i, conn := range conns {
		senders.Go(func() { errs[i] = flood(conn, block, start.Add(span), m.Patience, &sent) })
	}
	if senders.Wait(); errors.Join(errs...) != nil {
		return errors.Join(errs...)
	}
	slices.Sort(trips)
	probe := Probe{Machine: m.Machine, RoundTrip: trips[len(trips)/2].Seconds(), Network: float64(sent.Load()) / time.Since(start).Seconds()}
	return m.Results.add(record{Probe: &probe})
}

// flood sends until a time, and returns when the sink has taken it all.
func flood(conn *net.TCPConn, block []byte, until time.Time, patience time.Duration, sent *atomic.Int64) error {
	err := conn.SetDeadline(until.Add(patience))
	for more := true; more && err == nil; more = time.Now().Before(until) {
		var n int
		n, err = conn.Write(block)
		sent.Add(int64(n))
	}
	if err = errors.Join(err, conn.CloseWrite()); err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, conn)
	return err
}

// RoundTrip records a round trip that is known without a probe, as an emulated link's is.
func (r *Recorder) RoundTrip(machine string, known time.Duration) error {
	return r.add(record{Probe: &Probe{Machine: machine, RoundTrip: known.Seconds()}})
}
