package uploads

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/client/files/spool"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/test/gridtest"
)

// Uploads that are not yet committed may take as much as their user's quota (docs/security.md).
// Ada's is 1 TiB, and she writes 640 MiB to one file, slowly.
func TestS4ALongWriteThroughACentreIsKeptWithinItsOwnUsersQuota(t *testing.T) {
	gridtest.Long(t)
	const ada, step = 2001, 64 << 20
	// In turn, since each needs over 1 GiB of disk.
	for _, credential := range []string{"ada", "harwell"} {
		t.Run("with the credential of "+credential, func(t *testing.T) {
			const grace = 3 * time.Second
			g, ctx := gridtest.Start(t, "--mounts=0", "--stores=1", "--rtt=1ms", "--set=grace="+grace.String()), t.Context()
			for _, line := range []string{
				"user add ada --uid 2001", "credential issue user/ada",
				"centre add harwell", "centre map harwell ada 501", "credential issue centre/harwell",
				"quota default user --bytes 1MiB", "quota set user ada --bytes 1TiB",
			} {
				g.Run(strings.Fields(line)...)
			}
			grid := g.Config()
			dialer, err := transport.NewDialer(grid, grid.Credential(credential), gridtest.North)
			succeed(t, err)
			router := metaclient.New(metaclient.Options{Dialer: dialer})
			defer router.Close()
			// As in a mount, but with a small spool, so that it hands its bytes over sooner than at each GiB.
			e := files.New(files.Options{Router: router, Dialer: dialer, Spool: spool.In(t.TempDir()), UserSpool: step / 2, RootIsOpen: true})
			defer e.Close()

			file := files.NewFile{Dir: &wire.Ref{Ino: wire.RootIno}, Name: []byte("checkpoint"), Mode: 0o644}
			h, err := e.Create(ctx, &wire.Caller{Uid: ada, Gid: ada}, file, files.Flags{Read: true, Write: true, Exclusive: true})
			succeed(t, err)
			if owner := h.Attr().Uid; owner != ada {
				t.Fatalf("the file belongs to %d", owner)
			}
			part, written := bytes.Repeat([]byte("results\n"), 1<<17), int64(0)
			for _, through := range []int64{9 * step, 10 * step} {
				for ; written < through; written += int64(len(part)) {
					succeed(t, h.WriteAt(ctx, part, written))
				}
				time.Sleep(5 * grace) // the job computes
			}
			if err := h.Flush(ctx); err != nil {
				_, warning, _ := strings.Cut(g.Log("northgate-meta1"), "a user has too much")
				warning, _, _ = strings.Cut(warning, "\n")
				t.Fatalf("the close failed: %v\nthe primary said: a user has too much%s", err, warning)
			}
		})
	}
}
