package revocations

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/config"
)

func TestX1240OnlyTheAuthoritysNewListIsTaken(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	bob := Entry{Holder: "admin/bob", Serial: "5f"}
	sign := func() ([]byte, *auth.Credential) {
		grid := &config.Grid{Dir: t.TempDir()}
		authority, err := auth.NewAuthority("g")
		must(err)
		must(authority.Save(grid.AuthorityPath()))
		must(Add(grid, bob, Entry{Holder: "user/ada", Serial: "1"}))
		server, err := authority.Issue(auth.RoleMeta, "m", "north", time.Hour)
		must(err)
		signed, err := Signed(grid)
		must(err)
		return signed, server
	}
	signed, server := sign()
	if s, err := OpenNew(server, signed, time.Now()); err != nil || !slices.Equal(s.Entries, []Entry{bob}) {
		t.Errorf("the list is %v, %v", s, err)
	}
	if _, err := OpenNew(server, signed, time.Now().Add(SignatureLasts+time.Minute)); err == nil {
		t.Error("an old list was taken")
	}
	foreign, _ := sign()
	for name, list := range map[string][]byte{"no": nil, "another grid's": foreign, "an edited": bytes.Replace(signed, []byte("bob"), []byte("rob"), 1)} {
		if _, err := OpenNew(server, list, time.Now()); err == nil {
			t.Errorf("%s list was taken", name)
		}
	}
}
