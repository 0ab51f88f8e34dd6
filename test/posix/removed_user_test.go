package posix

import (
	"bufio"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/testing/knownbug"
	"github.com/twinfs/twinfs/test/gridtest"
)

// A centre's mount has one session, which lives on for its other users.
func TestF6ALockIsFreedThoughItsHolderHasLeftTheCentre(t *testing.T) {
	knownbug.Open(t, "F6")
	if gridtest.Need(t, "flock"); os.Geteuid() != 0 {
		gridtest.Skip(t, "acting as another user needs root")
	}
	const silence = 4 * time.Second
	g := gridtest.Start(t, "--stores=2", "--rtt=1ms", "--set=session_timeout="+silence.String())
	for _, line := range []string{"user add ada --uid 2001", "centre add harwell", "centre map harwell ada 501", "credential issue centre/harwell"} {
		g.Run(strings.Fields(line)...)
	}
	mounts := twins{g.AddMount(gridtest.South, "--credential=harwell"), g.Mount(gridtest.North)}
	must(t, os.Chmod(filepath.Dir(mounts.here), 0o755))

	for _, test := range []struct{ name, meanwhile string }{
		{"who stays", "user list"},
		{"who is unmapped", "centre unmap harwell ada"},
	} {
		t.Run(test.name, func(t *testing.T) {
			file := mounts.join(test.name)
			save(t, file.there, "shared")
			holder := script(`exec 3<"$1"; flock 3; echo locked; read line || true`, file.here)
			holder.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 501, Gid: 501}}
			goAhead, inErr := holder.StdinPipe()
			said, outErr := holder.StdoutPipe()
			must(t, errors.Join(inErr, outErr, holder.Start()))
			_, err := bufio.NewReader(said).ReadString('\n')
			must(t, err)
			g.Run(strings.Fields(test.meanwhile)...)
			must(t, errors.Join(goAhead.Close(), holder.Wait()))

			next := open(t, file.there, os.O_RDWR)
			for deadline := time.Now().Add(5 * silence); flock(next, unix.LOCK_EX|unix.LOCK_NB) != nil; time.Sleep(100 * time.Millisecond) {
				if time.Now().After(deadline) {
					t.Fatalf("the file is still locked %v after its holder has exited", 5*silence)
				}
			}
		})
	}
}
