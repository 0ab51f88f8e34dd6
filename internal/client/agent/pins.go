package agent

import (
	"bytes"
	"context"
	"io"
	"net/http"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// pinPath takes a wire.PinRequest. The answer is a wire.Reply, whose data is the wire.PinReply.
const pinPath = "/pin"

func (s *Server) pin(w http.ResponseWriter, r *http.Request) {
	answer, err := s.keepAtCentre(r)
	data, _ := answer.MarshalVT() // it has nothing that could fail
	writeReply(w, &wire.Reply{Data: data}, err)
}

func (s *Server) keepAtCentre(r *http.Request) (*wire.PinReply, error) {
	body, err := io.ReadAll(http.MaxBytesReader(nil, r.Body, maxRequest))
	req, caller := new(wire.PinRequest), s.caller(r)
	if err != nil || req.UnmarshalVT(body) != nil || req.Step == wire.PinRequest_ADD && req.File == nil {
		return nil, errMalformed
	}
	discardUnknown(req.ProtoReflect())
	if err := s.signatures.check(r.Context(), s.o.Router, caller, req.File); err != nil {
		return nil, err
	}
	return s.o.Engine.KeepAtCentre(r.Context(), caller, req)
}

// KeepAtCentre is files.Engine.KeepAtCentre, for the user of this process.
func (c *Client) KeepAtCentre(ctx context.Context, req *wire.PinRequest) (*wire.PinReply, error) {
	body, err := req.MarshalVT()
	if err != nil {
		return nil, err
	}
	reply, err := c.exchange(ctx, pinPath, bytes.NewReader(body), false)
	if err != nil {
		return nil, err
	}
	answer := new(wire.PinReply)
	return answer, answer.UnmarshalVT(reply.Data)
}
