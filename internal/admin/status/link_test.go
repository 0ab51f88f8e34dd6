package status

import (
	"strings"
	"testing"

	"github.com/twinfs/twinfs/internal/net/pace"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestX4931NoTrafficIsShownToASiteThatIsDown(t *testing.T) {
	reads := []*wire.LinkUse{{Shares: []*wire.LinkShare{{Class: uint32(pace.Small), BytesPerSecond: 300 << 20}}}}
	for want, s := range map[string]*scenario{
		"northgate to southmere: 300":                     {primary: north1, link: reads},
		"northgate to clients that prefer southmere: 300": {primary: north1, link: reads, sites: wire.SiteSet(0), down: []string{"southmere"}},
	} {
		if r, text, _ := s.collect(t); !strings.Contains(text, want) || r.Link.Directions[0].ToClients != (s.down != nil) {
			t.Errorf("it should say %q:\n%s", want, text)
		}
	}
}
