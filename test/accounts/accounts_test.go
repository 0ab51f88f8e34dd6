package accounts

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/twinfs/twinfs/test/gridtest"
)

func TestUsersAndTheirCredentials(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, "--mounts=0", "--stores=2", "--rtt=1ms")
	for _, line := range []string{
		"user add ada", "user add bob", "group add physics", "group add-member physics ada",
		"credential issue user/ada", "credential issue user/bob", "--credential=ada mkdir /ada",
	} {
		g.Run(strings.Fields(line)...)
	}
	var users []struct{ Groups []string }
	succeed(t, json.Unmarshal([]byte(g.Run("user", "list", "--json")), &users))
	if len(users) != 2 || len(users[0].Groups) != 1 || users[0].Groups[0] != "physics" {
		t.Errorf("the users are %v", users)
	}
	wantRefusal(t, g, "permission denied", "--credential=bob", "mkdir", "/ada/bob")
	wantRefusal(t, g, "only an administrator", "--credential=bob", "group", "add-member", "physics", "bob")
	wantRefusal(t, g, "exists", "credential", "issue", "user/ada")
	wantRefusal(t, g, "belongs to admin/admin", "credential", "renew", "user/admin")

	wantRefusal(t, g, "knows no user/adda", "credential", "revoke", "user/adda")
	wantRefusal(t, g, "knows no store/northgate-meta1", "credential", "revoke", "store/northgate-meta1")
	wantRefusal(t, g, "serial abc123", "credential", "revoke", "user/ada", "abc123")
	g.Run("credential", "revoke", "user/ada", "abc123", "--unlisted")
	g.Run("credential", "revoke", "user/ada")
	for _, site := range []string{gridtest.North, gridtest.South} {
		wantRefusal(t, g, "revoked", "--credential=ada", "--site", site, "ls", "/")
	}
	g.Run("credential", "renew", "user/ada")
	g.Run("--credential=ada", "mkdir", "/ada/again")

	g.Run("user", "remove", "bob")
	wantRefusal(t, g, "revoked", "--credential=bob", "ls", "/")
}

func TestACentresMountActsForItsOwnUsers(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	gridtest.NeedFUSE(t)
	if os.Geteuid() != 0 {
		gridtest.Skip(t, "acting as several users needs root")
	}
	g := gridtest.Start(t, "--stores=2", "--rtt=1ms")
	for _, line := range []string{
		"group add physics --gid 3000", "user add ada --uid 2001 --group physics", "centre add harwell",
		"centre map harwell ada 501", "centre map harwell physics 600 --group", "credential issue centre/harwell",
	} {
		g.Run(strings.Fields(line)...)
	}
	dir := t.TempDir()
	mount := g.Command("mount", dir, "--credential=harwell", "--site", gridtest.South)
	succeed(t, mount.Start())
	defer mount.Wait()
	defer mount.Process.Signal(syscall.SIGTERM)
	succeed(t, os.Mkdir(filepath.Join(g.Mount(gridtest.North), "marker"), 0o755))
	gridtest.Eventually(t, "the centre's mount", func() error { _, err := os.Stat(dir + "/marker"); return err })

	succeed(t, os.Chmod(filepath.Dir(dir), 0o755))
	as := func(uid uint32, script string) error {
		cmd := exec.Command("sh", "-c", script, dir)
		cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uid, Gid: 600}}
		return cmd.Run()
	}
	succeed(t, as(501, `umask 027 && echo secret >"$0/f" && cat "$0/f"`))
	for path, want := range map[string][2]uint32{dir: {501, 600}, g.Mount(gridtest.North): {2001, 3000}} {
		var info syscall.Stat_t
		if succeed(t, syscall.Stat(path+"/f", &info)); [2]uint32{info.Uid, info.Gid} != want {
			t.Errorf("at %s the file belongs to %d:%d, want %v", path, info.Uid, info.Gid, want)
		}
	}
	for _, uid := range []uint32{0, 502, 2001} {
		if as(uid, `cat "$0/f"`) == nil {
			t.Errorf("uid %d read Ada's file", uid)
		}
	}
	g.Run("centre", "unmap", "harwell", "ada")
	if as(501, `cat "$0/f"`) == nil {
		t.Error("the centre still acts for Ada")
	}
}
