package mount

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A flagScript is one thread's requests to a mount that has a directory d, with a file f in it.
type flagScript struct {
	Machine
	fs     *fileSystem
	number int // of the call that the thread is in
}

const scriptDir, scriptFile, scriptOther = 10, 11, 12

func newFlagScript() *flagScript {
	s := &flagScript{}
	s.fs = newFileSystem(Options{}, s)
	s.fs.seeSyscall = true
	root := s.fs.nodes.Get(wire.RootIno)
	dir := s.fs.nodes.Found(root, "d", &wire.Attr{Ino: scriptDir, Mode: unix.S_IFDIR}, false, 0)
	s.fs.nodes.Found(dir, "f", &wire.Attr{Ino: scriptFile, Mode: unix.S_IFREG}, false, 0)
	s.fs.nodes.Found(root, "other", &wire.Attr{Ino: scriptOther, Mode: unix.S_IFDIR}, false, 0)
	return s
}

func (s *flagScript) Syscall(uint32, []byte) []byte {
	return fmt.Append(nil, s.number, " 0x0 0x0 0x0 0x0 0x0 0x0 0x7ffc00000000 0x7f0000000000")
}

func (s *flagScript) begin(number int, node uint64) *call {
	s.number = number
	return s.fs.begin(&call{nodeID: node, ino: node, from: origin{Pid: 1}})
}

func (s *flagScript) lookUp(number int, dir uint64, name string, takes time.Duration, got answer) {
	c := s.begin(number, dir)
	defer c.fs.untold.beginLookup(c, name)()
	time.Sleep(takes)
	c.fs.untold.noteAnswer(c, got)
}

func (s *flagScript) staleStat() {
	s.lookUp(unix.SYS_STATX, wire.RootIno, "d", 0, answer{stale: true})
	s.lookUp(unix.SYS_STATX, scriptDir, "f", 0, answer{stale: true})
	s.fs.untold.noteAnswer(s.begin(unix.SYS_STATX, scriptFile), answer{stale: true})
}

func (s *flagScript) ask(node uint64, room int) bool {
	c := s.begin(unix.SYS_GETXATTR, node)
	c.fs.untold.beginGetXattr(c, staleXattr, room)
	return c.fs.untold.takeUntoldFlag(c, c.systemCall(), s.fs.node(node).Attr.Load())
}

func TestAFlagWaitsForTheQuestionThatIsMeantForIt(t *testing.T) {
	for name, c := range map[string]struct {
		want bool
		then func(s *flagScript) bool
	}{
		"the file":                        {true, func(s *flagScript) bool { return s.ask(scriptFile, 1) }},
		"its directory, with no look-up":  {true, func(s *flagScript) bool { return s.ask(scriptDir, 1) }},
		"after a question about the size": {true, func(s *flagScript) bool { return s.ask(scriptFile, 0) && s.ask(scriptFile, 1) }},
		"a second time":                   {false, func(s *flagScript) bool { first := s.ask(scriptFile, 1); return first && s.ask(scriptFile, 1) }},
		"a directory further up":          {false, func(s *flagScript) bool { return s.ask(wire.RootIno, 1) }},
		"too late":                        {false, func(s *flagScript) bool { time.Sleep(2 * flagKept); return s.ask(scriptFile, 1) }},
		"at once, but held up by a failover": {true, func(s *flagScript) bool {
			s.lookUp(unix.SYS_GETXATTR, wire.RootIno, "d", 4*flagKept, answer{})
			return s.ask(scriptDir, 1)
		}},
		"after a getxattr that found nothing": {true, func(s *flagScript) bool {
			s.ask(scriptFile, 1)
			s.lookUp(unix.SYS_GETXATTR, scriptDir, "absent", 0, answer{stale: true, failed: true})
			return s.ask(scriptDir, 1)
		}},
		"elsewhere, after another attribute of the file": {false, func(s *flagScript) bool {
			s.lookUp(unix.SYS_GETXATTR, scriptDir, "f", 0, answer{})
			s.fs.untold.beginGetXattr(s.begin(unix.SYS_GETXATTR, scriptFile), sitesXattr, 1)
			return s.ask(scriptOther, 1)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newFlagScript()
				s.staleStat()
				if got := c.then(s); got != c.want {
					t.Errorf("flagged: %v", got)
				}
			})
		})
	}
}
