package access

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/test/gridtest"
)

// The numbers that a centre has for the users.
const localAda, localBob = 501, 502

// A loginNode is a centre's machine with a mount, whose users have no credential. Ada owns the project /ada.
type loginNode struct {
	*world
	bin, top string
}

// run runs a script in the project, with $S for its snapshots and $W for a local folder. In the script,
// `fails WORDS COMMAND...` demands that the command fail and say those words.
func (n loginNode) run(t *testing.T, uid uint32, script string) {
	t.Helper()
	const prelude = `cd "$P"; S=.twinfs-snapshots; W=$(mktemp -d); set -x
fails() { words=$1; shift; if said=$("$@" 2>&1); then return 1; fi; grep -qi -- "$words" <<<"$said"; }
`
	cmd := exec.Command("bash", "-euo", "pipefail", "-c", prelude+script)
	cmd.Dir, cmd.Env = "/", []string{"PATH=" + n.bin + ":" + os.Getenv("PATH"), "HOME=/nonexistent", "P=" + n.top + "/ada", "TMPDIR=" + n.bin}
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uid, Gid: uid}}
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("uid %d: %v, after\n%s", uid, err, out[max(0, len(out)-1500):])
	}
}

func newLoginNode(t *testing.T) loginNode {
	n := loginNode{world: newWorld(t, time.Hour), bin: t.TempDir()}
	grid := n.Config()
	grid.Issuers[0].Scopes = []string{"storage.read:/ada", "storage.modify:/ada"}
	succeed(t, grid.Save())
	succeed(t, n.ClientOf("ada", gridtest.North).Mkdir(t.Context(), "/ada", 0o755))
	for _, line := range []string{
		"centre add harwell", fmt.Sprint("centre map harwell ada ", localAda), fmt.Sprint("centre map harwell bob ", localBob),
		"credential issue centre/harwell", "quota set project /ada --scratch",
	} {
		n.Run(strings.Fields(line)...)
	}
	n.top = n.AddMount(gridtest.South, "--credential=harwell")
	succeed(t, exec.Command("cp", gridtest.Binary(t), filepath.Join(n.bin, "twinfs")).Run())
	succeed(t, errors.Join(os.Chmod(filepath.Dir(n.bin), 0o755), os.Chmod(n.bin, 0o777)))
	return n
}

func TestSnapshotsThroughEveryWayIn(t *testing.T) {
	t.Parallel()
	gridtest.Long(t)
	gridtest.Need(t, "chromium", "rsync", "curl", "setfattr")
	if gridtest.NeedFUSE(t); os.Geteuid() != 0 {
		gridtest.Skip(t, "acting as several users needs root")
	}
	n := newLoginNode(t)
	n.run(t, localAda, `
mkdir -p run/deep/er gone/below; mkdir -m 777 group; echo first >notes; setfattr -n user.tag -v then notes
head -c 300000 /dev/urandom >run/large; echo twin >run/a; ln run/a run/deep/b; ln -s ../notes run/link; echo x >gone/below/f
printf '#!/bin/sh\necho ran\n' >run/job; chmod +x run/job; (umask 077; echo hush >secret); echo x >turns
for name in $'new\nline' -rf 'a\tb' $'\xff\xfe' '"é"'; do echo odd >"./$name"; done
cp -a . $TMPDIR/then; twinfs snapshot create . paper --until $(date -d "next year" +%F); twinfs snapshot create "$P" base
echo later >notes; setfattr -n user.tag -v now notes; echo more >>run/large; rm -r gone turns run/deep/er ./-rf; mkdir turns; chmod 644 secret
for name in $'new\nline' 'a\tb' $'\xff\xfe' turns/--help; do echo changed >"./$name"; done`)
	for _, step := range []struct {
		name string
		test func(*testing.T)
	}{
		{"stock tools", n.testTools}, {"changes are refused", n.testRefusals}, {"commands", n.testCommands}, {"the runbook's backup", n.testBackup},
		{"Go, WebDAV and S3", n.testClients}, {"restoring", n.testRestoring}, {"the browser", n.testBrowser}, {"operators", n.testOperators},
	} {
		t.Run(step.name, step.test)
	}
	n.Run("fsck")
}

