package transport

import (
	"errors"
	"io"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// Error prepares a handler's error for the network, keeping its wire.Kind.
func Error(err error) error {
	if err == nil {
		return nil
	}
	// Aborted is a code that gRPC itself never produces.
	s, detailErr := status.New(codes.Aborted, wire.KindOf(FromError(err)).Error()).
		WithDetails(wire.FailureOf(FromError(err)))
	if detailErr != nil {
		// Only a detail that is not UTF-8, such as a file's name, cannot be sent.
		return Error(wire.Errorf(wire.KindOf(err), "%s", strings.ToValidUTF8(err.Error(), "?")))
	}
	return s.Err()
}

// FromHandler reports whether a call's error is the peer's own answer, and not a failure of the network.
func FromHandler(err error) bool { return status.Code(err) == codes.Aborted }

// FromError turns a call's error into a wire error. Any failure of the network
// is wire.Unreachable, and says nothing of whether the peer acted. Errors that
// are not gRPC's, such as the io.EOF that ends a stream, are left as they are.
func FromError(err error) error {
	s, ok := status.FromError(err)
	if !ok || err == nil || errors.Is(err, io.EOF) {
		return err
	}
	for _, detail := range s.Details() {
		if failure, ok := detail.(*wire.Failure); ok {
			return failure.Err()
		}
	}
	kind, detail := wire.Internal, s.Message()
	switch s.Code() {
	case codes.Unavailable, codes.DeadlineExceeded:
		kind, detail = wire.Unreachable, plainCause(detail)
		// gRPC keeps only the text of a handshake's error.
		if why, ok := strings.CutPrefix(detail, ErrIncompatible.Error()); ok {
			return incompatible(why)
		}
	case codes.Canceled:
		kind = wire.Interrupted
	case codes.ResourceExhausted:
		kind = wire.OverLimit
	case codes.InvalidArgument:
		kind = wire.Invalid
	case codes.Unauthenticated, codes.PermissionDenied:
		kind = wire.Unauthorized
	case codes.Unimplemented:
		kind, detail = wire.NotSupported, detail+"; the peer may run another version of twinfs"
	}
	return &wire.Error{Kind: kind, Detail: detail}
}

// incompatible is ErrIncompatible with its particulars.
type incompatible string

func (e incompatible) Error() string   { return ErrIncompatible.Error() + string(e) }
func (e incompatible) Unwrap() []error { return []error{wire.Unreachable, ErrIncompatible} }

// plainCause takes gRPC's wrapping off the reason why a connection failed.
func plainCause(message string) string {
	_, cause, wrapped := strings.Cut(message, `connection error: desc = "`)
	if !wrapped {
		return message
	}
	cause = strings.ReplaceAll(strings.TrimSuffix(cause, `"`), `\"`, `"`)
	for _, prefix := range []string{"transport: ", "Error while dialing: ", "authentication handshake failed: "} {
		cause = strings.TrimPrefix(cause, prefix)
	}
	return cause
}
