package gateway

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// The gateway as a whole is tested on real grids, in test/access.

func TestNoFailureReadsAsSomethingMoreCertain(t *testing.T) {
	stalelyMissing := fmt.Errorf("%w (%w)", wire.NotFound, client.ErrStale)
	for _, c := range []struct {
		method string
		err    error
		want   string
	}{
		{"PUT", wire.Errorf(wire.Unknown, "the save was under way"), "504 unknown-outcome"},
		{"PUT", creating(stalelyMissing, false), "503 read-only"},
		{"PUT", wire.OverQuota, "507 over-quota"},
		{"DELETE", stalelyMissing, "503 read-only"},
		{"GET", stalelyMissing, "404 "},
		{"GET", wire.Unreachable, "503 unreachable"},
		{"GET", wire.Damaged, "500 damaged"},
		{"GET", io.ErrClosedPipe, "500 "},
	} {
		status, word := statusOf(httptest.NewRequest(c.method, "/", nil), c.err)
		if got := fmt.Sprint(status, " ", word); got != c.want {
			t.Errorf("%s failing with %q gives %q, want %q", c.method, c.err, got, c.want)
		}
	}
}

func TestOnlyIdleVisitorsGiveWay(t *testing.T) {
	p := newPool(nil, userClients+1, nil)
	arrive := func(user string) (v, loser *visitor, err error) {
		v = &visitor{User: user, requests: 1, used: time.Now()}
		loser, err = p.add(v)
		return v, loser, err
	}
	for range userClients {
		arrive("ada")
	}
	bob, _, _ := arrive("bob")
	if _, _, err := arrive("eve"); err != errCrowded {
		t.Errorf("with every place busy: %v", err)
	}
	bob.requests = 0
	if _, _, err := arrive("ada"); wire.KindOf(err) != wire.OverLimit {
		t.Errorf("with one token too many: %v", err)
	}
	if _, loser, err := arrive("eve"); loser != bob || err != nil {
		t.Errorf("with one place idle: %v", err)
	}
}

func FuzzADigestThatIsGivenOutIsAcceptedBack(f *testing.F) {
	f.Add("md5;q=0.3, ADLER32 ; q=1", "body")
	f.Add("sha-256=3,crc32c=0", "")
	f.Fuzz(func(t *testing.T, header, body string) {
		claims, _ := claimsIn(http.Header{"Digest": {header}, "Repr-Digest": {header}})
		io.ReadAll(verified(strings.NewReader(body), claims))
		given := http.Header{}
		for _, d := range wanted(http.Header{"Want-Digest": {header}, "Want-Repr-Digest": {header}}) {
			hash := d.algorithm().New()
			io.WriteString(hash, body)
			d.set(given, hash.Sum(nil))
		}
		claims, err := claimsIn(given)
		if err == nil {
			_, err = io.ReadAll(verified(strings.NewReader(body), claims))
		}
		if err != nil {
			t.Errorf("%v: %v", given, err)
		}
	})
}
