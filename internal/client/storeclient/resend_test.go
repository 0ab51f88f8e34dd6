package storeclient

import (
	"bytes"
	"context"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/admin/provision/testgrid"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A silentStore is one whose answers are held up for ever.
type silentStore struct {
	wire.UnimplementedStoreServer
	uploads, reads atomic.Int32
}

func (s *silentStore) Ping(ctx context.Context, _ *wire.StorePing) (*wire.StorePing, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func (s *silentStore) Upload(stream wire.Store_UploadServer) error {
	s.uploads.Add(1)
	<-stream.Context().Done()
	return nil
}

func (s *silentStore) Read(_ *wire.ReadCopy, stream wire.Store_ReadServer) error {
	s.reads.Add(1)
	<-stream.Context().Done()
	return nil
}

func (s *silentStore) Calls(stream wire.Store_CallsServer) error {
	for {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		s.reads.Add(int32(len(batch.Requests)))
	}
}

type finalSource struct{ *bytes.Reader }

func (s finalSource) Wait(context.Context, int64) (int64, bool, error) { return s.Size(), true, nil }

// clientOfSilentStore returns a client that lists only that store, as number 1.
func clientOfSilentStore(t *testing.T) (*Client, *silentStore) {
	g, store := testgrid.New(t), &silentStore{}
	node, _ := g.Node("northgate-store1")
	l, err := transport.Listen(node)
	if err != nil {
		t.Fatal(err)
	}
	rpc := transport.NewServer(g.Dialer(node.Name).Cred)
	wire.RegisterStoreServer(rpc, store)
	go func() { _ = rpc.Serve(l) }()
	t.Cleanup(rpc.Stop)

	listed := []*wire.StoreInfo{{Id: 1, Name: node.Name, Address: node.Address, State: wire.StoreInfo_UP, Capacity: 1 << 40, Free: 1 << 40}}
	c := New(Options{
		Dialer: g.Dialer(config.Admin), Sites: func() wire.Sites { return wire.SiteSet(0) },
		Stores: func(context.Context) ([]*wire.StoreInfo, error) { return listed, nil },
	})
	t.Cleanup(func() { c.Close() })
	return c, store
}

func TestX3303ABlobIsNotSentAgainIntoSilence(t *testing.T) {
	t.Parallel()
	c, store := clientOfSilentStore(t)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	_, err := c.Upload(ctx, Upload{
		Ino: 1, ID: &wire.BlobID{}, Grant: func() *wire.Grant { return nil }, Source: finalSource{bytes.NewReader(make([]byte, 2*SmallBlob))},
	})
	if n := store.uploads.Load(); err == nil || n > 1 {
		t.Errorf("the blob was sent %d times: %v", n, err)
	}
}

func TestX4250ABlobIsNotAskedForAgainInSilence(t *testing.T) {
	for name, size := range map[string]int64{"small": SmallBlob, "large": 2 * SmallBlob} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, store := clientOfSilentStore(t)
			whole := Range{Ino: 1, Blob: &wire.Blob{Id: &wire.BlobID{}, Size: uint64(size), Copies: []*wire.Copy{{Store: 1}}}, Length: size}
			for range 3 {
				if c.Copy(t.Context(), io.Discard, whole) == nil {
					t.Fatal("a silent store was read")
				}
			}
			if n := store.reads.Load(); n > 1 {
				t.Errorf("the blob was asked for %d times", n)
			}
		})
	}
}
