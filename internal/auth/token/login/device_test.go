package login

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"os/signal"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/base/config"
)

var tokensMade atomic.Int64

func tokenFor(lifetime time.Duration) string {
	claims := fmt.Appendf(nil, `{"exp":%d,"jti":%d}`, time.Now().Add(lifetime).Unix(), tokensMade.Add(1))
	return "e30." + base64.RawURLEncoding.EncodeToString(claims) + ".e30"
}

// A dueLogin is saved, and has a token that is good but due for renewal.
type dueLogin struct {
	*testing.T
	grid  *config.Grid
	token string
	asked atomic.Int32
}

// newDueLogin's issuer answers with the access token that grant returns, or fails if that is empty.
func newDueLogin(t *testing.T, grant func() string) *dueLogin {
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	d := &dueLogin{T: t, grid: &config.Grid{ID: "grid"}, token: tokenFor(refreshAhead - time.Second)}
	issuer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		d.asked.Add(1)
		w.Header().Set("Content-Type", "application/json")
		fmt.Fprintf(w, `{"access_token":%q,"refresh_token":"second"}`, grant())
	}))
	t.Cleanup(issuer.Close)
	d.must((&Login{Version: savedVersion, Token: d.token, Refresh: "first", TokenURL: issuer.URL}).Save(d.grid))
	return d
}

func (d *dueLogin) must(err error) {
	d.Helper()
	if err != nil {
		d.Fatal(err)
	}
}

func (d *dueLogin) gives(ctx context.Context, want string) {
	d.Helper()
	if got, err := savedToken(ctx, d.grid); got != want || err != nil {
		d.Errorf("the token is %q, %v; want %q", got, err, want)
	}
}

func (d *dueLogin) saved() (*Login, error) {
	path, err := savedPath(d.grid)
	d.must(err)
	return load(path)
}

func (d *dueLogin) keeps(token, refresh string) {
	d.Helper()
	if l, err := d.saved(); err != nil || l.Token != token || l.Refresh != refresh {
		d.Errorf("the saved login is %+v, %v; want %q and %q", l, err, token, refresh)
	}
}

// duringRenewal changes the login while the issuer has yet to answer.
func duringRenewal(t *testing.T, change func(*config.Grid) error) *dueLogin {
	changed := make(chan error, 1)
	d := newDueLogin(t, func() string {
		go func() { changed <- change(&config.Grid{ID: "grid"}) }()
		time.Sleep(200 * time.Millisecond)
		return tokenFor(time.Hour)
	})
	_, err := savedToken(t.Context(), d.grid)
	d.must(err)
	d.must(<-changed)
	return d
}

func TestX3021ARenewalUndoesNeitherALogoutNorALogin(t *testing.T) {
	if l, err := duringRenewal(t, Forget).saved(); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("after a logout, the login is %+v, %v", l, err)
	}
	other := &Login{Version: savedVersion, Token: tokenFor(time.Hour), Refresh: "other"}
	duringRenewal(t, other.Save).keeps(other.Token, "other")
}

func TestX3020ARenewalIsSavedThoughItsCallerGivesUp(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	next := tokenFor(time.Hour)
	d := newDueLogin(t, func() string {
		cancel()
		time.Sleep(100 * time.Millisecond)
		return next
	})
	d.gives(ctx, next)
	d.keeps(next, "second")
}

func TestX3022ARefreshTokenIsSpentOnlyIfTheNextCanBeSaved(t *testing.T) {
	// The limit binds a whole process, and `go test` has this one keep a log.
	if os.Getenv("TWINFS_TEST_ALONE") == "" {
		alone := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		alone.Env = append(os.Environ(), "TWINFS_TEST_ALONE=1")
		if out, err := alone.CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, out)
		}
		return
	}
	next := tokenFor(time.Hour)
	d := newDueLogin(t, func() string { return next })
	var limit syscall.Rlimit
	d.must(syscall.Getrlimit(syscall.RLIMIT_FSIZE, &limit))
	d.must(syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Max: limit.Max}))
	got, err := savedToken(t.Context(), d.grid)
	d.must(syscall.Setrlimit(syscall.RLIMIT_FSIZE, &limit))
	if got != d.token || err != nil || d.asked.Load() != 0 {
		t.Errorf("with no room, the issuer was asked %d times, and the token is %q, %v", d.asked.Load(), got, err)
	}
	lastFailure.Store(nil) // as in the next command
	d.gives(t.Context(), next)
	d.keeps(next, "second")
}

func TestX3023AFailingIssuerIsNotAskedTwiceWhileTheTokenIsGood(t *testing.T) {
	d := newDueLogin(t, func() string { return "" })
	d.gives(t.Context(), d.token)
	d.gives(t.Context(), d.token)
	if d.asked.Load() != 1 {
		t.Errorf("it was asked %d times", d.asked.Load())
	}
}

func TestX3360AnOpaqueRenewalKeepsTheTokenThatIsGood(t *testing.T) {
	d := newDueLogin(t, func() string { return "opaque" })
	d.gives(t.Context(), d.token)
	d.keeps(d.token, "second")
}

func TestX3535ATurnWaitsForTheLockThatAnotherMachineWouldSee(t *testing.T) {
	path := t.TempDir() + "/login.json"
	other, err := os.Create(path)
	if err := errors.Join(err, syscall.Flock(int(other.Fd()), syscall.LOCK_EX)); err != nil {
		t.Fatal(err)
	}
	brief, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if err := inTurn(brief, path, func() error { return nil }); !errors.Is(err, errRenewing) {
		t.Errorf("while another had the turn, it gave %v", err)
	}
	if err := errors.Join(other.Close(), inTurn(t.Context(), path, func() error { return nil })); err != nil {
		t.Error(err)
	}
}

func TestX3763AHangUpWaitsForARenewalToBeSaved(t *testing.T) {
	if os.Getenv("TWINFS_TEST_ALONE") != "" {
		DelayHangUps()
		_, _ = savedToken(t.Context(), &config.Grid{ID: "grid"})
		time.Sleep(time.Minute)
		return
	}
	if signal.Ignored(syscall.SIGHUP) { // or the command would ignore it too
		signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP)
	}
	next, started := tokenFor(time.Hour), make(chan *os.Process, 1)
	d := newDueLogin(t, func() string {
		_ = (<-started).Signal(syscall.SIGHUP)
		time.Sleep(200 * time.Millisecond)
		return next
	})
	command := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), "TWINFS_TEST_ALONE=1")
	d.must(command.Start())
	started <- command.Process
	if err := command.Wait(); fmt.Sprint(err) != "signal: hangup" {
		t.Errorf("the command ended with %v", err)
	}
	d.keeps(next, "second")
}
