package mount

import (
	"bytes"
	"encoding/binary"
	"os"
	"slices"
	"strconv"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/base/ranges"
)

// thread is the caller of a request, about which /proc tells what FUSE does not.
// It is zero if the caller is in a process namespace that the mount cannot see.
type thread uint32

// procFS is this machine's Threads. It keeps /proc/TID/syscall open for the threads that called
// last, since every write needs it, and opening it costs several times what reading it does.
type procFS struct{ syscalls [251]syscallFile }

func (p *procFS) Status(tid uint32) []byte { return thread(tid).read("status") }

func (p *procFS) Syscall(tid uint32, into []byte) []byte {
	return p.syscalls[int(tid)%len(p.syscalls)].read(thread(tid), into)
}

func (p *procFS) ThreadEnded(tid uint32) bool {
	return tid != 0 && unix.Kill(int(tid), 0) == unix.ESRCH
}

func (p *procFS) close() {
	for i := range p.syscalls {
		p.syscalls[i].mu.Lock()
		p.syscalls[i].close()
		p.syscalls[i].mu.Unlock()
	}
}

func (t thread) path(name string) string {
	return "/proc/" + strconv.FormatUint(uint64(t), 10) + "/" + name
}

// read returns one of the thread's files, or nothing. It avoids package os,
// which would spend more calls on the file than reading it takes.
func (t thread) read(name string) []byte {
	fd, err := unix.Open(t.path(name), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	defer unix.Close(fd)
	var text []byte
	for {
		text = slices.Grow(text, 2048)
		n, err := unix.Read(fd, text[len(text):cap(text)])
		if err != nil {
			return nil
		}
		text = text[:len(text)+n]
		if len(text) < cap(text) {
			return text
		}
	}
}

// stat returns the fields of the thread's stat that follow its name, which may have any character.
func (t thread) stat() [][]byte {
	stat := t.read("task/" + strconv.FormatUint(uint64(t), 10) + "/stat")
	return bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
}

// started returns when the thread did, or nothing.
func (t thread) started() string {
	const startTime = 19
	if fields := t.stat(); len(fields) > startTime {
		return string(fields[startTime])
	}
	return ""
}

// showsDescriptors reports whether openInodes can be believed. Reading any of a thread's links needs the same right.
func (t thread) showsDescriptors() bool {
	_, err := os.Readlink(t.path("root"))
	return err == nil && unix.Faccessat(unix.AT_FDCWD, t.path("fd"), unix.R_OK, unix.AT_EACCESS) == nil
}

// openInodes returns those on a device for which the thread has a descriptor. That asks no file system anything.
func (t thread) openInodes(device string) map[uint64]bool {
	open := map[uint64]bool{}
	entries, _ := os.ReadDir(t.path("fd"))
	for _, entry := range entries {
		var stat unix.Statx_t
		err := unix.Statx(unix.AT_FDCWD, t.path("fd/"+entry.Name()), unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &stat)
		if err == nil && deviceName(&stat) == device {
			open[stat.Ino] = true
		}
	}
	return open
}

// copyMemory fills a buffer from some of the thread's memory, and reports whether it could.
func (t thread) copyMemory(into []byte, from ...ranges.Range) bool {
	remote := make([]unix.RemoteIovec, len(from))
	for i, r := range from {
		remote[i] = unix.RemoteIovec{Base: uintptr(r.From), Len: int(r.To - r.From)}
	}
	local := []unix.Iovec{{Base: unsafe.SliceData(into)}}
	local[0].SetLen(len(into))
	n, err := unix.ProcessVMReadv(int(t), local, remote, 0)
	return err == nil && n == len(into)
}

// pathAt returns a system call's argument, if it can be read.
func (t thread) pathAt(address uint64) (_ string, ok bool) {
	const step = 256 // which divides a page, since the next may not be mapped
	var text []byte
	for address != 0 && len(text) < unix.PathMax {
		part := make([]byte, step-address%step)
		if !t.copyMemory(part, ranges.Of(address, uint64(len(part)))) {
			break
		}
		last, _, ends := bytes.Cut(part, []byte{0})
		if text, address = append(text, last...), address+uint64(len(part)); ends {
			return string(text), true
		}
	}
	return "", false
}

// vector returns the parts of a readv or a writev, or nothing.
func (t thread) vector(address, count uint64) (parts []ranges.Range) {
	const iovec, mostParts = 16, 1024
	array := make([]byte, iovec*min(count, mostParts))
	if !t.copyMemory(array, ranges.Of(address, uint64(len(array)))) {
		return nil
	}
	for part := range slices.Chunk(array, iovec) {
		parts = append(parts, ranges.Of(binary.NativeEndian.Uint64(part), binary.NativeEndian.Uint64(part[8:])))
	}
	return parts
}

// field returns the rest of the line that starts with name and a colon. The
// first line is never matched: in status it has text of the caller's choosing.
func field(text []byte, name string) string {
	_, rest, _ := bytes.Cut(text, []byte("\n"+name+":"))
	line, _, _ := bytes.Cut(rest, []byte("\n"))
	return string(bytes.TrimSpace(line))
}

func parseGroups(status []byte) []uint32 {
	var groups []uint32
	for word := range strings.FieldsSeq(field(status, "Groups")) {
		if gid, err := strconv.ParseUint(word, 10, 32); err == nil {
			groups = append(groups, uint32(gid))
		}
	}
	return groups
}

// signals are those that await a thread, as bit masks.
type signals struct {
	pending uint64 // and neither blocked nor ignored
	handled uint64
}

func signalMask(list ...unix.Signal) (mask uint64) {
	for _, signal := range list {
		mask |= 1 << (signal - 1)
	}
	return mask
}

var harmless = signalMask(unix.SIGCHLD, unix.SIGURG, unix.SIGWINCH, unix.SIGCONT,
	unix.SIGSTOP, unix.SIGTSTP, unix.SIGTTIN, unix.SIGTTOU)

func parseSignals(status []byte) signals {
	mask := func(name string) uint64 {
		bits, _ := strconv.ParseUint(field(status, name), 16, 64)
		return bits
	}
	return signals{
		pending: (mask("SigPnd") | mask("ShdPnd")) &^ mask("SigBlk") &^ mask("SigIgn"),
		handled: mask("SigCgt"),
	}
}

// fatal reports whether the thread will die as soon as its call returns.
func (s signals) fatal() bool { return s.pending&^s.handled&^harmless != 0 }

func (s signals) askToStop() bool { return s.pending&signalMask(unix.SIGINT, unix.SIGTERM) != 0 }
