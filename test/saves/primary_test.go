package saves

import (
	"context"
	"crypto/sha256"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/test/gridtest"
)

var (
	clients = flag.Int("clients", 24, "how many clients BenchmarkThePrimary and BenchmarkTheStores have")
	writers = flag.Int("writers", 3072, "how many saves BenchmarkThePrimary keeps in flight")
	reads   = flag.Int("reads", 0, "how many look-ups follow each save in BenchmarkThePrimary; with any, half the clients are at the other site")
	profile = flag.String("server-profile", "", "a file for a profile of the primary's first 5 s in BenchmarkThePrimary, or of a store's in BenchmarkTheStores")
	flags   = flag.String("up", "", "further flags for `twinfs up`")
)

// receipts stands in for the stores, with their key. No contents are stored, so the grid is of no use afterwards.
type receipts struct {
	seal    *auth.Seal
	stores  [2][]uint32
	serials [256]atomic.Uint64
}

func newReceipts(b *testing.B, g *gridtest.Grid, router *metaclient.Router) *receipts {
	store, err := auth.Load(g.Config().Credential("northgate-store1"))
	if err != nil {
		b.Fatal(err)
	}
	listed, err := router.Do(b.Context(), &wire.Request{Op: &wire.Request_ListStores{ListStores: new(wire.ListStores)}})
	if err != nil {
		b.Fatal(err)
	}
	r := &receipts{seal: store.Seal()}
	for _, s := range listed.Stores {
		r.stores[s.Site] = append(r.stores[s.Site], s.Id)
	}
	return r
}

func (r *receipts) upload(ino uint64, id *wire.BlobID) *wire.Upload {
	u := &wire.Upload{Id: id, Size: 1 + rand.Uint64N(64<<10), Checksum: rand.Uint32()}
	digest := sha256.Sum256(fmt.Append(nil, ino))
	for _, stores := range r.stores {
		store := stores[rand.IntN(len(stores))]
		made := &wire.Copy{Store: store, Serial: 1<<wire.IncarnationShift + r.serials[store].Add(1)}
		receipt := &wire.Receipt{Ino: ino, Blob: id, Size: u.Size, Checksum: u.Checksum, Digest: digest[:], Copy: made}
		r.seal.SealReceipt(receipt)
		u.Receipts = append(u.Receipts, receipt)
	}
	return u
}

// A writer saves one file after another in its own directory, with the requests that a mount would send.
type writer struct {
	router *metaclient.Router
	dir    *wire.Ref
}

var caller = &wire.Caller{Uid: 1000, Gid: 1000}

func (w writer) create(ctx context.Context, op *wire.Create) (writer, error) {
	op.Dir, op.Exclusive = w.dir, true
	reply, err := w.router.Do(ctx, &wire.Request{Caller: caller, Op: &wire.Request_Create{Create: op}})
	return writer{w.router, reply.GetAttr().Ref()}, err
}

func (w writer) mkdir(ctx context.Context, name string) (writer, error) {
	return w.create(ctx, &wire.Create{Name: []byte(name), Mode: syscall.S_IFDIR | 0o755})
}

func (w writer) save(ctx context.Context, from *receipts, number int64) error {
	session, err := w.router.Session(ctx)
	if err != nil {
		return err
	}
	ino := session.NewIno()
	u := from.upload(ino, session.NewBlob())
	_, err = w.create(ctx, &wire.Create{
		Name: nameOf(number), Ino: ino, Mode: syscall.S_IFREG | 0o666, Umask: 0o22, Answered: true,
		Save: &wire.Save{Brief: true, Uploads: []*wire.Upload{u}, Edits: []*wire.Edit{{Length: u.Size}}, Lease: &wire.RangeLease{Id: 7, Last: true}},
	})
	return err
}

// lookUp asks a server for a file that has been saved.
func (w writer) lookUp(ctx context.Context, number int64) error {
	op := &wire.Lookup{Dir: w.dir, Names: [][]byte{nameOf(number)}}
	_, err := w.router.Do(ctx, &wire.Request{Caller: caller, Op: &wire.Request_Lookup{Lookup: op}})
	return err
}

