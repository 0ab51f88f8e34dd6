package directory

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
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
	ldapPage    = 500 // the most that OpenLDAP gives by default
	ldapTimeout = time.Minute
)

// LDAP says how to read a directory server.
type LDAP struct {
	URL              string         // ldaps://, or ldap://, which is raised to TLS
	Roots            *x509.CertPool // nil for the system's
	NoTLS            bool           // leave ldap:// in the clear
	BindDN, Password string         // empty to read anonymously

	Base                    string
	UserFilter, GroupFilter string
	NameAttribute           string // of a user
	IDAttribute             string // one that the server never gives to two entries, such as entryUUID
}

// Read returns all of the directory, or fails. A search that the server cuts short is a failure.
func (s LDAP) Read(ctx context.Context) (*Listing, error) {
	conn, err := s.connect()
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()

	users, err := s.search(conn, s.UserFilter, s.NameAttribute, "uidNumber", "gidNumber")
	if err != nil {
		return nil, err
	}
	groups, err := s.search(conn, s.GroupFilter, "cn", "gidNumber", "memberUid", "member", "uniqueMember")
	if err != nil {
		return nil, err
	}
	return s.interpret(users, groups)
}

func (s LDAP) connect() (*ldap.Conn, error) {
	address, err := url.Parse(s.URL)
	if err != nil || address.Scheme != "ldap" && address.Scheme != "ldaps" || address.Hostname() == "" {
		return nil, fmt.Errorf("%q is not an address such as ldaps://ldap.example.org", s.URL)
	}
	config := &tls.Config{RootCAs: s.Roots, ServerName: address.Hostname()}
	conn, err := ldap.DialURL(s.URL, ldap.DialWithTLSConfig(config), ldap.DialWithDialer(&net.Dialer{Timeout: ldapTimeout}))
	if err != nil {
		return nil, fmt.Errorf("connecting to %s: %w", s.URL, err)
	}
	conn.SetTimeout(ldapTimeout)
	if address.Scheme == "ldap" && !s.NoTLS {
		if err := conn.StartTLS(config); err != nil {
			conn.Close()
			return nil, fmt.Errorf("starting TLS with %s: %w", s.URL, err)
		}
	}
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
	if err != nil {
		return nil, fmt.Errorf("searching %s for %s: %w", s.Base, filter, err)
	}
	return result.Entries, nil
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
		tree.users[canonical(raw.DN)] = user.Name
	}
	for _, raw := range groups {
		tree.groups[canonical(raw.DN)] = raw
	}
	for _, raw := range groups {
		group := s.entry(raw, "cn", &found)
		group.Number, group.Members = NoNumber, tree.members(raw, make(map[*ldap.Entry]bool))
		if gid := raw.GetEqualFoldAttributeValue("gidNumber"); gid != "" {
			group.Number = found.number(raw.DN+": gidNumber", gid)
		}
		if slices.ContainsFunc(raw.Attributes, func(a *ldap.EntryAttribute) bool { return strings.Contains(a.Name, ";range=") }) {
			found.add(raw.DN, "the server gave only some of its members")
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

// members returns the names of a group's users, and of those in the groups that it contains.
func (t memberTree) members(group *ldap.Entry, visited map[*ldap.Entry]bool) []string {
	visited[group] = true
	names := slices.Clone(group.GetEqualFoldAttributeValues("memberUid"))
	for _, dn := range slices.Concat(group.GetEqualFoldAttributeValues("member"), group.GetEqualFoldAttributeValues("uniqueMember")) {
		dn = canonical(dn)
		if name, ok := t.users[dn]; ok {
			names = append(names, name)
		} else if inner := t.groups[dn]; inner != nil && !visited[inner] {
			names = append(names, t.members(inner, visited)...)
		}
	}
	return names
}
