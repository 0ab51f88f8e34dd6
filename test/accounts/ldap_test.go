package accounts

import (
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/go-ldap/ldap/v3"

	"github.com/twinfs/twinfs/internal/base/monitor/audit"
	"github.com/twinfs/twinfs/test/gridtest"
)

const (
	ldapBase  = "dc=kestrel"
	ldapUsers = 600 // more than a page
)

// Only the reader may page past the size limit.
const slapdConfig = `include /etc/ldap/schema/core.schema
include /etc/ldap/schema/cosine.schema
include /etc/ldap/schema/nis.schema
modulepath /usr/lib/ldap
moduleload back_mdb
TLSCertificateFile DIR/cert.pem
TLSCertificateKeyFile DIR/key.pem
database mdb
suffix dc=kestrel
rootdn cn=root,dc=kestrel
rootpw secret
directory DIR
dbnosync
limits dn.exact="cn=reader,dc=kestrel" size=500 size.prtotal=unlimited
`

const ldapFixed = `dn: dc=kestrel
objectClass: domain

dn: cn=reader,dc=kestrel
objectClass: person
sn: reader
userPassword: secret

dn: cn=staff,dc=kestrel
objectClass: posixGroup
gidNumber: 5000

dn: cn=physics,dc=kestrel
objectClass: posixGroup
gidNumber: 5001
memberUid: u1

dn: cn=lhc,dc=kestrel
objectClass: groupOfNames
member: UID=u2, DC=kestrel
member: cn=physics,dc=kestrel
member: cn=lhc,dc=kestrel

`

// startSlapd returns an OpenLDAP server's folder and addresses, and a connection that may change it.
func startSlapd(t *testing.T) (dir, plain, secure string, root *ldap.Conn) {
	gridtest.Need(t, "slapd", "slapadd")
	dir, plain, secure = t.TempDir(), "ldap://"+gridtest.FreeAddress(t), "ldaps://"+gridtest.FreeAddress(t)
	lender := httptest.NewTLSServer(nil) // of a certificate for 127.0.0.1
	lender.Close()
	key, err := x509.MarshalPKCS8PrivateKey(lender.TLS.Certificates[0].PrivateKey)
	succeed(t, err)
	entries := ldapFixed
	for i := range ldapUsers {
		entries += fmt.Sprintf("dn: uid=u%d,dc=kestrel\nobjectClass: account\nobjectClass: posixAccount\ncn: u\nuidNumber: %d\ngidNumber: 5000\nhomeDirectory: /\n\n", i, 2000+i)
	}
	for name, text := range map[string][]byte{
		"slapd.conf": []byte(strings.ReplaceAll(slapdConfig, "DIR", dir)), "entries": []byte(entries), "password": []byte("secret\n"),
		"cert.pem": pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: lender.Certificate().Raw}),
		"key.pem":  pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}),
	} {
		succeed(t, os.WriteFile(filepath.Join(dir, name), text, 0o600))
	}
	if out, err := exec.Command("slapadd", "-q", "-f", dir+"/slapd.conf", "-l", dir+"/entries").CombinedOutput(); err != nil {
		t.Fatalf("slapadd: %v: %s", err, out)
	}
	slapd := exec.CommandContext(t.Context(), "slapd", "-d0", "-f", dir+"/slapd.conf", "-h", plain+" "+secure)
	succeed(t, slapd.Start())
	t.Cleanup(func() { slapd.Wait() })
	gridtest.Eventually(t, "slapd", func() (err error) { root, err = ldap.DialURL(plain); return err })
	t.Cleanup(func() { root.Close() })
	succeed(t, root.Bind("cn=root,"+ldapBase, "secret"))
	return dir, plain, secure, root
}

type listedUser struct {
	Name            string
	UID             uint32
	Groups, Centres []string
}

func usersByName(t *testing.T, g *gridtest.Grid) map[string]listedUser {
	var list []listedUser
	succeed(t, json.Unmarshal([]byte(g.Run("user", "list", "--json")), &list))
	users := make(map[string]listedUser)
	for _, user := range list {
		slices.Sort(user.Groups)
		users[user.Name] = user
	}
	return users
}

