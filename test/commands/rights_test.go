package commands

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/meta/namespace/acl"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/test/gridtest"
)

const (
	localCarol         = 504
	ok, failed, denied = "exit 0", "!exit 0", "ermission denied"
)

// startTwoCentres returns a mount of each. Ada and Carol have accounts at the first, and Bob only at the second.
func startTwoCentres(t *testing.T, flags ...string) (g *gridtest.Grid, m machine, here, there string) {
	gridtest.Long(t)
	t.Parallel()
	gridtest.NeedFUSE(t)
	gridtest.NeedACLs(t)
	g = gridtest.Start(t, append([]string{"--stores=1", "--rtt=1ms", "--mounts=0"}, flags...)...)
	for _, line := range []string{
		"user add ada --home /ada", "user add bob", "user add carol", "group add physics", "group add-member physics ada carol", "centre add centre", "centre add far",
		fmt.Sprint("centre map centre ada ", localAda), fmt.Sprint("centre map centre carol ", localCarol), fmt.Sprint("centre map far bob ", localBob),
		"credential issue centre/centre", "credential issue centre/far",
	} {
		g.Run(strings.Fields(line)...)
	}
	return g, newMachine(t), g.AddMount(gridtest.South, "--credential=centre"), g.AddMount(gridtest.North, "--credential=far")
}

const sampleTree = `mkdir -p t/sub/deep t/closed; echo a >t/plain; echo b >t/sub/deep/private; echo c >t/program; mkfifo t/pipe; ln t/plain t/sub/again
	chmod 600 t/sub/deep/private; chmod 4755 t/program; chmod 2700 t/closed; ln -s ../outside t/link; echo d >outside`

func TestChmodChgrpAndSetfaclDoWhatTheirTwinsDo(t *testing.T) {
	_, m, here, _ := startTwoCentres(t)
	home := here + "/ada"
	m.expect(localAda, home, "chmod 755 .; for d in ours theirs; do mkdir $d; (cd $d; "+sampleTree+"; ln -s t top; chmod 777 t/sub); done", ok)
	m.expect(localCarol, home, "for d in ours theirs; do mkdir $d/t/sub/carols; echo e >$d/t/sub/carols/f; done", ok)
	// The number by which the mount shows a group that this centre does not know.
	m.expect(localAda, home, "touch probe; twinfs chgrp physics probe; twinfs stat probe; twinfs ls -l", ok, "ada:physics", "ada      physics")
	for _, line := range []string{
		"chmod -R g+wX,o= t", "chmod 640 t/link t/none t/program", "chmod -R u+s,+t top", "chmod -R 755 t", "chgrp -R $physics t", "chgrp -R 0 t", "chgrp $physics t/link",
		"setfacl -R -m u:504:rX,d:g:$physics:rwX t", "chmod -R g=u t", "setfacl -m d:u:504:r t/plain", "setfacl -R -n -m u:504:rwx -d -m u:504:r top/",
		"setfacl -R -m u:504:x top", "setfacl -R -x u:504 t", "setfacl -m u:777:r t/plain", "setfacl -R -k t/sub", "setfacl -R -b t", "chmod -R a-x t/closed t/sub",
	} {
		m.expect(localAda, home, `physics=$(stat -c %g probe); set +e
			run() { cd $1; $2 `+line+` 2>/dev/null; echo failed=$(($? > 0)); find . -printf '%p %m %G\n' 2>/dev/null | sort; find . 2>/dev/null | sort | xargs getfacl -n 2>/dev/null; }
			(run ours twinfs) >ours.left; (run theirs) >theirs.left; diff -U9 ours.left theirs.left`, ok)
	}
	m.expect(localCarol, home, "twinfs chmod --json -R 777 ours/outside", failed, home+"/ours/outside: ", "not permitted", `"failed":1`)
	m.expect(stranger, home, "twinfs setfacl -m o:rw ours/outside", failed, "not permitted")
	m.expect(localAda, home, "mkdir -p v/frozen v/live; twinfs immutable on v/frozen; twinfs chmod -R 700 v || stat -c live=%a v/live", "failed for 1 file", "live=700")
	m.expect(localAda, home, "twinfs chmod -w probe", failed, "write --")
	m.expect(localAda, home, "twinfs setfacl -m u:nobody-at-all:r probe", failed, "neither this machine nor the grid")
}

func TestANameThatMeansTwoPeopleIsRefused(t *testing.T) {
	g, m, here, _ := startTwoCentres(t)
	g.Run("user", "add", "daemon") // which every machine has too
	m.expect(localAda, here+"/ada", "twinfs setfacl -m u:daemon:r .", failed, "is not the grid's")
}

