package commands

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/twinfs/twinfs/internal/admin/provision/ports"
	"github.com/twinfs/twinfs/test/gridtest"
)

// The numbers of a centre's users. The grid has no account for the stranger.
const localAda, localBob, stranger = 501, 502, 503

// A machine has several users, who can run twinfs but have no configuration and no credential.
type machine struct {
	*testing.T
	bin string
}

func newMachine(t *testing.T) machine {
	m := machine{t, t.TempDir()}
	program, err := os.ReadFile(gridtest.Binary(t))
	succeed(t, err)
	syscall.ForkLock.RLock() // a child that inherited the descriptor would make the file busy
	err = os.WriteFile(filepath.Join(m.bin, "twinfs"), program, 0o755)
	syscall.ForkLock.RUnlock()
	succeed(t, err)
	succeed(t, os.Chmod(filepath.Dir(m.bin), 0o755))
	return m
}

// expect runs a script as a user, in a directory. Its output must have each of the words, or lack one that starts with "!".
func (m machine) expect(uid uint32, dir, script string, words ...string) {
	m.Helper()
	cmd := exec.Command("sh", "-c", `(set -e; cd "$0"; `+script+`); echo "exit $?"`, dir)
	cmd.Dir, cmd.Env = "/", []string{"PATH=" + m.bin + ":" + os.Getenv("PATH"), "HOME=/nonexistent"}
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uid, Gid: uid}}
	out, err := cmd.CombinedOutput()
	for _, word := range words {
		if word, lack := strings.CutPrefix(word, "!"); err != nil || strings.Contains(string(out), word) == lack {
			m.Errorf("uid %d: %s: %q should be there: %v, in (%v)\n%s", uid, script, word, !lack, err, out)
		}
	}
}

