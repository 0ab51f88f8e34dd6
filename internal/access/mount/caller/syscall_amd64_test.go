package caller

import (
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/base/ranges"
)

func TestX342A32BitProgramsRenameIsSeen(t *testing.T) {
	for _, number := range []string{"38", "302", "353"} {
		if !parseCall([]byte(number+" 0x1 0x2 0x3 0x4 0x0 0x0 0xffd0c0a0 0xf7f10579\n"), always).FollowsTwoPaths() {
			t.Errorf("call %s is not taken for a rename", number)
		}
	}
}

// A lowProgram has its code and its stack below 4 GiB.
type lowProgram struct {
	Threads
	call, auxv, memory string
}

const auxv32, auxv64 = "\x20\x00\x00\x00\x70\x05\xf1\xf7", "\x21\x00\x00\x00\x00\x00\x00\x00"

func (p lowProgram) Read(uint32, string) []byte { return []byte(p.auxv) }
func (p lowProgram) Syscall(uint32, []byte) []byte {
	return []byte(p.call + " 0xffd0c0a0 0xf7f10579\n")
}
func (p lowProgram) Memory(_ uint32, into []byte, _ ...ranges.Range) bool {
	return copy(into, p.memory) == len(into)
}

func callOf32Bits(text string) Call { return Thread{1, lowProgram{call: text, auxv: auxv32}}.Call(nil) }

func TestD1ACallIsNamedByItsProgramsABI(t *testing.T) {
	const four = "4 0x3 0x1000 0x10 0x0 0x0 0x0"
	if call := callOf32Bits(four); !call.Writes() {
		t.Errorf("a 32-bit write is taken for %+v", call)
	}
	if call := (Thread{1, lowProgram{call: four, auxv: auxv64}}).Call(nil); !call.Looks() {
		t.Errorf("a 64-bit stat is taken for %+v", call)
	}
	if call := callOf32Bits("21 0x0 0x0 0x0 0x0 0x0 0x0"); call != Unknown {
		t.Errorf("a 32-bit mount is taken for %+v", call)
	}
}

func TestD2A32BitReadsBuffersAreFound(t *testing.T) {
	thread := Thread{1, lowProgram{call: "333 0x3 0x1000 0x1 0x5 0x1 0x0", auxv: auxv32, memory: "\x00\x20\x00\x00\x10\x00\x00\x00"}}
	call := thread.Call(nil)
	if got := thread.ReadBuffers(call); !slices.Equal(got, []ranges.Range{ranges.Of(0x2000, 0x10)}) || call.Args[3] != 1<<32+5 {
		t.Errorf("a preadv is taken for %+v, into %v", call, got)
	}
}

func TestD3A32BitWritesFlagsAreSeen(t *testing.T) {
	if flags := callOf32Bits("379 0x3 0x1000 0x1 0x0 0x0 0x10").WriteFlags(); flags != unix.RWF_APPEND {
		t.Errorf("the flags are %#x", flags)
	}
}

func TestD4A32BitStatNeedsNoRight(t *testing.T) {
	for _, number := range []string{"195", "196", "300", "383"} {
		if mask, known := callOf32Bits(number + " 0x1 0x2 0x0 0x0 0x0 0x0").Needs(); mask != 0 || !known {
			t.Errorf("call %s is not taken for a stat", number)
		}
	}
}

func TestD6A32BitGetxattrIsSeen(t *testing.T) {
	if call := callOf32Bits("229 0x1 0x2 0x3 0x4 0x0 0x0"); !call.GetsXattrOfPath() {
		t.Errorf("it is taken for %+v", call)
	}
}

func TestX3613A64BitProgramsRenameOrSymlinkByInt80ShowsItsLastPath(t *testing.T) {
	for number, last := range map[string]uint64{"38": 0x20000, "302": 0x40000, "353": 0x40000, "83": 0x20000} {
		paths := parseCall([]byte(number+" 0x10000 0x20000 0x30000 0x40000 0x0 0x0 0x7ffd0000c0a0 0x401000\n"), nil).Paths()
		if len(paths) == 0 || paths[len(paths)-1].Address != last {
			t.Errorf("call %s has the paths %v", number, paths)
		}
	}
}
