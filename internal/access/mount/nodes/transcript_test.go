package nodes

import (
	"fmt"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A script is one mount's naming rules. It names a node by its inode's number, or as s1, s2, ... if its id is a spare.
type script struct {
	*Table
	sightings Sightings
	retries   Retries[string]
	now       time.Time
	thread    uint32
}

var kinds = map[string]uint32{"dir": syscall.S_IFDIR, "file": syscall.S_IFREG, "fifo": syscall.S_IFIFO, "socket": syscall.S_IFSOCK}

func number(word string) uint64 {
	digits, spare := strings.CutPrefix(word, "s")
	n, _ := strconv.ParseUint(digits, 10, 64)
	if spare {
		n |= firstSpare
	}
	return n
}

func nameOf(n *Node) string {
	switch {
	case n == nil:
		return "none"
	case isSpare(n.ID):
		return fmt.Sprint("s", n.ID&^firstSpare)
	}
	return fmt.Sprint(n.ID)
}

// lookUp takes a directory, a name, a kind and an inode, and perhaps "stale", "renaming" or "chdir".
func (s *script) lookUp(dir *Node, words []string) string {
	name, a, how := words[0], &wire.Attr{Mode: kinds[words[1]], Ino: number(words[2])}, words[len(words)-1]
	seen, avoided := Seek(dir, name), uint64(0)
	if first, ok := s.sightings.Earlier(s.thread, seen, a.Ino); ok && how == "renaming" {
		avoided = first.Node
	}
	s.PreferOpen(dir, name, a, func() bool { return how == "chdir" })
	n := s.Found(dir, name, a, how == "stale", avoided)
	s.sightings.Add(s.thread, seen, n, a)
	if kind := n.StandsInAs(); kind != 0 {
		return fmt.Sprintf("%s, shown as kind %o", nameOf(n), kind)
	}
	return nameOf(n)
}

func (s *script) step(t *testing.T, verb, first string, rest []string) (said any) {
	n := s.Get(number(first))
	switch verb {
	case "thread":
		s.thread = uint32(number(first))
	case "sleep":
		s.now = s.now.Add(time.Duration(number(first)) * time.Second)
	case "lookup":
		return s.lookUp(n, rest)
	case "forget":
		return nameOf(s.Forget(n.ID, number(rest[0])))
	case "retain":
		return nameOf(s.Retain(number(first)))
	case "flag":
		n.Owner.(*owner).flagged = true
	case "open": // and perhaps "locked", if the kernel has a lock on the inode
		if s.IsSecond(n) || s.LockedApart(n, func() bool { return len(rest) > 0 }) {
			s.sightings.Forget(s.thread)
			return "start again"
		}
		n.Streams.Add(1)
		return "ok"
	case "close":
		n.Streams.Add(-1)
	case "rename", "exchange":
		s.Renaming(n, s.Get(number(rest[1])), rest[0], rest[2], verb == "exchange")()
	case "unlink":
		n.Removals.Add(1)
	case "rmdir":
		doomed := s.sightings.Doomed(s.Table, s.thread, n, rest[0])
		if doomed != nil {
			doomed.Dead.Store(true)
		}
		return nameOf(doomed)
	case "leave":
		s.Leave(n)
	case "where":
		path, ok := s.PathTo(n)
		return fmt.Sprintf("inode %d at %q (%v), by %v, below 10: %v", s.InoOf(n.ID), path, ok, s.WayUp(n, "."), n.IsBelow(10))
	case "count":
		return s.Count()
	case "retry":
		s.retries.Begin(s.thread, "open", strings.Trim(first, "*"), RetryLife)
	case "seeks":
		_, trying := s.retries.Of(s.thread)
		return fmt.Sprintf("%v; last try: %v", s.retries.Seeks(s.thread, first), trying)
	case "end":
		return s.retries.End(s.thread)
	default:
		t.Fatalf("no step is called %q", verb)
	}
	return nil
}

func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			s := &script{Table: newTable(), thread: 1, now: time.Unix(100, 0)}
			s.retries.Now = func() time.Time { return s.now }
			var out strings.Builder
			for line := range strings.Lines(d.Input) {
				words := strings.Fields(line)
				if said := s.step(t, words[0], words[1], words[2:]); said != nil {
					fmt.Fprintf(&out, "%s: %v\n", strings.TrimSpace(line), said)
				}
			}
			return out.String()
		})
	})
}
