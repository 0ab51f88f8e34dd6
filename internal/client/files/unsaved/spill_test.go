package unsaved

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/twinfs/twinfs/internal/base/sizes"
	"github.com/twinfs/twinfs/internal/client/files/spool"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A fillingFile writes half of what it is given while it is full.
type fillingFile struct {
	spool.File
	full *atomic.Bool
}

func (f fillingFile) WriteAt(p []byte, at int64) (int, error) {
	if f.full.Load() {
		n, _ := f.File.WriteAt(make([]byte, len(p)/2), at)
		return n, syscall.ENOSPC
	}
	return f.File.WriteAt(p, at)
}

func TestASpoolThatFailsBehindTheWriterFailsALaterAppendAndLosesNothing(t *testing.T) {
	all := make([]byte, 24<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(all) // it never fails
	var full atomic.Bool
	dir := t.TempDir()
	pool := New(Options{Limits: Limits{Memory: 2 * sizes.InMemory}, Spool: func() (spool.File, error) {
		f, err := spool.In(dir)()
		return fillingFile{f, &full}, err
	}})
	buf, size, sent := pool.NewBuffer(0, nil), 0, int64(0)
	// appendUpTo also takes the bytes as an upload would, which lets them leave memory.
	appendUpTo := func(end int) error {
		for size < end {
			n := min(100_000, end-size)
			if _, err := buf.Append(all[size:][:n]); err != nil {
				return err
			}
			size += n
			got := make([]byte, int64(size)-sent)
			if _, err := (bufferSource{buf}).ReadAt(got, sent); err != nil || !bytes.HasPrefix(all[sent:], got) {
				t.Fatalf("the upload's bytes at %d are wrong: %v", sent, err)
			}
			if sent = int64(size); pool.Usage().Memory > sizes.InMemory {
				t.Fatalf("at %d bytes: %+v", size, pool.Usage())
			}
		}
		return nil
	}
	expectAll := func() {
		t.Helper()
		got := make([]byte, size)
		if err := buf.Read(got, 0); err != nil || !bytes.Equal(got, all[:size]) {
			t.Fatalf("%d bytes read wrong: %v", size, err)
		}
	}
	if err := appendUpTo(len(all) / 3); err != nil {
		t.Fatal(err)
	}
	full.Store(true)
	if err := appendUpTo(len(all)); !errors.Is(err, wire.NoSpace) {
		t.Fatalf("with a full spool, appends ended with %v", err)
	}
	expectAll()
	full.Store(false)
	if err := appendUpTo(len(all)); err != nil {
		t.Fatal(err)
	}
	expectAll()
	buf.Drop()
	if pool.Close(); pool.Usage() != (Usage{}) {
		t.Errorf("%+v is left", pool.Usage())
	}
}