func TestADeploymentIsClosedAndItsUsersNeedNoCredential(t *testing.T) {
	t.Parallel()
	if gridtest.NeedFUSE(t); os.Geteuid() != 0 {
		gridtest.Skip(t, "acting as several users needs root")
	}
	g := gridtest.Start(t, "--stores=2", "--rtt=1ms", "--mounts=0", "--set=open_root=false")
	for _, line := range []string{
		"user add ada --home /home/ada", "user add bob --home /home/bob", "centre add harwell",
		fmt.Sprint("centre map harwell ada ", localAda), fmt.Sprint("centre map harwell bob ", localBob),
		"credential issue centre/harwell", "credential issue user/ada",
		"quota set user ada --bytes 3GiB", "quota set user bob --bytes 5GiB", "trash on /home",
	} {
		g.Run(strings.Fields(line)...)
	}
	var reserved ports.Set
	defer reserved.Release()
	metrics, err := reserved.Any()
	succeed(t, err)
	top := g.AddMount(gridtest.South, "--credential=harwell", "--metrics", metrics)
	const ok, failed, denied = "exit 0", "!exit 0", "ermission denied"
	m := newMachine(t)

	t.Run("only an account may write, and not at the top", func(t *testing.T) {
		m := machine{t, m.bin}
		m.expect(localAda, top, "mkdir squat", denied)
		m.expect(localAda, top, "mkdir -m 777 home/ada/open; chmod 711 home/ada; echo x >home/ada/open/f; chmod 666 home/ada/open/f", ok)
		for _, uid := range []uint32{stranger, 0} {
			m.expect(uid, top, "cat home/ada/open/f", ok)
			m.expect(uid, top, "touch home/ada/open/new", denied)
			m.expect(uid, top, "echo >>home/ada/open/f", denied)
		}
		m.expect(localAda, top, "chmod 700 home/ada", ok)
	})
	t.Run("commands go through the mount as their user", func(t *testing.T) {
		m := machine{t, m.bin}
		m.expect(localAda, top, "twinfs whoami", ok, "user/ada", "centre/harwell")
		m.expect(stranger, top, "twinfs whoami", ok, "nobody")
		m.expect(localAda, top, "twinfs status; twinfs status --json", ok, "two-site:", `"mode":"two-site"`)
		m.expect(localAda, top, "twinfs quota", ok, "ada", "3.0 GiB", "!5.0 GiB")
		m.expect(localAda, "/", "twinfs quota "+top+"/home/ada", ok, top+"/home")
		m.expect(localAda, top+"/home/ada", "echo precious >diary; rm diary; twinfs trash list .", ok, top+"/home/ada/diary")
		m.expect(localBob, top, "twinfs trash list", ok, "!diary")
		m.expect(localBob, top, "twinfs trash restore home/ada/diary home/bob/stolen", failed)
		m.expect(localAda, top, "twinfs trash off home", failed, "administrator")
		m.expect(localAda, "/", "twinfs trash restore "+top+"/home/ada/diary; cat "+top+"/home/ada/diary", ok, "precious")
		m.expect(localAda, top, "twinfs ls /", failed, "!admin.pem")
		m.expect(localAda, top, "twinfs cat /home/ada/diary --config "+g.ConfigPath(), failed, "no credential", "!admin.pem")
	})
	t.Run("the quick commands take a mount's paths", func(t *testing.T) {
		quickCommandsOnAMount(machine{t, m.bin}, g.AddMount(gridtest.South, "--credential=harwell", "--protect-sticky"))
	})
	t.Run("an administrator's mount lends nobody its rights", func(t *testing.T) {
		machine{t, m.bin}.expect(stranger, g.AddMount(gridtest.North), "twinfs quota; twinfs trash on home", failed, "KIND", "!GiB", "administrator")
	})
	t.Run("root's mount as Ada is not everyone's", func(t *testing.T) {
		m, hers := machine{t, m.bin}, g.AddMount(gridtest.North, "--credential=ada")
		m.expect(0, hers, "cat home/ada/diary; twinfs whoami", ok, "precious", "user/ada")
		m.expect(localBob, "/", "cat "+hers+"/home/ada/diary", denied)
		m.expect(localBob, "/", "twinfs trash list "+hers, failed)
	})
	t.Run("profiles are root's", func(t *testing.T) {
		if _, err := exec.LookPath("curl"); err != nil {
			gridtest.Skip(t, "it needs curl")
		}
		m, fetch := machine{t, m.bin}, "curl -sSf -o /dev/null http://"+metrics
		m.expect(0, "/", fetch+"/debug/pprof/heap", ok)
		m.expect(localAda, "/", fetch+"/debug/pprof/heap", "403")
		m.expect(localAda, "/", fetch+"/metrics", ok)
	})
	t.Run("a mount can be part of the grid, read-only and noexec", func(t *testing.T) {
		m := machine{t, m.bin}
		part := g.AddMount(gridtest.North, "--credential=harwell", "--subdir=/home/ada")
		m.expect(localAda, part, "echo echo ran >job; chmod +x job; ./job; echo x >gone; rm gone; ls; twinfs trash list .", ok, "ran", "diary", part+"/gone")
		m.expect(localAda, top, "cat home/ada/job; test $(stat -c %i home/ada) = $(stat -c %i "+part+")", ok)
		m.expect(localBob, "/", "ls "+part, denied)
		m.expect(localAda, g.AddMount(gridtest.North, "--credential=harwell", "--subdir=/home/ada", "--ino32"), "twinfs trash list .", ok, "gone")
		shut := g.AddMount(gridtest.North, "--credential=harwell", "--subdir=/home", "--ro", "--noexec")
		m.expect(localAda, shut, "cat ada/diary; touch ada/new", "precious", "Read-only")
		m.expect(localAda, shut, "ada/job", denied)
		m.expect(localAda, shut, "twinfs cp ada/diary ada/copy", failed, "read-only")
		m.expect(localAda, part, "twinfs rm -r "+part, failed, "top of the mount")
		m.expect(localAda, shut, "twinfs rm ada/diary", failed, "read-only")
		m.expect(localAda, part, "twinfs cp diary copy; twinfs find . -name copy; cat copy", ok, part+"/copy", "precious")
		m.expect(localAda, shut, "twinfs trash restore ada/gone", failed, "read-only")
		wantRefusal(t, g, "not a directory", "mount", t.TempDir(), "--subdir=/home/ada/job")
	})
}

