package monitor

import (
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

func get(url, from string) (int, string) {
	request, response := httptest.NewRequest("GET", url, nil), httptest.NewRecorder()
	request.RemoteAddr = from
	handler().ServeHTTP(response, request)
	return response.Code, response.Body.String()
}

func TestProfilesAreOnlyForThisMachinesOwnUser(t *testing.T) {
	server := httptest.NewServer(handler())
	defer server.Close()
	for host, want := range map[string]int{"127.0.0.1:9400": 200, "localhost:9400": 200, "rebound.example:9400": 403} {
		request, _ := http.NewRequest("GET", server.URL+"/debug/pprof/goroutine", nil)
		request.Host = host
		response, err := server.Client().Do(request)
		if err != nil {
			t.Fatal(err)
		}
		if response.Body.Close(); response.StatusCode != want {
			t.Errorf("%s got %d", host, response.StatusCode)
		}
	}
	if listener, err := net.Listen("tcp", "[::1]:0"); err == nil { // not every machine has IPv6
		six := &httptest.Server{Listener: listener, Config: &http.Server{Handler: handler()}}
		six.Start()
		defer six.Close()
		response, err := six.Client().Get(six.URL + "/debug/pprof/goroutine")
		if err != nil {
			t.Fatal(err)
		}
		if response.Body.Close(); response.StatusCode != 200 {
			t.Errorf("over IPv6, got %d", response.StatusCode)
		}
	}
	for _, from := range []string{"192.0.2.1:1", "127.0.0.1:1"} { // the second is nobody's socket
		if got, _ := get("http://127.0.0.1:9400/debug/pprof/goroutine", from); got != 403 {
			t.Errorf("%s got %d", from, got)
		}
	}
}

type node struct{ trouble error }

func (n *node) Ready() error      { return n.trouble }
func (n *node) Figures(out Sheet) { out.Gauge("twinfs_answer", "A figure.", 42, "of", "test") }

func TestANodeIsReadyOnlyWhileItSaysSo(t *testing.T) {
	expect := func(path string, want int, words string) {
		t.Helper()
		if got, body := get(path, "192.0.2.1:1"); got != want || !strings.Contains(body, words) {
			t.Errorf("%s gave %d, want %d and %q:\n%s", path, got, want, words, body)
		}
	}
	expect("/healthz", 200, "ok")
	expect("/readyz", 503, "starting")
	n := &node{errors.New("it is catching up")}
	stop := Watch(n)
	expect("/readyz", 503, "catching up")
	n.trouble = nil
	expect("/readyz", 200, "ok")
	expect("/metrics", 200, `twinfs_answer{of="test"} 42`)
	stop()
	expect("/metrics", 200, "twinfs_ready 0")
}

func TestAPeakOutlastsAScrapeIntervalAndIsThenForgotten(t *testing.T) {
	var p Peak
	began := peakSpan - time.Second
	p.Note(began, 70)
	for _, step := range []struct{ after, value, want time.Duration }{{0, 5, 70}, {peakSpan, 9, 70}, {2 * peakSpan, 3, 9}, {9 * peakSpan, 1, 1}} {
		if got := p.Note(began+step.after, step.value); got != step.want {
			t.Errorf("%+v got %d", step, got)
		}
	}
}
