package access

import (
	"bytes"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/test/gridtest"
)

const (
	glewlwydSchema = "share/dbconfig-common/data/glewlwyd/install/sqlite3"
	glewlwydConfig = `bind_address="127.0.0.1"
port=%[1]s
external_url="http://127.0.0.1:%[1]s"
api_prefix="api"
login_url="login.html"
log_mode="console"
log_level="WARNING"
cookie_secure=0
hash_algorithm="SHA512"
user_module_path="%[3]s/lib/glewlwyd/user"
client_module_path="%[3]s/lib/glewlwyd/client"
user_auth_scheme_module_path="%[3]s/lib/glewlwyd/scheme"
plugin_module_path="%[3]s/lib/glewlwyd/plugin"
database={ type="sqlite3"; path="%[2]s" }
`
	// providerScopes is in the order in which twinfs asks. Glewlwyd makes it the audience of its tokens.
	providerScopes = "offline_access openid storage.modify:/work storage.read:/"
)

type object = map[string]any

// A provider is Glewlwyd, an OpenID provider that was written elsewhere. It knows ada, who has agreed to twinfs's scopes.
type provider struct {
	t   *testing.T
	api string
	ada *http.Client // her browser, which is signed in
}

func startProvider(t *testing.T, tokenLife time.Duration, redirect string) *provider {
	gridtest.Need(t, "glewlwyd", "sqlite3")
	program, err := exec.LookPath("glewlwyd")
	succeed(t, err)
	program, err = filepath.EvalSymlinks(program) // Debian's package may only have been unpacked
	succeed(t, err)
	usr := filepath.Dir(filepath.Dir(program))
	schema, err := os.ReadFile(filepath.Join(usr, glewlwydSchema))
	succeed(t, err)
	address, dir := gridtest.FreeAddress(t), t.TempDir()
	_, port, _ := net.SplitHostPort(address)
	database, file := filepath.Join(dir, "db"), filepath.Join(dir, "glewlwyd.conf")
	gridtest.RunTool(t, "PRAGMA synchronous=OFF;\n"+string(schema), "sqlite3", database)
	succeed(t, os.WriteFile(file, fmt.Appendf(nil, glewlwydConfig, port, database, usr), 0o600))
	server := exec.CommandContext(t.Context(), program, "--config-file", file)
	server.Stdout, server.Stderr = t.Output(), t.Output()
	succeed(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() }) // the test's context has killed it

	p := &provider{t: t, api: "http://" + address + "/api"}
	gridtest.Eventually(t, "the provider", func() error {
		conn, err := net.Dial("tcp", address)
		if err != nil {
			return err
		}
		return conn.Close()
	})
	p.setUp(tokenLife, redirect)
	return p
}

func (p *provider) setUp(tokenLife time.Duration, redirect string) {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	succeed(p.t, err)
	public, err := x509.MarshalPKIXPublicKey(key.Public())
	succeed(p.t, err)
	admin, scopes := p.signIn("admin", "password"), strings.Fields(providerScopes)
	for _, scope := range scopes {
		if scope != "openid" {
			p.send(admin, "POST /scope/", object{"name": scope, "password_required": true})
		}
	}
	p.send(admin, "POST /mod/plugin/", object{"module": "oidc", "name": "oidc", "parameters": object{
		"iss": p.api + "/oidc", "jwt-type": "rsa", "jwt-key-size": "256", "jwks-show": true, "allowed-scope": scopes,
		"key":  string(pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)})),
		"cert": string(pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: public})),

		"access-token-duration": int(tokenLife.Seconds()), "refresh-token-duration": 3600, "code-duration": 600,
		"refresh-token-one-use": "always", "pkce-allowed": true, "pkce-required": true, "device-authorization-interval": 1,
		"auth-type-code-enabled": true, "auth-type-refresh-enabled": true, "auth-type-device-enabled": true,
	}})
	p.send(admin, "POST /user/", object{"username": "ada", "password": "analytical", "enabled": true, "scope": append(scopes, "g_profile")})
	p.send(admin, "POST /client/", object{
		"client_id": "twinfs", "enabled": true, "confidential": false, "redirect_uri": []string{redirect}, "scope": []string{},
		"authorization_type": []string{"code", "refresh_token", "device_authorization"},
	})
	p.ada = p.signIn("ada", "analytical")
	p.send(p.ada, "PUT /auth/grant/twinfs", object{"scope": providerScopes})
}

