package differential

import (
	"encoding/gob"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime/debug"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

const (
	// socketVariable makes the test binary a process that obeys a test, at this address.
	socketVariable = "TWINFS_TEST_OBEY"
	// firstFD is the descriptor in slot 0. Fixed numbers let a child find what it inherits.
	firstFD = 100
	// mappingSize covers every offset that a step can name.
	mappingSize = 4 << 20
	// user is who root's processes become, so that modes matter.
	user = 4242
)

// request is a step, with what the test has worked out for it.
type request struct {
	Step step
	Data []byte
	Wait bool // take the lock with the call that would wait
}

// answer is what a call returned.
type answer struct {
	Error  string // the name of an errno, or SIGBUS
	Number int64
	Data   []byte
	Stat   attributes
}

// attributes are the parts of a stat that do not depend on the file system or the clock.
type attributes struct {
	Inode, Links uint64
	Mode         octal
	Size         int64
}

func attributesOf(stat *unix.Stat_t) attributes {
	a := attributes{stat.Ino, uint64(stat.Nlink), octal(stat.Mode), stat.Size}
	if stat.Mode&unix.S_IFMT == unix.S_IFDIR {
		a.Size, a.Links = 0, 0
	}
	return a
}

func (a attributes) regular() bool { return a.Mode&unix.S_IFMT == unix.S_IFREG }

// process is the test's end of a real process, which makes the calls that it is sent.
type process struct {
	pid, pidFD int
	conn       net.Conn
	out        *gob.Encoder
	in         *gob.Decoder
	cmd        *exec.Cmd // nil if another process forked it
}

// startProcess starts a process in dir, which will report to the listener.
func startProcess(listener *net.UnixListener, dir string) (*process, error) {
	cmd := exec.Command("/proc/self/exe", dir)
	cmd.Env, cmd.Stderr = []string{socketVariable + "=" + listener.Addr().String(), "GOMAXPROCS=2"}, os.Stderr
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	p, err := acceptProcess(listener, cmd.Process.Pid)
	if err != nil {
		return nil, errors.Join(err, cmd.Process.Kill(), cmd.Wait())
	}
	p.cmd = cmd
	return p, nil
}

func acceptProcess(listener *net.UnixListener, pid int) (*process, error) {
	listener.SetDeadline(time.Now().Add(gridtest.Patience))
	conn, err := listener.Accept()
	if err != nil {
		return nil, err
	}
	pidFD, err := unix.PidfdOpen(pid, 0)
	return &process{pid: pid, pidFD: pidFD, conn: conn, out: gob.NewEncoder(conn), in: gob.NewDecoder(conn)}, err
}

func (p *process) call(r request) (a answer) {
	p.conn.SetDeadline(time.Now().Add(gridtest.Patience))
	err := p.out.Encode(r)
	if err == nil {
		err = p.in.Decode(&a)
	}
	if err != nil {
		return answer{Error: fmt.Sprintf("no answer from process %d: %v", p.pid, err)}
	}
	return a
}

// end makes the process exit, or kills it, and returns when a wait for it would.
func (p *process) end(kill bool) error {
	if kill {
		unix.PidfdSendSignal(p.pidFD, unix.SIGKILL, nil, 0)
	}
	p.conn.Close()
	defer unix.Close(p.pidFD)
	for {
		n, err := unix.Poll([]unix.PollFd{{Fd: int32(p.pidFD), Events: unix.POLLIN}}, int(gridtest.Patience.Milliseconds()))
		switch {
		case err == unix.EINTR:
			continue
		case n <= 0:
			return fmt.Errorf("process %d did not end: %v", p.pid, err)
		case p.cmd != nil:
			p.cmd.Wait() // it has ended as it was told to
		}
		return nil
	}
}

// obey is the whole life of a process. It exits with its descriptors open.
func obey(address string) {
	useSharedFutexHash()
	var err error
	if forked := len(os.Args) == 1; !forked {
		unix.Umask(0o022)
		if err = os.Chdir(os.Args[1]); err == nil && os.Geteuid() == 0 {
			err = errors.Join(syscall.Setgroups(nil), syscall.Setgid(user), syscall.Setuid(user))
		}
	}
	conn, dialErr := net.Dial("unix", address)
	if err = errors.Join(err, dialErr); err != nil {
		panic(err)
	}
	debug.SetPanicOnFault(true)
	in, out, own := gob.NewDecoder(conn), gob.NewEncoder(conn), mappings{}
	for {
		var r request
		if in.Decode(&r) != nil {
			unix.Exit(0)
		}
		var a answer
		if err := perform(r, own, &a); err != nil {
			a = answer{Error: errorName(err)}
		}
		out.Encode(a)
	}
}

// useSharedFutexHash has the process's mappings end with it. Since Linux 6.17, one that has lately
// started threads keeps its memory for some 70 ms more, while the kernel replaces its table of futexes.
// The locks of files that it had mapped then outlive it, on a local disk too.
func useSharedFutexHash() {
	const futexHash, setSlots = 78, 1
	_ = unix.Prctl(futexHash, setSlots, 0, 0, 0) // older kernels have no other table
}

func errorName(err error) string {
	if errno, ok := errors.AsType[syscall.Errno](err); ok {
		return unix.ErrnoName(errno)
	}
	return err.Error()
}
