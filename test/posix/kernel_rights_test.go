package posix

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

func TestX1981ANewModeReachesTheKernelBesideACachedWriter(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	if os.Geteuid() != 0 {
		gridtest.Skip(t, "acting as several users needs root")
	}
	g := gridtest.Start(t, "--rtt=1ms", "--stores=2")
	root := twins{mountAgain(t, g, "--old-kernel", "--default-permissions").dir, g.Mount(gridtest.North)}
	for _, cut := range []bool{false, true} {
		dir := root.fresh(t)
		file, in := dir.join("file"), open(t, dir.here, os.O_RDONLY)
		must(t, os.Chmod(dir.there, 0o755))
		must(t, os.WriteFile(file.there, nil, 0o600))
		writer := open(t, file.here, os.O_RDWR)
		as(t, 0, nil, "a write on another thread", func() error {
			_, err := writer.Write(make([]byte, 5000))
			return err
		})
		must(t, writer.Sync())
		if cut {
			must(t, os.Truncate(file.there, 100))
		}
		must(t, os.Chmod(file.there, 0o644))
		as(t, 4321, nil, "a read", func() error {
			_, err := os.ReadFile(within(in, "file"))
			return err
		})
	}
}

// Each case changes a file on another machine, and then makes a call that the kernel judges by its own copy of the owner and mode.
// No stat comes in between.
func TestX2120TheKernelJudgesByTheFilesPresentOwnerAndMode(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	if os.Geteuid() != 0 {
		gridtest.Skip(t, "acting as several users needs root")
	}
	const user = 4321
	giveAway := func(path string) error { return os.Chown(path, user, user) }
	cases := []struct {
		name   string
		mode   uint32
		change func(path string) error
		call   func(path string) error
		after  uint32
	}{
		{"a hard link", 0o4666, func(path string) error { return unix.Chmod(path, 0o666) },
			func(path string) error { return unix.Link(path, path+"-link") }, 0o666},
		{"O_NOATIME", 0o644, giveAway, openAsOwner, 0o644},
		{"a chmod to set-group-ID", 0o644, giveAway, func(path string) error { return unix.Chmod(path, 0o2755) }, 0o2755},
		{"a write, which clears set-user-ID", 0o666, func(path string) error { return unix.Chmod(path, 0o4666) }, func(path string) error {
			f, err := os.OpenFile(path, os.O_RDWR, 0)
			if err != nil {
				return err
			}
			_, err = f.WriteString("x")
			return errors.Join(err, f.Close())
		}, 0o666},
	}
	g := gridtest.Start(t, "--rtt=1ms", "--stores=2")
	for _, flags := range [][]string{{}, {"--old-kernel"}, {"--old-kernel", "--default-permissions"}} {
		root := twins{mountAgain(t, g, flags...).dir, g.Mount(gridtest.North)}
		besideBusyWriter(t, root.fresh(t), flags)
		for _, size := range []int64{5000, 100, 9000} {
			for _, c := range cases {
				what := fmt.Sprintf("%s, with %v and a new size of %d", c.name, flags, size)
				dir := root.fresh(t)
				file, in := dir.join("file"), open(t, dir.here, os.O_RDONLY)
				must(t, os.Chmod(dir.there, 0o777))
				must(t, os.WriteFile(file.there, nil, 0o600))
				must(t, unix.Chmod(file.there, c.mode))
				writer := open(t, file.here, os.O_RDWR)
				as(t, 0, nil, "a write on another thread", func() error {
					_, err := writer.Write(make([]byte, 5000))
					return err
				})
				must(t, writer.Sync())
				must(t, os.Truncate(file.there, size))
				must(t, c.change(file.there))
				as(t, user, nil, what, func() error { return c.call(within(in, "file")) })
				var stat unix.Stat_t
				must(t, unix.Stat(file.there, &stat))
				if mode := stat.Mode & 0o7777; mode != c.after {
					t.Errorf("%s: the mode is %o, and not %o", what, mode, c.after)
				}
			}
		}
	}
}

// openAsOwner is refused by the kernel to anyone whom it does not take for the owner.
func openAsOwner(path string) error {
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_NOATIME|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	return unix.Close(fd)
}

