package nodes

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A lender is one mount's Loans, with the directories /a and /a/b, and clocks whose tick is 4 ms.
type lender struct {
	Loans
	table  *Table
	a, b   *Node
	now    time.Time
	ticks  time.Duration
	thread uint32
	ended  map[uint32]bool
	covers int
}

func (s *lender) find(dir *Node, name string, ino uint64) *Node {
	return s.table.Found(dir, name, &wire.Attr{Mode: syscall.S_IFDIR, Ino: ino}, false, 0)
}

func (s *lender) lend(term, lease time.Duration) bool {
	s.covers++
	return s.Lend(s.thread, Step{s.a.Parent.Load(), "a", s.a}, term, Cover{s.now.Add(lease), func() { s.covers-- }})
}

// step takes at most one number, which is mostly of milliseconds.
func (s *lender) step(t *testing.T, verb string, n uint64) (said any) {
	switch ms := time.Duration(n) * time.Millisecond; verb {
	case "thread":
		s.thread = uint32(n)
	case "exit":
		s.ended[s.thread] = true
	case "sleep":
		s.now, s.ticks = s.now.Add(ms), s.ticks+ms
	case "suspend":
		s.now = s.now.Add(ms)
	case "terms":
		var terms []time.Duration
		for range n {
			terms = append(terms, s.Term(s.a))
		}
		return terms
	case "change-below":
		s.Changing(s.b)
	case "lend-under-lease":
		return s.lend(100*time.Millisecond, ms)
	case "confirm":
		s.lend(0, time.Second)
	case "request-below":
		return fmt.Sprint(len(s.Enter(s.thread, s.b)), " in doubt")
	case "tend":
		s.Tend()
		return fmt.Sprint(s.covers, " covers")
	case "bar":
		return s.Bar(s.thread)
	case "unbar":
		s.Unbar(s.thread)
	case "find-by-another-name":
		return nameOf(s.find(s.a.Parent.Load(), "other", s.a.Ino))
	default:
		t.Fatalf("no step is called %q", verb)
	}
	return nil
}

func lending(t *testing.T, d *datadriven.TestData) string {
	s := &lender{table: newTable(), now: time.Unix(100, 0), ticks: time.Hour, thread: 1, ended: map[uint32]bool{}}
	s.Now = func() time.Time { return s.now }
	s.Ticks = func() (now, step time.Duration) { return s.ticks, 4 * time.Millisecond }
	s.Ended = func(thread uint32) bool { return s.ended[thread] }
	s.a = s.find(s.table.Get(wire.RootIno), "a", 10)
	s.b = s.find(s.a, "b", 11)
	var out strings.Builder
	for line := range strings.Lines(d.Input) {
		verb, n, _ := strings.Cut(strings.TrimSpace(line), " ")
		if said := s.step(t, verb, number(n)); said != nil {
			fmt.Fprintf(&out, "%s: %v\n", strings.TrimSpace(line), said)
		}
	}
	return out.String()
}
