package accounts

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/twinfs/twinfs/test/gridtest"
)

// mountAtCentre mounts the grid for all of a centre's users.
func mountAtCentre(g *gridtest.Grid, centre string) string {
	g.Run("credential", "issue", "centre/"+centre)
	return g.AddMount(gridtest.North, "--credential="+centre)
}

// Harwell has no number for Bob, whom the ACL keeps out, nor for the file's group.
func TestToolsAtAnotherCentreKeepOwnersAndACLs(t *testing.T) {
	t.Parallel()
	gridtest.Long(t)
	dir := gridtest.NeedACLs(t)
	gridtest.Need(t, "rsync", "setpriv")
	g := gridtest.Start(t, "--rtt=1ms")
	for _, line := range []string{
		"user add ada --home /ada", "user add bob --uid 4002", "group add lab --gid 4003", "group add-member lab ada",
		"centre add harwell --allow-root", "centre map harwell ada 1001", "centre map harwell ada 1001 --group",
	} {
		g.Run(strings.Fields(line)...)
	}
	grid, harwell := g.Mount(gridtest.North)+"/ada", mountAtCentre(g, "harwell")+"/ada"
	const rights = `getfacl -n "$1" | tail -n +2`
	for i, c := range []struct{ uid, tool string }{
		{"1001", `sed -i s/a/b/ d/f`},
		{"1001", `cp -a d new; rm -r d; mv new d`},
		{"1001", `setfacl -m u:1001:r d d/f; setfacl -x u:1001 d d/f`},
		{"1001", `getfacl -R d > acls; setfacl -Rb d; setfacl --restore acls`},
		{"1001", `tar --acls -cf t d; rm -r d; tar --acls -xpf t; chgrp -R --reference ref d`},
		{"0", `rsync -aA d/ new; rm -r d; mv new d`},
		{"0", `tar --acls -cf t d; rm -r d; tar --acls -xf t`},
		{"0", `chown -R 0:0 d; chown -R --reference ref d`},
	} {
		top := fmt.Sprint("/", i)
		gridtest.RunShell(t, grid, `mkdir -p .$1/d; cd .$1; echo a > d/f; touch ref; chown -R $(stat -c %u ..):4003 .
			setfacl -m u:4002:-,g:4003:r d/f d; setfacl -m d:u:4002:- d`, top)
		show := func() string {
			return gridtest.RunShell(t, dir, rights, grid+top+"/d") + gridtest.RunShell(t, dir, rights, grid+top+"/d/f")
		}
		before := show()
		said := gridtest.RunShell(t, harwell+top, `setpriv --reuid $1 --regid $1 --clear-groups sh -ec "$2"`, c.uid, c.tool)
		if after := show(); after != before || said != "" {
			t.Errorf("`%s` said %q, and made\n%s\ninto\n%s", c.tool, said, before, after)
		}
	}
}

func TestACopyMapsOwnersThroughANamedCentreOrRefuses(t *testing.T) {
	t.Parallel()
	dir := gridtest.NeedACLs(t)
	g := gridtest.Start(t, "--rtt=1ms")
	for _, line := range []string{"user add ada --uid 4001", "centre add harwell", "centre map harwell ada 1001", "centre map harwell ada 1001 --group"} {
		g.Run(strings.Fields(line)...)
	}
	gridtest.RunShell(t, dir, `mkdir old; cd old; touch f shared; chown 1001:1001 f; setfacl -m u:1001:r shared`)
	const owners = `cd $1; stat -c %u:%g f; getfacl -n shared | grep '^user:[0-9]'`
	imported := g.Mount(gridtest.North) + "/new"

	wantRefusal(t, g, "this machine's user 1001", "sync", dir+"/old", "twinfs:/new")
	wantRefusal(t, g, "no centre", "sync", "--centre=harwel", dir+"/old", "twinfs:/new")
	if left, _ := os.ReadDir(imported); len(left) > 0 {
		t.Errorf("a refused import left %v", left)
	}
	g.Run("sync", "--centre=harwell", dir+"/old", "twinfs:/new")
	if got := gridtest.RunShell(t, dir, owners, imported); got != "4001:4001\nuser:4001:r--\n" {
		t.Errorf("the import has %q", got)
	}

	wantRefusal(t, g, "the grid's user 4001", "sync", "twinfs:/new", dir+"/back")
	g.Run("sync", "--centre=harwell", "twinfs:/new", dir+"/back")
	if got := gridtest.RunShell(t, dir, owners, dir+"/back"); got != "1001:1001\nuser:1001:r--\n" {
		t.Errorf("the export has %q", got)
	}

	gridtest.RunShell(t, dir, `chgrp 1002 old/f`)
	wantRefusal(t, g, "this machine's group 1002", "sync", "--centre=harwell", dir+"/old", "twinfs:/new")
}
