package auth

import (
	"crypto/ed25519"
	"crypto/x509"
	"crypto/x509/pkix"
	"slices"
	"testing"
	"time"
)

func passSigner(t testing.TB, a *Authority, role Role) *Credential {
	c, err := a.Issue(role, "signer", "", time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func signedPass(t testing.TB, signer *Credential, id Identity) *Credential {
	pass, err := signer.WithPass(func(key ed25519.PublicKey) ([]byte, error) { return signer.SignPass(id, key) })
	if err != nil {
		t.Fatal(err)
	}
	return pass
}

func TestOnlyThisGridsMetadataServersCanSignPasses(t *testing.T) {
	ours, _ := NewAuthority("grid")
	theirs, _ := NewAuthority("grid")
	meta := passSigner(t, ours, RoleMeta)
	scopes, _ := NewScopes(map[string]Access{"/a": Read})
	ada := Identity{Role: RoleUser, Name: "ada", Expires: time.Now().Add(time.Hour), Scopes: scopes}
	asServer, expired := ada, ada
	asServer.Role, expired.Expires = RoleMeta, time.Now().Add(-time.Second)

	good := signedPass(t, meta, ada)
	id, err := meta.Verify(good.Certificate().Leaf, x509.ExtKeyUsageClientAuth)
	if err != nil || id.Holder() != ada.Holder() || !slices.Equal(id.Scopes.List(), []string{"read:/a"}) {
		t.Fatalf("a good pass gives %+v, %v", id, err)
	}
	if _, err := meta.Verify(good.Certificate().Leaf, x509.ExtKeyUsageServerAuth); err == nil {
		t.Error("a pass is accepted from a server")
	}

	// It claims to be the server, with a key of its own.
	impostor, _ := newCredential(&bundle{cert: meta.held.Load().cert, root: meta.held.Load().root, key: good.held.Load().key, sealKey: []byte{1}})
	posing := *impostor.held.Load().cert
	posing.PublicKey = impostor.held.Load().key.Public()
	impostor.held.Load().cert = &posing

	bad := map[string]*Credential{
		"expired": signedPass(t, meta, expired), "signed by a pass": signedPass(t, good, ada),
		"from another grid": signedPass(t, passSigner(t, theirs, RoleMeta), ada), "wrongly signed": signedPass(t, impostor, ada),
	}
	for _, role := range []Role{RoleStore, RoleWitness, RoleAdmin, RoleUser, RoleGateway, RoleGuest} {
		bad["signed by "+string(role)] = signedPass(t, passSigner(t, ours, role), ada)
	}
	for name, pass := range bad {
		if _, err := meta.Verify(pass.held.Load().cert, x509.ExtKeyUsageClientAuth); err == nil {
			t.Errorf("a pass that is %s is accepted", name)
		}
	}
	der, _ := meta.SignPass(asServer, make([]byte, ed25519.PublicKeySize))
	cert, _ := x509.ParseCertificate(der)
	if _, err := meta.Verify(cert, x509.ExtKeyUsageClientAuth); err == nil {
		t.Error("a pass for a server's role is accepted")
	}
}

func FuzzPassTerms(f *testing.F) {
	f.Add([]byte(`{"version":1,"signer":"AA==","scopes":{"/a":1}}`))
	f.Fuzz(func(t *testing.T, value []byte) {
		cert := &x509.Certificate{Extensions: []pkix.Extension{{Id: termsOID, Value: value}}}
		new(Identity).readTerms(cert)
		if _, err := anchorOf(cert); err == nil {
			t.Error("a pass with no signature has an anchor")
		}
	})
}
