package kernelcache

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/access/mount/nodes"
	"github.com/twinfs/twinfs/internal/base/leaseclock"
	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A lab is a primary with the tree /x, a mount that can be frozen, and a kernel whose threads can wake late.
// A change gives /x a new time, or another directory. Time is virtual.
type lab struct {
	Kernel
	Machine
	mount *Mount
	began time.Time

	mu          sync.Mutex
	random      *rand.Rand
	states      []treeState
	leaseEnd    time.Time
	frozenUntil time.Time
	deafUntil   time.Time
	heldUntil   time.Time // half the replies that have terms
	recalling   bool
	pins        map[*func()]uint64 // with the inode that each is about, or zero for the name
	waking      map[uint32]bool
	inodes      map[uint64]*labInode
	name        labDentry
	version     int
	requests    int
}

type treeState struct {
	ino  uint64
	time int64
}

type labInode struct {
	node    *Node
	time    int64
	until   time.Time
	version int
}

type labDentry struct {
	ino   uint64
	until time.Time
}

type labNode struct {
	nodes.Node
	kernel Node
}

func (n *labNode) InKernel() *Node { return &n.kernel }
func (*labNode) Outgrown() bool    { return false }

func newLabNode() *nodes.Node {
	n := new(labNode)
	n.Owner, n.kernel.Node = n, &n.Node
	return &n.Node
}

func newLab(t *testing.T, seed uint64) *lab {
	l := &lab{
		began: time.Now(), random: rand.New(rand.NewPCG(seed, 0)), states: []treeState{{ino: 2}},
		pins: map[*func()]uint64{}, waking: map[uint32]bool{}, inodes: map[uint64]*labInode{},
	}
	table := nodes.NewTable(&wire.Attr{Ino: wire.RootIno, Mode: unix.S_IFDIR}, newLabNode)
	l.mount = New(Options{Machine: l, Nodes: table, KernelJudges: true, Chains: true})
	l.mount.Attach(l, Locking{})
	l.inodes[wire.RootIno] = &labInode{node: table.Get(wire.RootIno).Owner.(NodeOwner).InKernel()}
	t.Cleanup(l.mount.workers.Stop)
	return l
}

func (l *lab) with(f func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	f()
}

func (*lab) Settings() *fuse.InitIn           { return new(fuse.InitIn) }
func (*lab) Replied(uint64) <-chan struct{}   { return nil }
func (l *lab) Ticks() (_, step time.Duration) { return time.Since(l.began), time.Millisecond }

func (l *lab) DropPages(node uint64, _ ranges.Range) {
	l.with(func() {
		l.version++
		l.inodes[node].until, l.inodes[node].version = time.Time{}, l.version
	})
}

func (l *lab) Read(tid uint32, _ string) []byte {
	state := "S"
	l.with(func() {
		if l.waking[tid] {
			state = "R"
		}
	})
	return fmt.Appendf(nil, "%d (program) %s%s", tid, state, strings.Repeat(" 0", 12))
}

func (l *lab) upTo(most time.Duration) (d time.Duration) {
	l.with(func() { d = time.Duration(l.random.Int64N(int64(most))) })
	return d
}

func (l *lab) await(end *time.Time) {
	for {
		var left time.Duration
		if l.with(func() { left = time.Until(*end) }); left <= 0 {
			return
		}
		time.Sleep(left)
	}
}

func (l *lab) state() treeState { return l.states[len(l.states)-1] }

// prover gives evidence about an inode, or for zero about the name.
func (l *lab) prover(about uint64, shown treeState) Prover {
	return func(lost func()) (e Evidence) {
		l.with(func() {
			if l.recalling || time.Now().Before(l.deafUntil) || about != wire.RootIno && l.state() != shown {
				return
			}
			l.pins[&lost], l.leaseEnd = about, leaseclock.Now().Add(600*time.Millisecond)
			e = Evidence{Attr: &wire.Attr{Ino: shown.ino}, Until: l.leaseEnd, Release: func() { l.with(func() { delete(l.pins, &lost) }) }}
		})
		return e
	}
}