func (p *provider) trust() config.Issuer {
	return config.Issuer{
		URL: p.api + "/oidc", Audiences: []string{providerScopes}, BasePath: "/", DefaultUser: "ada", ClientID: "twinfs",
		Scopes: []string{"storage.modify:/work", "storage.read:/"},
	}
}

func (p *provider) signIn(name, password string) *http.Client {
	jar, err := cookiejar.New(nil)
	succeed(p.t, err)
	browser := &http.Client{Jar: jar, Timeout: gridtest.Patience, CheckRedirect: stayPut}
	p.send(browser, "POST /auth/", object{"username": name, "password": password})
	return browser
}

func stayPut(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }

// send makes a request such as "POST /auth/", which must succeed. It returns the answer's body and its redirection.
func (p *provider) send(as *http.Client, request string, body object) (answer []byte, next string) {
	p.t.Helper()
	method, path, _ := strings.Cut(request, " ")
	var text []byte
	var err error
	if body != nil {
		text, err = json.Marshal(body)
		succeed(p.t, err)
	}
	r, err := http.NewRequestWithContext(p.t.Context(), method, p.api+path, bytes.NewReader(text))
	succeed(p.t, err)
	r.Header.Set("Content-Type", "application/json")
	response, err := as.Do(r)
	succeed(p.t, err)
	defer response.Body.Close()
	answer, err = io.ReadAll(response.Body)
	if err != nil || response.StatusCode >= http.StatusBadRequest {
		p.t.Fatalf("%s at the provider: %s, %v: %s", request, response.Status, err, answer)
	}
	return answer, response.Header.Get("Location")
}

// approve does what ada would at an address of the provider's, and returns where it sends her.
func (p *provider) approve(address string) string {
	p.t.Helper()
	_, next := p.send(p.ada, "GET "+strings.TrimPrefix(address, p.api)+"&g_continue", nil)
	return next
}

// endLogins has ada withdraw every refresh token.
func (p *provider) endLogins() {
	answer, _ := p.send(p.ada, "GET /oidc/token?limit=1000", nil)
	var tokens []struct {
		Hash    string `json:"token_hash"`
		Enabled bool   `json:"enabled"`
	}
	succeed(p.t, json.Unmarshal(answer, &tokens))
	for _, token := range tokens {
		if token.Enabled {
			p.send(p.ada, "DELETE /oidc/token/"+url.QueryEscape(token.Hash), nil)
		}
	}
}

func TestSigningInWithARealProvider(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	const tokenLife = 10 * time.Second
	w := newWorld(t, time.Hour)
	browser := w.visit(t, gridtest.North, "")
	p := startProvider(t, tokenLife, browser.url+"/.gateway/callback")
	grid := w.Config()
	grid.Issuers = []config.Issuer{p.trust()}
	succeed(t, grid.Save())

	s := w.shell(t)
	s.logInBy(func(code string) { p.approve(p.api + "/oidc/device?code=" + code) })
	s.says("user/ada", "whoami")
	s.says("", "mkdir", "/work")
	s.says("scopes do not allow", "mkdir", "/play")

	jar, err := cookiejar.New(nil)
	succeed(t, err)
	browser.http.Jar, browser.http.CheckRedirect = jar, stayPut
	begun := browser.want(303, "GET /.gateway/login?issuer="+url.QueryEscape(p.trust().URL), "")
	browser.want(303, "GET "+strings.TrimPrefix(p.approve(begun.Header.Get("Location")), browser.url), "")
	browser.want(201, "PUT /work/f", "text", "Sec-Fetch-Site: same-origin")

	token, err := s.command("token").Output()
	succeed(t, err)
	first := w.bearer(t, strings.TrimSpace(string(token)))
	first.holds("/work/f", "text")
	first.eventually(401, "GET /work/f")
	s.says("text", "cat", "/work/f")
	browser.eventually(401, "GET /work/f")
	browser.want(200, "POST /.gateway/renew", "", "Sec-Fetch-Site: same-origin") // as the page does
	browser.holds("/work/f", "text")

	p.endLogins()
	browser.want(400, "POST /.gateway/renew", "", "Sec-Fetch-Site: same-origin")
	gridtest.Eventually(t, "the command's login to end", func() error {
		if said, _ := s.command("cat", "/work/f").CombinedOutput(); !bytes.Contains(said, []byte("run `twinfs login` again")) {
			return fmt.Errorf("it says %q", said)
		}
		return nil
	})
}
