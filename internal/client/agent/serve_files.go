package agent

import (
	"context"
	"net/http"
	"slices"

	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// This file is the mount's end of uploads and readings. Only bytes cross the socket: the command
// opens its local files itself, with its own rights.

func (s *Server) upload(w http.ResponseWriter, r *http.Request) {
	reply, err := s.receive(r)
	writeReply(w, reply, err)
}

func (s *Server) receive(r *http.Request) (*wire.Reply, error) {
	ctx, frames := r.Context(), &frameReader{from: r.Body}
	first, err := s.firstRequest(r, frames)
	if err != nil {
		return nil, err
	} else if first.GetCreate() == nil {
		return nil, errMalformed
	}
	if _, err := s.beforeChange(r, first); err != nil {
		return nil, err
	}
	put, err := s.o.Engine.Put(ctx, first.Caller, first.GetCreate())
	if err != nil {
		return nil, err
	}
	defer put.Abort()
	put.WorkUnder(s.guards().LocksOver(ctx, processOf(r)))
	for {
		kind, payload, err := frames.next()
		switch {
		case err != nil:
		case kind == dataFrame:
			err = put.Write(ctx, payload)
		case kind == holeFrame && numberAt(payload, 0) >= 0:
			err = put.Skip(numberAt(payload, 0))
		case kind == copyFrame:
			err = s.copyInto(ctx, put, first.Caller, payload)
		case kind == requestFrame:
			return s.commit(r, put, payload)
		default:
			err = errMalformed
		}
		if err != nil {
			return nil, err
		}
	}
}

func (s *Server) firstRequest(r *http.Request, frames *frameReader) (*wire.Request, error) {
	kind, payload, err := frames.next()
	if err != nil || kind != requestFrame {
		return nil, errMalformed
	}
	return s.accept(r, payload)
}

func (s *Server) commit(r *http.Request, put *files.Put, payload []byte) (*wire.Reply, error) {
	last, err := s.accept(r, payload)
	if err != nil {
		return nil, err
	} else if last.GetCreate() == nil {
		return nil, errMalformed
	}
	put.WorkUnder(s.guards().LocksOver(r.Context(), processOf(r)))
	if _, err := s.beforeChange(r, last); err != nil {
		return nil, err
	}
	put.Expect = last.Expect
	put.Recreate(last.GetCreate())
	attr, err := put.Commit(r.Context())
	reply := &wire.Reply{Attr: attr, Layout: &wire.Layout{Sites: uint32(put.Sites())}}
	s.signatures.noteGiven(last.Caller, dirOf(last), reply)
	return reply, err
}

// read serves a file until the caller hangs up. If the mount has unsaved writes to it, that fails once it is rewritten.
func (s *Server) read(w http.ResponseWriter, r *http.Request) {
	frames, out := &frameReader{from: r.Body}, &readReplies{w: w}
	var handle *files.Handle
	first, err := s.firstRequest(r, frames)
	if err == nil {
		handle, err = s.openToRead(r, first)
	}
	if err != nil {
		_ = out.send(&wire.Reply{Failure: wire.FailureOf(err)}, nil) // the caller may have gone
		return
	}
	defer handle.Discard()
	source, withdraw := s.offer(handle, first.Caller)
	defer withdraw()
	out.source, out.rewrites = source, handle.Rewrites()
	attr := handle.Attr()
	out.size = int64(attr.Size)
	layout := &wire.Layout{Sites: uint32(handle.Sites())}
	err = out.send(&wire.Reply{Attr: attr, Layout: layout, Stale: handle.Stale(), Data: encodeNumbers(source.number)}, nil)
	for err == nil {
		var kind frameKind
		var payload []byte
		if kind, payload, err = frames.next(); err == nil {
			err = out.answer(r.Context(), handle, kind, payload)
		}
	}
}

func (s *Server) openToRead(r *http.Request, first *wire.Request) (*files.Handle, error) {
	if first.GetOpen() == nil {
		return nil, errMalformed
	}
	file := first.GetOpen().File
	private := file.GetSnapshot() != 0
	if !private {
		if err := s.guards().BeforeRead(r.Context(), processOf(r), file.GetIno()); err != nil {
			return nil, err
		}
		private = !s.o.Engine.HasUnsaved(file.GetIno())
	}
	return s.o.Engine.Open(r.Context(), first.Caller, file, files.Flags{Read: true, Private: private, Stale: r.URL.Query().Has(foundStale)})
}

type readReplies struct {
	w            http.ResponseWriter
	source       *source
	size         int64  // when the file was opened
	rewrites     uint64 // likewise
	data, frames []byte // reused
}

var errRewritten = wire.Errorf(wire.Changed, "it changed while it was read; try again once it is at rest")

func (o *readReplies) answer(ctx context.Context, handle *files.Handle, kind frameKind, payload []byte) error {
	var data []byte
	var err error
	offset, length := numberAt(payload, 0), numberAt(payload, 1)
	switch {
	case kind == copiedFrame:
		offset, err = o.source.awaitCopy(ctx)
	case offset < 0:
		err = errMalformed
	case kind == readFrame && length > 0 && length <= maxPayload:
		o.data = slices.Grow(o.data[:0], int(length))[:min(length, max(0, o.size-offset))]
		var n int
		if n, err = handle.ReadAt(ctx, o.data, offset); err == nil && n < len(o.data) {
			err = errRewritten
		} else if err == nil {
			data = o.data
		}
	case kind == seekDataFrame:
		offset, err = handle.SeekData(ctx, offset)
	case kind == seekHoleFrame:
		offset, err = handle.SeekHole(ctx, offset)
	default:
		err = errMalformed
	}
	if handle.Rewrites() != o.rewrites {
		data, err = nil, errRewritten
	}
	return o.send(&wire.Reply{Failure: wire.FailureOf(err), Data: encodeNumbers(offset), Stale: handle.Stale()}, data)
}

// send writes a reply, and then data unless that is nil.
func (o *readReplies) send(reply *wire.Reply, data []byte) error {
	encoded, err := reply.MarshalVT()
	if err != nil {
		return err
	}
	if o.frames = appendFrame(o.frames[:0], replyFrame, encoded); data != nil {
		o.frames = appendFrame(o.frames, dataFrame, data)
	}
	if _, err := o.w.Write(o.frames); err != nil {
		return err
	}
	return http.NewResponseController(o.w).Flush()
}
