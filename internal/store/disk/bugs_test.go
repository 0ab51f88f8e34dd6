package disk

import (
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/twinfs/twinfs/internal/base/invariant"
)

var plantedBugs atomic.Uint64

// TestMain fails on a broken invariant, which a disk would otherwise mend unnoticed.
func TestMain(m *testing.M) {
	invariant.Observe(func(v *invariant.Violation) { fmt.Printf("%v\n%s", v, v.Stack) })
	code := m.Run()
	if invariant.Count() != plantedBugs.Load() {
		fmt.Println("FAIL: an invariant was broken")
		code = 1
	}
	os.Exit(code)
}

func TestAMiscountedPackCostsARebuildAndNoCopy(t *testing.T) {
	f := newFixture(t)
	gone, kept := f.add(100), f.add(100)
	f.check(f.v().index.update(func(u *update) error {
		for number := range f.v().index.allPacks() {
			u.pack(number).live = min(u.pack(number).live, 1)
		}
		return nil
	}))
	plantedBugs.Add(1)
	if err := f.Delete(1, []Name{gone.Name}); err == nil {
		t.Error("the deletion went unchallenged")
	}
	if cause := f.v().index.brokenBy(); cause == nil || !strings.Contains(cause.Error(), "live bytes") {
		t.Fatalf("the index is broken by %v", cause)
	}
	f.doChores()
	f.Check(t.Context())
	if fault := f.Fault(); fault != nil {
		t.Fatal(fault)
	}
	f.expect(kept, nil)
}
