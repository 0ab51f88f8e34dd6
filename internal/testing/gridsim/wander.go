package gridsim

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/testing/gridsim/kernel"
	"github.com/twinfs/twinfs/internal/testing/gridsim/sched"
)

// Wanderers make every kind of call, as several users, on a few names in one folder. Their answers
// are not judged. They are there for the servers' own assertions and the final fsck, and each of
// their calls must end.

const (
	wanderDir = "wander"
	// callPatience is beyond the ten minutes after which a client gives up on any change.
	callPatience = 15 * time.Minute
)

func anyPath() string {
	name := wanderDir
	for range oneOf(1, 1, 1, 2, 2, 3) {
		name = path.Join(name, oneOf("a", "b", "c", "d", "e"))
	}
	return name
}

func anyID() uint32 { return oneOf[uint32](0, 0, 1001, 1002) }
func anyMode() uint32 {
	return oneOf[uint32](0o777, 0o777, 0o755, 0o666, 0o600, 0o1777, 0o2775, 0o4755)
}
func anyOffset() int64 { return rand.Int64N(oneOf[int64](100, 10_000, 10_000, 1<<20)) }
func anyXattr() string {
	return oneOf("user.a", "user.b", "trusted.c", "user.twinfs.generation", aclXattrs[0], aclXattrs[1])
}
func anyData() []byte {
	return bytes.Repeat(randomBytes(7), 1+rand.IntN(oneOf(10, 10, 1000, 1000, 50_000)))
}
func anyLimit() *int64 { return oneOf(nil, new(int64(0)), new(int64(5)), new(int64(1<<20))) }

var aclXattrs = [2]string{"system.posix_acl_access", "system.posix_acl_default"}

// anyValue is a valid ACL, which any other attribute takes too.
func anyValue() []byte {
	const owner, user, group, mask, other, nobody = 1, 2, 4, 0x10, 0x20, math.MaxUint32
	value := binary.LittleEndian.AppendUint32(nil, 2)
	for _, entry := range [][2]uint32{{owner, nobody}, {user, 1001}, {group, nobody}, {mask, nobody}, {other, nobody}} {
		value = binary.LittleEndian.AppendUint32(value, entry[0]|oneOf[uint32](7, 7, 5, 0)<<16)
		value = binary.LittleEndian.AppendUint32(value, entry[1])
	}
	return value
}

// wanderOn runs one short-lived program after another on a mount. Some are killed in mid-call.
func (r *run) wanderOn(ctx context.Context, m *machine) {
	for wait.Sleep(ctx, rand.N(2*r.world.WanderGap)) {
		k := m.incarnation.kernel
		t := k.NewThread(anyID(), anyID())
		t.Groups = []uint32{anyID()}
		// A program that waits for a lock would otherwise wait for as long as its rival does.
		signal := sched.AfterFunc(rand.N(oneOf(20*time.Millisecond, 5*time.Second, time.Minute)), func() {
			t.Signal(oneOf(syscall.SIGKILL, syscall.SIGINT, syscall.SIGCHLD))
		})
		r.inTime(m.Name+"'s program", func() {
			if rand.IntN(3) == 0 {
				useFile(t)
			} else {
				useNames(t)
			}
		})
		signal.Stop()
		if t.Exit(); rand.IntN(20) == 0 {
			k.Shrink()
		}
	}
}

func (r *run) inTime(who string, call func()) {
	defer time.AfterFunc(callPatience, func() { r.trace.failf("%s has been in one call for %v", who, callPatience) }).Stop()
	call()
}

func useNames(t *kernel.Thread) {
	name := anyPath()
	list := func() {
		if dir, err := t.Open(path.Dir(name), unix.O_RDONLY|unix.O_DIRECTORY, 0); err == nil {
			names, _ := dir.ReadDir(t)
			for _, entry := range names {
				t.Lstat(path.Join(path.Dir(name), entry))
			}
			dir.Sync(t)
			dir.Close(t)
		}
	}
	oneOf(
		list,
		func() { browsePast(t, name) },
		func() { t.Mkdir(name, anyMode()) },
		func() { t.Mkdir(name, 0o777) },
		func() { t.Mknod(name, oneOf[uint32](unix.S_IFIFO, unix.S_IFREG)|0o644) },
		func() { t.Symlink(oneOf("a", "b/c"), name); t.Readlink(name) },
		func() { t.Link(anyPath(), name) },
		func() { t.Unlink(name); t.Unlink(anyPath()) },
		func() { t.Rmdir(name) },
		func() { t.Rename(anyPath(), name, oneOf[uint32](0, 0, unix.RENAME_NOREPLACE, unix.RENAME_EXCHANGE)) },
		func() {
			valid := oneOf[uint32](fuse.FATTR_MODE, fuse.FATTR_UID, fuse.FATTR_GID, fuse.FATTR_SIZE,
				fuse.FATTR_ATIME|fuse.FATTR_MTIME, fuse.FATTR_MTIME|fuse.FATTR_MTIME_NOW)
			t.SetAttr(name, fuse.SetAttrInCommon{Valid: valid, Mode: anyMode(), Size: uint64(anyOffset()), Owner: fuse.Owner{Uid: anyID(), Gid: anyID()}})
		},
		func() { t.Setxattr(name, anyXattr(), oneOf(anyValue(), anyValue(), nil), rand.Uint32N(3)) },
		func() { t.Getxattr(name, anyXattr()); t.Listxattr(name) },
		func() { t.Access(name, rand.Uint32N(8)); t.Statfs(path.Dir(name)) },
	)()
}

