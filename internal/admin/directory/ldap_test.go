package directory

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	ber "github.com/go-asn1-ber/asn1-ber"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// The tags of RFC 4511's answers.
const (
	searchEntry     = 0x64
	searchDone      = 0x65
	searchReference = 0x73
	extendedDone    = 0x78
)

func tagged(tag byte, parts ...string) string {
	body := strings.Join(parts, "")
	return string(binary.BigEndian.AppendUint32([]byte{tag, 0x84}, uint32(len(body)))) + body
}

func success(tag byte) string { return tagged(tag, "\x0a\x01\x00\x04\x00\x04\x00") }

// ldapEntry takes attributes as "name value value...".
func ldapEntry(dn string, attributes ...string) string {
	var encoded []string
	for _, attribute := range append(attributes, "entryUUID "+dn) {
		var words []string
		for word := range strings.FieldsSeq(attribute) {
			words = append(words, tagged(4, word))
		}
		encoded = append(encoded, tagged(0x30, words[0], tagged(0x31, words[1:]...)))
	}
	return tagged(searchEntry, tagged(4, dn), tagged(0x30, encoded...))
}

func ldapUser(name, uid string) string {
	return ldapEntry("uid="+name+",dc=test", "uid "+name, "uidNumber "+uid, "gidNumber 2000")
}

func ldapGroup(members ...string) string {
	return ldapEntry("cn=lab,dc=test", append(members, "cn lab")...)
}

// mockLDAP serves one connection. It answers each request by a key that the request contains, and otherwise says nothing.
func mockLDAP(t *testing.T, answers map[string][]string) LDAP {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		context.AfterFunc(t.Context(), func() { _ = conn.Close() })
		for request, err := ber.ReadPacket(conn); err == nil && len(request.Children) > 0; request, err = ber.ReadPacket(conn) {
			for key, messages := range answers {
				for _, message := range messages {
					if bytes.Contains(request.Bytes(), []byte(key)) {
						_, _ = conn.Write([]byte(tagged(0x30, string(request.Children[0].Bytes()), message)))
					}
				}
			}
		}
	}()
	return LDAP{
		URL: "ldap://" + listener.Addr().String(), NoTLS: true, Base: "dc=test",
		UserFilter: DefaultUserFilter, GroupFilter: DefaultGroupFilter, NameAttribute: "uid", IDAttribute: "entryUUID",
	}
}

func TestAllOfAnLDAPDirectoryIsReadOrNone(t *testing.T) {
	done, referral := success(searchDone), tagged(searchReference, tagged(4, "ldap://far.invalid/ou=far%20off,dc=test??sub"))
	const ada, bob, eve = " uid=ada,dc=test", " uid=bob,dc=test", " uid=eve,dc=test"
	firstRange := []string{ldapGroup("member", "member;range=0-0"+ada), done}
	for name, c := range map[string]struct {
		answers map[string][]string
		skip    []string
		want    string // the group's members, or part of the error
	}{
		"a referral":         {answers: map[string][]string{"posixGroup": {ldapGroup(), referral, done}}, want: `--skip-referral "ou=far off,dc=test"`},
		"a skipped referral": {map[string][]string{"posixGroup": {ldapGroup("member" + ada), referral, done}}, []string{"OU=Far off, DC=test"}, "[ada]"},
		"another referral":   {map[string][]string{"posixGroup": {referral, done}}, []string{"ou=near,dc=test"}, "is elsewhere"},
		"a suffix":           {answers: map[string][]string{"posixGroup": {ldapGroup("uniqueMember" + ada + "#'01'B" + bob), done}}, want: "[ada bob]"},
		"a stranger":         {answers: map[string][]string{"posixGroup": {ldapGroup("member uid=zed,dc=far"), done}}, want: "[uid=zed,dc=far]"},
		"three ranges": {answers: map[string][]string{
			"posixGroup": firstRange, "range=1-*": {ldapGroup("member;range=1-1" + bob), done}, "range=2-*": {ldapGroup("member;Range=2-*" + eve), done},
		}, want: "[ada bob eve]"},
		"a range with a gap":     {answers: map[string][]string{"posixGroup": firstRange, "range=1-*": {ldapGroup("member;range=2-*" + eve), done}}, want: "not those from 1 on"},
		"a range that repeats":   {answers: map[string][]string{"posixGroup": firstRange, "range=1-*": firstRange}, want: "not those from 1 on"},
		"a range that is absent": {answers: map[string][]string{"posixGroup": firstRange, "range=1-*": {ldapGroup(), done}}, want: "did not send member;range=1-*"},
	} {
		c.answers["posixAccount"] = []string{ldapUser("ada", "2001"), ldapUser("bob", "2002"), ldapUser("eve", "2003"), done}
		server := mockLDAP(t, c.answers)
		server.SkipReferrals = c.skip
		listing, err := server.Read(t.Context())
		if err == nil {
			err = listing.Select(Filter{})
		}
		if err == nil {
			err = errors.New("[" + strings.Join(listing.Groups[0].Members, " ") + "]")
		}
		if !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s gives %v, want %s", name, err, c.want)
		}
	}
}

