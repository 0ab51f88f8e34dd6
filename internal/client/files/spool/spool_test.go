package spool

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"testing"
)

type countedFile struct {
	File
	open *int
}

func (f countedFile) Close() error { *f.open--; return f.File.Close() }

func TestManyBuffersShareAFewFilesAndKeepTheirBytesApart(t *testing.T) {
	open, create := 0, In(t.TempDir())
	s := New(func() (File, error) {
		f, err := create()
		if open++; open > maxFiles {
			t.Fatalf("%d files are open", open)
		}
		return countedFile{f, &open}, err
	})
	type written struct {
		*Buffer
		data []byte
	}
	const at = blockSize - 100 // so that most straddle two blocks
	random, live := rand.NewChaCha8([32]byte{}), map[uint64]written{}
	free := func(id uint64) {
		w := live[id]
		got := make([]byte, len(w.data))
		if err := w.ReadAt(got, at); err != nil || !bytes.Equal(got, w.data) {
			t.Fatalf("a buffer's bytes have changed: %v", err)
		}
		w.Free()
		if err := w.ReadAt(got, at); !errors.Is(err, os.ErrClosed) {
			t.Fatalf("reading a freed buffer gave %v", err)
		}
		delete(live, id)
	}
	for range 5000 {
		id := random.Uint64() % 1000
		if live[id].Buffer != nil {
			free(id)
			continue
		}
		b, err := s.NewBuffer()
		if err != nil {
			t.Fatal(err)
		}
		live[id] = written{b, make([]byte, 1+id)}
		random.Read(live[id].data)
		if err := b.WriteAt(live[id].data, at); err != nil {
			t.Fatal(err)
		}
	}
	for id := range live {
		free(id)
	}
	if open != 0 {
		t.Errorf("%d files were left open", open)
	}
}