func useFile(t *kernel.Thread) {
	name := anyPath()
	flags := oneOf(unix.O_RDWR, unix.O_RDWR, unix.O_RDONLY, unix.O_WRONLY) | oneOf(unix.O_CREAT, unix.O_CREAT, 0) |
		oneOf(0, 0, 0, unix.O_TRUNC, unix.O_APPEND, unix.O_EXCL, unix.O_DIRECT, unix.O_DSYNC)
	f, err := t.Open(name, flags, anyMode())
	if err != nil {
		return
	}
	defer f.Close(t)
	anyLock := func() fuse.FileLock {
		start := uint64(rand.IntN(10))
		return fuse.FileLock{Typ: oneOf[uint32](unix.F_RDLCK, unix.F_WRLCK, unix.F_UNLCK), Start: start, End: start + rand.Uint64N(10)}
	}
	buffer := make([]byte, oneOf(100, 8192, 200_000))
	for range rand.IntN(10) {
		oneOf(
			func() { f.WriteAt(t, anyData(), anyOffset()) },
			func() { f.Write(t, anyData()) },
			func() { // as a database does, which fragments the file
				for range rand.IntN(200) {
					f.WriteAt(t, []byte("record"), anyOffset())
				}
			},
			func() { f.ReadAt(t, buffer, anyOffset()) },
			func() {
				for at, n := int64(0), 1; n > 0 && at < 30*int64(len(buffer)); at += int64(n) {
					n, _ = f.ReadAt(t, buffer, at)
				}
			},
			func() { f.Store(t, randomBytes(50), anyOffset()); f.Store(t, randomBytes(50), 0) },
			func() { f.Load(t, buffer[:100], anyOffset()) },
			func() { f.Sync(t) },
			func() { f.Stat(t); f.Getxattr(t, "user.twinfs.generation") },
			func() { f.Truncate(t, anyOffset()) },
			func() {
				mode := oneOf[uint32](0, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, unix.FALLOC_FL_ZERO_RANGE)
				f.Fallocate(t, mode, anyOffset(), 1+anyOffset())
			},
			func() { f.SeekHoles(t, anyOffset(), oneOf[uint32](unix.SEEK_DATA, unix.SEEK_HOLE)) },
			func() { f.Flock(t, oneOf(unix.LOCK_SH, unix.LOCK_EX, unix.LOCK_UN)|oneOf(0, unix.LOCK_NB)) },
			func() { f.TestLock(t, anyLock()); f.Lock(t, anyLock(), rand.IntN(2) == 0) },
			func() { t.Rename(name, anyPath(), 0) },
			func() { t.Unlink(name) },
			func() { time.Sleep(rand.N(2 * time.Second)) },
		)()
	}
}

// wanderWith does the like through the Go client, and manages quotas and the trash.
func (r *run) wanderWith(ctx context.Context, c *client.Client) {
	for wait.Sleep(ctx, rand.N(2*r.world.WanderGap)) {
		call, cancel := context.WithTimeout(context.Background(), rand.N(oneOf(20*time.Millisecond, time.Minute, time.Minute)))
		r.inTime("a Go client", func() {
			oneOf(useLibrary, useLibrary, useEntries, useProjects, useVersions, useSnapshots)(call, c, anyPath())
		})
		cancel()
	}
}