// change waits until the mount has heard the recall, or its lease has ended. Only the pins that it breaks are recalled.
func (l *lab) change(replace bool) {
	var recalled []func()
	var leaseEnd time.Time
	l.with(func() {
		for lost, about := range l.pins {
			if about == l.state().ino || about == 0 && replace {
				recalled = append(recalled, *lost)
			}
		}
		l.recalling, leaseEnd = true, l.leaseEnd
	})
	heard := make(chan struct{})
	l.mount.workers.Spawn(func(context.Context) {
		l.await(&l.deafUntil)
		for _, lost := range recalled {
			lost()
		}
		close(heard)
	})
	select {
	case <-heard:
	case <-time.After(leaseEnd.Sub(leaseclock.Now())):
	}
	l.with(func() {
		next := treeState{l.state().ino, l.state().time + 1}
		if replace {
			next.ino++
		}
		l.states, l.recalling = append(l.states, next), false
	})
}

// A labThread makes one call at a time.
type labThread struct {
	*lab
	id     uint32
	drowsy bool // it dawdles between its requests
}

type labRequest struct{ Request }

func (labRequest) Done() <-chan struct{} { return nil }
func (labRequest) Err() error            { return nil }

// send has the mount answer a request, and returns when the thread has woken.
func (t *labThread) send(answer func(*Call) (Terms, error)) (terms Terms, asked int, err error) {
	if t.drowsy {
		time.Sleep(t.upTo(60 * time.Millisecond))
	}
	t.with(func() { t.waking[t.id], t.requests, asked = true, t.requests+1, t.version })
	time.Sleep(t.upTo(100 * time.Microsecond))
	t.await(&t.frozenUntil)
	c := t.mount.Call(labRequest{}, 0, 0, t.id)
	c.Heard()
	if terms, err = answer(&c); terms != (Terms{}) && t.upTo(2) == 0 {
		t.await(&t.heldUntil)
	}
	return terms, asked, err
}

// learn is how the kernel takes a reply's attributes. The caller has the lock.
func (t *labThread) learn(n *labInode, shown int64, term time.Duration, asked int) {
	if delete(t.waking, t.id); n.version <= asked {
		t.version++
		n.time, n.until, n.version = shown, time.Now().Add(term), t.version
	}
}

func (t *labThread) getattr(ino uint64) (shown int64, err error) {
	var n *labInode
	var kept bool
	if t.with(func() { n = t.inodes[ino]; shown, kept = n.time, time.Now().Before(n.until) }); kept {
		return shown, nil
	}
	terms, asked, err := t.send(func(c *Call) (terms Terms, err error) {
		err = c.Inode(n.node).Gate(func(_ string, lent *wire.Attr) (right bool) {
			t.with(func() { right = t.state().ino == lent.Ino })
			return right
		})
		var last treeState
		t.with(func() {
			for _, s := range t.states {
				if s.ino == ino {
					last = s
				}
			}
		})
		if shown = last.time; err == nil {
			_, terms = c.Inode(n.node).LendAttrs(t.prover(ino, last))
		}
		return terms, err
	})
	t.with(func() { t.learn(n, shown, terms.Attrs, asked) })
	return shown, err
}

func (t *labThread) lookup() (ino uint64, err error) {
	var kept labDentry
	if t.with(func() { kept = t.name }); time.Now().Before(kept.until) {
		return kept.ino, nil
	}
	var found treeState
	var n *labInode
	terms, asked, err := t.send(func(c *Call) (Terms, error) {
		var root *Node
		t.with(func() {
			if found, root = t.state(), t.inodes[wire.RootIno].node; t.inodes[found.ino] == nil {
				made := t.mount.nodes.Found(root.Node, "x", &wire.Attr{Ino: found.ino, Mode: unix.S_IFDIR}, false, 0)
				t.inodes[found.ino] = &labInode{node: made.Owner.(NodeOwner).InKernel()}
			}
			n = t.inodes[found.ino]
		})
		if err := c.Inode(n.node).AwaitAttrs(); err != nil {
			return Terms{}, err
		}
		return c.Inode(n.node).LendName(root, "x", t.prover(0, found)), nil
	})
	t.with(func() {
		t.learn(n, found.time, 0, asked)
		t.name = labDentry{found.ino, time.Now().Add(terms.Name)}
	})
	return found.ino, err
}

