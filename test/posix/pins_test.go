package posix

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/testing/knownbug"
	"github.com/twinfs/twinfs/test/gridtest"
)

const pinnedPages = 24

// A pinned file has pinnedPages that a transfer is about to fill, and one more that has been stored to.
type pinned struct {
	*testing.T
	*os.File
	memory []byte
	path   twins
}

func (p pinned) elsewhere(change func(*os.File) error) error {
	other := open(p.T, p.path.there, os.O_RDWR)
	return errors.Join(change(other), other.Close(), p.stat())
}

func (p pinned) stat() error { return unix.Fstat(int(p.Fd()), new(unix.Stat_t)) }

// wantStoreSaved follows a call that must save what has been stored.
func (p pinned) wantStoreSaved(err error) error {
	got, readErr := os.ReadFile(p.path.there)
	return errors.Join(err, readErr, expect(bytes.Contains(got, []byte("stored")), true))
}

func moveAndBack(path string) error {
	return errors.Join(os.Rename(path, path+".2"), os.Rename(path+".2", path))
}

func writePage(f *os.File, page int) error {
	_, err := f.WriteAt([]byte{'w'}, int64(page*os.Getpagesize()))
	return err
}

func punchPage(f *os.File, page int) error {
	size := int64(os.Getpagesize())
	return unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, int64(page)*size, size)
}

// What a case may lose, if that is not one page.
const (
	noPage   = -1
	allPages = -2
)

var whilePinned = map[string]struct {
	lost, lostOnOldKernel int
	do                    func(pinned) error
}{
	"nothing":      {noPage, noPage, func(pinned) error { return nil }},
	"another open": {noPage, noPage, func(p pinned) error { return open(p.T, p.path.here, os.O_RDWR).Close() }},
	"a stat":       {noPage, noPage, pinned.stat},
	"an msync":     {noPage, noPage, func(p pinned) error { return p.wantStoreSaved(unix.Msync(p.memory, unix.MS_SYNC)) }},
	"a chmod":      {noPage, noPage, func(p pinned) error { return p.wantStoreSaved(p.Chmod(0o600)) }},
	"a rename":     {noPage, noPage, func(p pinned) error { return p.wantStoreSaved(moveAndBack(p.path.here)) }},
	"a link":       {noPage, noPage, func(p pinned) error { return p.wantStoreSaved(os.Link(p.path.here, p.path.here+".2")) }},
	"a rename above it": {noPage, noPage, func(p pinned) error {
		return p.wantStoreSaved(moveAndBack(filepath.Dir(p.path.here)))
	}},
	"an unlock": {noPage, noPage, func(p pinned) error {
		return p.wantStoreSaved(errors.Join(flock(p.File, unix.LOCK_EX), flock(p.File, unix.LOCK_UN)))
	}},
	"a seek": {noPage, noPage, func(p pinned) error {
		_, err := p.Seek(0, unix.SEEK_HOLE)
		return p.wantStoreSaved(err)
	}},
	"a touch elsewhere": {noPage, noPage, func(p pinned) error {
		return p.wantStoreSaved(errors.Join(os.Chtimes(p.path.there, time.Now(), time.Now()), p.stat()))
	}},
	"growth elsewhere": {noPage, noPage, func(p pinned) error {
		return p.elsewhere(func(f *os.File) error { return writePage(f, 2*pinnedPages) })
	}},
	"growth elsewhere, and a chmod": {noPage, noPage, func(p pinned) error {
		return errors.Join(os.Truncate(p.path.there, int64(2*len(p.memory))), p.Chmod(0o600))
	}},

	// The page's own bytes change.
	"a write here": {3, noPage, func(p pinned) error { return writePage(p.File, 3) }},
	"a hole here":  {3, 3, func(p pinned) error { return punchPage(p.File, 3) }},
	"a write elsewhere": {3, 3, func(p pinned) error {
		return errors.Join(p.elsewhere(func(f *os.File) error { return writePage(f, 3) }), expect(p.memory[3*os.Getpagesize()], 'w'))
	}},
	"a hole elsewhere": {3, 3, func(p pinned) error { return p.elsewhere(func(f *os.File) error { return punchPage(f, 3) }) }},
	"a store elsewhere": {3, 3, func(p pinned) error {
		return errors.Join(p.elsewhere(func(f *os.File) error {
			mapFile(p.T, f, len(p.memory), unix.PROT_READ|unix.PROT_WRITE)[3*os.Getpagesize()] = 's'
			return nil
		}), expect(p.memory[3*os.Getpagesize()], 's'))
	}},

	// The kernel drops the pages without asking.
	"another mapping": {allPages, noPage, func(p pinned) error {
		mapFile(p.T, p.File, len(p.memory), unix.PROT_READ)
		return nil
	}},
	"a change of size": {allPages, allPages, func(p pinned) error { return p.Truncate(int64(2 * len(p.memory))) }},
}