func useLibrary(ctx context.Context, c *client.Client, name string) {
	oneOf(
		func() { c.WriteFile(ctx, name, anyData(), 0o666) },
		func() {
			c.PutStat(ctx, name, bytes.NewReader(anyData()), client.PutOptions{Mode: 0o666, ModTime: time.Unix(1, 0)})
		},
		func() { c.ReadFile(ctx, name) },
		func() { c.MkdirAll(ctx, name, 0o777) },
		func() { c.RemoveAll(ctx, name) },
		func() { c.Remove(ctx, name) },
		func() { c.Symlink(ctx, oneOf("a", "../b", "/"+wanderDir), name); c.Readlink(ctx, name) },
		func() { c.Link(ctx, anyPath(), name) },
		func() { c.RenameWith(ctx, anyPath(), name, client.RenameOptions{NoReplace: rand.IntN(2) == 0}) },
		func() { c.Chown(ctx, name, int(anyID()), int(anyID())); c.Chtimes(ctx, name, time.Now(), time.Now()) },
		func() { c.Truncate(ctx, name, anyOffset()) },
		func() {
			c.SetXattr(ctx, name, anyXattr(), anyValue())
			c.ListXattr(ctx, name)
			c.GetXattr(ctx, name, anyXattr())
		},
		func() { c.RemoveXattr(ctx, name, anyXattr()) },
		func() { c.Usage(ctx, wanderDir); c.Status(ctx) },
		func() {
			fs.WalkDir(c.FS(ctx), wanderDir, func(string, fs.DirEntry, error) error { return nil })
			fs.ReadFile(c.FS(ctx), name)
		},
		func() {
			if info, err := c.Lstat(ctx, name); err == nil {
				c.Put(ctx, name, bytes.NewReader(anyData()), client.PutOptions{IfVersion: info.Version()})
				c.RemoveVersion(ctx, name, info.Version())
			}
		},
		func() {
			if f, err := c.OpenFile(ctx, name, os.O_RDWR|os.O_CREATE|oneOf(0, os.O_APPEND, os.O_TRUNC), 0o666); err == nil {
				f.Seek(anyOffset(), rand.IntN(3))
				f.Write(anyData())
				f.NextData(anyOffset())
				f.Read(make([]byte, 1000))
				f.Truncate(anyOffset())
				f.Close()
			}
		},
	)()
}

// useEntries makes the calls with which cp and sync copy a tree.
func useEntries(ctx context.Context, c *client.Client, name string) {
	dir, err := c.OpenDir(ctx, path.Dir(name))
	if err != nil {
		return
	}
	name = path.Base(name)
	e, err := dir.Lookup(ctx, name)
	if err == nil {
		e.Xattrs(ctx)
		e.Readlink(ctx)
		e.Dir(ctx)
		e.SetXattr(ctx, anyXattr(), anyValue())
		e.RemoveXattr(ctx, anyXattr())
		e.Link(ctx, dir, oneOf("a", "b"))
		if f, err := e.Open(ctx); err == nil {
			io.CopyN(io.Discard, f, 1<<20)
			f.Close()
		}
	} else if rand.IntN(2) == 0 {
		dir.Make(ctx, name, client.NewFile{Mode: oneOf(fs.ModeDir, fs.ModeSymlink, fs.ModeNamedPipe) | 0o777, Target: "a"})
	} else if u, err := dir.Upload(ctx, name, client.NewFile{Mode: 0o666}); err == nil {
		u.Write(anyData())
		u.Skip(anyOffset())
		u.Write(anyData())
		u.Commit()
	}
}

func useProjects(ctx context.Context, c *client.Client, name string) {
	project := oneOf(wanderDir, wanderDir, path.Dir(name))
	limits := client.Limits{Files: anyLimit(), Bytes: anyLimit()}
	oneOf(
		func() {
			c.LimitProject(ctx, project, oneOf(limits, client.Limits{Files: new(int64(1000)), Bytes: new(int64(1 << 30))}))
		},
		func() { _ = c.ShortenTrash(ctx, project, oneOf(0, 10*time.Second, time.Hour)) },
		func() { _ = c.ShortenTrash(ctx, wanderDir, time.Minute); _ = c.Remove(ctx, name) },
		func() { c.DissolveProject(ctx, project) },
		func() { c.LimitUser(ctx, 1001, limits); c.LimitGroup(ctx, 1002, limits) },
		func() { c.Quotas(ctx); c.Projects(ctx, wanderDir); c.ProjectOf(ctx, name) },
		func() { c.EmptyTrash(ctx, project) },
		func() {
			c.Restore(ctx, oneOf(name, project), client.RestoreOptions{To: oneOf("", "", fmt.Sprint("/", anyPath()))})
		},
		func() {
			for range c.Trash(ctx, project) {
			}
		},
	)()
}
