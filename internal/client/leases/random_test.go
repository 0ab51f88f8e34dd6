package leases

import (
	"fmt"
	"math/rand/v2"
	"path"
	"strings"
	"testing"
)

// Two users of the mount and another client make one call at a time, while answered changes lag behind and
// primaries change. The mount is never silent for long, so every call must get the answer of one local disk.
func TestRandomCallsGetTheAnswersOfOneDisk(t *testing.T) {
	for _, scope := range []Scope{NewNames, Everything} {
		answeredAlone := 0
		for seed := range uint64(100) {
			answeredAlone += runRandomCalls(newWorld(t, scope), seed)
		}
		if answeredAlone < 1000 {
			t.Errorf("with scope %d only %d changes were answered alone, which is too few to show anything", scope, answeredAlone)
		}
	}
}

// Holds and delegations now meet in one mount. A mkdir, an rmdir or a rename is answered alone only for
// the directories' owner, and only while that user's choice is on, whichever client has changed it.
func TestRandomCallsAreWrittenBehindOnlyWhereChosen(t *testing.T) {
	var behind uint64
	for seed := range uint64(150) {
		w := newWorld(t, NewNames)
		w.trees.onChosen = func() error { return nil }
		runRandomCalls(w, seed)
		behind += w.stats.Answered
	}
	if behind < 500 {
		t.Errorf("only %d changes were written behind, which is too few to show anything", behind)
	}
}

func runRandomCalls(w *world, seed uint64) (answeredAlone int) {
	t, scope, chosen := w.T, w.scope, map[string]bool{}
	r := rand.New(rand.NewPCG(seed, 0))
	do := func(lines ...string) {
		for _, line := range lines {
			w.do(line)
			w.settle()
		}
	}
	do("mkdir /d", "mkdir /e", "deliver", "wait 200ms")
	disk := map[string]string{} // which call made each name
	for range 200 {
		who, verb := "", []string{"mkdir", "open", "open", "rmdir", "rename", "lookup"}[r.IntN(6)]
		switch n := r.IntN(100); {
		case n < 2:
			who = "other "
		case n < 4:
			who = "as 1001 "
		case n < 5:
			do("failover")
		case n < 6: // after which directories are leased again
			do("deliver", "wait 6s", "deliver", "wait 6s")
		case n < 25:
			do("deliver", "wait 50ms")
		}
		name := func() string { return fmt.Sprint([]string{"/d/", "/e/"}[r.IntN(2)], r.IntN(40)) }
		p, to := name(), name()
		line, want := who+verb+" "+p, "ok"
		switch {
		case w.trees.onChosen != nil && who != "as 1001 " && (who != "" || r.IntN(20) == 0) && verb != "lookup":
			verb = []string{"on", "on", "off"}[r.IntN(3)]
			line, chosen[path.Dir(p)] = who+verb+" "+path.Dir(p), verb == "on"
		case verb == "mkdir" || verb == "open":
			if disk[p] != "" {
				want = "file exists"
			} else {
				disk[p] = verb
			}
		case verb == "rename" && disk[to] != "", verb == "rmdir" && disk[p] == "open":
			continue
		case disk[p] == "":
			want = "no such file"
		case verb == "rename":
			disk[to], disk[p] = disk[p], ""
		case verb == "rmdir":
			disk[p] = ""
		}
		if verb == "rename" {
			line += " " + to
		}
		if verb == "open" && want != "ok" { // the kernel looks a name up first
			line, want = who+"lookup "+p, "ok"
		}
		from := w.transcript.Len()
		result := func() string { _, after, _ := strings.Cut(w.transcript.String()[from:], line+": "); return after }
		if do(line); result() != "" && want == "ok" && verb != "lookup" && who != "other " {
			answeredAlone++
			allowed := who == "" && chosen[path.Dir(p)] && (verb != "rename" || chosen[path.Dir(to)])
			if scope != Everything && verb != "open" && !allowed {
				t.Fatalf("seed %d: %q was written behind:\n%s", seed, line, &w.transcript)
			}
		}
		for tries := 0; result() == "" && tries < 100; tries++ {
			do("deliver", "wait 50ms")
		}
		if !strings.HasPrefix(result(), want) || strings.Contains(w.transcript.String()[from:], "fails") {
			t.Fatalf("scope %d, seed %d: %q should give %q:\n%s", scope, seed, line, want, &w.transcript)
		}
	}
	return answeredAlone
}