func (n loginNode) testTools(t *testing.T) {
	n.run(t, localAda, `
test "$(ls $S | xargs)" = "base paper"; test -z "$(find . -name '.twinfs-*')"
diff -r $TMPDIR/then $S/paper; fails later diff $S/paper/notes notes; test "$($S/paper/run/job)" = ran
test "$(getfattr --only-values -n user.tag $S/paper/notes)" = then
test "$(getfattr --only-values -n user.twinfs.sites $S/paper/run/large)" = northgate,southmere
list() (cd $1; find . -mindepth 1 -printf '%p %M %T@ %l\n' -type f -printf '%p %n %s\n' | sort)
cp -a $S/paper $W/cp; rsync -aH $S/paper/ $W/rsync; mkdir $W/tar; tar -c --format=posix -C $S/paper . | tar -xp -C $W/tar
for copy in $W/*; do diff -r $TMPDIR/then $copy; done
for copy in $S/paper $W/cp $W/tar; do diff -a <(list $TMPDIR/then) <(list $copy); done; test $W/rsync/run/a -ef $W/rsync/run/deep/b
test -z "$(find . $S ! -name b -printf '%i\n' | sort | uniq -d)"
test "$(du -sk run $S/paper/run $S/base/run | awk '$1 > 290' | wc -l)" = 3
test "$(cd $S/paper/run; /bin/pwd)" = "$P/$S/paper/run"

# A name that is given again shows the new snapshot at once, and the old one fails.
twinfs snapshot create . again; cat $S/again/notes; exec 7<$S/again/run; twinfs snapshot delete . again; fails 'no such' ls $S/again
echo the latest >notes; twinfs snapshot create . again; test $(stat -c %s $S/again/notes) = 11; grep latest $S/again/notes
fails stale ls /proc/self/fd/7/; twinfs snapshot delete . again`)
	n.run(t, localBob, `grep first $S/paper/notes; cat secret; fails denied cat $S/paper/secret; fails denied twinfs cp $S/paper/secret $W/`)

	// A mount that has leased a directory must not answer for that directory in a snapshot.
	for _, n.top = range []string{n.top, n.AddMount(gridtest.North, "--credential=harwell", "--write-behind")} {
		n.run(t, localAda, `
mkdir mine; touch mine/{1..9}; echo kept >mine/old; twinfs snapshot create . leased; rm mine/old; twinfs snapshot create . between
touch mine/new{1..9}; grep kept $S/leased/mine/old; test ! -e $S/leased/mine/new9; test $(ls $S/leased/mine | wc -l) = 10
twinfs snapshot restore mine --from leased; grep kept mine/old; rm -r mine; twinfs snapshot delete . leased; twinfs snapshot delete . between`)
	}
}

func (n loginNode) testRefusals(t *testing.T) {
	n.run(t, localAda, `
cd $S/paper
for change in 'touch new' 'touch notes' 'rm -f notes' 'mkdir d' 'rmdir run/deep/er' 'mv notes x' 'chmod 0 notes' 'truncate -s 0 notes' 'ln -s a b' \
  'setfattr -n user.a notes' 'mkdir ../new' 'rmdir ../base' 'mv ../base ../other' "mv notes $P/out" 'twinfs rm notes' 'twinfs rm -r run' 'twinfs cp notes copy'
do fails read-only $change; done
fails cross-device ln notes $P/out; diff -r $TMPDIR/then .; cd $P; test ! -e out

for name in '' . .. a/b $'\xff' $'a\nb' $(printf %0300d 0); do fails name twinfs snapshot create . "$name"; done
fails exists twinfs snapshot create . paper; fails project twinfs snapshot create run inner
for line in 'delete . nil' 'diff . nil' 'diff . paper nil' 'lock . nil --keep 1d' 'restore notes --from nil'; do fails 'snapshot.*nil' twinfs snapshot $line; done
fails empty twinfs snapshot diff . paper ''; fails 'to come' twinfs snapshot create . old --until 2001-01-01
for line in 'delete . paper' 'unlock . paper' 'lock . paper --keep 1d' 'allow . 1TiB'; do fails administrator twinfs snapshot $line; done
test "$(ls $S | xargs)" = "base paper"`)
	n.run(t, localBob, `fails owner twinfs snapshot create . his; fails owner twinfs snapshot delete . base`)
	if out, err := n.Try("mount", t.TempDir(), "--subdir=/ada/.twinfs-snapshots/paper"); !strings.Contains(fmt.Sprint(out, err), "is in a snapshot") {
		t.Errorf("mounting a snapshot gave %v: %s", err, out)
	}
	n.top = n.AddMount(gridtest.North) // whose administrator's credential is not its users'
	n.run(t, localBob, `fails administrator twinfs snapshot delete . paper`)
}

