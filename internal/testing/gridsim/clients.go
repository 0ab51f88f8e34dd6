package gridsim

import (
	"context"
	"io"
	"io/fs"
	"path"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/access/mount"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/client/files/spool"
	"github.com/twinfs/twinfs/internal/client/idmap"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/testing/adapter"
	"github.com/twinfs/twinfs/internal/testing/gridsim/kernel"
	"github.com/twinfs/twinfs/internal/testing/lab"
)

// addMount adds a machine whose program is `twinfs mount`, run by the administrator.
func (c *cluster) addMount(name, site string, writeBehind bool) *machine {
	m := c.addMachine(name, site, nil)
	m.mounts = true
	if site == lab.Centre {
		site = oneOf(c.grid.Sites[:]...) // to prefer
	}
	m.program = func(ctx context.Context, l *incarnation) error {
		defer context.AfterFunc(ctx, l.kernel.Abort)()
		grid, err := config.Load(c.grid.Path())
		if err != nil {
			return err
		}
		dialer, err := transport.NewDialer(grid, grid.Credential(config.Admin), site)
		if err != nil {
			return err
		}
		if m.Site == lab.Centre {
			dialer.Place = lab.Centre
		}
		o := mount.Options{Sites: grid.Sites, Root: "/", AllowOther: true, Log: m.log, OldKernel: c.world.PageCache}
		o.KernelCache = c.world.KernelCache && !writeBehind
		o.DefaultPermissions, l.kernel.Judges = o.KernelCache, o.KernelCache
		o.Router = metaclient.New(metaclient.Options{Dialer: dialer, CacheBytes: c.world.MetadataCache, WriteBehind: writeBehind, Log: m.log})
		defer o.Router.Close()
		o.Router.Leases().KeepWatches()
		l.router = o.Router
		if err := o.Router.CheckBuild(ctx); err != nil {
			return err
		}
		if o.IDs, err = idmap.Load(ctx, o.Router, dialer.Cred.Identity().Role); err != nil {
			return err
		}
		o.Engine = files.New(files.Options{Router: o.Router, Dialer: dialer, Spool: c.newSpoolFile, MemoryBytes: c.world.ClientMemory, RootIsOpen: true, Log: m.log})
		defer o.Engine.Close()
		var refresher sync.WaitGroup
		defer refresher.Wait()
		refresher.Go(func() { o.IDs.Run(ctx, m.log) })
		if m.Site == lab.Centre && len(grid.Relays) > 0 {
			refresher.Go(func() { keepPinning(ctx, dialer, m.log) })
			refresher.Go(func() { c.keepRereading(ctx, dialer) })
		}
		mount.ServeKernel(o, l.kernel, func(handlers fuse.RawFileSystem) mount.Kernel {
			l.kernel.Attach(handlers)
			return l.kernel
		})
		return nil
	}
	return m
}

// dialLibrary starts a Go client on a machine of its own. No fault may kill or pause it,
// since its callers' goroutines run its code.
func (c *cluster) dialLibrary(name, site string) (*client.Client, error) {
	var dialed *client.Client
	result := make(chan error)
	m := c.addMachine(name, site, nil)
	m.program = func(ctx context.Context, _ *incarnation) (err error) {
		dialed, err = client.Dial(ctx, c.grid.Path(), client.Options{Credential: c.grid.Credential(config.Admin), Site: site, Log: m.log})
		result <- err
		<-ctx.Done()
		return nil
	}
	m.start()
	err := <-result
	return dialed, err
}

// spoolFile is sparse, as a spool's files must be.
type spoolFile map[int64]*[spoolBlock]byte

const spoolBlock = 4096

func (c *cluster) newSpoolFile() (spool.File, error) { return spoolFile{}, nil }

func (f spoolFile) ReadAt(p []byte, offset int64) (n int, _ error) {
	for at := offset; n < len(p); at = offset + int64(n) {
		block := f[at/spoolBlock]
		if block == nil {
			block = new([spoolBlock]byte)
		}
		n += copy(p[n:], block[at%spoolBlock:])
	}
	return n, nil
}

func (f spoolFile) WriteAt(p []byte, offset int64) (n int, _ error) {
	for at := offset; n < len(p); at = offset + int64(n) {
		if f[at/spoolBlock] == nil {
			f[at/spoolBlock] = new([spoolBlock]byte)
		}
		n += copy(f[at/spoolBlock][at%spoolBlock:], p[n:])
	}
	return n, nil
}

func (f spoolFile) Discard(offset, length int64) {
	for i := range f {
		if offset <= i*spoolBlock && (i+1)*spoolBlock <= offset+length {
			delete(f, i)
		}
	}
}

func (spoolFile) Close() error { return nil }

// syscalls is a folder of a simulated mount, as an adapter.Syscalls. Each call is made by a
// thread of one user's, root unless uid is set. Threads are reused, as those of a Go program are.
type syscalls struct {
	machine *machine
	dir     string
	uid     uint32
	idle    map[*kernel.Kernel][]*kernel.Thread
}

func newSyscalls(m *machine, dir string) *syscalls {
	return &syscalls{machine: m, dir: dir, idle: map[*kernel.Kernel][]*kernel.Thread{}}
}

func (s *syscalls) path(name string) string { return path.Join(s.dir, name) }

