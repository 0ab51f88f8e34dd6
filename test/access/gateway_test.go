package access

import (
	"crypto/tls"
	"fmt"
	"io"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/admin/provision/ports"
	"github.com/twinfs/twinfs/test/gridtest"
)

func TestGateway(t *testing.T) {
	t.Parallel()
	w := newWorld(t, time.Hour)
	for name, test := range map[string]func(*testing.T, *world){
		"shows one generation, in ranges and with checksums":        testReading,
		"lets only one of two conditional writers win":              testConditions,
		"keeps the old file when a PUT breaks off":                  testInterruptedPut,
		"gets a refusal to its client whole":                        testRefusalsAreHeard,
		"applies the grid's permissions":                            testPermissions,
		"invents no sizes for files that it cannot look up":         testUnsearchable,
		"never loses a source to its own destination":               testCopyAndMove,
		"never shows a stored file as a page":                       testBrowsers,
		"limits one user and not the others":                        testLimits,
		"leaves a file that was moved during a PUT":                 testSlowPut,
		"follows default ACLs, and widens no access":                testACLs,
		"lists a directory whatever its links lead to":              testBadLinks,
		"does no work for huge holes":                               testHoles,
		"deletes a tree of any depth":                               testDeepTree,
		"keeps to one generation of many extents":                   testOneGeneration,
		"keeps a digest with its generation":                        testKeptDigests,
		"copies only with the hosts that are allowed":               testThirdPartyCopy,
		"works with davix and gfal":                                 testGridTools,
		"lets a link read one path, and do no more":                 testWhatALinkAllows,
		"ends a link with its time, its mark or its maker's access": testHowALinkEnds,
		"lets no other site use a browser's login":                  testOtherSites,
		"works with curl":                                           testCurl,
		"works with rclone":                                         testRclone,
		"passes litmus":                                             testLitmus,
	} {
		t.Run(name, func(t *testing.T) { test(t, w) })
	}
}

func testReading(t *testing.T, w *world) {
	north, south := w.visit(t, gridtest.North, "ada"), w.visit(t, gridtest.South, "ada")
	put := north.want(201, "PUT /wiki", "Wikipedia", "Digest: adler32=11E60398")
	get := south.want(200, "GET /wiki", "", "Want-Digest: md5;q=0.3, adler32", "Want-Repr-Digest: sha-256=1")
	for name, want := range map[string]string{"ETag": put.Header.Get("ETag"), "Twinfs-Generation": "1", "Twinfs-Sites": "northgate,southmere"} {
		equal(t, name, get.Header.Get(name), want)
		equal(t, name, put.Header.Get(name), want)
	}
	equal(t, "the flag", get.Header.Get("Twinfs-Stale"), "0")
	equal(t, "the digest", get.Header.Get("Digest"), "adler32=11e60398")
	equal(t, "a range", south.want(206, "GET /wiki", "", "Range: bytes=4-6").body, "ped")
	south.want(416, "GET /wiki", "", "Range: bytes=100-")
	south.want(304, "GET /wiki", "", "If-None-Match: "+put.Header.Get("ETag"))

	north.want(400, "PUT /wiki", "Wikipedib", "Repr-Digest: "+get.Header.Get("Repr-Digest"))
	north.want(400, "PUT /wiki", "x", "Content-Range: bytes 0-0/9")
	south.holds("/wiki", "Wikipedia")

	// Within the same second, so that only the ETag can tell the two apart.
	north.want(204, "PUT /wiki", "Wiktionary")
	south.want(200, "GET /wiki", "", "If-Modified-Since: "+get.Header.Get("Last-Modified"))
	south.want(200, "GET /wiki", "", "Range: bytes=4-", "If-Range: "+put.Header.Get("ETag"))
	south.want(412, "GET /wiki", "", "Range: bytes=4-", "If-Unmodified-Since: Sat, 01 Jan 2000 00:00:00 GMT")
	south.want(206, "GET /wiki", "", "Range: bytes=4-", "If-Unmodified-Since: "+south.want(200, "HEAD /wiki", "").Header.Get("Last-Modified"))
	north.want(204, "DELETE /wiki", "")
	north.want(201, "PUT /wiki", "again, at generation 1")
	south.want(200, "GET /wiki", "", "If-None-Match: "+put.Header.Get("ETag"))
	south.want(409, "PUT /no/such/place", "x")
}

