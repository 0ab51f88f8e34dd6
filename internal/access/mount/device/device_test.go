package device

import (
	"bytes"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// gated is a file system whose writes wait until the gate is closed.
type gated struct {
	fuse.RawFileSystem
	device     atomic.Pointer[Device] // set when it is serving already
	stepsAside bool
	gate       chan struct{}
	written    chan []byte
}

func (g *gated) Write(_ <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	if g.stepsAside {
		g.device.Load().StepAside(in.Unique)
	}
	<-g.gate
	g.written <- bytes.Clone(data)
	return uint32(len(data)), fuse.OK
}

// kernel is the far end of a socket that keeps messages apart, as /dev/fuse does.
type kernel struct {
	*testing.T
	fd int
}

func send[T any](k kernel, opcode uint32, unique uint64, in *T, payload []byte) {
	message := append(bytes.Clone(unsafe.Slice((*byte)(unsafe.Pointer(in)), unsafe.Sizeof(*in))), payload...)
	*header(message) = fuse.InHeader{Length: uint32(len(message)), Opcode: opcode, Unique: unique, NodeId: 2}
	if _, err := unix.Write(k.fd, message); err != nil {
		k.Fatal(err)
	}
}

// answered returns the request that the next reply is for.
func (k kernel) answered() uint64 {
	reply := make([]byte, smallMessage)
	for {
		if _, err := unix.Read(k.fd, reply); err == nil {
			return native.Uint64(reply[8:])
		} else if err != unix.EINTR {
			k.Fatal(err)
		}
	}
}

func serve(t *testing.T, fs *gated) kernel {
	k, device := connect(t, fs)
	fs.device.Store(device)
	return k
}

func connect(t *testing.T, fs fuse.RawFileSystem) (kernel, *Device) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	k := kernel{t, pair[0]}
	send(k, opInit, 2, &fuse.InitIn{Major: 7, Minor: 36}, nil)
	device, err := open(pair[1], fs, &fuse.MountOptions{MaxWrite: 128 << 10}, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	k.answered()
	device.AllowPolling()
	served := make(chan struct{})
	go func() {
		defer close(served)
		device.Serve()
	}()
	t.Cleanup(func() {
		unix.Close(k.fd)
		<-served
	})
	return k, device
}

func TestAWaitingHandlerKeepsItsBytesAndHoldsUpNobody(t *testing.T) {
	for name, test := range map[string]struct {
		stepsAside bool
		size       int
	}{
		"it steps aside":             {true, 100},
		"it has the large buffer":    {true, 2 * smallMessage},
		"it forgets to step aside":   {false, 100},
		"it is too large to be kept": {false, quickTransfer + smallMessage},
	} {
		t.Run(name, func(t *testing.T) {
			fs := &gated{RawFileSystem: fuse.NewDefaultRawFileSystem(), stepsAside: test.stepsAside, gate: make(chan struct{}), written: make(chan []byte, 1)}
			k, data := serve(t, fs), bytes.Repeat([]byte{7}, test.size)
			send(k, opWrite, 4, &fuse.WriteIn{Size: uint32(len(data))}, data)
			for unique := uint64(6); unique < 20; unique += 2 {
				send(k, opRead, unique, &fuse.ReadIn{Size: 32 << 10}, make([]byte, 3*smallMessage))
				if got := k.answered(); got != unique {
					t.Fatalf("request %d was answered, not %d", got, unique)
				}
			}
			close(fs.gate)
			if got := k.answered(); got != 4 || !bytes.Equal(<-fs.written, data) {
				t.Errorf("request %d was answered, or the write's bytes changed as it waited", got)
			}
		})
	}
}

// releases is a file system that notes the order of releases, and is slow to answer them.
type releases struct {
	fuse.RawFileSystem
	order []uint64
}

func (r *releases) Releasing(handle uint64) { r.order = append(r.order, handle) }

func (r *releases) Release(<-chan struct{}, *fuse.ReleaseIn) { time.Sleep(50 * time.Microsecond) }

func TestABacklogIsAnsweredOnceAndNotedInOrder(t *testing.T) {
	const rounds, each = 20, 8 * backlog
	fs := &releases{RawFileSystem: fuse.NewDefaultRawFileSystem()}
	k, _ := connect(t, fs)
	answered := map[uint64]bool{}
	for round := range uint64(rounds) {
		for n := round * each; n < (round+1)*each; n++ {
			send(k, opRelease, 4+2*n, &fuse.ReleaseIn{Fh: n}, nil)
		}
		for range each {
			answered[k.answered()] = true
		}
	}
	if len(answered) != rounds*each || len(fs.order) != rounds*each || !slices.IsSorted(fs.order) {
		t.Errorf("%d were answered, and these were noted: %v", len(answered), fs.order)
	}
}
