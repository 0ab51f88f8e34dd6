package auth

import (
	"bytes"
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"

	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
)

// accepts reports whether one seal takes what another makes, and fails the test if that differs between the kinds of seal.
func accepts(t *testing.T, checker, maker *Seal) bool {
	t.Helper()
	grant, receipt, link := &wire.Grant{}, &wire.Receipt{Digest: []byte{1}}, &wire.ShareLink{}
	maker.SealGrant(grant)
	maker.SealReceipt(receipt)
	maker.SealLink(link)
	accepted := checker.CheckGrant(grant)
	for kind, ok := range map[string]bool{
		"receipt":      checker.CheckReceipt(receipt),
		"link":         checker.CheckLink(link),
		"pass":         checker.CheckPass(maker.Pass(1, nil, []uint64{0, 1}), 1, nil),
		"signature":    checker.CheckSignature(maker.Signature("h", 1), "h", 1),
		"open proof":   checker.CheckOpenProof(maker.OpenProof("h", 1), "h", 1),
		"secret":       checker.CheckSessionSecret(maker.SessionSecret("h", 1), "h", 1),
		"dependencies": checker.CheckDependencies("h", &wire.Dependencies{Seal: maker.Dependencies("h", nil)}),
	} {
		if ok != accepted {
			t.Errorf("a grant is accepted: %v, but a %s: %v", accepted, kind, ok)
		}
	}
	return accepted
}

func TestServersOneStepApartAgreeAndTheOldKeyEnds(t *testing.T) {
	dir := t.TempDir()
	authorityPath, path := filepath.Join(dir, "authority"), filepath.Join(dir, "store")
	a := must(NewAuthority("g1"))
	must(0, issue(a, RoleStore, "running").Save(path))
	running := must(Load(path))
	for range 2 {
		stolen := issue(a, RoleStore, "stolen")
		for _, step := range SealSteps {
			if got := a.SealStage().Next(); got != step {
				t.Fatalf("the next step is %s, not %s", got, step)
			}
			behind, lastFile := issue(a, RoleMeta, "behind"), must(os.ReadFile(path))
			a.TakeSealStep()
			must(0, a.Save(authorityPath))
			a = must(LoadAuthority(authorityPath))
			must(0, issue(a, RoleStore, "running").Save(path))
			if shown := must(identityOf(running.Certificate().Leaf)); shown.SealStage != a.SealStage() {
				t.Fatalf("after %s, the running store shows that it %v", step, shown.SealStage)
			}
			if !accepts(t, running.Seal(), behind.Seal()) || !accepts(t, behind.Seal(), running.Seal()) {
				t.Errorf("a server that has yet to %s disagrees with one that has", step)
			}

			file := must(os.ReadFile(path))
			must(0, os.WriteFile(path, lastFile, 0o600)) // by mistake
			running.Certificate()
			if accepts(t, running.Seal(), stolen.Seal()) != (step != "drop") {
				t.Errorf("after %s, the old key is accepted: %v", step, step == "drop")
			}
			must(0, os.WriteFile(path, file, 0o600))
		}
	}
	if text := must(issue(a, RoleUser, "ada").held.Load().encode()); bytes.Contains(text, []byte(sealBlock)) {
		t.Error("a user's credential has seal keys")
	}
}

func TestDamageToChangedSealKeysIsNoticed(t *testing.T) {
	a := must(NewAuthority("g1"))
	a.TakeSealStep()
	text, keys := must(issue(a, RoleStore, "store").held.Load().encode()), a.bundle.seal.encode()
	block := pem.EncodeToMemory(&pem.Block{Type: changedKeysBlock, Bytes: keys})
	for i := range keys {
		flipped := bytes.Clone(keys)
		flipped[i] ^= 1
		for _, damaged := range [][]byte{flipped, keys[:i]} {
			if _, err := decodeBundle(bytes.Replace(text, block, pem.EncodeToMemory(&pem.Block{Type: changedKeysBlock, Bytes: damaged}), 1)); err == nil {
				t.Fatalf("the keys %x pass for %x", damaged, keys)
			}
		}
	}
}

func TestX3623AStoresCredentialCannotSealAGrant(t *testing.T) {
	knownbug.Open(t, "X3623")
	a, grant := must(NewAuthority("g1")), &wire.Grant{Ino: 2, Read: true, Write: true}
	issue(a, RoleStore, "stolen").Seal().SealGrant(grant)
	if issue(a, RoleMeta, "honest").Seal().CheckGrant(grant) {
		t.Error("a metadata server accepts a grant that a store sealed")
	}
}
