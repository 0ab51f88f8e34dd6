package access

import (
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/twinfs/twinfs/test/gridtest"
)

// allowCopies lets each gateway copy with both, and with the servers given. It returns a folder with all their certificates.
func (w *world) allowCopies(t *testing.T, servers ...*httptest.Server) string {
	grid, authorities := w.Config(), t.TempDir()
	var hosts []string
	for _, gateway := range grid.Gateways {
		path, _ := grid.WebCertificate(gateway.Name)
		succeed(t, os.Symlink(path, filepath.Join(authorities, gateway.Name+".pem")))
		hosts = append(hosts, gateway.Address)
	}
	for i, s := range servers {
		text := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: s.Certificate().Raw})
		succeed(t, os.WriteFile(filepath.Join(authorities, fmt.Sprint(i, ".pem")), text, 0o600))
		hosts = append(hosts, s.Listener.Addr().String())
	}
	for i := range grid.Gateways {
		grid.Gateways[i].CopyHosts, grid.Gateways[i].CopyAuthorities = hosts, authorities
	}
	succeed(t, grid.Save())
	return authorities
}

// copies asks for a third-party copy, and checks its last line.
func (v *visitor) copies(outcome, path string, headers ...string) {
	v.Helper()
	report := v.want(202, "COPY "+path, "", headers...).body
	markers, last, _ := strings.Cut(report[strings.LastIndex(report, "Perf Marker"):], "End\n")
	if !strings.Contains(last, outcome) || strings.Count(last, "\n") != 1 || !strings.Contains(markers, "Stripe Bytes Transferred: ") {
		v.Errorf("COPY %s %q should end with %q:\n%s", path, headers, outcome, report)
	}
}

func testThirdPartyCopy(t *testing.T, w *world) {
	var strayed atomic.Int64
	forbidden := httptest.NewTLSServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { strayed.Add(1) }))
	defer forbidden.Close()
	other := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/redirect":
			http.Redirect(w, r, r.FormValue("to"), http.StatusFound)
		case "/short":
			w.Header().Set("Content-Length", "100")
		case "/damaged":
			w.Header().Set("Digest", "adler32=00000001")
			io.Copy(io.Discard, r.Body)
		case "/page", "/page/":
			w.Header().Set("Content-Type", "text/html")
		case "/secrets":
			fmt.Fprint(w, r.Header.Get("Authorization"), len(r.TLS.PeerCertificates))
		}
		io.WriteString(w, "text")
	}))
	defer other.Close()
	w.allowCopies(t, other)
	ada, south := w.bearer(t, w.issuer.Token(nil)), w.visit(t, gridtest.South, "ada")
	token, contents := "TransferHeaderAuthorization: Bearer "+ada.token, strings.Repeat("0123456789", 300_000)
	const strictly = "RequireChecksumVerification: true"
	ada.want(201, "PUT /source", contents)

	ada.copies("success", "/pulled", "Source: "+other.URL+"/redirect?to="+south.url+"/source", token, strictly)
	ada.copies("success", "/source", "Destination: "+other.URL+"/redirect?to="+south.url+"/pushed", token, strictly)
	south.holds("/pulled", contents)
	south.holds("/pushed", contents)
	ada.copies("success", "/shown", "Source: "+other.URL+"/secrets")
	ada.holds("/shown", "0text")

	for _, header := range []string{"Source: ", "Destination: "} {
		ada.want(403, "COPY /pulled", "", header+forbidden.URL)
		ada.want(403, "COPY /pulled", "", header+strings.Replace(other.URL, "https", "http", 1))
		ada.copies("copy_hosts", "/pulled", header+other.URL+"/redirect?to="+forbidden.URL)
		ada.copies("https://", "/pulled", header+other.URL+"/redirect?to=http://"+other.Listener.Addr().String())
		ada.copies("HTTP 401", "/pulled", header+south.url+"/source")
		ada.copies("adler32", "/pulled", header+other.URL+"/damaged", strictly)
	}
	equal(t, "the requests to a host that is not allowed", strayed.Load(), 0)
	ada.copies("unexpected EOF", "/pulled", "Source: "+other.URL+"/short")
	ada.want(201, "MKCOL /folder", "")
	ada.copies("is a directory", "/pulled", "Source: "+south.url+"/folder", token)
	ada.copies("is a directory", "/pulled", "Source: "+other.URL+"/redirect?to=/page/")
	ada.copies("success", "/page", "Source: "+other.URL+"/page")
	ada.copies("no digest", "/pulled", "Source: "+other.URL, strictly)
	ada.copies("HTTP 412", "/source", "Destination: "+south.url+"/shown", token, "Overwrite: F")
	ada.want(412, "COPY /pulled", "", "Source: "+other.URL, "Overwrite: F")
	ada.want(409, "COPY /no/such/place", "", "Source: "+other.URL)
	ada.want(400, "COPY /pulled", "", "Source: "+other.URL, "Credential: gridsite")
	w.visit(t, gridtest.North, "bob").copies("permission denied", "/pulled", "Source: "+other.URL)
	south.holds("/pulled", contents)
}

func testGridTools(t *testing.T, w *world) {
	gridtest.Need(t, "davix-ls", "gfal-copy", "openssl")
	authorities, token := w.allowCopies(t), w.issuer.Token(nil)
	run(t, nil, "openssl", "rehash", authorities)
	gfal := func(command string, args ...string) string {
		return run(t, []string{"GFAL_PYTHONBIN=/usr/bin/python3", "X509_CERT_DIR=" + authorities, "BEARER_TOKEN=" + token}, "gfal-"+command, args...)
	}
	north := strings.Replace(w.Status().Gateways["northgate-gateway"], "https", "davs", 1)
	south := strings.Replace(w.Status().Gateways["southmere-gateway"], "https", "davs", 1)
	local, back := t.TempDir(), filepath.Join(t.TempDir(), "back")
	succeed(t, os.Mkdir(filepath.Join(local, "sub"), 0o755))
	for name, times := range map[string]int{"empty": 0, "run-1.root": 1, "sub/run-2.root": 300_000} {
		succeed(t, os.WriteFile(filepath.Join(local, name), []byte(strings.Repeat("Wikipedia", times)), 0o600))
	}

	gfal("copy", "-r", "-K", "adler32", "file://"+local, north+"/gfal")
	equal(t, "gfal's list", gfal("ls", south+"/gfal"), "empty\nrun-1.root\nsub\n")
	equal(t, "gfal's digest", gfal("sum", south+"/gfal/run-1.root", "adler32"), south+"/gfal/run-1.root 11e60398\n")
	long := run(t, nil, "davix-ls", "-l", "--capath", authorities, "-H", "Authorization: Bearer "+token, south+"/gfal")
	if !strings.Contains(long, "-rw-r--r-- 0     9 ") || !strings.Contains(long, "drwxr-xr-x") {
		t.Errorf("davix's list:\n%s", long)
	}
	gfal("copy", "-r", "-K", "adler32", "--copy-mode", "pull", north+"/gfal", south+"/gfal-pulled")
	gfal("copy", "-r", "-K", "adler32", "--copy-mode", "push", south+"/gfal-pulled", north+"/gfal-pushed")
	gfal("copy", "-r", "--copy-mode", "push", north+"/gfal-pushed", north+"/gfal-here")
	gfal("copy", "-r", north+"/gfal-here", "file://"+back)
	run(t, nil, "diff", "-r", local, back)
	gfal("rm", "-r", north+"/gfal")
	w.visit(t, gridtest.North, "ada").want(404, "GET /gfal", "")
}
