package access

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/admin/provision/ports"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/test/gridtest"
)

func TestAUserWithNoMountAndNoRouteCopiesThroughARelay(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t, time.Hour, "--relays=1")
	w.Run("centre", "add", gridtest.Centre)
	w.Run("centre", "map", gridtest.Centre, "ada", "501")

	// In this copy of the configuration, nothing answers where the metadata servers are said to be.
	var reserved ports.Set
	defer reserved.Release()
	text, local := gridtest.FileText(t, w.ConfigPath()), t.TempDir()
	for _, server := range w.Config().Metas() {
		nowhere, err := reserved.Any()
		succeed(t, err)
		text = strings.ReplaceAll(text, server.Address+`"`, nowhere+`"`)
		text = strings.ReplaceAll(text, server.Address+`'`, nowhere+`'`)
	}
	walled, input := filepath.Join(w.Dir, "walled.toml"), gridtest.Noise(3<<20)
	succeed(t, os.WriteFile(walled, []byte(text), 0o644))
	succeed(t, os.WriteFile(local+"/input", input, 0o644))
	succeed(t, w.ClientOf("ada", gridtest.North).Mkdir(t.Context(), "/in", 0o755))

	for name, way := range map[string]string{"credential": "TWINFS_CREDENTIAL=ada", "token": "BEARER_TOKEN=" + w.issuer.Token(claims{"scope": "storage.read:/in storage.modify:/in"})} {
		s, before := w.shell(t, way, "TWINFS_CONFIG="+walled, "TWINFS_VIA="+gridtest.Centre), w.Metric("centre-relay1", "twinfs_relay_forwarded_bytes_total")
		for _, args := range [][]string{{"cp", local + "/input", "twinfs:/in/" + name}, {"cp", "twinfs:/in/" + name, local + "/" + name}} {
			if said, err := s.command(args...).CombinedOutput(); err != nil {
				t.Fatalf("with a %s, %v failed: %s", name, args, said)
			}
		}
		back, _ := os.ReadFile(local + "/" + name)
		if carried := w.Metric("centre-relay1", "twinfs_relay_forwarded_bytes_total") - before; !bytes.Equal(back, input) || carried < float64(2*len(input)) {
			t.Errorf("with a %s, %d bytes came back, and the relay carried %.0f", name, len(back), carried)
		}
		if name == "token" {
			s.says("scopes do not allow", "cp", local+"/input", "twinfs:/elsewhere")
		}
	}
	w.shell(t, "TWINFS_CONFIG="+walled).says("serve only that centre's users", "ls", "/", "--credential=bob", "--via", gridtest.Centre)
	w.shell(t).says("lists no relay", "ls", "/", "--via=nowhere")
}

func TestATokenChangesRightsOnlyWithinItsScopes(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t, time.Hour)
	for _, dir := range []string{"/ada/read/sub", "/ada/modify/sub", "/ada/create"} {
		succeed(t, w.ClientOf("ada", gridtest.North).MkdirAll(t.Context(), dir, 0o700))
	}
	token := w.issuer.Token(claims{"scope": "storage.read:/ada/read storage.create:/ada/create storage.read:/ada/modify storage.modify:/ada/modify"})
	s := w.shell(t, "BEARER_TOKEN="+token)
	job, err := client.Dial(t.Context(), w.ConfigPath(), client.Options{Token: func(context.Context) (string, error) { return token, nil }})
	succeed(t, err)
	defer job.Close()
	for _, dir := range []string{"/ada/read", "/ada/create", "/ada"} {
		for _, line := range []string{"share --with bob", "chmod -R 777", "setfacl -R -m o::rwx"} {
			if said, err := s.command(append(strings.Fields(line), dir)...).CombinedOutput(); err == nil {
				t.Errorf("%s %s succeeded: %s", line, dir, said)
			}
		}
		if err := job.SetXattr(t.Context(), dir, wire.SharesXattr, []byte("x")); !errors.Is(err, fs.ErrPermission) {
			t.Errorf("setting the mark of %s gave %v", dir, err)
		}
		w.shell(t).says("drwx------", "ls", "-ld", dir)
		w.shell(t).says("has no shares", "share", "--list", dir)
	}
	s.says(`"changed":2`, "chmod", "--json", "-R", "750", "/ada/modify")
	s.says("scopes do not allow", "share", "/ada/modify", "--with", "bob") // no scope shows the grid's users
}

func TestATokensReadsAreNotedAndItLearnsNoOthersAges(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t, time.Hour)
	ada, old := w.ClientOf("ada", gridtest.North), time.Now().Add(-100*24*time.Hour)
	succeed(t, ada.MkdirAll(t.Context(), "/ada/in", 0o755))
	for _, name := range []string{"/ada/in/read", "/ada/in/cold", "/ada/outside"} {
		succeed(t, ada.WriteFile(t.Context(), name, []byte("42"), 0o644))
		succeed(t, ada.Chtimes(t.Context(), name, old, old))
	}
	s := w.shell(t, "BEARER_TOKEN="+w.issuer.Token(claims{"scope": "storage.read:/ada/in"}))
	s.says("/ada/in/cold", "find", "/ada/in", "-atime", "+30")
	s.says("scopes do not allow", "find", "/ada/outside", "-atime", "+30")
	s.says("scopes do not allow", "du", "--by-age", "/ada")
	s.says("42", "cat", "/ada/in/read")
	gridtest.Eventually(t, "the read to be noted", func() error {
		if found := w.Run("find", "/ada/in", "-type", "f", "-atime", "+30"); found != "/ada/in/cold\n" {
			return errors.New("find prints " + found)
		}
		return nil
	})
}
