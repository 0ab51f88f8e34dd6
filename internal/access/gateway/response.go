package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// The gateway's own headers.
const (
	generationHeader = "Twinfs-Generation"
	sitesHeader      = "Twinfs-Sites"
	staleHeader      = "Twinfs-Stale"   // in a request, "refuse" or "accept"
	listingHeader    = "Twinfs-Listing" // the body is a directory's list, and no file
	errorHeader      = "Twinfs-Error"
)

// A response keeps its status back until the first byte of its body, so that a read
// which fails at once can still say why. It also cuts off a client that stalls.
type response struct {
	http.ResponseWriter
	control *http.ResponseController
	status  int
	sent    bool

	requestBody io.Reader // as it was before watch
}

func newResponse(w http.ResponseWriter) *response {
	return &response{ResponseWriter: w, control: http.NewResponseController(w), status: http.StatusOK}
}

func (w *response) WriteHeader(status int) {
	if !w.sent {
		w.status = status
	}
}

func (w *response) Write(p []byte) (int, error) {
	w.send()
	w.control.SetWriteDeadline(time.Now().Add(stallLimit))
	return w.ResponseWriter.Write(p)
}

func (w *response) send() {
	if !w.sent {
		w.sent = true
		w.control.SetWriteDeadline(time.Now().Add(stallLimit))
		w.ResponseWriter.WriteHeader(w.status)
	}
}

type watchedBody struct {
	io.ReadCloser
	control *http.ResponseController
}

func (w *response) watch(body io.ReadCloser) io.ReadCloser {
	w.requestBody = body
	if body == http.NoBody {
		return body
	}
	w.control.SetReadDeadline(time.Now().Add(stallLimit)) // in case it is never read
	return watchedBody{body, w.control}
}

// Read times only the client: waiting for the grid in between is not its fault.
func (b watchedBody) Read(p []byte) (int, error) {
	b.control.SetReadDeadline(time.Now().Add(stallLimit))
	n, err := b.ReadCloser.Read(p)
	if err != nil && err != io.EOF {
		return n, refuse(http.StatusBadRequest, "the body broke off: "+err.Error())
	}
	b.control.SetReadDeadline(time.Time{})
	return n, err
}

// A refusal is a failure that is HTTP's own.
type refusal struct {
	status int
	why    string
}

func refuse(status int, why string) error { return refusal{status, why} }

func (r refusal) Error() string { return r.why }

var statuses = map[wire.Kind]struct {
	status int
	word   string
}{
	wire.Invalid:      {http.StatusBadRequest, ""},
	wire.NameTooLong:  {http.StatusRequestURITooLong, ""},
	wire.Unauthorized: {http.StatusUnauthorized, ""},
	wire.AccessDenied: {http.StatusForbidden, ""},
	wire.NotPermitted: {http.StatusForbidden, ""},
	wire.Immutable:    {http.StatusForbidden, "immutable"},
	wire.NotSupported: {http.StatusForbidden, ""},
	wire.NotFound:     {http.StatusNotFound, ""},
	wire.NotDirectory: {http.StatusNotFound, ""},
	wire.Gone:         {http.StatusNotFound, ""},
	wire.SymlinkLoop:  {http.StatusNotFound, ""},
	wire.IsDirectory:  {http.StatusMethodNotAllowed, ""},
	wire.Exists:       {http.StatusConflict, ""},
	wire.Busy:         {http.StatusConflict, ""},
	wire.NotEmpty:     {http.StatusConflict, ""},
	wire.Changed:      {http.StatusPreconditionFailed, ""},
	wire.TooLarge:     {http.StatusRequestEntityTooLarge, ""},
	wire.OverLimit:    {http.StatusTooManyRequests, ""},
	wire.TooManyOpen:  {http.StatusTooManyRequests, ""},
	wire.NoSpace:      {http.StatusInsufficientStorage, "no-space"},
	wire.OverQuota:    {http.StatusInsufficientStorage, "over-quota"},
	wire.CrossProject: {http.StatusBadGateway, "cross-project"}, // as RFC 4918 has it
	wire.ReadOnly:     {http.StatusServiceUnavailable, "read-only"},
	wire.Unreachable:  {http.StatusServiceUnavailable, "unreachable"},
	wire.NeedsCopy:    {http.StatusServiceUnavailable, "unreachable"},
	wire.NeedsRepair:  {http.StatusServiceUnavailable, "unreachable"},
	wire.StaleRefused: {http.StatusServiceUnavailable, "stale"},
	wire.Unknown:      {http.StatusGatewayTimeout, "unknown-outcome"},
	wire.Damaged:      {http.StatusInternalServerError, "damaged"},
}

