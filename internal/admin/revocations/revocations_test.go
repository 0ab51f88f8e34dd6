package revocations

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestX231OnlyARevocationThatWasLostIsMadeAgain(t *testing.T) {
	reissued := &wire.Holder{UnlistedRevoked: true, TokensRevoked: 5, Certificates: []*wire.Certificate{{Serial: "new"}, {Serial: "bad", Revoked: true}}}
	for e, want := range map[Entry]bool{{Time: 4}: true, {Time: 5}: true, {Time: 6}: false, {Serial: "old"}: true, {Serial: "bad"}: true, {Serial: "new"}: false} {
		if e.In(reissued) != want || e.In(nil) {
			t.Errorf("%+v: it is there: %v; it is there for a stranger: %v", e, e.In(reissued), e.In(nil))
		}
	}
}

func TestX3045ALineThatWasCutShortSpoilsNoOther(t *testing.T) {
	const first, torn = `{"holder":"user/ada"}` + "\n", `{"holder":"user/bob"}`
	for fitted := range len(torn) + 1 {
		path, want := filepath.Join(t.TempDir(), "list"), []Entry{{Holder: "user/ada"}, {Holder: "user/eve"}}
		if fitted == len(torn) {
			want = slices.Insert(want, 1, Entry{Holder: "user/bob"})
		}
		if err := os.WriteFile(path, []byte(first+torn[:fitted]), 0o644); err != nil {
			t.Fatal(err)
		}
		if err := appendTo(path, want[len(want)-1:]); err != nil {
			t.Fatal(err)
		}
		if got, err := read(path); err != nil || !slices.Equal(got, want) {
			t.Errorf("after %q, the list is %v, %v", torn[:fitted], got, err)
		}
	}
}
