package recovery

import (
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/admin/revocations"
	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
	"github.com/twinfs/twinfs/test/gridtest"
)

// The witness hears from the other voters all the time, and they all know of the replacement.
func TestX230AVoterThatMissedTheNewConfigurationRefusesAReplacedOne(t *testing.T) {
	gridtest.Long(t)
	const victim = "southmere-meta2"
	g := startCopyGrid(t, "--stores=2")
	_, asOld, err := transport.NodeDialer(g.OldMachine(victim), victim, config.RoleMeta)
	g.Must(err)
	outdated := g.OldMachine("witness")
	g.Kill(victim)
	g.Replace(victim)
	g.WaitHealthy()

	g.Kill("witness")
	process := exec.Command(gridtest.Binary(t), "witness", "--config", outdated.Path())
	g.Must(process.Start())
	t.Cleanup(func() { _, _ = process.Process.Kill(), process.Wait() })
	witness, _ := g.Config().Node("witness")
	_, asPeer, err := transport.NodeDialer(g.Config(), "southmere-meta1", config.RoleMeta)
	g.Must(err)
	gridtest.Eventually(t, "the witness to answer", func() error { return g.Ping(asPeer, witness) })
	gridtest.Eventually(t, "the witness to refuse the old machine", func() error {
		if g.Ping(asOld, witness) == nil {
			return errors.New("it is still heard")
		}
		return nil
	})

	// A client that has the old file is told too.
	asClient, err := transport.NewDialer(outdated, g.Config().Credential(config.Admin), "")
	g.Must(err)
	router := metaclient.New(metaclient.Options{Dialer: asClient, Log: slog.New(slog.DiscardHandler)})
	defer router.Close()
	gridtest.Eventually(t, "the client to refuse the old machine", func() error {
		if status.Collect(g.Ctx, outdated, router); asClient.Cred.Screen(asOld.Cred.Identity()) == nil {
			return errors.New("it is still trusted")
		}
		return nil
	})

	// The witness remembers, with nobody left to tell it.
	gridtest.Eventually(t, "the witness to save what it knows", func() error {
		node, _ := outdated.Node("witness")
		_, err := os.Stat(filepath.Join(node.Data, "successors"))
		return err
	})
	_, _ = process.Process.Kill(), process.Wait()
	g.Kill(gridtest.North, gridtest.South)
	process = exec.Command(gridtest.Binary(t), "witness", "--config", outdated.Path())
	g.Must(process.Start())
	gridtest.Eventually(t, "the witness to answer again", func() error { return g.Ping(asPeer, witness) })
	if g.Ping(asOld, witness) == nil {
		t.Error("the witness has forgotten")
	}
}

func TestX231ARevocationOutlastsARestore(t *testing.T) {
	gridtest.Long(t)
	g := startGridWithAda(t)
	file := filepath.Join(t.TempDir(), "backup")
	g.Run("backup", file)
	g.revokeAda()
	g.startAgainFrom(file)
	wantRefusal(t, g.Grid, "revoked", "--credential=ada", "mkdir", "/after")
}

func TestX640ASyncsRevocationsOutlastARestore(t *testing.T) {
	gridtest.Long(t)
	g, dir := startCopyGrid(t, "--stores=2"), t.TempDir()
	sync := func(users string) {
		g.Must(os.WriteFile(dir+"/passwd", []byte(users), 0o600))
		g.Must(os.WriteFile(dir+"/group", []byte("staff:x:2000:\n"), 0o600))
		g.Run("user", "sync", "hr", "--passwd", dir+"/passwd", "--group", dir+"/group", "--allow-removals=2")
	}
	sync("ada:x:1001:2000::/:/bin/sh\nbob:x:1002:2000::/:/bin/sh\n")
	g.Run("credential", "issue", "user/ada")
	g.Run("credential", "issue", "user/bob")
	g.Run("backup", dir+"/backup")
	sync("ada:x:1003:2000::/:/bin/sh\nrobert:x:1002:2000::/:/bin/sh\n")
	g.Run("credential", "issue", "user/ada", "--out", dir+"/namesake.pem")
	g.startAgainFrom(dir + "/backup")
	for _, credential := range []string{"ada", "bob", dir + "/namesake.pem"} {
		wantRefusal(t, g.Grid, "revoked", "--credential="+credential, "mkdir", "/after")
	}
}

