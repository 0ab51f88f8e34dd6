package access

import (
	"bufio"
	"crypto/ed25519"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/base/durable"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/test/gridtest"
)

// A shell runs commands as a user who has the given variables and no others.
type shell struct {
	*world
	t   *testing.T
	env []string
}

func (w *world) shell(t *testing.T, env ...string) shell {
	home := t.TempDir()
	return shell{w, t, append([]string{"BEARER_TOKEN=", "BEARER_TOKEN_FILE=", "XDG_CONFIG_HOME=" + home, "XDG_RUNTIME_DIR=" + home}, env...)}
}

func (s shell) command(args ...string) *exec.Cmd {
	cmd := s.Command(args...)
	cmd.Env = append(cmd.Env, s.env...)
	return cmd
}

func (s shell) says(want string, args ...string) {
	s.t.Helper()
	if output, err := s.command(args...).CombinedOutput(); !strings.Contains(string(output), want) {
		s.t.Errorf("twinfs %q says %q (%v), want %q", args, output, err, want)
	}
}

func TestTokens(t *testing.T) {
	t.Parallel()
	w := newWorld(t, time.Hour)
	for name, test := range map[string]func(*testing.T, *world){
		"are found in the usual places":   testDiscovery,
		"are held to their scopes":        testScopes,
		"are refused when bad":            testBadTokens,
		"are all that a guest may ask of": testGuests,
	} {
		t.Run(name, func(t *testing.T) { test(t, w) })
	}
	t.Run("are revoked with their user's credentials", func(t *testing.T) {
		old := w.bearer(t, w.issuer.Token(nil))
		old.want(200, "GET /", "")
		w.Run("credential", "revoke", "user/ada")
		old.want(401, "GET /", "")
		w.bearer(t, w.issuer.Token(claims{"iat": time.Now().Unix() + 1})).want(200, "GET /", "")
	})
}

func testDiscovery(t *testing.T, w *world) {
	dir := t.TempDir()
	named, lying := filepath.Join(dir, "named"), filepath.Join(dir, fmt.Sprint("bt_u", os.Geteuid()))
	succeed(t, os.WriteFile(named, []byte(w.issuer.Token(claims{"scope": "read:/named"})+"\n"), 0o600))
	succeed(t, os.WriteFile(lying, []byte(w.issuer.Token(claims{"scope": "read:/lying"})), 0o600))
	env := []string{"XDG_RUNTIME_DIR=" + dir, "BEARER_TOKEN_FILE=" + named, "BEARER_TOKEN=" + w.issuer.Token(claims{"scope": "read:/given"})}
	for n, want := range []string{"admin/admin", "read:/lying", "read:/named", "read:/given"} {
		w.shell(t, env[:n]...).says(want, "whoami")
	}
	w.shell(t, env...).says("user/bob", "whoami", "--credential", "bob")
	// A bad token must not fall back on the administrator's credential.
	w.shell(t, "BEARER_TOKEN=junk").says("not from an issuer", "ls", "/")
}

func testScopes(t *testing.T, w *world) {
	ada := w.visit(t, gridtest.North, "ada")
	for _, dir := range []string{"/in", "/out", "/drop"} {
		ada.want(201, "MKCOL "+dir, "")
		ada.want(201, "PUT "+dir+"/f", "secret")
	}
	admin, owner := w.Client(gridtest.North), w.ClientOf("ada", gridtest.North)
	succeed(t, owner.Symlink(t.Context(), "../out/f", "/in/relative"))
	succeed(t, owner.Symlink(t.Context(), "/out", "/in/absolute"))

	token := w.issuer.Token(claims{"scope": "storage.read:/in storage.modify:/in storage.create:/drop"})
	job := w.bearer(t, token)
	job.holds("/in/f", "secret")
	job.want(207, "PROPFIND /in", "", "Depth: 1")
	job.want(204, "PUT /in/f", "changed")
	for _, size := range []int{1, 1 << 20} {
		job.want(201, fmt.Sprint("PUT /drop/new", size), string(make([]byte, size)))
	}
	equal(t, "the size that an uploader sees", job.want(200, "HEAD /drop/new1", "").ContentLength, 1)
	for _, request := range []string{
		"GET /out/f", "GET /out/missing", "GET /", "GET /in/relative", "GET /in/absolute/f", "GET /in/../out/f", "PUT /in/relative",
		"GET /drop/f", "PUT /drop/f", "PUT /drop/new1", "DELETE /drop/f", "MOVE /drop/f", "COPY /out/f", "MKCOL /new",
	} {
		job.want(403, request, "", "Destination: /in/x")
	}
	s := w.shell(t, "BEARER_TOKEN="+token)
	s.says("changed", "cat", "/in/f")
	s.says("scopes do not allow", "cat", "/out/f")
	s.says("scopes do not allow", "user", "add", "mallory")

	succeed(t, admin.LimitProject(t.Context(), "/in", client.Limits{Files: new(int64(777))}))
	ada.want(201, "MKCOL /in/deep", "")
	s.says("KIND", "quota")
	s.says(`"name":"/in"`, "quota", "/in/deep", "--json")
}

