package slow

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/test/gridtest"
)

// A server must not accept connections until it has no descriptor left for its own disk. These need no
// credential: they say nothing at all. A crowd of honest clients would do the same. Every process may
// have 1,024 files open here, in place of the machine's limit. The writer was connected beforehand.
func TestO13ConnectionsLeaveAServerDescriptorsForItsDisk(t *testing.T) {
	gridtest.Long(t)
	for _, story := range []struct {
		name, role  string
		connections int
	}{
		{"control, 500 to each metadata server", config.RoleMeta, 500},
		{"1100 to each metadata server", config.RoleMeta, 1100},
		{"1100 to each store", config.RoleStore, 1100},
	} {
		t.Run(story.name, func(t *testing.T) {
			g := gridtest.New(t)
			g.Program = filepath.Join(t.TempDir(), "twinfs")
			script := fmt.Sprintf("#!/bin/sh\nulimit -n 1024\nexec '%s' \"$@\"\n", gridtest.Binary(t))
			succeed(t, os.WriteFile(g.Program, []byte(script), 0o755))
			g.Up("--mounts=0", "--stores=2")
			c := g.Client(gridtest.North)
			var saves oTally
			save := func(i int) {
				data := noise([]int{60 << 10, 60 << 10, 60 << 10, 1 << 20}[i%4])
				saves.do(func() error { return c.WriteFile(t.Context(), fmt.Sprint(i%64), data, 0o644) })
			}
			oEach(64, 8, save)
			began := time.Now()

			var idle []net.Conn
			for _, node := range g.Config().Nodes {
				for i := 0; node.Role == story.role && i < story.connections; i++ {
					if conn, err := net.DialTimeout("tcp", node.Address, time.Second); err == nil {
						idle = append(idle, conn)
					}
				}
			}
			for time.Since(began) < 9*time.Second { // a server hangs up on them after 10 s
				oEach(16, 16, save)
				time.Sleep(100 * time.Millisecond)
			}
			for _, conn := range idle {
				conn.Close()
			}
			saves.check(t, "saves")
			for _, node := range g.Config().Nodes {
				if gridtest.ProcessOf(g, node.Name).PID == 0 {
					t.Errorf("%s has exited", node.Name)
				} else if log := g.Log(node.Name); oBlamesItsDisk.MatchString(log) {
					t.Errorf("%s has taken its disk out of service: %s", node.Name, oBlamesItsDisk.FindString(log))
				}
			}
		})
	}
}

var oBlamesItsDisk = regexp.MustCompile(`the disk is failing.*?too many open files`)
