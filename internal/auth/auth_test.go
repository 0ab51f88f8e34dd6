package auth

import (
	"bytes"
	"crypto/x509"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func issue(a *Authority, role Role, name string) *Credential {
	return must(a.Issue(role, name, "north", time.Hour))
}

func TestOnlyMetaAndStoreHoldTheSealKey(t *testing.T) {
	dir := t.TempDir()
	must(0, must(NewAuthority("g1")).Save(filepath.Join(dir, "authority")))
	a := must(LoadAuthority(filepath.Join(dir, "authority")))
	for _, role := range []Role{RoleMeta, RoleStore, RoleWitness, RoleAdmin, RoleCentre, RoleUser} {
		path := filepath.Join(dir, string(role))
		must(0, issue(a, role, "x").Save(path))
		c, want := must(Load(path)), role == RoleMeta || role == RoleStore
		if inFile := bytes.Contains(must(os.ReadFile(path)), []byte(sealBlock)); inFile != want || (c.Seal() != nil) != want {
			t.Errorf("%s: the seal key is in its file: %v, want %v", role, inFile, want)
		}
		if id := c.Identity(); id.Holder() != string(role)+"/x" || id.Site != "north" || c.Grid() != "g1" {
			t.Errorf("%s: loaded as %+v of %s", role, id, c.Grid())
		}
		if mode := must(os.Stat(path)).Mode(); mode != 0o600 {
			t.Errorf("%s: the file's mode is %v", role, mode)
		}
		if _, err := LoadAuthority(path); err == nil {
			t.Errorf("%s: it passed for the authority", role)
		}
	}
	if _, err := Load(filepath.Join(dir, "authority")); err == nil {
		t.Error("the authority passed for a credential")
	}
}

func TestVerifyRefuses(t *testing.T) {
	a := must(NewAuthority("g1"))
	server, user := issue(a, RoleMeta, "m"), issue(a, RoleUser, "u")
	selfMade := &Authority{user.held.Load().bundle}
	for name, c := range map[string]struct {
		peer  *Credential
		use   x509.ExtKeyUsage
		words string
	}{
		"another grid":           {issue(must(NewAuthority("g2")), RoleAdmin, "x"), x509.ExtKeyUsageClientAuth, "another grid (g2, not g1)"},
		"a grid of the same ID":  {issue(must(NewAuthority("g1")), RoleAdmin, "x"), x509.ExtKeyUsageClientAuth, "another grid"},
		"one signed by a user":   {issue(selfMade, RoleAdmin, "x"), x509.ExtKeyUsageClientAuth, "another grid"},
		"an expired certificate": {must(a.Issue(RoleUser, "x", "", -time.Minute)), x509.ExtKeyUsageClientAuth, "expired at"},
		"a user as a server":     {user, x509.ExtKeyUsageServerAuth, "refused"},
	} {
		_, err := server.Verify(c.peer.Certificate().Leaf, c.use)
		if !errors.Is(err, wire.Unauthorized) || !strings.Contains(err.Error(), c.words) {
			t.Errorf("%s: got %v, want %q", name, err, c.words)
		}
	}
	if id, err := server.Verify(user.Certificate().Leaf, x509.ExtKeyUsageClientAuth); err != nil || id != user.Identity() {
		t.Errorf("a good certificate gave %+v, %v", id, err)
	}
}

func TestCredentialFollowsRenewalsAndNothingElse(t *testing.T) {
	a, path := must(NewAuthority("g1")), filepath.Join(t.TempDir(), "m.pem")
	must(0, issue(a, RoleMeta, "m").Save(path))
	c, renewed := must(Load(path)), issue(a, RoleMeta, "m")
	for _, change := range []func() error{
		func() error { return renewed.Save(path) },
		func() error { return issue(a, RoleMeta, "other").Save(path) },
		func() error { return issue(must(NewAuthority("g1")), RoleMeta, "m").Save(path) },
		func() error { return os.Truncate(path, 300) },
		func() error { return os.Remove(path) },
	} {
		must(0, change())
		if !c.Certificate().Leaf.Equal(renewed.Certificate().Leaf) || c.Identity() != renewed.Identity() {
			t.Fatalf("the credential is now %+v, want %+v", c.Identity(), renewed.Identity())
		}
	}
}

// eachChange alters each field of m in turn, nested ones too, so that a field
// added to a message but not to its seal fails the test.
func eachChange(m protoreflect.Message, visit func(field string)) {
	for i := range m.Descriptor().Fields().Len() {
		field := m.Descriptor().Fields().Get(i)
		old := m.Get(field)
		switch v := old.Interface().(type) {
		case protoreflect.Message:
			eachChange(m.Mutable(field).Message(), visit)
			continue
		case bool:
			m.Set(field, protoreflect.ValueOf(!v))
		case uint32:
			m.Set(field, protoreflect.ValueOf(v+1))
		case uint64:
			m.Set(field, protoreflect.ValueOf(v+1))
		case int64:
			m.Set(field, protoreflect.ValueOf(v+1))
		case string:
			m.Set(field, protoreflect.ValueOf(v+"x"))
		case []byte:
			m.Set(field, protoreflect.ValueOf(v[:len(v)/2]))
		}
		visit(string(field.FullName()))
		m.Set(field, old)
	}
}

func TestSealsCoverEveryField(t *testing.T) {
	seal, other := NewSeal([]byte("key")), NewSeal([]byte("other"))
	grant, receipt := &wire.Grant{Ino: 7, Holder: "user/u"}, &wire.Receipt{Ino: 7, Digest: []byte("digest")}
	if seal.CheckGrant(grant) || seal.CheckGrant(nil) || seal.CheckReceipt(receipt) || seal.CheckReceipt(&wire.Receipt{Ino: 7}) || seal.CheckReceipt(nil) {
		t.Error("something unsealed passed")
	}
	// The proof of an open is a seal of its own, which the primary checks apart from the grant.
	accepted := func(g *wire.Grant, changed string) bool {
		if strings.HasSuffix(changed, ".open_proof") {
			return seal.CheckOpenProof(g.OpenProof, g.Holder, g.Ino)
		}
		return seal.CheckGrant(g)
	}
	grant.OpenProof = seal.OpenProof(grant.Holder, grant.Ino)
	seal.SealGrant(grant)
	seal.SealReceipt(receipt)
	if !accepted(grant, ".open_proof") {
		t.Error("a true proof of an open was refused")
	}
	eachChange(grant.ProtoReflect(), func(field string) {
		if accepted(grant, field) {
			t.Errorf("%s is not sealed", field)
		}
	})
	eachChange(receipt.ProtoReflect(), func(field string) {
		if seal.CheckReceipt(receipt) {
			t.Errorf("%s is not sealed", field)
		}
	})
	if !seal.CheckGrant(grant) || !seal.CheckReceipt(receipt) || other.CheckGrant(grant) || other.CheckReceipt(receipt) {
		t.Error("a seal must pass under its own key, and no other")
	}
	if signature := seal.Signature("user/u", 7); signature != seal.Signature("user/u", 7) ||
		signature == seal.Signature("user/v", 7) || signature == seal.Signature("user/u", 8) || signature == other.Signature("user/u", 7) {
		t.Error("a handle signature must depend on the key, the holder and the inode, and nothing else")
	}
}

func FuzzDecodeCredential(f *testing.F) {
	f.Add(must(issue(must(NewAuthority("g1")), RoleStore, "s").held.Load().encode()))
	f.Fuzz(func(t *testing.T, text []byte) {
		if c, err := decodeCredential(text); err == nil && c.Identity().Holder() != "store/s" {
			t.Errorf("a damaged file became %+v", c.Identity())
		}
	})
}

func BenchmarkSignature(b *testing.B) {
	seal := NewSeal([]byte("key"))
	b.ReportAllocs()
	for b.Loop() {
		seal.Signature("admin/admin", 7)
	}
}
