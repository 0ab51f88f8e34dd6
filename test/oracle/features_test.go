package oracle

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
	"github.com/twinfs/twinfs/internal/testing/adapter"
)

const bin = "bin" // a project that keeps a trash

// widen adds a mount as on an old kernel at each site, and the scenarios of this file.
func (c *checker) widen() {
	c.extra, c.admins, c.trashed = []scenario{remap, crowd, undelete}, map[string]admin{}, map[string]version{}
	c.Run("mkdir", "/"+bin)
	c.Run("trash", "on", "/"+bin)
	for _, site := range everywhere {
		grid := c.Client(site)
		c.admins[site] = admin{adapter.Library(c.t.Context(), site+"-admin", site, grid, "/"), grid}
	}
	c.addCachedMounts()
}

// An admin is a Go client, for the calls that the adapter does not have.
type admin struct {
	*adapter.Client
	grid *client.Client
}

// addCachedMounts adds a mount as on an old kernel at each site.
func (c *checker) addCachedMounts() {
	for _, site := range everywhere {
		c.clients = append(c.clients, adapter.Mount(site+"-cached", site, adapter.Local(c.AddMount(site, "--old-kernel"))))
	}
	c.t.Cleanup(c.stop) // before they are unmounted
}

func (c *checker) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *checker) mounts() []*adapter.Client {
	return slices.DeleteFunc(slices.Clone(c.clients), func(d *adapter.Client) bool { return d.Kind != adapter.KindMount })
}

// remap changes one file by turns through a mapping and by an ordinary save. Meanwhile
// a reader on the last mount keeps its page cache full of whatever it can get.
func remap(c *checker, maker *adapter.Client, dir string) {
	path, cached := dir+"/file", pick(c.clients[len(c.clients)-2:])
	v, ok := c.save(maker, path, version{})
	if !ok {
		return
	}
	var done atomic.Bool
	var reader sync.WaitGroup
	defer reader.Wait()
	defer done.Store(true)
	reader.Go(func() {
		f, _ := os.Open(cached.Path(path))
		defer f.Close()
		for buffer := make([]byte, 128<<10); !done.Load(); time.Sleep(rand.N(10 * time.Millisecond)) {
			if f.ReadAt(buffer, 0); rand.N(2) == 0 {
				cached.Get(path)
			}
		}
	})
	for i := 0; i < 6 && ok; i++ {
		if rand.N(2) == 0 {
			v, ok = c.saveMapped(path, v)
		} else {
			v, ok = c.save(pick(c.clients), path, v)
		}
		if ok {
			c.expect(cached, path, "beside a busy reader", v)
		}
	}
}

