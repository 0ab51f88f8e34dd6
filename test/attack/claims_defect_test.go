package attack

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/test/gridtest"
)

// Until the file is reclaimed, the stores keep it for a user who could never have opened it.
func TestX232AUserWhoMayNotOpenAFileCannotKeepItInBeing(t *testing.T) {
	gridtest.Long(t)
	g := newTarget(t, "--set=grace=1s", "--set=session_timeout=10s")
	ada, m := g.connect(t, "ada"), g.connect(t, "mallory")
	hers, seen := ada.lookup("secret"), m.lookup("secret")
	_, err := m.do(&wire.Open{File: seen.Ref(), Read: true})
	refused(t, "opening her file", err)
	keep := &wire.KeepAlive{Holds: []*wire.Hold{{Ino: seen.Ino, Signature: seen.Signature, OpenProof: m.grant.OpenProof}}}
	m.must(keep)
	ada.must(&wire.Remove{Dir: root, Name: []byte("secret")})
	for end := time.Now().Add(gridtest.Patience / 2); time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
		m.must(keep)
		ada.must(&wire.KeepAlive{})
		if _, err := ada.do(&wire.GetAttr{File: hers.Ref()}); err != nil {
			return
		}
	}
	t.Error("her deleted file is still there")
}
