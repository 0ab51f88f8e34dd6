package isolation

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/client/storeclient"
	"github.com/twinfs/twinfs/internal/meta/catalog/storelist"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A Load is something that Mallory does.
type Load struct {
	Name, What string

	processes int  // if more than one
	storeDown bool // one is killed once she has prepared, and before the quiet measurement
	quota     int  // her bytes, if they are limited
	act       func(*actor)
}

// Loads are the things with which one user has been seen to stop another, and their kin.
var Loads = []Load{
	{Name: "refused", What: "truncations of a file of 3 million extents, each refused at its last edit", act: refusedTruncations},
	{Name: "scattered", What: "saves of 65,536 edits each", act: scatteredSaves},
	{Name: "attributes", What: "extended attributes of 64 KiB, flat out", act: largeAttributes},
	{Name: "renames", What: "renames of a directory that is 16,000 deep", act: deepRenames},
	{Name: "wide-large", What: "3,300 open files of 257 KiB on Ada's mount", processes: 33, act: wideJob(100, storeclient.SmallBlob+1024)},
	{Name: "wide-many", What: "30,000 open files of 16 KiB on Ada's mount", processes: 60, act: wideJob(500, 16<<10)},
	{Name: "gateway", What: "a deep DELETE, listings with a long link, junk tokens and digests of a hole", act: abuseGateway},
	{Name: "uncommitted", What: "uploads that are never committed, past her quota", quota: hoardQuota, act: neverCommit},
	{Name: "held", What: "overwrites of a file whose first generation she holds, past her quota", quota: hoardQuota, act: holdGenerations},
	{Name: "pieces", What: "with a store down, updates in place and opens of a file of many blobs", storeDown: true, act: manyBlobs},
	{Name: "waiting", What: "with a store down, 5,000 saves at a time that may wait for repair", storeDown: true, act: waitForRepair},
}

const (
	maxEdits   = 1 << 16
	hoardQuota = 256 << 20
)

// scatter writes single bytes, with a hole after each.
func (a *actor) scatter(file *wire.Ref, from uint64) error {
	edits := make([]*wire.Edit, maxEdits)
	for i := range edits {
		edits[i] = &wire.Edit{Offset: 2 * (from + uint64(i)), Length: 1}
	}
	return a.save(file, a.oneByte(), edits...)
}

func refusedTruncations(a *actor) {
	a.connect()
	file := a.create(a.home, "sieve", 0o600).Attr.Ref()
	for i := range uint64(46) {
		check(a.scatter(file, i*maxEdits))
	}
	a.begin()
	a.repeat(300, func(int) error { return a.save(file, nil, &wire.Edit{Kind: wire.Edit_TRUNCATE}, &wire.Edit{Kind: 99}) })
}

func scatteredSaves(a *actor) {
	a.connect()
	file := a.create(a.home, "sieve", 0o600).Attr.Ref()
	a.begin()
	a.repeat(8, func(worker int) error { return a.scatter(file, uint64(worker)*maxEdits) })
}

func largeAttributes(a *actor) {
	a.connect()
	var sets []*wire.SetXattr
	for i := range 64 {
		sets = append(sets, &wire.SetXattr{File: a.create(a.home, fmt.Sprint(i), 0o600).Attr.Ref(), Name: []byte("user.large"), Value: noise(64 << 10)})
	}
	a.begin()
	a.repeat(400, func(worker int) error {
		return a.send(&wire.Request{Op: &wire.Request_SetXattr{SetXattr: sets[worker%len(sets)]}})
	})
}

// burrow makes a chain of directories, and returns the deepest.
func (a *actor) burrow(name string, depth int) *wire.Ref {
	dir := a.home
	var last *metaclient.Call
	for range depth {
		create := &wire.Create{Dir: dir, Name: []byte(name), Ino: a.session.NewIno(), Mode: syscall.S_IFDIR | 0o700}
		last, dir = a.router.Start(a.ctx, &wire.Request{Op: &wire.Request_Create{Create: create}}), &wire.Ref{Ino: create.Ino}
	}
	must(last.Wait(a.ctx))
	return dir
}

