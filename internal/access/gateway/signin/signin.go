// Package signin lets a browser sign in to a gateway through its user's institution.
//
// The tokens live in the browser's cookies, where no script can read them, so a gateway
// keeps nothing and any gateway of the same name can serve the next request.
//
// Invariants:
//   - It believes nothing of a token: the metadata servers judge it, as they do any other.
//   - It talks only to the issuers in the configuration, and to each a few requests at a time.
//   - It sends a browser on only to an issuer, or to a path of the gateway's own.
package signin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"reflect"
	"strings"
	"sync"
	"time"

	"golang.org/x/oauth2"

	"github.com/twinfs/twinfs/internal/auth/token"
	"github.com/twinfs/twinfs/internal/auth/token/certs"
	"github.com/twinfs/twinfs/internal/auth/token/login"
	"github.com/twinfs/twinfs/internal/base/config"
)

const (
	attemptLife   = 15 * time.Minute
	discoveryLife = 10 * time.Minute
	// maxAtOnce bounds what strangers can have the gateway ask of an issuer.
	maxAtOnce = 16
)

// A Handler serves the addresses under one prefix: issuers, login, callback, renew and logout.
// The caller must keep other origins from posting to it.
type Handler struct {
	http.ServeMux
	prefix   string
	settings *certs.Settings
	issuers  sync.Map // of URL to *issuer
}

// New returns a handler for a prefix that ends in a slash.
func New(prefix string, settings *certs.Settings) *Handler {
	h := &Handler{prefix: prefix, settings: settings}
	h.HandleFunc("GET "+prefix+"issuers", h.list)
	h.HandleFunc("GET "+prefix+"login", h.begin)
	h.HandleFunc("GET "+prefix+"callback", h.finish)
	h.HandleFunc("POST "+prefix+"renew", h.renew)
	h.HandleFunc("POST "+prefix+"logout", h.logout)
	return h
}

// Token returns the token of a browser that has signed in, or "".
func Token(r *http.Request) string {
	if outCookie.read(r) != "" {
		return ""
	}
	return tokenCookie.read(r)
}

// Issuers returns those through which a browser can sign in.
func (h *Handler) Issuers() []string {
	urls := []string{}
	for _, i := range h.settings.Current().Issuers {
		if i.ClientID != "" {
			urls = append(urls, i.URL)
		}
	}
	return urls
}

func (h *Handler) list(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	json.NewEncoder(w).Encode(h.Issuers())
}

// An issuer is what is known of one, and its share of the requests.
type issuer struct {
	places chan struct{}

	mu       sync.Mutex
	provider *login.Provider
	settings config.Issuer // that provider was made with
	found    time.Time
}

var errUnknownIssuer = errors.New("that is not an issuer through which one can sign in here")

// with calls use with an issuer's provider, when it is the request's turn.
func (h *Handler) with(ctx context.Context, issuerURL string, use func(*login.Provider) error) (err error) {
	settings, _ := h.settings.Current().Issuer(issuerURL)
	if settings.ClientID == "" {
		return errUnknownIssuer
	}
	known, _ := h.issuers.LoadOrStore(issuerURL, &issuer{places: make(chan struct{}, maxAtOnce)})
	i := known.(*issuer)
	select {
	case i.places <- struct{}{}:
		defer func() { <-i.places }()
	case <-ctx.Done():
		return ctx.Err()
	}
	i.mu.Lock()
	provider, fresh := i.provider, time.Since(i.found) < discoveryLife && reflect.DeepEqual(i.settings, settings)
	i.mu.Unlock()
	if !fresh {
		if provider, err = login.Discover(ctx, settings); err != nil {
			return err
		}
		i.mu.Lock()
		i.provider, i.settings, i.found = provider, settings, time.Now()
		i.mu.Unlock()
	}
	return use(provider)
}

