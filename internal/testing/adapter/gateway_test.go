package adapter

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
)

func TestARefusedDeleteIsRepeatedOnlyAfterAGetThatMayHaveBeenFlagged(t *testing.T) {
	for name, test := range map[string]struct {
		get      func(http.ResponseWriter)
		repeated bool
	}{
		"current":    {get: func(http.ResponseWriter) {}},
		"absent":     {get: func(w http.ResponseWriter) { w.WriteHeader(http.StatusNotFound) }},
		"flagged":    {func(w http.ResponseWriter) { w.Header().Set("Twinfs-Stale", "1") }, true},
		"failed":     {func(w http.ResponseWriter) { w.WriteHeader(http.StatusServiceUnavailable) }, true},
		"broken off": {func(http.ResponseWriter) { panic(http.ErrAbortHandler) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			var gets atomic.Int64
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				switch {
				case r.Method == "GET" && gets.Add(1) == 1:
					test.get(w)
				case r.Method == "DELETE" && gets.Load() == 1:
					w.WriteHeader(http.StatusPreconditionFailed)
				}
			}))
			defer server.Close()
			g := newGateway(server.URL, nil)
			defer g.Close()
			_, _ = g.Get("f")
			if err := g.Remove("f"); (err == nil) != test.repeated {
				t.Errorf("the removal gave %v", err)
			}
		})
	}
}
