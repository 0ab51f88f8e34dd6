package commands

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/access/treecopy"
	"github.com/twinfs/twinfs/test/gridtest"
)

// awkwardTree makes, as root, a tree with all that an archive copy must keep.
const awkwardTree = `
mkdir -p src/shared/deep src/closed; cd src
echo text > plain; : > empty; echo no > nobody; chmod 0 nobody
echo run > setuid; chown 1001:1002 setuid; chmod 6751 setuid; setfattr -n security.capability -v 0sAQAAAgAgAAAAAAAAAAAAAAAAAAA= setuid
echo acl > listed; chmod 600 listed; setfacl -m u:1003:rw,g:1004:r listed
echo attrs > tagged; setfattr -n user.a -v b tagged; setfattr -n user.none tagged; setfattr -n trusted.c -v d tagged; chmod 444 tagged
echo links > one; ln one shared/two; ln one shared/deep/three
truncate -s 1T sparse; for at in 0 100 100000; do head -c 8192 /dev/urandom | dd of=sparse bs=4096 seek=$at conv=notrunc status=none; done
truncate -s 1G hole; head -c 3000000 /dev/urandom > large
ln -s plain link; chown -h 1001:1002 link; touch -h -d 2001-01-01 link; mkfifo pipe; mknod null c 1 3
chown 1001:1002 shared; chmod 2770 shared; setfacl -m d:g:1004:rwx,u:1003:rx shared; setfattr -n user.d -v e shared
echo inherits > shared/new; echo in > closed/f; chmod 500 closed
`

// listTree prints all that should be the same in a copy.
const listTree = `
cd "$1"
find . ! -type d -printf '%p %y %m %U:%G %n %s %T@ %l\n' -o -printf '%p %m %U:%G %T@\n' | sort
find . | sort | xargs getfattr -h -d -m '^(user|trusted|system)' -e hex
find . -type f -size -10M | sort | xargs md5sum
stat -c '%t:%T' null; dd if=sparse bs=4096 skip=99999 count=4 status=none | md5sum
du -m sparse hole | awk '$1 > 1 { print $2, "is filled" }'
`

func TestAnArchiveCopyKeepsWhatGNUCpDoes(t *testing.T) {
	t.Parallel()
	dir := gridtest.NeedACLs(t)
	g := gridtest.Start(t)
	mount := g.Mount(gridtest.South)
	// Every destination has a default ACL, which must leave no trace on the copies.
	gridtest.RunShell(t, dir, awkwardTree+`cd ..; mkdir out $1/in; setfacl -m d:u:1009:rwx,d:o::rwx out $1/in; cp -a src gnu`, mount)
	wantLike := func(original string, copies ...string) {
		t.Helper()
		want := gridtest.RunShell(t, dir, listTree, original)
		for _, copy := range copies {
			if got := gridtest.RunShell(t, dir, listTree, copy); got != want {
				t.Errorf("%s is\n%s\nand not\n%s", copy, got, want)
			}
		}
	}
	hops := [][2]string{{dir + "/src", "twinfs:/in/a"}, {"twinfs:/in/a", "twinfs:/in/b"}, {"twinfs:/in/b", dir + "/out/c"}}
	copies := []string{mount + "/in/a", mount + "/in/b", "out/c"}
	for _, hop := range hops {
		g.Run("cp", "-a", "--numeric-ids", hop[0], hop[1])
	}
	wantLike("gnu", copies...)
	gridtest.RunShell(t, dir, `getfattr -n security.capability out/c/setuid`) // which a mount does not show

	gridtest.RunShell(t, dir+"/src", `setfacl -b listed; setfacl -k shared; setfacl -m u:1005:- plain; chown 1006:1007 empty setuid closed
		setfattr -x user.a tagged; setfattr -n user.z -v y nobody; chmod 640 one; rm shared/two; ln large shared/two; ln -sfn one link`)
	for _, hop := range hops {
		g.Run("sync", "--numeric-ids", hop[0], hop[1])
		if out := g.Run("sync", "--numeric-ids", "--checksum", "--verbose", hop[0], hop[1]); !strings.HasPrefix(out, "copied 0 files") {
			t.Errorf("a second sync to %s did\n%s", hop[1], out)
		}
	}
	wantLike("src", copies...)
	gridtest.RunShell(t, dir, `! getfattr -n security.capability out/c/setuid`) // the chown took it away

	// A plain copy follows the default ACL, and makes up for the ACL that it drops.
	const plainCopies = `mkdir plain $1/plain; setfacl -m d:g:1009:rwx,d:o::- plain $1/plain; mkdir p; echo > p/f; chmod 755 p; chmod 644 p/f`
	gridtest.RunShell(t, dir, plainCopies+`; cp -r p plain`, mount)
	g.Run("cp", "-r", dir+"/p", dir+"/gnu/listed", "twinfs:/plain")
	g.Run("mkdir", "/plain/made")
	const acls = `cd $1/plain; mkdir -p made; getfacl -n p p/f made`
	if got, want := gridtest.RunShell(t, dir, acls, mount), gridtest.RunShell(t, dir, acls, dir); got != want {
		t.Errorf("under a default ACL, got\n%s\nand not\n%s", got, want)
	}
	if mode := gridtest.RunShell(t, dir, `stat -c %a $1/plain/listed`, mount); mode != "600\n" {
		t.Errorf("a file that its group could not read now has mode %s", mode)
	}
}