// besideBusyWriter gives a file one owner after another, while each write voids the replies that it crosses.
func besideBusyWriter(t *testing.T, dir twins, flags []string) {
	file, in := dir.join("file"), open(t, dir.here, os.O_RDONLY)
	must(t, os.Chmod(dir.there, 0o755))
	must(t, os.WriteFile(file.there, nil, 0o644))
	writer := open(t, file.here, os.O_RDWR)
	var stop atomic.Bool
	var writing sync.WaitGroup
	defer writing.Wait()
	defer stop.Store(true)
	writing.Go(func() {
		for !stop.Load() {
			if _, err := writer.WriteString("line\n"); err != nil {
				t.Error(err)
				return
			}
		}
	})
	for user := 5000; user < 5010 && !t.Failed(); user++ {
		must(t, os.Chown(file.there, user, user))
		as(t, uint32(user), nil, fmt.Sprint("O_NOATIME beside a busy writer, with ", flags), func() error { return openAsOwner(within(in, "file")) })
	}
}

// The file has been mapped and closed, so no program has a descriptor by which the mount could reach its inode.
func TestX2230ANewModeFailsNoCallThatHasTheRootLocked(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--rtt=1ms", "--stores=2")
	root := twins{mountAgain(t, g).dir, g.Mount(gridtest.North)}
	mappedHereAndChangedThere := func(dir twins) twins {
		file := dir.join("file")
		must(t, os.WriteFile(file.there, make([]byte, 5000), 0o644))
		f := open(t, file.here, os.O_RDONLY)
		pages, err := unix.Mmap(int(f.Fd()), 0, 5000, unix.PROT_READ, unix.MAP_PRIVATE|unix.MAP_POPULATE)
		must(t, err)
		must(t, errors.Join(unix.Munmap(pages), f.Close()))
		must(t, os.Truncate(file.there, 100))
		must(t, os.Chmod(file.there, 0o755))
		return file
	}
	must(t, unix.Rename(mappedHereAndChangedThere(root.fresh(t)).here, root.join("moved").here))

	for i, dir := range []twins{root, root.fresh(t)} {
		renamed := root.join(fmt.Sprint("renamed", i))
		must(t, os.Rename(mappedHereAndChangedThere(dir).there, renamed.there))
		must(t, os.WriteFile(renamed.here, nil, 0o644))
	}
}

// A daemon has the file open, and the program that opened it has exited. The kernel has dropped its old name.
func TestX3559NorDoesANewModeOfADaemonsRenamedFile(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	gridtest.Need(t, "python3")
	g := gridtest.Start(t, "--rtt=1ms", "--stores=2")
	root := twins{mountAgain(t, g).dir, g.Mount(gridtest.North)}
	file, renamed := root.join("file"), root.join("renamed")
	must(t, os.WriteFile(file.there, make([]byte, 5000), 0o644))
	finish := startJob(t, `exec python3 -c "$1" "$2"`, `import mmap, os, sys
pages = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 5000, mmap.MAP_PRIVATE | mmap.MAP_POPULATE, mmap.PROT_READ)
if os.fork(): os._exit(0)
print(flush=True); input()`, file.here)
	defer finish()
	must(t, errors.Join(os.Rename(file.there, renamed.there), os.Truncate(renamed.there, 100), os.Chmod(renamed.there, 0o755)))
	wantError(t, unix.Stat(file.here, new(unix.Stat_t)), unix.ENOENT)
	began := time.Now()
	must(t, os.WriteFile(renamed.here, nil, 0o644))
	if took := time.Since(began); took > 8*time.Second {
		t.Errorf("it took %v", took)
	}
}

// The child's stat, which would bring the kernel the new mode, waits for a truncation, and that for the stores.
func TestX3740ANewModeFailsNoCallThatWaitsOutAnOutage(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--rtt=1ms", "--stores=2")
	file := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}.fresh(t).join("file")
	must(t, os.WriteFile(file.there, make([]byte, 1<<20), 0o644))
	writer := open(t, file.here, os.O_WRONLY)
	must(t, os.Chmod(file.there, 0o755))
	var stores []string
	for _, site := range []string{gridtest.North, gridtest.South} {
		stores = append(stores, site+"-store1", site+"-store2")
	}
	_, err := writer.Write(make([]byte, 200<<10))
	must(t, err)
	g.Kill(stores...)
	results := make(chan error, 2)
	go func() { results <- writer.Truncate(150 << 10) }()
	time.Sleep(time.Second)
	go func() { results <- unix.Access(file.here, unix.X_OK) }()
	time.Sleep(15 * time.Second) // longer than the mount's patience with the kernel
	g.Start(stores...)
	must(t, errors.Join(<-results, <-results))
}