func TestLsAndMvTakeAMountsPaths(t *testing.T) {
	_, m, here, _ := startTwoCentres(t)
	home := here + "/ada"
	m.expect(localAda, home, sampleTree+"; twinfs ls -lR t; twinfs ls -n outside; twinfs ls --json outside", ok, home+"/t/sub/deep:", "-> ../outside", " 501 ", `"user":"ada"`)
	m.expect(localCarol, "/", "twinfs ls "+home, failed, denied)
	m.expect(localCarol, "/", "twinfs mv "+home+"/outside "+here, failed, denied)
	m.expect(localAda, home, "twinfs mv t/plain t/link t/sub; twinfs mv t u; cat u/sub/plain; readlink u/sub/link; test ! -e t", ok, "../outside")
	m.expect(localAda, home, "ln -s "+home+"/outside whole; twinfs mv whole outside", failed, "same file")
	// To the kernel this link leads nowhere, though the grid has such a directory.
	m.expect(localAda, home, "ln -s /ada/u astray; twinfs ls astray", ok, "!program")
	m.expect(localAda, home, "twinfs mv outside astray; cat astray; test ! -e u/outside", ok)
	m.expect(localAda, home, "twinfs mv astray /tmp", failed, "not on the mount")
}

func TestAColleagueAtAnotherCentreGetsJustWhatIsShared(t *testing.T) {
	g, m, here, there := startTwoCentres(t)
	home, far := here+"/ada", there+"/ada"
	const rights = "find t ! -name 'new*' ! -type l | sort | xargs getfacl -n"
	// Carol's entry is masked. Bob may write one file already, and one directory has a default ACL.
	m.expect(localAda, home, sampleTree+`; setfacl -m u:504:rw t/sub/deep/private; chmod 600 t/sub/deep/private; chmod o= t/plain
		twinfs setfacl -m u:bob:rw t/program; setfacl -d -m o::- t/closed; `+rights+" | grep -v 'user:504' >before", ok)

	m.expect(localAda, home, "twinfs share t --with bob", ok, "is shared with bob, to read", "cannot yet pass through "+home, "twinfs setfacl -m u:bob:x "+home)
	m.expect(localBob, "/", "cat "+far+"/t/plain", denied)
	m.expect(localAda, home, "twinfs setfacl -m u:bob:x,u:carol:x .; twinfs share t --with bob --json; chmod 600 outside", ok, `"blocked_by":[]`, `"changed":0`)
	m.expect(localAda, home, "umask 077; mkdir t/sub/newdir; echo later >t/sub/newdir/new", ok)
	m.expect(localBob, far, "cat t/plain t/sub/deep/private t/sub/newdir/new; ls t/closed; test -w t/program", ok, "later")
	m.expect(localBob, far, "cat t/link", denied)
	m.expect(localBob, far, "echo x >>t/plain", denied)
	m.expect(localCarol, home, "cat t/sub/deep/private", denied)

	m.expect(localAda, home, "twinfs share t/sub --with bob --write; twinfs share t/sub/deep --with group:physics; twinfs share t --list -R", ok,
		"bob            read            whole  "+home+"/t\n", "read and write  whole  "+home+"/t/sub\n", "group:physics")
	m.expect(localBob, far, "umask 077; mkdir t/sub/newbobs; echo his >t/sub/newbobs/newfile", ok)
	m.expect(localAda, home, "cat t/sub/newbobs/newfile", ok, "his")
	m.expect(localAda, home, "umask 077; echo later >t/sub/deep/new", ok)
	m.expect(localCarol, home, "cat t/sub/deep/new", ok)
	for _, line := range []string{"share t/sub --with carol", "share t/sub --remove bob", "setfacl -m u:carol:r t/sub"} {
		m.expect(localBob, far, "twinfs "+line, failed, "not permitted")
	}
	g.Run("credential", "issue", "user/bob")
	if err := g.ClientOf("bob", gridtest.North).RemoveXattr(t.Context(), "/ada/t/sub", wire.SharesXattr); !errors.Is(err, syscall.EPERM) {
		t.Errorf("Bob's removal of the mark gave %v", err)
	}
	m.expect(localAda, home, "cp -a t/closed copy; twinfs share copy --remove bob", failed, "is not shared with bob")
	m.expect(localAda, home, "twinfs share t/closed --remove bob", failed, "only as part of "+home+"/t;")
	m.expect(localAda, home, "twinfs share t --with nobody-at-all", failed, "has no user")

	m.expect(localAda, home, "twinfs share t --remove bob", ok, "no longer shared")
	m.expect(localBob, far, "echo x >>t/sub/deep/private; test -w t/program; ! ls t/closed", ok)
	m.expect(localAda, home, "twinfs share t/sub --remove bob; twinfs share t/sub/deep --remove group:physics; twinfs share t --list -R", ok, "bob owns 2 files", "has no shares")
	m.expect(localAda, home, rights+" | grep -v 'user:504' | diff before -; getfacl -n t/sub/newdir t/sub/newdir/new", ok, "!mask", "!default")
	m.expect(localBob, far, "cat t/sub/deep/private", denied)
}

