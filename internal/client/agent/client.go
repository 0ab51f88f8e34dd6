package agent

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// clientConnections leaves a user room for several commands at once.
const clientConnections = userConnections / 4

// A Client calls the agent of one mount. It is safe for concurrent use.
type Client struct {
	Session
	Mount Mount
	// Afresh has the servers answer each Do, since a cached atime may be old. Set it before the Client is shared.
	Afresh bool

	socket string
	secret string
	web    *http.Client

	contained    bool     // in another user namespace than the mount's
	translations sync.Map // see ids.go
}

// Dial finds a mount's agent.
func Dial(ctx context.Context, m Mount) (*Client, error) {
	c, err := connect(m)
	if err != nil {
		return nil, err
	}
	multiplexed := new(http.Protocols)
	multiplexed.SetUnencryptedHTTP2(true)
	c.speak(multiplexed)
	c.secret, _ = m.attribute(SecretXattr) // a mount that has been running since release 0.3.0 has none
	body, err := c.call(ctx, http.MethodGet, sessionPath, nil)
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(body, &c.Session); err != nil {
		return nil, err
	}
	own, mounts := ownNamespace(), c.Numbering.Namespace
	c.contained = own != "" && mounts != "" && own != mounts
	return c, nil
}

func (m Mount) attribute(name string) (string, error) {
	value := make([]byte, 64)
	n, err := unix.Getxattr(m.Dir, name, value)
	if err != nil {
		return "", fmt.Errorf("the mount on %s: %w", m.Dir, err)
	}
	return string(value[:n]), nil
}

func connect(m Mount) (*Client, error) {
	socket, err := m.attribute(SocketXattr)
	if err != nil {
		return nil, err
	}
	if !strings.HasPrefix(socket, socketPrefix) {
		return nil, fmt.Errorf("%s is not a twinfs mount", m.Dir)
	}
	c := &Client{Mount: m, socket: socket}
	c.speak(nil)
	return c, nil
}

// speak chooses the version of HTTP. The default is 1.1.
func (c *Client) speak(protocols *http.Protocols) {
	c.web = &http.Client{Transport: &http.Transport{
		Protocols: protocols, MaxConnsPerHost: clientConnections, MaxIdleConnsPerHost: clientConnections, DisableCompression: true,
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, "unix", c.socket)
			if errors.Is(err, unix.ECONNREFUSED) {
				return c.haveMountCall(ctx)
			}
			return conn, err
		},
	}}
}

// Close disconnects.
func (c *Client) Close() error {
	c.web.CloseIdleConnections()
	return nil
}

func (c *Client) call(ctx context.Context, method, target string, body io.Reader) ([]byte, error) {
	answer, err := c.open(ctx, method, target, body)
	if err != nil {
		return nil, err
	}
	defer answer.Close()
	return io.ReadAll(answer)
}

func (c *Client) open(ctx context.Context, method, target string, body io.Reader) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, method, "http://agent"+target, body)
	if err != nil {
		return nil, err
	}
	request.Header.Set(secretHeader, c.secret)
	response, err := c.web.Do(request)
	if err != nil {
		return nil, fmt.Errorf("the mount on %s does not answer: %w", c.Mount.Dir, err)
	}
	if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	response.Body.Close()
	return nil, fmt.Errorf("the mount on %s answered %s", c.Mount.Dir, response.Status)
}

// Status returns what `twinfs status` prints, as seen from the mount.
func (c *Client) Status(ctx context.Context, asJSON bool) ([]byte, error) {
	if asJSON {
		return c.call(ctx, http.MethodGet, statusPath+"?"+formatJSON, nil)
	}
	return c.call(ctx, http.MethodGet, statusPath, nil)
}

// Do is metaclient.Router.Do, for the user of this process.
func (c *Client) Do(ctx context.Context, request *wire.Request) (*wire.Reply, error) {
	if c.Afresh {
		return c.send(ctx, requestPath+"?"+afresh, request)
	}
	return c.send(ctx, requestPath, request)
}

// DoBeforeChange is metaclient.Router.DoBeforeChange, likewise.
func (c *Client) DoBeforeChange(ctx context.Context, read *wire.Request) (*wire.Reply, error) {
	return c.send(ctx, requestPath+"?"+beforeChange, read)
}

func (c *Client) send(ctx context.Context, target string, request *wire.Request) (*wire.Reply, error) {
	body, err := request.MarshalVT()
	if err != nil {
		return nil, err
	}
	return c.exchange(ctx, target, bytes.NewReader(body), request.Class() == wire.Change)
}

