package store

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/client/storeclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestReceiptsSurvivePowerLossAtBothSites(t *testing.T) {
	r := newRig(t, 0, 1)
	sizes := []int{0, 1, small, 64 << 10, storeclient.SmallBlob, storeclient.SmallBlob + 1, large}
	var saves []*wire.Upload
	for _, size := range sizes {
		saves = append(saves, r.save(random(size)))
	}
	for _, n := range r.nodes {
		n.powerCycle()
	}
	for i, size := range sizes {
		r.expectCopies(saves[i], random(size), 0, 1)
	}
}

func TestManySmallSavesAtOnce(t *testing.T) {
	r := newRig(t, 0, 1)
	var waits []func() *wire.Upload
	for size := range 500 {
		waits = append(waits, r.saving(whole(random(size))))
	}
	for size, wait := range waits {
		r.expectCopies(wait(), random(size), 0, 1)
	}
}

func TestContentsCrossOnceWhileTheProgramWrites(t *testing.T) {
	r := newRig(alone{t}, 0, 1)
	data := random(large)
	source := newSpool(data, large/2)
	wait := r.saving(source)
	r.eventually("the far store has what was written", func() bool { return r.nodes[1].received.Load() > large/2 })
	source.finish()
	u := wait()
	if crossed := r.crossed.Load(); crossed != large {
		t.Errorf("%d bytes crossed the link for a blob of %d", crossed, large)
	}
	r.expectCopies(u, data, 0, 1)
}

func TestSingleSiteSaveTakesTwoStoresOrFails(t *testing.T) {
	r := newRig(t, 0, 1, 1)
	r.sites.Store(uint32(wire.SiteSet(1)))
	for _, size := range []int{small, large} {
		r.expectCopies(r.save(random(size)), random(size), 1, 2)
	}
	r.nodes[2].stop()
	_, err := r.newClient(r.user, 200*time.Millisecond).Upload(t.Context(), r.upload(whole(random(small))))
	r.expectError("a save with one store left", err, wire.Unreachable)
}

// catchHalfWay leaves an upload with half its bytes at one store of each site, and returns those stores.
// On a busy machine a hop may be given up by itself, before any fault. That upload is let finish, and another begun.
func (r *rig) catchHalfWay(data []byte) (source *spool, wait func() *wire.Upload, inUse [2]uint32) {
	r.t.Helper()
	var began time.Time
	r.eventually("both hops are under way", func() bool {
		if time.Since(began) > 10*time.Second {
			if source != nil {
				source.finish()
				wait()
			}
			for _, n := range r.nodes {
				n.received.Store(0)
			}
			source, began = newSpool(data, len(data)/2), time.Now()
			wait = r.saving(source)
		}
		hops := slices.DeleteFunc(slices.Clone(r.nodes), func(n *node) bool { return n.received.Load() < source.written })
		for _, n := range hops {
			inUse[n.info.Site] = n.info.Id
		}
		return len(hops) == 2 && hops[0].info.Site != hops[1].info.Site
	})
	return source, wait, inUse
}

func TestUploadOutlivesAFailingHop(t *testing.T) {
	faults := map[string]func(*node){
		"dies":  func(n *node) { n.stop() },
		"hangs": func(n *node) { n.frozen.Store(true) },
	}
	for site, hop := range []string{"near", "far"} {
		for name, fault := range faults {
			t.Run(hop+" store "+name, func(t *testing.T) {
				r := newRig(t, 0, 0, 1, 1)
				data := random(large)
				source, wait, inUse := r.catchHalfWay(data)
				fault(r.nodes[inUse[site]])
				source.finish()
				u := wait()
				survivor, other := inUse[site]^1, u.Receipts[1-site].Copy.Store
				r.expectCopies(u, data, min(survivor, other), max(survivor, other))
			})
		}
	}
}

func TestAnUploadDoesNotCountAStoreThatDiedBeforeTheOtherCopyWasMade(t *testing.T) {
	r := newRig(t, 0, 0, 1)
	r.sites.Store(uint32(wire.SiteSet(0)))
	data := random(small)
	have := r.save(data)
	dead := have.Receipts[0].Copy.Store
	have.Receipts = have.Receipts[:1]
	r.nodes[dead].stop()

	r.sites.Store(uint32(wire.BothSites))
	u := r.upload(whole(data))
	u.ID = have.Id
	topped, err := r.client.TopUp(t.Context(), u, have)
	r.check(err)
	r.expectCopies(topped, data, dead^1, 2)
}

type watchedSource struct {
	storeclient.Source
	reading func()
}

func (s watchedSource) ReadAt(p []byte, offset int64) (int, error) {
	s.reading()
	return s.Source.ReadAt(p, offset)
}

