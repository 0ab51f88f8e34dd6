package differential

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/testing/visibility"
)

const (
	// Processes in the first slots start when first named, on mount slot % len(mounts).
	// Those in the others are made by fork.
	startedProcesses = 5
	processSlots     = 7
	fdSlots          = 3
)

// actor is a pair of processes that make the same calls: one on the local disk, and
// one on a mount.
type actor struct {
	local, remote *process
	mount         visibility.Mount
	fds           map[int]descriptor
	mappings      map[int]mapping
	locked        map[*file]bool // where the process certainly holds a record lock
}

type descriptor struct {
	*description
	closeOnExec bool
}

// description is one open, which dup and fork share out.
type description struct {
	visibility.Writer
	file   *file // nil unless it is a regular file
	flags  int
	locked map[string]bool // the calls by which it certainly holds a lock
}

type mapping struct {
	*description
	writable bool
}

// file is a regular file, on both the local disk and the grid.
type file struct {
	*visibility.File
	pin   int    // a descriptor that keeps the local inode's number from being reused
	inode uint64 // on the grid, once it has been seen

	truncations int
	sizeHeard   map[visibility.Mount]int // after how many truncations each mount's kernel was told the size
}

func (f *file) apply(c visibility.Change) {
	f.Apply(c)
	if c.Kind == visibility.Truncate {
		f.truncations++
		f.sizeHeard[c.By.Mount] = f.truncations
	}
}

func (f *file) named() bool {
	var stat unix.Stat_t
	return unix.Fstat(f.pin, &stat) == nil && stat.Nlink > 0
}

// run is one case in progress, in directories of its own.
type run struct {
	localDir  string
	mountDirs []string
	listener  *net.UnixListener
	actors    map[int]*actor
	files     map[uint64]*file // by local inode
	made      []step           // without those that were skipped
	trace     strings.Builder
}

// errSkipped is the outcome of a step that cannot be made, or cannot be judged.
var errSkipped = errors.New("skipped")

func newRun(scratch string, mounts []string) (*run, error) {
	name := fmt.Sprintf("%016x", rand.Uint64())
	r := &run{localDir: filepath.Join(scratch, name), actors: map[int]*actor{}, files: map[uint64]*file{}}
	for _, mount := range mounts {
		r.mountDirs = append(r.mountDirs, filepath.Join(mount, name))
	}
	for _, dir := range []string{r.localDir, r.mountDirs[0]} {
		if err := errors.Join(os.Mkdir(dir, 0o777), os.Chmod(dir, 0o777)); err != nil {
			return nil, err
		}
	}
	var err error
	r.listener, err = net.ListenUnix("unix", &net.UnixAddr{Name: "@twinfs-test-" + name})
	return r, err
}

func (r *run) close() {
	for _, a := range r.actors {
		a.local.end(true)
		a.remote.end(true)
	}
	for _, f := range r.files {
		unix.Close(f.pin)
	}
	r.listener.Close()
	os.RemoveAll(r.localDir)
}

// do makes a step on both sides, and returns an error if the mount's answer is wrong.
func (r *run) do(s step) error {
	a, err := r.actor(s.Process)
	if err == nil {
		c := call{run: r, actor: a, step: s}
		err = c.make()
		if err != errSkipped {
			r.made = append(r.made, s)
			fmt.Fprintf(&r.trace, "%-60s # mount %d: %s\n", s, a.mount, c.outcome())
		}
	}
	if err == errSkipped {
		return nil
	}
	return err
}

func (r *run) actor(slot int) (*actor, error) {
	if a := r.actors[slot]; a != nil {
		return a, nil
	}
	if slot >= startedProcesses {
		return nil, errSkipped
	}
	mount := slot % len(r.mountDirs)
	local, err := startProcess(r.listener, r.localDir)
	if err != nil {
		return nil, err
	}
	remote, err := startProcess(r.listener, r.mountDirs[mount])
	if err != nil {
		return nil, errors.Join(err, local.end(true))
	}
	r.actors[slot] = newActor(local, remote, visibility.Mount(mount))
	return r.actors[slot], nil
}

