package kernelcache

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/base/leaseclock"
	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func dirOf(mode uint32) *wire.Attr { return &wire.Attr{Mode: unix.S_IFDIR | mode} }

// A fakeSnapshot is a Lender with one directory and one file, and the Kernel that it lends to.
type fakeSnapshot struct {
	Kernel
	flags2 uint32

	mu       sync.Mutex
	refusals map[uint32]error // by user
	asked    int
	told     []string
}

const dirNode, fileNode = 1, 2

func lend(t *testing.T, several bool, flags2 uint32) (*Loan, *fakeSnapshot) {
	s, m := &fakeSnapshot{flags2: flags2, refusals: map[uint32]error{}}, New(Options{SeveralUsers: several})
	m.Attach(s, Locking{})
	t.Cleanup(m.workers.Stop)
	return m.NewLoan(s), s
}

const newKernel = fuse.CAP_HAS_EXPIRE_ONLY >> 32

func (s *fakeSnapshot) with(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
}

func (s *fakeSnapshot) Admit(_ context.Context, who *wire.Caller) (err error) {
	s.with(func() { s.asked, err = s.asked+1, s.refusals[who.GetUid()] })
	return err
}

func (s *fakeSnapshot) Nodes() (dirs, others []uint64) { return []uint64{dirNode}, []uint64{fileNode} }

func (s *fakeSnapshot) Settings() *fuse.InitIn {
	return &fuse.InitIn{Major: 7, Minor: 45, Flags: fuse.CAP_INIT_EXT, Flags2: s.flags2}
}

func (s *fakeSnapshot) ExpireName(dir uint64, name string) {
	s.with(func() { s.told = append(s.told, fmt.Sprint("expire ", dir, "/", name)) })
}

func (s *fakeSnapshot) DropPages(node uint64, r ranges.Range) {
	what := map[ranges.Range]string{ranges.All: "drop all of ", noPages: "drop the attributes of "}[r]
	s.with(func() { s.told = append(s.told, fmt.Sprint(what, node)) })
}

func (s *fakeSnapshot) refuse(uid uint32, err error) { s.with(func() { s.refusals[uid] = err }) }

// after lets time pass, and returns what the kernel has been told and how often Admit was called.
func (s *fakeSnapshot) after(d time.Duration) (told []string, asked int) {
	time.Sleep(d)
	synctest.Wait()
	s.with(func() { told, asked, s.told, s.asked = s.told, s.asked, nil, 0 })
	return told, asked
}

func stepBy(uid uint32, name string, found *wire.Attr) Step {
	return Step{By: &wire.Caller{Uid: uid}, Began: leaseclock.Now(), In: dirNode, Name: name, Dir: dirOf(0o755), Found: found}
}

var privateFile = &wire.Attr{Mode: unix.S_IFREG | 0o600}

func TestANameIsLentOnlyIfAnyoneCouldLookItUp(t *testing.T) {
	withACL := dirOf(0o755)
	withACL.HasXattrs = true
	for what, test := range map[string]struct {
		step             Step
		toSeveral, toOne bool
	}{
		"a file":                   {Step{Dir: dirOf(0o711), Found: privateFile}, true, true},
		"a free name":              {Step{Dir: dirOf(0o755)}, true, true},
		"an open directory":        {Step{Dir: dirOf(0o755), Found: dirOf(0o755)}, true, true},
		"a closed directory":       {Step{Dir: dirOf(0o755), Found: dirOf(0o750)}, false, true},
		"in a closed directory":    {Step{Dir: dirOf(0o750), Found: privateFile}, false, true},
		"in one closed to a group": {Step{Dir: dirOf(0o705)}, false, true},
		"under an ACL":             {Step{Dir: withACL, Found: privateFile}, false, true},
		"in a sticky directory":    {Step{Dir: dirOf(0o1777), Found: privateFile}, false, false},
		"the snapshot's own name":  {Step{Found: dirOf(0o755)}, false, false},
		"a possibly stale answer":  {Step{Dir: dirOf(0o755), Found: privateFile, Stale: true}, false, false},
	} {
		for several, want := range map[bool]bool{true: test.toSeveral, false: test.toOne} {
			test.step.Began = leaseclock.Now()
			loan, _ := lend(t, several, newKernel)
			if terms := loan.Terms(test.step); terms.Name > 0 != want {
				t.Errorf("%s, with several users %v: %+v", what, several, terms)
			}
		}
	}
}