func (s *syscalls) on(k *kernel.Kernel, call func(*kernel.Thread) error) error {
	if len(s.idle[k]) == 0 {
		s.idle[k] = append(s.idle[k], k.NewThread(s.uid, s.uid))
	}
	t := s.idle[k][len(s.idle[k])-1]
	s.idle[k] = s.idle[k][:len(s.idle[k])-1]
	defer func() { s.idle[k] = append(s.idle[k], t) }()
	return call(t)
}

func (s *syscalls) do(call func(*kernel.Thread) error) error {
	return s.on(s.machine.incarnation.kernel, call)
}

func (s *syscalls) Open(name string, flag int) (adapter.Descriptor, error) {
	d := &descriptor{calls: s, kernel: s.machine.incarnation.kernel}
	if err := d.do(func(t *kernel.Thread) (err error) {
		d.file, err = t.Open(s.path(name), flag, 0o644)
		return err
	}); err != nil {
		return nil, err
	}
	return d, nil
}

func (s *syscalls) Mkdir(name string) error {
	return s.do(func(t *kernel.Thread) error { return t.Mkdir(s.path(name), 0o755) })
}

func (s *syscalls) Rmdir(name string) error {
	return s.do(func(t *kernel.Thread) error { return t.Rmdir(s.path(name)) })
}

func (s *syscalls) Unlink(name string) error {
	return s.do(func(t *kernel.Thread) error { return t.Unlink(s.path(name)) })
}

func (s *syscalls) Rename(from, to string, flags uint) error {
	return s.do(func(t *kernel.Thread) error { return t.Rename(s.path(from), s.path(to), uint32(flags)) })
}

func (s *syscalls) Chmod(name string, mode fs.FileMode) error {
	return s.do(func(t *kernel.Thread) error {
		return t.SetAttr(s.path(name), fuse.SetAttrInCommon{Valid: fuse.FATTR_MODE, Mode: uint32(mode.Perm())})
	})
}

func (s *syscalls) Truncate(name string, size int64) error {
	return s.do(func(t *kernel.Thread) error {
		return t.SetAttr(s.path(name), fuse.SetAttrInCommon{Valid: fuse.FATTR_SIZE, Size: uint64(size)})
	})
}

func (s *syscalls) Stat(name string) error { return s.StatAs(0, name) }

func (s *syscalls) StatAs(uid int, name string) error {
	return s.do(func(t *kernel.Thread) error {
		t.UID, t.GID = uint32(uid), uint32(uid)
		defer func() { t.UID, t.GID = s.uid, s.uid }()
		_, err := t.Lstat(s.path(name))
		return err
	})
}

func (s *syscalls) Getxattr(name, attribute string) (string, error) {
	var value []byte
	err := s.do(func(t *kernel.Thread) (err error) {
		value, err = t.Getxattr(s.path(name), attribute)
		return err
	})
	return string(value), err
}

func (s *syscalls) Setxattr(name, attribute, value string) error {
	return s.do(func(t *kernel.Thread) error { return t.Setxattr(s.path(name), attribute, []byte(value), 0) })
}

type descriptor struct {
	calls  *syscalls
	kernel *kernel.Kernel
	file   *kernel.File
	offset int64 // of Read
}

func (d *descriptor) do(call func(*kernel.Thread) error) error { return d.calls.on(d.kernel, call) }

func (d *descriptor) Close() error { return d.do(d.file.Close) }
func (d *descriptor) Sync() error  { return d.do(d.file.Sync) }

func (d *descriptor) Flock(how int) error {
	return d.do(func(t *kernel.Thread) error { return d.file.Flock(t, how) })
}

func (d *descriptor) pread(p []byte, offset int64) (n int, err error) {
	err = d.do(func(t *kernel.Thread) (err error) {
		n, err = d.file.ReadAt(t, p, offset)
		return err
	})
	if n == 0 && len(p) > 0 && err == nil {
		err = io.EOF
	}
	return n, err
}

func (d *descriptor) Read(p []byte) (int, error) {
	n, err := d.pread(p, d.offset)
	d.offset += int64(n)
	return n, err
}

// ReadAt reads on after a short read, as os.File's does.
func (d *descriptor) ReadAt(p []byte, offset int64) (read int, err error) {
	for n := 0; read < len(p) && err == nil; read += n {
		n, err = d.pread(p[read:], offset+int64(read))
	}
	return read, err
}

func (d *descriptor) Write(p []byte) (n int, err error) {
	err = d.do(func(t *kernel.Thread) (err error) {
		n, err = d.file.Write(t, p)
		return err
	})
	return n, err
}

func (d *descriptor) WriteAt(p []byte, offset int64) (n int, err error) {
	err = d.do(func(t *kernel.Thread) (err error) {
		n, err = d.file.WriteAt(t, p, offset)
		return err
	})
	return n, err
}

func (d *descriptor) Readdirnames(int) (names []string, err error) {
	err = d.do(func(t *kernel.Thread) (err error) {
		names, err = d.file.ReadDir(t)
		return err
	})
	return names, err
}

func (d *descriptor) Fstat() (int64, fs.FileMode, error) {
	var attr fuse.Attr
	err := d.do(func(t *kernel.Thread) (err error) {
		attr, err = d.file.Stat(t)
		return err
	})
	return int64(attr.Size), fs.FileMode(attr.Mode).Perm(), err
}

func (d *descriptor) Getxattr(attribute string) (string, error) {
	var value []byte
	err := d.do(func(t *kernel.Thread) (err error) {
		value, err = d.file.Getxattr(t, attribute)
		return err
	})
	return string(value), err
}
