package access

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/auth/token/certs"
	"github.com/twinfs/twinfs/test/gridtest"
)

// share returns a new link's path at a gateway, and its ID.
func (v *visitor) share(path, lifetime string) (link, id string) {
	v.Helper()
	var made struct{ URL, ID string }
	succeed(v.T, json.Unmarshal([]byte(v.want(200, "POST "+path+"?do=share&for="+lifetime, "").body), &made))
	return strings.TrimPrefix(made.URL, v.url), made.ID
}

func testWhatALinkAllows(t *testing.T, w *world) {
	ada, stranger := w.bearer(t, w.issuer.Token(nil)), w.visit(t, gridtest.South, "")
	ada.want(201, "MKCOL /shared", "")
	ada.want(201, "PUT /shared/a%20b%25", "inside")
	ada.want(201, "PUT /shared-not", "outside")
	succeed(t, w.ClientOf("ada", gridtest.North).Symlink(t.Context(), "/shared-not", "/shared/out"))
	folder, _ := ada.share("/shared", "1h")
	file, _ := ada.share("/shared/a%20b%25", "1h")
	stranger.holds(file, "inside")
	stranger.holds(folder+"/a%20b%25", "inside")
	if index := stranger.want(200, "GET "+folder, "").body; !strings.Contains(index, folder+"/a%20b%25") || strings.Contains(index, "out<") {
		t.Errorf("the link's index is:\n%s", index)
	}
	stranger.want(403, "GET "+folder+"/out", "")
	for _, path := range []string{folder + "/../shared-not", folder + "-not", folder + "/%2e%2e", file + "/../out"} {
		stranger.want(404, "GET "+path, "")
	}
	for _, request := range []string{"PUT " + file, "DELETE " + file, "COPY " + file, "POST " + file + "?do=share&for=1h", "GET " + file + "?do=links"} {
		ada.want(403, request, "", "Destination: /taken") // not even with a token beside it
	}

	secret := strings.Split(folder, "/")[3]
	forged, err := certs.ParseLink(secret)
	succeed(t, err)
	forged.Expires++
	encoded, err := forged.MarshalVT()
	succeed(t, err)
	stranger.want(410, "GET "+strings.Replace(folder, secret, base64.RawURLEncoding.EncodeToString(encoded), 1), "")
	stranger.want(400, "GET "+strings.Replace(folder, secret, secret[:20], 1), "")
	w.bearer(t, secret).want(401, "GET /shared", "")

	for _, query := range []string{"", "for=soon", "for=-1h", "for=721h"} {
		ada.want(400, "POST /shared?do=share&"+query, "")
	}
	ada.want(201, "PUT /shared/%FF", "not UTF-8")
	stranger.holds(folder+"/%FF", "not UTF-8")
	ada.want(400, "POST /shared/%FF?do=share&for=1h", "")
	ada.want(400, "POST /shared/out?do=share&for=1h", "")
	ada.want(405, "GET /shared?do=share&for=1h", "")
	for _, other := range []*visitor{w.visit(t, gridtest.North, "bob"), w.visit(t, gridtest.North, "admin"), w.bearer(t, w.issuer.Token(claims{"scope": "storage.read:/"}))} {
		other.want(403, "POST /shared?do=share&for=1h", "")
	}
	equal(t, "the links that were made", strings.Count(ada.want(200, "GET /shared?do=links", "").body, `"by":"ada"`), 1)
}