func quickCommandsOnAMount(m machine, top string) {
	const ok, failed, denied = "exit 0", "!exit 0", "ermission denied"
	local, home := m.TempDir(), top+"/home/ada"
	succeed(m.T, os.Chmod(filepath.Dir(local), 0o755))
	succeed(m.T, os.Chmod(local, 0o777))
	succeed(m.T, os.WriteFile(local+"/roots", []byte("classified"), 0o600))
	m.expect(localAda, local, `mkdir -p t/a/b; for n in $(seq 300); do echo $n >t/a/f$n; done; head -c 3000000 /dev/urandom >t/a/b/large
		truncate -s 1M t/sparse; echo end >>t/sparse; : >t/empty; ln -s a/f1 t/link; ln t/a/f2 t/twin; touch -d 2001-01-01 t/a/f3`, ok)

	m.expect(localAda, local, "twinfs cp -r t "+home+"; diff -r t "+home+"/t; stat -c owner=%u "+home+"/t/empty", ok, fmt.Sprint("owner=", localAda))
	m.expect(localAda, home, "twinfs cp -a t again; twinfs cp -r again "+local+"/back; diff -r "+local+"/t "+local+"/back", ok)
	m.expect(localAda, local, "rm t/a/f4; echo new >t/a/f5; twinfs sync --no-preserve=group -c --delete t "+home+"/t; diff -r t "+home+"/t", ok, "1 deleted")
	m.expect(localAda, home, "echo piped | twinfs cp - note; twinfs cp note -; twinfs stat note", ok, "piped", home+"/note", "northgate,southmere")
	m.expect(localAda, home, "twinfs du t/a/b", ok, "2.9 MiB", home+"/t/a/b")
	m.expect(localAda, home, "twinfs find t -type f ! -newer "+local+"/roots -ctime -1 -cnewer "+local+"/roots", ok, home+"/t/a/f3\n", "!f30")

	m.expect(localAda, home, "twinfs write-behind on t; twinfs write-behind status t/a; cp -r t/a t/c; twinfs rm -r t/c", ok, "is on for you in "+home+"/t/a")

	// The mount is root's, and lends neither root's rights nor another user's.
	m.expect(localAda, local, "twinfs cp roots "+home, failed, denied)
	m.expect(localAda, home, "twinfs cp note "+m.bin, failed, denied)
	for _, script := range []string{"cp ada/note bob", "cp -r bob ada/in", "rm ada/note", "find ada -name note", "stat ada/note", "du ada/t"} {
		m.expect(localBob, top+"/home", "twinfs "+script, failed, denied)
	}

	m.expect(localAda, home, "chmod 711 .; mkdir -m 1777 drop", ok)
	m.expect(localBob, home, "ln -s ../note drop/file; ln -s ../t drop/dir", ok)
	m.expect(localAda, home, "chmod 700 .; twinfs cp t/empty drop/file", failed, denied)
	m.expect(localAda, home, "twinfs rm -r drop/dir/a", failed, denied)

	m.expect(localAda, home, "twinfs rm /home/ada/note", failed, "is not on the mount")
	m.expect(localAda, local, "ln -s "+home+"/t way; twinfs rm -r way", failed, "is not on the mount")
	m.expect(localAda, home, "ln -s t way; twinfs rm -r way/", failed, "symbolic link")
	m.expect(localAda, home+"/t", "twinfs rm -r .", failed)
	m.expect(localAda, home, "twinfs rm -r way; diff -r t "+local+"/t; twinfs rm -r t again note; test ! -e t -a ! -L way", ok)
}