func testConditions(t *testing.T, w *world) {
	const writers, each = 6, 4
	ada := w.visit(t, gridtest.North, "ada")
	first := "If-Match: " + ada.want(201, "PUT /counter", "0", "If-None-Match: *").Header.Get("ETag")
	ada.want(412, "PUT /counter", "0", "If-None-Match: *")
	ada.want(412, "PUT /absent", "0", "If-Match: *")
	ada.want(412, "PUT /counter", "lost", "If-Match: ")
	var running sync.WaitGroup
	for i := range writers {
		v := w.visit(t, []string{gridtest.North, gridtest.South}[i%2], "ada")
		running.Go(func() {
			for done := 0; done < each; {
				r, err := v.try("GET /counter", nil)
				if err == nil {
					n, _ := strconv.Atoi(r.body)
					r, err = v.try("PUT /counter", strings.NewReader(strconv.Itoa(n+1)), "If-Match: "+r.Header.Get("ETag"))
				}
				if err != nil || r.StatusCode != 204 && r.StatusCode != 412 {
					t.Errorf("%v %s", err, r.body)
					return
				} else if r.StatusCode == 204 {
					done++
				}
			}
		})
	}
	running.Wait()
	ada.holds("/counter", strconv.Itoa(writers*each))
	ada.want(412, "DELETE /counter", "", first)
	ada.want(412, "MOVE /counter", "", first, "Destination: /elsewhere")
	ada.want(204, "DELETE /counter", "", "If-Match: "+ada.want(200, "HEAD /counter", "").Header.Get("ETag"))
}

func testInterruptedPut(t *testing.T, w *world) {
	ada := w.visit(t, gridtest.North, "ada")
	ada.want(201, "PUT /kept", "old")
	for _, path := range []string{"/kept", "/never"} {
		for _, framing := range []string{"Content-Length: 9000000\r\n\r\n", "Transfer-Encoding: chunked\r\n\r\n800000\r\n"} {
			conn, err := tls.Dial("tcp", strings.TrimPrefix(ada.url, "https://"), ada.tls)
			succeed(t, err)
			fmt.Fprintf(conn, "PUT %s HTTP/1.1\r\nHost: x\r\n%s%s", path, framing, make([]byte, 3<<20))
			conn.CloseWrite()
			answer, _ := io.ReadAll(conn)
			conn.Close()
			if strings.HasPrefix(string(answer), "HTTP/1.1 2") {
				t.Errorf("half a PUT got %s", answer)
			}
		}
	}
	ada.holds("/kept", "old")
	ada.want(404, "GET /never", "")
}

func testPermissions(t *testing.T, w *world) {
	ada, bob := w.visit(t, gridtest.North, "ada"), w.visit(t, gridtest.North, "bob")
	ada.want(201, "MKCOL /ada", "")
	ada.want(201, "PUT /ada/diary", "secret")
	bob.holds("/ada/diary", "secret")
	succeed(t, w.ClientOf("ada", gridtest.North).Chmod(t.Context(), "/ada/diary", 0o600))
	ada.want(201, "COPY /ada/diary", "", "Destination: /ada/copy")
	for _, request := range []string{"GET /ada/diary", "GET /ada/copy", "PUT /ada/diary", "PUT /ada/new", "DELETE /ada", "MKCOL /ada/d"} {
		bob.want(403, request, "")
	}
	bob.want(403, "HEAD /ada/diary", "", "Want-Digest: md5")
	bob.want(403, "COPY /ada/diary", "", "Destination: /stolen")
	bob.want(403, "MOVE /ada/diary", "", "Destination: /stolen")
	for _, credential := range []string{"", "guest", "northgate-gateway", "northgate-store1", "northgate-meta1"} {
		w.visit(t, gridtest.North, credential).want(401, "GET /", "")
	}

	w.Run("user", "add", "eve")
	w.Run("credential", "issue", "user/eve")
	eve := w.visit(t, gridtest.North, "eve")
	eve.want(200, "GET /", "")
	w.Run("credential", "revoke", "user/eve")
	eve.want(401, "GET /", "")
}

