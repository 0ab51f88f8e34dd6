// Package caller tells a mount what FUSE withholds about the programs that use it: their groups, signals, system calls,
// buffers and open files. It is the only part of the mount that reads /proc.
//
// Every answer may be missing, as when the mount may not trace a caller. The method then gives the safe one.
// The rules take text from Threads, so that the simulation and the tests run them too. Proc is this machine's.
package caller

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/base/ranges"
)

// Threads is /proc, as far as a mount reads it. An answer is empty if it cannot be had.
type Threads interface {
	// Read returns the text of a file in /proc/TID.
	Read(tid uint32, name string) []byte
	// Syscall is Read for the file "syscall", for which it may use into.
	Syscall(tid uint32, into []byte) []byte
	// Exited reports whether there is surely no such thread.
	Exited(tid uint32) bool
	// Job returns a number for the thread's session, as in setsid(2).
	Job(tid uint32) uint32
	// MemberOf returns some process of a Job.
	MemberOf(job uint32) (pid uint32)
	// Memory fills a buffer from some of a thread's memory, and reports whether it could.
	Memory(tid uint32, into []byte, from ...ranges.Range) bool
	// Mappings returns those that begin below an address.
	Mappings(tid uint32, limit uint64) []Mapping
	// OpenInodes returns the st_ino of each of the mount's files for which a thread has a descriptor.
	OpenInodes(tid uint32) map[uint64]bool
	// ShowsDescriptors reports whether OpenInodes can be believed.
	ShowsDescriptors(tid uint32) bool
	// MayWriteTo reports whether a size is within a thread's limit for files, at which the kernel cuts a write for good.
	MayWriteTo(tid uint32, size uint64) bool
	// UnlessBlocked makes a system call in a thread of the mount's. It returns when the call does, or waits for one of the kernel's locks.
	UnlessBlocked(call func())
}

// A Mapping is some of a caller's memory, which is shared with a file of this mount's and can be stored to.
type Mapping struct {
	Memory      ranges.Range
	Ino, Offset uint64 // the file's st_ino, and where the memory begins in the file
}

// A Thread is the caller of a request. Its ID is zero if it is outside the mount's PID namespace.
type Thread struct {
	ID uint32
	Of Threads
}

// field returns the rest of the line that starts with name and a colon. The
// first line is never matched: in status it has text of the caller's choosing.
func field(text []byte, name string) string {
	_, rest, _ := bytes.Cut(text, []byte("\n"+name+":"))
	line, _, _ := bytes.Cut(rest, []byte("\n"))
	return string(bytes.TrimSpace(line))
}

// Groups returns the thread's supplementary groups.
func (t Thread) Groups() (groups []uint32) {
	for word := range strings.FieldsSeq(field(t.Of.Read(t.ID, "status"), "Groups")) {
		if gid, err := strconv.ParseUint(word, 10, 32); err == nil {
			groups = append(groups, uint32(gid))
		}
	}
	return groups
}

// Process returns the number of the thread's process, and of that process's parent, or zeros.
func (t Thread) Process() (id, parent uint32) {
	status := t.Of.Read(t.ID, "status")
	number := func(name string) uint32 {
		n, _ := strconv.ParseUint(field(status, name), 10, 32)
		return uint32(n)
	}
	return number("Tgid"), number("PPid")
}

// IsInProcessOf reports whether the thread is surely in the same process as another.
func (t Thread) IsInProcessOf(other uint32) bool {
	if other == 0 || t.ID == 0 || other == t.ID {
		return other != 0 && t.ID != 0
	}
	mine, _ := t.Process()
	theirs, _ := Thread{other, t.Of}.Process()
	return mine != 0 && mine == theirs
}

// stat returns the fields of the thread's stat that follow its name, which may have any character.
func (t Thread) stat() [][]byte {
	stat := t.Of.Read(t.ID, fmt.Sprint("task/", t.ID, "/stat"))
	return bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
}

// Ended reports whether the thread has exited, even if it is still shown because nobody has waited for it.
func (t Thread) Ended() bool {
	state := field(t.Of.Read(t.ID, "status"), "State") // unlike stat, that never waits for an exec
	return state == "" || state[0] == 'Z'
}

// Started returns when the thread did, or nothing. A thread's number may be used again.
func (t Thread) Started() string {
	const startTime = 19
	if fields := t.stat(); len(fields) > startTime {
		return string(fields[startTime])
	}
	return ""
}

// progress returns the thread's state, as ps shows it, and for how many ticks it has had a processor.
func (t Thread) progress() (_ string, ticks uint64) {
	const state, userTime, systemTime = 0, 11, 12
	fields := t.stat()
	if len(fields) <= systemTime {
		return "", 0
	}
	user, _ := strconv.ParseUint(string(fields[userTime]), 10, 64)
	system, _ := strconv.ParseUint(string(fields[systemTime]), 10, 64)
	return string(fields[state]), user + system
}