func (n loginNode) testCommands(t *testing.T) {
	n.run(t, localAda, `
twinfs cp -r $S/paper $W/cp; twinfs sync --numeric-ids $S/paper ../synced; diff -r $TMPDIR/then $W/cp; diff -r $TMPDIR/then ../synced
(cd $S/paper; twinfs sum -r .) >$W/sums; (cd $TMPDIR/then; sha256sum -c $W/sums)
twinfs find $S/paper -name f | grep gone/below/f; twinfs stat --json $S/paper/notes | grep "\"inode\":$(stat -c %i $S/paper/notes),"
twinfs du --json $S/paper | grep '"bytes":300059,'; twinfs du --json $S | grep '"bytes":600118,'
twinfs snapshot list run | grep 'paper .* ada '; twinfs snapshot list --json $S/paper | grep "\"path\":\"$P/$S/base\""
twinfs snapshot diff . paper >$W/diff; grep -Fx 'removed   ./gone/below/f' $W/diff; grep -Fx 'modified  "./new\nline"' $W/diff
twinfs snapshot diff . paper --json | grep '"path_base64":"Li///g=="'; test -z "$(twinfs snapshot diff . paper base)"
twinfs cp $S/paper/notes notes; grep first notes; echo later >notes`)
	equal(t, "the listing", n.Run("ls", "/ada/.twinfs-snapshots/paper/gone"), "below\n")
}

// backupSteps returns the runbook's lines as they are written.
func backupSteps(t *testing.T) string {
	runbook, err := os.ReadFile("../../docs/runbook.md")
	succeed(t, err)
	return strings.Join(regexp.MustCompile(`(?m)^    .*\$(NEW|OLD).*$`).FindAllString(string(runbook), -1), "\n")
}

func TestX3873ABackupRevivesNoAttributeOfADirectory(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	gridtest.Need(t, "python3", "setfattr")
	if gridtest.NeedFUSE(t); os.Geteuid() != 0 {
		gridtest.Skip(t, "acting as several users needs root")
	}
	newLoginNode(t).run(t, localAda, `OLD=base NEW=next TO=$W/to; mkdir run; setfattr -n user.approved -v yes run; cp -a . $TO
twinfs snapshot create . base; setfattr -x user.approved run; cd $W; getfattr -n user.approved to/run
`+backupSteps(t)+`
fails 'no such attribute' getfattr -n user.approved to/run`)
}

func TestX4230ABackupRestoresTheTimesOfDirectories(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	gridtest.Need(t, "python3")
	if gridtest.NeedFUSE(t); os.Geteuid() != 0 {
		gridtest.Skip(t, "acting as several users needs root")
	}
	newLoginNode(t).run(t, localAda, `OLD=base NEW=next TO=$W/to; mkdir touched 'written in' emptied; touch 'written in/f' emptied/f; cp -a . $TO
twinfs snapshot create . base; touch -d '2020-01-01 00:00:00.25' touched; echo new >'written in/f'; rm emptied/f; cd $W
`+backupSteps(t)+`
for d in . touched 'written in' emptied; do test "$(stat -c %y "$TO/$d")" = "$(stat -c %y "$P/$d")"; done`)
}

func (n loginNode) testBackup(t *testing.T) {
	n.run(t, localAda, `OLD=base NEW=next TO=$W/to; cd $W; mkdir to; tar -c -C $P/$S/base . | tar -xp -C to
`+backupSteps(t)+`
diff -r $TO $P; test $(stat -c %a $TO/secret) = 644; fails 'not found' tar -tf next.tar ./run/job`)
}