func TestX741ANamesakeDoesNotGetADepartedUsersAccountAfterARestore(t *testing.T) {
	gridtest.Long(t)
	g, dir := startCopyGrid(t, "--stores=2"), t.TempDir()
	sync := func(users string) {
		g.Must(os.WriteFile(dir+"/passwd", []byte(users), 0o600))
		g.Must(os.WriteFile(dir+"/group", []byte("staff:x:2000:\n"), 0o600))
		g.Run("user", "sync", "hr", "--passwd", dir+"/passwd", "--group", dir+"/group", "--allow-removals=1")
	}
	sync("ada:x:1001:2000::/:/bin/sh\n")
	g.Run("credential", "issue", "user/ada")
	g.Must(os.WriteFile(dir+"/diary", []byte("private"), 0o600))
	g.Run("--credential=ada", "cp", dir+"/diary", "twinfs:/diary")
	g.Run("backup", dir+"/backup")
	sync("ada:x:1003:2000::/:/bin/sh\n")
	g.Run("credential", "issue", "user/ada", "--out", dir+"/before.pem")
	wantRefusal(t, g.Grid, "permission denied", "--credential="+dir+"/before.pem", "cat", "/diary")

	g.startAgainFrom(dir + "/backup")
	if _, err := g.Try("credential", "issue", "user/ada", "--out", dir+"/after.pem"); err != nil {
		return // to refuse until the next sync would be right too
	}
	if text, err := g.Try("--credential="+dir+"/after.pem", "cat", "/diary"); err == nil {
		t.Errorf("the namesake read %q", text)
	}
}

func TestX641AStoreThatWasRevokedCanBeReplaced(t *testing.T) {
	gridtest.Long(t)
	const victim = "northgate-store1"
	g := startCopyGrid(t, "--stores=2")
	g.Kill(victim)
	g.Run("credential", "revoke", "store/"+victim)
	g.Replace(victim)
	id, err := auth.Inspect(g.Config().Credential(victim))
	g.Must(err)
	wantPhrases(t, g.Run("credential", "list"), id.Serial)
	g.WaitHealthy()
}

func TestX361ARevokedAccessKeyStaysSoAfterARestore(t *testing.T) {
	gridtest.Long(t)
	g := startGridWithAda(t)
	var key struct{ ID string }
	g.Must(json.Unmarshal([]byte(g.Run("--credential=ada", "s3", "key", "create", "--json")), &key))
	file := filepath.Join(t.TempDir(), "backup")
	g.Run("backup", file)
	g.Run("--credential=ada", "s3", "key", "revoke", key.ID)
	g.startAgainFrom(file)
	g.Run("credential", "renew", "user/ada")
	if keys := g.Run("--credential=ada", "s3", "key", "list"); strings.Contains(keys, key.ID) {
		t.Errorf("the key is back:\n%s", keys)
	}
}

func TestX741AForcedPromotionTakesNamesFromTheirFormerAccounts(t *testing.T) {
	gridtest.Long(t)
	g, dir := startGridWithAda(t), t.TempDir()
	sync := func(users string) {
		g.Must(os.WriteFile(dir+"/passwd", []byte(users), 0o600))
		g.Must(os.WriteFile(dir+"/group", []byte("staff:x:2000:\n"), 0o600))
		g.Run("user", "sync", "hr", "--passwd", dir+"/passwd", "--group", dir+"/group", "--allow-removals=1")
	}
	sync("bob:x:1002:2000::/:/bin/sh\n")
	g.Run("user", "add", "carol")
	g.WaitHealthy()
	g.Kill(gridtest.North)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	g.revokeAda()
	g.Run("user", "remove", "ada")
	g.Run("credential", "revoke", "user/carol")
	sync("bob:x:1003:2000::/:/bin/sh\n")
	g.Kill(gridtest.South)
	g.Start(gridtest.North)
	g.promote(gridtest.North, gridtest.South)
	for _, name := range []string{"ada", "bob"} {
		wantRefusal(t, g.Grid, "no user named", "credential", "issue", "user/"+name, "--out", dir+"/namesake.pem")
	}
	wantPhrases(t, g.Run("user", "list"), "carol")
}

func TestX840ARevocationFromAnotherFolderOutlastsARestore(t *testing.T) {
	g := startGridWithAda(t)
	file := filepath.Join(t.TempDir(), "backup")
	g.Run("backup", file)
	g.revokeAda()
	g.Must(os.Remove(revocations.Path(g.Config())))
	g.startAgainFrom(file)
	if _, err := g.Try("--credential=ada", "mkdir", "/after"); err == nil {
		t.Error("the credential works again")
	}
}

func TestX840ARevocationFromAnotherFolderOutlastsAForcedPromotion(t *testing.T) {
	g := startGridWithAda(t)
	g.Kill(gridtest.North)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	g.revokeAda()
	g.Must(os.Remove(revocations.Path(g.Config())))
	g.Kill(gridtest.South)
	g.Start(gridtest.North)
	g.promote(gridtest.North, gridtest.South)
	wantRefusal(t, g.Grid, "revoked", "--credential=ada", "mkdir", "/after")
	g.Run("credential", "renew", "user/ada")
	g.Run("--credential=ada", "mkdir", "/after")
}