func newActor(local, remote *process, mount visibility.Mount) *actor {
	return &actor{local, remote, mount, map[int]descriptor{}, map[int]mapping{}, map[*file]bool{}}
}

// finish ends the processes, and compares the tree through every mount.
func (r *run) finish() error {
	for _, slot := range slices.Sorted(maps.Keys(r.actors)) {
		if err := r.end(slot, false); err != nil {
			return err
		}
	}
	return r.compareTrees()
}

// end ends an actor, which closes all that it has open.
func (r *run) end(slot int, kill bool) error {
	a := r.actors[slot]
	delete(r.actors, slot)
	for fd := range a.fds {
		a.closed(fd)
	}
	// A stranger who is reading /proc just then, as ps does, would keep the mappings, and so their
	// locks, past a wait for the process. A mount is left to cope with that.
	a.local.call(request{Step: step{Op: "unmap all"}})
	return errors.Join(a.local.end(kill), a.remote.end(kill))
}

// closed records that a descriptor is gone. That saves, and drops the process's
// record locks on the file.
func (a *actor) closed(fd int) {
	if d, open := a.fds[fd]; open && d.usable() {
		d.file.Save(d.Writer)
		if a.locked[d.file] {
			a.unlocked(d.file)
		}
		delete(a.locked, d.file)
	}
	delete(a.fds, fd)
}

// unlocked records that the process gave up a lock, which saves what it wrote.
func (a *actor) unlocked(f *file) {
	for _, d := range a.fds {
		if d.file == f {
			f.Save(d.Writer)
		}
	}
}

// usable reports whether the description gives access to a regular file's contents.
func (d *description) usable() bool { return d.file != nil && d.flags&unix.O_PATH == 0 }

// adopt returns the regular file that path leads to on the local disk, which may be new.
func (r *run) adopt(path string) (*file, error) {
	var stat unix.Stat_t
	if err := unix.Stat(path, &stat); err != nil || !attributesOf(&stat).regular() {
		return nil, err
	}
	if r.files[stat.Ino] == nil {
		pin, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
		if err != nil {
			return nil, err
		}
		r.files[stat.Ino] = &file{File: visibility.NewFile(), pin: pin, sizeHeard: map[visibility.Mount]int{}}
	}
	return r.files[stat.Ino], nil
}

// find returns the regular file that a name has now, if any. The stat function
// decides whether to follow a link.
func (r *run) find(name string, stat func(string, *unix.Stat_t) error) *file {
	var found unix.Stat_t
	if stat(filepath.Join(r.localDir, name), &found) != nil {
		return nil
	}
	return r.files[found.Ino]
}

// compareAttributes judges a stat. Only a regular file's size may differ.
func (r *run) compareAttributes(mount visibility.Mount, local, remote attributes) error {
	if local.Mode != remote.Mode || local.Links != remote.Links || !local.regular() && local.Size != remote.Size {
		return fmt.Errorf("the attributes are %+v, but %+v on the local disk", remote, local)
	}
	if !local.regular() {
		return nil
	}
	f := r.files[local.Inode]
	if f.inode == 0 {
		f.inode = remote.Inode
	}
	if f.inode != remote.Inode {
		return fmt.Errorf("the inode number has changed from %d to %d", f.inode, remote.Inode)
	}
	for _, other := range r.files {
		if other != f && other.inode == f.inode && other.named() {
			return fmt.Errorf("two files have the inode number %d", f.inode)
		}
	}
	if size := int64(len(f.Local())); size != local.Size {
		return fmt.Errorf("the model is wrong: it has %d bytes, and the local disk %d", size, local.Size)
	}
	f.sizeHeard[mount] = f.truncations
	return f.Latest(mount).CheckSize(remote.Size)
}
