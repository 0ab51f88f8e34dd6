package history

import (
	"bytes"
	"errors"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/client/storeclient"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/test/gridtest"
)

// Ada takes a secret out of a private file, and only then lets others read the file. A modified
// client cannot "get past a mode" (docs/security.md), so it must not get the secret.
func TestS11BytesErasedWhileAFileWasPrivateCannotBeReadOnceItIsPublic(t *testing.T) {
	gridtest.Long(t)
	g := gridtest.StartCopyGrid(t, "--stores=2")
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
		g.Must(ada.WriteFile(g.Ctx, name, append(bytes.Clone(public), secret...), 0o600))
		f, err := ada.OpenFile(g.Ctx, name, os.O_WRONLY, 0)
		g.Must(err)
		g.Must(errors.Join(erase(f), f.Close()))
	}
	g.OutlastTheSweep(gridtest.North)
	for name := range erasures {
		g.Must(ada.Chmod(g.Ctx, name, 0o644))
	}

	grid := g.Config()
	dialer, err := transport.NewDialer(grid, grid.Credential("mallory"), gridtest.North)
	g.Must(err)
	router := metaclient.New(metaclient.Options{Dialer: dialer})
	defer router.Close()
	stores := storeclient.New(storeclient.Options{Dialer: dialer, Stores: g.ListStores})
	defer stores.Close()
	for name := range erasures {
		lookup := &wire.Lookup{Dir: &wire.Ref{Ino: wire.RootIno}, Names: [][]byte{[]byte(name)}, Open: true}
		opened, err := router.Do(g.Ctx, &wire.Request{Op: &wire.Request_Lookup{Lookup: lookup}})
		g.Must(err)
		for _, blob := range opened.Layout.GetBlobs() {
			whole := make([]byte, blob.Size) // and not only the parts that the extents name
			if stores.ReadAt(g.Ctx, opened.Grant, opened.Attr.Ino, blob, whole, 0) == nil && bytes.Contains(whole, secret) {
				t.Errorf("Mallory read %q from the file in which that was %s", secret, name)
			}
		}
	}
}

// A file of the Go client moves on when it saves, here to bytes that were gone when it was opened and
// have been restored. It must be able to read them after they have gone again.
func TestX240AnOpenFileReadsRestoredBytesThatHaveGoneAgain(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--stores=2", "--rtt=1ms")
	ctx, c := t.Context(), g.Client(gridtest.North)
	succeed(t, os.Mkdir(g.Mount(gridtest.North)+"/p", 0o755))
	g.Run("versions", "on", "/p", "--keep", "1h")
	want, other := noise(100<<10), g.Client(gridtest.South)
	cut := func() {
		f, err := other.OpenFile(ctx, "/p/f", os.O_WRONLY, 0)
		succeed(t, err)
		succeed(t, errors.Join(f.Truncate(80<<10), f.Close()))
	}
	succeed(t, other.WriteFile(ctx, "/p/f", want, 0o644))
	cut()
	f, err := c.OpenFile(ctx, "/p/f", os.O_RDWR, 0)
	succeed(t, err)
	defer f.Close()

	versions, err := other.EarlierVersions(ctx, "/p/f")
	succeed(t, err)
	succeed(t, other.RestoreEarlier(ctx, "/p/"+versions[len(versions)-1].Label))
	_, err = f.WriteAt(want[:1], 0)
	succeed(t, errors.Join(err, f.Sync()))
	cut()
	if got, err := io.ReadAll(f); err != nil || !bytes.Equal(got, want) {
		t.Errorf("read %d bytes of %d: %v", len(got), len(want), err)
	}
}
