package store

import (
	"context"
	"crypto/hmac"
	"strings"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/monitor"
	"github.com/twinfs/twinfs/internal/client/storeclient"
	"github.com/twinfs/twinfs/internal/net/limits"
	netrelay "github.com/twinfs/twinfs/internal/net/relay"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A blockServer gives relays the contents that their clients may read, encrypted for those clients.
type blockServer struct{ *server }

// Admit implements wire.BlocksServer.
func (s blockServer) Admit(ctx context.Context, req *wire.BlockRequest) (*wire.RelayCheck, error) {
	return &wire.RelayCheck{}, transport.Error(s.admit(ctx, req))
}

// admit judges the grant as if the relay's client had shown it here. A relay that lies
// about its client gains only blocks that it cannot decrypt.
func (s blockServer) admit(ctx context.Context, req *wire.BlockRequest) error {
	peer := transport.Peer(ctx)
	role, name, _ := strings.Cut(req.Holder, "/")
	client := auth.Identity{Role: auth.Role(role), Name: name, Serial: req.Serial}
	if peer.Role != auth.RoleRelay || client.Role != auth.RoleCentre && client.Role != auth.RoleAdmin {
		return wire.Errorf(wire.Unauthorized, "blocks are only for a relay that asks for a centre or an administrator")
	}
	if err := netrelay.CheckRequest(req); err != nil {
		return err
	}
	if err := s.revocations.admit(ctx, peer); err != nil {
		return err
	}
	return s.mayRead(ctx, client, &wire.ReadCopy{Grant: req.Grant, Copy: &wire.CopyName{Ino: req.Ino}})
}

// Fetch implements wire.BlocksServer.
func (s blockServer) Fetch(req *wire.BlockRequest, stream wire.Blocks_FetchServer) error {
	ctx := stream.Context()
	peer := transport.Peer(ctx)
	return s.serveStream(func(timer peerTimer) (err error) {
		defer func() { reads[monitor.OutcomeOf(wire.FailureOf(err))].Inc() }()
		if err := s.admit(ctx, req); err != nil {
			return err
		}
		// A turn stands for a plain read's buffer. A block is held whole, both plain and encrypted.
		const bytesPerTurn = 128 << 10
		turns, who, cost := s.limits.of(peer).reads, limits.Of(peer.Holder()), int64(req.Length-1)/bytesPerTurn+1
		if err := turns.Acquire(ctx, who, cost); err != nil {
			return err
		}
		defer turns.Release(who, cost)
		room := netrelay.NewBlock(req.Length)
		defer room.Free()
		block, err := s.encrypt(req, room.ReadOnlyData())
		if err != nil {
			return err
		}
		paced := &wire.ReadCopy{Grant: req.Grant, Length: uint64(len(block)), Far: req.Far}
		return s.inPieces(ctx, peer, paced, func(offset int64, n int) error {
			data := room.Slice(int(offset), int(offset)+n)
			defer data.Free()
			chunk := storeclient.LentChunk(data, wire.Checksum(0, data.ReadOnlyData()))
			return timer.during(func() error { return stream.SendMsg(chunk) })
		})
	})
}

// encrypt makes a block at the start of room. The name proves that the client has the pass, and so that nothing but those bytes is cached under it.
func (s blockServer) encrypt(req *wire.BlockRequest, room []byte) ([]byte, error) {
	pass := s.seal.Pass(req.Ino, req.Blob, req.Bounds)
	key := netrelay.KeyOf(pass, req)
	if len(req.Copies) == 0 || !hmac.Equal(key.Name[:], req.Name) || !pass.Covers(req.Offset, req.Length) {
		return nil, wire.ErrHidden
	}
	if self := s.identity.Load(); self == nil || self.store != req.Copies[0].GetStore() {
		return nil, wire.Errorf(wire.Unauthorized, "the copy is not known to be this store's")
	}
	r, err := s.disk.Reader(nameOf(&wire.CopyName{Ino: req.Ino, Blob: req.Blob, Serial: req.Copies[0].GetSerial()}))
	if err != nil {
		return nil, err
	}
	defer r.Close()
	shown := r.Checksum
	if !pass.Covers(0, uint64(r.Size)) { // or a reader could test guesses at the hidden bytes
		shown = s.seal.Disguise(req.Ino, req.Blob, r.Checksum)
	}
	if req.Checksum != shown {
		return nil, wire.ErrHidden
	}
	contents := transport.NewBuffer(int(req.Length))
	defer contents.Free()
	if err := r.Fill(contents.ReadOnlyData(), int64(req.Offset)); err != nil {
		return nil, err
	}
	block := key.EncryptInto(room, s.Dialer.Cred, contents.ReadOnlyData())
	if len(block) > len(room) {
		return nil, wire.Errorf(wire.Internal, "the store's certificate is too long for a block")
	}
	return block, nil
}
