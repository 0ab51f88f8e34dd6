package transport

import (
	"context"
	"errors"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A connection keeps the certificate that it was made with, which is often revoked once it has been renewed.
// A refusal on such a connection says nothing about the new one. So it is given to the caller as a broken
// connection, which every caller knows how to mend, and the next is made with the new certificate.

// watchRefusals returns a grpc.StreamClientInterceptor that does so.
func watchRefusals(cred *auth.Credential) grpc.StreamClientInterceptor {
	return func(ctx context.Context, desc *grpc.StreamDesc, channel *grpc.ClientConn, method string, open grpc.Streamer, opts ...grpc.CallOption) (grpc.ClientStream, error) {
		stream, err := open(ctx, desc, channel, method, opts...)
		if err != nil {
			return nil, err
		}
		return renewingStream{stream, cred}, nil
	}
}

type renewingStream struct {
	grpc.ClientStream
	cred *auth.Credential
}

func (s renewingStream) RecvMsg(m any) error {
	err := s.ClientStream.RecvMsg(m)
	if why := refusalIn(m, err); why != nil {
		if p, ok := peer.FromContext(s.Context()); ok && hangUpIfRenewed(s.cred, p, why) {
			return errRenewed
		}
	}
	return err
}

// watchUnaryRefusals is watchRefusals for calls that are not streams.
func watchUnaryRefusals(cred *auth.Credential) grpc.UnaryClientInterceptor {
	return func(ctx context.Context, method string, request, reply any, channel *grpc.ClientConn, invoke grpc.UnaryInvoker, opts ...grpc.CallOption) error {
		var p peer.Peer
		err := invoke(ctx, method, request, reply, channel, append(slices.Clip(opts), grpc.Peer(&p))...)
		if why := refusalIn(reply, err); why != nil && hangUpIfRenewed(cred, &p, why) {
			return errRenewed
		}
		return err
	}
}

var errRenewed = status.Error(codes.Unavailable, "the credential has been renewed, so the connection is made again")

func hangUpIfRenewed(cred *auth.Credential, server *peer.Peer, why *wire.Failure) bool {
	info, ok := server.AuthInfo.(peerInfo)
	if ok && why.RevokesTokens() {
		cred.Revoked(info.shown)
	}
	if !ok || !cred.Replaces(info.shown) {
		return false
	}
	info.socket.Close()
	return true
}

// refusalIn returns nil unless the credential has been refused.
func refusalIn(m any, err error) *wire.Failure {
	if err != nil {
		if err = FromError(err); errors.Is(err, wire.Unauthorized) {
			return wire.FailureOf(err)
		}
		return nil
	}
	switch batch := m.(type) {
	case *wire.Replies:
		return firstRefusal(batch.Replies)
	case *wire.StoreReplies:
		return firstRefusal(batch.Replies)
	}
	return nil
}

func firstRefusal[R interface{ GetFailure() *wire.Failure }](replies []R) *wire.Failure {
	for _, reply := range replies {
		if f := reply.GetFailure(); f != nil && wire.Kind(f.Kind) == wire.Unauthorized {
			return f
		}
	}
	return nil
}
