package mount

import (
	"encoding/binary"
	"fmt"
	"math"
	"path"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/access/mount/caller"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/ranges"
)

// A transcript has a system call on each line, which begins with the mount that it is made on: a or b. The call is turned
// into the requests that Linux would send. The output has each reply that says more than "ok", and the mounts' notifications.
// Each case works in a new directory, with a trash and versions. Lines without a mount say who calls from then on.
type transcript struct {
	t      *testing.T
	dir    string
	cwd    map[*fakeMachine]uint64 // that directory's node
	mounts map[string]*fakeMachine
	fds    map[string]*descriptor
	last   string // the name that the last listing ended with, which "$" stands for

	m        *fakeMachine // of this line
	who      fuse.Caller
	untraced bool
}

type descriptor struct {
	node, handle, stIno uint64
	flags               uint32
	direct              bool
}

// A failure ends a line.
type failure fuse.Status

func check(status fuse.Status) {
	if !status.Ok() {
		panic(failure(status))
	}
}

func number(word string) uint64 {
	n, _ := strconv.ParseUint(word, 0, 64)
	return n
}

var flagNames = map[string]uint32{
	"WRONLY": unix.O_WRONLY, "RDWR": unix.O_RDWR, "CREAT": unix.O_CREAT, "EXCL": unix.O_EXCL, "TRUNC": unix.O_TRUNC,
	"APPEND": unix.O_APPEND, "DIRECT": unix.O_DIRECT, "SYNC": unix.O_SYNC, "PATH": unix.O_PATH,
	"EXCHANGE": unix.RENAME_EXCHANGE, "NOREPLACE": unix.RENAME_NOREPLACE, "WHITEOUT": unix.RENAME_WHITEOUT,
	"PUNCH": unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE, "COLLAPSE": unix.FALLOC_FL_COLLAPSE_RANGE,
	"READ": unix.F_RDLCK, "WRITE": unix.F_WRLCK, "UNLOCK": unix.F_UNLCK, "DATA": unix.SEEK_DATA, "HOLE": unix.SEEK_HOLE,
}

func flagsOf(word string) (flags uint32) {
	for name := range strings.SplitSeq(word, "|") {
		flags |= flagNames[name]
	}
	return flags
}

func (s *transcript) in(number int, args ...uint64) {
	call := caller.Call{Number: number}
	if copy(call.Args[:], args); s.untraced {
		call = caller.Unknown
	}
	s.m.with(func() { s.m.call = call })
}

func (s *transcript) on(node uint64) fuse.InHeader { return fuse.InHeader{NodeId: node, Caller: s.who} }

func (s *transcript) lookup(dir uint64, name string) (out fuse.EntryOut, status fuse.Status) {
	if status = s.m.fs.Lookup(nil, new(s.on(dir)), name, &out); status.Ok() {
		s.m.with(func() {
			if _, known := s.m.sizes[out.NodeId]; !known {
				s.m.sizes[out.NodeId] = out.Size
			}
		})
	}
	return out, status
}

// parent follows all but the last name of a path.
func (s *transcript) parent(name string) (dir uint64, last string) {
	names := strings.Split(strings.ReplaceAll(name, "$", s.last), "/")
	if name == "." {
		return fuse.FUSE_ROOT_ID, s.dir
	}
	if s.cwd[s.m] == 0 {
		out, status := s.lookup(fuse.FUSE_ROOT_ID, s.dir)
		check(status)
		s.cwd[s.m] = out.NodeId
	}
	dir = s.cwd[s.m]
	for _, name := range names[:len(names)-1] {
		out, status := s.lookup(dir, name)
		check(status)
		dir = out.NodeId
	}
	return dir, names[len(names)-1]
}

// find begins a system call, and follows its path.
func (s *transcript) find(number int, name string) fuse.InHeader {
	s.in(number)
	out, status := s.lookup(s.parent(name))
	check(status)
	return s.on(out.NodeId)
}

// place begins a system call, and looks up a name that may be free.
func (s *transcript) place(number int, name string) (dir fuse.InHeader, last string) {
	s.in(number)
	id, last := s.parent(name)
	s.lookup(id, last)
	return s.on(id), last
}