func TestAnLDAPServerThatStallsIsGivenUp(t *testing.T) {
	const startTLS = "1.3.6.1.4.1.1466.20037"
	for name, answers := range map[string]map[string][]string{
		"ldaps":          nil,
		"after StartTLS": {startTLS: {success(extendedDone)}},
		"in a search":    {"posixAccount": {ldapUser("ada", "2001")}},
	} {
		for _, interrupted := range []bool{false, true} {
			server := mockLDAP(t, answers)
			server.NoTLS, server.Timeout = name == "in a search", 100*time.Millisecond
			if name == "ldaps" {
				server.URL = strings.Replace(server.URL, "ldap", "ldaps", 1)
			}
			ctx, interrupt := context.WithCancel(t.Context())
			if interrupted {
				server.Timeout = time.Hour
				time.AfterFunc(100*time.Millisecond, interrupt)
			}
			if listing, err := server.Read(ctx); err == nil {
				t.Errorf("%s: got %v", name, listing)
			}
			interrupt()
		}
	}
}

func TestAMemberWhomNobodyKnowsIsNamed(t *testing.T) {
	g := newGrid(t)
	listing := g.files("cron:9:9 ada:501:50 bob:502:50", "sudo:27:whoever staff:50:ada;bob,Ada lab:600:ada,bobb,cron,root,left,test-1")
	g.must(listing.Select(Filter{MinNumber: 100, Exclude: []string{"test-*"}}))
	got, err := listing.UnknownMembers(&wire.AccountReply{Users: []*wire.User{{Name: "left"}}})
	want := []string{
		`group:2: the group staff has a member "ada;bob", who is no known user`,
		`group:2: the group staff has a member "Ada", who is no known user`,
		`group:3: the group lab has a member "bobb", who is no known user`,
	}
	if err == nil || !slices.Equal(got, want) {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestA33APersonGetsNoGroupOfASystemAccountOfTheSameName(t *testing.T) {
	done := success(searchDone)
	for member, want := range map[string]string{
		"member uid=ada,dc=test":             "[lab]",
		"member uid=ada,ou=services,dc=test": "[]",
		"memberUid ada":                      "[]",
	} {
		service := ldapEntry("uid=ada,ou=services,dc=test", "uid ada", "uidNumber 33", "gidNumber 33")
		listing, err := mockLDAP(t, map[string][]string{
			"posixAccount": {ldapUser("ada", "2001"), service, done},
			"posixGroup":   {ldapGroup(member), done},
		}).Read(t.Context())
		g := newGrid(t)
		g.must(err)
		g.sync(listing, kestrel)
		g.want("ada ada "+want+" 2001", "local local [] 900")
	}
}