func testBadTokens(t *testing.T, w *world) {
	good := w.issuer.Token(nil)
	for _, token := range []string{
		w.issuer.Token(claims{"exp": time.Now().Unix() - 1}), w.issuer.Token(claims{"aud": "elsewhere"}),
		w.issuer.Token(claims{"iss": "https://example.org"}), good[:len(good)-8] + "AAAAAAAA",
		"eyJhbGciOiJub25lIn0." + strings.Split(good, ".")[1] + ".",
	} {
		w.bearer(t, token).want(401, "GET /", "")
	}
}

// A stolen gateway can be any user whose certificate it has seen, and no one else.
func testGuests(t *testing.T, w *world) {
	grid := w.Config()
	certificateOf := func(name string) []byte { return w.visit(t, gridtest.North, name).tls.Certificates[0].Certificate[0] }
	redeem := func(from string, certificate []byte) (*wire.ShortLivedCertificate, error) {
		dialer, err := transport.NewDialer(grid, grid.Credential(from), "")
		succeed(t, err)
		channel, err := dialer.Dial(grid.Metas()[0])
		succeed(t, err)
		defer channel.Close()
		return wire.NewIssuerClient(channel).Redeem(t.Context(), &wire.Proof{PublicKey: make([]byte, ed25519.PublicKeySize), Certificate: certificate})
	}
	issued, err := redeem("northgate-gateway", certificateOf("bob"))
	succeed(t, err)
	grid.Gateways[0].Admins = false
	succeed(t, grid.Save())
	for _, c := range []struct {
		from        string
		certificate []byte
	}{
		{"guest", certificateOf("bob")}, {"ada", certificateOf("bob")},
		{"northgate-gateway", certificateOf("admin")}, {"northgate-gateway", issued.Certificate}, {"northgate-gateway", nil},
	} {
		if _, err := redeem(c.from, c.certificate); wire.KindOf(transport.FromError(err)) != wire.Unauthorized {
			t.Errorf("%s, asking for a short-lived certificate that is not its due: %v", c.from, err)
		}
	}
	for _, name := range []string{"guest", "northgate-gateway"} {
		w.shell(t).says("may only ask for short-lived certificates", "ls", "/", "--credential", name)
	}
}

func (s shell) logIn(scopes ...string) {
	s.logInBy(s.issuer.Approve, "--scope", scopes[0], "--scope", scopes[1])
}

func (s shell) logInBy(approve func(code string), flags ...string) {
	cmd := s.command(append([]string{"login"}, flags...)...)
	out, err := cmd.StdoutPipe()
	succeed(s.t, err)
	cmd.Stderr = cmd.Stdout
	succeed(s.t, cmd.Start())
	var said []string
	for lines := bufio.NewScanner(out); lines.Scan(); said = append(said, lines.Text()) {
		if _, code, ok := strings.Cut(lines.Text(), "confirm the code "); ok {
			approve(code)
		}
	}
	if err := cmd.Wait(); err != nil {
		s.t.Fatalf("twinfs login: %v: %q", err, said)
	}
}

