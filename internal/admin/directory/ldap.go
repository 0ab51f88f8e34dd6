package directory

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/go-ldap/ldap/v3"
)

// The filters that find RFC 2307's users and groups, and groups of distinguished names.
const (
	DefaultUserFilter  = "(objectClass=posixAccount)"
	DefaultGroupFilter = "(|(objectClass=posixGroup)(objectClass=groupOfNames)(objectClass=groupOfUniqueNames))"
)

const (
	ldapPage       = 500 // the most that OpenLDAP gives by default
	defaultTimeout = time.Minute
)

// LDAP says how to read a directory server.
type LDAP struct {
	URL              string         // ldaps://, or ldap://, which is raised to TLS
	Roots            *x509.CertPool // nil for the system's
	NoTLS            bool           // leave ldap:// in the clear
	BindDN, Password string         // empty to read anonymously
	Timeout          time.Duration  // for each answer; zero is a minute

	Base                    string
	UserFilter, GroupFilter string
	NameAttribute           string   // of a user
	IDAttribute             string   // one that the server never gives to two entries, such as entryUUID
	SkipReferrals           []string // subtrees on other servers that are known to have none of the grid's accounts
}

// Read returns all of the directory, or fails. Whatever a partial answer left out would be taken to have gone.
func (s LDAP) Read(ctx context.Context) (*Listing, error) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	conn, err := s.connect(ctx)
	if err != nil {
		return nil, err
	}
	defer conn.Close()

	users, err := s.search(conn, s.UserFilter, s.NameAttribute, "uidNumber", "gidNumber")
	if err != nil {
		return nil, err
	}
	groups, err := s.search(conn, s.GroupFilter, "cn", "gidNumber", "memberUid", "member", "uniqueMember")
	if err != nil {
		return nil, err
	}
	for _, group := range groups {
		if err := readRanges(conn, group); err != nil {
			return nil, fmt.Errorf("reading the members of %s: %w", group.DN, err)
		}
	}
	return s.interpret(users, groups)
}