// A pin is out of the mount's sight. Here it is another mount's read. Its bytes are saved, but for the
// pages that have to be dropped while it is under way. See journal/bugs/X30-pins-that-the-mount-cannot-see.md.
func TestX30PinnedPagesThatNobodyChangesAreKept(t *testing.T) {
	gridtest.Long(t)
	fillPinnedPages(t, true)
}

func TestX30NoPinnedPageIsLost(t *testing.T) {
	knownbug.Open(t, "X30")
	gridtest.Long(t)
	fillPinnedPages(t, false)
}

// excuseLoss clears the pages of want that may have been lost, and were.
func excuseLoss(want, got []byte, lost int) {
	size := os.Getpagesize()
	for page := range pinnedPages {
		if last := (page+1)*size - 1; (lost == page || lost == allPages) && got[last] == 0 {
			clear(want[page*size:][:size])
		}
	}
}

func fillPinnedPages(t *testing.T, mayLose bool) {
	t.Parallel()
	g := gridtest.Start(t, "--rtt=1ms", "--stores=2")
	page := os.Getpagesize()
	data := bytes.Repeat([]byte("a source"), pinnedPages*page/8)
	slow := mountAgain(t, g) // is held up meanwhile
	must(t, os.WriteFile(slow.dir+"/in", data, 0o644))
	for kind, here := range map[string]string{"a new kernel": g.Mount(gridtest.South), "an old one": g.AddMount(gridtest.South, "--old-kernel")} {
		for meanwhile, test := range whilePinned {
			t.Run(kind+", "+meanwhile, func(t *testing.T) {
				path := twins{here, g.Mount(gridtest.North)}.fresh(t).join("out")
				in, out := open(t, slow.dir+"/in", pinning), open(t, path.here, os.O_RDWR|os.O_CREATE)
				must(t, out.Truncate(int64(len(data)+page)))
				memory := mapFile(t, out, len(data)+page, unix.PROT_READ|unix.PROT_WRITE)
				buffer := memory[:len(data)]

				must(t, slow.process.Process.Signal(unix.SIGSTOP))
				var reader errgroup.Group
				reader.Go(func() error { return readWhole(in, buffer) })
				gridtest.Eventually(t, "the buffer to be pinned", func() error { return wantResident(buffer) })
				time.Sleep(100 * time.Millisecond)
				copy(memory[len(data):], "stored")
				must(t, errors.Join(test.do(pinned{t, out, memory, path}), slow.process.Process.Signal(unix.SIGCONT)))
				must(t, errors.Join(reader.Wait(), unix.Msync(memory, unix.MS_SYNC), out.Close()))

				want, lost := slices.Clone(data), test.lost
				if kind == "an old one" {
					lost = test.lostOnOldKernel
				}
				if mayLose || strings.HasPrefix(meanwhile, "a hole") { // which may count as the later of the two
					excuseLoss(want, memory, lost)
				}
				if lost >= 0 {
					want[lost*page] = memory[lost*page] // which the case may have written
				}
				wantFilled := func(want []byte) {
					got, err := os.ReadFile(path.there)
					if !bytes.HasPrefix(got, memory) || !bytes.Equal(buffer, want) {
						t.Fatalf("the mapping has %d zeros, for %d; the file agrees with it: %v (%v)",
							bytes.Count(buffer, []byte{0}), bytes.Count(want, []byte{0}), bytes.HasPrefix(got, memory), err)
					}
				}
				wantFilled(want)
				must(t, errors.Join(readWhole(in, buffer), unix.Msync(memory, unix.MS_SYNC))) // a second read is saved
				wantFilled(data)
			})
		}
	}
}