func (s shell) mount() string {
	dir := filepath.Join(s.Dir, "mnt", filepath.Base(s.t.TempDir()))
	succeed(s.t, os.Mkdir(dir, 0o755))
	cmd := s.command("mount", dir)
	cmd.Stderr = s.t.Output()
	succeed(s.t, cmd.Start())
	s.t.Cleanup(func() { cmd.Process.Signal(syscall.SIGTERM); cmd.Wait() })
	gridtest.Eventually(s.t, "the mount", func() error { _, err := os.Stat(dir + "/work"); return err })
	return dir
}

// saveFor saves files with no failure allowed, and keeps one open throughout.
func saveFor(t *testing.T, dir string, d time.Duration, between func()) {
	kept, err := os.Create(dir + "/kept")
	succeed(t, err)
	for end, i := time.Now().Add(d), 0; time.Now().Before(end); i++ {
		succeed(t, os.WriteFile(fmt.Sprint(dir, "/f", i), make([]byte, i%2*300<<10), 0o644))
		_, err = kept.WriteString("line\n")
		succeed(t, err)
		between()
		time.Sleep(100 * time.Millisecond)
	}
	succeed(t, kept.Close())
}

const shortLife = 5 * time.Second

func TestALoginOutlivesItsTokens(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t, shortLife)
	s := w.shell(t)
	s.logIn("storage.read:/", "storage.modify:/work")
	s.says("user/ada", "whoami")
	s.says("", "mkdir", "/work")
	s.says("scopes do not allow", "mkdir", "/play")
	token, err := s.command("token").Output()
	succeed(t, err)
	first := w.bearer(t, strings.TrimSpace(string(token)))
	first.want(200, "GET /work", "")
	t.Run("on a mount", func(t *testing.T) {
		gridtest.NeedFUSE(t)
		saveFor(t, shell{w, t, s.env}.mount()+"/work", 2*shortLife, func() {})
	})
	first.eventually(401, "GET /work")
	s.says("work", "ls", "/")
	s.says("", "logout")
	s.says("no token", "token")
}

func TestAMountFollowsItsTokenFile(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	gridtest.NeedFUSE(t)
	w := newWorld(t, time.Hour)
	w.Run("mkdir", "/work", "--credential", "ada")
	file := filepath.Join(t.TempDir(), "token")
	renew := func() {
		token := w.issuer.Token(claims{"scope": "storage.create:/work", "exp": time.Now().Add(shortLife).Unix()})
		succeed(t, durable.WriteFile(file, []byte(token), 0o600))
	}
	renew()
	dir := w.shell(t, "BEARER_TOKEN_FILE="+file).mount() + "/work"
	saveFor(t, dir, shortLife+time.Second, renew)
	if _, err := os.ReadFile(dir + "/kept"); !os.IsPermission(err) {
		t.Errorf("reading with only the right to create: %v", err)
	}
	gridtest.Eventually(t, "the last token to expire", func() error {
		if _, err := os.Stat(dir + "/kept"); err == nil {
			return os.ErrExist
		}
		return nil
	})
	gridtest.Eventually(t, "a new token to be taken up", func() error {
		renew()
		return os.WriteFile(dir+"/late", nil, 0o644)
	})
}

// The page asks again after a refusal, but takes a file that is left out for one that cannot be described.
func TestX464ATokenThatExpiresLeavesNoFileOutOfADescription(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t, time.Hour)
	w.visit(t, gridtest.North, "ada").want(201, "PUT /f", "data")
	names, expires := `["f"`+strings.Repeat(`,"f"`, 199)+"]", time.Now().Add(4*time.Second).Truncate(time.Second)
	ada := w.bearer(t, w.issuer.Token(claims{"exp": expires.Unix()}))
	var askers sync.WaitGroup
	for range 2 {
		askers.Go(func() {
			for time.Now().Before(expires) {
				r, err := ada.try("POST /?do=describe", strings.NewReader(names))
				if err == nil && r.StatusCode == 200 && strings.Contains(r.body, "null") {
					t.Errorf("%d files were left out", strings.Count(r.body, "null"))
				}
			}
		})
	}
	askers.Wait()
}
