package cache

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

const pageSize = 1024

// A directoryServer answers for one quiet directory, and grants every callback.
type directoryServer struct {
	*testing.T
	cache         *Cache
	now           time.Time
	entries       []*wire.Entry
	misses, pages int
	described     int // entries that were listed with their attributes
}

func newDirectoryServer(t *testing.T, entries, roomFor int) *directoryServer {
	s := &directoryServer{T: t, cache: New(Options{Bytes: int64(roomFor) * 800, Send: func() {}}), now: time.Now()}
	s.cache.Reset(1)
	for i := range entries {
		s.entries = append(s.entries, &wire.Entry{Name: fmt.Appendf(nil, "%07d", 2*i), Attr: &wire.Attr{Ino: uint64(i + 2), Mode: syscall.S_IFREG, Nlink: 1}})
	}
	return s
}

func (s *directoryServer) serve(req *wire.Request) *wire.Reply {
	reply := new(wire.Reply)
	if req.ToCache {
		reply.Dependencies = &wire.Dependencies{AsOf: &wire.Position{Epoch: 1}, Subjects: []uint64{uint64(wire.EntriesSubject(1))}, Common: 1}
	}
	all := &item{entries: s.entries}
	if list := req.GetReadDir(); list != nil {
		at, found := all.find(list.After)
		if s.pages++; found {
			at++
		}
		end := at + int(cmp.Or(list.Limit, pageSize))
		reply.Entries, reply.More = s.entries[at:min(end, len(s.entries))], end < len(s.entries)
		if list.Attrs {
			s.described += len(reply.Entries)
		}
	} else if at, found := all.find(req.GetLookup().Names[0]); found {
		reply.Attr = s.entries[at].Attr
	}
	s.cache.Fill(s.now, req, reply)
	said := s.cache.Outbox()
	word := &wire.LeaseReply{Epoch: 1, Renewal: said.GetRenewal(), Term: int64(wire.CacheLease)}
	for _, want := range said.GetWanted() {
		word.Verdicts = append(word.Verdicts, &wire.CallbackReply{Id: want.Id})
	}
	s.cache.Receive(s.now, word)
	return reply
}

func (s *directoryServer) read(req *wire.Request) *wire.Reply {
	cached := s.cache.Answer(s.now, s.now, req)
	if cached.Listing != nil {
		s.serve(cached.Listing)
	}
	if cached.Reply != nil {
		return cached.Reply
	}
	s.misses++
	wider, listing := s.cache.Widen(s.now, req)
	if listing != nil {
		s.serve(listing)
	}
	return s.serve(wider)
}

func (s *directoryServer) list() []*wire.Entry { return s.listAfter(nil, len(s.entries)) }

// listAfter reads whole pages, until it has so many entries or the directory ends.
func (s *directoryServer) listAfter(after []byte, enough int) (entries []*wire.Entry) {
	for {
		reply := s.read(&wire.Request{Op: &wire.Request_ReadDir{ReadDir: &wire.ReadDir{Dir: &wire.Ref{Ino: 1}, After: after}}})
		if entries = append(entries, reply.Entries...); !reply.More || len(entries) >= enough {
			return entries
		}
		after = entries[len(entries)-1].Name
	}
}

// lookUp asks for each entry, and for the absent name that follows it.
func (s *directoryServer) lookUp(entries []*wire.Entry) {
	s.misses, s.pages = 0, 0
	for _, e := range entries {
		for i, name := range [][]byte{e.Name, append(slices.Clip(e.Name), 'x')} {
			got := s.read(&wire.Request{Op: &wire.Request_Lookup{Lookup: &wire.Lookup{Dir: &wire.Ref{Ino: 1}, Names: [][]byte{name}}}}).Attr
			if want := []*wire.Attr{e.Attr, nil}[i]; got != want {
				s.Fatalf("%s is %v, and not %v", name, got, want)
			}
		}
	}
}

func shuffled(entries []*wire.Entry) []*wire.Entry {
	entries = slices.Clone(entries)
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
	return entries
}

func TestAListedDirectoryThatFitsAnswersInAnyOrder(t *testing.T) {
	s := newDirectoryServer(t, 100*pageSize, 150*pageSize)
	s.list()
	if s.lookUp(shuffled(s.entries)); s.misses > 0 {
		t.Errorf("%d look-ups went to the server", s.misses)
	}
}

func TestADirectoryThatDoesNotFitIsFetchedOnceForAPassInOrder(t *testing.T) {
	const pages = 100
	for _, from := range []int{0, pages / 2} {
		s := newDirectoryServer(t, pages*pageSize, 10*pageSize)
		s.list()
		if s.lookUp(s.entries[from*pageSize:]); s.misses > 3*missesForNextPage || s.pages > pages-from+3 {
			t.Errorf("from page %d on, %d look-ups went to the server, and %d pages were fetched", from, s.misses, s.pages)
		}
	}
}

func TestLookUpsAtRandomPayForThePagesThatTheyFetch(t *testing.T) {
	s := newDirectoryServer(t, 100*pageSize, 10*pageSize)
	const entries = 10_000
	if s.lookUp(shuffled(s.entries)[:entries]); s.pages > 2*entries/missesForNextPage+1 {
		t.Errorf("%d pages were fetched", s.pages)
	}
}

func TestAListingThatOutgrowsTheCacheGoesOnWithNamesAlone(t *testing.T) {
	const pages, room = 200, 20
	s := newDirectoryServer(t, pages*pageSize, room*pageSize)
	if !slices.Equal(s.list(), s.entries) {
		t.Fatal("the listing is not the directory")
	}
	if s.described > room*pageSize || s.pages > room+pages*pageSize/wire.MaxNames {
		t.Errorf("%d pages were fetched, and %d entries with their attributes", s.pages, s.described)
	}
	if s.lookUp(s.entries[:pageSize]); s.misses > 0 {
		t.Error("the listing evicted its own first page")
	}
}

// That is how du and find go through a directory: 100,000 names at a time, each batch by inode number.
func TestBatchesThatFitAnswerInAnyOrder(t *testing.T) {
	const pages, batch = 50, 10
	s := newDirectoryServer(t, pages*pageSize, (batch+batch/2)*pageSize)
	s.list()
	var after []byte
	for i := range pages / batch {
		entries := s.listAfter(after, batch*pageSize)
		after = entries[len(entries)-1].Name
		// The name after the last entry is in the next batch's page.
		if s.lookUp(shuffled(entries)); s.misses > 1 {
			t.Errorf("in batch %d, %d look-ups went to the server", i, s.misses)
		}
	}
}
