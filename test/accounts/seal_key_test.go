package accounts

import (
	"errors"
	"os"
	"testing"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/test/gridtest"
)

func TestTheSealKeyIsChangedUnderLoad(t *testing.T) {
	t.Parallel()
	gridtest.Long(t)
	const store = "southmere-store1"
	g := gridtest.Start(t)
	g.Run("mkdir", "dir")
	dialer, path := g.Dialer(gridtest.North), g.Config().Credential(store)
	router := metaclient.New(metaclient.Options{Dialer: dialer})
	defer router.Close()
	first, err := auth.Load(path)
	succeed(t, err)
	found, err := router.Do(t.Context(), &wire.Request{Op: &wire.Request_Lookup{Lookup: &wire.Lookup{Dir: &wire.Ref{Ino: wire.RootIno}, Names: [][]byte{[]byte("dir")}}}})
	succeed(t, err)
	statWithTheFirstKey := func() error {
		ref := &wire.Ref{Ino: found.Attr.Ino, Signature: first.Seal().Signature(dialer.Cred.Identity().Holder(), found.Attr.Ino)}
		_, err := router.Do(t.Context(), &wire.Request{Op: &wire.Request_GetAttr{GetAttr: &wire.GetAttr{File: ref}}})
		return err
	}

	oldAuthority, err := os.ReadFile(g.Config().AuthorityPath())
	succeed(t, err)
	progress, stop := gridtest.StartLoad(t, g)
	defer stop()
	wantRefusal(t, g, `the next step is "add"`, "credential", "seal-key", "drop")
	g.Run("credential", "seal-key", "add")
	progress("after the new key is added")

	// One store is down, and then comes back with the file that it had before.
	g.Terminate(store)
	wantRefusal(t, g, "no answer from "+store, "credential", "seal-key", "use")
	renewed, err := os.ReadFile(path)
	succeed(t, errors.Join(err, first.Save(path)))
	g.Start(store)
	g.WaitHealthy()
	wantRefusal(t, g, "has not reached "+store, "credential", "seal-key", "use")
	succeed(t, os.WriteFile(path, renewed, 0o600))

	g.Run("credential", "seal-key", "use")
	wantPhrases(t, g.Run("credential", "seal-key"), "seals with key 2")
	progress("with the new key in use")
	succeed(t, statWithTheFirstKey())
	stop()

	mounts := []string{"northgate-mount", "southmere-mount"}
	g.Terminate(mounts...)
	g.Start(mounts...)
	progress, stop = gridtest.StartLoad(t, g)
	defer stop()
	g.Run("credential", "seal-key", "drop")
	wantPhrases(t, g.Run("credential", "seal-key"), "has only key 2")
	progress("after the old key is dropped")
	if err := statWithTheFirstKey(); !errors.Is(err, wire.Unauthorized) {
		t.Errorf("a seal under the old key gave %v", err)
	}

	// The other site's copy of the authority is from before the change (Q2).
	succeed(t, os.WriteFile(g.Config().AuthorityPath(), oldAuthority, 0o600))
	wantRefusal(t, g, "use the newest copy", "credential", "renew", "store/"+store)
}