func describe(a fuse.Attr, status fuse.Status) string {
	check(status)
	if a.Mode&unix.S_IFMT == unix.S_IFDIR {
		return fmt.Sprintf("mode %o, owner %d", a.Mode, a.Uid)
	}
	return fmt.Sprintf("mode %o, owner %d, %d links, %d bytes", a.Mode, a.Uid, a.Nlink, a.Size)
}

func (s *transcript) setAttr(in fuse.SetAttrInCommon) fuse.Attr {
	var out fuse.AttrOut
	check(s.m.fs.SetAttr(nil, &fuse.SetAttrIn{SetAttrInCommon: in}, &out))
	s.m.setSize(in.NodeId, out.Size)
	return out.Attr
}

func (s *transcript) getXattr(in fuse.InHeader, name string) string {
	value := make([]byte, 256)
	n, status := s.m.fs.GetXAttr(nil, &in, name, value)
	check(status)
	return strconv.Quote(string(value[:n]))
}

// byPath makes the calls that name a path.
func (s *transcript) byPath(verb, name string, w []string) (said any, known bool) {
	fs, entry := s.m.fs, new(fuse.EntryOut)
	switch verb {
	case "stat":
		said = describe(s.m.getAttr(s.find(unix.SYS_STATX, name), 0))
	case "mkdir":
		dir, last := s.place(unix.SYS_MKDIRAT, name)
		check(fs.Mkdir(nil, &fuse.MkdirIn{InHeader: dir, Mode: uint32(number(w[0]))}, last, entry))
	case "mknod":
		dir, last := s.place(unix.SYS_MKNODAT, name)
		check(fs.Mknod(nil, &fuse.MknodIn{InHeader: dir, Mode: uint32(number(w[0]))}, last, entry))
	case "symlink":
		dir, last := s.place(unix.SYS_SYMLINKAT, name)
		check(fs.Symlink(nil, &dir, w[0], last, entry))
	case "readlink", "follow":
		target, status := fs.Readlink(nil, new(s.find(map[string]int{"readlink": unix.SYS_READLINKAT, "follow": unix.SYS_STATX}[verb], name)))
		check(status)
		said = string(target)
	case "link":
		file := s.find(unix.SYS_LINKAT, name)
		dir, last := s.place(unix.SYS_LINKAT, w[0])
		check(fs.Link(nil, &fuse.LinkIn{InHeader: dir, Oldnodeid: file.NodeId}, last, entry))
	case "unlink", "rmdir":
		dir, last := s.place(unix.SYS_UNLINKAT, name)
		check(map[string]func(<-chan struct{}, *fuse.InHeader, string) fuse.Status{"unlink": fs.Unlink, "rmdir": fs.Rmdir}[verb](nil, &dir, last))
	case "rename":
		dir, last := s.place(unix.SYS_RENAMEAT2, name)
		toDir, to := s.place(unix.SYS_RENAMEAT2, w[0])
		check(fs.Rename(nil, &fuse.RenameIn{InHeader: dir, Newdir: toDir.NodeId, Flags: flagsOf(w[1])}, last, to))
	case "chmod":
		s.setAttr(fuse.SetAttrInCommon{InHeader: s.find(unix.SYS_FCHMODAT, name), Valid: fuse.FATTR_MODE, Mode: uint32(number(w[0]))})
	case "chown":
		owner := fuse.Owner{Uid: uint32(number(w[0])), Gid: uint32(number(w[0]))}
		s.setAttr(fuse.SetAttrInCommon{InHeader: s.find(unix.SYS_FCHOWNAT, name), Valid: fuse.FATTR_UID | fuse.FATTR_GID, Owner: owner})
	case "utimes":
		at := number(w[0])
		a := s.setAttr(fuse.SetAttrInCommon{InHeader: s.find(unix.SYS_UTIMENSAT, name), Valid: fuse.FATTR_ATIME | fuse.FATTR_MTIME, Atime: at, Mtime: at})
		said = fmt.Sprint("modified at ", a.Mtime)
	case "truncate":
		s.setAttr(fuse.SetAttrInCommon{InHeader: s.find(unix.SYS_TRUNCATE, name), Valid: fuse.FATTR_SIZE, Size: number(w[0])})
	case "access":
		check(fs.Access(nil, &fuse.AccessIn{InHeader: s.find(unix.SYS_FACCESSAT, name), Mask: uint32(number(w[0]))}))
	case "watch":
		s.find(unix.SYS_INOTIFY_ADD_WATCH, name)
	case "statfs":
		var out fuse.StatfsOut
		check(fs.StatFs(nil, new(s.find(unix.SYS_STATFS, name)), &out))
		said = fmt.Sprint("room for ", out.Files, " files")
	case "getxattr":
		said = s.getXattr(s.find(unix.SYS_GETXATTR, name), w[0])
	case "setxattr":
		check(fs.SetXAttr(nil, &fuse.SetXAttrIn{InHeader: s.find(unix.SYS_SETXATTR, name)}, w[0], []byte(w[1])))
	case "removexattr":
		check(fs.RemoveXAttr(nil, new(s.find(unix.SYS_REMOVEXATTR, name)), w[0]))
	case "listxattr":
		list := make([]byte, 256)
		n, status := fs.ListXAttr(nil, new(s.find(unix.SYS_LISTXATTR, name)), list)
		check(status)
		said = strconv.Quote(string(list[:n]))
	case "ls":
		said = s.list(s.find(unix.SYS_OPENAT, name))
	case "opendir": // for good
		check(fs.OpenDir(nil, &fuse.OpenIn{InHeader: s.find(unix.SYS_OPENAT, name)}, new(fuse.OpenOut)))
	case "forget":
		fs.Forget(s.find(unix.SYS_STATX, name).NodeId, math.MaxUint64)
	case "open":
		said = s.open(w[1], name, flagsOf(w[0]))
	case "save":
		s.open("saving", name, unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC)
		s.byDescriptor("write", s.fds["saving"], []string{"0", w[0]})
		s.byDescriptor("close", s.fds["saving"], nil)
	case "cat":
		s.open("reading", name, unix.O_RDONLY)
		said = s.byDescriptor("read", s.fds["reading"], nil)
		s.byDescriptor("close", s.fds["reading"], nil)
	default:
		return nil, false
	}
	return said, true
}

