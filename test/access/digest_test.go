package access

import (
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/test/gridtest"
)

func md5Header(contents string) string {
	sum := md5.Sum([]byte(contents))
	return "md5=" + base64.StdEncoding.EncodeToString(sum[:])
}

func testKeptDigests(t *testing.T, w *world) {
	ctx, ada, bob := t.Context(), w.ClientOf("ada", gridtest.North), w.visit(t, gridtest.South, "bob")
	kept := func(path string, a client.Algorithm) bool {
		info, err := ada.Stat(ctx, path)
		succeed(t, err)
		return info.Digest(a) != nil
	}
	succeed(t, ada.WriteFile(ctx, "/summed", []byte("one"), 0o644))
	equal(t, "the digest", bob.want(200, "HEAD /summed", "", "Want-Digest: md5").Header.Get("Digest"), md5Header("one"))
	equal(t, "its being kept after a reader asked", kept("/summed", client.MD5), true)

	f, err := ada.OpenFile(ctx, "/summed", os.O_WRONLY|os.O_APPEND, 0)
	succeed(t, err)
	_, err = f.Write([]byte(" two"))
	succeed(t, errors.Join(err, f.Close()))
	equal(t, "its being kept after a save", kept("/summed", client.MD5), false)
	equal(t, "the next digest", bob.want(200, "GET /summed", "", "Want-Digest: md5").Header.Get("Digest"), md5Header("one two"))

	// Not even the owner's word is taken, with the very token that works at a gateway.
	direct, err := client.Dial(ctx, w.Config().Path(), client.Options{Token: func(context.Context) (string, error) { return w.issuer.Token(nil), nil }})
	succeed(t, err)
	defer direct.Close()
	entry, err := direct.Lookup(ctx, "/summed")
	succeed(t, err)
	equal(t, "a planted digest's refusal", errors.Is(entry.KeepDigest(ctx, client.MD5, make([]byte, md5.Size)), syscall.EPERM), true)

	// An administrator's is, which shows that the gateway answers without reading.
	entry, err = w.Client(gridtest.North).Lookup(ctx, "/summed")
	succeed(t, err)
	succeed(t, entry.KeepDigest(ctx, client.Adler32, []byte{1, 2, 3, 4}))
	equal(t, "a kept digest", bob.want(200, "HEAD /summed", "", "Want-Digest: adler32").Header.Get("Digest"), "adler32=01020304")

	uploader := w.bearer(t, w.issuer.Token(claims{"scope": "storage.create:/"}))
	uploader.want(201, "PUT /uploaded", "Wikipedia")
	equal(t, "an uploader's digest", uploader.want(200, "HEAD /uploaded", "", "Want-Digest: adler32").Header.Get("Digest"), "adler32=11e60398")
	uploader.want(403, "HEAD /uploaded", "", "Want-Digest: md5")
}
