package differential

import (
	"errors"
	"fmt"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// mappings are a process's shared mappings, by slot.
type mappings map[int][]byte

// perform makes the system call that a request names.
func perform(r request, own mappings, a *answer) error {
	s, fd := r.Step, firstFD+r.Step.FD
	switch s.Op {
	case "open":
		return openAs(fd, s)
	case "close":
		return unix.Close(fd)
	case "dup":
		return unix.Dup3(fd, firstFD+s.To, 0)
	case "fork":
		pid, err := syscall.ForkExec("/proc/self/exe", []string{"child"},
			&syscall.ProcAttr{Env: os.Environ(), Files: []uintptr{0, 1, 2}})
		a.Number = int64(pid)
		return err
	case "unmap all":
		for _, memory := range own {
			unix.Munmap(memory)
		}
		return nil
	case "setfl":
		_, err := unix.FcntlInt(uintptr(fd), unix.F_SETFL, s.flags())
		return err
	case "fsync":
		return unix.Fsync(fd)
	case "fdatasync":
		return unix.Fdatasync(fd)
	case "ftruncate":
		return unix.Ftruncate(fd, s.Offset)
	case "fallocate":
		return unix.Fallocate(fd, uint32(s.flags()), s.Offset, int64(s.Length))
	case "fchmod":
		return unix.Fchmod(fd, uint32(s.Mode))
	case "fstat":
		return statInto(a, func(stat *unix.Stat_t) error { return unix.Fstat(fd, stat) })
	case "read", "pread", "write", "pwrite", "lseek":
		return transfer(fd, r, a)
	case "flock", "setlk", "getlk":
		return lock(fd, r, a)
	case "mmap", "munmap", "msync", "load", "store":
		return own.perform(fd, r, a)
	}
	return performByName(s, a)
}

func performByName(s step, a *answer) error {
	switch s.Op {
	case "stat":
		return statInto(a, func(stat *unix.Stat_t) error { return unix.Stat(s.Path, stat) })
	case "lstat":
		return statInto(a, func(stat *unix.Stat_t) error { return unix.Lstat(s.Path, stat) })
	case "truncate":
		return unix.Truncate(s.Path, s.Offset)
	case "chmod":
		return unix.Chmod(s.Path, uint32(s.Mode))
	case "rename":
		return unix.Renameat2(unix.AT_FDCWD, s.Path, unix.AT_FDCWD, s.NewPath, uint(s.flags()))
	case "link":
		return unix.Link(s.Path, s.NewPath)
	case "symlink":
		return unix.Symlink(s.Path, s.NewPath)
	case "unlink":
		return unix.Unlink(s.Path)
	case "mkdir":
		return unix.Mkdir(s.Path, 0o777)
	case "rmdir":
		return unix.Rmdir(s.Path)
	case "list":
		entries, err := os.ReadDir(s.Path)
		a.Data = fmt.Append(nil, entries)
		return err
	}
	panic("there is no call named " + s.Op)
}

// openAs opens a file as the descriptor fd. Moving a descriptor there would close
// one, and so save; instead all lower numbers are filled meanwhile.
func openAs(fd int, s step) error {
	for {
		filler, err := unix.Dup(0)
		if err != nil {
			return err
		}
		if filler >= fd {
			unix.Close(filler)
			break
		}
		defer unix.Close(filler)
	}
	got, err := unix.Open(s.Path, s.flags(), uint32(s.Mode))
	if err == nil && got != fd {
		return fmt.Errorf("open gave descriptor %d, not %d", got, fd)
	}
	return err
}

func statInto(a *answer, call func(*unix.Stat_t) error) error {
	var stat unix.Stat_t
	err := call(&stat)
	a.Stat = attributesOf(&stat)
	return err
}

func transfer(fd int, r request, a *answer) (err error) {
	s, buffer, n := r.Step, make([]byte, r.Step.Length), 0
	switch {
	case s.Op == "lseek":
		a.Number, err = unix.Seek(fd, s.Offset, s.flags())
		return err
	case s.Op == "read":
		n, err = unix.Read(fd, buffer)
		a.Data = buffer[:max(n, 0)]
		return err
	case s.Op == "pread":
		n, err = unix.Pread(fd, buffer, s.Offset)
		a.Data = buffer[:max(n, 0)]
		return err
	case s.Op == "write" && s.Flags == "":
		n, err = unix.Write(fd, r.Data)
	case s.Op == "write":
		n, err = unix.Pwritev2(fd, [][]byte{r.Data}, -1, s.flags())
	case s.Flags == "":
		n, err = unix.Pwrite(fd, r.Data, s.Offset)
	default:
		n, err = unix.Pwritev2(fd, [][]byte{r.Data}, s.Offset, s.flags())
	}
	a.Number = int64(n)
	return err
}

// lock takes, releases or tests a lock. Its flags are SH, EX or UN, and OFD for a
// range that belongs to the open file and not to the process.
func lock(fd int, r request, a *answer) error {
	s := r.Step
	how, span := unix.LOCK_UN, unix.Flock_t{Type: unix.F_UNLCK, Start: s.Offset, Len: int64(s.Length)}
	switch {
	case s.has("SH"):
		how, span.Type = unix.LOCK_SH, unix.F_RDLCK
	case s.has("EX"):
		how, span.Type = unix.LOCK_EX, unix.F_WRLCK
	}
	get, set, wait := unix.F_GETLK, unix.F_SETLK, unix.F_SETLKW
	if s.has("OFD") {
		get, set, wait = unix.F_OFD_GETLK, unix.F_OFD_SETLK, unix.F_OFD_SETLKW
	}
	switch {
	case s.Op == "flock" && r.Wait:
		return unix.Flock(fd, how)
	case s.Op == "flock":
		return unix.Flock(fd, how|unix.LOCK_NB)
	case s.Op == "setlk" && r.Wait:
		return unix.FcntlFlock(uintptr(fd), wait, &span)
	case s.Op == "setlk":
		return unix.FcntlFlock(uintptr(fd), set, &span)
	}
	// Of several locks in the way any may be named, so only their presence is compared.
	err := unix.FcntlFlock(uintptr(fd), get, &span)
	if span.Type != unix.F_UNLCK {
		a.Number = 1
	}
	return err
}

func (own mappings) perform(fd int, r request, a *answer) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			if _, fault := cause.(interface{ Addr() uintptr }); !fault {
				panic(cause)
			}
			err = errors.New("SIGBUS")
		}
	}()
	s, memory := r.Step, own[r.Step.FD]
	switch s.Op {
	case "mmap":
		protection := unix.PROT_READ
		if s.has("PROT_WRITE") {
			protection |= unix.PROT_WRITE
		}
		own[s.FD], err = unix.Mmap(fd, 0, mappingSize, protection, unix.MAP_SHARED)
	case "munmap":
		err = unix.Munmap(memory)
		delete(own, s.FD)
	case "msync":
		err = unix.Msync(memory, unix.MS_SYNC)
	case "load":
		a.Data = make([]byte, s.Length)
		copy(a.Data, memory[s.Offset:])
	case "store":
		copy(memory[s.Offset:], r.Data)
	}
	return err
}
