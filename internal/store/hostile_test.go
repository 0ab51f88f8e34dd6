package store

import (
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/twinfs/twinfs/internal/client/storeclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestUploadsNeedAGrantThatCoversThem(t *testing.T) {
	r := newRig(t, 0, 1)
	forged := r.grant(nil)
	forged.Uid++
	for what, grant := range map[string]*wire.Grant{
		"no grant":                 nil,
		"a forged grant":           forged,
		"someone else's grant":     r.grant(func(g *wire.Grant) { g.Holder = "user/eve" }),
		"an expired grant":         r.grant(func(g *wire.Grant) { g.Expires = time.Now().Add(-time.Minute).UnixNano() }),
		"a read grant":             r.grant(func(g *wire.Grant) { g.Ino, g.Read, g.Write = ino, true, false }),
		"another inode's grant":    r.grant(func(g *wire.Grant) { g.Ino = ino + 1 }),
		"another session's inodes": r.grant(func(g *wire.Grant) { g.Session++ }),
		"another session's blob":   r.grant(func(g *wire.Grant) { g.Ino, g.Session = ino, session+1 }),
	} {
		for _, size := range []int{small, large} {
			u := r.upload(whole(random(size)))
			u.Grant = func() *wire.Grant { return grant }
			_, err := r.client.Upload(t.Context(), u)
			r.expectError("uploading with "+what, err, wire.Unauthorized)
		}
	}
}

func TestReadsNeedAGrantThatCoversThem(t *testing.T) {
	r := newRig(t, 0, 1)
	blob := storeclient.BlobOf(r.save(random(small)))
	read := func(as uint64, change func(*wire.Grant)) error {
		return r.client.ReadAt(t.Context(), r.grant(change), as, blob, make([]byte, small), 0)
	}
	reader := func(of uint64) func(*wire.Grant) {
		return func(g *wire.Grant) { g.Ino, g.Session, g.Read, g.Write = of, 0, true, false }
	}
	r.check(read(ino, reader(ino)))
	r.expectError("another inode's grant", read(ino, reader(ino+1)), wire.Unauthorized)
	r.expectError("passing the copy off as another inode's", read(ino+1, reader(ino+1)), wire.Damaged)
	r.expectError("another writer of the file", read(ino, func(g *wire.Grant) { g.Ino, g.Session = ino, session+1 }), wire.Unauthorized)
}

func TestGrantsOutliveAStepOfTheStoresClock(t *testing.T) {
	r := newRig(t, 0, 1)
	blob := blobIn(r.save(random(small)).Receipts[0])
	r.skew.Store(int64(-48 * time.Hour))
	r.nodes[0].powerCycle()
	grant := r.grant(func(g *wire.Grant) { g.Expires += r.skew.Load() })
	r.check(r.client.ReadAt(t.Context(), grant, ino, blob, make([]byte, small), 0))
}

func TestClientCannotCommandOrForgeAReceipt(t *testing.T) {
	r := newRig(t, 0, 1)
	_, err := r.raw(0).Command(t.Context(), &wire.StoreCommand{Epoch: 9})
	r.expectError("a client's command", err, wire.Unauthorized)

	receipt := r.save(random(small)).Receipts[0]
	receipt.Copy.Serial--
	_, err = r.raw(1).TopUp(t.Context(), &wire.TopUpRequest{Grant: r.grant(nil), From: receipt})
	r.expectError("a forged receipt", err, wire.Unauthorized)
}

func TestBadStreamsGetNoReceipt(t *testing.T) {
	r := newRig(t, 0)
	var store wire.StoreClient
	restartWith := func(timeout time.Duration) {
		r.nodes[0].timeout = timeout
		r.nodes[0].powerCycle()
		store = r.raw(0)
	}
	partsAreGone := func() bool { return len(r.nodes[0].files("/data/blobs")) == 0 }
	data := random(large)
	header := &wire.UploadHeader{Grant: r.grant(nil), Ino: ino, Blob: &wire.BlobID{Session: session}, Forward: new(uint32(99))}
	upload := func(closed bool, parts ...*wire.UploadPart) (reply *wire.UploadReply, err error) {
		stream, err := store.Upload(t.Context())
		r.check(err)
		for _, part := range parts {
			_ = stream.Send(part) // the reply has the reason for any failure
		}
		if closed {
			r.check(stream.CloseSend())
		}
		for err == nil && reply.GetReceipt() == nil {
			reply, err = stream.Recv()
		}
		return reply, err
	}
	head := &wire.UploadPart{Header: header}

	restartWith(500 * time.Millisecond)
	_, err := upload(false, head, &wire.UploadPart{Data: data})
	r.expectError("silence", err, wire.Unreachable)
	r.eventually("the partial copy is gone", partsAreGone)

	restartWith(defaultPeerTimeout) // so that a busy machine does not pass for silence
	_, err = upload(true, &wire.UploadPart{Data: data})
	r.expectError("no header", err, wire.Invalid)
	_, err = upload(true, head, &wire.UploadPart{Data: data})
	r.expectError("no last part", err, wire.Invalid)
	_, err = upload(true, head, &wire.UploadPart{Data: data, Last: true, Size: large})
	r.expectError("the wrong checksum", err, wire.Damaged)
	r.eventually("the partial copies are gone", partsAreGone)

	reply, err := upload(true, head, &wire.UploadPart{Last: true})
	r.check(err)
	r.expectError("forwarding to an unlisted store", reply.Forwarded.Failure.Err(), wire.Unreachable)
}

func TestOversizedSmallRequestsEndTheStream(t *testing.T) {
	r := newRig(t, 0)
	for what, requests := range map[string][]*wire.StoreRequest{
		"a huge read":  {{Read: &wire.ReadCopy{Length: 1 << 62}}},
		"a huge batch": make([]*wire.StoreRequest, maxBatchRequests+1),
	} {
		stream, err := r.raw(0).Calls(t.Context())
		r.check(err)
		r.check(stream.Send(&wire.StoreRequests{Requests: requests}))
		if reply, err := stream.Recv(); err == nil {
			t.Errorf("%s was answered with %v", what, reply)
		}
	}
}

// padded returns a message with a field that no build knows, which a seal does not cover.
func padded[M proto.Message](m M, size int) M {
	m.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 1000, protowire.BytesType), make([]byte, size)))
	return m
}