func testHowALinkEnds(t *testing.T, w *world) {
	w.Run("user", "add", "cleo")
	w.Run("credential", "issue", "user/cleo")
	ctx, admin := t.Context(), w.Client(gridtest.North)
	cleo, stranger := w.visit(t, gridtest.North, "cleo"), w.visit(t, gridtest.South, "")
	succeed(t, admin.Mkdir(ctx, "/project", 0o755))
	succeed(t, admin.Chmod(ctx, "/project", 0o777))
	succeed(t, admin.KeepVersions(ctx, "/project", time.Hour))
	cleo.want(201, "PUT /project/old", "first")
	revived, id := cleo.share("/project/old", "1h")
	cleo.want(204, "PUT /project/old", "second")
	cleo.want(204, "POST /project/old?do=withdraw&id="+id, "")
	var past struct{ Versions []struct{ Label string } }
	succeed(t, json.Unmarshal([]byte(cleo.want(200, "GET /project/old?do=versions", "").body), &past))
	cleo.want(204, "POST /project/"+past.Versions[0].Label+"?do=restore", "")
	cleo.holds("/project/old", "first")
	stranger.want(410, "GET "+revived, "")

	cleo.want(201, "PUT /project/f", "first")
	link, _ := cleo.share("/project/f", "1h")
	withdrawn, id := cleo.share("/project/f", "1h")
	brief, _ := cleo.share("/project/f", "1s")

	cleo.want(204, "PUT /project/f", "second")
	stranger.holds(withdrawn, "second")
	w.visit(t, gridtest.North, "bob").want(403, "POST /project/f?do=withdraw&id="+id, "")
	cleo.want(204, "POST /project/f?do=withdraw&id="+id, "")
	stranger.want(410, "GET "+withdrawn, "")
	stranger.eventually(410, "GET "+brief)

	stranger.holds(link, "second")
	succeed(t, admin.Chmod(ctx, "/project", 0o700))
	stranger.want(410, "GET "+link, "")
	succeed(t, admin.Chmod(ctx, "/project", 0o777))

	cleo.want(201, "MOVE /project/f", "", "Destination: /project/g")
	cleo.want(201, "PUT /project/f", "never shared")
	stranger.want(410, "GET "+link, "")
	cleo.want(204, "MOVE /project/g", "", "Destination: /project/f")
	stranger.want(410, "GET "+link, "")

	link, _ = cleo.share("/project/f", "1h")
	stranger.holds(link, "second")
	w.Run("credential", "revoke", "user/cleo")
	stranger.want(410, "GET "+link, "")
	w.visit(t, gridtest.North, "").want(410, "GET "+link, "")
}

func testOtherSites(t *testing.T, w *world) {
	browser, cookie := w.visit(t, gridtest.North, ""), "Cookie: __Host-twinfs-token0="+w.issuer.Token(nil)
	browser.http.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	browser.want(201, "PUT /by-cookie", "mine", cookie, "Sec-Fetch-Site: same-origin")
	for _, request := range []string{"DELETE /by-cookie", "POST /by-cookie?do=share&for=1h", "POST /.gateway/logout"} {
		for _, from := range []string{"Sec-Fetch-Site: cross-site", "Sec-Fetch-Site: same-site", "Origin: https://evil.example"} {
			browser.want(403, request, "", cookie, from)
		}
	}

	browser.want(400, "GET /.gateway/login?issuer=https://evil.example", "")
	begun := browser.want(303, "GET /.gateway/login?next=//evil.example//x&issuer="+url.QueryEscape(w.issuer.URL), "")
	to, err := begun.Location()
	succeed(t, err)
	equal(t, "the challenge's method", to.Query().Get("code_challenge_method"), "S256")
	attempt := begun.Cookies()[0]
	kept, err := url.ParseQuery(attempt.Value)
	succeed(t, err)
	equal(t, "where it is to go next", kept.Get("next"), "/x")
	// Another's code must not sign this browser in as them.
	for _, query := range []string{"code=theirs", "code=theirs&state=theirs", "code=theirs&iss=https://evil.example&state=" + to.Query().Get("state")} {
		before := w.issuer.Requests.Load()
		equal(t, "the cookies", len(browser.want(400, "GET /.gateway/callback?"+query, "", "Cookie: "+attempt.Name+"="+attempt.Value).Cookies()), 0)
		equal(t, "the requests to the issuer", w.issuer.Requests.Load(), before)
	}
}

func TestX3852ALinkInUseEndsWithItsSealKey(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t, time.Hour)
	ada, stranger := w.visit(t, gridtest.North, "ada"), w.visit(t, gridtest.North, "")
	ada.want(201, "PUT /f", "text")
	link, _ := ada.share("/f", "1h")
	step := func(name, done string) {
		w.Run("credential", "seal-key", name)
		gridtest.Eventually(t, "every server to take the step", func() error {
			if said, _ := w.Try("credential", "seal-key"); !strings.Contains(said, "Every metadata server and store "+done) {
				return errors.New(said)
			}
			return nil
		})
	}
	step("add", "seals with key 1")
	step("use", "seals with key 2")
	stranger.holds(link, "text")
	step("drop", "has only key 2")
	stranger.eventually(410, "GET "+link)
	stranger.want(410, "GET "+link, "")
}
