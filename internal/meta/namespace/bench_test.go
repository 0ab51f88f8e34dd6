package namespace

import (
	"errors"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// saver makes files of 4 KiB that have a copy at each site.
type saver struct {
	*client
	dir    *wire.Ref
	stores [2]*catalog.Store
}

func newSaver(t testing.TB) *saver {
	c := newCampus(t)
	s := &saver{client: c.ada, dir: c.private.Ref()}
	for site, name := range []string{"north", "south"} {
		c.update(func(tx kv.Txn) (err error) {
			s.stores[site], err = catalog.Register(tx, name, site, &wire.RegisterStore{Boot: 1, Address: name + ":1"})
			return err
		})
	}
	return s
}

func (s *saver) createAndSave(i int) *wire.Request {
	create := &wire.Create{Dir: s.dir, Name: numbered(i), Mode: 0o644, Write: true}
	req := s.request(create)
	upload := &wire.Upload{Id: &wire.BlobID{Session: s.session, Number: req.Id}, Size: 4096, Checksum: wire.Checksum(0, create.Name)}
	for _, store := range s.stores {
		receipt := &wire.Receipt{
			Ino: create.Ino, Blob: upload.Id, Size: upload.Size, Checksum: upload.Checksum,
			Copy: &wire.Copy{Store: store.ID, Serial: store.Began() | uint64(i+1)},
		}
		s.env.Seal.SealReceipt(receipt)
		upload.Receipts = append(upload.Receipts, receipt)
	}
	create.Save = &wire.Save{Uploads: []*wire.Upload{upload}, Edits: []*wire.Edit{{Length: upload.Size}}}
	return req
}

// inEachSetting runs a benchmark outside any project, in one, in one with a trash, in one with versions too, and in a grid that has an immutable tree elsewhere.
func inEachSetting(b *testing.B, run func(*testing.B, *saver)) {
	for i, setting := range []string{"plain", "project", "trash", "versions", "freezes"} {
		b.Run(setting, func(b *testing.B) {
			s := newSaver(b)
			if setting == "freezes" {
				s.create("frozen", typeDir|0o755)
				s.must(s.tryFreeze("frozen"))
			} else if i > 0 {
				s.keepTrash("private", time.Duration(i-1)*time.Hour)
			}
			if setting == "versions" {
				s.keepVersions("private", time.Hour)
			}
			run(b, s)
		})
	}
}

func BenchmarkCreateAndSave(b *testing.B) {
	inEachSetting(b, func(b *testing.B, s *saver) { s.measure(b, s.createAndSave) })
}

func BenchmarkRemove(b *testing.B) {
	inEachSetting(b, func(b *testing.B, s *saver) {
		for i := range b.N {
			_, err := s.send(s.createAndSave(i))
			s.must(err)
		}
		s.measure(b, func(i int) *wire.Request { return s.request(&wire.Remove{Dir: s.dir, Name: numbered(i)}) })
	})
}

// measure gives each change a record of its own, which is the worst case.
func (s *saver) measure(b *testing.B, request func(int) *wire.Request) {
	requests := make([]*wire.Request, b.N)
	for i := range requests {
		requests[i] = request(i)
	}
	reads, writes, recordBytes := 0, 0, 0
	b.ReportAllocs()
	b.ResetTimer()
	for _, req := range requests {
		keys := &spy{Reader: s.keys}
		draft := kv.NewDraft(keys)
		if reply := Change(draft, Env{Env: s.env, Peer: s.peer}, req); reply.Failure != nil {
			b.Fatal(reply.Failure)
		}
		changes := draft.Changes()
		reads, recordBytes = reads+len(keys.gets), recordBytes+len(changes)
		if err := errors.Join(changes.Each(func(_, _ []byte) { writes++ }), s.keys.Apply(changes)); err != nil {
			b.Fatal(err)
		}
	}
	b.StopTimer()
	b.ReportMetric(float64(reads)/float64(b.N), "gets/op")
	b.ReportMetric(float64(writes)/float64(b.N), "puts/op")
	b.ReportMetric(float64(recordBytes)/float64(b.N), "record-B/op")
}

func BenchmarkLookup(b *testing.B) {
	s := newSaver(b)
	requests := make([]*wire.Request, 10_000)
	for i := range requests {
		_, err := s.send(s.createAndSave(i))
		s.must(err)
		requests[i] = s.request(&wire.Lookup{Dir: s.dir, Names: [][]byte{numbered(i)}})
	}
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		if reply := Read(s.keys, Env{Env: s.env, Peer: s.peer}, requests[i%len(requests)]); reply.Failure != nil {
			b.Fatal(reply.Failure)
		}
	}
}