// connect returns a connection that breaks when ctx ends. It dials for itself, because the library
// can neither time out nor interrupt the handshake that follows StartTLS.
func (s LDAP) connect(ctx context.Context) (*ldap.Conn, error) {
	address, err := url.Parse(s.URL)
	if err != nil || address.Scheme != "ldap" && address.Scheme != "ldaps" || address.Hostname() == "" {
		return nil, fmt.Errorf("%q is not an address such as ldaps://ldap.example.org", s.URL)
	}
	timeout, isTLS, port := cmp.Or(s.Timeout, defaultTimeout), address.Scheme == "ldaps", ldap.DefaultLdapPort
	config, plain := &tls.Config{RootCAs: s.Roots, ServerName: address.Hostname()}, &net.Dialer{Timeout: timeout}
	dial := plain.DialContext
	if isTLS {
		dial, port = (&tls.Dialer{NetDialer: plain, Config: config}).DialContext, ldap.DefaultLdapsPort
	}
	socket, err := dial(ctx, "tcp", net.JoinHostPort(address.Hostname(), cmp.Or(address.Port(), port)))
	if err != nil {
		return nil, fmt.Errorf("connecting to %s: %w", s.URL, err)
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	conn := ldap.NewConn(socket, isTLS)
	conn.Start()
	if !isTLS && !s.NoTLS {
		stalled := time.AfterFunc(timeout, func() { _ = socket.Close() })
		if err = conn.StartTLS(config); !stalled.Stop() {
			err = fmt.Errorf("the server has not answered in %v", timeout)
		}
		if err != nil {
			conn.Close()
			return nil, fmt.Errorf("starting TLS with %s: %w", s.URL, err)
		}
	}
	conn.SetTimeout(timeout) // not earlier: one that ran out in the handshake would block the library for as long again
	if s.BindDN != "" {
		if err := conn.Bind(s.BindDN, s.Password); err != nil {
			conn.Close()
			return nil, fmt.Errorf("binding to %s as %s: %w", s.URL, s.BindDN, err)
		}
	}
	return conn, nil
}

func (s LDAP) search(conn *ldap.Conn, filter string, attributes ...string) ([]*ldap.Entry, error) {
	result, err := conn.SearchWithPaging(&ldap.SearchRequest{
		BaseDN: s.Base, Scope: ldap.ScopeWholeSubtree, Filter: filter, Attributes: append(attributes, s.IDAttribute),
	}, ldapPage)
	if ldap.IsErrorWithCode(err, ldap.LDAPResultSizeLimitExceeded) {
		err = errors.New("the server gave only some of the entries; have its size limit for paged searches raised")
	}
	if err == nil {
		err = s.checkReferrals(result.Referrals)
	}
	if err != nil {
		return nil, fmt.Errorf("searching %s for %s: %w", s.Base, filter, err)
	}
	return result.Entries, nil
}

// checkReferrals fails if part of the directory is on another server. A referral is not followed, since
// that would send the password to whichever machine it names.
func (s LDAP) checkReferrals(referrals []string) error {
	for _, referral := range referrals {
		subtree := referral
		if address, err := url.Parse(referral); err == nil && len(address.Path) > 1 {
			subtree = address.Path[1:]
		}
		if !slices.ContainsFunc(s.SkipReferrals, func(skipped string) bool { return canonical(skipped) == canonical(subtree) }) {
			return fmt.Errorf("part of the directory is elsewhere, at %q; name a server that has all of it, "+
				"or if that part has none of the grid's accounts, give --skip-referral %q", referral, subtree)
		}
	}
	return nil
}

// rangedName is how Active Directory names a part of an attribute that has many values. The last part ends in *.
var rangedName = regexp.MustCompile(`(?i)^(.+);range=(\d+)-(\d+|\*)$`)

// readRanges fetches the rest of each attribute that came in part, and puts the whole in the entry.
func readRanges(conn *ldap.Conn, entry *ldap.Entry) error {
	for _, part := range slices.Clone(entry.Attributes) {
		name, _, _ := strings.Cut(part.Name, ";")
		if !isRanged(part) {
			continue
		}
		var values []string
		for from := 0; ; {
			bounds := rangedName.FindStringSubmatch(part.Name)
			if bounds == nil || bounds[2] != strconv.Itoa(from) {
				return fmt.Errorf("the server sent %q, and not those from %d on", part.Name, from)
			}
			if values = append(values, part.Values...); bounds[3] == "*" {
				break
			}
			last, err := strconv.Atoi(bounds[3])
			if err != nil || last < from || len(part.Values) == 0 {
				return fmt.Errorf("the server sent %q, which has none", part.Name)
			}
			from = last + 1
			if part, err = readRange(conn, entry.DN, fmt.Sprintf("%s;range=%d-*", name, from)); err != nil {
				return err
			}
		}
		// The server also sends the plain attribute, with no values.
		entry.Attributes = slices.Insert(entry.Attributes, 0, ldap.NewEntryAttribute(name, values))
	}
	return nil
}

func isRanged(a *ldap.EntryAttribute) bool {
	return strings.Contains(strings.ToLower(a.Name), ";range=")
}

func readRange(conn *ldap.Conn, dn, attribute string) (*ldap.EntryAttribute, error) {
	result, err := conn.Search(&ldap.SearchRequest{BaseDN: dn, Scope: ldap.ScopeBaseObject, Filter: "(objectClass=*)", Attributes: []string{attribute}})
	if err != nil {
		return nil, err
	}
	for _, entry := range result.Entries {
		if i := slices.IndexFunc(entry.Attributes, isRanged); i >= 0 && canonical(entry.DN) == canonical(dn) {
			return entry.Attributes[i], nil
		}
	}
	return nil, fmt.Errorf("the server did not send %s", attribute)
}

func (s LDAP) interpret(users, groups []*ldap.Entry) (*Listing, error) {
	var found faults
	listing := &Listing{PermanentIDs: true}
	tree := memberTree{make(map[string]string), make(map[string]*ldap.Entry)}
	for _, raw := range users {
		user := s.entry(raw, s.NameAttribute, &found)
		user.Number = found.number(raw.DN+": uidNumber", raw.GetEqualFoldAttributeValue("uidNumber"))
		user.GID = found.number(raw.DN+": gidNumber", raw.GetEqualFoldAttributeValue("gidNumber"))
		listing.Users = append(listing.Users, user)
		tree.users[canonical(raw.DN)] = user.Where
	}
	for _, raw := range groups {
		tree.groups[canonical(raw.DN)] = raw
	}
	for _, raw := range groups {
		group := s.entry(raw, "cn", &found)
		group.Number = NoNumber
		tree.addMembers(&group, raw, make(map[*ldap.Entry]bool))
		if gid := raw.GetEqualFoldAttributeValue("gidNumber"); gid != "" {
			group.Number = found.number(raw.DN+": gidNumber", gid)
		}
		listing.Groups = append(listing.Groups, group)
	}
	return listing, found.err()
}

func (s LDAP) entry(raw *ldap.Entry, nameAttribute string, found *faults) Entry {
	e := Entry{Where: raw.DN, ID: raw.GetEqualFoldAttributeValue(s.IDAttribute)}
	if e.ID == "" {
		found.add(raw.DN, "it has no %s that may be read", s.IDAttribute)
	}
	if !utf8.ValidString(e.ID) || strings.ContainsFunc(e.ID, unicode.IsControl) {
		e.ID = hex.EncodeToString([]byte(e.ID)) // Active Directory's objectGUID is binary
	}
	// Of several names, RFC 2307 makes the one in the distinguished name the true one.
	for _, name := range slices.Sorted(slices.Values(raw.GetEqualFoldAttributeValues(nameAttribute))) {
		if e.Name == "" || strings.HasPrefix(strings.ToLower(raw.DN), strings.ToLower(nameAttribute+"="+name+",")) {
			e.Name = name
		}
	}
	return e
}

// canonical gives the spellings of one distinguished name the same form.
func canonical(dn string) string {
	if parsed, err := ldap.ParseDN(dn); err == nil {
		dn = parsed.String()
	}
	return strings.ToLower(dn)
}

// A memberTree finds users and groups by their canonical distinguished names.
type memberTree struct {
	users  map[string]string
	groups map[string]*ldap.Entry
}

// optionalUID may follow a uniqueMember's distinguished name (RFC 4517, section 3.3.21).
var optionalUID = regexp.MustCompile(`#'[01]*'B$`)

// addMembers gives an entry a group's users, and those in the groups that it contains.
// A member that the searches did not find keeps its distinguished name, which is no user's name.
func (t memberTree) addMembers(to *Entry, group *ldap.Entry, visited map[*ldap.Entry]bool) {
	visited[group] = true
	to.Members = append(to.Members, group.GetEqualFoldAttributeValues("memberUid")...)
	dns := slices.Clone(group.GetEqualFoldAttributeValues("member"))
	for _, member := range group.GetEqualFoldAttributeValues("uniqueMember") {
		dns = append(dns, optionalUID.ReplaceAllString(member, ""))
	}
	for _, dn := range dns {
		key := canonical(dn)
		where, isUser := t.users[key]
		switch inner := t.groups[key]; {
		case isUser:
			to.memberDNs = append(to.memberDNs, where)
		case inner == nil && dn != "": // an empty one fills a groupOfNames that has no members
			to.Members = append(to.Members, dn)
		case inner != nil && !visited[inner]:
			t.addMembers(to, inner, visited)
		}
	}
}
