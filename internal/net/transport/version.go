package transport

import (
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// Every connection agrees on a version of the protocol in its TLS handshake, by ALPN, which
// costs no round trip. The dialer offers each version that it speaks, and the server takes the
// newest that it speaks too. If there is none, the server says which of them is the newer by
// taking one of two further offers, and the dialer hangs up. Both have then seen each other's
// certificates, so each can say who it was.
const (
	versionOffer  = "twinfs/"
	serverIsNewer = "twinfs/server-is-newer"
	serverIsOlder = "twinfs/server-is-older"
	// unversioned is all that the builds from before versions offer or take.
	unversioned = "h2"
)

// ErrIncompatible marks the failure to reach a node whose build shares no version of the
// protocol with this one. Such an error is also wire.Unreachable.
var ErrIncompatible = errors.New("incompatible builds")

// versions is a range of the protocol's versions.
type versions struct{ oldest, newest int }

func spoken() versions { return versions{wire.OldestProtocol, wire.NewestProtocol} }

// Protocols says which versions of the protocol this build speaks.
func Protocols() string { return spoken().String() }

func (v versions) String() string {
	if v.oldest == v.newest {
		return fmt.Sprintf("protocol %d", v.newest)
	}
	return fmt.Sprintf("protocols %d to %d", v.oldest, v.newest)
}

// offers is what a dialer sends.
func (v versions) offers() (offers []string) {
	for n := v.newest; n >= v.oldest; n-- {
		offers = append(offers, versionOffer+strconv.Itoa(n))
	}
	return append(offers, serverIsNewer, serverIsOlder, unversioned)
}

// choose returns the offer that a server takes.
func (v versions) choose(offers []string) string {
	best, newest := 0, 0
	for _, offer := range offers {
		n := versionIn(offer)
		newest = max(newest, n)
		if v.oldest <= n && n <= v.newest {
			best = max(best, n)
		}
	}
	switch {
	case best > 0:
		return versionOffer + strconv.Itoa(best)
	case !slices.Contains(offers, serverIsNewer):
		return unversioned
	case newest < v.oldest:
		return serverIsNewer
	}
	return serverIsOlder
}

// versionIn returns the version that an offer names, or zero.
func versionIn(offer string) int {
	number, ok := strings.CutPrefix(offer, versionOffer)
	if n, err := strconv.Atoi(number); ok && err == nil {
		return max(n, 0)
	}
	return 0
}

// checkChoice is the dialer's verdict on what a server took.
func (v versions) checkChoice(server, choice string) error {
	switch {
	case versionIn(choice) > 0:
		return nil
	case choice == serverIsNewer:
		return fmt.Errorf("%w: %s runs a newer twinfs than this one, which is %s with %v; upgrade this machine", ErrIncompatible, server, Build(), v)
	}
	return fmt.Errorf("%w: %s runs an older twinfs than this one, which is %s with %v; upgrade it, or use its build here", ErrIncompatible, server, Build(), v)
}

// release is set by the linker when packages are built.
var release string

// Build returns the version of twinfs that is in this program. Unless that is a release's,
// Go takes it from the tag or commit.
var Build = sync.OnceValue(func() string {
	if release != "" {
		return release
	}
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, module := range append(info.Deps, &info.Main) {
			if module.Path == "github.com/twinfs/twinfs" && module.Version != "" {
				return module.Version
			}
		}
	}
	return "(devel)"
})
