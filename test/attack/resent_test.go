package attack

import (
	"testing"

	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/test/gridtest"
)

// A client sends a change again, on a new stream, if the primary has been silent for a second.
func TestX4234AChangeThatIsSentAgainIsCountedOnce(t *testing.T) {
	gridtest.Long(t)
	g := newTarget(t)
	ada := g.connect(t, "ada")
	link := ada.request(&wire.Link{File: ada.lookup("secret").Ref(), Dir: root, Name: []byte("second")})
	for _, link.Retry = range []bool{false, true} {
		replies, err := ada.send(link)
		succeed(t, err)
		succeed(t, replies[0].Failure.Err())
	}
	if counted := g.Metric(primary, `twinfs_requests_total{kind="link",outcome="ok"}`); counted != 1 {
		t.Errorf("one link was counted as %v", counted)
	}
}
