package gateway

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path"
	"strings"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A third-party copy is WLCG's: a COPY that names another server, with which the gateway then
// moves one file while the client watches. See journal/104-third-party-copy.md.

const (
	markerEvery = 5 * time.Second
	// remoteStallLimit is how long a transfer may move nothing. It allows for a server that
	// reads a whole file for its digest before it answers.
	remoteStallLimit = 10 * time.Minute
	// maxDescription bounds another server's answer to a PROPFIND of one name.
	maxDescription = 1 << 20
)

var remoteAdler32 = digest{"Digest", "adler32"}

// A transfer is one third-party copy.
type transfer struct {
	*exchange
	remote    *url.URL
	forwarded http.Header // what the client wants the other server to be sent
	overwrite bool
	// verify is RequireChecksumVerification: "true" needs the other end's digest, "false"
	// does not ask for it, and otherwise it is checked if it comes.
	verify string
	moved  atomic.Pointer[counter] // of the latest attempt
}

func (x *exchange) newTransfer(address string) (*transfer, error) {
	remote, err := x.remotes.parse(address)
	if err != nil {
		return nil, err
	}
	overwrite, err := x.mayOverwrite()
	if err != nil {
		return nil, err
	}
	t := &transfer{
		exchange: x, remote: remote, forwarded: http.Header{"User-Agent": {"twinfs"}},
		overwrite: overwrite, verify: strings.ToLower(x.Header.Get("RequireChecksumVerification")),
	}
	t.moved.Store(new(counter))
	for name, values := range x.Header {
		if name, ok := strings.CutPrefix(name, "Transferheader"); ok && name != "" {
			t.forwarded[http.CanonicalHeaderKey(strings.TrimPrefix(name, "-"))] = values
		}
	}
	if credential := x.Header.Get("Credential"); credential != "" && credential != "none" && t.forwarded.Get("Authorization") == "" {
		return nil, refuse(http.StatusBadRequest, "credentials cannot be delegated; send Credential: none, and any token in TransferHeaderAuthorization")
	}
	return t, nil
}

// pull fetches a file, and saves it as a PUT would.
func (x *exchange) pull() error {
	t, err := x.newTransfer(x.Header.Get("Source"))
	if err != nil {
		return err
	}
	if x.Header.Get("Destination") != "" {
		return refuse(http.StatusBadRequest, "send Source or Destination, not both")
	}
	claims, err := claimsIn(x.Header)
	if err != nil {
		return err
	}
	o, err := t.putOptions()
	if err != nil {
		return err
	}
	return t.report(func(ctx context.Context) error {
		response, err := t.fetch(ctx)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		theirs, _ := claimsIn(response.Header) // a digest that we do not know is as good as none
		if t.verify == "true" && len(theirs) == 0 {
			return errors.New("the source gave no digest to check")
		}
		claims = append(claims, theirs...)
		o.Digests = toKeep(nil, claims)
		return x.grid.Put(ctx, x.path, io.MultiReader(verified(t.counted(withTrailers(response.Body, &response.Trailer)), claims), aliasCheck{x}), o)
	})
}

// putOptions refuses, while there is still a status to do it with, a pull that is bound to fail.
func (t *transfer) putOptions() (o client.PutOptions, err error) {
	old, err := t.look(t.grid.Stat, t.path)
	switch {
	case err != nil:
		return o, err
	case old != nil && old.IsDir():
		return o, wire.IsDirectory
	case old != nil && !t.overwrite:
		return o, errPrecondition
	}
	if _, err := t.grid.OpenDir(t.ctx, path.Dir(t.path)); err != nil {
		return o, creating(err, false)
	}
	pin, err := t.pinToReplace(old)
	return client.PutOptions{Exclusive: pin.absent || !t.overwrite, IfVersion: pin.version}, err
}

func (t *transfer) fetch(ctx context.Context) (*http.Response, error) {
	header := t.forwarded.Clone()
	header.Set(staleHeader, "refuse") // if the source is a twinfs, since the copy would carry no flag
	header.Set("Accept-Encoding", "identity")
	if t.verify != "false" {
		header.Set("Want-Digest", remoteAdler32.name)
	}
	response, err := t.remotes.do(ctx, remoteRequest{method: http.MethodGet, url: t.remote, header: header})
	if err != nil {
		return nil, err
	}
	// Without a length or chunks, a body that broke off would pass for a whole one.
	if response.StatusCode != http.StatusOK || response.ContentLength < 0 && len(response.TransferEncoding) == 0 {
		response.Body.Close()
		return nil, fmt.Errorf("the source's answer, with status %d, may not be the whole file", response.StatusCode)
	}
	if isEncoded(response.Header) {
		_ = response.Body.Close() // nothing of it is wanted
		return nil, errors.New("the source's answer has a Content-Encoding, and so is not the file as it is")
	}
	if t.isIndex(ctx, response) {
		response.Body.Close()
		return nil, errors.New("the source is a directory")
	}
	return response, nil
}

// isIndex tells a directory's list from a file of HTML. Web servers show one at an address that ends
// in a slash. Those of WebDAV need no slash, but can be asked. A twinfs says so, as its links to share cannot be.
func (t *transfer) isIndex(ctx context.Context, page *http.Response) bool {
	if !strings.HasPrefix(strings.ToLower(page.Header.Get("Content-Type")), "text/html") {
		return false
	}
	if page.Header.Get(listingHeader) != "" || strings.HasSuffix(page.Request.URL.Path, "/") {
		return true
	}
	header := t.forwarded.Clone()
	header.Set("Depth", "0")
	response, err := t.remotes.do(ctx, remoteRequest{method: "PROPFIND", url: page.Request.URL, header: header})
	if err != nil {
		return false
	}
	defer response.Body.Close()
	var described struct {
		Collection *struct{} `xml:"response>propstat>prop>resourcetype>collection"`
	}
	err = xml.NewDecoder(io.LimitReader(response.Body, maxDescription)).Decode(&described)
	return err == nil && described.Collection != nil
}