func testUnsearchable(t *testing.T, w *world) {
	ada, bob := w.visit(t, gridtest.North, "ada"), w.visit(t, gridtest.North, "bob")
	ada.want(201, "MKCOL /names-only", "")
	ada.want(201, "PUT /names-only/f", "not empty")
	succeed(t, w.Client(gridtest.North).Chmod(t.Context(), "/names-only", 0o744))
	ada.want(207, "PROPFIND /names-only", "", "Depth: 1")
	bob.want(403, "PROPFIND /names-only", "", "Depth: 1")
}

func testCopyAndMove(t *testing.T, w *world) {
	ada := w.visit(t, gridtest.North, "ada")
	ada.want(201, "MKCOL /tree", "")
	ada.want(201, "MKCOL /tree/sub", "")
	ada.want(201, "PUT /tree/sub/f", "leaf")
	succeed(t, w.ClientOf("ada", gridtest.North).Symlink(t.Context(), "/tree", "/alias"))
	succeed(t, w.ClientOf("ada", gridtest.North).Symlink(t.Context(), "/alias/sub/f", "/latest"))
	for _, method := range []string{"COPY", "MOVE"} {
		ada.want(403, method+" /tree/sub", "", "Destination: /tree")
		ada.want(403, method+" /alias/sub/f", "", "Destination: /tree")
		ada.want(403, method+" /tree", "", "Destination: /alias/sub/inside")
		// A client sees a link as what it leads to, and cannot tell that these overlap.
		ada.want(403, method+" /latest", "", "Destination: /tree")
		ada.want(403, method+" /latest", "", "Destination: /tree/sub/f")
		ada.want(403, method+" /alias", "", "Destination: /tree")
	}
	ada.want(201, "COPY /latest", "", "Destination: /leaf")
	ada.want(201, "MOVE /latest", "", "Destination: /tree/latest")
	ada.holds("/leaf", "leaf")
	ada.want(502, "MOVE /tree", "", "Destination: https://example.org/tree")
	ada.want(403, "COPY /tree", "", "Destination: https://example.org/tree")
	ada.want(201, "COPY /tree", "", "Destination: /twin")
	ada.want(201, "PUT /first-name", "linked")
	succeed(t, w.ClientOf("ada", gridtest.North).Link(t.Context(), "/first-name", "/second-name"))
	ada.want(403, "MOVE /first-name", "", "Destination: /second-name")
	ada.holds("/first-name", "linked")
	ada.want(404, "MOVE /nothing", "", "Destination: /twin")
	ada.holds("/twin/sub/f", "leaf")
	ada.holds("/tree/sub/f", "leaf")
	ada.want(403, "PROPFIND /tree", "", "Depth: infinity")
	ada.want(403, "DELETE /", "")
}

func testBrowsers(t *testing.T, w *world) {
	ada, bob := w.visit(t, gridtest.North, "ada"), w.visit(t, gridtest.North, "bob")
	const name = "/%3Cimg%20src=x%3E.html"
	ada.want(201, "PUT "+name, "<html><script>steal()</script>", "Content-Type: text/html")
	h := bob.want(200, "GET "+name, "").Header
	equal(t, "the type", h.Get("Content-Type"), "application/octet-stream")
	equal(t, "the disposition", h.Get("Content-Disposition"), "attachment")
	equal(t, "sniffing", h.Get("X-Content-Type-Options"), "nosniff")
	index := bob.want(200, "GET /", "")
	if !strings.Contains(index.body, "&lt;img") || strings.Contains(index.body, "<img") ||
		!strings.HasPrefix(index.Header.Get("Content-Security-Policy"), "sandbox") {
		t.Errorf("the index is not harmless: %v\n%s", index.Header, index.body)
	}
	// Another site's page can send a POST, and anything else only if OPTIONS allows it.
	bob.want(405, "POST "+name, "")
	equal(t, "other origins", bob.want(200, "OPTIONS /", "", "Origin: https://evil.example").Header.Get("Access-Control-Allow-Origin"), "")
}

func testLimits(t *testing.T, w *world) {
	bob := w.visit(t, gridtest.South, "bob")
	bob.want(200, "GET /", "")
	var uploads sync.WaitGroup
	defer uploads.Wait()
	const oneTooMany = 65
	ended := make(chan string, oneTooMany)
	for i := range oneTooMany {
		body, feed := io.Pipe()
		defer feed.CloseWithError(io.ErrUnexpectedEOF)
		uploads.Go(func() {
			r, err := bob.try(fmt.Sprint("PUT /stalled", i), body)
			ended <- fmt.Sprint(r.body, err)
		})
	}
	if first := <-ended; !strings.Contains(first, "64 requests") {
		t.Fatalf("the first stalled upload to end says %q", first)
	}
	bob.want(429, "GET /", "")
	w.visit(t, gridtest.South, "ada").want(200, "GET /", "")
}