// exchange posts a body that is answered with a wire.Reply.
func (c *Client) exchange(ctx context.Context, target string, sent io.Reader, changes bool) (*wire.Reply, error) {
	if changes && c.Mount.ReadOnly { // the mount's process does not know by which bind it was reached
		return nil, c.CheckWritable()
	}
	body, err := c.call(ctx, http.MethodPost, target, sent)
	if err != nil && changes {
		return nil, wire.Errorf(wire.Unknown, "%v", err)
	} else if err != nil {
		return nil, err
	}
	reply := new(wire.Reply)
	if err := reply.UnmarshalVT(body); err != nil {
		return nil, err
	}
	return reply, reply.Failure.Err()
}

// CheckWritable fails if the mount would not let this process restore files. It is for a command that has its own credential too.
func (c *Client) CheckWritable() error {
	switch {
	case c.Mount.ReadOnly:
		return wire.Errorf(wire.ReadOnly, "the mount is read-only; use one that is not, in place of %s", c.Mount.Dir)
	case c.Refusal != "":
		return errors.New(c.Refusal)
	}
	return nil
}

// CheckTop fails if the directory that the mount shows no longer has the path that it was mounted by.
// GridPath would then name other files.
func (c *Client) CheckTop(ctx context.Context) error {
	lookup := &wire.Lookup{Dir: &wire.Ref{Ino: wire.RootIno}}
	for name := range strings.FieldsFuncSeq(c.top(), func(r rune) bool { return r == '/' }) {
		lookup.Names = append(lookup.Names, []byte(name))
	}
	if len(lookup.Names) == 0 {
		return nil
	}
	var shown unix.Stat_t
	if err := unix.Stat(c.Mount.Dir, &shown); err != nil {
		return fmt.Errorf("the mount on %s: %w", c.Mount.Dir, err)
	}
	reply, err := c.Do(ctx, &wire.Request{Op: &wire.Request_Lookup{Lookup: lookup}})
	switch {
	case err == nil && c.shows(ctx, reply.Attr, shown.Ino):
		return nil
	case err == nil, errors.Is(err, wire.NotFound), errors.Is(err, wire.NotDirectory):
		return fmt.Errorf("the directory that is mounted on %s is no longer the grid's %s; mount it again, or write twinfs:PATH", c.Mount.Dir, c.top())
	}
	return fmt.Errorf("the mount on %s, which is of the grid's %s: %w", c.Mount.Dir, c.top(), err)
}

// top is the grid's path for the mount's directory.
func (c *Client) top() string { return path.Join(c.Root, c.Mount.Bound) }

// GridPath returns the grid's path for one that Locate found below the mount.
func (c *Client) GridPath(below string) string { return path.Join(c.top(), below) }

// LocalPath returns where the mount shows one of the grid's paths, if it does.
func (c *Client) LocalPath(onGrid string) (string, bool) {
	below, err := filepath.Rel(c.top(), onGrid)
	return filepath.Join(c.Mount.Dir, below), err == nil && filepath.IsLocal(below)
}

type clientKey struct{}

// With returns a context in which client.Dial goes through the agent. Such a client can
// save whole files and read them, and cannot open one for writing.
func With(ctx context.Context, c *Client) context.Context {
	return context.WithValue(ctx, clientKey{}, c)
}

// From returns what With was given, or nil.
func From(ctx context.Context) *Client {
	c, _ := ctx.Value(clientKey{}).(*Client)
	return c
}

// shows reports whether the mount could show a directory by a number: as it is, or in a tree that is still immutable.
func (c *Client) shows(ctx context.Context, dir *wire.Attr, stIno uint64) bool {
	if isShownAs(dir, stIno) {
		return true
	}
	reply, _ := c.Do(ctx, &wire.Request{Op: &wire.Request_FreezeQuery{FreezeQuery: &wire.FreezeQuery{File: dir.Ref()}}})
	return slices.ContainsFunc(reply.GetFreezes(), func(f *wire.Freeze) bool {
		return isShownAs(&wire.Attr{Ino: dir.GetIno(), Snapshot: f.File.GetSnapshot()}, stIno)
	})
}

// isShownAs reports whether a mount could show an inode by a number: in full, or with --ino32.
func isShownAs(a *wire.Attr, stIno uint64) bool {
	shown := a.ShownIdentity()
	return stIno == shown || stIno == uint64(uint32(shown))
}