func reads(r *http.Request) bool {
	return r.Method == http.MethodGet || r.Method == http.MethodHead || r.Method == "PROPFIND" || r.URL.Query().Get("do") == "describe"
}

func refusesStale(r *http.Request) bool { return r.Header.Get(staleHeader) == "refuse" }

// statusOf never lets a change be turned down on the strength of a stale answer.
func statusOf(r *http.Request, err error) (status int, word string) {
	kind := wire.ShownKind(err)
	own, isOwn := errors.AsType[refusal](err)
	switch stale := errors.Is(err, client.ErrStale); {
	case errors.Is(err, client.ErrUnknownOutcome):
		kind = wire.Unknown
	case stale && !reads(r):
		kind = wire.ReadOnly
	case stale && refusesStale(r):
		kind = wire.StaleRefused
	case isOwn:
		return own.status, ""
	}
	return cmp.Or(statuses[kind].status, http.StatusInternalServerError), statuses[kind].word
}

// describeFailure sets a failure's status and headers.
func (w *response) describeFailure(r *http.Request, err error) {
	h := w.Header()
	for _, name := range []string{"ETag", "Last-Modified", "Content-Range", "Content-Disposition", "Digest", "Repr-Digest"} {
		h.Del(name)
	}
	status, word := statusOf(r, err)
	if word != "" {
		h.Set(errorHeader, word)
	}
	if errors.Is(err, client.ErrStale) {
		h.Set(staleHeader, "1")
	}
	switch status {
	case http.StatusMethodNotAllowed:
		h.Set("Allow", allowed)
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		h.Set("Retry-After", "2")
	}
	w.WriteHeader(status)
}

// discardedByServer is the length from which net/http closes a connection rather than skip an unread body.
const discardedByServer = 256 << 10

// sendFailure sends the whole answer at once, and then discards the rest of a long request. Many clients of HTTP/1
// read no answer until they have sent everything, and would see a broken connection in place of the refusal.
func (w *response) sendFailure(r *http.Request, err error) {
	h, text := w.Header(), err.Error()+"\n"
	h.Set("Content-Type", "text/plain; charset=utf-8")
	h.Set("Content-Length", strconv.Itoa(len(text)))
	discards := r.ProtoMajor == 1 && (r.ContentLength < 0 || r.ContentLength >= discardedByServer) && w.control.EnableFullDuplex() == nil
	if discards {
		h.Set("Connection", "close") // so a client that does listen can stop sending
	}
	if _, err := io.WriteString(w, text); err != nil || !discards || w.control.Flush() != nil {
		return
	}
	if w.control.SetReadDeadline(time.Now().Add(DiscardLimit)) == nil {
		_, _ = io.Copy(io.Discard, w.requestBody) // the connection ends either way
	}
}

// etag has the inode too: a file that is deleted and made again starts counting anew.
// It sets a possibly stale answer apart: its save may be cut, and its generation used again.
func etag(info *client.Info) string {
	v := info.Version()
	tag := fmt.Sprintf("%x-%d", v.Inode, v.Generation)
	if v.Era != 0 {
		tag += fmt.Sprintf("-%x", v.Era)
	}
	if info.Stale() {
		tag += "-stale"
	}
	return `"` + tag + `"`
}

// sawStale errs on the safe side: the count is of all the proof's requests.
func (x *exchange) sawStale() bool { return x.grid.StaleAnswers() != x.staleBefore }

// flag says whether an answer may be stale, or fails if the client refuses those.
func (x *exchange) flag(stale bool) error {
	if stale && refusesStale(x.Request) {
		return client.ErrStale
	}
	x.w.Header().Set(staleHeader, map[bool]string{false: "0", true: "1"}[stale])
	return nil
}

func (x *exchange) describe(info *client.Info) {
	h := x.w.Header()
	h.Set("ETag", etag(info))
	h.Set("Last-Modified", info.ModTime().UTC().Format(http.TimeFormat))
	h.Set(generationHeader, strconv.FormatUint(info.Generation(), 10))
	h.Set(sitesHeader, strings.Join(info.Sites(), ","))
}
