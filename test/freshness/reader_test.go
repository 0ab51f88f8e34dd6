package freshness

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// A reader is one thread, which acts as one user.
type reader struct {
	*run
	user    user
	phase   int
	buf     []byte
	scratch int // a file in memory
	kept    map[string]keptFile
}

// A keptFile is a descriptor that stays open for as long as its file has its name.
type keptFile struct {
	fd  int
	ino uint64
}

// read checks one call, and more while told to. Its thread ends with its goroutine.
func (r *run) read(as user, more func() bool) {
	runtime.LockOSThread()
	scratch, err := unix.MemfdCreate("scratch", unix.MFD_CLOEXEC)
	if err := errors.Join(err, unix.Setfsgid(as.gid), unix.Setfsuid(as.uid)); err != nil {
		r.t.Error(err)
		return
	}
	rd := &reader{r, as, rand.N(len(r.trees)), make([]byte, 128<<10), scratch, map[string]keptFile{}}
	for rd.check(); more(); {
		rd.check()
	}
	for _, kept := range rd.kept {
		rd.close(kept.fd)
	}
	rd.close(scratch)
}

func (r *reader) close(fd int) {
	if err := unix.Close(fd); err != nil {
		r.t.Errorf("a reader's close: %v", err)
	}
}

// A check makes calls on a file or its directory, and returns a verdict with the states that it went by.
type check func(r *reader, t *tree, slot int) (string, window)

var checks = []struct {
	name string
	check
}{
	{"read", byName((*reader).byRead)},
	{"sendfile", byName((*reader).bySendfile)},
	{"mmap", byName((*reader).byMapping)},
	{"kept open", (*reader).readKept},
	{"stat", (*reader).stat},
	{"stat of a directory", (*reader).statDir},
	{"listing", (*reader).list},
}

func (r *reader) check() {
	// Each tree gets the same time, or the readers would mostly wait for those that are not cached.
	turn := int(time.Now().UnixMilli()/100) + r.phase
	t, slot, c := r.trees[turn%len(r.trees)], rand.N(slots), checks[rand.N(len(checks))]
	if *hot {
		slot, c = 0, checks[rand.N(5)]
	}
	verdict, states := c.check(r, t, slot)
	if verdict == "" {
		return
	}
	r.checks.Add(1)
	kind, _, _ := strings.Cut(verdict, ": ")
	if times := r.count(c.name + ": " + kind); strings.HasPrefix(verdict, wrong) && times <= 3 {
		r.t.Errorf("%s of %s by %v: %s, in these states:%v", c.name, t.file(slot), r.user, verdict, states)
	}
}

func (r *reader) stat(t *tree, slot int) (string, window) {
	var st unix.Stat_t
	var err error
	w := t.during(func() { err = unix.Stat(r.here()+t.file(slot), &st) })
	return w.judge(r.user, levels, w.files(slot), err, func(files []file) string { return judgeStat(files, st.Ino, int(st.Size)) }), w
}

func (r *reader) statDir(t *tree, _ int) (string, window) {
	var st unix.Stat_t
	var err error
	level := rand.N(levels)
	w := t.during(func() { err = unix.Stat(r.here()+t.dir(level), &st) })
	return w.judge(r.user, level, w.dirs(level), err, func(dirs []file) string { return judgeStat(dirs, st.Ino, 0) }), w
}

func (r *reader) list(t *tree, slot int) (string, window) {
	var names []string
	var err error
	w := t.during(func() {
		err = r.withOpen(t.dir(leaf), func(fd int) error {
			n, err := unix.Getdents(fd, r.buf[:4096])
			_, _, names = unix.ParseDirent(r.buf[:max(n, 0)], -1, nil)
			return err
		})
	})
	return w.judge(r.user, levels, w.dirs(leaf), err, func([]file) string {
		if listed := slices.Contains(names, slotName(slot)); !slices.ContainsFunc(w.files(slot), func(f file) bool { return listed == (f.ino != absent) }) {
			return fmt.Sprint(wrong, " names: ", names)
		}
		return right
	}), w
}

func (r *reader) withOpen(path string, use func(fd int) error) error {
	fd, err := unix.Open(r.here()+path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer r.close(fd)
	return use(fd)
}

func byName(read func(r *reader, fd int) ([]byte, error)) check {
	return func(r *reader, t *tree, slot int) (string, window) {
		var got []byte
		var err error
		w := t.during(func() {
			err = r.withOpen(t.file(slot), func(fd int) (err error) {
				got, err = read(r, fd)
				return err
			})
		})
		return w.judge(r.user, levels, w.files(slot), err, func(files []file) string { return judgeBytes(files, got) }), w
	}
}

// readKept has no verdict unless the descriptor's file had its name throughout.
func (r *reader) readKept(t *tree, slot int) (string, window) {
	path := r.here() + t.file(slot)
	var st unix.Stat_t
	var got []byte
	var err error
	kept, isOpen := r.kept[path]
	if !isOpen {
		if kept.fd, err = unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0); err != nil {
			return "", nil
		}
	}
	w := t.during(func() {
		if err = unix.Fstat(kept.fd, &st); err == nil {
			kept.ino = st.Ino
			got, err = r.byRead(kept.fd)
		}
	})
	r.kept[path] = kept
	switch {
	case slices.ContainsFunc(w.files(slot), func(f file) bool { return f.ino != kept.ino }):
		r.close(kept.fd)
		delete(r.kept, path)
		return "", nil
	case err != nil:
		return fmt.Sprint(wrong, " error: ", err), w
	}
	return judgeBytes(w.files(slot), got), w
}

func (r *reader) byRead(fd int) ([]byte, error) {
	for n, piece := 0, 4096<<rand.N(4); ; {
		more, err := unix.Pread(fd, r.buf[n:n+piece], int64(n))
		if more <= 0 {
			return r.buf[:n], err
		}
		n += more
	}
}

// bySendfile makes no fstat, which would bring the kernel's size up to date.
func (r *reader) bySendfile(fd int) ([]byte, error) {
	_, err := unix.Seek(r.scratch, 0, unix.SEEK_SET)
	n := 0
	for more := 1; more > 0 && err == nil; n += more {
		more, err = unix.Sendfile(r.scratch, fd, nil, len(r.buf))
	}
	return r.fromScratch(n, err)
}

// byMapping has the kernel copy from the mapping, so that SIGBUS is EFAULT.
func (r *reader) byMapping(fd int) ([]byte, error) {
	size, err := unix.Seek(fd, 0, unix.SEEK_END)
	if size <= 0 {
		return nil, err
	}
	mapped, err := unix.Mmap(fd, 0, int(size), unix.PROT_READ, []int{unix.MAP_PRIVATE, unix.MAP_SHARED}[rand.N(2)])
	if err != nil {
		return nil, err
	}
	n, err := unix.Pwrite(r.scratch, mapped, 0)
	if n < len(mapped) {
		err = unix.EFAULT
	}
	return r.fromScratch(n, errors.Join(err, unix.Munmap(mapped)))
}

func (r *reader) fromScratch(n int, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	n, err = unix.Pread(r.scratch, r.buf[:n], 0)
	return r.buf[:max(n, 0)], err
}
