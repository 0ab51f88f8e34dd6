package attack

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/test/gridtest"
)

// A version keeps every upload that it has a byte of, so it must count for more than those bytes. No modified
// client is needed: bytes that are overwritten before a save are uploaded too.
func TestK5VersionsKeepNoMoreOfTheStoresThanTheirOwnersQuotaAllows(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	t.Run("without versions", func(t *testing.T) { kRewriteUnderAQuota(t, false) })
	t.Run("with versions", func(t *testing.T) { kRewriteUnderAQuota(t, true) })
}

func kRewriteUnderAQuota(t *testing.T, versions bool) {
	const quota, record, rewrites, files, saves = 4 << 20, 64 << 10, 128, 3, 8
	g, ctx := newTarget(t, "--set=grace=3s", "--set=session_timeout=10s"), t.Context()
	g.Run("--credential=mallory", "mkdir", "/p")
	g.Run("quota", "set", "user", "mallory", "--bytes", fmt.Sprint(quota))
	if versions {
		g.Run("versions", "on", "/p", "--keep", "7d")
	}
	mallory, data := g.ClientOf("mallory", gridtest.North), make([]byte, record)
	for i := range files * saves {
		f, err := mallory.OpenFile(ctx, fmt.Sprint("/p/", i%files), os.O_WRONLY|os.O_CREATE, 0o644)
		succeed(t, err)
		for j := 0; j < rewrites && err == nil; j++ {
			data[0]++
			_, err = f.WriteAt(data, 0)
		}
		// The second save keeps a version of the first, before compaction has rewritten that.
		err = errors.Join(err, f.Sync())
		_, again := f.WriteAt([]byte{byte(i)}, 0)
		if err = errors.Join(err, again, f.Close()); errors.Is(err, syscall.EDQUOT) {
			break // which would be a right answer too
		}
		succeed(t, err)
	}
	succeed(t, mallory.Close()) // so nothing is held open, and no upload may yet be committed

	// Two copies, each of twice the quota, and the 16 MiB that a store may use whatever it holds.
	allowed := int64(2*2*quota + len(g.Config().Stores())*16<<20)
	used := g.kStoresUse()
	for began := time.Now(); used > allowed && time.Since(began) < gridtest.Patience; used = g.kStoresUse() {
		time.Sleep(time.Second)
	}
	if used > allowed {
		t.Errorf("a user with a quota of %d MiB keeps %d MiB of the stores:\n%s", quota>>20, used>>20, g.Run("--credential=mallory", "quota"))
	}
}

func (g *target) kStoresUse() (bytes int64) {
	for _, store := range g.Config().Stores() {
		_ = filepath.WalkDir(store.Data, func(_ string, entry fs.DirEntry, err error) error {
			if err != nil {
				return nil // files come and go
			}
			if info, err := entry.Info(); err == nil && entry.Name() != "ballast" {
				bytes += info.Sys().(*syscall.Stat_t).Blocks * 512
			}
			return nil
		})
	}
	return bytes
}

// docs/security.md lets unfinished uploads take a sixteenth of a store. That goes too for one
// that claims to be whole, and never sends its last part.
func TestK6UploadsThatNeverEndDoNotFillASite(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	t.Run("they say that they are growing", func(t *testing.T) { kTrickle(t, true) })
	t.Run("they claim to be whole", func(t *testing.T) { kTrickle(t, false) })
}

func kTrickle(t *testing.T, growing bool) {
	const capacity, part = 128 << 20, 256 << 10
	g := newTarget(t, fmt.Sprint("--set=store_capacity=", capacity))
	g.Run("quota", "set", "user", "mallory", "--bytes", "1MiB")
	mallory, data := g.connect(t, "mallory"), make([]byte, part)
	for _, name := range []string{"northgate-store1", "northgate-store2"} {
		store := wire.NewStoreClient(g.dial(t, "mallory", g.node(t, name)))
		for number := range uint64(32) {
			stream, err := store.Upload(t.Context())
			succeed(t, err)
			header := &wire.UploadHeader{
				Grant: mallory.grant, Ino: wire.FirstIno(mallory.session) + 1,
				Blob: &wire.BlobID{Session: mallory.session, Number: number + 1}, Growing: growing,
			}
			// A failure to send is the store's refusal, which is its right.
			err = stream.Send(&wire.UploadPart{Header: header})
			for sent := 0; err == nil && sent < capacity/24; sent += part {
				err = stream.Send(&wire.UploadPart{Data: data})
			}
			go func() {
				for err == nil && t.Context().Err() == nil {
					time.Sleep(time.Second)
					err = transport.FromError(stream.Send(&wire.UploadPart{}))
				}
			}()
			time.Sleep(50 * time.Millisecond) // for the store to write it
		}
	}

	time.Sleep(20 * time.Second) // many times what an honest upload of that size would take
	t.Logf("the stores use %d MiB", g.kStoresUse()>>20)
	if err := g.ClientOf("ada", gridtest.South).WriteFile(t.Context(), "/results", make([]byte, 8<<20), 0o644); err != nil {
		t.Errorf("a user with a quota of 1 MiB and no file has stopped another's saves: %v", err)
	}
}
