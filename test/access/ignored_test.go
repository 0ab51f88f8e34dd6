package access

import (
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/test/gridtest"
)

func TestX1644TheGatewayDoesWhatItTakesOrOffers(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t, time.Hour)
	v := w.visit(t, gridtest.North, "admin")
	v.want(201, "MKCOL /d", "")
	v.want(201, "PUT /d/f", "old")
	for i := range 40 { // so that the answer is longer than the encoder's buffer
		v.want(201, "PUT /d/"+strings.Repeat("n", 200+i), "")
	}

	t.Run("it offers no locks", func(t *testing.T) {
		for _, body := range []string{"", `<propfind xmlns="DAV:"><prop><supportedlock/></prop></propfind>`} {
			got := v.want(207, "PROPFIND /d", body, "Depth: 1").body
			equal(t, "the offers of a lock", strings.Count(got, "lockentry"), 0)
			equal(t, "the responses", strings.Count(got, "</D:response>"), 42)
			equal(t, "the answer's being whole", strings.HasSuffix(got, "</D:multistatus>"), true)
		}
		v.want(405, "LOCK /d/f", "")
	})

	t.Run("it refuses what it would ignore", func(t *testing.T) {
		for _, c := range []struct {
			status          int
			request, header string
		}{
			{400, "DELETE /d", "Depth: 0"},
			{400, "MOVE /d", "Depth: 0"},
			{501, "DELETE /d/f", "If-Unmodified-Since: Fri, 01 Jan 2100 00:00:00 GMT"},
			{501, "PUT /d/f", "If-Unmodified-Since: Fri, 01 Jan 2100 00:00:00 GMT"},
			{412, "PUT /d/f", "Overwrite: F"},
			{415, "PUT /d/f", "Content-Encoding: gzip"},
			{501, "PUT /d/f", "X-Update-Range: append"},
			{501, "PUT /d/f", "OC-Chunked: 1"},
			{400, "PUT /d/f", "OC-Checksum: SHA1:0123"},
			{400, "PUT /d/f", "X-OC-Mtime: yesterday"},
			{400, "GET /d/f", "Twinfs-Stale: refused"},
			{412, "MKCOL /e", "If-Match: *"},
			{501, "COPY /d/f", "Digest: adler32=1"},
			{501, "MOVE /d/f", "Digest: adler32=1"},
		} {
			v.want(c.status, c.request, "", c.header, "Destination: /e")
		}
		v.holds("/d/f", "old")
		v.want(404, "HEAD /e", "")
		v.want(201, "PUT /d/g", "abc", "OC-Checksum: SHA1:A9993E364706816ABA3E25717850C26C9CD0D89D", "Overwrite: F")
	})

	// As with a rename over the file on a local disk.
	t.Run("a writer stays with the file that a PUT replaces", func(t *testing.T) {
		f, err := w.Client(gridtest.North).OpenFile(t.Context(), "/d/f", os.O_RDWR, 0)
		succeed(t, err)
		defer f.Close()
		v.want(204, "PUT /d/f", "put")
		_, err = f.WriteAt([]byte("own"), 0)
		succeed(t, err)
		succeed(t, f.Sync())
		own, err := io.ReadAll(f)
		succeed(t, err)
		equal(t, "the writer's file", string(own), "own")
		v.holds("/d/f", "put")
	})
}