// push sends one generation of a file.
func (x *exchange) push() error {
	t, err := x.newTransfer(x.Header.Get("Destination"))
	if err != nil {
		return err
	}
	claims, err := claimsIn(x.Header)
	if err != nil {
		return err
	}
	f, err := x.grid.Open(x.ctx, x.path)
	if err != nil {
		return err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return err
	}
	if info.Stale() {
		return client.ErrStale // its copy would carry no flag
	}
	if _, err := x.pin(info); err != nil {
		return err
	}
	return t.report(func(ctx context.Context) error {
		if err := t.checkClaims(f, info, claims); err != nil {
			return err
		}
		return t.send(ctx, f, info)
	})
}

// checkClaims comes before anything is sent, since the other end may keep what it is given.
func (t *transfer) checkClaims(f *client.File, info *client.Info, claims []claim) error {
	for _, c := range claims {
		sum, err := t.sum(f, info, c.algorithm())
		if err != nil {
			return err
		}
		if sum == nil || !c.matches(sum) {
			return fmt.Errorf("nothing was sent: the file's %s is not known to be as in %s", c.name, c.header)
		}
	}
	return nil
}

func (t *transfer) send(ctx context.Context, f *client.File, info *client.Info) (err error) {
	sum := info.Digest(client.Adler32)
	if t.verify == "true" {
		if sum, err = t.sum(f, info, client.Adler32); err != nil {
			return err
		}
	}
	header := t.forwarded.Clone()
	remoteAdler32.set(header, sum)
	if !t.overwrite {
		header.Set("If-None-Match", "*")
	}
	body := func() io.Reader {
		return t.counted(io.NewSectionReader(f, 0, info.Size()))
	}
	response, err := t.remotes.do(ctx, remoteRequest{http.MethodPut, t.remote, header, body, info.Size()})
	if err != nil {
		return err
	}
	response.Body.Close()
	switch {
	case response.StatusCode == http.StatusAccepted && t.verify != "true":
		return errors.New("the destination answered 202, and so may not have saved the file")
	case t.moved.Load().Load() != info.Size():
		return errors.New("the destination answered before it had the whole file")
	case t.verify == "true":
		return t.checkRemote(ctx, sum)
	}
	return nil
}

func (t *transfer) checkRemote(ctx context.Context, sum []byte) error {
	header := t.forwarded.Clone()
	header.Set("Want-Digest", remoteAdler32.name)
	response, err := t.remotes.do(ctx, remoteRequest{method: http.MethodHead, url: t.remote, header: header})
	if err != nil {
		return err
	}
	response.Body.Close()
	theirs, given := members(response.Header, remoteAdler32.header)[remoteAdler32.name]
	if !given || sum == nil || !(claim{remoteAdler32, theirs}).matches(sum) {
		return fmt.Errorf("the file was sent, but the destination's adler32 is %.20q and ours is %q", theirs, remoteAdler32.format(sum))
	}
	return nil
}

// counted counts from zero, since an attempt that was redirected may still be reading.
func (t *transfer) counted(r io.Reader) io.Reader {
	c := new(counter)
	t.moved.Store(c)
	return io.TeeReader(r, c)
}

type counter struct{ atomic.Int64 }

func (c *counter) Write(p []byte) (int, error) {
	c.Add(int64(len(p)))
	return len(p), nil
}

// report answers 202, and does the work while it writes performance markers. The last line is the outcome.
// A client that goes away ends the transfer.
func (t *transfer) report(work func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(t.ctx)
	defer cancel(nil)
	outcome := make(chan error, 1)
	go func() { outcome <- work(ctx) }()

	t.w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	t.w.WriteHeader(http.StatusAccepted)
	ticks := time.NewTicker(markerEvery)
	defer ticks.Stop()
	for moved, movedAt := int64(0), time.Now(); ; {
		t.mark()
		select {
		case err := <-outcome:
			t.conclude(ctx, err)
			return nil
		case <-ticks.C:
		}
		if now := t.moved.Load().Load(); now != moved {
			moved, movedAt = now, time.Now()
		} else if time.Since(movedAt) > remoteStallLimit {
			cancel(fmt.Errorf("nothing has moved for %v", remoteStallLimit))
		}
	}
}

func (t *transfer) mark() {
	fmt.Fprintf(t.w, "Perf Marker\n\tTimestamp: %d\n\tStripe Index: 0\n\tStripe Bytes Transferred: %d\n\tTotal Stripe Count: 1\nEnd\n", time.Now().Unix(), t.moved.Load().Load())
	t.w.control.Flush()
}

func (t *transfer) conclude(ctx context.Context, err error) {
	t.mark()
	if err == nil {
		fmt.Fprintln(t.w, "success: Created")
		return
	}
	if !errors.Is(err, client.ErrUnknownOutcome) {
		err = cmp.Or(context.Cause(ctx), err)
	}
	t.log.Info("a third-party copy failed", "user", t.account.name, "path", t.path, "remote", t.remote.Host, "error", err)
	// On one line, so that a name cannot pass for another outcome.
	fmt.Fprintln(t.w, "failure:", strings.Join(strings.Fields(err.Error()), " "))
}