func TestAUsersSyncRefusesToLoseAnOwner(t *testing.T) {
	t.Parallel()
	dir := gridtest.NeedACLs(t)
	g, ctx := gridtest.Start(t, "--mounts=0"), t.Context()
	g.Run("user", "add", "ada")
	g.Run("credential", "issue", "user/ada")
	ada, err := client.Dial(ctx, g.Config().Path(), client.Options{Credential: g.Config().Credential("ada")})
	succeed(t, err)
	defer ada.Close()
	gridtest.RunShell(t, dir, `mkdir src; cd src; echo > mine; echo > theirs; chown 4001:4002 theirs; chmod 4664 theirs; setfattr -n trusted.a -v b theirs`)

	err = treecopy.New(ada, treecopy.Options{NumericIDs: true}).Sync(ctx, dir+"/src", "twinfs:/copy")
	_, mine := ada.Stat(ctx, "/copy/mine")
	_, theirs := ada.Stat(ctx, "/copy/theirs")
	if err == nil || !strings.Contains(err.Error(), "--no-preserve=owner,group,xattr") || mine != nil || theirs == nil {
		t.Errorf("sync gave %v, and then the files %v and %v", err, mine, theirs)
	}
	succeed(t, treecopy.New(ada, treecopy.Options{NoPreserve: treecopy.Owner | treecopy.Group | treecopy.Xattrs}).Sync(ctx, dir+"/src", "twinfs:/copy"))
	if info, err := ada.Stat(ctx, "/copy/theirs"); err != nil || info.Mode() != 0o644 {
		t.Errorf("got %v, %v", info, err)
	}
}

func TestACopyToTheGridResumesOnlyItsOwnWork(t *testing.T) {
	t.Parallel()
	g, ctx, dir := gridtest.Start(t, "--mounts=0"), t.Context(), t.TempDir()
	c := g.Client(gridtest.North)
	gridtest.RunShell(t, dir, `mkdir r1 r2; echo 1 > r1/f; echo 2 > r2/f; mkfifo r1/pipe; touch -d 2001-01-01 r?/f r?`)
	copy := func(source string) (treecopy.Totals, error) {
		job := treecopy.New(c, treecopy.Options{Recursive: true})
		err := job.Copy(ctx, []string{dir + source}, "twinfs:/copy")
		return job.Totals(), err
	}
	if _, err := copy("/r1"); err == nil {
		t.Error("a pipe was left out in silence")
	}
	_, err := copy("/r2")
	succeed(t, errors.Join(err, os.Remove(dir+"/r1/pipe")))
	totals, err := copy("/r1")
	marks, _ := c.ListXattr(ctx, "/copy")
	first, _ := c.ReadFile(ctx, "/copy/f")
	second, _ := c.ReadFile(ctx, "/copy/r2/f")
	if err != nil || totals.Unchanged != 1 || len(marks) > 0 || string(first)+string(second) != "1\n2\n" {
		t.Errorf("resuming gave %+v and %v, and left %v, %q and %q", totals, err, marks, first, second)
	}
}
