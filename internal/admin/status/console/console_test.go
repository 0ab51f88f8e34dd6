package console

import (
	"context"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const password = "a long enough password"

var sites = [2]string{"northgate", "southmere"}

// start serves a report, and returns the console's address.
func start(t *testing.T, login Login, report *status.Report) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	served := make(chan error)
	go func() {
		served <- Serve(t.Context(), listener, Options{
			Grid: &config.Grid{Sites: sites}, Login: login, Log: slog.New(slog.DiscardHandler),
			Report: func(context.Context) *status.Report { return report },
			Activity: func(context.Context) (status.Activity, error) {
				return status.Activity{Counts: []*wire.Activity{
					{Account: "centre/harwell", Uid: 1000, Machine: "10.0.0.7", Mount: "node7:/<b>data", Requests: 1200, Deletions: 7},
					{Account: "centre/harwell", Uid: 1000, Machine: "10.0.0.7", Mount: "node7:/home", Requests: 34, Bytes: 2048},
				}}, nil
			},
		})
	}()
	t.Cleanup(func() {
		if err := <-served; err != nil {
			t.Error(err)
		}
	})
	return listener.Addr().String()
}

func fetch(t *testing.T, client *http.Client, method, url, host string) (int, string) {
	t.Helper()
	request, _ := http.NewRequestWithContext(t.Context(), method, url, nil)
	request.Host = host
	response, err := client.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(body)
}

var paths = []string{"/", "/main.js", "/view.json", "/status.json", "/metrics"}

func TestAPageThatRebindsItsNameToLoopbackGetsNothing(t *testing.T) {
	address := start(t, Login{}, twoSite(3))
	for host, want := range map[string]int{
		address: 200, "localhost:8080": 200, "[::1]:8080": 200,
		"evil.example": 403, "localhost.evil.example:80": 403, "127.0.0.1.evil.example": 403,
	} {
		for _, path := range paths {
			if got, _ := fetch(t, http.DefaultClient, "GET", "http://"+address+path, host); got != want {
				t.Errorf("%s as %s: %d, want %d", path, host, got, want)
			}
		}
	}
	if got, _ := fetch(t, http.DefaultClient, "POST", "http://"+address+"/view.json", ""); got != http.StatusMethodNotAllowed {
		t.Errorf("a POST got %d", got)
	}
}

func TestEverythingIsBehindTheLogin(t *testing.T) {
	lender := httptest.NewTLSServer(nil) // of a certificate, and a client that trusts it
	defer lender.Close()
	login := Login{Password: password, Certificate: &lender.TLS.Certificates[0]}
	address := start(t, login, twoSite(3))
	for user, want := range map[string]int{"": 401, "ada:@": 401, "ada:wrong@": 401, "ada:" + strings.ReplaceAll(password, " ", "%20") + "@": 200} {
		for _, path := range paths {
			if got, body := fetch(t, lender.Client(), "GET", "https://"+user+address+path, "grid.example"); got != want {
				t.Errorf("%s as %q: %d, want %d: %s", path, user, got, want, body)
			}
		}
	}

	for _, open := range []Login{{}, {Password: password}, {Certificate: login.Certificate}, {"short", login.Certificate}} {
		for _, address := range []string{"[::]:7480", "0.0.0.0:7480", "192.0.2.1:7480"} {
			if open.Check(address) == nil {
				t.Errorf("%s may be served with the password %q", address, open.Password)
			}
		}
	}
	if err := login.Check("[::]:7480"); err != nil {
		t.Error(err)
	}
}

func TestRatesDoNotSpanTwoPrimaries(t *testing.T) {
	var h history
	now := time.Unix(0, 0)
	read := func(boot, fast, all, link uint64) *rates {
		now = now.Add(time.Second)
		h.add(now, &status.Report{Traffic: &wire.Traffic{
			Boot: boot, Saves: all, LinkBytes: []uint64{link, 0},
			SavesWithin: []*wire.Bucket{{Seconds: 0.01, Count: fast}, {Seconds: 0.02, Count: all}},
		}})
		return h.samples[len(h.samples)-1].Rates
	}
	read(1, 5000, 5000, 7000)
	r := read(1, 5050, 5100, 8000)
	if r.Saves != 100 || r.Link != [2]float64{1000, 0} || math.Abs(r.P50-0.01) > 1e-9 || math.Abs(r.P99-0.0198) > 1e-9 {
		t.Errorf("the rates are %+v", r)
	}
	if r := read(2, 1, 1, 1); r != nil {
		t.Errorf("across a failover, the rates are %+v", r)
	}
	for range 2 * keptSamples {
		r = read(2, 1, 1, 1)
	}
	if *r != (rates{}) || len(h.samples) != keptSamples {
		t.Errorf("when idle, there are %d samples, and the rates are %+v", len(h.samples), r)
	}
}
