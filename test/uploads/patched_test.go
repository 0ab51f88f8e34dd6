package uploads

import (
	"bytes"
	"errors"
	"io"
	"os"
	"testing"

	"github.com/twinfs/twinfs/test/gridtest"
)

func TestAPatchedFileIsStillReadAhead(t *testing.T) {
	t.Parallel()
	gridtest.NeedFUSE(t)
	const size, patches, step = 32 << 20, 64, 128 << 10
	g, want := gridtest.Start(t), noise(1, size)
	name := g.Mount(gridtest.North) + "/file"
	must(t, os.WriteFile(name, want, 0o644))
	f, err := os.OpenFile(name, os.O_WRONLY, 0)
	must(t, err)
	for i := range int64(patches) {
		at := i*size/patches + 300_000
		_, err := f.WriteAt(want[at:][:copy(want[at:], noise(byte(i), 4096))], at)
		must(t, err)
	}
	must(t, f.Close())

	f, err = os.Open(g.Mount(gridtest.South) + "/file")
	must(t, err)
	got := make([]byte, size)
	for at := 0; at < size && err == nil; at += step {
		_, err = io.ReadFull(f, got[at:][:step])
	}
	if must(t, errors.Join(err, f.Close())); !bytes.Equal(got, want) {
		t.Fatal("the file reads wrong")
	}
	reads := func(result string) float64 {
		return g.Metric("southmere-mount", `twinfs_content_cache_reads_total{result="`+result+`"}`)
	}
	if hits, misses := reads("hit"), reads("miss"); hits < size/step/2 || misses > size/step/8 {
		t.Errorf("%d reads hit the cache %v times, and missed it %v", size/step, hits, misses)
	}
}
