package outside

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/test/gridtest"
	"github.com/twinfs/twinfs/test/outside/way"
)

const bin = "bin" // a project that keeps a trash

// widen adds a mount with --page-cache at each site, and the stories of this file.
func (e *exam) widen() {
	e.further, e.admins, e.trashed = []story{remap, crowd, undelete}, map[string]*client.Client{}, map[string]version{}
	e.Run("mkdir", "/"+bin)
	e.Run("trash", "on", "/"+bin)
	for _, site := range everywhere {
		e.admins[site] = e.Client(site)
		dir := e.t.TempDir()
		mount := e.Command("mount", dir, "--site", site, "--page-cache")
		mount.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
		e.must(mount.Start())
		e.t.Cleanup(func() {
			e.stop()
			e.must(errors.Join(mount.Process.Signal(syscall.SIGTERM), mount.Wait()))
		})
		gridtest.Eventually(e.t, "the mount", func() error { _, err := os.Stat(dir + "/" + bin); return err })
		e.doors = append(e.doors, &door{&way.Mount{Root: dir}, "mount", site + "-cached", site})
	}
}

func (e *exam) must(err error) {
	e.t.Helper()
	if err != nil {
		e.t.Fatal(err)
	}
}

func (e *exam) anyMount() (*door, *way.Mount) {
	for {
		if d := pick(e.doors); d.kind == "mount" {
			return d, d.Way.(*way.Mount)
		}
	}
}

// remap changes one file by turns through a mapping and by an ordinary save. Meanwhile
// a reader on the last mount keeps its page cache full of whatever it can get.
func remap(e *exam, maker *door, dir string) {
	path, cached := dir+"/file", pick(e.doors[len(e.doors)-2:])
	v, ok := e.save(maker, path, version{})
	if !ok {
		return
	}
	var done atomic.Bool
	var reader sync.WaitGroup
	defer reader.Wait()
	defer done.Store(true)
	reader.Go(func() {
		f, _ := os.Open(cached.Way.(*way.Mount).Path(path))
		defer f.Close()
		for buffer := make([]byte, 128<<10); !done.Load(); time.Sleep(rand.N(10 * time.Millisecond)) {
			if f.ReadAt(buffer, 0); rand.N(2) == 0 {
				cached.Read(path)
			}
		}
	})
	for i := 0; i < 6 && ok; i++ {
		if rand.N(2) == 0 {
			v, ok = e.saveMapped(path, v)
		} else {
			v, ok = e.save(pick(e.doors), path, v)
		}
		if ok {
			e.expect(cached, path, "beside a busy reader", v)
		}
	}
}

// saveMapped requires that a new mapping shows the last save, and that msync alone makes the next.
func (e *exam) saveMapped(path string, old version) (version, bool) {
	d, mount := e.anyMount()
	v := versionOfSize(old.size)
	var mapping []byte
	var f *os.File
	defer func() { unix.Munmap(mapping); f.Close() }()
	e.forget(path) // a store to a mapping can fail part way
	if e.change(d, "mapping "+path, syscall.EFAULT, func() (err error) {
		if f, err = os.OpenFile(mount.Path(path), os.O_RDWR, 0); err != nil {
			return err
		}
		if mapping, err = unix.Mmap(int(f.Fd()), 0, v.size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED); err != nil {
			return err
		}
		seen := answer{Data: make([]byte, v.size)}
		if err := errors.Join(transfer(seen.Data, mapping), transfer(mapping, v.bytes())); err != nil {
			return fmt.Errorf("%w: %v", syscall.EIO, err)
		}
		if rand.N(2) == 0 {
			defer f.Close()
		}
		if err = unix.Msync(mapping, unix.MS_SYNC); err == nil && !seen.is(old) && !excused(d, e.since(max(0, e.now()-1))) {
			e.violation("%s mapped %s as %v, not %v", d.name, path, seen, old)
		}
		return err
	}) != nil {
		return v, false
	}
	e.settle(path, v)
	e.expect(pick(e.doors), path, "after msync on "+d.name, v)
	return v, true
}

// transfer has the kernel do the copying. A page fault in Go code would stop the
// garbage collector, and so the whole test, for as long as the mount waits.
func transfer(to, from []byte) error {
	fd, err := unix.MemfdCreate("", unix.MFD_CLOEXEC)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	unix.Write(fd, from)
	if n, _ := unix.Pread(fd, to, 0); n != len(to) {
		return syscall.EFAULT
	}
	return nil
}

func (e *exam) forget(path string) {
	e.mu.Lock()
	defer e.mu.Unlock()
	delete(e.facts, path)
}

// administer makes a call that only the Go client has, at a door's site.
func (e *exam) administer(d *door, what string, do func(*client.Client) error) bool {
	return e.change(&door{nil, "client", d.site + "-admin", d.site}, what, nil, func() error { return do(e.admins[d.site]) }) == nil
}