func (v *visitor) eventually(status int, request string, headers ...string) (r reply) {
	v.Helper()
	gridtest.Eventually(v.T, fmt.Sprint(request, " to give ", status), func() (err error) {
		if r, err = v.try(request, nil, headers...); err == nil && r.StatusCode != status {
			err = fmt.Errorf("%s: %s", r.Status, r.body)
		}
		return err
	})
	return r
}

func TestACutOffGatewayFlagsReadsAndRefusesWrites(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t, time.Hour)
	north, south := w.visit(t, gridtest.North, "ada"), w.visit(t, gridtest.South, "ada")
	north.want(201, "MKCOL /empty", "")
	north.want(201, "PUT /f", "old")
	w.Cut(gridtest.South, gridtest.North)
	w.Cut(gridtest.South, gridtest.Witness)
	equal(t, "the sites", north.want(204, "PUT /f", "new").Header.Get("Twinfs-Sites"), "northgate")
	north.want(201, "PUT /g", "new")

	// Ada has not been to this gateway before, so her certificate comes from the cut-off site.
	for request, status := range map[string]int{"GET /f": 200, "GET /g": 404, "PROPFIND /empty": 207} {
		equal(t, request, south.want(status, request, "", "Depth: 1", "Twinfs-Stale: accept").Header.Get("Twinfs-Stale"), "1")
		equal(t, request, south.want(503, request, "", "Depth: 1", "Twinfs-Stale: refuse").Header.Get("Twinfs-Error"), "stale")
	}
	// Unasked, it gives a named file and no listing.
	for request, status := range map[string]int{"GET /f": 200, "GET /g": 404, "PROPFIND /f": 207} {
		equal(t, request, south.want(status, request, "", "Depth: 1").Header.Get("Twinfs-Stale"), "1")
	}
	for _, request := range []string{"PROPFIND /empty", "PROPFIND /g", "GET /empty", "GET /g/", "GET /empty?do=list"} {
		equal(t, request, south.want(503, request, "", "Depth: 1").Header.Get("Twinfs-Error"), "stale")
	}
	for _, request := range []string{"PUT /f", "PUT /h", "DELETE /g", "MKCOL /d", "COPY /f", "MOVE /f"} {
		equal(t, request, south.want(503, request, "", "Destination: /x").Header.Get("Twinfs-Error"), "read-only")
	}
	w.Heal()
	equal(t, "/f", south.eventually(200, "GET /f", "Twinfs-Stale: refuse").body, "new")
}

// These are the requests of `rclone moveto`, which repeats its DELETE after a 503.
func TestX114AMoveOutOfACutOffGatewayDeletesNothingThatItDidNotGet(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t, time.Hour)
	north, south := w.visit(t, gridtest.North, "ada"), w.visit(t, gridtest.South, "ada")
	north.want(201, "PUT /f", "old")
	w.Cut(gridtest.South, gridtest.North)
	w.Cut(gridtest.South, gridtest.Witness)
	north.want(204, "PUT /f", "new")
	equal(t, "the flag", south.want(200, "GET /f", "").Header.Get("Twinfs-Stale"), "1")
	w.Heal()
	w.WaitHealthy()
	south.eventually(412, "DELETE /f")
	equal(t, "/f", south.eventually(200, "GET /f", "Twinfs-Stale: refuse").body, "new")
	south.eventually(204, "DELETE /f")
}

func TestX646AMoveOfAFileDeletesNoDirectoryThatHasTakenItsName(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t, time.Hour)
	north, south := w.visit(t, gridtest.North, "ada"), w.visit(t, gridtest.South, "ada")
	north.want(201, "PUT /f", "old")
	w.Cut(gridtest.South, gridtest.North)
	w.Cut(gridtest.South, gridtest.Witness)
	north.eventually(204, "PUT /f") // South has then been dropped
	equal(t, "the flag", south.eventually(200, "GET /f").Header.Get("Twinfs-Stale"), "1")
	w.Heal()
	w.WaitHealthy()
	north.want(204, "DELETE /f", "")
	north.want(201, "MKCOL /f", "")
	north.want(201, "PUT /f/inside", "new")
	south.eventually(412, "DELETE /f")
	equal(t, "/f/inside", south.eventually(200, "GET /f/inside", "Twinfs-Stale: refuse").body, "new")
	south.eventually(207, "PROPFIND /f", "Depth: 1", "Twinfs-Stale: refuse")
	south.eventually(204, "DELETE /f")
}