func deepRenames(a *actor) {
	a.connect()
	deep := a.burrow("deep", 16_000)
	a.create(deep, "x", syscall.S_IFDIR|0o700)
	a.create(a.home, "x", syscall.S_IFDIR|0o700)
	swap := &wire.Rename{FromDir: deep, FromName: []byte("x"), ToDir: a.home, ToName: []byte("x"), Exchange: true}
	a.begin()
	a.repeat(300, func(int) error { return a.send(&wire.Request{Op: &wire.Request_Rename{Rename: swap}}) })
}

// wideJob is innocent, so any error that it meets fails the run.
func wideJob(files, size int) func(*actor) {
	return func(a *actor) {
		top, dir, data := must(os.OpenFile(a.mount(), unix.O_PATH, 0)), fmt.Sprint("mallory/", a.rank), noise(size)
		check(syscall.Setuid(malloryUID))
		check(unix.Mkdirat(int(top.Fd()), dir, 0o700))
		a.begin()
		var open []*os.File
		for i := range files {
			open = append(open, must(createAt(top, fmt.Sprint(dir, "/", i))))
			must(open[i].Write(data))
		}
		a.stretch()
		<-a.ctx.Done()
		for _, f := range open {
			check(f.Close())
		}
		a.note = "every file was saved"
	}
}

func abuseGateway(a *actor) {
	a.connect()
	a.burrow("deep", 16_000)
	check(a.save(a.create(a.home, "hole", 0o600).Attr.Ref(), nil, &wire.Edit{Kind: wire.Edit_EXTEND, Offset: 1 << 50}))
	link := &wire.Create{Dir: a.home, Name: []byte("link"), Mode: syscall.S_IFLNK, Target: []byte(strings.Repeat("x", 4000))}
	check(a.send(&wire.Request{Op: &wire.Request_Create{Create: link}}))
	mallory, stranger := must(a.web("mallory")), must(a.web(""))
	a.begin()
	// Refusals are quick, and to send them flat out would only measure the processors.
	paced := func(call func() error) func(int) error {
		return func(int) error {
			defer wait.Sleep(a.ctx, 100*time.Millisecond)
			return call()
		}
	}
	a.repeat(4, paced(func() error { return mallory.do(a.ctx, http.MethodDelete, "/mallory/deep", nil) }))
	a.repeat(4, paced(func() error { return mallory.do(a.ctx, "PROPFIND", "/mallory/", nil, "Depth", "1") }))
	a.repeat(16, paced(func() error {
		return mallory.do(a.ctx, http.MethodHead, "/mallory/hole", nil, "Want-Digest", "sha-256")
	}))
	a.repeat(200, paced(func() error {
		return stranger.do(a.ctx, http.MethodGet, "/", nil, "Authorization", "Bearer "+rand.Text())
	}))
}

func noise(size int) []byte {
	data := make([]byte, size)
	rand.Read(data)
	return data
}

type wholeSource struct{ *bytes.Reader }

func (s wholeSource) Wait(context.Context, int64) (int64, bool, error) { return s.Size(), true, nil }

// uploader returns a function that puts the same bytes on the stores, under a new name each time.
func (a *actor) uploader(size int) func(file *wire.Reply) (*wire.Upload, error) {
	var stores storelist.Copy
	blobs := storeclient.New(storeclient.Options{Dialer: a.dialer, Sites: a.router.Sites, Stores: func(ctx context.Context) ([]*wire.StoreInfo, error) {
		return stores.Refresh(ctx, a.router)
	}})
	source := wholeSource{bytes.NewReader(noise(size))}
	return func(file *wire.Reply) (*wire.Upload, error) {
		return blobs.Upload(a.ctx, storeclient.Upload{Ino: file.Attr.Ino, ID: a.session.NewBlob(), Source: source, Grant: file.GetGrant})
	}
}