func TestAShareThatFailedInPartIsFinishedByTheSameCommand(t *testing.T) {
	g, m, here, there := startTwoCentres(t)
	home, admin := here+"/ada", g.Client(gridtest.North)
	m.expect(localAda, home, "chmod 711 .; umask 077; mkdir -p t/sub; echo a >t/a; echo b >t/sub/b", ok)
	info, err := admin.Stat(t.Context(), "/ada/t/sub")
	succeed(t, err)
	withoutSub := func(script string, words ...string) {
		succeed(t, admin.Chown(t.Context(), "/ada/t/sub", 0, -1))
		m.expect(localAda, home, "twinfs share t "+script+" || twinfs share t --list", append(words, home+"/t/sub: ")...)
		succeed(t, admin.Chown(t.Context(), "/ada/t/sub", info.UID(), -1))
	}
	withoutSub("--with bob", "unfinished")
	m.expect(localAda, home, "twinfs share t --with bob; twinfs share t --list", ok, "whole")
	m.expect(localBob, there+"/ada", "cat t/a t/sub/b", ok)
	withoutSub("--remove bob", "partly removed")
	m.expect(localAda, home, "twinfs share t --remove bob; getfacl -Rs t", ok, "!# file")
}

func TestRightsAreSetOnlyIfTheyAreStillWhatWasRead(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	_, c := gridtest.StartQuickGrid(t)
	ctx := t.Context()
	succeed(t, c.Mkdir(ctx, "/d", 0o755))
	e, err := c.Find(ctx, "/d", false)
	succeed(t, err)
	succeed(t, c.Chmod(ctx, "/d", 0o700))
	succeed(t, e.SwapXattr(ctx, wire.SharesXattr, nil, []byte("first")))
	open := acl.OfMode(0o777).Xattr()
	for what, err := range map[string]error{
		"mode":        e.SwapMode(ctx, 0o775),
		"access ACL":  e.SwapXattr(ctx, acl.AccessXattr, acl.OfMode(0o755).Xattr(), open),
		"default ACL": e.SwapXattr(ctx, acl.DefaultXattr, open, open),
		"mark":        e.SwapXattr(ctx, wire.SharesXattr, nil, []byte("second")),
	} {
		if !errors.Is(err, client.ErrChanged) {
			t.Errorf("a change of the %s that was overtaken gave %v", what, err)
		}
	}
	if info, err := c.Stat(ctx, "/d"); err != nil || info.Mode() != os.ModeDir|0o700 {
		t.Errorf("the directory is %v: %v", info, err)
	}
}

func TestX4582AnImmutablePartDoesNotKeepTheRestShared(t *testing.T) {
	gridtest.Long(t)
	_, m, here, there := startTwoCentres(t)
	home := here + "/ada"
	m.expect(localAda, home, "chmod 711 .; umask 077; mkdir -p t/env t/sub; touch t/env/f t/sub/g; twinfs share t --with bob; twinfs immutable on t/env", ok)
	m.expect(localAda, home, "twinfs share t --remove bob", failed, home+"/t/env/f: the tree is immutable", "it failed for 2 files, and did the rest")
	m.expect(localAda, home, "getfacl -Rs t/sub; twinfs share t --list", ok, "!# file", "partly removed")
	m.expect(localBob, there+"/ada", "cat t/sub/g", denied)
	m.expect(localAda, home, "twinfs chmod -R --json g+r t", failed, `"changed":3`, `"failed":2`)
}

func TestX4585RemovingAShareOpensNoFileThatWasClosedByName(t *testing.T) {
	gridtest.Long(t)
	_, m, here, there := startTwoCentres(t)
	home := here + "/ada"
	m.expect(localAda, home, "chmod 711 .; umask 022; mkdir t; touch t/open t/closed; twinfs share t --with bob; twinfs setfacl -m u:bob:- t/closed", ok)
	m.expect(localBob, there+"/ada", "cat t/closed", denied)
	m.expect(localAda, home, "twinfs share t --remove bob; getfacl -s t t/open", ok, "!# file")
	m.expect(localBob, there+"/ada", "cat t/closed", denied)
}