// saveMapped requires that a new mapping shows the last save, and that msync alone makes the next.
func (c *checker) saveMapped(path string, old version) (version, bool) {
	d := pick(c.mounts())
	v := versionOfSize(old.size)
	var mapping []byte
	var f *os.File
	defer func() { unix.Munmap(mapping); f.Close() }()
	c.forget(path) // a store to a mapping can fail part way
	if c.change(d, "mapping "+path, syscall.EFAULT, func() (err error) {
		if f, err = os.OpenFile(d.Path(path), os.O_RDWR, 0); err != nil {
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
		if err = unix.Msync(mapping, unix.MS_SYNC); err == nil && !seen.is(old) && !excused(d, c.since(max(0, c.now()-1))) {
			c.violation("%s mapped %s as %v, not %v", d.Name, path, seen, old)
		}
		return err
	}) != nil {
		return v, false
	}
	c.settle(path, v)
	c.expect(pick(c.clients), path, "after msync on "+d.Name, v)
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

func (c *checker) forget(path string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.facts, path)
}

// administer makes a call that only the Go client has, at a client's site.
func (c *checker) administer(d *adapter.Client, what string, do func(*client.Client) error) bool {
	admin := c.admins[d.Site]
	return c.change(admin.Client, what, nil, func() error { return do(admin.grid) }) == nil
}

// limit gives a new directory a quota, as a project or through a group of its own.
func (c *checker) limit(d *adapter.Client, dir string, l client.Limits) bool {
	ctx, gid := c.t.Context(), int(5e6+versions.Add(1))
	return c.administer(d, "limiting "+dir, func(grid *client.Client) error {
		if os.Geteuid() == 0 && rand.N(2) == 0 {
			return errors.Join(grid.Chown(ctx, dir, -1, gid), grid.Chmod(ctx, dir, fs.ModeSetgid|0o755), grid.LimitGroup(ctx, uint32(gid), l))
		}
		for err := grid.LimitProject(ctx, dir, l); ; time.Sleep(20 * time.Millisecond) {
			var projects []client.Quota
			if err == nil {
				projects, err = grid.Projects(ctx, dir)
			}
			if err != nil || len(projects) == 1 && !projects[0].Counting {
				return err
			}
		}
	})
}

// crowd has every client save a file at once, where a quota has room for only a few.
func crowd(c *checker, maker *adapter.Client, dir string) {
	const room = 3
	size, byBytes := newVersion().size, rand.N(2) == 0
	limits := client.Limits{Files: new(int64(room + 1))} // the directory counts
	if byBytes {
		limits = client.Limits{Bytes: new(int64(room * size))}
	}
	if !c.limit(maker, dir, limits) {
		return
	}
	var savers sync.WaitGroup
	var won, unknown atomic.Int64
	var winner atomic.Pointer[func()]
	for _, d := range c.clients {
		savers.Go(func() {
			path, v := dir+"/"+d.Name, versionOfSize(size)
			switch err := c.change(d, "saving "+path, syscall.EDQUOT, func() error { return d.Put(path, v.bytes(), false) }); {
			case err == nil:
				won.Add(1)
				c.settle(path, v)
				winner.Store(new(func() { c.overwriteAtLimit(path, v, byBytes) }))
			case !errors.Is(err, syscall.EDQUOT):
				unknown.Add(1)
			case byBytes:
				c.settle(path, leftBy(d, version{}, v, err)...)
			default:
				c.settle(path, version{})
			}
		})
	}
	savers.Wait()
	if won.Load() > room || won.Load()+unknown.Load() < room {
		c.violation("%d saves of %d bytes, and perhaps %d more, fitted in %s, which has room for %d (by bytes: %v)", won.Load(), size, unknown.Load(), dir, room, byBytes)
	} else if won.Load() == room {
		(*winner.Load())()
	}
}

func (c *checker) overwriteAtLimit(path string, old version, byBytes bool) {
	d, v, fits := pick(c.clients), versionOfSize(old.size), !byBytes || rand.N(2) == 0
	var expected error
	if !fits {
		v.size, expected = v.size+1, syscall.EDQUOT
	}
	err := c.change(d, "overwriting "+path, expected, func() error { return d.Put(path, v.bytes(), false) })
	possible := leftBy(d, old, v, err)
	c.settle(path, possible...)
	if err == nil && !fits {
		c.violation("%s grew %s past its quota", d.Name, path)
	} else if errors.Is(err, syscall.EDQUOT) {
		c.expect(pick(c.clients), path, "after a refused save by "+d.Name, possible...)
	}
}

// undelete loses one file by a rename over it, and then the other by removal. The
// trash must have each just once.
func undelete(c *checker, maker *adapter.Client, dir string) {
	dir = bin + "/" + dir
	path, remover := dir+"/file", pick(c.clients)
	if !c.mkdir(maker, dir) {
		return
	}
	first, ok := c.save(maker, path, version{})
	if !ok {
		return
	}
	second, ok := c.save(maker, path+".new", version{})
	if !ok {
		return
	}
	c.forget(path)
	c.forget(path + ".new")
	mover := pick(c.clients)
	if c.change(mover, "renaming over "+path, nil, func() error { return mover.Rename(path+".new", path) }) != nil ||
		c.change(remover, "removing "+path, nil, func() error { return remover.Remove(path) }) != nil {
		return
	}
	var found []client.Trashed
	var flagged bool
	if !c.administer(maker, "listing the trash of "+dir, func(grid *client.Client) error {
		before := grid.StaleAnswers()
		for file, err := range grid.Trash(c.t.Context(), dir) {
			if found = append(found, file); err != nil {
				return err
			}
		}
		flagged = grid.StaleAnswers() > before
		return nil
	}) || flagged {
		return
	}
	if len(found) != 2 || found[0].Size != int64(first.size) || found[1].Size != int64(second.size) {
		c.violation("the trash has %+v, not %v and %v", found, first, second)
	} else if c.restore(maker, path, client.RestoreOptions{To: path + ".old", Inode: found[0].Inode}, first) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.trashed[path] = second
	}
}

func (c *checker) restore(d *adapter.Client, path string, o client.RestoreOptions, v version) bool {
	var done client.Restored
	if !c.administer(d, "restoring "+path, func(grid *client.Client) (err error) { done, err = grid.Restore(c.t.Context(), path, o); return err }) {
		return false
	}
	if done != (client.Restored{Files: 1}) {
		c.violation("restoring %s gave %+v", path, done)
	}
	c.settle(o.To, v)
	c.expect(pick(c.clients), o.To, "out of the trash", v)
	return true
}

// restoreTrash brings back what lay in the trash through the faults.
func (c *checker) restoreTrash() {
	paths := slices.Collect(maps.Keys(c.trashed))
	for some := range slices.Chunk(paths, 1+len(paths)/16) {
		c.load.Go(func() {
			for _, path := range some {
				c.restore(pick(c.clients), path, client.RestoreOptions{To: path}, c.trashed[path])
			}
		})
	}
	c.load.Wait()
	clear(c.trashed)
}