// A store would hold the padding uncounted, and pass it on in a stream that all users share.
func TestPaddedRequestsAreRefused(t *testing.T) {
	r := newRig(t, 0, 1)
	const padding = 100 << 10
	receipt := r.save(random(small)).Receipts[0]
	grant, name := padded(r.grant(nil), padding), nameIn(receipt)
	header := &wire.UploadHeader{Grant: grant, Ino: ino, Blob: receipt.Blob, Forward: new(uint32(1))}

	// A decoder keeps the room for a field's first value when a second replaces it.
	twice := &wire.Chunk{Data: make([]byte, padding)}
	twice.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 1, protowire.BytesType), nil))

	for what, req := range map[string]*wire.StoreRequest{
		"a padded put":  {Put: &wire.PutBlob{Header: header}},
		"a padded read": {Read: &wire.ReadCopy{Grant: grant, Copy: name}},
		"a field twice": {Put: &wire.PutBlob{Chunk: twice}},
	} {
		stream, err := r.raw(0).Calls(t.Context())
		r.check(err)
		r.check(stream.Send(&wire.StoreRequests{Requests: []*wire.StoreRequest{req}}))
		if _, err := stream.Recv(); err == nil {
			t.Errorf("%s was answered", what)
		}
	}

	upload, err := r.raw(0).Upload(t.Context())
	r.check(err)
	r.check(upload.Send(&wire.UploadPart{Header: header}))
	if _, err := upload.Recv(); err == nil {
		t.Error("a padded upload was begun")
	}

	_, err = r.raw(1).TopUp(t.Context(), &wire.TopUpRequest{Grant: grant, From: receipt})
	r.expectError("a padded top-up", err, wire.TooLarge)
}

func FuzzRequestBatch(f *testing.F) {
	seed, _ := (&wire.StoreRequests{Requests: []*wire.StoreRequest{{Id: 1, Read: &wire.ReadCopy{Length: 5}}}}).MarshalVT()
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var batch boundedRequests
		if batch.UnmarshalVT(data) == nil && len(batch.Requests) > maxBatchRequests {
			t.Errorf("decoded %d requests", len(batch.Requests))
		}
	})
}