func TestAccountsFollowAnLDAPDirectory(t *testing.T) {
	t.Parallel()
	dir, plain, secure, root := startSlapd(t)
	g := gridtest.Start(t, "--mounts=0", "--stores=2", "--rtt=1ms")
	g.Run("centre", "add", "harwell")
	anonymous := []string{"user", "sync", "kestrel", "--centre=harwell", "--base", ldapBase, "--ldap", plain, "--ldap-ca", dir + "/cert.pem"}
	sync := func(more ...string) []string {
		return slices.Concat(anonymous, []string{"--bind-dn=cn=reader," + ldapBase, "--password-file", dir + "/password"}, more)
	}
	wantRefusal(t, g, "only some of the entries", anonymous...)
	wantRefusal(t, g, "certificate", sync("--ldap-ca=")...)
	wantRefusal(t, g, "Invalid Credentials", sync("--password-file", dir+"/key.pem")...)
	wantRefusal(t, g, "no centre", sync("--centre=harwel")...)
	if out := g.Run(sync("--dry-run")...); !strings.Contains(out, "map user u7 to 2007 at harwell") || len(usersByName(t, g)) > 0 {
		t.Fatalf("the dry run changed something, or printed:\n%s", out)
	}

	g.Run(sync("--ldap", secure)...)
	before := usersByName(t, g)
	if got := fmt.Sprint(len(before), before["u1"].Groups, before["u2"].Groups, before["u3"].Centres); got != "600 [lhc physics] [lhc] [harwell]" {
		t.Fatalf("after a sync: %s", got)
	}
	g.Run("credential", "issue", "user/u1")
	g.Run("--credential=u1", "mkdir", "/u1")
	wantRefusal(t, g, "only an administrator", sync("--credential=u1", "--dry-run")...)

	// One user is renamed, and a newcomer takes the old name and another's number.
	succeed(t, root.ModifyDN(ldap.NewModifyDNRequest("uid=u1,"+ldapBase, "uid=ada", true, "")))
	succeed(t, root.Del(ldap.NewDelRequest("uid=u2,"+ldapBase, nil)))
	newcomer := ldap.NewAddRequest("uid=u1,"+ldapBase, nil)
	newcomer.Attribute("objectClass", []string{"account", "posixAccount"})
	for name, value := range map[string]string{"cn": "u", "uidNumber": "2002", "gidNumber": "5000", "homeDirectory": "/"} {
		newcomer.Attribute(name, []string{value})
	}
	succeed(t, root.Add(newcomer))
	g.Run(sync()...)
	if now := usersByName(t, g); now["u1"].UID == before["u1"].UID || now["u1"].UID == before["u2"].UID || len(now) != ldapUsers {
		t.Errorf("the newcomer is %v, among %d", now["u1"], len(now))
	}
	if out := g.Run("ls", "-l", "/"); !strings.Contains(out, " ada      staff ") {
		t.Errorf("a renamed user's directory is shown as %s", out)
	}
	wantRefusal(t, g, "revoked", "--credential=u1", "ls", "/")

	wantRefusal(t, g, "600 user names", sync("--name-attribute=uidNumber")...)

	// A wrong filter drops a fifth of the users. They have their own numbers again when it is mended.
	const wrong = "--user-filter=(&(objectClass=posixAccount)(!(uid=u3*)))"
	wantRefusal(t, g, "--allow-removals=111", sync(wrong, "--allow-removals=110")...)
	g.Run(sync(wrong, "--allow-removals=111")...)
	g.Run(sync()...)
	if now := usersByName(t, g)["u3"]; now.UID != before["u3"].UID {
		t.Errorf("%v came back as %v", before["u3"], now)
	}

	g.Run("credential", "issue", "user/u3")
	wantRefusal(t, g, "permission denied", "--credential=u3", "mkdir", "/u1/mine")
	g.Run("quota", "set", "user", "u3", "--files=10")
	g.Run("quota", "set", "project", "/u1", "--files=10")
	for want, file := range map[string]string{
		`add user u7 of kestrel, group staff"`: audit.ActsFile, `"user":"u3"`: audit.ActsFile, `"path":"/u1"`: audit.ActsFile,
		`"path":"/u1/mine"`: audit.RefusalsFile,
	} {
		gridtest.Eventually(t, want+" in "+file, func() error {
			text, _ := os.ReadFile(filepath.Join(g.Disk(g.Status().Primary), file))
			if !strings.Contains(string(text), want) {
				return fmt.Errorf("it ends with %s", text[max(len(text)-500, 0):])
			}
			return nil
		})
	}
}
