package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// BenchmarkFillAndRestart puts b.N tiny copies on the real disk, and times a restart
// and a rebuild with none of them in the kernel's cache.
func BenchmarkFillAndRestart(b *testing.B) {
	check := func(err error) {
		if err != nil {
			b.Error(err)
		}
	}
	dir, data := b.TempDir(), make([]byte, 100)
	d, err := Open(vfs.Default, dir, Options{})
	check(err)
	check(d.Begin(1))
	var next atomic.Uint64
	var workers sync.WaitGroup
	for range 1000 {
		workers.Go(func() {
			for n := next.Add(1); n <= uint64(b.N); n = next.Add(1) {
				_, err := d.Put(Blob{Ino: n, Session: 1, Number: n}, data, wire.Checksum(0, data))
				check(err)
			}
		})
	}
	workers.Wait()
	check(d.Close())
	b.StopTimer()
	check(filepath.WalkDir(dir, uncache))

	began := time.Now()
	d, err = Open(vfs.Default, dir, Options{})
	check(err)
	first, _, err := d.List(0, 1<<62, 1)
	check(err)
	check(d.Verify(b.Context(), first[0].Name))
	b.ReportMetric(time.Since(began).Seconds(), "restart-s")
	debug.FreeOSMemory()
	pages, err := os.ReadFile("/proc/self/statm")
	check(err)
	var size, resident int
	_, err = fmt.Sscan(string(pages), &size, &resident)
	check(err)
	b.ReportMetric(float64(resident*os.Getpagesize()>>20), "resident-MiB")
	check(d.Close())

	check(errors.Join(os.RemoveAll(filepath.Join(dir, indexDir)), filepath.WalkDir(dir, uncache)))
	began = time.Now()
	d, err = Open(vfs.Default, dir, Options{})
	check(err)
	d.Check(b.Context())
	b.ReportMetric(time.Since(began).Seconds(), "rebuild-s")
	check(errors.Join(d.Verify(b.Context(), first[0].Name), d.Close()))
}

// BenchmarkRebuildAndAuditFiles times both on b.N large copies, which are only holes.
func BenchmarkRebuildAndAuditFiles(b *testing.B) {
	check := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	dir := b.TempDir()
	d, err := Open(vfs.Default, dir, Options{})
	check(err)
	f := d.volume.Load().folder
	check(errors.Join(d.Close(), os.RemoveAll(f.Path(indexDir))))
	for n := range uint64(b.N) {
		p := place{Copy: Copy{Name: Name{Blob{n, 1, n}, 1<<wire.IncarnationShift + n}, Size: 1 << 20}}
		check(os.MkdirAll(f.groupPath(p.Serial>>groupShift), 0o700))
		check(errors.Join(os.WriteFile(f.pathOf(p), nil, 0o600), os.Truncate(f.pathOf(p), p.end())))
	}
	b.ResetTimer()
	d, err = Open(vfs.Default, dir, Options{})
	check(err)
	d.Check(b.Context())
	b.StopTimer()
	began := time.Now()
	check(d.Audit(b.Context()))
	b.ReportMetric(float64(b.N)/time.Since(began).Seconds(), "audited/s")
	check(d.Close())
}

func uncache(path string, _ fs.DirEntry, _ error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close())
}
