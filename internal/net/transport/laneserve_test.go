package transport

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/net/limits"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// deafStore takes no part of an upload.
type deafStore struct{ wire.UnimplementedStoreServer }

func (deafStore) Upload(stream wire.Store_UploadServer) error {
	<-stream.Context().Done()
	return nil
}

func rawFrame(kind frameKind, number uint32, data []byte) []byte {
	return append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32([]byte{byte(kind)}, number), uint32(len(data))), data...)
}

func TestALaneThatBreaksItsRulesIsClosedAndKeepsNothing(t *testing.T) {
	open, part := rawFrame(openFrame, 1, []byte(wire.Store_Upload_FullMethodName)), rawFrame(messageFrame, 1, make([]byte, 1<<20))
	for name, test := range map[string]struct {
		limit  int64
		frames []byte
	}{
		"an unknown frame":            {1 << 30, rawFrame(99, 1, nil)},
		"an outcome from the dialer":  {1 << 30, rawFrame(outcomeFrame, 1, nil)},
		"a call that is opened twice": {1 << 30, open},
		"a message that is too long":  {1 << 30, rawFrame(messageFrame, 1, make([]byte, mostInFrame+1))},
		"more than the window":        {1 << 30, bytes.Repeat(part, toServerWindow>>20+1)},
		"more than the user may send": {4 << 20, bytes.Repeat(part, 5)},
	} {
		t.Run(name, func(t *testing.T) {
			check := func(err error) {
				if t.Helper(); err != nil {
					t.Fatal(err)
				}
			}
			pool := func(each int64) *limits.Pool { return limits.NewPool(0, limits.ForAll(limits.Limit{Person: each})) }
			authority, err := auth.NewAuthority("grid")
			check(err)
			own, err := authority.Issue(auth.RoleStore, "store", "north", time.Hour)
			check(err)
			user, err := authority.Issue(auth.RoleUser, "ada", "", time.Hour)
			check(err)
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			check(err)
			l := &peerLimits{pool(1), pool(1), pool(test.limit)}
			server := newServer(own, l, spoken())
			server.RegisterOnLanes(&wire.Store_ServiceDesc, deafStore{}, wire.Store_Upload_FullMethodName)
			go func() { _ = server.Serve(listener) }()
			defer server.Stop()

			c, err := tls.Dial("tcp", listener.Addr().String(), &tls.Config{
				InsecureSkipVerify: true, Certificates: []tls.Certificate{user.Certificate()}, NextProtos: append(spoken().offers(), laneOffer),
			})
			check(err)
			defer c.Close()
			check(c.SetDeadline(time.Now().Add(time.Minute)))
			_, _ = c.Write(slices.Concat(open, test.frames, rawFrame(pingFrame, 0, nil))) // it is in order for the server to hang up
			got, err := io.ReadAll(c)
			if errors.Is(err, os.ErrDeadlineExceeded) || bytes.Contains(got, rawFrame(pongFrame, 0, nil)) {
				t.Fatalf("the server went on: %v", err)
			}
			server.Stop()
			if who := limits.Of(user.Identity().Holder()); !l.connections.TryAcquire(who, 1) || !l.calls.TryAcquire(who, 1) || !l.bytes.TryAcquire(who, test.limit) {
				t.Error("the user is still charged")
			}
		})
	}
}
