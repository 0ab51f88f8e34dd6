package caller

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/base/ranges"
)

// Proc is this machine's Threads and Inodes.
type Proc struct {
	dir    string // where the mount is
	device string // the mount's, as /proc/TID/maps shows it
	// The files "syscall" of the threads that called last stay open, since every
	// write needs one, and opening it costs several times what reading it does.
	syscalls [1021]syscallFile

	finders, statters, askers children
	flusher                   flusher
}

// CheckProc fails if /proc numbers processes otherwise than FUSE will. A caller would be taken for a stranger, so Proc then sees none.
var CheckProc = sync.OnceValue(func() error {
	status, _ := os.ReadFile("/proc/self/status") // which is not there in the /proc of an inner namespace
	return checkOwnStatus(status)
})

// checkOwnStatus goes by NSpid, which has a number for each namespace from that of /proc inwards. A kernel with no namespaces lacks it.
func checkOwnStatus(status []byte) error {
	if len(status) == 0 || len(strings.Fields(field(status, "NSpid"))) > 1 {
		return errors.New("/proc is not that of this PID namespace; mount its own, as `unshare --mount-proc` does")
	}
	return nil
}

// MountedOn must come before the first request is served. It sends no request itself, as it asks for no attribute.
func (p *Proc) MountedOn(dir string) error {
	var stat unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, dir, unix.AT_STATX_DONT_SYNC, 0, &stat)
	p.dir, p.device = dir, deviceName(&stat)
	return err
}

func deviceName(stat *unix.Statx_t) string {
	return fmt.Sprintf("%02x:%02x", stat.Dev_major, stat.Dev_minor)
}

// Close closes the files that were kept open.
func (p *Proc) Close() {
	p.flusher.close()
	for i := range p.syscalls {
		p.syscalls[i].mu.Lock()
		p.syscalls[i].close()
		p.syscalls[i].mu.Unlock()
	}
}

func pathOf(tid uint32, name string) string {
	if CheckProc() != nil {
		tid = 0 // which no thread is
	}
	return "/proc/" + strconv.FormatUint(uint64(tid), 10) + "/" + name
}

