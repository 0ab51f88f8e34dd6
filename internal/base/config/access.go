package config

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// Guest names the credential with which a user redeems a token. It can do nothing
// else, so it is handed out with the configuration.
const Guest = "guest"

// maxLinkDays is less than the time for which the revocation of an expired certificate is remembered.
const maxLinkDays = 365

// Gateway is a front end, for HTTPS and WebDAV or for S3. It keeps no data.
type Gateway struct {
	Name    string `toml:"name"`              // a name that no node, site or other gateway has
	Site    string `toml:"site"`              // the site whose servers it prefers
	Address string `toml:"address"`           // the HOST:PORT at which clients reach it
	Listen  string `toml:"listen,omitempty"`  // what it binds, if not Address
	Metrics string `toml:"metrics,omitempty"` // where it serves metrics and health checks, if anywhere
	// Admins lets administrators' certificates or keys in. Whoever steals the gateway after
	// one has been shown to it is an administrator.
	Admins bool `toml:"admins,omitempty"`
	// Admins lets an administrator work through a gateway; there is no gain to measure. It is off because a gateway faces
	// the internet. Turn it on only for a grid that is for trying things, or a gateway that strangers cannot reach. See
	// journal/109-s3-access-keys.md for what a stolen gateway can do.

	// LinkDays is the longest that a user's link to share a file may last. With none, links are
	// neither made nor honoured here.
	LinkDays int `toml:"link_days,omitempty"`
	// Links let users share a file with someone who has no account; that gain was not measured. They are off because data
	// then leaves with no login, and a link outlasts the token that made it. Turn them on if the grid's policy allows that.
	// See journal/111-share-links.md.

	// CopyHosts are the servers that third-party copies may reach: each is HOST or *.DOMAIN, with
	// :PORT if only that port is meant. With none, such copies are refused.
	CopyHosts []string `toml:"copy_hosts,omitempty"`
	// Third-party copies let FTS move files without passing them through a client; that gain was not measured. They are off
	// because a user chooses where a gateway inside the firewall connects. Turn them on for the servers that the grid
	// exchanges data with. See journal/104-third-party-copy.md.

	// CopyAuthorities is a folder of .pem or .crt files, such as /etc/grid-security/certificates. Those
	// servers' certificates may come from them, as well as from the system's authorities.
	CopyAuthorities string `toml:"copy_authorities,omitempty"`
}

// CopiesWith reports whether a third-party copy may reach the host of an https address.
func (w Gateway) CopiesWith(u *url.URL) bool {
	// Such a name is dialled as IDNA spells it, which may be another domain's than its lower case is.
	if strings.ContainsFunc(u.Hostname(), func(r rune) bool { return r > unicode.MaxASCII }) {
		return false
	}
	host, port := strings.ToLower(u.Hostname()), cmp.Or(u.Port(), "443")
	return slices.ContainsFunc(w.CopyHosts, func(pattern string) bool {
		allowed := url.URL{Host: strings.ToLower(pattern)}
		domain, wild := strings.CutPrefix(allowed.Hostname(), "*")
		// An address, which may end in a zone of any name, is in no domain.
		_, notAnAddress := netip.ParseAddr(host)
		return (host == allowed.Hostname() || wild && notAnAddress != nil && strings.HasSuffix(host, domain)) && cmp.Or(allowed.Port(), port) == port
	})
}

var copyHostPattern = regexp.MustCompile(`^((\*\.)?[0-9A-Za-z][-.0-9A-Za-z]*|\[[:0-9A-Fa-f]+\])(:[0-9]{1,5})?$`)

// URL returns where the gateway serves the grid's root.
func (w Gateway) URL() string { return "https://" + w.Address }