// The states of a thread that wants a processor, and of one that waits for a page or another of the kernel's locks.
const runnable, blocked = "R", "D"

// AwaitRun returns once a thread that has been woken sleeps again, or has run for a whole tick of either kind.
// If the thread is then blocked, AwaitRun returns a name for that sleep, which no other sleep of the thread's has.
func (t Thread) AwaitRun(within time.Duration) (sleep string) {
	state, first := t.progress()
	for began, ticks := time.Now(), first; state == runnable && ticks < first+3 && time.Since(began) < within; {
		time.Sleep(100*time.Microsecond + time.Since(began)/8)
		state, ticks = t.progress()
	}
	if state != blocked {
		return ""
	}
	return blocked + field(t.Of.Read(t.ID, "status"), "voluntary_ctxt_switches")
}

// WatchRun is AwaitRun for one who cannot wait. The function reports whether the thread has gone,
// is idle, or has run for a whole tick since the first call. A thread that /proc does not show has not.
func (t Thread) WatchRun() (hasRun func() bool) {
	var enough uint64
	return func() bool {
		state, ticks := t.progress()
		if state == "" {
			return t.Of.Exited(t.ID)
		}
		if enough == 0 {
			enough = ticks + 3
		}
		return state != runnable && state != blocked || ticks >= enough
	}
}

// Idle reports whether the thread has gone, or is waiting for something other than a processor or one of the kernel's locks.
func (t Thread) Idle() bool {
	state, _ := t.progress()
	return state != runnable && state != blocked
}

const (
	// quickTries is how often a thread is asked again before the mount sleeps between tries.
	quickTries = 16
	// sleepWithin bounds the wait for a thread to fall asleep. On a busy machine the thread may be
	// waiting for a processor, and only calls that nobody waits for never sleep.
	sleepWithin = time.Second
)

// Call returns the system call that the thread is in. A request can get here before its sender has gone
// to sleep, and until then /proc says only that the sender is running.
func (t Thread) Call(beforeWaiting func()) Call {
	for try, began := 0, time.Now(); t.ID != 0; try++ {
		in, asleep := t.CallIfAsleep()
		switch waited := time.Since(began); {
		case asleep:
			return in
		case waited > sleepWithin:
			return Unknown
		case try < quickTries:
			runtime.Gosched()
		default:
			beforeWaiting()
			time.Sleep(waited / 2)
		}
	}
	return Unknown
}

// CallIfAsleep is Call for a thread that need not be in one. It does not wait.
func (t Thread) CallIfAsleep() (_ Call, asleep bool) {
	var text [256]byte
	line := t.Of.Syscall(t.ID, text[:])
	if bytes.HasPrefix(line, []byte("running")) {
		return Unknown, false
	}
	return parseCall(line, t.is32Bit), true
}

// is32Bit goes by the program's auxiliary vector, which is pairs of words: a small type, and a value.
// The first eight bytes are a 64-bit program's first type, or else have a value in them, which is not zero.
func (t Thread) is32Bit() bool {
	vector := t.Of.Read(t.ID, "auxv")
	return len(vector) < 8 || binary.NativeEndian.Uint64(vector) > math.MaxUint32
}

// PathAt returns a system call's argument, if that can be read.
func (t Thread) PathAt(address uint64) (_ string, ok bool) {
	const step = 256 // which divides a page, since the next page may not be mapped
	var text []byte
	for address != 0 && len(text) < unix.PathMax {
		part := make([]byte, step-address%step)
		if !t.Of.Memory(t.ID, part, ranges.Of(address, uint64(len(part)))) {
			break
		}
		last, _, ends := bytes.Cut(part, []byte{0})
		if text, address = append(text, last...), address+uint64(len(part)); ends {
			return string(text), true
		}
	}
	return "", false
}

// Vector returns the parts of a readv or a writev, or nothing.
func (t Thread) Vector(c Call) (parts []ranges.Range) {
	const mostParts = 1024
	width, word := 8, binary.NativeEndian.Uint64
	if c.narrow {
		width, word = 4, func(b []byte) uint64 { return uint64(binary.NativeEndian.Uint32(b)) }
	}
	array := make([]byte, 2*width*int(min(c.Args[2], mostParts)))
	if !t.Of.Memory(t.ID, array, ranges.Of(c.Args[1], uint64(len(array)))) {
		return nil
	}
	for part := range slices.Chunk(array, 2*width) {
		parts = append(parts, ranges.Of(word(part), word(part[width:])))
	}
	return parts
}

