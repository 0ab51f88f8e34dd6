package differential

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
)

// weights say how often each call is made, in a case that has it.
var weights = map[string]int{
	"open": 12, "close": 6, "dup": 1, "fork": 1, "exit": 1, "kill": 1, "setfl": 1,
	"read": 3, "pread": 10, "write": 6, "pwrite": 8, "lseek": 2, "fsync": 4, "fdatasync": 1,
	"truncate": 1, "ftruncate": 2, "fallocate": 2, "stat": 2, "lstat": 1, "fstat": 3, "chmod": 1, "fchmod": 2,
	"mmap": 5, "munmap": 1, "msync": 3, "load": 6, "store": 6, "flock": 6, "setlk": 8, "getlk": 3,
	"rename": 3, "link": 2, "unlink": 1, "symlink": 1, "mkdir": 1, "rmdir": 1, "list": 1,
}

// themes are calls that mean something only together. A case has all of one theme, and often.
var themes = [][]string{
	{"flock", "close", "dup", "fork", "exit"},
	{"setlk", "getlk", "close", "dup", "fork", "exit"},
	{"mmap", "store", "load", "msync", "pwrite"},
	{"write", "pwrite", "fsync", "pread"},
	{"pwrite", "ftruncate", "truncate", "fallocate"},
	{"write", "rename", "link", "unlink", "stat"},
	{},
}

// generator draws one case's steps. Each case leaves out a random part of the calls
// and flags, so that the rest meet often, and so that one bug does not hide another.
// This is Groce and others' swarm testing.
type generator struct {
	*rand.Rand
	ops       []string // each as often as its weight
	paths     []string
	processes int
	scale     int // of offsets and lengths
	absent    map[string]bool
	last      step
	lockOp    string // the last call about locks
	warmings  []int  // how long each of those that are still to come will wait
	planned   []step // to be made before any more are drawn
}

func newGenerator(seed uint64) *generator {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 0)), absent: map[string]bool{}}
	theme := pick(g, themes...)
	for _, op := range slices.Sorted(maps.Keys(weights)) {
		if slices.Contains(theme, op) {
			g.ops = append(g.ops, slices.Repeat([]string{op}, 3*weights[op])...)
		} else if op == "open" || op == "close" || op == "pread" || g.IntN(2) == 0 {
			g.ops = append(g.ops, slices.Repeat([]string{op}, weights[op])...)
		}
	}
	for _, flag := range slices.Sorted(maps.Keys(flagValues)) {
		g.absent[flag] = g.IntN(2) == 0
	}
	g.paths = []string{"a", "b", "a", "c", "b", "c/a", "b/a"}[:pick(g, 1, 2, 3, 3, 4, 7)]
	g.processes = 2 + g.IntN(startedProcesses-1)
	// Within a page, across pages, beyond what travels with the metadata, and beyond a block.
	g.scale = pick(g, 16, 16, 6000, 6000, 6000, 100_000, 700_000)
	if g.IntN(2) == 0 { // a file from an earlier run
		g.planned = []step{{Op: "open", Path: "a", Flags: "O_WRONLY|O_CREAT|O_EXCL", Mode: 0o666}, {Op: "write", Length: g.scale}, {Op: "close"}}
	}
	if g.IntN(3) != 0 {
		// No callback is given for 100 ms after a change, or for 2 s after one that needed a recall.
		g.warmings = []int{150, 150, pick(g, 150, 2200), 150}
		g.Shuffle(len(g.warmings), func(i, j int) { g.warmings[i], g.warmings[j] = g.warmings[j], g.warmings[i] })
	}
	return g
}

func pick[T any](g *generator, choices ...T) T { return choices[g.IntN(len(choices))] }

// some returns each flag that this case has, with a chance of one in odds.
func (g *generator) some(odds int, flags ...string) []string {
	return slices.DeleteFunc(flags, func(flag string) bool { return g.IntN(odds) != 0 || g.absent[flag] })
}

func (g *generator) offset() int64 {
	if g.IntN(4) == 0 {
		return 0
	}
	offset := g.IntN(g.scale)
	if g.IntN(4) == 0 && g.scale > 4096 {
		offset &^= 4095
	}
	return int64(offset)
}

func (g *generator) length() int { return 1 + g.IntN(pick(g, 8, g.scale/4, g.scale)) }

// aim chooses who makes a call, and on which slot. It prefers a slot that suits the
// call; the run skips a step that has none.
func (g *generator) aim(r *run, op string) (s step) {
	for try := range 8 {
		s = step{Op: op, Process: g.IntN(g.processes), FD: g.IntN(fdSlots)}
		if child := startedProcesses + g.IntN(processSlots-startedProcesses); r.actors[child] != nil && g.IntN(3) == 0 {
			s.Process = child
		}
		if try == 0 && g.IntN(3) == 0 { // programs do several things to a file in a row
			s.Process, s.FD = g.last.Process, g.last.FD
		}
		var open, mapped bool
		if a := r.actors[s.Process]; a != nil {
			_, open = a.fds[s.FD]
			_, mapped = a.mappings[s.FD]
		}
		suits := open
		switch op {
		case "open":
			suits = !open
		case "load", "store", "msync", "munmap":
			suits = mapped
		}
		if suits {
			break
		}
	}
	g.last = s
	return s
}

