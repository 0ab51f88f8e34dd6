package transport

import (
	"context"
	"log/slog"

	"google.golang.org/grpc"

	"github.com/twinfs/twinfs/internal/base/invariant"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// contain turns a bug in a handler into one failed call. If it ended the process, the caller
// would take the same request to each of the other servers in turn.
func contain(method string, handle func() error) (err error) {
	if bug := invariant.Run(func() { err = handle() }); bug != nil {
		invariant.Log(slog.Default(), "a call failed", bug, "method", method)
		return Error(wire.Errorf(wire.Internal, "the call met a bug; see the server's log"))
	}
	return err
}

func containStream(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	return contain(info.FullMethod, func() error { return handler(server, stream) })
}

func containUnary(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (reply any, err error) {
	err = contain(info.FullMethod, func() (err error) {
		reply, err = handler(ctx, request)
		return err
	})
	return reply, err
}