// hoard holds a file as it was made, and uploads 100 MiB a second for it. It runs until she has
// sent 2 GiB, and notes how much the stores have grown once they have settled.
func (a *actor) hoard(then func(file *wire.Ref, u *wire.Upload) error) {
	const size, enough = 4 << 20, 2 << 30
	a.connect()
	file, upload := a.create(a.home, "hoard", 0o600), a.uploader(size)
	a.router.SetOpenFiles(func() []*wire.Hold { return []*wire.Hold{{Ino: file.Attr.Ino}} })
	a.begin()
	pace := time.NewTicker(40 * time.Millisecond)
	defer pace.Stop()
	for sent := 0; sent < enough; sent += size {
		<-pace.C
		check(then(file.Attr.Ref(), must(upload(file))))
	}
	wait.Sleep(a.ctx, 5*a.grid.Tuning.Grace)
	a.note = fmt.Sprintf("of %d MiB that she sent, with a quota of %d, each site still has %d", enough>>20, hoardQuota>>20, a.storedIn(size)>>20/2)
}

// storedIn adds up the stores' files that each hold one blob of the given size.
func (a *actor) storedIn(size int64) (sum int64) {
	for _, store := range a.grid.Stores() {
		filepath.WalkDir(store.Data, func(_ string, entry fs.DirEntry, err error) error {
			if err == nil {
				if info, err := entry.Info(); err == nil && info.Size() >= size && info.Size() < size+size/100 {
					sum += size
				}
			}
			return nil // files come and go
		})
	}
	return sum
}

func neverCommit(a *actor) { a.hoard(func(*wire.Ref, *wire.Upload) error { return nil }) }

func holdGenerations(a *actor) {
	a.hoard(func(file *wire.Ref, u *wire.Upload) error { return a.save(file, u, &wire.Edit{Length: u.Size}) })
}

func manyBlobs(a *actor) {
	const size, blobs, each = 1 << 10, 8000, 500
	a.connect()
	file, upload := a.create(a.home, "pieces", 0o600), a.uploader(size)
	for first := uint64(0); first < blobs; first += each {
		save := &wire.Save{File: file.Attr.Ref(), Brief: true}
		for i := range uint64(each) {
			// They are too far apart to be merged.
			save.Edits = append(save.Edits, &wire.Edit{Offset: (first + i) << 30, Length: size, Upload: uint32(i)})
		}
		save.Uploads = inParallel(each, func() (*wire.Upload, error) { return upload(file) })
		check(a.send(&wire.Request{Op: &wire.Request_Save{Save: save}}))
	}
	a.begin()
	var updates atomic.Uint64
	a.repeat(32, func(int) error {
		return a.save(file.Attr.Ref(), a.oneByte(), &wire.Edit{Offset: updates.Add(1) % blobs << 30, Length: 1})
	})
	a.repeat(8, func(int) error {
		return a.send(&wire.Request{Op: &wire.Request_Open{Open: &wire.Open{File: file.Attr.Ref(), Read: true}}})
	})
}

func inParallel[T any](n int, call func() (T, error)) []T {
	values, errs := make([]T, n), make(chan error, n)
	for i := range values {
		go func() {
			var err error
			values[i], err = call()
			errs <- err
		}()
	}
	for range n {
		check(<-errs)
	}
	return values
}

func waitForRepair(a *actor) {
	a.connect()
	file, upload := a.create(a.home, "large", 0o600), a.uploader(16<<20)
	for range 32 { // so that some are surely on the store that will be killed
		u := must(upload(file))
		check(a.save(file.Attr.Ref(), u, &wire.Edit{Kind: wire.Edit_APPEND, Length: u.Size}))
	}
	a.begin()
	a.repeat(5000, func(int) error {
		return a.save(file.Attr.Ref(), a.oneByte(), &wire.Edit{Kind: wire.Edit_APPEND, Length: 1})
	})
}