func (g *generator) next(r *run) (s step) {
	if len(g.planned) > 0 {
		s, g.planned = g.planned[0], g.planned[1:]
		return s
	}
	if len(g.warmings) > 0 && len(r.made) > 0 && r.made[len(r.made)-1].Op != "warm" && g.IntN(40) == 0 {
		s, g.warmings = step{Op: "warm", Path: pick(g, g.paths...), Length: g.warmings[0]}, g.warmings[1:]
		return s
	}
	op := pick(g, g.ops...)
	if (g.last.Op == "close" || g.last.Op == "exit") && g.lockOp != "" && g.IntN(2) == 0 {
		op = g.lockOp // the moment at which a lock must already be free
	}
	s = g.aim(r, op)
	switch s.Op {
	case "open":
		s.Path, s.Flags, s.Mode = pick(g, g.paths...), g.openFlags(), pick[octal](g, 0o666, 0o666, 0o666, 0o666, 0o600, 0o755, g.mode())
	case "dup":
		s.To = g.IntN(fdSlots)
	case "fork":
		s.FD, s.To = 0, startedProcesses+g.IntN(processSlots-startedProcesses)
	case "exit", "kill":
		s.FD = 0
	case "setfl":
		s.Flags = strings.Join(g.some(2, "O_APPEND", "O_DIRECT"), "|")
	case "fchmod":
		s.Mode = g.mode()
	case "flock", "setlk", "getlk":
		g.lockOp = s.Op
		g.fillLock(&s)
	case "truncate", "stat", "lstat", "chmod", "rename", "link", "symlink", "unlink", "mkdir", "rmdir", "list":
		g.fillNames(&s)
	default:
		g.fillRange(&s)
	}
	return s
}

func (g *generator) mode() octal {
	return pick[octal](g, 0o644, 0o600, 0o664, 0o755, 0o700, 0o444, 0o200)
}

func (g *generator) openFlags() string {
	flags := []string{pick(g, "O_RDWR", "O_RDWR", "O_RDWR", "O_WRONLY", "O_RDONLY")}
	if g.IntN(3) != 0 {
		flags = append(flags, "O_CREAT")
	}
	return strings.Join(slices.Concat(flags,
		g.some(3, "O_TRUNC", "O_APPEND"),
		g.some(8, "O_EXCL", "O_SYNC", "O_DSYNC", "O_DIRECT", "O_NOFOLLOW", "O_CLOEXEC"),
		g.some(16, "O_PATH", "O_DIRECTORY", "O_NOATIME", "O_NONBLOCK", "O_NOCTTY")), "|")
}

func (g *generator) fillLock(s *step) {
	s.Flags = pick(g, "SH", "EX", "EX", "UN")
	if s.Op != "flock" {
		s.Offset, s.Length = pick[int64](g, 0, 0, 1, 2, 3), pick(g, 0, 0, 1, 2)
		s.Flags += pick(g, "", "|OFD")
	}
	if s.Op == "getlk" {
		s.Flags = strings.Replace(s.Flags, "UN", "SH", 1)
	} else {
		s.Flags += pick(g, "", "", "|WAIT")
	}
}

func (g *generator) fillNames(s *step) {
	s.FD, s.Path = 0, pick(g, g.paths...)
	switch s.Op {
	case "truncate":
		s.Offset = g.offset()
	case "chmod":
		s.Mode = g.mode()
	case "rename":
		s.NewPath, s.Flags = pick(g, g.paths...), pick(g, "", "", "", "RENAME_NOREPLACE", "RENAME_EXCHANGE")
	case "link", "symlink":
		s.NewPath = pick(g, g.paths...)
	case "mkdir":
		s.Path = pick(g, "b", "c", "c") // "a" is left for files
	case "list":
		s.Path = pick(g, ".", ".", s.Path)
	}
}

func (g *generator) fillRange(s *step) {
	switch s.Op {
	case "pread", "load":
		if s.Length = 4 * g.scale; g.IntN(3) == 0 {
			s.Offset, s.Length = g.offset(), g.length()
		}
	case "read":
		s.Length = g.length()
	case "write", "pwrite":
		s.Length = g.length()
		s.Flags = strings.Join(g.some(6, "RWF_APPEND", "RWF_NOAPPEND", "RWF_SYNC", "RWF_DSYNC"), "|")
		if s.Op == "pwrite" {
			s.Offset = g.offset()
		}
	case "store":
		s.Offset, s.Length = g.offset(), g.length()
	case "fallocate":
		s.Offset, s.Length, s.Flags = g.offset(), g.length(), pick(g, "", "PUNCH_HOLE")
	case "ftruncate":
		s.Offset = g.offset()
	case "lseek":
		if s.Flags = pick(g, "SEEK_SET", "SEEK_CUR", "SEEK_END", "SEEK_END"); s.Flags == "SEEK_SET" {
			s.Offset = g.offset()
		}
	case "mmap":
		s.Flags = pick(g, "PROT_WRITE", "PROT_WRITE", "PROT_WRITE", "")
	}
}
