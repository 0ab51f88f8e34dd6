package relaynode

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// mappingLasts is how long a metadata server's word is taken, that the centre has a user.
	mappingLasts = time.Minute
	mostUsers    = 1 << 16
	// askPatience is for each server in turn.
	askPatience = time.Second
)

// users knows which of the grid's users the relay's centre has mapped. Their own connections are forwarded, which gives them no right.
type users struct {
	centre    string
	directory *directory
	asking    singleflight.Group

	mu     sync.Mutex
	mapped map[string]time.Time // until when
}

// admitToForward lets in a guest too, who must reach a metadata server to show a token. See relay.Service.
func (s *server) admitToForward(ctx context.Context) error {
	switch peer := transport.Peer(ctx); {
	case peer.Role == auth.RoleGuest:
		return nil
	case peer.Role == auth.RoleUser:
		return s.users.admit(ctx, peer.Name)
	}
	return s.admitToCache(ctx)
}

func (u *users) admit(ctx context.Context, name string) error {
	u.mu.Lock()
	until := u.mapped[name]
	u.mu.Unlock()
	if time.Now().Before(until) {
		return nil
	}
	_, err, _ := u.asking.Do(name, func() (any, error) { return nil, u.ask(context.WithoutCancel(ctx), name) })
	return err
}

func (u *users) ask(ctx context.Context, name string) error {
	asked := time.Now()
	for _, server := range u.directory.answering() {
		ctx, cancel := context.WithTimeout(ctx, askPatience)
		answer, err := server.Maps(ctx, &wire.CentreUser{Centre: u.centre, User: name})
		if cancel(); err != nil {
			continue
		} else if !answer.Mapped {
			return wire.Errorf(wire.Unauthorized, "the relays of %s serve only that centre's users, and %s is not one; ask for `twinfs centre map`", u.centre, name)
		}
		u.mu.Lock()
		defer u.mu.Unlock()
		if u.mapped == nil || len(u.mapped) >= mostUsers {
			u.mapped = map[string]time.Time{}
		}
		u.mapped[name] = asked.Add(mappingLasts)
		return nil
	}
	return wire.Errorf(wire.Unreachable, "no metadata server says whether %s is a user of %s", name, u.centre)
}

// checkRevoked asks a metadata server about the caller's credential.
func (d *directory) checkRevoked(ctx context.Context) error {
	peer := transport.Peer(ctx)
	for _, server := range d.answering() {
		ctx, cancel := context.WithTimeout(ctx, askPatience)
		_, err := server.Admits(ctx, &wire.ClientCredential{Role: string(peer.Role), Name: peer.Name, Serial: peer.Serial})
		cancel()
		if err = transport.FromError(err); err == nil || errors.Is(err, wire.Unauthorized) {
			return err
		}
	}
	return wire.Errorf(wire.Unreachable, "no metadata server says whether the credential of %s is still good", peer.Holder())
}
