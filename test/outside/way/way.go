// Package way gives mounts, the Go client and the gateway one interface, so that a
// check can treat them alike. It knows only what the documents say of each.
package way

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/client"
)

// An Answer is what a read or a save gave.
type Answer struct {
	Data  []byte
	Sites string
	Stale bool   // set for "not found" too
	ETag  string // from a gateway
}

// A Way is one kind of client. Its errors match the errno that a mount would give.
type Way interface {
	Save(path string, data []byte, exclusive bool) error
	Read(path string) (Answer, error)
	Mkdir(path string) error
	Rename(from, to string) error
	Remove(path string) error
}

// ErrAfterOpen marks the failure of a mount's Save whose open had succeeded, and so had
// made or emptied the file.
var ErrAfterOpen = errors.New("after the open")

// Mount is the way through a mount.
type Mount struct {
	Root    string
	flagged atomic.Int64 // when it last gave a flagged answer
}

// Path says where a name is on this machine.
func (m *Mount) Path(name string) string { return filepath.Join(m.Root, name) }

func (m *Mount) Save(path string, data []byte, exclusive bool) error {
	flags := os.O_WRONLY | os.O_CREATE | os.O_TRUNC
	if exclusive {
		flags = os.O_WRONLY | os.O_CREATE | os.O_EXCL
	}
	f, err := os.OpenFile(m.Path(path), flags, 0o644)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	if err = errors.Join(err, f.Close()); err != nil {
		return fmt.Errorf("%w: %w", ErrAfterOpen, err)
	}
	return nil
}

func (m *Mount) Read(path string) (Answer, error) {
	began := time.Now()
	f, err := os.Open(m.Path(path))
	if errors.Is(err, fs.ErrNotExist) {
		return Answer{Stale: m.staleSince(began)}, err
	} else if err != nil {
		return Answer{}, err
	}
	defer f.Close()
	data, readErr := io.ReadAll(f)
	sites, sitesErr := attribute(f, "sites")
	stale, staleErr := attribute(f, "stale")
	if stale == "1" {
		m.flagged.Store(time.Now().UnixNano())
	}
	return Answer{Data: data, Sites: sites, Stale: stale == "1"}, errors.Join(readErr, sitesErr, staleErr)
}

// staleSince stands in for the flag that an errno cannot carry. A cut may heal between
// the errno and the question, so a flag from just before counts too.
func (m *Mount) staleSince(began time.Time) bool {
	var value [1]byte
	if _, err := unix.Getxattr(m.Root, "user.twinfs.stale", value[:]); err != nil || value[0] == '1' {
		m.flagged.Store(time.Now().UnixNano())
	}
	return m.flagged.Load() > began.Add(-time.Second).UnixNano()
}

func attribute(f *os.File, name string) (string, error) {
	var value [64]byte
	n, err := unix.Fgetxattr(int(f.Fd()), "user.twinfs."+name, value[:])
	return string(value[:max(n, 0)]), os.NewSyscallError("getxattr "+name, err)
}

func (m *Mount) Mkdir(path string) error      { return os.Mkdir(m.Path(path), 0o755) }
func (m *Mount) Rename(from, to string) error { return syscall.Rename(m.Path(from), m.Path(to)) }
func (m *Mount) Remove(path string) error     { return syscall.Unlink(m.Path(path)) }

type clientWay struct {
	ctx  context.Context
	grid *client.Client
}

// Client is the way through the Go client.
func Client(ctx context.Context, c *client.Client) Way { return clientWay{ctx, c} }

func (c clientWay) Save(path string, data []byte, exclusive bool) error {
	return c.grid.Put(c.ctx, path, bytes.NewReader(data), client.PutOptions{Exclusive: exclusive})
}

func (c clientWay) Read(path string) (Answer, error) {
	f, err := c.grid.Open(c.ctx, path)
	if err != nil {
		return Answer{Stale: errors.Is(err, client.ErrStale)}, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return Answer{}, err
	}
	data, err := io.ReadAll(f)
	return Answer{Data: data, Sites: strings.Join(info.Sites(), ","), Stale: info.Stale()}, err
}

