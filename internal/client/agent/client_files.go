package agent

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// This file is a command's end of uploads and readings.

// A Put is files.Put, through a mount. A small file is sent whole, in one request, when it is committed.
type Put struct {
	client *Client
	last   *wire.Request
	unsent []byte // frames

	stream *io.PipeWriter // nil until there has been too much to keep
	ended  chan struct{}  // closed after the next two are set
	reply  *wire.Reply
	err    error
}

// Put begins a new regular file. A refusal shows at a later Write, or at Commit.
func (c *Client) Put(create *wire.Create) (*Put, error) {
	p := &Put{client: c}
	p.Aim(create, nil)
	first, err := p.last.MarshalVT()
	p.unsent = appendFrame(nil, requestFrame, first)
	return p, err
}

// Aim replaces the creation that the Put was begun with, and sets the condition on which it is saved.
func (p *Put) Aim(create *wire.Create, expect *wire.Expect) {
	p.last = &wire.Request{Expect: expect, Op: &wire.Request_Create{Create: create}}
}

// Write adds to the contents.
func (p *Put) Write(ctx context.Context, data []byte) error {
	for part := range slices.Chunk(data, maxPayload) {
		if p.unsent = appendFrame(p.unsent, dataFrame, part); len(p.unsent) >= maxPayload {
			if err := p.flush(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// Skip adds a hole to the contents.
func (p *Put) Skip(length int64) error {
	if length != 0 {
		p.unsent = appendFrame(p.unsent, holeFrame, encodeNumbers(length))
	}
	return nil
}

func (p *Put) flush(ctx context.Context) error {
	if p.stream == nil {
		var body *io.PipeReader
		body, p.stream = io.Pipe()
		p.ended = make(chan struct{})
		go func() {
			defer close(p.ended)
			defer body.Close()
			p.reply, p.err = p.client.exchange(ctx, uploadPath, body, true)
		}()
	}
	_, err := p.stream.Write(p.unsent)
	if p.unsent = p.unsent[:0]; err != nil { // the mount has stopped reading, and says why
		<-p.ended
		return cmp.Or(p.err, err)
	}
	return nil
}

// Commit saves the file. A mount takes nobody's word for a digest.
func (p *Put) Commit(ctx context.Context, _ []*wire.Digest) (*wire.Attr, error) {
	last, err := p.last.MarshalVT()
	if err != nil {
		return nil, err
	}
	if p.unsent = appendFrame(p.unsent, requestFrame, last); p.stream == nil {
		p.reply, p.err = p.client.exchange(ctx, uploadPath, bytes.NewReader(p.unsent), true)
	} else if err := p.flush(ctx); err != nil {
		return nil, err
	}
	p.Abort()
	return p.reply.GetAttr(), p.err
}

// Sites returns where the contents are, after a Commit that succeeded.
func (p *Put) Sites() wire.Sites { return wire.Sites(p.reply.GetLayout().GetSites()) }

// Abort ends the stream, and so drops the contents unless they have been committed.
func (p *Put) Abort() {
	if p.unsent = nil; p.stream != nil {
		p.stream.Close()
		<-p.ended
	}
}

// A Reading is one generation of a file, open in the mount. Its methods are those of files.Handle.
type Reading struct {
	client *Client
	opened *wire.Reply
	stale  atomic.Bool
	asks   *io.PipeWriter
	body   io.Closer

	mu      sync.Mutex // for one question at a time
	answers frameReader
	asked   []stretch // the reads whose answers have yet to be taken, in order
	readTo  int64     // where the last read ended
}

type stretch struct{ offset, length int64 }

// readsAhead keeps the mount at work while a command that reads in order deals with the last answer.
const readsAhead = 4

// Open opens a regular file for reading, until Discard or the end of ctx. Stale says that the look-up which found it possibly was.
func (c *Client) Open(ctx context.Context, file *wire.Ref, stale bool) (*Reading, error) {
	first, err := (&wire.Request{Op: &wire.Request_Open{Open: &wire.Open{File: file}}}).MarshalVT()
	if err != nil {
		return nil, err
	}
	target := readPath
	if stale {
		target += "?" + foundStale
	}
	later, asks := io.Pipe()
	body, err := c.open(ctx, http.MethodPost, target, struct {
		io.Reader
		io.Closer
	}{io.MultiReader(bytes.NewReader(appendFrame(nil, requestFrame, first)), later), later})
	if err != nil {
		asks.Close()
		return nil, err
	}
	r := &Reading{client: c, asks: asks, body: body, answers: frameReader{from: body}}
	defer r.begin(ctx)()
	if r.opened, err = r.nextReply(); err != nil {
		r.Discard()
		return nil, err
	}
	return r, nil
}

func (r *Reading) next(want frameKind) ([]byte, error) {
	kind, payload, err := r.answers.next()
	if err != nil || kind != want { // which must not be taken for the end of the file
		return nil, fmt.Errorf("the mount on %s does not answer: %v", r.client.Mount.Dir, cmp.Or(err, errMalformed))
	}
	return payload, nil
}

func (r *Reading) nextReply() (*wire.Reply, error) {
	payload, err := r.next(replyFrame)
	if err != nil {
		return nil, err
	}
	reply := new(wire.Reply)
	if err := reply.UnmarshalVT(payload); err != nil {
		return nil, err
	}
	if reply.Stale {
		r.stale.Store(true)
	}
	return reply, reply.Failure.Err()
}

func (r *Reading) send(kind frameKind, numbers ...int64) {
	_, _ = r.asks.Write(appendFrame(nil, kind, encodeNumbers(numbers...))) // if that fails, no reply comes
}

func (r *Reading) ask(kind frameKind, numbers ...int64) (*wire.Reply, error) {
	r.dropAsked()
	r.send(kind, numbers...)
	return r.nextReply()
}

func (r *Reading) askToRead(s stretch) {
	r.send(readFrame, s.offset, s.length)
	r.asked = append(r.asked, s)
}

// nextRead takes the answer to the first of the reads that were asked for.
func (r *Reading) nextRead() ([]byte, error) {
	r.asked = r.asked[1:]
	if _, err := r.nextReply(); err != nil {
		return nil, err
	}
	return r.next(dataFrame)
}

// dropAsked discards the answers to reads that nobody has come for.
func (r *Reading) dropAsked() {
	for len(r.asked) > 0 {
		_, _ = r.nextRead() // a failure of the stream shows again
	}
}

// ReadAt is short only at the end of the file.
func (r *Reading) ReadAt(ctx context.Context, p []byte, offset int64) (n int, err error) {
	defer r.begin(ctx)()
	for part := range slices.Chunk(p, maxPayload) {
		s := stretch{offset + int64(n), int64(len(part))}
		if len(r.asked) == 0 || r.asked[0] != s {
			r.dropAsked()
			r.askToRead(s)
		}
		for inOrder := s.offset > 0 && s.offset == r.readTo && len(p) <= maxPayload; inOrder && len(r.asked) <= readsAhead; {
			next := r.asked[len(r.asked)-1].offset + s.length
			if inOrder = next+s.length <= int64(r.Attr().GetSize()); inOrder {
				r.askToRead(stretch{next, s.length})
			}
		}
		data, err := r.nextRead()
		r.readTo = s.offset + int64(len(data))
		if n += copy(part, data); err != nil || len(data) < len(part) {
			return n, err
		}
	}
	return n, nil
}

// begin takes the turn for a question. The transport does not watch a context while its request's body is waiting for more.
func (r *Reading) begin(ctx context.Context) (end func()) {
	r.mu.Lock()
	stop := context.AfterFunc(ctx, r.Discard)
	return func() {
		stop()
		r.mu.Unlock()
	}
}

func (r *Reading) seek(ctx context.Context, kind frameKind, offset int64) (int64, error) {
	defer r.begin(ctx)()
	reply, err := r.ask(kind, offset)
	return numberAt(reply.GetData(), 0), err
}

// SeekData returns where the next data begins, or -1.
func (r *Reading) SeekData(ctx context.Context, offset int64) (int64, error) {
	return r.seek(ctx, seekDataFrame, offset)
}

// SeekHole returns where the next hole begins.
func (r *Reading) SeekHole(ctx context.Context, offset int64) (int64, error) {
	return r.seek(ctx, seekHoleFrame, offset)
}

// Attr returns the file's attributes as of its opening.
func (r *Reading) Attr() *wire.Attr { return r.opened.Attr }

// Sites returns the sites that held the generation then.
func (r *Reading) Sites() wire.Sites { return wire.Sites(r.opened.Layout.GetSites()) }

// Stale reports whether anything that has been read may be older than the last close.
func (r *Reading) Stale() bool { return r.stale.Load() }

// Discard closes the file.
func (r *Reading) Discard() {
	r.asks.Close()
	r.body.Close()
}