// Issuer is an OpenID provider whose tokens the grid accepts.
type Issuer struct {
	URL       string   `toml:"url"`       // the provider's https:// address, as its tokens give it
	Audiences []string `toml:"audiences"` // the names by which tokens mean this grid. A token must have one
	BasePath  string   `toml:"base_path"` // the directory that "/" means in its scopes
	// Unscoped lets a token with no storage scopes do all that its user may under
	// BasePath. Otherwise such a token is refused.
	Unscoped bool `toml:"unscoped,omitempty"`
	// Unscoped lets people log in through a plain OpenID provider; there is no gain to measure. It is off because any token
	// for this audience then has all its user's rights. Turn it on for a provider that cannot give storage scopes. No
	// journal entry is about it; journal/035-short-lived-certificates.md explains scopes.

	Users       map[string]string `toml:"users,omitempty"`        // the user for each subject. One of this, UserClaim and DefaultUser must be set
	UserClaim   string            `toml:"user_claim,omitempty"`   // a claim that holds the user's name, for subjects that are not in Users
	DefaultUser string            `toml:"default_user,omitempty"` // the user, if neither Users nor UserClaim gives one

	ClientID string   `toml:"client_id,omitempty"` // a public client: with the device flow for `twinfs login`, and the code flow for browsers
	Scopes   []string `toml:"scopes,omitempty"`    // what a login asks for
}

// Gateway finds an HTTPS and WebDAV gateway by name.
func (g *Grid) Gateway(name string) (Gateway, bool) { return gatewayNamed(g.Gateways, name) }

// S3Gateway finds an S3 gateway by name.
func (g *Grid) S3Gateway(name string) (Gateway, bool) { return gatewayNamed(g.S3, name) }

// AllGateways returns those of both kinds.
func (g *Grid) AllGateways() []Gateway { return slices.Concat(g.Gateways, g.S3) }

func gatewayNamed(gateways []Gateway, name string) (Gateway, bool) {
	i := slices.IndexFunc(gateways, func(w Gateway) bool { return w.Name == name })
	if i < 0 {
		return Gateway{}, false
	}
	return gateways[i], true
}

// Issuer finds a trusted issuer by its URL.
func (g *Grid) Issuer(url string) (Issuer, bool) {
	i := slices.IndexFunc(g.Issuers, func(i Issuer) bool { return i.URL == url })
	if i < 0 {
		return Issuer{}, false
	}
	return g.Issuers[i], true
}

// WebCertificate returns the paths of the certificate and key that a gateway shows
// to its clients.
func (g *Grid) WebCertificate(name string) (certificate, key string) {
	base := filepath.Join(g.Dir, "credentials", name)
	return base + ".crt", base + ".key"
}

func (g *Grid) checkAccess() error {
	names := map[string]bool{Admin: true, Guest: true, g.Sites[0]: true, g.Sites[1]: true}
	for _, w := range g.AllGateways() {
		_, isNode := g.Node(w.Name)
		if _, ok := g.SiteIndex(w.Site); !ok || isNode || names[w.Name] {
			return fmt.Errorf("gateway %q needs a name of its own, and a site that is %s or %s", w.Name, g.Sites[0], g.Sites[1])
		}
		names[w.Name] = true
		if err := errors.Join(checkName("the name", w.Name), checkAddress(w.Address)); err != nil {
			return fmt.Errorf("gateway %q: %w", w.Name, err)
		}
		if w.LinkDays < 0 || w.LinkDays > maxLinkDays {
			return fmt.Errorf("gateway %q: link_days must be from 0 to %d", w.Name, maxLinkDays)
		}
		for _, host := range w.CopyHosts {
			if !copyHostPattern.MatchString(host) {
				return fmt.Errorf("gateway %q: %q in copy_hosts is not HOST or *.DOMAIN, with or without :PORT", w.Name, host)
			}
		}
	}
	seen := map[string]bool{}
	for _, i := range g.Issuers {
		if err := i.check(); err != nil {
			return fmt.Errorf("issuer %q: %w", i.URL, err)
		}
		if seen[i.URL] {
			return fmt.Errorf("issuer %q is listed twice", i.URL)
		}
		seen[i.URL] = true
	}
	return nil
}

func (i Issuer) check() error {
	u, err := url.Parse(i.URL)
	switch {
	case err != nil || u.Scheme != "https" && (u.Scheme != "http" || !net.ParseIP(u.Hostname()).IsLoopback()):
		return errors.New("its url must start with https://")
	case len(i.Audiences) == 0 || slices.Contains(i.Audiences, ""):
		return errors.New("set audiences to the names by which its tokens mean this grid")
	case !path.IsAbs(i.BasePath) || path.Clean(i.BasePath) != i.BasePath:
		return errors.New(`set base_path to the directory that its tokens may reach, such as "/" or "/cms"`)
	case len(i.Users) == 0 && i.UserClaim == "" && i.DefaultUser == "":
		return errors.New("say who its subjects are, with users, user_claim or default_user")
	}
	return nil
}
