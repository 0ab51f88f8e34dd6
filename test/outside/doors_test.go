package outside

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
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/client"
)

// An answer is what a read or a save gave.
type answer struct {
	data  []byte
	sites string
	stale bool // set for "not found" too
}

// A way is one kind of client. Its errors match the errno that a mount would give.
type way interface {
	save(path string, data []byte, exclusive bool) error
	read(path string) (answer, error)
	mkdir(path string) error
	rename(from, to string) error
	remove(path string) error
}

// A door is one client at one site.
type door struct {
	way
	kind, name, site string
}

type mountWay struct {
	root    string
	flagged atomic.Int64 // when it last gave a flagged answer
}

func (m *mountWay) path(name string) string { return filepath.Join(m.root, name) }

func (m *mountWay) save(path string, data []byte, exclusive bool) error {
	flags := os.O_WRONLY | os.O_CREATE | os.O_TRUNC
	if exclusive {
		flags = os.O_WRONLY | os.O_CREATE | os.O_EXCL
	}
	f, err := os.OpenFile(m.path(path), flags, 0o644)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	return errors.Join(err, f.Close())
}

func (m *mountWay) read(path string) (answer, error) {
	began := time.Now()
	f, err := os.Open(m.path(path))
	if errors.Is(err, fs.ErrNotExist) {
		return answer{stale: m.staleSince(began)}, err
	} else if err != nil {
		return answer{}, err
	}
	defer f.Close()
	data, readErr := io.ReadAll(f)
	sites, sitesErr := attribute(f, "sites")
	stale, staleErr := attribute(f, "stale")
	if stale == "1" {
		m.flagged.Store(time.Now().UnixNano())
	}
	return answer{data, sites, stale == "1"}, errors.Join(readErr, sitesErr, staleErr)
}

// staleSince stands in for the flag that an errno cannot carry. A cut may heal between
// the errno and the question, so a flag from just before counts too.
func (m *mountWay) staleSince(began time.Time) bool {
	var value [1]byte
	if _, err := unix.Getxattr(m.root, "user.twinfs.stale", value[:]); err != nil || value[0] == '1' {
		m.flagged.Store(time.Now().UnixNano())
	}
	return m.flagged.Load() > began.Add(-time.Second).UnixNano()
}

func attribute(f *os.File, name string) (string, error) {
	var value [64]byte
	n, err := unix.Fgetxattr(int(f.Fd()), "user.twinfs."+name, value[:])
	return string(value[:max(n, 0)]), os.NewSyscallError("getxattr "+name, err)
}

func (m *mountWay) mkdir(path string) error      { return os.Mkdir(m.path(path), 0o755) }
func (m *mountWay) rename(from, to string) error { return syscall.Rename(m.path(from), m.path(to)) }
func (m *mountWay) remove(path string) error     { return syscall.Unlink(m.path(path)) }

type clientWay struct {
	ctx context.Context
	*client.Client
}

func (c clientWay) save(path string, data []byte, exclusive bool) error {
	return c.Put(c.ctx, path, bytes.NewReader(data), client.PutOptions{Exclusive: exclusive})
}

func (c clientWay) read(path string) (answer, error) {
	f, err := c.Open(c.ctx, path)
	if err != nil {
		return answer{stale: errors.Is(err, client.ErrStale)}, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return answer{}, err
	}
	data, err := io.ReadAll(f)
	return answer{data, strings.Join(info.Sites(), ","), info.Stale()}, err
}

func (c clientWay) mkdir(path string) error      { return c.Mkdir(c.ctx, path, 0o755) }
func (c clientWay) rename(from, to string) error { return c.Rename(c.ctx, from, to) }
func (c clientWay) remove(path string) error     { return c.Remove(c.ctx, path) }

type gatewayWay struct {
	url  string
	http *http.Client
}

func newGatewayWay(t *testing.T, credentials, name, url string) gatewayWay {
	admin := filepath.Join(credentials, "admin.pem")
	identity, identityErr := tls.LoadX509KeyPair(admin, admin)
	certificate, err := os.ReadFile(filepath.Join(credentials, name+".crt"))
	if err := errors.Join(identityErr, err); err != nil {
		t.Fatal(err)
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(certificate)
	transport := &http.Transport{
		TLSClientConfig:     &tls.Config{RootCAs: roots, Certificates: []tls.Certificate{identity}},
		MaxIdleConnsPerHost: gatewayRequests,
		MaxConnsPerHost:     gatewayRequests,
	}
	t.Cleanup(transport.CloseIdleConnections)
	return gatewayWay{url, &http.Client{Transport: transport}}
}

// gatewayRequests stays under what one user may have in flight.
const gatewayRequests = 48

func (g gatewayWay) do(method, path string, body []byte, header http.Header) (answer, error) {
	request, err := http.NewRequest(method, g.url+"/"+path, bytes.NewReader(body))
	if err != nil {
		return answer{}, err
	}
	if header != nil {
		request.Header = header
	}
	response, err := g.http.Do(request)
	if err != nil {
		return answer{}, fmt.Errorf("%w: %v", syscall.EIO, err)
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	if err != nil {
		return answer{}, fmt.Errorf("%w: %v", syscall.EIO, err)
	}
	a := answer{data, response.Header.Get("Twinfs-Sites"), response.Header.Get("Twinfs-Stale") == "1"}
	if response.StatusCode < 300 {
		return a, nil
	}
	return a, fmt.Errorf("%w: %s %s: %s %s", errnoOf(response), method, path, response.Status, bytes.TrimSpace(data))
}

func errnoOf(response *http.Response) syscall.Errno {
	switch response.Header.Get("Twinfs-Error") {
	case "read-only":
		return syscall.EROFS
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

func (g gatewayWay) change(method, path string, body []byte, header http.Header) error {
	_, err := g.do(method, path, body, header)
	return err
}

func (g gatewayWay) save(path string, data []byte, exclusive bool) error {
	if exclusive {
		return g.change("PUT", path, data, http.Header{"If-None-Match": {"*"}})
	}
	return g.change("PUT", path, data, nil)
}

func (g gatewayWay) read(path string) (answer, error) { return g.do("GET", path, nil, nil) }
func (g gatewayWay) mkdir(path string) error          { return g.change("MKCOL", path, nil, nil) }
func (g gatewayWay) remove(path string) error         { return g.change("DELETE", path, nil, nil) }

func (g gatewayWay) rename(from, to string) error {
	return g.change("MOVE", from, nil, http.Header{"Destination": {g.url + "/" + to}})
}