func TestX1061AnAdministratorsRevocationFromAnotherFolderOutlastsARestore(t *testing.T) {
	g := startGridWithAda(t)
	g.Run("credential", "issue", "admin/bob")
	file := filepath.Join(t.TempDir(), "backup")
	g.Run("backup", file)
	g.Run("credential", "revoke", "admin/bob")
	g.Must(os.Remove(revocations.Path(g.Config())))
	g.startAgainFrom(file)
	if _, err := g.Try("--credential=bob", "mkdir", "/after"); err == nil {
		t.Error("the credential works again")
	}
}

// The administrator who promotes can go on, and so can one whom the authority lets in afterwards.
func TestX1061AnAdministratorsRevocationFromAnotherFolderOutlastsAForcedPromotion(t *testing.T) {
	gridtest.Long(t)
	g := startGridWithAda(t)
	g.Run("credential", "issue", "admin/bob")
	g.Run("credential", "issue", "admin/carol")
	g.WaitHealthy()
	g.Kill(gridtest.North)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	g.Run("credential", "revoke", "admin/bob")
	g.Must(os.Remove(revocations.Path(g.Config())))
	g.Kill(gridtest.South)
	g.Start(gridtest.North)
	gridtest.Eventually(t, "the promotion", func() error {
		_, err := g.Try("--credential=carol", "promote", gridtest.North, "--lose", gridtest.South)
		return err
	})
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	wantRefusal(t, g.Grid, "revoked", "--credential=bob", "mkdir", "/bobs")
	g.Run("--credential=carol", "mkdir", "/carols")

	time.Sleep(time.Second) // a certificate's time is in whole seconds
	g.Run("credential", "issue", "admin/dave", "--offline")
	g.Run("--credential=dave", "credential", "renew", "admin/dave")
	g.Run("--credential=dave", "mkdir", "/daves")
}

func TestX1240TheFirstAdministratorsRevocationFromAnotherFolderOutlastsARestore(t *testing.T) {
	g, dir := startGridWithAda(t), t.TempDir()
	g.Run("credential", "issue", "admin/admin", "--out", dir+"/stolen.pem")
	g.Run("backup", dir+"/backup")
	stolen, err := auth.Inspect(dir + "/stolen.pem")
	g.Must(err)
	g.Run("credential", "revoke", "admin/admin", stolen.Serial)
	g.Must(os.Remove(revocations.Path(g.Config())))
	g.startAgainFrom(dir + "/backup")
	if _, err := g.Try("--credential="+dir+"/stolen.pem", "mkdir", "/after"); err == nil {
		t.Error("the credential works again")
	}
}

// folderWithoutAuthority returns the flag for a folder that has only the configuration and the credentials.
func (g *copyGrid) folderWithoutAuthority(t *testing.T) (dir, flag string) {
	dir = t.TempDir()
	gridtest.RunShell(t, g.Dir, `cp -r cluster.toml credentials $1; ln -s $PWD/nodes $1`, dir)
	return dir, "--config=" + dir + "/cluster.toml"
}

// secondAdminCredential returns the flag and the serial of one that a restore or a promotion would spare.
func (g *copyGrid) secondAdminCredential(dir string) (flag, serial string) {
	g.Run("credential", "issue", "admin/admin", "--out", dir+"/second.pem")
	id, err := auth.Inspect(dir + "/second.pem")
	g.Must(err)
	return "--credential=" + dir + "/second.pem", id.Serial
}

func TestX1240ARestoreElsewhereNeedsTheAuthoritysList(t *testing.T) {
	gridtest.Long(t)
	g := startGridWithAda(t)
	dir, elsewhere := g.folderWithoutAuthority(t)
	stolen, serial := g.secondAdminCredential(dir)
	g.Run("backup", dir+"/backup")
	wantRefusal(t, g.Grid, "nothing was revoked", elsewhere, "credential", "revoke", "admin/admin", serial)
	g.Run(stolen, "ls", "/")
	g.Run("credential", "revoke", "admin/admin", serial)

	voters := []string{"northgate-meta1", "northgate-meta2", "southmere-meta1", "southmere-meta2", "witness"}
	g.Wipe(voters...)
	wantRefusal(t, g.Grid, "sign-revocations", elsewhere, "restore", dir+"/backup", "northgate-meta1")
	g.Run("credential", "sign-revocations")
	gridtest.RunShell(t, g.Dir, `cp $1 $2`, revocations.SignedName, dir)
	g.Run(elsewhere, "restore", dir+"/backup", "northgate-meta1")
	g.Start(voters...)
	g.WaitHealthy()
	wantRefusal(t, g.Grid, "revoked", stolen, "ls", "/")
}

