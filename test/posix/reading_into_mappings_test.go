package posix

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

// pinning opens a file for reads that bypass the page cache on any kernel.
const pinning = os.O_RDONLY | unix.O_DIRECT

// A read that bypasses the page cache pins the pages of its buffer. If those belong to a mapped
// file, and are dropped meanwhile, the bytes go to pages that no file has.
func TestF11WhatIsReadIntoAMappingIsSaved(t *testing.T) {
	t.Parallel()
	gridtest.Long(t)
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2")
	mounts := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}

	t.Run("workers on a local disk", func(t *testing.T) {
		dir := t.TempDir()
		gatherInputs(t, os.O_RDONLY, readWhole, twins{dir, dir}, dir)
	})
	t.Run("workers that read into a buffer, and copy that", func(t *testing.T) {
		dir := mounts.fresh(t)
		gatherInputs(t, os.O_RDONLY, func(f *os.File, into []byte) error {
			buffer := make([]byte, len(into))
			err := readWhole(f, buffer)
			copy(into, buffer)
			return err
		}, dir, dir.here)
	})
	t.Run("workers on one mount", func(t *testing.T) {
		dir := mounts.fresh(t)
		gatherInputs(t, os.O_RDONLY, readWhole, dir, dir.here)
	})
	t.Run("workers on two mounts", func(t *testing.T) {
		dir := mounts.fresh(t)
		gatherInputs(t, os.O_RDONLY, readWhole, dir, dir.both()...)
	})
	t.Run("workers on two mounts, past the page cache", func(t *testing.T) {
		dir := mounts.fresh(t)
		gatherInputs(t, pinning, readWhole, dir, dir.both()...)
	})

	for _, test := range []struct {
		name      string
		meanwhile func(out twins)
	}{
		{"a slow read alone", func(twins) {}},
		{"a slow read, while another program opens the file", func(out twins) { must(t, open(t, out.here, os.O_RDONLY).Close()) }},
	} {
		t.Run(test.name, func(t *testing.T) {
			data := bytes.Repeat([]byte("input "), 16<<10)
			dir := mounts.fresh(t)
			must(t, os.WriteFile(dir.join("in").there, data, 0o644))
			in, out := open(t, dir.join("in").here, os.O_RDONLY), open(t, dir.join("out").here, os.O_RDWR|os.O_CREATE)
			must(t, out.Truncate(int64(len(data))))
			memory := mapFile(t, out, len(data), unix.PROT_READ|unix.PROT_WRITE)
			clear(memory)

			stores := []string{"northgate-store1", "northgate-store2", "southmere-store1", "southmere-store2"}
			g.Pause(stores...)
			var reader errgroup.Group
			reader.Go(func() error { return readWhole(in, memory) })
			awaitThreadsIn(t, os.Getpid(), unix.SYS_PREAD64, 1)
			time.Sleep(100 * time.Millisecond)
			test.meanwhile(dir.join("out"))
			g.Resume(stores...)
			must(t, errors.Join(reader.Wait(), unix.Msync(memory, unix.MS_SYNC), out.Close()))
			wantContents(t, dir.join("out").there, string(data))
		})
	}
}

// The mount works out where each byte is bound, whatever the call and wherever its parts lie.
func TestF11EachKindOfReadIntoAMappingIsSaved(t *testing.T) {
	t.Parallel()
	gridtest.Long(t)
	g := gridtest.Start(t, "--rtt=1ms", "--stores=2")
	const from, at, length = 1001, 5003, 3<<20 + 17 // several requests
	data := make([]byte, from+length)
	for i := range data {
		data[i] = byte(1 + i%251)
	}
	for name, read := range map[string]func(fd int, into []byte) (int, error){
		"read":  unix.Read,
		"readv": func(fd int, into []byte) (int, error) { return unix.Readv(fd, [][]byte{into[:7], into[7:]}) },
		"preadv": func(fd int, into []byte) (int, error) {
			return unix.Preadv(fd, [][]byte{into[:9000], into[9000:]}, from)
		},
	} {
		t.Run(name, func(t *testing.T) {
			dir := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}.fresh(t)
			must(t, os.WriteFile(dir.join("in").there, data, 0o644))
			in, out := open(t, dir.join("in").here, os.O_RDONLY), open(t, dir.join("out").here, os.O_RDWR|os.O_CREATE)
			must(t, out.Truncate(at+length+1))
			memory := mapFile(t, out, at+length+1, unix.PROT_READ|unix.PROT_WRITE)
			memory[at-1], memory[at], memory[at+length] = '<', '!', '>'
			_, err := in.Seek(from, io.SeekStart)
			must(t, err)
			if n, err := read(int(in.Fd()), memory[at:at+length]); n != length {
				t.Fatalf("read %d bytes: %v", n, err)
			}
			want := slices.Concat(make([]byte, at-1), []byte("<"), data[from:], []byte(">"))
			if !bytes.Equal(memory, want) {
				t.Error("the mapping does not have what was read")
			}
			must(t, errors.Join(unix.Msync(memory, unix.MS_SYNC), out.Close()))
			wantContents(t, dir.join("out").there, string(want))
		})
	}
}