func nameOf(number int64) []byte { return fmt.Appendf(nil, "out-%08d", number) }

func startWriters(b *testing.B, g *gridtest.Grid) []writer {
	all := make([]writer, *writers)
	group, ctx := errgroup.WithContext(b.Context())
	for first := range *clients {
		site := gridtest.North
		if *reads > 0 && first%2 == 1 {
			site = gridtest.South
		}
		router := metaclient.New(metaclient.Options{Dialer: g.Dialer(site)})
		b.Cleanup(func() { router.Close() })
		top, err := writer{router, &wire.Ref{Ino: wire.RootIno}}.mkdir(ctx, fmt.Sprint("job-", first))
		if err != nil {
			b.Fatal(err)
		}
		for i := first; i < len(all); i += *clients {
			group.Go(func() (err error) {
				all[i], err = top.mkdir(ctx, fmt.Sprint("task-", i))
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		b.Fatal(err)
	}
	return all
}

// BenchmarkThePrimary reports the rate of saves when only the metadata servers work for them, and each server's
// processor time for one. Give it -benchtime 1000000x. GOMAXPROCS in the environment limits the servers too.
func BenchmarkThePrimary(b *testing.B) {
	if b.N < *writers {
		return
	}
	g := gridtest.Start(b, append([]string{"--mounts=0"}, strings.Fields(*flags)...)...)
	g.WaitHealthy()
	all := startWriters(b, g)
	from, primary := newReceipts(b, g, all[0].router), g.Status().Primary
	spent := func() (own, sequencer, followers float64) {
		const processorTime = "process_cpu_seconds_total"
		for _, server := range g.Config().Metas() {
			followers += g.Metric(server.Name, processorTime)
		}
		own = g.Metric(primary, processorTime)
		return own, g.Metric(primary, "twinfs_sequencer_busy_seconds_total"), followers - own
	}
	own, sequencer, followers := spent()

	var saved atomic.Int64
	var profiling errgroup.Group
	if *profile != "" {
		profiling.Go(func() error { return saveProfile(g, primary) })
	}
	group, ctx := errgroup.WithContext(b.Context())
	waits, began := make([][]time.Duration, len(all)), time.Now()
	for i, w := range all {
		group.Go(func() (err error) {
			var made []int64
			for n := saved.Add(1); n <= int64(b.N) && err == nil; n = saved.Add(1) {
				sent := time.Now()
				err = w.save(ctx, from, n)
				waits[i] = append(waits[i], time.Since(sent))
				made = append(made, n)
				for read := 0; read < *reads && err == nil; read++ {
					err = w.lookUp(ctx, made[rand.IntN(len(made))])
				}
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		b.Fatal(err)
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(b.N)/time.Since(began).Seconds(), "saves/s")
	b.ReportMetric(float64(b.N*(1+*reads))/time.Since(began).Seconds(), "operations/s")
	ownAfter, sequencerAfter, followersAfter := spent()
	b.ReportMetric(1e6*(ownAfter-own)/float64(b.N), "primary-µs")
	b.ReportMetric(1e6*(sequencerAfter-sequencer)/float64(b.N), "sequencer-µs")
	b.ReportMetric(1e6*(followersAfter-followers)/float64(b.N), "followers-µs")
	b.ReportMetric(quantile(slices.Concat(waits...), 0.99), "p99-ms")
	for _, outcome := range []string{"repeated", "overtaken"} {
		b.ReportMetric(100*g.Metric(primary, fmt.Sprintf("twinfs_runs_ahead_total{outcome=%q}", outcome))/float64(b.N+*writers), outcome+"-%")
	}
	if err := profiling.Wait(); err != nil {
		b.Fatal(err)
	}
}

func saveProfile(g *gridtest.Grid, server string) error {
	node, _ := g.Config().Node(server)
	response, err := http.Get("http://" + node.Metrics + "/debug/pprof/profile?seconds=5")
	if err != nil {
		return err
	}
	defer response.Body.Close()
	samples, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	return os.WriteFile(*profile, samples, 0o644)
}
