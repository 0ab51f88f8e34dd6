// Package access tests the ways into a whole grid that need no credential of its own
// making, or no mount: tokens, logins and the gateway.
package access

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/auth/token/testissuer"
	"github.com/twinfs/twinfs/test/gridtest"
)

func TestMain(m *testing.M) { gridtest.Main(m) }

type claims = testissuer.Claims

// A world is a grid with the users ada and bob, and an issuer that vouches for Ada.
type world struct {
	*gridtest.Grid
	issuer *testissuer.Issuer
}

func newWorld(t *testing.T, tokenLife time.Duration, flags ...string) *world {
	w := &world{gridtest.Start(t, append([]string{"--mounts=0", "--stores=2", "--rtt=1ms"}, flags...)...), testissuer.Start(t, tokenLife)}
	grid := w.Config()
	grid.Issuers = append(grid.Issuers, w.issuer.Trust("ada"))
	succeed(t, grid.Save())
	for _, name := range []string{"ada", "bob"} {
		w.Run("user", "add", name)
		w.Run("credential", "issue", "user/"+name)
	}
	return w
}

// A visitor makes requests of one site's gateway.
type visitor struct {
	*testing.T
	url, token string
	tls        *tls.Config
	http       *http.Client
}

// visit shows the named credential as its certificate, if there is one.
func (w *world) visit(t *testing.T, site, credential string) *visitor {
	grid := w.Config()
	gateway, _ := grid.Gateway(site + "-gateway")
	path, _ := grid.WebCertificate(gateway.Name)
	text, err := os.ReadFile(path)
	succeed(t, err)
	v := &visitor{T: t, url: gateway.URL(), tls: &tls.Config{RootCAs: x509.NewCertPool()}}
	v.tls.RootCAs.AppendCertsFromPEM(text)
	if credential != "" {
		pair, err := tls.LoadX509KeyPair(grid.Credential(credential), grid.Credential(credential))
		succeed(t, err)
		v.tls.Certificates = []tls.Certificate{pair}
	}
	v.http = &http.Client{Transport: &http.Transport{TLSClientConfig: v.tls.Clone(), ForceAttemptHTTP2: true}, Timeout: gridtest.Patience}
	t.Cleanup(v.http.CloseIdleConnections)
	return v
}

func (w *world) bearer(t *testing.T, token string) *visitor {
	v := w.visit(t, gridtest.North, "")
	v.token = token
	return v
}

type reply struct {
	*http.Response
	body string
}

// try sends a request such as "GET /a", with headers such as "Depth: 1".
func (v *visitor) try(request string, body io.Reader, headers ...string) (reply, error) {
	method, path, _ := strings.Cut(request, " ")
	r, err := http.NewRequestWithContext(v.Context(), method, v.url+path, body)
	if err != nil {
		return reply{}, err
	}
	if v.token != "" {
		r.Header.Set("Authorization", "Bearer "+v.token)
	}
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		r.Header.Add(name, value)
	}
	response, err := v.http.Do(r)
	if err != nil {
		return reply{}, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	return reply{response, string(text)}, err
}

func (v *visitor) want(status int, request, body string, headers ...string) reply {
	v.Helper()
	r, err := v.try(request, strings.NewReader(body), headers...)
	succeed(v.T, err)
	if r.StatusCode != status {
		v.Fatalf("%s %q: got %s, want %d: %.300s", request, headers, r.Status, status, r.body)
	}
	return r
}

func (v *visitor) holds(path, contents string) {
	v.Helper()
	equal(v.T, path, v.want(200, "GET "+path, "").body, contents)
}

func equal[T comparable](t *testing.T, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("%s is %.300v, want %.300v", what, any(got), any(want))
	}
}

func succeed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