func TestALoanEndsATermAfterAnyOfItsUsersIsShutOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loan, snapshot := lend(t, true, newKernel)
		lookUp := func(uid uint32) (until time.Time) {
			terms := loan.Terms(stepBy(uid, "f", privateFile))
			defer time.Sleep(LoanTerm / 20)
			if terms.Name == 0 {
				return time.Time{}
			}
			return time.Now().Add(terms.Name)
		}
		lookUp(2)
		for range 100 {
			if lookUp(1).IsZero() {
				t.Fatal("nothing was lent, though the quiet user is still allowed in")
			}
		}
		snapshot.refuse(2, context.DeadlineExceeded) // so the mount never learns why
		end := time.Now().Add(LoanTerm)
		for range 100 {
			if until := lookUp(1); until.After(end) {
				t.Fatalf("a name was lent for %v too long", until.Sub(end))
			}
		}
		snapshot.refuse(2, nil)
		for range 4 {
			lookUp(1)
		}
		if lookUp(1).IsZero() {
			t.Error("nothing was lent once all were allowed in again")
		}
	})
}

func TestX4560ARefusalEmptiesTheKernelsCacheOfASnapshot(t *testing.T) {
	for _, refusal := range []error{wire.Gone, wire.AccessDenied, wire.Unauthorized} {
		synctest.Test(t, func(t *testing.T) {
			loan, snapshot := lend(t, true, newKernel)
			loan.Terms(stepBy(1, "old", privateFile))
			snapshot.after(2 * LoanTerm)
			loan.Terms(stepBy(1, "file", privateFile))
			loan.Terms(stepBy(2, "free", nil))
			if told, _ := snapshot.after(watchEvery); told != nil {
				t.Fatalf("before any refusal: %q", told)
			}
			snapshot.refuse(2, refusal)
			for _, when := range []string{"at the refusal", "for replies that were on their way"} {
				want := []string{"expire 1/file", "expire 1/free", "drop all of 1", "drop the attributes of 2"}
				if told, _ := snapshot.after(watchEvery); !slices.Equal(told, want) {
					t.Fatalf("%v, %s: %q", refusal, when, told)
				}
			}
			for range 10 {
				name, listing := loan.Terms(stepBy(1, "file", privateFile)), loan.OpenListing(stepBy(1, "", nil))
				if told, _ := snapshot.after(watchEvery); name != (Terms{}) || listing != (Terms{}) || told != nil {
					t.Fatalf("another user was lent %+v and %+v, and the kernel told %q", name, listing, told)
				}
			}
			snapshot.after(LoanTerm)
			snapshot.refuse(2, nil)
			loan.Terms(stepBy(1, "file", privateFile))
			if snapshot.after(0); loan.Terms(stepBy(1, "file", privateFile)).Name == 0 {
				t.Error("nothing was lent once all were allowed in again")
			}
		})
	}
}

func TestALoanIsWatchedOnlyWhileTheKernelCanAnswerFromIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loan, snapshot := lend(t, true, newKernel)
		loan.OpenListing(stepBy(1, "", nil))
		loan.Terms(stepBy(1, "file", privateFile))
		loan.CloseListing()
		snapshot.after(2 * LoanTerm)
		if _, asked := snapshot.after(time.Hour); asked != 0 || loan.names != nil {
			t.Fatalf("an idle loan asked %d times, and keeps the names %v", asked, loan.names)
		}
		loan.OpenListing(stepBy(1, "", nil))
		snapshot.after(10 * LoanTerm)
		snapshot.refuse(1, wire.Gone)
		if told, _ := snapshot.after(watchEvery); !slices.Contains(told, "drop all of 1") {
			t.Errorf("of a directory that has long been open: %q", told)
		}
	})
}

func TestNoNameIsLentToAKernelThatCannotGiveItBack(t *testing.T) {
	if loan, _ := lend(t, false, 0); loan.Terms(stepBy(1, "file", privateFile)).Name != 0 {
		t.Error("one was")
	}
}
