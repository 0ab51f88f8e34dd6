package saves

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/client/storeclient"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/test/gridtest"
)

type finalBytes struct{ *bytes.Reader }

func (f finalBytes) Wait(context.Context, int64) (int64, bool, error) { return f.Size(), true, nil }

// An uploader is a client that brings contents to the stores, and commits none.
type uploader struct {
	blobs   *storeclient.Client
	session *metaclient.Session
}

// newUploader returns one that knows only of the stores whose names end so.
func newUploader(b testing.TB, g *gridtest.Grid, site, ending string) uploader {
	dialer := g.Dialer(site)
	router := metaclient.New(metaclient.Options{Dialer: dialer})
	blobs := storeclient.New(storeclient.Options{
		Dialer: dialer, CurrentAt: router.CurrentAt, Sites: router.Sites,
		Stores: func(ctx context.Context) ([]*wire.StoreInfo, error) {
			listed, err := router.Do(ctx, &wire.Request{Op: &wire.Request_ListStores{ListStores: new(wire.ListStores)}})
			return slices.DeleteFunc(listed.GetStores(), func(s *wire.StoreInfo) bool { return !strings.HasSuffix(s.Name, ending) }), err
		},
	})
	b.Cleanup(func() {
		blobs.Close()
		router.Close()
	})
	session, err := router.Session(b.Context())
	if err != nil {
		b.Fatal(err)
	}
	return uploader{blobs, session}
}

func (u uploader) upload(ctx context.Context, contents []byte) error {
	_, err := u.blobs.Upload(ctx, storeclient.Upload{
		Ino: u.session.NewIno(), ID: u.session.NewBlob(), Grant: u.session.Grant, Source: finalBytes{bytes.NewReader(contents)}, TellPrimary: true,
	})
	return err
}

// BenchmarkTheStores reports the processor time that the two copies of a small file take, when many
// clients each send few. There are two stores at each site. Give it -benchtime 30000x and -rate.
func BenchmarkTheStores(b *testing.B) {
	if b.N < *rate {
		return
	}
	g := gridtest.Start(b, append([]string{"--mounts=0", "--stores=2"}, strings.Fields(*flags)...)...)
	g.WaitHealthy()
	j := &job{contents: gridtest.Noise(1 << 20), took: make([]time.Duration, b.N)}
	all := make([]uploader, *clients)
	for i := range all {
		if all[i] = newUploader(b, g, gridtest.South, ""); all[i].upload(b.Context(), j.bytesOf(0)) != nil {
			b.Fatal("the stores took no first upload")
		}
	}
	var profiling errgroup.Group
	if *profile != "" {
		profiling.Go(func() error { return saveProfile(g, gridtest.South+"-store1") })
	}
	before, began := spentBy(g, "store"), time.Now()
	group, ctx := errgroup.WithContext(b.Context())
	for file := range b.N {
		time.Sleep(time.Until(began.Add(time.Duration(file) * time.Second / time.Duration(*rate))))
		group.Go(func() error {
			sent := time.Now()
			defer func() { j.took[file] = time.Since(sent) }()
			return all[rand.IntN(len(all))].upload(ctx, j.bytesOf(file))
		})
	}
	if err := group.Wait(); err != nil {
		b.Fatal(err)
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(1e6*(spentBy(g, "store")-before)/float64(b.N), "stores-µs")
	b.ReportMetric(quantile(j.took, 0.5), "p50-ms")
	b.ReportMetric(quantile(j.took, 0.99), "p99-ms")
	if err := profiling.Wait(); err != nil {
		b.Fatal(err)
	}
}