func (c clientWay) Mkdir(path string) error      { return c.grid.Mkdir(c.ctx, path, 0o755) }
func (c clientWay) Rename(from, to string) error { return c.grid.Rename(c.ctx, from, to) }
func (c clientWay) Remove(path string) error     { return c.grid.Remove(c.ctx, path) }

// Gateway is the way through a gateway.
type Gateway struct {
	url  string
	http *http.Client
}

// NewGateway takes the files of the client's credential and of the gateway's certificate.
func NewGateway(url, credentialFile, certificateFile string) (*Gateway, error) {
	identity, identityErr := tls.LoadX509KeyPair(credentialFile, credentialFile)
	certificate, err := os.ReadFile(certificateFile)
	if err := errors.Join(identityErr, err); err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(certificate)
	transport := &http.Transport{
		TLSClientConfig:     &tls.Config{RootCAs: roots, Certificates: []tls.Certificate{identity}},
		MaxIdleConnsPerHost: gatewayRequests,
		MaxConnsPerHost:     gatewayRequests,
	}
	return &Gateway{url, &http.Client{Transport: transport}}, nil
}

// Close ends the connections.
func (g *Gateway) Close() { g.http.CloseIdleConnections() }

// gatewayRequests stays under what one user may have in flight.
const gatewayRequests = 48

func (g *Gateway) do(method, path string, body []byte, header http.Header) (Answer, error) {
	request, err := http.NewRequest(method, g.url+"/"+path, bytes.NewReader(body))
	if err != nil {
		return Answer{}, err
	}
	if header != nil {
		request.Header = header
	}
	response, err := g.http.Do(request)
	if err != nil {
		return Answer{}, fmt.Errorf("%w: %v", syscall.EIO, err)
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	if err != nil {
		return Answer{}, fmt.Errorf("%w: %v", syscall.EIO, err)
	}
	a := Answer{data, response.Header.Get("Twinfs-Sites"), response.Header.Get("Twinfs-Stale") == "1", response.Header.Get("ETag")}
	if response.StatusCode < 300 {
		return a, nil
	}
	return a, fmt.Errorf("%w: %s %s: %s %s", errnoOf(response), method, path, response.Status, bytes.TrimSpace(data))
}

func errnoOf(response *http.Response) syscall.Errno {
	switch response.Header.Get("Twinfs-Error") {
	case "read-only":
		return syscall.EROFS
	case "over-quota":
		return syscall.EDQUOT
	case "unreachable", "unknown-outcome":
		return syscall.EIO
	}
	switch response.StatusCode {
	case http.StatusNotFound, http.StatusConflict:
		return syscall.ENOENT
	case http.StatusPreconditionFailed:
		return syscall.EEXIST
	}
	return syscall.EPROTO
}

func (g *Gateway) change(method, path string, body []byte, header http.Header) error {
	_, err := g.do(method, path, body, header)
	return err
}

func (g *Gateway) Save(path string, data []byte, exclusive bool) error {
	if exclusive {
		return g.change("PUT", path, data, http.Header{"If-None-Match": {"*"}})
	}
	return g.change("PUT", path, data, nil)
}

func (g *Gateway) Read(path string) (Answer, error) { return g.do("GET", path, nil, nil) }
func (g *Gateway) Mkdir(path string) error          { return g.change("MKCOL", path, nil, nil) }
func (g *Gateway) Remove(path string) error         { return g.change("DELETE", path, nil, nil) }

func (g *Gateway) Rename(from, to string) error {
	return g.change("MOVE", from, nil, http.Header{"Destination": {g.url + "/" + to}})
}

// Replace saves only if the file still has an ETag, and otherwise fails with EEXIST.
func (g *Gateway) Replace(path string, data []byte, etag string) error {
	return g.change("PUT", path, data, http.Header{"If-Match": {etag}})
}
