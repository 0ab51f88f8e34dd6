package access

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/meta/namespace/acl"
	"github.com/twinfs/twinfs/test/gridtest"
)

func testSlowPut(t *testing.T, w *world) {
	ada := w.visit(t, gridtest.North, "ada")
	ada.want(201, "PUT /slow", "precious")
	body, sender := io.Pipe()
	var put sync.WaitGroup
	put.Go(func() {
		if _, err := ada.try("PUT /slow", body); err != nil {
			t.Error(err)
		}
	})
	// More than the network holds, so the gateway has begun the file.
	_, err := sender.Write(make([]byte, 16<<20))
	ada.want(201, "MOVE /slow", "", "Destination: /slow.bak")
	succeed(t, errors.Join(err, sender.Close()))
	put.Wait()
	ada.holds("/slow.bak", "precious")
	equal(t, "the new file's size", ada.want(200, "HEAD /slow", "").ContentLength, 16<<20)
}

func testACLs(t *testing.T, w *world) {
	ada, bob, c := w.visit(t, gridtest.North, "ada"), w.visit(t, gridtest.North, "bob"), w.ClientOf("ada", gridtest.North)
	bob.want(201, "PUT /bobs", "")
	bobs, err := c.Stat(t.Context(), "/bobs")
	succeed(t, err)
	withBob := func(perm, other uint16) []byte {
		return acl.List{
			{Tag: acl.Owner, Perm: 7}, {Tag: acl.User, ID: uint32(bobs.UID()), Perm: perm},
			{Tag: acl.OwningGroup}, {Tag: acl.Mask, Perm: 7}, {Tag: acl.Other, Perm: other},
		}.Xattr()
	}
	ada.want(201, "MKCOL /team", "")
	succeed(t, c.SetXattr(t.Context(), "/team", acl.DefaultXattr, withBob(7, 0)))
	ada.want(201, "MKCOL /team/dir", "")
	ada.want(201, "PUT /team/dir/f", "Ada's")
	bob.want(204, "PUT /team/dir/f", "Bob's")
	ada.holds("/team/dir/f", "Bob's")

	ada.want(201, "PUT /not-for-bob", "secret")
	succeed(t, c.SetXattr(t.Context(), "/not-for-bob", acl.AccessXattr, withBob(0, 4)))
	ada.want(201, "COPY /not-for-bob", "", "Destination: /nor-this")
	bob.want(403, "GET /nor-this", "")
}

func testBadLinks(t *testing.T, w *world) {
	ada, c := w.visit(t, gridtest.North, "ada"), w.ClientOf("ada", gridtest.North)
	ada.want(201, "MKCOL /links", "")
	for i, target := range []string{strings.Repeat("x", 300), "1", "nowhere", strings.Repeat("x/", 2047)} {
		succeed(t, c.Symlink(t.Context(), target, fmt.Sprint("/links/", i)))
	}
	ada.want(200, "GET /links", "")
	ada.want(207, "PROPFIND /links", "", "Depth: 1")
}

func TestX601ADirectoryThatOnlyLooksEmptyIsNotDeleted(t *testing.T) {
	t.Parallel()
	w := newWorld(t, time.Hour)
	ada, c := w.visit(t, gridtest.North, "ada"), w.ClientOf("ada", gridtest.North)
	for _, dir := range []string{"/links", "/mixed"} {
		ada.want(201, "MKCOL "+dir, "")
		succeed(t, c.Symlink(t.Context(), "/only/on/a/mount", dir+"/link"))
	}
	ada.want(409, "DELETE /links", "")
	ada.want(204, "DELETE /links/link", "")
	ada.want(204, "DELETE /links", "")
	ada.want(201, "PUT /mixed/seen", "x")
	ada.want(204, "DELETE /mixed", "")
}

func testHoles(t *testing.T, w *world) {
	ada, c := w.visit(t, gridtest.North, "ada"), w.ClientOf("ada", gridtest.North)
	ada.want(201, "PUT /hole", "x")
	succeed(t, c.Truncate(t.Context(), "/hole", 3))
	equal(t, "a small hole's digest", ada.want(200, "HEAD /hole", "", "Want-Digest: adler32").Header.Get("Digest"), "adler32=016b0079")
	succeed(t, c.Truncate(t.Context(), "/hole", 1<<50))
	equal(t, "a huge hole's digest", ada.want(200, "HEAD /hole", "", "Want-Digest: md5").Header.Get("Digest"), "")
	ada.want(201, "COPY /hole", "", "Destination: /another-hole")
	equal(t, "its copy's size", ada.want(200, "HEAD /another-hole", "").ContentLength, 1<<50)
}

func testDeepTree(t *testing.T, w *world) {
	c, ctx := w.ClientOf("ada", gridtest.North), t.Context()
	const chains, length = 8, 20
	var making sync.WaitGroup
	var ends [chains]*client.Dir
	for i := range chains {
		making.Go(func() {
			p := fmt.Sprint("/deep", i, strings.Repeat("/d", length))
			err := errors.Join(c.MkdirAll(ctx, p, 0o755), c.WriteFile(ctx, p+"/f", nil, 0o644), c.Mkdir(ctx, p+"/empty", 0o755))
			if ends[i], _ = c.OpenDir(ctx, p); err != nil {
				t.Error(err)
			}
		})
	}
	making.Wait()
	for i := chains - 1; i > 0; i-- {
		succeed(t, ends[i-1].Rename(ctx, fmt.Sprint("/deep", i), "next"))
	}
	ada := w.visit(t, gridtest.North, "ada")
	ada.want(403, "COPY /deep0", "", "Destination: /deep-copy")
	ada.want(204, "DELETE /deep0", "")
	ada.want(404, "GET /deep0", "")
}
