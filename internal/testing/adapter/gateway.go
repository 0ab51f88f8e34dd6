package adapter

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"syscall"
)

// Gateway is a folder of the grid, through a gateway for HTTPS or for S3.
type Gateway struct {
	url  string
	http *http.Client
	sign func(*http.Request) error // nil but for S3

	givenStale sync.Map // the names that may have been read flagged, and have not been removed since
}

// gatewayRequests stays under what one user may have in flight.
const gatewayRequests = 48

// DialGateway returns the client for the folder at a URL. It takes the files of the user's
// credential and of the gateway's certificate. The caller closes the client's Gateway.
func DialGateway(name, site, url, credentialFile, certificateFile string) (*Client, error) {
	identity, identityErr := tls.LoadX509KeyPair(credentialFile, credentialFile)
	certificate, err := os.ReadFile(certificateFile)
	if err := errors.Join(identityErr, err); err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(certificate)
	g := newGateway(url, &tls.Config{RootCAs: roots, Certificates: []tls.Certificate{identity}})
	return &Client{Name: name, Site: site, Kind: KindGateway, Objects: g, Gateway: g}, nil
}

func newGateway(url string, settings *tls.Config) *Gateway {
	return &Gateway{url: strings.TrimSuffix(url, "/"), http: &http.Client{Transport: &http.Transport{
		TLSClientConfig:     settings,
		MaxIdleConnsPerHost: gatewayRequests,
		MaxConnsPerHost:     gatewayRequests,
	}}}
}

// Close ends the connections.
func (g *Gateway) Close() { g.http.CloseIdleConnections() }

func (g *Gateway) do(method, name string, body []byte, header http.Header) (Answer, error) {
	request, err := http.NewRequest(method, g.url+"/"+name, bytes.NewReader(body))
	if err != nil {
		return Answer{}, err
	}
	if header != nil {
		request.Header = header
	}
	if g.sign != nil {
		if err := g.sign(request); err != nil {
			return Answer{}, err
		}
	}
	response, err := g.http.Do(request)
	if method == "GET" && mayBeGivenStale(response, err) {
		g.givenStale.Store(name, true)
	}
	if err != nil {
		return Answer{}, fmt.Errorf("%w: %v", syscall.EIO, err)
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	if err != nil {
		return Answer{}, fmt.Errorf("%w: %v", syscall.EIO, err)
	}
	a := Answer{
		Sites: strings.Split(response.Header.Get("Twinfs-Sites"), ","),
		Stale: response.Header.Get("Twinfs-Stale") == "1",
		ETag:  response.Header.Get("ETag"),
	}
	if response.StatusCode >= 300 {
		return a, fmt.Errorf("%w: %s %s: %s %s", errnoOf(response), method, name, response.Status, bytes.TrimSpace(data))
	}
	a.Data = data
	return a, nil
}

// mayBeGivenStale reports whether a gateway may remember a GET as flagged. It does so before it reads
// the file's bytes, and if those are out of reach the GET fails or breaks off.
func mayBeGivenStale(response *http.Response, err error) bool {
	return err != nil || response.StatusCode >= 500 || response.StatusCode < 300 && response.Header.Get("Twinfs-Stale") == "1"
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
	case http.StatusInsufficientStorage:
		return syscall.ENOSPC
	}
	return syscall.EPROTO
}

func (g *Gateway) change(method, name string, body []byte, header http.Header) error {
	_, err := g.do(method, name, body, header)
	return err
}

func (g *Gateway) Put(name string, data []byte, exclusive bool) error {
	if exclusive {
		return g.change("PUT", name, data, http.Header{"If-None-Match": {"*"}})
	}
	return g.change("PUT", name, data, nil)
}

func (g *Gateway) Get(name string) (Answer, error) { return g.do("GET", name, nil, nil) }
func (g *Gateway) Mkdir(name string) error         { return g.change("MKCOL", name, nil, nil) }
func (g *Gateway) Rmdir(name string) error         { return g.Remove(name) }

// Remove means it, whatever the file holds. A gateway that gave a flagged copy refuses that until the file
// has been read again (X114), so it then is. Any other refusal is the caller's to judge.
func (g *Gateway) Remove(name string) error {
	err := g.change("DELETE", name, nil, nil)
	if _, doubted := g.givenStale.Load(name); doubted && errors.Is(err, syscall.EEXIST) {
		if _, err := g.Get(name); err != nil && !errors.Is(err, syscall.ENOENT) {
			return err
		}
		err = g.change("DELETE", name, nil, nil)
	}
	if err == nil {
		g.givenStale.Delete(name)
	}
	return err
}

func (g *Gateway) Rename(from, to string) error {
	return g.change("MOVE", from, nil, http.Header{"Destination": {g.url + "/" + to}})
}

// Replace saves only if the file still has an ETag, and otherwise fails with EEXIST.
func (g *Gateway) Replace(name string, data []byte, etag string) error {
	return g.change("PUT", name, data, http.Header{"If-Match": {etag}})
}
