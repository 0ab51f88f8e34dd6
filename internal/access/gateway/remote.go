package gateway

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/auth/token/certs"
	"github.com/twinfs/twinfs/internal/base/config"
)

const (
	maxRedirects = 10
	// trustLife is how long the authorities are used before their files are read again.
	trustLife = time.Minute
	// continueWait is how long an upload is kept back for a server that may yet redirect it.
	continueWait = 5 * time.Second
)

// remotes makes the requests of third-party copies. A user chooses their addresses, so each one,
// redirected or not, must be HTTPS to a host that the operator allows. It shows no credential of the gateway's.
type remotes struct {
	name     string // the gateway's
	settings *certs.Settings

	mu          sync.Mutex
	transport   *http.Transport
	authorities string // what transport trusts
	made        time.Time
}

func (r *remotes) gateway() config.Gateway {
	gateway, _ := r.settings.Current().Gateway(r.name)
	return gateway
}

// parse returns the address in a Source or Destination header, if it is allowed.
func (r *remotes) parse(address string) (*url.URL, error) {
	u, err := url.Parse(address)
	if err != nil || u.Host == "" {
		return nil, refuse(http.StatusBadRequest, "the other end of a copy must be an https:// address")
	}
	if strings.Contains(address, "#") { // which is not sent, and so would lead to the name before it
		return nil, refuse(http.StatusBadRequest, "in an address, write # as %23")
	}
	if u.Scheme == "davs" {
		u.Scheme = "https"
	}
	return u, r.check(u)
}

func (r *remotes) check(u *url.URL) error {
	switch {
	case u.Scheme != "https":
		return refuse(http.StatusForbidden, "the other end of a copy must be an https:// address")
	case !r.gateway().CopiesWith(u):
		return refuse(http.StatusForbidden, fmt.Sprintf("%.100s is not among this gateway's copy_hosts; ask its operator", u.Host))
	}
	return nil
}

// A remoteRequest can be sent more than once.
type remoteRequest struct {
	method string
	url    *url.URL
	header http.Header
	body   func() io.Reader // nil for none
	length int64
}

// do follows redirects itself, since net/http would turn a redirected PUT into a GET. The
// headers go along: a storage element's disk servers need the token that its head was shown.
// It fails unless the answer is a success.
func (r *remotes) do(ctx context.Context, q remoteRequest) (*http.Response, error) {
	transport, err := r.currentTransport()
	if err != nil {
		return nil, err
	}
	for range maxRedirects {
		if err := r.check(q.url); err != nil {
			return nil, err
		}
		request, err := http.NewRequestWithContext(ctx, q.method, q.url.String(), nil)
		if err != nil {
			return nil, err
		}
		// Unless the connection is to close, net/http sends the body even after a refusal.
		request.Header, request.Close = q.header.Clone(), true
		if q.length > 0 {
			request.Body, request.ContentLength = io.NopCloser(q.body()), q.length
			request.Header.Set("Expect", "100-continue")
		}
		response, err := transport.RoundTrip(request)
		if err != nil {
			return nil, fmt.Errorf("%s at %s: %w", q.method, q.url.Host, err)
		}
		if response.StatusCode/100 == 2 {
			return response, nil
		}
		response.Body.Close()
		next, err := response.Location()
		if response.StatusCode/100 != 3 || err != nil {
			return nil, fmt.Errorf("%s at %s: HTTP %d %s", q.method, q.url.Host, response.StatusCode, http.StatusText(response.StatusCode))
		}
		q.url = next
	}
	return nil, errors.New("too many redirects")
}

func (r *remotes) currentTransport() (*http.Transport, error) {
	authorities := r.gateway().CopyAuthorities
	if authorities != "" && !filepath.IsAbs(authorities) {
		authorities = filepath.Join(r.settings.Current().Dir, authorities)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.transport != nil && r.authorities == authorities && time.Since(r.made) < trustLife {
		return r.transport, nil
	}
	roots, err := loadAuthorities(authorities)
	if err != nil {
		return nil, fmt.Errorf("the gateway's copy_authorities: %w", err)
	}
	// It keeps no idle connections, so the old one needs no closing.
	r.transport = &http.Transport{
		TLSClientConfig: &tls.Config{RootCAs: roots}, DisableCompression: true, DisableKeepAlives: true,
		ExpectContinueTimeout: continueWait, MaxResponseHeaderBytes: maxHeaderBytes,
	}
	r.authorities, r.made = authorities, time.Now()
	return r.transport, nil
}

// loadAuthorities adds the certificates in a folder to the system's.
func loadAuthorities(dir string) (*x509.CertPool, error) {
	roots, err := x509.SystemCertPool()
	if err != nil || dir == "" {
		return roots, err
	}
	files, err := os.ReadDir(dir)
	for _, file := range files {
		// Such a folder also has revocation lists, which are large, and policies.
		if name := file.Name(); strings.HasSuffix(name, ".pem") || strings.HasSuffix(name, ".crt") {
			text, err := os.ReadFile(filepath.Join(dir, name))
			if err != nil {
				return nil, err
			}
			roots.AppendCertsFromPEM(text)
		}
	}
	return roots, err
}
