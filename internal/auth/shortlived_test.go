package auth

import (
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/testing/knownbug"
)

func newSigner(t testing.TB, a *Authority, role Role) *Credential {
	c, err := a.Issue(role, "signer", "", time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func shortLived(t testing.TB, signer *Credential, id Identity) *Credential {
	issued, err := signer.WithShortLived(func(key ed25519.PublicKey) ([]byte, error) { return signer.SignShortLived(id, key) })
	if err != nil {
		t.Fatal(err)
	}
	return issued
}

func TestOnlyThisGridsMetadataServersCanSignShortLivedCertificates(t *testing.T) {
	ours, _ := NewAuthority("grid")
	theirs, _ := NewAuthority("grid")
	meta := newSigner(t, ours, RoleMeta)
	scopes, _ := NewScopes(map[string]Access{"/a": Read})
	ada := Identity{Role: RoleUser, Name: "ada", Expires: time.Now().Add(time.Hour), Scopes: scopes}
	asServer, expired := ada, ada
	asServer.Role, expired.Expires = RoleMeta, time.Now().Add(-time.Second)

	good := shortLived(t, meta, ada)
	id, err := meta.Verify(good.Certificate().Leaf, x509.ExtKeyUsageClientAuth)
	if err != nil || id.Holder() != ada.Holder() || !slices.Equal(id.Scopes.List(), []string{"read:/a"}) {
		t.Fatalf("a good certificate gives %+v, %v", id, err)
	}
	if _, err := meta.Verify(good.Certificate().Leaf, x509.ExtKeyUsageServerAuth); err == nil {
		t.Error("a short-lived certificate is accepted from a server")
	}

	// It claims to be the server, with a key of its own.
	impostor, _ := newCredential(&bundle{cert: meta.held.Load().cert, root: meta.held.Load().root, key: good.held.Load().key, seal: sealKeys{keys: [][]byte{{1}}}})
	posing := *impostor.held.Load().cert
	posing.PublicKey = impostor.held.Load().key.Public()
	impostor.held.Load().cert = &posing

	bad := map[string]*Credential{
		"expired": shortLived(t, meta, expired), "signed by a short-lived certificate": shortLived(t, good, ada),
		"from another grid": shortLived(t, newSigner(t, theirs, RoleMeta), ada), "wrongly signed": shortLived(t, impostor, ada),
	}
	for _, role := range []Role{RoleStore, RoleWitness, RoleAdmin, RoleUser, RoleGateway, RoleGuest} {
		bad["signed by "+string(role)] = shortLived(t, newSigner(t, ours, role), ada)
	}
	for name, issued := range bad {
		if _, err := meta.Verify(issued.held.Load().cert, x509.ExtKeyUsageClientAuth); err == nil {
			t.Errorf("a short-lived certificate that is %s is accepted", name)
		}
	}
	der, _ := meta.SignShortLived(asServer, make([]byte, ed25519.PublicKeySize))
	cert, _ := x509.ParseCertificate(der)
	if _, err := meta.Verify(cert, x509.ExtKeyUsageClientAuth); err == nil {
		t.Error("a certificate for a server's role is accepted")
	}
}

func FuzzCertificateTerms(f *testing.F) {
	f.Add([]byte(`{"version":1,"signer":"AA==","scopes":{"/a":1}}`))
	f.Fuzz(func(t *testing.T, value []byte) {
		cert := &x509.Certificate{Extensions: []pkix.Extension{{Id: termsOID, Value: value}}}
		new(Identity).readTerms(cert)
		if _, _, err := anchorOf(cert); err == nil {
			t.Error("a short-lived certificate that names no role has an anchor")
		}
	})
}

// readings are clocks that stand still, and that must be asked for.
type readings map[uint64]int64

func (readings) Read(clock uint64) (int64, bool) { return 100, clock == 1 }

func (r readings) Ask(_ context.Context, clock uint64) (int64, error) {
	if now, known := r[clock]; known {
		return now, nil
	}
	return 0, errors.New("unknown")
}

func TestAShortLivedCertificateEndsByTheClockThatItNames(t *testing.T) {
	ours, _ := NewAuthority("grid")
	meta := newSigner(t, ours, RoleMeta)
	meta.SetClocks(readings{2: 100})
	const past, future = -time.Hour, time.Hour
	for name, test := range map[string]struct {
		clock      uint64
		left, date time.Duration
		good       bool
	}{
		"our time of day is ahead":  {1, future, past, true},
		"our time of day is behind": {1, past, future, false},
		"another server knows it":   {2, future, past, true},
		"and knows it has ended":    {2, past, past, false},
		"a dead clock, in date":     {3, future, future, true},
		"a dead clock, out of date": {3, future, past, false},
	} {
		term := Term{Lifetime: time.Hour, Clock: test.clock, Ends: 100 + int64(test.left)}
		issued := shortLived(t, meta, Identity{Role: RoleUser, Name: "ada", Expires: time.Now().Add(test.date), Term: term})
		if err := issued.Identity().CheckExpiry(); err != nil {
			t.Errorf("%s: its holder, who has just got it, says %v", name, err)
		}
		id, err := meta.Verify(issued.Certificate().Leaf, x509.ExtKeyUsageClientAuth)
		if (err == nil) != test.good || err == nil && time.Until(id.Expires) > future {
			t.Errorf("%s: it is good until %v, %v", name, id.Expires, err)
		}
	}
}

func TestX3625ARestartWithSlowClocksRevivesNoCertificate(t *testing.T) {
	knownbug.Open(t, "X3625")
	a := must(NewAuthority("grid"))
	before, after := newSigner(t, a, RoleMeta), newSigner(t, a, RoleMeta)
	// It ended a minute ago by the steady clock, but a slow time of day has not reached its date.
	term := Term{Lifetime: time.Hour, Clock: 1, Ends: 100 - int64(time.Minute)}
	ada := shortLived(t, before, Identity{Role: RoleUser, Name: "ada", Expires: time.Now().Add(time.Hour), Term: term})
	before.SetClocks(readings{}) // and the other knows no clock from before its restart
	for when, server := range map[string]*Credential{"before": before, "after": after} {
		if _, err := server.Verify(ada.Certificate().Leaf, x509.ExtKeyUsageClientAuth); err == nil {
			t.Errorf("it is accepted %s the restart", when)
		}
	}
}