// No store makes a file longer, so a truncation that comes during the read stands.
func TestX200AReadIntoAMappingDoesNotUndoATruncation(t *testing.T) {
	t.Parallel()
	gridtest.Long(t)
	g := gridtest.Start(t, "--rtt=1ms", "--stores=2")
	data := bytes.Repeat([]byte("input "), 16<<10)
	dir := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}.fresh(t)
	must(t, os.WriteFile(dir.join("in").there, data, 0o644))
	in, out := open(t, dir.join("in").here, os.O_RDONLY), open(t, dir.join("out").here, os.O_RDWR|os.O_CREATE)
	must(t, errors.Join(out.Truncate(int64(len(data))), out.Sync()))
	memory := mapFile(t, out, len(data), unix.PROT_READ|unix.PROT_WRITE)

	stores := []string{"northgate-store1", "northgate-store2", "southmere-store1", "southmere-store2"}
	g.Pause(stores...)
	var reader errgroup.Group
	reader.Go(func() error { return readWhole(in, memory) })
	gridtest.Eventually(t, "the buffer to be pinned", func() error { return wantResident(memory) })
	const kept = 1000
	err := os.Truncate(dir.join("out").there, kept)
	g.Resume(stores...)
	must(t, errors.Join(err, reader.Wait(), out.Close()))
	wantContents(t, dir.join("out").there, string(data[:kept]))
}

func wantResident(memory []byte) error {
	resident := make([]byte, (len(memory)+os.Getpagesize()-1)/os.Getpagesize())
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&memory[0])), uintptr(len(memory)), uintptr(unsafe.Pointer(&resident[0])))
	if errno != 0 || bytes.Contains(resident, []byte{0}) {
		return fmt.Errorf("these pages are resident: %v (%v)", resident, errno)
	}
	return nil
}

// gatherInputs has four workers fill one mapped array, each row from a small file of its own.
func gatherInputs(t *testing.T, flags int, read func(*os.File, []byte) error, dir twins, mounts ...string) {
	const rows, rowSize = 64, 64 << 10
	row := func(i int) []byte { return bytes.Repeat([]byte{byte(i + 1)}, rowSize) }
	for i := range rows {
		must(t, os.WriteFile(dir.join(fmt.Sprint(i)).there, row(i), 0o644))
	}
	must(t, errors.Join(os.WriteFile(dir.join("out").here, nil, 0o644), os.Truncate(dir.join("out").here, rows*rowSize)))
	var workers errgroup.Group
	workers.SetLimit(4)
	for i := range rows {
		workers.Go(func() error {
			here := mounts[i%len(mounts)]
			in, inErr := os.OpenFile(fmt.Sprint(here, "/", i), flags, 0)
			out, outErr := os.OpenFile(here+"/out", os.O_RDWR, 0)
			if err := errors.Join(inErr, outErr); err != nil {
				return err
			}
			memory, err := unix.Mmap(int(out.Fd()), int64(i*rowSize), rowSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
			if err != nil {
				return err
			}
			return errors.Join(read(in, memory), unix.Msync(memory, unix.MS_SYNC), unix.Munmap(memory), out.Close(), in.Close())
		})
	}
	must(t, workers.Wait())
	all, err := os.ReadFile(dir.join("out").there)
	must(t, err)
	if zeros := bytes.Count(all, []byte{0}); zeros > 0 || len(all) != rows*rowSize {
		t.Errorf("every read, msync and close succeeded, and %d of the file's %d bytes are still zeros", zeros, len(all))
	}
}

func readWhole(f *os.File, into []byte) error {
	if n, err := f.ReadAt(into, 0); n != len(into) {
		return fmt.Errorf("read %d bytes of %d: %w", n, len(into), err)
	}
	return nil
}
