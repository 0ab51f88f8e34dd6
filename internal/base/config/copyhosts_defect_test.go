package config

import (
	"net/url"
	"testing"

	"golang.org/x/net/idna"

	"github.com/twinfs/twinfs/internal/testing/knownbug"
)

// strings.ToLower makes U+0130 an "i". net/http, by IDNA, makes it a letter of another domain's name.
func TestG12ACopyReachesOnlyTheHostThatWasChecked(t *testing.T) {
	knownbug.Open(t, "G12")
	gateway := Gateway{CopyHosts: []string{"*.grid.example", "files.example"}}
	for _, address := range []string{"https://a.gr\u0130d.example/x", "https://f\u0130les.example/x"} {
		u, err := url.Parse(address)
		if err != nil {
			t.Fatal(err)
		}
		dialled, err := idna.Lookup.ToASCII(u.Hostname())
		if err != nil {
			t.Fatal(err)
		}
		if gateway.CopiesWith(u) && !gateway.CopiesWith(&url.URL{Host: dialled}) {
			t.Errorf("%+q is allowed, and leads to %s, which is not", address, dialled)
		}
	}
}
