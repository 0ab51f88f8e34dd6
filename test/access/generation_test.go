package access

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net/http"
	"os"
	"testing"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/test/gridtest"
)

// An open brings a file's first 64 extents, and later requests bring 2,048 each. This file
// needs three requests, and is larger than what readers and the network hold ahead.
const (
	sieveExtents = 2500
	sieveStride  = 32 << 10
)

// writeSieve changes a file in place, to new bytes with a hole after each, and returns all of it.
func writeSieve(t *testing.T, c *client.Client, name string) []byte {
	const length = 16
	whole := make([]byte, (sieveExtents-1)*sieveStride+length)
	f, err := c.OpenFile(t.Context(), name, os.O_WRONLY|os.O_CREATE, 0o644)
	succeed(t, err)
	for at := 0; at < len(whole); at += sieveStride {
		rand.Read(whole[at : at+length])
		_, err := f.WriteAt(whole[at:at+length], int64(at))
		succeed(t, err)
	}
	succeed(t, f.Close())
	return whole
}

func testOneGeneration(t *testing.T, w *world) {
	writer, reader := w.ClientOf("ada", gridtest.North), w.ClientOf("ada", gridtest.South)
	gateway := w.visit(t, gridtest.South, "ada")
	for way, open := range map[string]func(name string) (io.ReadCloser, error){
		"client": func(name string) (io.ReadCloser, error) { return reader.Open(t.Context(), name) },
		"gateway": func(name string) (io.ReadCloser, error) {
			response, err := gateway.http.Get(gateway.url + name)
			if err != nil {
				return nil, err
			}
			equal(t, "the status", response.StatusCode, http.StatusOK)
			return response.Body, nil
		},
	} {
		name := "/sieve-for-" + way
		old := writeSieve(t, writer, name)
		slow, err := open(name)
		succeed(t, err)
		got := make([]byte, 1)
		_, err = io.ReadFull(slow, got)
		succeed(t, err)

		// A second reader shows the newer generation to the same client, while the first is at work.
		newer := writeSieve(t, writer, name)
		second, err := open(name)
		succeed(t, err)
		if got, err := io.ReadAll(second); err != nil || !bytes.Equal(got, newer) {
			t.Errorf("%s: a later open read %d bytes (%v), which are not the newer generation", way, len(got), err)
		}
		succeed(t, writer.Truncate(t.Context(), name, 1))

		rest, err := io.ReadAll(slow)
		if err != nil || !bytes.Equal(append(got, rest...), old) {
			t.Errorf("%s: read %d bytes (%v), which are not the generation that was opened", way, 1+len(rest), err)
		}
		succeed(t, errors.Join(slow.Close(), second.Close()))
	}
}