// stat is that of /x. It returns an error unless the answer was true at some time during the call.
func (t *labThread) stat() error {
	var first int
	t.with(func() { first = len(t.states) - 1 })
	var got treeState
	_, err := t.getattr(wire.RootIno)
	if err == nil {
		got.ino, err = t.lookup()
	}
	if err == nil {
		got.time, err = t.getattr(got.ino)
	}
	t.with(func() {
		if err == nil && !slices.Contains(t.states[first:], got) {
			err = fmt.Errorf("at %v a stat gave %v, in the states %v", time.Since(t.began), got, t.states[first:])
		}
	})
	return err
}

// pause holds back some replies that have terms. The mount then hears nothing until its lease has ended, the tree
// has changed and those replies have come. It may be frozen too.
func (l *lab) pause() {
	holding, late := l.upTo(400*time.Millisecond), 700*time.Millisecond+l.upTo(100*time.Millisecond)
	l.with(func() { l.heldUntil = time.Now().Add(holding + late) })
	time.Sleep(holding)
	l.with(func() { l.deafUntil = l.heldUntil.Add(300 * time.Millisecond) })
	frozenFrom, thaw := l.upTo(3), l.upTo(l.upTo(300*time.Millisecond)+1)
	freeze := func(now bool) {
		l.with(func() {
			if now {
				l.frozenUntil = l.heldUntil.Add(thaw)
			}
		})
	}
	freeze(frozenFrom == 0)
	l.change(l.upTo(2) == 0)
	freeze(frozenFrom == 1)
	l.await(&l.deafUntil)
}

func TestAPathThroughLentDirectoriesIsRightWhoeverIsPaused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLab(t, 1)
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() {
			for id := uint32(1); wait.Sleep(ctx, l.upTo(80*time.Millisecond)); id++ {
				running.Go(func() {
					if err := (&labThread{l, id, id%2 == 0}).stat(); err != nil {
						t.Error(err)
					}
				})
			}
		})
		for round := 0; round < 1000 && !t.Failed(); round++ {
			if time.Sleep(l.upTo(1500 * time.Millisecond)); round%5 == 0 {
				l.change(l.upTo(2) == 0)
			} else {
				l.pause()
			}
		}
		stop()
		running.Wait()
	})
}

// warm uses /x until its name has the longest term.
func (t *labThread) warm(test *testing.T) (root, x Inode) {
	for lent := false; !lent; time.Sleep(time.Millisecond) {
		if err := t.stat(); err != nil {
			test.Fatal(err)
		}
		t.with(func() { lent = time.Until(t.name.until) > longestTerm*3/4 })
	}
	c := t.mount.Call(labRequest{}, 0, 0, t.id)
	c.Heard()
	return c.Inode(t.inodes[wire.RootIno].node), c.Inode(t.inodes[t.name.ino].node)
}

func TestAPathThatIsInUseCostsAlmostNoRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		thread := &labThread{lab: newLab(t, 1), id: 1}
		thread.warm(t)
		before := thread.requests
		for range 1000 {
			if err := thread.stat(); err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Millisecond)
		}
		if sent := thread.requests - before; sent > 30 {
			t.Errorf("1,000 stats of three requests each sent %d", sent)
		}
	})
}

