package test

import (
	"bytes"
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/client/storeclient"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
	"github.com/twinfs/twinfs/test/gridtest"
)

// Ada takes a secret out of a private file, and only then lets others read the file. A modified
// client cannot "get past a mode" (docs/security.md), so it must not get the secret.
func TestS11BytesErasedWhileAFileWasPrivateCannotBeReadOnceItIsPublic(t *testing.T) {
	knownbug.Open(t, "S11")
	g := startCopyGrid(t, "--stores=2")
	for _, line := range []string{"user add ada", "user add mallory", "credential issue user/ada", "credential issue user/mallory"} {
		g.Run(strings.Fields(line)...)
	}
	ada, public, secret := g.ClientOf("ada", gridtest.North), noise(100<<10), []byte("the patient is Jane Doe")
	erasures := map[string]func(*client.File) error{
		"truncated": func(f *client.File) error { return f.Truncate(int64(len(public))) },
		"overwritten": func(f *client.File) error {
			_, err := f.WriteAt(make([]byte, len(secret)), int64(len(public)))
			return err
		},
		"control-rewritten": func(f *client.File) error {
			err := f.Truncate(0)
			_, written := f.WriteAt(public, 0)
			return errors.Join(err, written)
		},
	}
	for name, erase := range erasures {
		g.must(ada.WriteFile(g.ctx, name, append(bytes.Clone(public), secret...), 0o600))
		f, err := ada.OpenFile(g.ctx, name, os.O_WRONLY, 0)
		g.must(err)
		g.must(errors.Join(erase(f), f.Close()))
	}
	g.outlastTheSweep(gridtest.North)
	for name := range erasures {
		g.must(ada.Chmod(g.ctx, name, 0o644))
	}

	grid := g.Config()
	dialer, err := transport.NewDialer(grid, grid.Credential("mallory"), gridtest.North)
	g.must(err)
	router := metaclient.New(metaclient.Options{Dialer: dialer})
	defer router.Close()
	stores := storeclient.New(storeclient.Options{Dialer: dialer, Stores: g.listStores})
	defer stores.Close()
	for name := range erasures {
		lookup := &wire.Lookup{Dir: &wire.Ref{Ino: wire.RootIno}, Names: [][]byte{[]byte(name)}, Open: true}
		opened, err := router.Do(g.ctx, &wire.Request{Op: &wire.Request_Lookup{Lookup: lookup}})
		g.must(err)
		for _, blob := range opened.Layout.GetBlobs() {
			whole := make([]byte, blob.Size) // and not only the parts that the extents name
			if stores.ReadAt(g.ctx, opened.Grant, opened.Attr.Ino, blob, whole, 0) == nil && bytes.Contains(whole, secret) {
				t.Errorf("Mallory read %q from the file in which that was %s", secret, name)
			}
		}
	}
}