// Read implements Threads. It avoids package os, which would spend more calls on the file than reading it takes.
func (*Proc) Read(tid uint32, name string) (text []byte) {
	fd, err := unix.Open(pathOf(tid, name), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	defer unix.Close(fd)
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

type syscallFile struct {
	mu  sync.Mutex
	tid uint32 // zero if the file is not open
	fd  int
}

// Syscall implements Threads.
func (p *Proc) Syscall(tid uint32, into []byte) []byte {
	f := &p.syscalls[int(tid)%len(p.syscalls)]
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.tid == tid {
		// This fails if the thread has ended, even if another now has its number.
		if n, err := unix.Pread(f.fd, into, 0); err == nil {
			return into[:n]
		}
	}
	f.close()
	fd, err := unix.Open(pathOf(tid, "syscall"), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	f.tid, f.fd = tid, fd
	n, _ := unix.Pread(fd, into, 0)
	return into[:max(n, 0)]
}

func (f *syscallFile) close() {
	if f.tid != 0 {
		_ = unix.Close(f.fd) // it was only read
		f.tid = 0
	}
}

// Exited implements Threads.
func (*Proc) Exited(tid uint32) bool { return tid != 0 && unix.Kill(int(tid), 0) == unix.ESRCH }

// Job implements Threads. It adds one, since a session that began outside the PID namespace has the number zero.
func (*Proc) Job(tid uint32) uint32 {
	session, err := unix.Getsid(int(tid))
	if tid == 0 || err != nil || CheckProc() != nil {
		return 0
	}
	return uint32(session) + 1
}

// MemberOf implements Threads. It looks twice, since a process can start another and exit between a listing and its turn.
func (p *Proc) MemberOf(job uint32) uint32 {
	for range 2 {
		entries, _ := os.ReadDir("/proc")
		for _, entry := range entries {
			if pid, err := strconv.ParseUint(entry.Name(), 10, 31); err == nil && p.Job(uint32(pid)) == job {
				return uint32(pid)
			}
		}
	}
	return 0
}

// Memory implements Threads.
func (*Proc) Memory(tid uint32, into []byte, from ...ranges.Range) bool {
	remote := make([]unix.RemoteIovec, len(from))
	for i, r := range from {
		remote[i] = unix.RemoteIovec{Base: uintptr(r.From), Len: int(r.To - r.From)}
	}
	local := []unix.Iovec{{Base: unsafe.SliceData(into)}}
	local[0].SetLen(len(into))
	n, err := unix.ProcessVMReadv(int(tid), local, remote, 0)
	return err == nil && n == len(into)
}

// Mappings implements Threads.
func (p *Proc) Mappings(tid uint32, limit uint64) (found []Mapping) {
	maps, err := os.Open(pathOf(tid, "maps"))
	if err != nil {
		return nil
	}
	defer maps.Close()
	lines := bufio.NewScanner(maps)
	lines.Buffer(nil, math.MaxInt32) // a line ends with a path
	for lines.Scan() {
		from, rest, _ := strings.Cut(lines.Text(), "-")
		if hex(from) >= limit {
			break
		}
		to, rest, _ := strings.Cut(rest, " ")
		if len(rest) < 4 || rest[1] != 'w' || rest[3] != 's' {
			continue
		}
		if fields := strings.Fields(rest); len(fields) > 3 && fields[2] == p.device {
			ino, _ := strconv.ParseUint(fields[3], 10, 64)
			found = append(found, Mapping{ranges.Range{From: hex(from), To: hex(to)}, ino, hex(fields[1])})
		}
	}
	return found
}

func hex(text string) uint64 {
	number, _ := strconv.ParseUint(text, 16, 64)
	return number
}

// inoAt returns the st_ino of what a path or a descriptor leads to, if that is on a device. It asks no file system anything.
func inoAt(device string, fd int, path string) (ino uint64, ok bool) {
	var stat unix.Statx_t
	err := unix.Statx(fd, path, unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &stat)
	return stat.Ino, err == nil && deviceName(&stat) == device
}

// IsInPlace reports whether the mount's directory still leads to it. After a lazy unmount, another mount may be there.
func (p *Proc) IsInPlace() bool {
	var stat unix.Statx_t
	return unix.Statx(unix.AT_FDCWD, p.dir, unix.AT_STATX_DONT_SYNC, 0, &stat) != nil || deviceName(&stat) == p.device // if unsure, the unmount says why
}

// Device returns the mount's.
func (p *Proc) Device() string { return p.device }

// Incarnation tells apart the mounts that have had a device. It changes once nothing of a mount is in use, in any namespace.
// Without /sys, it changes only at a reboot.
func Incarnation(device string) string {
	major, minor, _ := strings.Cut(device, ":")
	var entry unix.Stat_t
	_ = unix.Lstat(fmt.Sprintf("/sys/class/bdi/%d:%d", hex(major), hex(minor)), &entry) // there is none for a device that is free
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return fmt.Sprintf("%.8s-%d", boot, entry.Ino)
}

// A File is one of any mount's, even one that has died.
type File struct {
	Device string
	Ino    uint64
}

// AnyFile, as a File's Ino, stands for all of its device's.
const AnyFile = 0

// IsOpenIn reports whether a process has a descriptor for the file.
func (f File) IsOpenIn(pid uint32) bool {
	open := openInodes(f.Device, pid)
	return open[f.Ino] || f.Ino == AnyFile && len(open) > 0
}

// Openers returns all processes that have.
func (f File) Openers() (pids []uint32) {
	entries, _ := os.ReadDir("/proc")
	for _, entry := range entries {
		if pid, err := strconv.ParseUint(entry.Name(), 10, 32); err == nil && f.IsOpenIn(uint32(pid)) {
			pids = append(pids, uint32(pid))
		}
	}
	return pids
}

// OpenInodes implements Threads.
func (p *Proc) OpenInodes(tid uint32) map[uint64]bool { return openInodes(p.device, tid) }

func openInodes(device string, tid uint32) map[uint64]bool {
	open := map[uint64]bool{}
	entries, _ := os.ReadDir(pathOf(tid, "fd"))
	for _, entry := range entries {
		if ino, ok := inoAt(device, unix.AT_FDCWD, pathOf(tid, "fd/"+entry.Name())); ok {
			open[ino] = true
		}
	}
	return open
}

// ShowsDescriptors implements Threads. Reading any of a thread's links needs the same right.
func (*Proc) ShowsDescriptors(tid uint32) bool {
	_, err := os.Readlink(pathOf(tid, "root"))
	return err == nil && unix.Faccessat(unix.AT_FDCWD, pathOf(tid, "fd"), unix.R_OK, unix.AT_EACCESS) == nil
}

// MayWriteTo implements Threads.
func (*Proc) MayWriteTo(tid uint32, size uint64) bool {
	var limit unix.Rlimit
	return unix.Prlimit(int(tid), unix.RLIMIT_FSIZE, nil, &limit) != nil || size <= limit.Cur
}

// IsLocked implements Inodes. It sees only the locks of programs in the mount's PID namespace.
func (p *Proc) IsLocked(ino uint64) bool {
	locks, _ := os.ReadFile("/proc/locks")
	return bytes.Contains(locks, fmt.Appendf(nil, " %s:%d ", p.device, ino))
}

// ProtectionLevel returns one of Linux's fs.protected_* settings. One that only root may read is taken to be on.
func ProtectionLevel(name string) uint32 {
	text, _ := os.ReadFile("/proc/sys/fs/protected_" + name)
	value, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 32)
	if err != nil {
		return 1
	}
	return uint32(value)
}

// MountType returns the type of the topmost mount on a directory, or nothing.
func MountType(dir string) (kind string) {
	table, _ := os.ReadFile("/proc/self/mounts")
	escaped := EscapeForTable(dir)
	for line := range strings.Lines(string(table)) {
		if fields := strings.Split(line, " "); len(fields) > 2 && fields[1] == escaped {
			kind = fields[2]
		}
	}
	return kind
}

// EscapeForTable writes a path as tables of mounts do.
var EscapeForTable = strings.NewReplacer(`\`, `\134`, " ", `\040`, "\t", `\011`, "\n", `\012`).Replace

// UnlessBlocked implements Threads. Where /proc does not show the thread, a call that takes sleepWithin is taken to be blocked.
func (*Proc) UnlessBlocked(call func()) {
	done, started := make(chan struct{}), make(chan string, 1)
	go func() {
		defer close(done)
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		self, _ := os.Readlink("/proc/thread-self")
		started <- self
		call()
	}()
	self := <-started
	for began := time.Now(); ; {
		select {
		case <-done:
			return
		case <-time.After(200*time.Microsecond + time.Since(began)/8):
		}
		status, err := os.ReadFile(filepath.Join("/proc", self, "status"))
		if strings.HasPrefix(field(status, "State"), blocked) || err != nil && time.Since(began) > sleepWithin {
			return
		}
	}
}