// limit gives a new directory a quota, as a project or through a group of its own.
func (e *exam) limit(d *door, dir string, l client.Limits) bool {
	ctx, gid := e.t.Context(), int(5e6+versions.Add(1))
	return e.administer(d, "limiting "+dir, func(c *client.Client) error {
		if os.Geteuid() == 0 && rand.N(2) == 0 {
			return errors.Join(c.Chown(ctx, dir, -1, gid), c.Chmod(ctx, dir, fs.ModeSetgid|0o755), c.LimitGroup(ctx, uint32(gid), l))
		}
		for err := c.LimitProject(ctx, dir, l); ; time.Sleep(20 * time.Millisecond) {
			var projects []client.Quota
			if err == nil {
				projects, err = c.Projects(ctx, dir)
			}
			if err != nil || len(projects) == 1 && !projects[0].Counting {
				return err
			}
		}
	})
}

// crowd has every door save a file at once, where a quota has room for only a few.
func crowd(e *exam, maker *door, dir string) {
	const room = 3
	size, byBytes := newVersion().size, rand.N(2) == 0
	limits := client.Limits{Files: new(int64(room + 1))} // the directory counts
	if byBytes {
		limits = client.Limits{Bytes: new(int64(room * size))}
	}
	if !e.limit(maker, dir, limits) {
		return
	}
	var savers sync.WaitGroup
	var won, unknown atomic.Int64
	var winner atomic.Pointer[func()]
	for _, d := range e.doors {
		savers.Go(func() {
			path, v := dir+"/"+d.name, versionOfSize(size)
			switch err := e.change(d, "saving "+path, syscall.EDQUOT, func() error { return d.Save(path, v.bytes(), false) }); {
			case err == nil:
				won.Add(1)
				e.settle(path, v)
				winner.Store(new(func() { e.overwriteAtLimit(path, v, byBytes) }))
			case !errors.Is(err, syscall.EDQUOT):
				unknown.Add(1)
			case byBytes:
				e.settle(path, leftBy(d, version{}, v, err)...)
			default:
				e.settle(path, version{})
			}
		})
	}
	savers.Wait()
	if won.Load() > room || won.Load()+unknown.Load() < room {
		e.violation("%d saves of %d bytes, and perhaps %d more, fitted in %s, which has room for %d (by bytes: %v)", won.Load(), size, unknown.Load(), dir, room, byBytes)
	} else if won.Load() == room {
		(*winner.Load())()
	}
}

func (e *exam) overwriteAtLimit(path string, old version, byBytes bool) {
	d, v, fits := pick(e.doors), versionOfSize(old.size), !byBytes || rand.N(2) == 0
	var expected error
	if !fits {
		v.size, expected = v.size+1, syscall.EDQUOT
	}
	err := e.change(d, "overwriting "+path, expected, func() error { return d.Save(path, v.bytes(), false) })
	possible := leftBy(d, old, v, err)
	e.settle(path, possible...)
	if err == nil && !fits {
		e.violation("%s grew %s past its quota", d.name, path)
	} else if errors.Is(err, syscall.EDQUOT) {
		e.expect(pick(e.doors), path, "after a refused save by "+d.name, possible...)
	}
}

// undelete loses one file by a rename over it, and then the other by removal. The
// trash must have each just once.
func undelete(e *exam, maker *door, dir string) {
	dir = bin + "/" + dir
	path, remover := dir+"/file", pick(e.doors)
	if !e.mkdir(maker, dir) {
		return
	}
	first, ok := e.save(maker, path, version{})
	if !ok {
		return
	}
	second, ok := e.save(maker, path+".new", version{})
	if !ok {
		return
	}
	e.forget(path)
	e.forget(path + ".new")
	mover := pick(e.doors)
	if e.change(mover, "renaming over "+path, nil, func() error { return mover.Rename(path+".new", path) }) != nil ||
		e.change(remover, "removing "+path, nil, func() error { return remover.Remove(path) }) != nil {
		return
	}
	var found []client.Trashed
	var flagged bool
	if !e.administer(maker, "listing the trash of "+dir, func(c *client.Client) error {
		before := c.StaleAnswers()
		for file, err := range c.Trash(e.t.Context(), dir) {
			if found = append(found, file); err != nil {
				return err
			}
		}
		flagged = c.StaleAnswers() > before
		return nil
	}) || flagged {
		return
	}
	if len(found) != 2 || found[0].Size != int64(first.size) || found[1].Size != int64(second.size) {
		e.violation("the trash has %+v, not %v and %v", found, first, second)
	} else if e.restore(maker, path, client.RestoreOptions{To: path + ".old", Inode: found[0].Inode}, first) {
		e.mu.Lock()
		defer e.mu.Unlock()
		e.trashed[path] = second
	}
}

func (e *exam) restore(d *door, path string, o client.RestoreOptions, v version) bool {
	var done client.Restored
	if !e.administer(d, "restoring "+path, func(c *client.Client) (err error) { done, err = c.Restore(e.t.Context(), path, o); return err }) {
		return false
	}
	if done != (client.Restored{Files: 1}) {
		e.violation("restoring %s gave %+v", path, done)
	}
	e.settle(o.To, v)
	e.expect(pick(e.doors), o.To, "out of the trash", v)
	return true
}

// restoreTrash brings back what lay in the trash through the faults.
func (e *exam) restoreTrash() {
	paths := slices.Collect(maps.Keys(e.trashed))
	for some := range slices.Chunk(paths, 1+len(paths)/16) {
		e.load.Go(func() {
			for _, path := range some {
				e.restore(pick(e.doors), path, client.RestoreOptions{To: path}, e.trashed[path])
			}
		})
	}
	e.load.Wait()
	clear(e.trashed)
}