func (n loginNode) testClients(t *testing.T) {
	const paper = "/ada/.twinfs-snapshots/paper"
	ctx, ada := t.Context(), n.ClientOf("ada", gridtest.South)
	text, err := ada.ReadFile(ctx, paper+"/run/link")
	succeed(t, err)
	equal(t, "what the link leads to", string(text), "first\n")
	_, opening := ada.OpenFile(ctx, paper+"/notes", os.O_WRONLY, 0)
	for i, err := range []error{opening, ada.WriteFile(ctx, paper+"/new", nil, 0o644), ada.Chmod(ctx, paper+"/notes", 0), ada.Rename(ctx, "/ada/notes", paper+"/x")} {
		if !errors.Is(err, syscall.EROFS) || errors.Is(err, client.ErrReadOnly) {
			t.Errorf("change %d gave %v", i, err)
		}
	}

	web := n.visit(t, gridtest.North, "ada")
	web.holds(paper+"/notes", "first\n")
	equal(t, "whether a deleted folder is listed", strings.Contains(web.want(207, "PROPFIND "+paper, "", "Depth: 1").body, paper+"/gone"), true)
	for _, request := range []string{"PUT " + paper + "/notes", "DELETE " + paper + "/run", "DELETE " + paper, "MKCOL " + paper + "/new", "MOVE " + paper + "/notes"} {
		web.want(403, request, "", "Destination: /ada/moved")
	}
	web.want(204, "COPY "+paper+"/notes", "", "Destination: /ada/notes")
	web.holds("/ada/notes", "first\n")
	web.want(204, "PUT /ada/notes", "later\n")
	n.visit(t, gridtest.South, "bob").want(403, "GET "+paper+"/secret", "")
	reader := n.bearer(t, n.issuer.Token(claims{"scope": "storage.read:/ada"}))
	reader.holds(paper+"/notes", "first\n")
	reader.want(403, "POST "+paper+"/notes?do=restore-snapshot", "")
	var link struct{ URL string }
	succeed(t, json.Unmarshal([]byte(web.want(200, "POST /ada?do=share&for=1h", "").body), &link))
	n.visit(t, gridtest.North, "").want(403, "GET "+strings.TrimPrefix(link.URL, web.url)+"/.twinfs-snapshots/paper/notes", "")

	var key struct{ ID, Secret, Region string }
	succeed(t, json.Unmarshal([]byte(n.Run("s3", "key", "create", "--credential", "ada", "--root", "/", "--json")), &key))
	certificate, _ := n.Config().WebCertificate("northgate-s3")
	endpoint := n.Status().S3["northgate-s3"]
	for _, step := range [][3]string{
		{"PUT", paper + "/notes", "AccessDenied"}, {"DELETE", paper + "/notes", "AccessDenied"}, {"GET", paper + "/notes", "first\n"},
		{"GET", "/ada?list-type=2&prefix=.twinfs-snapshots%2Fpaper%2Fgone%2F", "<Key>.twinfs-snapshots/paper/gone/below/f</Key>"},
	} {
		out, err := exec.Command("curl", "-sS", "--noproxy", "*", "--cacert", certificate, "--aws-sigv4", "aws:amz:"+key.Region+":s3", "-u", key.ID+":"+key.Secret,
			"-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "-H", "Content-Length: 0", "-X", step[0], endpoint+step[1]).CombinedOutput()
		if err != nil || !strings.Contains(string(out), step[2]) {
			t.Errorf("over S3, %q gave %v: %s", step, err, out)
		}
	}
}

func (n loginNode) testRestoring(t *testing.T) {
	n.run(t, localBob, `mkdir -m 700 group/his; echo his >group/his/work`)
	n.run(t, localAda, `twinfs snapshot create . all`)
	n.run(t, localBob, `echo spoilt >group/his/work`)
	n.run(t, localAda, `fails denied twinfs snapshot restore twinfs:/ada/group/his/work --from all
twinfs snapshot restore twinfs:/ada/group/his --from all; fails denied cat group/his/work`)
	n.run(t, localBob, `grep his group/his/work; rm -r group/his; fails 'denied\|permitted' twinfs snapshot restore notes --from paper`)
	n.run(t, localAda, `
twinfs snapshot restore gone/below/f --from paper; twinfs snapshot restore $S/paper/run --json | grep '"left":0'
diff -r $TMPDIR/then/gone gone; diff -r --no-dereference $TMPDIR/then/run run; grep later notes
fails 'no such' twinfs snapshot restore never --from paper; twinfs snapshot restore group --from all; twinfs snapshot delete . all`)
	n.run(t, localBob, `grep his group/his/work`)

	// What has been moved out of the tree stays where it is, and comes back as a copy.
	n.run(t, localAda, `
mkdir -p tree/sub/deep out; cd tree; echo one >f; setfattr -n user.tag -v then f; chmod 640 f; ln -s f link; mkfifo pipe; touch sub/{1..40}
echo two >sub/deep/g; echo three >sub/deleted; truncate -s 1G sparse; echo end >>sparse; truncate -s 2G sparse; chmod 555 sub/deep; cd ..
twinfs snapshot create . moves; mv tree/* out; echo edited >out/f; echo newer >tree/f; rm out/sub/deleted
twinfs snapshot restore tree --from moves; test $(du -k tree/sparse | cut -f1) -lt 99; test $(tail -c 1G tree/sparse | head -c 3) = end
list() (cd $1; find . -printf '%p %M %U %G %l\n' -type f -printf '%p %T@ %s\n' | sort)
diff <(list $S/moves/tree) <(list tree); diff -r $S/moves/tree/sub tree/sub; grep one tree/f; grep edited out/f
test "$(getfattr --only-values -n user.tag tree/f)" = then; twinfs trash list tree | grep tree/f
for again in f link sub; do twinfs snapshot restore tree/$again --from moves --json | grep '"restored":0'; done
chmod -R u+w tree out; rm -r tree/sub; twinfs snapshot restore tree/sub/deep/g --from moves; grep two tree/sub/deep/g; test "$(ls tree/sub)" = deep
chmod -R u+w tree; rm -r tree out; twinfs snapshot delete . moves`)
}

func (n loginNode) testBrowser(t *testing.T) {
	n.run(t, localAda, `
twinfs snapshot delete . next; mv notes renamed; for i in {1..19} "20 é <b>#50%?"; do twinfs snapshot create . "s$i"; done
rm -r gone run; mkdir run; echo newest >renamed`)
	web, p := n.visit(t, gridtest.North, "ada"), newPerson(t)
	p.signsIn(n.world, web.url)

	p.do(chromedp.Navigate(web.url + "/ada/renamed"))
	p.click("Earlier versions")
	p.sees("This project has 21 snapshots", "s20")
	p.seesNo("None of yours")
	p.click("Show older snapshots")
	p.sees("paper", "nothing at this path")
	p.looks("snapshots")
	p.click("Restore")
	p.sees("A file has this name now")
	web.holds("/ada/renamed", "newest\n")
	p.click("Replace")
	p.seesNo("Replace")
	web.holds("/ada/renamed", "later\n")

	p.do(chromedp.Navigate(web.url + "/ada/gone"))
	p.click("Look in the snapshots")
	p.click("Restore")
	p.sees("below")
	web.holds("/ada/gone/below/f", "x\n")

	p.do(chromedp.Navigate(web.url + "/ada/run"))
	p.click("Deleted files")
	p.click("Open")
	p.sees("This is the snapshot s20 é <b>#50%?", "large")
	p.seesNo("Upload")
	p.looks("in-a-snapshot")
	p.click("Restore this folder")
	p.click("Replace")
	p.sees("Upload", "large")
	web.holds("/ada/run/deep/b", "twin\n")
}

func (n loginNode) testOperators(t *testing.T) {
	n.Run("user", "add", "cleo", "--home", "/home/cleo")
	n.Run("user", "add", "dan", "--home", "/home/dan", "--scratch")
	n.run(t, localAda, `seq 9999 >count; twinfs snapshot create . counted; : >count`)
	n.Run("snapshot", "allow", "/ada", "1KiB")
	n.WaitFor("the spent allowance to show", func(r *status.Report) bool {
		return r.Snapshots != nil && r.Snapshots.OverAllowance == 1 && r.Snapshots.KeptBytes > 0
	})
	n.run(t, localAda, `fails allowance twinfs snapshot create . more`)
	for line, want := range map[string][]string{
		"snapshot schedule -r /": {"/home/cleo gets a snapshot every 1d, kept for 7d", "/home/dan has no schedule", "No more are taken"},
		"status":                 {"cut back in 1 project"},
		"top -n 100":             {filepath.Base(n.top) + " at "},
	} {
		out := n.Run(strings.Fields(line)...)
		for _, words := range want {
			if !strings.Contains(out, words) {
				t.Errorf("twinfs %s lacks %q:\n%s", line, words, out)
			}
		}
	}
	n.Run("snapshot", "delete", "/ada", "paper")
	n.Run("trash", "on", "/home")
	n.Run("quota", "set", "project", "/home", "--bytes", "1GiB")
	n.Run("user", "add", "eve", "--home", "/home/eve")
	for home, top := range map[string]string{"/home/cleo": "/home/cleo", "/home/eve": "/home"} {
		if p, err := n.Client(gridtest.North).ProjectOf(t.Context(), home); err != nil || p.Path != top || p.Trash == 0 {
			t.Errorf("the project of %s is %+v: %v", home, p, err)
		}
	}
	n.Run("snapshot", "create", "/home/cleo", "locked", "--keep", "1d")
	if out, err := n.Try("rm", "-r", "/home/cleo"); !strings.Contains(fmt.Sprint(out, err), "snapshot delete --all") {
		t.Errorf("removing a project that has a snapshot gave %v: %s", err, out)
	}
	n.Run("snapshot", "delete", "/home/cleo", "--all")
	n.Run("rm", "-r", "/home/cleo")
}