func (s *transcript) list(in fuse.InHeader) (names []string) {
	var opened fuse.OpenOut
	check(s.m.fs.OpenDir(nil, &fuse.OpenIn{InHeader: in}, &opened))
	defer s.m.fs.ReleaseDir(&fuse.ReleaseIn{InHeader: in, Fh: opened.Fh})
	const header = 24 // of a fuse_dirent
	out := fuse.NewDirEntryList(make([]byte, 4096), 0)
	check(s.m.fs.ReadDir(nil, &fuse.ReadIn{InHeader: in, Fh: opened.Fh}, out))
	for rest := out.Bytes(); len(rest) > 0; rest = rest[(header+len(s.last)+7)&^7:] {
		s.last = string(rest[header:][:binary.NativeEndian.Uint32(rest[16:])])
		names = append(names, s.last)
	}
	check(s.m.fs.FsyncDir(nil, &fuse.FsyncIn{InHeader: in, Fh: opened.Fh}))
	return names
}

func (s *transcript) open(fd, name string, flags uint32) (said any) {
	s.in(unix.SYS_OPENAT, 0, 0, uint64(flags))
	dir, last := s.parent(name)
	entry, status := s.lookup(dir, last)
	if status == fuse.ENOENT && flags&unix.O_CREAT != 0 {
		status = s.m.fs.Mknod(nil, &fuse.MknodIn{InHeader: s.on(dir), Mode: unix.S_IFREG | 0o644}, last, &entry)
	}
	if check(status); entry.Mode&unix.S_IFMT != unix.S_IFREG || flags&unix.O_PATH != 0 {
		s.fds[fd] = &descriptor{node: entry.NodeId}
		return nil // the kernel sends no more
	}
	var out fuse.OpenOut
	flags &^= unix.O_CREAT | unix.O_EXCL
	check(s.m.fs.Open(nil, &fuse.OpenIn{InHeader: s.on(entry.NodeId), Flags: flags}, &out))
	if flags&unix.O_TRUNC != 0 {
		s.m.setSize(entry.NodeId, 0)
	}
	s.fds[fd] = &descriptor{entry.NodeId, out.Fh, entry.Ino, flags, out.OpenFlags&fuse.FOPEN_DIRECT_IO != 0 || flags&unix.O_DIRECT != 0}
	if s.fds[fd].direct {
		return "past the page cache"
	}
	return nil
}