func TestWhatWaitsForALentName(t *testing.T) {
	gate := func(root Inode, right bool) error { return root.Gate(func(string, *wire.Attr) bool { return right }) }
	rename := func(root Inode, name string) error {
		done, err := root.Renaming(name)
		done()
		return err
	}
	for name, test := range map[string]struct {
		waits bool
		do    func(l *lab, root Inode) error
	}{
		"a gate":                     {false, func(_ *lab, root Inode) error { return gate(root, false) }},
		"a gate after a recall":      {true, func(l *lab, root Inode) error { l.change(true); return gate(root, false) }},
		"if the name is still right": {false, func(l *lab, root Inode) error { l.change(true); return gate(root, true) }},
		"if each step must be seen":  {true, func(l *lab, root Inode) error { l.mount.EndTerms(); return gate(root, true) }},
		"a rename of that name":      {true, func(_ *lab, root Inode) error { return rename(root, "x") }},
		"a rename of another":        {false, func(_ *lab, root Inode) error { return rename(root, "y") }},
		"a gate after this mount's rmdir": {false, func(l *lab, root Inode) error {
			l.change(true)
			root.Removed("x")
			root.c.Heard()
			return gate(root, false)
		}},
	} {
		synctest.Test(t, func(t *testing.T) {
			thread := &labThread{lab: newLab(t, 1), id: 1}
			root, _ := thread.warm(t)
			began := time.Now()
			if err := test.do(thread.lab, root); err != nil || test.waits != time.Now().After(thread.name.until) || !test.waits && time.Since(began) > 0 {
				t.Errorf("%s took %v of a term of %v: %v", name, time.Since(began), thread.name.until.Sub(began), err)
			}
		})
	}
}

func TestAGateGivesUpOnABorrowerThatNeverWakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLab(t, 1)
		root, x := (&labThread{lab: l, id: 1}).warm(t)
		l.with(func() { l.waking[1] = true })
		if x.LendName(root.n, "x", l.prover(0, l.state())).Name == 0 {
			t.Fatal("the name was not lent")
		}
		l.change(true)
		if err := root.Gate(func(string, *wire.Attr) bool { return false }); err != errStillLent {
			t.Errorf("the gate gave %v", err)
		}
	})
}

func TestNoTermIsGivenBesideOneWhoseBorrowerHasNotWoken(t *testing.T) {
	const rootAttrs, name, xAttrs = 0, 1, 2 // in the order of a path
	for first := range 3 {
		for second := range 3 {
			synctest.Test(t, func(t *testing.T) {
				l := newLab(t, 1)
				root, x := (&labThread{lab: l, id: 1}).warm(t)
				lend := func(what int, to uint32) bool {
					l.with(func() { l.waking[to] = true })
					c, terms := l.mount.Call(labRequest{}, 0, 0, to), Terms{}
					switch what {
					case rootAttrs:
						_, terms = c.Inode(root.n).LendAttrs(l.prover(wire.RootIno, l.state()))
					case name:
						terms = c.Inode(x.n).LendName(root.n, "x", l.prover(0, l.state()))
					case xAttrs:
						_, terms = c.Inode(x.n).LendAttrs(l.prover(x.n.Ino, l.state()))
					}
					return terms != Terms{}
				}
				beside := first == second+1 || second == first+1
				if !lend(first, 2) || lend(second, 3) == beside {
					t.Errorf("term %d, and then term %d", first, second)
				}
				l.with(func() { clear(l.waking) })
				if time.Sleep(2 * tendEvery); !lend(second, 4) {
					t.Errorf("term %d is refused, though the borrower of term %d has woken", second, first)
				}
			})
		}
	}
}

func TestALookUpWaitsOutAttributesThatWereTakenInLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLab(t, 1)
		_, x := (&labThread{lab: l, id: 1}).warm(t)
		l.with(func() { l.waking[1] = true })
		_, terms := x.LendAttrs(l.prover(x.n.Ino, l.state()))
		time.Sleep(wire.CacheLease)
		l.with(func() { clear(l.waking) })
		woke := time.Now()
		if err := x.AwaitAttrs(); err != nil || terms.Attrs == 0 || time.Since(woke) < terms.Attrs {
			t.Errorf("it waited %v for a term of %v: %v", time.Since(woke), terms.Attrs, err)
		}
	})
}
