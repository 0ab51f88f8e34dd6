package mount

import (
	"bytes"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// thread is the caller of a request, about which /proc tells what FUSE does not.
// It is zero if the caller is in a process namespace that the mount cannot see.
// Every method gives the cautious answer when /proc gives none.
type thread uint32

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
		if text = text[:len(text)+n]; len(text) < cap(text) {
			return text
		}
	}
}

// field returns the rest of the line that starts with name and a colon. The
// first line is never matched: in status it has text of the caller's choosing.
func field(text []byte, name string) string {
	_, rest, _ := bytes.Cut(text, []byte("\n"+name+":"))
	line, _, _ := bytes.Cut(rest, []byte("\n"))
	return string(bytes.TrimSpace(line))
}

func (t thread) groups() []uint32 {
	var groups []uint32
	for word := range strings.FieldsSeq(field(t.read("status"), "Groups")) {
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

func (t thread) signals() signals { return parseSignals(t.read("status")) }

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

// systemCall is the call that a thread is blocked in.
type systemCall struct {
	number int // negative if unknown
	args   [4]uint64
}

func (t thread) systemCall() systemCall {
	// A request can get here before its sender has gone to sleep.
	for pause := time.Duration(0); pause < 20*time.Millisecond; pause = 2*pause + time.Microsecond {
		time.Sleep(pause)
		if text := t.read("syscall"); !bytes.HasPrefix(text, []byte("running")) {
			return parseSystemCall(string(text))
		}
	}
	return systemCall{number: -1}
}

func parseSystemCall(text string) systemCall {
	call := systemCall{number: -1}
	words := strings.Fields(text)
	if len(words) <= len(call.args) {
		return call
	}
	if number, err := strconv.Atoi(words[0]); err == nil {
		call.number = number
	}
	for i := range call.args {
		call.args[i], _ = strconv.ParseUint(words[i+1], 0, 64)
	}
	return call
}

// onlyLooks reports whether the call just reads the attributes of a path.
func (c systemCall) onlyLooks() bool {
	switch c.number {
	case unix.SYS_STATX, unix.SYS_NEWFSTATAT, unix.SYS_GETXATTR, unix.SYS_LGETXATTR,
		unix.SYS_LISTXATTR, unix.SYS_LLISTXATTR:
		return true
	}
	return false
}

// statsPath reports whether the call is stat or lstat, and surely not fstat.
func (c systemCall) statsPath() bool {
	return c.number == unix.SYS_STATX && c.args[2]&unix.AT_EMPTY_PATH == 0 ||
		c.number == unix.SYS_NEWFSTATAT && c.args[3]&unix.AT_EMPTY_PATH == 0
}

// onlyLists reports whether the thread is of a program that reports on files, and
// hears from nobody while it runs.
func (t thread) onlyLists() bool {
	switch string(bytes.TrimSpace(t.read("comm"))) {
	case "ls", "du", "tree":
		return true
	case "find":
		line := t.read("cmdline")
		return len(line) > 0 && !slices.ContainsFunc([]string{"\x00-exec", "\x00-ok", "\x00-files0-from"}, func(option string) bool {
			return bytes.Contains(line, []byte(option))
		})
	}
	return false
}

// needs returns the permissions that the call needs on a special file.
func (c systemCall) needs() uint32 {
	switch {
	case c.number == unix.SYS_CONNECT:
		return unix.W_OK
	case c.number != unix.SYS_OPENAT, c.args[2]&(unix.O_PATH|unix.O_DIRECTORY|unix.O_EXCL) != 0:
		return 0
	case c.args[2]&unix.O_ACCMODE == unix.O_RDONLY:
		return unix.R_OK
	case c.args[2]&unix.O_ACCMODE == unix.O_WRONLY:
		return unix.W_OK
	}
	return unix.R_OK | unix.W_OK
}

// isApartFrom reports whether both threads exist, in different processes.
func (t thread) isApartFrom(other thread) bool {
	exists := func(path string) bool { return unix.Access(path, unix.F_OK) == nil }
	return t != other && !exists(t.path("task/"+strconv.FormatUint(uint64(other), 10))) &&
		exists(t.path("")) && exists(other.path(""))
}

// redirectsTo reports whether one of the descriptors that a shell uses is open
// for writing on the inode, through the mount on dir: other mounts give it the same
// number. A shell redirects 0 to 9, and parks copies just above.
func (t thread) redirectsTo(dir string, ino uint64) bool {
	want := strconv.FormatUint(ino, 10)
	for fd := range 20 {
		info := t.read("fdinfo/" + strconv.Itoa(fd))
		flags, _ := strconv.ParseUint(field(info, "flags"), 8, 64)
		if field(info, "ino") == want && flags&unix.O_ACCMODE != unix.O_RDONLY &&
			sameDevice(t.path("fd/"+strconv.Itoa(fd)), dir) {
			return true
		}
	}
	return false
}

// sameDevice reports whether two paths are surely on one file system. The kernel
// knows that without asking either.
func sameDevice(a, b string) bool {
	var first, second unix.Statx_t
	return unix.Statx(unix.AT_FDCWD, a, unix.AT_STATX_DONT_SYNC, 0, &first) == nil &&
		unix.Statx(unix.AT_FDCWD, b, unix.AT_STATX_DONT_SYNC, 0, &second) == nil &&
		first.Dev_major == second.Dev_major && first.Dev_minor == second.Dev_minor
}
