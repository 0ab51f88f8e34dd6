package access

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twinfs/twinfs/test/gridtest"
)

// Under HTTP/1.1, net/http looks for a client's hanging up only once the body has been read, and by then
// the commit is on its way. HTTP/2 is the control: there the request is cancelled at once.
func TestH1AFrozenGatewayUndoesNoSaveMadeAtTheOther(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	const files = 8
	w := newWorld(t, time.Hour)
	south := w.visit(t, gridtest.South, "ada")
	protocols := []string{"HTTP1", "HTTP2"}
	connected := map[string]*visitor{}
	for _, protocol := range protocols {
		for i := range files {
			path, v := fmt.Sprintf("/%s-%d", protocol, i), w.visit(t, gridtest.North, "ada")
			v.http.Transport.(*http.Transport).ForceAttemptHTTP2 = protocol == "HTTP2"
			v.want(201, "PUT "+path, "old")
			connected[path] = v
		}
	}

	w.Pause(gridtest.North + "-gateway")
	brief, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	var abandoned sync.WaitGroup
	for path, v := range connected {
		request, err := http.NewRequestWithContext(brief, "PUT", v.url+path, strings.NewReader("first"))
		succeed(t, err)
		abandoned.Go(func() {
			if _, err := v.http.Do(request); err == nil {
				t.Error("a frozen gateway answered")
			}
		})
	}
	abandoned.Wait()
	time.Sleep(10 * time.Second)
	for path := range connected {
		south.want(204, "PUT "+path, "second")
	}
	w.Resume(gridtest.North + "-gateway")
	time.Sleep(5 * time.Second)

	for _, protocol := range protocols {
		undone := 0
		for i := range files {
			if south.want(200, fmt.Sprintf("GET /%s-%d", protocol, i), "").body != "second" {
				undone++
			}
		}
		if undone > 0 {
			t.Errorf("%s: %d of %d confirmed saves were replaced by a PUT whose client had hung up 10 s before them", protocol, undone, files)
		}
	}
}