func (s *transcript) write(d *descriptor, flags uint32, offset uint64, text string) {
	if d.direct && flags&fuse.WRITE_CACHE == 0 {
		flags |= fuse.WRITE_LOCKOWNER
	}
	if s.who.Uid != 0 {
		flags |= fuse.WRITE_KILL_SUIDGID
	}
	_, status := s.m.fs.Write(nil, &fuse.WriteIn{InHeader: s.on(d.node), Fh: d.handle, Offset: offset, Flags: d.flags, WriteFlags: flags}, []byte(text))
	check(status)
	s.m.setSize(d.node, max(s.m.size(d.node), offset+uint64(len(text))))
}

// read returns the first page, as far as the kernel's size if it comes through the page cache.
func (s *transcript) read(d *descriptor) string {
	in := &fuse.ReadIn{InHeader: s.on(d.node), Fh: d.handle, Size: 4096, Flags: d.flags}
	if d.direct {
		in.ReadFlags = fuse.READ_LOCKOWNER
	}
	page := make([]byte, in.Size)
	result, status := s.m.fs.Read(nil, in, page)
	if check(status); d.direct {
		return strconv.Quote(string(page[:result.Size()]))
	}
	clear(page[result.Size():])
	return strconv.Quote(string(page[:s.m.size(d.node)]))
}

// byDescriptor makes the calls that name a descriptor.
func (s *transcript) byDescriptor(verb string, d *descriptor, w []string) (said any) {
	fs, in := s.m.fs, s.on(d.node)
	s.in(map[string]int{"fgetxattr": unix.SYS_FGETXATTR, "undo": unix.SYS_IO_SUBMIT}[verb])
	switch verb {
	case "fstat":
		return describe(s.m.getAttr(in, 0))
	case "fgetxattr":
		return s.getXattr(in, w[0])
	case "read", "load": // a load is through a mapping, and does not ask for the size
		if verb == "load" {
			d = &descriptor{node: d.node, handle: d.handle, flags: d.flags}
		} else if !d.direct {
			_, status := s.m.getAttr(in, fuse.FUSE_GETATTR_FH)
			check(status)
		}
		return s.read(d)
	case "read-into": // the mapping of another descriptor, at an offset
		s.m.with(func() {
			s.m.mappings = []caller.Mapping{{Memory: ranges.Of(4096, 4096), Ino: s.fds[w[0]].stIno}}
			s.m.fdinfo = fmt.Sprintf("pos:\t0\nino:\t%d\n", d.stIno)
		})
		s.in(unix.SYS_READ, 3, 4096+number(w[1]), 100)
		return s.read(d)
	case "write":
		s.in(unix.SYS_PWRITE64, 3, 0, uint64(len(w[1])))
		s.write(d, 0, number(w[0]), w[1])
	case "append": // one call, which the kernel cuts into two requests
		s.m.with(func() { s.m.memory = []byte(w[0] + w[1]) })
		s.in(unix.SYS_WRITE, 3, 0, uint64(len(w[0]+w[1])))
		d.flags |= unix.O_APPEND
		s.write(d, 0, s.m.size(d.node), w[0])
		s.write(d, 0, s.m.size(d.node), w[1])
	case "write-back":
		s.write(d, fuse.WRITE_CACHE, 0, w[0])
	case "ftruncate", "undo":
		if size, _ := fs.GetXAttr(nil, &in, capabilityXattr, nil); size > 0 && verb == "ftruncate" {
			fs.RemoveXAttr(nil, &in, capabilityXattr)
		}
		s.setAttr(fuse.SetAttrInCommon{InHeader: in, Valid: fuse.FATTR_SIZE | fuse.FATTR_FH, Fh: d.handle, Size: number(w[0])})
	case "fallocate":
		check(fs.Fallocate(nil, &fuse.FallocateIn{InHeader: in, Fh: d.handle, Offset: number(w[0]), Length: number(w[1]), Mode: flagsOf(w[2])}))
		if w[2] == "" {
			s.m.setSize(d.node, max(s.m.size(d.node), number(w[0])+number(w[1])))
		}
	case "seek":
		var out fuse.LseekOut
		check(fs.Lseek(nil, &fuse.LseekIn{InHeader: in, Fh: d.handle, Offset: number(w[0]), Whence: flagsOf(w[1])}, &out))
		return out.Offset
	case "flock", "lock", "lock-interrupted", "getlk":
		return s.lock(verb, &fuse.LkIn{InHeader: in, Fh: d.handle, Owner: d.handle, Lk: fuse.FileLock{Typ: flagsOf(w[0]), End: math.MaxInt64}})
	case "fsync":
		check(fs.Fsync(nil, &fuse.FsyncIn{InHeader: in, Fh: d.handle}))
	case "close":
		status := fs.Flush(nil, &fuse.FlushIn{InHeader: in, Fh: d.handle, LockOwner: d.handle})
		fs.(*handlers).Releasing(d.handle)
		fs.Release(nil, &fuse.ReleaseIn{InHeader: from(0, d.node), Fh: d.handle})
		check(status)
	default:
		s.t.Fatalf("no call is named %q", verb)
	}
	return nil
}

