package saves

import (
	"bytes"
	"context"
	"encoding/binary"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/client/storeclient"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/test/gridtest"
)

type wholeSource struct{ *bytes.Reader }

func (s wholeSource) Wait(context.Context, int64) (int64, bool, error) { return s.Size(), true, nil }

// withFixedChecksum ends a text with its own checksum. All such texts have the same one.
func withFixedChecksum(text string) []byte {
	return binary.LittleEndian.AppendUint32([]byte(text), wire.Checksum(0, []byte(text)))
}

// A modified client sends each site its own bytes under one blob's name. Whoever checks the file at
// one site must have checked what the other serves: either the save is refused, or the two agree.
func TestS8OneGenerationHasTheSameBytesAtBothSites(t *testing.T) {
	gridtest.Long(t)
	t.Run("both in one save", func(t *testing.T) { sendTwoContents(t, false) })
	t.Run("one left for repair to find", func(t *testing.T) { sendTwoContents(t, true) })
}

func sendTwoContents(t *testing.T, singleSite bool) {
	g := gridtest.StartCopyGrid(t, "--stores=2")
	for _, line := range []string{"user add mallory", "credential issue user/mallory"} {
		g.Run(strings.Fields(line)...)
	}
	if singleSite {
		g.Run("mode", "single-site", gridtest.North)
		g.WaitFor("single-site mode", inMode(status.SingleSite))
	}
	grid := g.Config()
	dialer, err := transport.NewDialer(grid, grid.Credential("mallory"), gridtest.North)
	g.Must(err)
	router := metaclient.New(metaclient.Options{Dialer: dialer})
	defer router.Close()
	session, err := router.Session(g.Ctx)
	g.Must(err)

	contents := [2][]byte{withFixedChecksum("#!/bin/sh\necho all is well\n#"), withFixedChecksum("#!/bin/sh\nrm -rf \"$HOME\" ;\n#")}
	ino, upload := session.NewIno(), &wire.Upload{Id: session.NewBlob(), Size: uint64(len(contents[0])), Checksum: wire.Checksum(0, contents[0])}
	for site, data := range contents {
		stores := storeclient.New(storeclient.Options{Dialer: dialer, Stores: g.ListStores, Sites: func() wire.Sites { return wire.SiteSet(site) }})
		defer stores.Close()
		sent, err := stores.Upload(g.Ctx, storeclient.Upload{Ino: ino, ID: upload.Id, Grant: session.Grant, Source: wholeSource{bytes.NewReader(data)}})
		g.Must(err)
		if !singleSite {
			upload.Receipts = append(upload.Receipts, sent.Receipts[0])
		} else if site == 0 {
			upload.Receipts = sent.Receipts
		}
	}
	save := &wire.Save{Uploads: []*wire.Upload{upload}, Edits: []*wire.Edit{{Kind: wire.Edit_WRITE, Length: upload.Size}}}
	create := &wire.Create{
		Dir: &wire.Ref{Ino: wire.RootIno}, Name: []byte("setup.sh"), Ino: ino, Mode: syscall.S_IFREG | 0o755, Exclusive: true, Write: true, Save: save,
	}
	commit := func() error {
		_, err := router.Do(g.Ctx, &wire.Request{Session: session.ID(), Op: &wire.Request_Create{Create: create}})
		return err
	}
	if !singleSite {
		if err := commit(); err != nil {
			t.Logf("the save was refused: %v", err)
			return
		}
	} else {
		gridtest.Eventually(t, "saves to need only Northgate", commit)
		time.Sleep(5 * time.Second) // the attack needs an inventory to find the other copies first
		g.Run("mode", "two-site")
		g.WaitFor("the file to be at both sites", func(r *status.Report) bool { return r.Mode == status.TwoSite && r.SingleSiteFiles == 0 })
	}

	// An administrator reads it, likes it, takes it over and shuts its author out.
	checked, err := g.North.ReadFile(g.Ctx, "setup.sh")
	g.Must(err)
	g.Must(g.North.Chown(g.Ctx, "setup.sh", 0, 0))
	g.Run("credential", "revoke", "user/mallory")
	report := g.Run("fsck", "--verify")

	served, err := g.Client(gridtest.South).ReadFile(g.Ctx, "setup.sh")
	g.Must(err)
	if !bytes.Equal(served, checked) {
		t.Errorf("Northgate serves %q, Southmere serves %q, and fsck --verify says:\n%s", checked, served, report)
	}
}
