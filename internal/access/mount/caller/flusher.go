package caller

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"
)

// The flusher is a Finder that has the kernel write back an inode's dirty pages, and keep them. No shell
// command does that without the inode's lock, so the flusher is this program, run under another name. It starts
// when it is first needed, and ends with the mount.
//
// Each job is one message: the Flush, and descriptors of the inode and of a pipe for the errno.

const (
	flusherName = "twinfs-flusher"
	flusherJobs = 3 // its descriptor for them
)

// A Flush is a way to have dirty pages written back.
type Flush byte

const (
	// Unlocked is sync_file_range, which does not take the inode's lock. Before Linux 6.16 it
	// returns once the kernel has queued its writes, and not once they are answered.
	Unlocked Flush = iota
	// Locked is fdatasync.
	Locked
)

func init() {
	if len(os.Args) == 1 && os.Args[0] == flusherName {
		serveFlushes() // on the first thread, whose number is the one by which the mount knows its Finder
		os.Exit(0)
	}
}

func serveFlushes() {
	how, control := make([]byte, 1), make([]byte, len(unix.UnixRights(0, 0)))
	for {
		n, controlLength, _, _, err := unix.Recvmsg(flusherJobs, how, control, 0)
		if err == unix.EINTR {
			continue
		}
		messages, _ := unix.ParseSocketControlMessage(control[:max(controlLength, 0)])
		if err != nil || n == 0 || len(messages) != 1 {
			return
		}
		fds, _ := unix.ParseUnixRights(&messages[0])
		if len(fds) != 2 {
			return
		}
		file, err := unix.Open("/proc/self/fd/"+strconv.Itoa(fds[0]), unix.O_RDONLY|unix.O_NONBLOCK, 0)
		_ = unix.Close(fds[0]) // it was opened for nothing but its path
		go flushAndAnswer(file, err, Flush(how[0]), fds[1])
	}
}

func flushAndAnswer(file int, err error, how Flush, answer int) {
	if err == nil {
		defer unix.Close(file) // after the answer, since before Linux 5.16 a close waits for the inode's lock
		if how == Locked {
			err = unix.Fdatasync(file)
		} else {
			err = unix.SyncFileRange(file, 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
		}
	}
	errno, _ := errors.AsType[unix.Errno](err)
	_, _ = unix.Write(answer, []byte{byte(errno)}) // the mount may have ended
	_ = unix.Close(answer)
}

// flusher is the mount's end.
type flusher struct {
	mu   sync.Mutex
	jobs *os.File // nil unless the process has been started
}

func (f *flusher) start(finders *children) error {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	ours, theirs := os.NewFile(uintptr(ends[0]), flusherName), os.NewFile(uintptr(ends[1]), flusherName)
	defer theirs.Close()
	wait, err := finders.start(&exec.Cmd{Path: "/proc/self/exe", Args: []string{flusherName}, ExtraFiles: []*os.File{theirs}})
	if err != nil {
		return errors.Join(err, ours.Close())
	}
	go func() { _ = wait() }() // a job that it leaves unanswered fails
	f.jobs = ours
	return nil
}

// send starts another flusher if the last has been killed.
func (f *flusher) send(finders *children, how Flush, inode, answer *os.File) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	send := func() error {
		return unix.Sendmsg(int(f.jobs.Fd()), []byte{byte(how)}, unix.UnixRights(int(inode.Fd()), int(answer.Fd())), nil, unix.MSG_NOSIGNAL)
	}
	if f.jobs != nil && send() == nil {
		return nil
	}
	f.stop()
	if err := f.start(finders); err != nil {
		return err
	}
	return send()
}

// stop needs f.mu.
func (f *flusher) stop() {
	if f.jobs != nil {
		_ = f.jobs.Close() // nothing is buffered
		f.jobs = nil
	}
}

func (f *flusher) close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.stop()
}

func (n inode) WriteBack(how Flush) error {
	answers, theirs, err := os.Pipe()
	if err != nil {
		return err
	}
	defer answers.Close()
	if err := errors.Join(n.proc.flusher.send(&n.proc.finders, how, n.File, theirs), theirs.Close()); err != nil {
		return err
	}
	var errno [1]byte
	if _, err := io.ReadFull(answers, errno[:]); err != nil || errno[0] == 0 {
		return err
	}
	return unix.Errno(errno[0])
}
