package posix

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/testing/knownbug"
	"github.com/twinfs/twinfs/test/gridtest"
)

// A read that bypasses the page cache pins the pages of its buffer. If those belong to a mapped
// file, and are dropped meanwhile, the bytes go to pages that no file has.
func TestF11WhatIsReadIntoAMappingIsSaved(t *testing.T) {
	knownbug.Open(t, "F11")
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2")
	mounts := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}

	t.Run("workers on a local disk", func(t *testing.T) {
		dir := t.TempDir()
		gatherInputsF(t, readWholeF, twins{dir, dir}, dir)
	})
	t.Run("workers that read into a buffer, and copy that", func(t *testing.T) {
		dir := mounts.fresh(t)
		gatherInputsF(t, func(f *os.File, into []byte) error {
			buffer := make([]byte, len(into))
			err := readWholeF(f, buffer)
			copy(into, buffer)
			return err
		}, dir, dir.here)
	})
	t.Run("workers on one mount", func(t *testing.T) {
		dir := mounts.fresh(t)
		gatherInputsF(t, readWholeF, dir, dir.here)
	})
	t.Run("workers on two mounts", func(t *testing.T) {
		dir := mounts.fresh(t)
		gatherInputsF(t, readWholeF, dir, dir.both()...)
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
			reader.Go(func() error { return readWholeF(in, memory) })
			awaitThreadsIn(t, os.Getpid(), unix.SYS_PREAD64, 1)
			time.Sleep(100 * time.Millisecond)
			test.meanwhile(dir.join("out"))
			g.Resume(stores...)
			must(t, errors.Join(reader.Wait(), unix.Msync(memory, unix.MS_SYNC), out.Close()))
			wantContents(t, dir.join("out").there, string(data))
		})
	}
}

// gatherInputsF has four workers fill one mapped array, each row from a small file of its own.
func gatherInputsF(t *testing.T, read func(*os.File, []byte) error, dir twins, mounts ...string) {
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
			in, inErr := os.Open(fmt.Sprint(here, "/", i))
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

func readWholeF(f *os.File, into []byte) error {
	if n, err := f.ReadAt(into, 0); n != len(into) {
		return fmt.Errorf("read %d bytes of %d: %w", n, len(into), err)
	}
	return nil
}
