package attack

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/test/gridtest"
)

// makeSieve makes a file of three million extents.
func (s *speaker) makeSieve() *wire.Ref {
	file := s.must(&wire.Create{Dir: root, Name: []byte("sieve"), Ino: wire.FirstIno(s.session) + 1, Mode: 0o600}).Attr.Ref()
	for i := range uint64(46) {
		s.must(s.scatter(file, i<<16))
		s.must(&wire.KeepAlive{}) // on a slow machine, this loop outlasts a silent session
	}
	return file
}

// scatter returns a save of as many edits as there may be, with a hole after each.
func (s *speaker) scatter(file *wire.Ref, from uint64) *wire.Save {
	s.id++
	data := []byte{1}
	save := &wire.Save{File: file, Brief: true, Uploads: []*wire.Upload{
		{Id: &wire.BlobID{Session: s.session, Number: s.id}, Size: 1, Inline: data, Checksum: wire.Checksum(0, data)},
	}}
	for j := range uint64(1 << 16) {
		save.Edits = append(save.Edits, &wire.Edit{Offset: 2 * (from + j), Length: 1})
	}
	return save
}

// doomed is refused at its last edit, so it writes nothing and can be sent for ever.
func doomed(file *wire.Ref) *wire.Save {
	return &wire.Save{File: file, Edits: []*wire.Edit{{Kind: wire.Edit_TRUNCATE}, {Kind: 99}}}
}

// flood sends a request many times over, and does not wait for the replies.
func (s *speaker) flood(times int, op operation) {
	var batch wire.Requests
	for range times {
		batch.Requests = append(batch.Requests, s.request(op))
	}
	succeed(s.t, s.stream.Send(&batch))
}

// keepAliveThrough keeps the session from expiring, as a real client would, on another's stream.
func (s *speaker) keepAliveThrough(other *speaker) {
	other.session, other.secret = s.session, s.secret
	var sending sync.WaitGroup
	s.t.Cleanup(sending.Wait)
	sending.Go(func() {
		for wait.Sleep(s.t.Context(), 2*time.Second) {
			other.do(&wire.KeepAlive{})
		}
	})
}

// connectForLongWork is connect, but under the race detector the stream's time runs from its last reply.
// The detector makes copying tens of times slower, so there a limit on the whole would measure the machine.
func (g *target) connectForLongWork(t *testing.T, credential string) *speaker {
	s := g.connect(t, credential)
	if gridtest.RaceDetector() {
		ctx, cancel := context.WithCancel(t.Context())
		stream, err := wire.NewMetaClient(g.dial(t, credential, g.node(t, primary))).Calls(ctx)
		succeed(t, err)
		s.stream = watchedStream{stream, time.AfterFunc(longestGap, cancel)}
	}
	return s
}

const longestGap = gridtest.Patience / 2

// A watchedStream ends when no request has been answered for longestGap.
type watchedStream struct {
	wire.Meta_CallsClient
	end *time.Timer
}

func (s watchedStream) Recv() (*wire.Replies, error) {
	batch, err := s.Meta_CallsClient.Recv()
	if len(batch.GetReplies()) > 0 {
		s.end.Reset(longestGap)
	}
	return batch, err
}

func timed(do func()) time.Duration {
	began := time.Now()
	do()
	return time.Since(began)
}

func TestRefusedRequestsFreezeNobodyElse(t *testing.T) {
	gridtest.Long(t)
	g := newTarget(t)
	m := g.connect(t, "mallory")
	request := doomed(m.makeSieve())
	one := timed(func() { m.do(request) })
	ada := g.connect(t, "ada") // only now, since nothing keeps her session alive meanwhile

	m.flood(430, request)
	time.Sleep(2 * one)
	create := &wire.Create{Dir: root, Name: []byte("f"), Ino: wire.FirstIno(ada.session) + 1, Mode: 0o600}
	if took := timed(func() { ada.must(create) }); took > 4*one+time.Second {
		t.Errorf("Ada's create took %v, and one of Mallory's requests %v", took, one)
	}
	local := filepath.Join(t.TempDir(), "f")
	succeed(t, os.WriteFile(local, make([]byte, 1<<20), 0o600))
	if took := timed(func() { g.Run("--credential=ada", "cp", local, "twinfs:/honest") }); took > 10*time.Second {
		t.Errorf("Ada's copy took %v", took)
	}
	if strings.Contains(g.Log(primary), "store is silent") {
		t.Error("a heartbeat was held up")
	}
	g.unharmed(t)
}

// One of a mount's users has more changes waiting than the primary can run in a long while.
func TestOneUsersChangesHoldUpNothingElseOnASharedStream(t *testing.T) {
	g := newTarget(t)
	g.Run("centre", "map", "harwell", "ada", "502")
	mount := g.connectForLongWork(t, "harwell")
	mount.keepAliveThrough(g.connectForLongWork(t, "harwell"))
	// Each of these rewrites 64 KiB, and together they fit a client's window.
	const waiting = 8000
	file := mount.must(&wire.Create{Dir: root, Name: []byte("f"), Ino: wire.FirstIno(mount.session) + 1, Mode: 0o600}).Attr.Ref()
	mount.must(&wire.SetXattr{File: file, Name: []byte("user.large"), Value: make([]byte, 64<<10)})
	var batch []*wire.Request
	for range waiting {
		batch = append(batch, mount.request(&wire.SetXattr{File: file, Name: []byte("user.small"), Value: []byte{1}}))
	}
	mount.caller = &wire.Caller{Uid: 2001}
	batch = append(batch,
		mount.request(&wire.KeepAlive{}),
		mount.request(&wire.Create{Dir: root, Name: []byte("hers"), Ino: wire.FirstIno(mount.session) + 2, Mode: 0o600}))
	replies, err := mount.send(batch...)
	succeed(t, err)
	for place, reply := range replies {
		succeed(t, reply.Failure.Err())
		if reply.Id >= batch[waiting].Id && place > waiting/2 {
			t.Errorf("%v was answered after %d of the other user's changes", batch[reply.Id-batch[0].Id].Op, place)
		}
	}
}
