package sched

import (
	_ "embed"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

// Tag is the build tag that goes with the Overlay.
const Tag = "simruntime"

var (
	//go:embed patch/runtime.go.txt
	addedToRuntime string
	//go:embed patch/maps.go.txt
	addedToMaps string
)

// An edit replaces some text, which must occur exactly once in a file of Go's source.
// In the replacement, § stands for that text.
type edit struct{ file, text, replacement string }

var edits = []edit{
	// Goroutines and timers belong to groups.
	{"runtime/runtime2.go", "bubble  *synctestBubble\n", "§simGroup *SimGroup\nsimWaits, simYields bool\n"},
	{"runtime/proc.go", "newg.bubble = callergp.bubble\n", "§newg.simGroup, newg.simWaits = callergp.simGroup, newg.bubble != nil && !parked\n"},
	{"runtime/proc.go", "\tgp.bubble = nil\n", "§gp.simGroup = nil\n"},
	{"runtime/time.go", "\tisFake bool ", "simGroup *SimGroup\n§"},
	{"runtime/time.go", "\tt.trace(\"new\")\n", "§t.simGroup = getg().simGroup\n"},
	{"runtime/time.go", "\t\tgp.bubble = bubble\n", "§gp.simGroup = t.simGroup\n"},
	{"runtime/time.go", "return sec, nsec, 0\n", "return simWallClock(bubble)\n"},

	// The clock moves on while goroutines wait for locks, and for channels made by init.
	{"runtime/runtime2.go", "var isIdleInSynctest = [len(waitReasonStrings)]bool{\n", `§
		waitReasonSyncMutexLock: true, waitReasonSyncRWMutexRLock: true, waitReasonSyncRWMutexLock: true,
		waitReasonSyncWaitGroupWait: true, waitReasonSelect: true, waitReasonChanReceive: true, waitReasonChanSend: true,
	`},
	{"runtime/sema.go", "func internal_sync_nanotime() int64 {\n\treturn nanotime()", "func internal_sync_nanotime() int64 {\nreturn time_runtimeNano()"},

	// They take turns.
	{"runtime/proc.go", "\tif fn := mp.waitunlockf; fn != nil {\n", "if bubble != nil && gp.waitreason.isIdleInSynctest() { simGiveUpTurn(gp) }\n§"},
	{"runtime/proc.go", "\t\t\texecute(gp, true) // Schedule it back, never returns.\n", "if gp.simWaits { gp.simWaits, sim.taken = false, true }\n§"},
	{"runtime/proc.go", "\tif preempted && sched.gcwaiting.Load() {\n", "if gp.bubble != nil && !preempted && gp.simYields { gp.simYields = false; simGiveUpTurn(gp); simEnqueue(gp) } else §"},
	{"runtime/proc.go", "func Gosched() {\n", "§getg().simYields = getg().bubble != nil\n"},
	{"runtime/select.go", "\tgp := getg()\n\tif debugSelect {", "simEndSpin()\n§"},
	{"runtime/proc.go", "func goexit0(gp *g) {\n", "§if gp.bubble != nil { sim.taken = false }\n"},
	{"runtime/proc.go", "func runqput(pp *p, gp *g, next bool) {\n", "§if gp.simWaits { simEnqueue(gp); return }\n"},
	{"runtime/proc.go", "\t// Poll network.\n\t// This netpoll is only", "if gp := simNext(); gp != nil { return gp, false, false }\n§"},

	// The seed decides all that is random, and the collector decides nothing.
	{"runtime/rand.go", "\tglobalRand.state.Init(*seed)\n", "clear(seed[:])\n§"},
	{"runtime/rand.go", "func rand() uint64 {\n", "§if simDecides() { return sim.salt | 1 }\n"},
	{"math/rand/rand.go", "runtime_rand runtime.rand\n", "runtime_rand runtime.simDraw\n"},
	{"math/rand/v2/rand.go", "runtime_rand runtime.rand\n", "runtime_rand runtime.simDraw\n"},
	{"os/tempfile.go", "runtime_rand runtime.rand\n", "runtime_rand runtime.simDraw\n"},
	{"runtime/select.go", "cheaprandn(uint32(norder + 1))", "simRandn(uint32(norder + 1))"},
	{"runtime/time.go", "t.rand = cheaprand()", "t.rand = uint32(simRand())"},
	{"runtime/vgetrandom_linux.go", "(ret int, supported bool) {\n", "§if getg().bubble != nil { return simFill(p), true }\n"},
	{"runtime/mgc.go", "\tif poolcleanup != nil {\n", "if false {\n"},
	{"runtime/time.go", "if gp.preemptStop {", "if gp.preemptStop && gp.bubble == nil {"},
	{"runtime/mcleanup.go", "cleanup func(S), arg S) Cleanup {\n", "§if getg().bubble != nil { return Cleanup{} }\n"},
	// A select sets its timers in the order of its channels' addresses. Now it is that of their making.
	{"runtime/chan.go", "\tlock mutex\n", "§simSerial uintptr\n"},
	{"runtime/chan.go", "\tc.elemsize = uint16(elem.Size_)\n", "§c.simSerial = simChannels.Add(1)\nsimEndSpin()\n"},
	{"runtime/select.go", "return uintptr(unsafe.Pointer(c))", "return c.simSerial"},
	// A table whose keys all have one hash cannot be split.
	{"internal/runtime/maps/table.go", "const maxTableCapacity = 1024", "const maxTableCapacity = 8192"},

	// These only make a seed cheaper: huge pages for the heap, and stacks that seldom have to grow.
	{"runtime/mem_linux.go", "\t// Disable huge pages if the GODEBUG for it is set.\n", "sysHugePageOS(v, n)\n§"},
	{"runtime/stack.go", "var startingStackSize uint32 = fixedStack", "var startingStackSize uint32 = 16 << 10"},
}

var hashing = regexp.MustCompile(`((?:\w+\.)?typ)\.Hasher\(`)

// Overlay returns the new text of each file that must differ, by its path. It fails if
// Go's source has changed where it must be edited.
func Overlay(goroot string) (map[string]string, error) {
	source := filepath.Join(goroot, "src")
	files := map[string]string{}
	maps, _ := filepath.Glob(filepath.Join(source, "internal/runtime/maps/*.go"))
	for _, path := range maps {
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		if hashing.Match(text) && !strings.HasSuffix(path, "_test.go") {
			files[path] = hashing.ReplaceAllString(string(text), "simHash($1, ")
		}
	}
	for _, e := range edits {
		path := filepath.Join(source, e.file)
		if files[path] == "" {
			text, err := os.ReadFile(path)
			if err != nil {
				return nil, err
			}
			files[path] = string(text)
		}
		if n := strings.Count(files[path], e.text); n != 1 {
			return nil, fmt.Errorf("%s has %q %d times, not once; the simulation's edits need updating for this version of Go", path, e.text, n)
		}
		files[path] = strings.Replace(files[path], e.text, strings.ReplaceAll(e.replacement, "§", e.text), 1)
	}
	files[filepath.Join(source, "runtime/sim.go")] = addedToRuntime
	files[filepath.Join(source, "internal/runtime/maps/sim.go")] = addedToMaps
	return files, nil
}