func TestAnUploadDoesNotCountAStoreThatCameBackWithoutItsCopy(t *testing.T) {
	r := newRig(t, 0, 1)
	data := random(small)
	have := r.save(data)
	have.Receipts = have.Receipts[:1]
	emptied := r.nodes[have.Receipts[0].Copy.Store]
	emptied.stop()
	emptied.fs = vfs.NewCrashableMem()

	// It is away while the other store would fetch from it, and back when the bytes are sent again.
	u := r.upload(watchedSource{whole(data), sync.OnceFunc(emptied.start)})
	u.ID = have.Id
	topped, err := r.newClient(r.user, time.Minute).TopUp(t.Context(), u, have)
	r.check(err)
	r.expectCopies(topped, data, 0, 1)
}

func TestSmallSavesPassOverHungStores(t *testing.T) {
	r := newRig(t, 0, 0, 1, 1)
	r.nodes[0].frozen.Store(true)
	r.nodes[3].frozen.Store(true)
	var waits []func() *wire.Upload
	for range 20 {
		waits = append(waits, r.saving(whole(random(small))))
	}
	for _, wait := range waits {
		r.expectCopies(wait(), random(small), 1, 2)
	}
}

func TestOnlyAChangeOfSitesLowersThePromise(t *testing.T) {
	r := newRig(t, 0, 0, 1)
	r.nodes[2].stop()
	data := random(small)
	_, err := r.newClient(r.user, 200*time.Millisecond).Upload(t.Context(), r.upload(whole(data)))
	r.expectError("a two-site save with a site down", err, wire.Unreachable)

	source := newSpool(random(large), large/2)
	wait := r.saving(source)
	r.eventually("the upload is under way", func() bool { return r.nodes[0].received.Load()+r.nodes[1].received.Load() > large/2 })
	r.sites.Store(uint32(wire.SiteSet(0)))
	source.finish()
	r.expectCopies(wait(), random(large), 0, 1)
}

func TestTopUpAfterASiteReturnsNeedsNoSource(t *testing.T) {
	r := newRig(t, 0, 0, 1)
	for _, size := range []int{small, large} {
		r.sites.Store(uint32(wire.SiteSet(0)))
		have := r.save(random(size))
		r.sites.Store(uint32(wire.BothSites))
		u := r.upload(nil)
		u.ID = have.Id
		topped, err := r.client.TopUp(t.Context(), u, have)
		r.check(err)
		r.expectCopies(topped, random(size), 0, 1, 2)
	}
}

func TestTopUpAfterASiteLeavesDoesNotAskThatSite(t *testing.T) {
	r := newRig(t, 0, 1, 1)
	have := r.save(random(large))
	r.sites.Store(uint32(wire.SiteSet(1)))
	before := r.crossed.Load()
	u := r.upload(nil)
	u.ID = have.Id
	topped, err := r.client.TopUp(t.Context(), u, have)
	r.check(err)
	if crossed := r.crossed.Load() - before; crossed > 0 || len(topped.Receipts) != 3 {
		t.Errorf("%d bytes came from the site that left, and there are %d copies", crossed, len(topped.Receipts))
	}
}

func TestTopUpReplacesReceiptsThatThePrimaryRejected(t *testing.T) {
	r := newRig(t, 0, 1)
	data := random(small)
	for _, source := range []storeclient.Source{nil, whole(data)} {
		have := r.save(data)
		r.command(0, &wire.StoreCommand{Delete: []*wire.CopyName{nameIn(have.Receipts[0])}})
		u := r.upload(source)
		u.ID = have.Id
		topped, err := r.client.TopUp(t.Context(), u, have)
		r.check(err)
		r.expectCopies(topped, data, 0, 1)
	}
}

func TestFullStoreIsPassedOverAndAFullSiteRefuses(t *testing.T) {
	r := newRig(t, 0, 1, 1)
	r.nodes[1].capacity, r.nodes[2].capacity = 1, large+small
	r.nodes[1].powerCycle()
	r.nodes[2].powerCycle()
	kept := r.save(random(large))
	r.expectCopies(kept, random(large), 0, 2)
	r.expectCopies(r.save(random(small)), random(small), 0, 2)
	for _, size := range []int{small, large} {
		_, err := r.client.Upload(t.Context(), r.upload(whole(random(size))))
		r.expectError("a save to a full site", err, wire.NoSpace)
	}
	r.command(2, &wire.StoreCommand{Delete: []*wire.CopyName{nameIn(kept.Receipts[1])}})
	r.expectCopies(r.save(random(large)), random(large), 0, 2)
}

func TestPausedUploadsHoldUpNoOthers(t *testing.T) {
	r := newRig(t, 0, 1)
	const written = storeclient.SmallBlob + 1
	data := random(written + 1)
	const paused = clientUploads + 3
	var sources []*spool
	var waits []func() *wire.Upload
	for range paused {
		sources = append(sources, newSpool(data, written))
		waits = append(waits, r.saving(sources[len(sources)-1]))
	}
	r.eventually("all are under way", func() bool { return len(r.nodes[0].files("/data/blobs")) == paused })
	r.expectCopies(r.save(data), data, 0, 1)
	for _, source := range sources {
		source.finish()
	}
	for _, wait := range waits {
		r.expectBytes(storeclient.BlobOf(wait()), data)
	}
}

