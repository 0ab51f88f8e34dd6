package access

import (
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/test/gridtest"
)

// This failover never ends. Reads are flagged after four seconds, and changes are refused after seven.
func TestX4112APutWaitsForAFailoverAsLongAsAnyChange(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t, time.Hour)
	ada, direct := w.visit(t, gridtest.South, "ada"), w.ClientOf("ada", gridtest.South)
	ada.want(201, "PUT /before", "x")
	succeed(t, direct.Mkdir(t.Context(), "/warm", 0o755))
	body, rest := io.Pipe()
	defer rest.Close()
	uploaded := make(chan time.Time, 1)
	go func() {
		if r, err := ada.try("PUT /across", body); err == nil && r.StatusCode < 400 {
			t.Error("an upload was saved with no primary")
		}
		uploaded <- time.Now()
	}()
	_, err := rest.Write([]byte("x"))
	succeed(t, err)
	ada.want(201, "PUT /meanwhile", "x")
	w.Kill(gridtest.North, "witness")
	gridtest.Eventually(t, "a flagged answer", func() error {
		if r, err := ada.try("GET /before", nil, "Twinfs-Stale: accept"); err != nil || r.Header.Get("Twinfs-Stale") != "1" {
			return errors.New("it is not flagged")
		}
		return nil
	})
	succeed(t, rest.Close())
	refused := make(chan time.Time, 1)
	go func() {
		if direct.Mkdir(t.Context(), "/cold", 0o755) == nil {
			t.Error("a change was made with no primary")
		}
		refused <- time.Now()
	}()
	r, err := ada.try("PUT /during", strings.NewReader("x"))
	answered := time.Now()
	succeed(t, err)
	limit := <-refused
	if early := limit.Sub(<-uploaded); early > 1500*time.Millisecond {
		t.Errorf("an upload that ended in the failover (X4221) was answered %v before another client's change was refused", early)
	}
	early := limit.Sub(answered)
	t.Log("the PUT was answered earlier by", early)
	if r.StatusCode != 503 || early > 1500*time.Millisecond {
		t.Errorf("the PUT got %d, %v before another client's change was refused", r.StatusCode, early)
	}
}

// A new client's reads are flagged after four seconds, and its changes are refused after five.
// So a move that begins 1.8 s into this endless failover must wait until 6.8 s. A slow machine only makes that later.
func TestX4221MvWaitsForAFailoverAsLongAsAnyCommand(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--mounts=0", "--stores=2", "--rtt=1ms")
	direct := g.Client(gridtest.South)
	succeed(t, direct.WriteFile(t.Context(), "/before", nil, 0o644))
	healthy := time.Now()
	succeed(t, direct.Mkdir(t.Context(), "/warm", 0o755))
	g.Kill(gridtest.North, "witness")
	time.Sleep(1800 * time.Millisecond)
	_, err := g.Try("mv", "/before", "/after", "--site", gridtest.South)
	if after := time.Since(healthy); err == nil || after < 6500*time.Millisecond {
		t.Errorf("%v after the last change, mv gave %v", after, err)
	}
}