// The command runs in a folder that has no list of its own, so it makes no revocation afterwards.
func TestX1240APromotionsFirstRecordRevokesAndARevokedAdministratorCannotOrderOne(t *testing.T) {
	gridtest.Long(t)
	g := startGridWithAda(t)
	g.Run("credential", "issue", "admin/bob")
	dir, elsewhere := g.folderWithoutAuthority(t)
	stolen, serial := g.secondAdminCredential(dir)
	g.WaitHealthy()
	g.Kill(gridtest.North)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	g.Run("credential", "revoke", "admin/bob")
	g.Run("credential", "revoke", "admin/admin", serial)
	g.Kill(gridtest.South)
	g.Start(gridtest.North)
	promote := func(credential, want string) {
		gridtest.Eventually(t, credential+"'s order", func() error {
			_, err := g.Try(elsewhere, "--credential="+credential, "promote", gridtest.North, "--lose", gridtest.South)
			if want != "" && err == nil {
				t.Fatalf("%s promoted the site", credential)
			} else if want != "" && strings.Contains(err.Error(), want) {
				return nil
			}
			return err
		})
	}
	promote("admin", "sign-revocations")
	g.Run("credential", "sign-revocations")
	gridtest.RunShell(t, g.Dir, `cp $1 $2`, revocations.SignedName, dir)
	promote("bob", "is revoked")
	promote("admin", "")
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	wantRefusal(t, g.Grid, "revoked", stolen, "ls", "/")
}

func (g *copyGrid) startAgainFrom(backup string) {
	voters := []string{"northgate-meta1", "northgate-meta2", "southmere-meta1", "southmere-meta2", "witness"}
	g.Wipe(voters...)
	g.Run("restore", backup, "northgate-meta1")
	g.Start(voters...)
	g.WaitHealthy()
}

// The site that knew of the revocation even comes back.
func TestX231ARevocationOutlastsAForcedPromotion(t *testing.T) {
	gridtest.Long(t)
	g := startGridWithAda(t)
	g.Kill(gridtest.North)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	g.revokeAda()
	g.Kill(gridtest.South)
	g.Start(gridtest.North)
	gridtest.Eventually(t, "the promotion", func() error {
		_, err := g.Try("promote", gridtest.North, "--lose", gridtest.South)
		return err
	})
	g.Start(gridtest.South)
	g.WaitFor("two-site mode", inMode(status.TwoSite))
	wantRefusal(t, g.Grid, "revoked", "--credential=ada", "mkdir", "/after")
}

// The command that promotes has no list, as if it had been stopped before it came to that.
func TestX550APromotionThatIsRunAgainMakesItsRevocations(t *testing.T) {
	gridtest.Long(t)
	g := startGridWithAda(t)
	g.Kill(gridtest.North)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	g.revokeAda()
	g.Kill(gridtest.South)
	g.Start(gridtest.North)
	list := revocations.Path(g.Config())
	g.Must(os.Rename(list, list+".aside"))
	g.promote(gridtest.North, gridtest.South)
	g.Must(os.Rename(list+".aside", list))
	output, _ := g.Try("promote", gridtest.North, "--lose", gridtest.South)
	wantPhrases(t, output, "revoked again")
	wantRefusal(t, g.Grid, "revoked", "--credential=ada", "mkdir", "/after")
}

func startGridWithAda(t *testing.T) *copyGrid {
	gridtest.Long(t)
	g := startCopyGrid(t, "--stores=2")
	g.Run("user", "add", "ada")
	g.Run("credential", "issue", "user/ada")
	g.Run("--credential=ada", "mkdir", "/before")
	return g
}

func (g *copyGrid) revokeAda() {
	g.Run("credential", "revoke", "user/ada")
	wantRefusal(g.T.(*testing.T), g.Grid, "revoked", "--credential=ada", "mkdir", "/refused")
}

func TestX3627ARevocationOutlastsARestoreFromAnOldCopyOfTheAuthoritysFolder(t *testing.T) {
	knownbug.Open(t, "X3627")
	gridtest.Long(t)
	g, dir := startGridWithAda(t), t.TempDir()
	stolen, serial := g.secondAdminCredential(dir)
	g.Run("backup", dir+"/backup")
	g.Run("credential", "revoke", "admin/admin", serial)
	gridtest.RunShell(t, g.Dir, `rm *revocations*`) // the old copy has none
	g.startAgainFrom(dir + "/backup")
	wantRefusal(t, g.Grid, "revoked", stolen, "mkdir", "/after")
}