func TestX841AMoveOfAFileDeletesNoLinkThatHasTakenItsName(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t, time.Hour)
	north, south := w.visit(t, gridtest.North, "ada"), w.visit(t, gridtest.South, "ada")
	ada := w.ClientOf("ada", gridtest.North)
	for _, path := range []string{"/f", "/g", "/target"} {
		north.want(201, "PUT "+path, "old")
	}
	succeed(t, ada.Symlink(t.Context(), "target", "/unchanged"))
	w.Cut(gridtest.South, gridtest.North)
	w.Cut(gridtest.South, gridtest.Witness)
	north.eventually(204, "PUT /f") // South has then been dropped
	for _, path := range []string{"/f", "/g", "/unchanged"} {
		equal(t, "the flag", south.eventually(200, "GET "+path).Header.Get("Twinfs-Stale"), "1")
	}
	w.Heal()
	w.WaitHealthy()
	for path, target := range map[string]string{"/f": "target", "/g": "/only/on/a/mount"} {
		north.want(204, "DELETE "+path, "")
		succeed(t, ada.Symlink(t.Context(), target, path))
		south.eventually(412, "DELETE "+path)
	}
	south.eventually(204, "DELETE /unchanged")
	south.eventually(200, "GET /f", "Twinfs-Stale: refuse")
	south.eventually(204, "DELETE /f")
}

// The gateway's certificate for Ada is from the server that is replaced, and cannot be renewed.
func TestX843ARevokedUserIsRefusedAfterTheServerThatAdmittedThemIsReplaced(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	const victim = gridtest.North + "-meta1"
	w := newWorld(t, time.Hour)
	ada, bob := w.visit(t, gridtest.North, "ada"), w.visit(t, gridtest.North, "bob")
	ada.want(201, "PUT /f", "secret")
	bob.want(201, "PUT /g", "other")
	w.Run("credential", "revoke", "user/ada")
	w.Kill(victim)
	var reserved ports.Set
	t.Cleanup(reserved.Release)
	address, err := reserved.Any()
	succeed(t, err)
	w.Run("node", "replace", victim, "--address", address, "--data", filepath.Join(w.Dir, "nodes", victim+"-new"))
	w.Start(victim)
	w.WaitHealthy()
	bob.eventually(204, "PUT /g")
	ada.eventually(401, "GET /f")
	ada.eventually(401, "PUT /f")
}

// `rclone moveto` fetches nothing if its destination has what it is told of.
func TestX460AMoveThatOnlyLooksDeletesNothingNewer(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t, time.Hour)
	north, south := w.visit(t, gridtest.North, "ada"), w.visit(t, gridtest.South, "ada")
	looks := map[string]int{"HEAD": 200, "PROPFIND": 207}
	for method := range looks {
		north.want(201, "PUT /"+method, "old")
	}
	w.Cut(gridtest.South, gridtest.North)
	w.Cut(gridtest.South, gridtest.Witness)
	for method, status := range looks {
		north.eventually(204, "PUT /"+method)
		equal(t, "the flag", south.eventually(status, method+" /"+method).Header.Get("Twinfs-Stale"), "1")
	}
	w.Heal()
	w.WaitHealthy()
	for method, status := range looks {
		south.eventually(412, "DELETE /"+method)
		south.eventually(status, method+" /"+method, "Twinfs-Stale: refuse")
		south.eventually(204, "DELETE /"+method)
	}
}

func TestAFullSiteGivesInsufficientStorage(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	ada := newWorld(t, time.Hour, "--set=store_capacity=8MiB").visit(t, gridtest.North, "ada")
	ada.want(201, "PUT /f", "old")
	equal(t, "the error", ada.want(507, "PUT /f", string(make([]byte, 24<<20))).Header.Get("Twinfs-Error"), "no-space")
	ada.holds("/f", "old")
}