func (s *transcript) lock(verb string, in *fuse.LkIn) (said any) {
	switch verb {
	case "getlk":
		var out fuse.LkOut
		check(s.m.fs.GetLk(nil, in, &out))
		return map[uint32]string{unix.F_UNLCK: "free", unix.F_RDLCK: "shared", unix.F_WRLCK: "exclusive"}[out.Lk.Typ]
	case "lock-interrupted":
		interrupted := make(chan struct{})
		close(interrupted)
		check(s.m.fs.SetLkw(interrupted, in))
		return nil
	case "flock":
		in.LkFlags = fuse.LK_FLOCK
	}
	check(s.m.fs.SetLk(nil, in))
	return nil
}

func (s *transcript) run(words []string) (said any) {
	defer func() {
		if cause := recover(); cause != nil {
			status, ok := cause.(failure)
			if !ok {
				panic(cause)
			}
			said = unix.ErrnoName(unix.Errno(status))
		}
	}()
	switch words[0] {
	case "user":
		s.who.Uid, s.who.Gid = uint32(number(words[1])), uint32(number(words[1]))
	case "thread":
		s.who.Pid = uint32(number(words[1]))
	case "old-kernel": // until the case ends
		s.useDirectIO(false)
	case "traced", "untraced":
		s.untraced = words[0] == "untraced"
	default:
		s.m = s.mounts[words[0]]
		s.m.with(func() { s.m.hidden = s.untraced })
		if said, known := s.byPath(words[1], words[2], words[3:]); known {
			return said
		}
		return s.byDescriptor(words[1], s.fds[words[2]], words[3:])
	}
	return nil
}

func (s *transcript) useDirectIO(direct bool) {
	for _, m := range s.mounts {
		m.fs.(*handlers).fs.cache.UseDirectIO(direct)
	}
}

var moment = regexp.MustCompile(`@\d[\w.-]+`)

func TestTranscripts(t *testing.T) {
	g := startServers(t)
	mounts := map[string]*fakeMachine{"a": startMount(t, g), "b": startMount(t, g)}
	admin, err := client.Dial(t.Context(), g.Path(), client.Options{Credential: g.Credential(config.Admin)})
	must(t, err)
	defer admin.Close()
	datadriven.Walk(t, "testdata", func(t *testing.T, file string) {
		datadriven.RunTest(t, file, func(t *testing.T, d *datadriven.TestData) string {
			s := &transcript{t: t, dir: path.Base(d.Pos), cwd: map[*fakeMachine]uint64{}, mounts: mounts, fds: map[string]*descriptor{}, who: fuse.Caller{Pid: 2}}
			defer s.useDirectIO(true)
			must(t, admin.Mkdir(t.Context(), s.dir, 0o777))
			must(t, admin.LimitProject(t.Context(), s.dir, client.Limits{Files: new(int64(1000))}))
			must(t, admin.SetTrash(t.Context(), s.dir, time.Hour))
			must(t, admin.KeepVersions(t.Context(), s.dir, time.Hour))
			var out strings.Builder
			for line := range strings.Lines(d.Input) {
				line = strings.TrimSpace(line)
				said := s.run(append(strings.Fields(line), "", "", ""))
				for _, name := range []string{"a", "b"} {
					m := mounts[name]
					m.with(func() {
						for _, note := range m.notes {
							fmt.Fprintf(&out, "%s: -> %s: %s\n", line, name, note)
						}
						m.notes = nil
					})
				}
				if said != nil {
					fmt.Fprintf(&out, "%s: %v\n", line, said)
				}
			}
			return moment.ReplaceAllString(out.String(), "@TIME")
		})
	})
}
