package invariant

import (
	"fmt"
	"strings"
	"testing"
)

func TestEachViolationIsObservedOnceWithItsStack(t *testing.T) {
	var seen []*Violation
	defer Observe(func(v *Violation) { seen = append(seen, v) })()
	var none []int
	for i, do := range []func(){
		func() { Panicf("%d is too many", 3) },
		func() { _ = none[0] },
	} {
		err := Run(do)
		if !Broken(fmt.Errorf("wrapped: %w", err)) || len(seen) != i+1 || !strings.Contains(seen[i].Stack, t.Name()+".func") {
			t.Fatalf("got %v, and observed %v", err, seen)
		}
	}
	if err := Run(func() {}); err != nil {
		t.Fatal(err)
	}
}