func TestAbandonedUploadLeavesNothing(t *testing.T) {
	r := newRig(t, 0, 1)
	partial := func() int { return len(r.nodes[0].files("/data/blobs")) + len(r.nodes[1].files("/data/blobs")) }
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() {
		_, err := r.client.Upload(ctx, r.upload(newSpool(random(large), large/2)))
		result <- err
	}()
	r.eventually("both stores are writing", func() bool { return partial() == 2 })
	cancel()
	r.expectError("a cancelled upload", <-result, wire.Interrupted)
	r.eventually("the partial copies are gone", func() bool { return partial() == 0 })
}

func TestAnyRangeReadsFromTheOwnSite(t *testing.T) {
	r := newRig(t, 0, 1)
	data := random(large)
	blob := storeclient.BlobOf(r.save(data))
	slices.Reverse(blob.Copies)
	r.crossed.Store(0)
	for _, span := range [][2]int{{0, 1}, {65535, 65537}, {1, large}, {64 << 10, 1 << 20}, {large - 1, large}, {large, large}} {
		p := make([]byte, span[1]-span[0])
		r.check(r.client.ReadAt(t.Context(), r.grant(nil), ino, blob, p, int64(span[0])))
		if !bytes.Equal(p, data[span[0]:span[1]]) {
			t.Errorf("wrong bytes in %v", span)
		}
	}
	if crossed := r.crossed.Load(); crossed != 0 {
		t.Errorf("%d bytes crossed the link", crossed)
	}
	r.expectError("a read past the end", r.client.ReadAt(t.Context(), r.grant(nil), ino, blob, make([]byte, 2), large-1), wire.Invalid)
}

func TestReadFailsOverFromAHungStore(t *testing.T) {
	r := newRig(t, 0, 1)
	saves := map[int]*wire.Upload{small: r.save(random(small)), large: r.save(random(large))}
	r.nodes[0].frozen.Store(true)
	for size, u := range saves {
		r.expectBytes(storeclient.BlobOf(u), random(size))
	}
}

func TestRotIsReadAroundAndReportedButNeverServed(t *testing.T) {
	r := newRig(alone{t}, 0, 1)
	for _, size := range []int{small, large} {
		data := random(size)
		blob := storeclient.BlobOf(r.save(data))
		r.nodes[0].rot(data)
		r.expectBytes(blob, data)
		r.awaitReport(blob.Copies[0])
		r.nodes[1].rot(data)
		_, err := r.read(blob)
		r.expectError("a blob that is bad everywhere", err, wire.Damaged)
	}
}

func TestWithoutMetadataServersAStoreReadsButTakesNothing(t *testing.T) {
	r := newRig(t, 0, 1)
	u := r.save(random(small))
	r.metaDown.Store(true)
	r.nodes[0].powerCycle()
	r.expectCopies(u, random(small), 0, 1)
	_, err := r.newClient(r.user, 200*time.Millisecond).Upload(t.Context(), r.upload(whole(random(small))))
	r.expectError("a save to an unregistered store", err, wire.Unreachable)
	r.metaDown.Store(false)
	r.expectCopies(r.save(random(small)), random(small), 0, 1)
}

func TestStoreRegistersAgainWhenAsked(t *testing.T) {
	r := newRig(t, 0, 1)
	r.nodes[0].forget.Store(true)
	r.eventually("it registers", func() bool { return r.nodes[0].incarnation.Load() == 2 })
	for _, receipt := range r.save(random(small)).Receipts {
		if incarnation := receipt.Copy.Serial >> 40; incarnation != r.nodes[receipt.Copy.Store].incarnation.Load() {
			t.Errorf("store %d numbers its copies in incarnation %d", receipt.Copy.Store, incarnation)
		}
	}
}

func TestUploadsBeyondTheQuotaWaitTheirTurn(t *testing.T) {
	r := newRig(t, 0, 1)
	data := random(storeclient.SmallBlob + 1)
	var waits []func() *wire.Upload
	for range 2 * clientUploads {
		waits = append(waits, r.saving(whole(data)))
	}
	for _, wait := range waits {
		r.expectBytes(storeclient.BlobOf(wait()), data)
	}
}

func TestAStoreSaysHowManyUploadsItHas(t *testing.T) {
	r := newRig(t, 0, 1)
	far := r.nodes[1].info
	conn, err := r.user.Dial(config.Node{Name: far.Name, Role: config.RoleStore, Site: r.grid.Sites[1], Address: far.Address})
	r.check(err)
	defer conn.Close()
	has := func(want uint32) func() bool {
		return func() bool {
			reply, err := wire.NewStoreClient(conn).Ping(t.Context(), &wire.StorePing{})
			return err == nil && reply.Uploads == want
		}
	}
	source := newSpool(random(large), large/2)
	wait := r.saving(source)
	r.eventually("a forwarded upload is counted", has(1))
	source.finish()
	wait()
	r.eventually("it is no longer counted", has(0))
}