// MayAppendUnseen reports whether the thread's write may have an RWF_APPEND that its call's arguments do not show.
// An append lengthens the file, so the kernel has finished one that comes by AIO before io_submit returns.
func (t Thread) MayAppendUnseen(c Call) bool {
	const mostRequests, flagsAt = 1024, 12 // of aio_rw_flags in a struct iocb, on a little-endian machine
	if c.Number != unix.SYS_IO_SUBMIT || c.narrow || c.Args[1] > mostRequests {
		return !c.WritesOpenly()
	}
	pointers, flags := make([]byte, 8*c.Args[1]), make([]byte, 4*c.Args[1])
	if !t.Of.Memory(t.ID, pointers, ranges.Of(c.Args[2], uint64(len(pointers)))) {
		return true
	}
	var places []ranges.Range
	for pointer := range slices.Chunk(pointers, 8) {
		places = append(places, ranges.Of(binary.NativeEndian.Uint64(pointer)+flagsAt, 4))
	}
	return !t.Of.Memory(t.ID, flags, places...) || slices.ContainsFunc(flags, func(b byte) bool { return b&unix.RWF_APPEND != 0 })
}

// ReadBuffers returns the memory that the thread's call reads into, in order, or nothing if the call is no read.
func (t Thread) ReadBuffers(c Call) []ranges.Range {
	switch {
	case !c.Reads():
		return nil
	case c.Number == unix.SYS_READ || c.Number == unix.SYS_PREAD64:
		return []ranges.Range{ranges.Of(c.Args[1], c.Args[2])}
	}
	return t.Vector(c)
}

// ReadsFrom returns the offset at which the thread's read began, if that read is of the file with the given st_ino.
func (t Thread) ReadsFrom(c Call, ino uint64) (offset uint64, ok bool) {
	return t.offsetIn(c, ino, c.Number != unix.SYS_READ && c.Number != unix.SYS_READV)
}

// WritesTo returns the bytes that the thread's call is writing, if that is a write to the file with the given st_ino.
func (t Thread) WritesTo(c Call, ino uint64) (_ ranges.Range, ok bool) {
	var length uint64
	switch c.Number {
	case unix.SYS_WRITE, unix.SYS_PWRITE64:
		length = c.Args[2]
	case unix.SYS_WRITEV, unix.SYS_PWRITEV, unix.SYS_PWRITEV2:
		for _, part := range t.Vector(c) {
			length += part.To - part.From
		}
	default:
		return ranges.Range{}, false
	}
	offset, ok := t.offsetIn(c, ino, c.Number != unix.SYS_WRITE && c.Number != unix.SYS_WRITEV)
	return ranges.Of(offset, length), ok
}

func (t Thread) offsetIn(c Call, ino uint64, hasOffset bool) (offset uint64, ok bool) {
	info := append([]byte("\n"), t.Of.Read(t.ID, fmt.Sprint("fdinfo/", uint32(c.Args[0])))...)
	if field(info, "ino") != strconv.FormatUint(ino, 10) {
		return 0, false
	}
	if hasOffset && int64(c.Args[3]) >= 0 {
		return c.Args[3], true
	}
	offset, err := strconv.ParseUint(field(info, "pos"), 10, 64) // which moves only when the call returns
	return offset, err == nil
}

// HasOpened reports whether a descriptor is surely of an open that reached the file system, which one with O_PATH does not.
func (t Thread) HasOpened(fd int32) bool {
	flags, err := strconv.ParseUint(field(t.Of.Read(t.ID, fmt.Sprint("fdinfo/", fd)), "flags"), 8, 64)
	return err == nil && flags&unix.O_PATH == 0
}

// Signals are those that await a thread, as bit masks.
type Signals struct {
	pending uint64 // and neither blocked nor ignored
	handled uint64
}

// Signals returns the thread's.
func (t Thread) Signals() Signals { return parseSignals(t.Of.Read(t.ID, "status")) }

func parseSignals(status []byte) Signals {
	mask := func(name string) uint64 {
		bits, _ := strconv.ParseUint(field(status, name), 16, 64)
		return bits
	}
	s := Signals{
		pending: (mask("SigPnd") | mask("ShdPnd")) &^ mask("SigBlk") &^ mask("SigIgn"),
		handled: mask("SigCgt"),
	}
	if mask("TracerPid") != 0 { // a debugger sees every other signal first, and may cancel it
		s.handled = ^signalMask(unix.SIGKILL)
	}
	return s
}

func signalMask(list ...unix.Signal) (mask uint64) {
	for _, signal := range list {
		mask |= 1 << (signal - 1)
	}
	return mask
}

var harmless = signalMask(unix.SIGCHLD, unix.SIGURG, unix.SIGWINCH, unix.SIGCONT,
	unix.SIGSTOP, unix.SIGTSTP, unix.SIGTTIN, unix.SIGTTOU)

// Fatal reports whether the thread will die as soon as its call returns.
func (s Signals) Fatal() bool { return s.pending&^s.handled&^harmless != 0 }

// AskToStop reports whether SIGINT or SIGTERM is among them.
func (s Signals) AskToStop() bool { return s.pending&signalMask(unix.SIGINT, unix.SIGTERM) != 0 }