func (h *Handler) begin(w http.ResponseWriter, r *http.Request) {
	issuerURL := r.FormValue("issuer")
	err := h.with(r.Context(), issuerURL, func(p *login.Provider) error {
		address, a := p.Begin("https://" + r.Host + h.prefix + "callback")
		kept := url.Values{
			"issuer": {issuerURL}, "next": {ownPath(r.FormValue("next"))},
			"state": {a.State}, "verifier": {a.Verifier}, "redirect": {a.RedirectURL},
		}
		if err := attemptCookie.write(w, r, kept.Encode()); err != nil {
			return err
		}
		http.Redirect(w, r, address, http.StatusSeeOther)
		return nil
	})
	fail(w, err)
}

// ownPath keeps of an address only what cannot lead to another site.
func ownPath(address string) string {
	u, err := url.Parse(address)
	if err != nil {
		return "/"
	}
	return (&url.URL{Path: "/" + strings.TrimLeft(u.Path, "/")}).EscapedPath()
}

func (h *Handler) finish(w http.ResponseWriter, r *http.Request) {
	kept, _ := url.ParseQuery(attemptCookie.read(r))
	if !kept.Has("state") {
		http.Error(w, "Signing in failed: it was not begun in this browser, or took too long. Go back, and try again.", http.StatusBadRequest)
		return
	}
	err := h.with(r.Context(), kept.Get("issuer"), func(p *login.Provider) error {
		a := login.Attempt{State: kept.Get("state"), Verifier: kept.Get("verifier"), RedirectURL: kept.Get("redirect")}
		l, err := p.Finish(r.Context(), a, r.URL.Query())
		if err != nil {
			return err
		}
		if err := errors.Join(keep(w, r, kept.Get("issuer"), l), attemptCookie.write(w, r, "")); err != nil {
			return err
		}
		http.Redirect(w, r, ownPath(kept.Get("next")), http.StatusSeeOther)
		return nil
	})
	fail(w, err)
}

func keep(w http.ResponseWriter, r *http.Request, issuerURL string, l *login.Login) error {
	if claims, err := token.Peek(l.Token); err != nil || claims.Issuer != issuerURL {
		return fmt.Errorf("%s gave no JSON Web Token of its own", issuerURL)
	}
	return errors.Join(tokenCookie.write(w, r, l.Token), refreshCookie.write(w, r, url.QueryEscape(l.Refresh)), outCookie.write(w, r, ""))
}

// refreshOf returns a browser's refresh token, and the issuer that gave it.
func refreshOf(r *http.Request) (refresh, issuerURL string) {
	refresh, _ = url.QueryUnescape(refreshCookie.read(r))
	claims, _ := token.Peek(tokenCookie.read(r))
	return refresh, claims.Issuer
}

func (h *Handler) renew(w http.ResponseWriter, r *http.Request) {
	refresh, issuerURL := refreshOf(r)
	if refresh == "" || outCookie.read(r) != "" {
		http.Error(w, "there is no login to renew", http.StatusForbidden)
		return
	}
	fail(w, h.with(r.Context(), issuerURL, func(p *login.Provider) error {
		l, err := p.Renew(r.Context(), refresh)
		if err != nil {
			return err
		}
		return keep(w, r, issuerURL, l)
	}))
}

// logout forgets the login even if its issuer is out of reach.
func (h *Handler) logout(w http.ResponseWriter, r *http.Request) {
	if refresh, issuerURL := refreshOf(r); refresh != "" {
		_ = h.with(r.Context(), issuerURL, func(p *login.Provider) error { return p.Revoke(r.Context(), refresh) })
	}
	fail(w, errors.Join(tokenCookie.write(w, r, ""), refreshCookie.write(w, r, ""), outCookie.write(w, r, "")))
}

func fail(w http.ResponseWriter, err error) {
	if err == nil {
		return
	}
	status := http.StatusBadRequest
	if _, unreachable := errors.AsType[*url.Error](err); unreachable {
		status = http.StatusBadGateway
	} else if refusal, ok := errors.AsType[*oauth2.RetrieveError](err); ok {
		err = fmt.Errorf("the issuer refused: %.100s %.200s", refusal.ErrorCode, refusal.ErrorDescription)
	}
	http.Error(w, "Signing in failed: "+err.Error()+". Go back, and try again.", status)
}
