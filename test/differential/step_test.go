package differential

import (
	"fmt"
	"strings"

	"golang.org/x/sys/unix"
)

// step is one call by one process. It names processes and descriptors by fixed
// slots, so it keeps its meaning when the steps around it are taken away.
type step struct {
	Process int
	Op      string
	FD      int // a slot for a descriptor, or for the mapping made from it
	To      int // the slot of a dup's new descriptor, or of a fork's child
	Path    string
	NewPath string
	Flags   string // names from flagValues, joined by "|"
	Offset  int64  // or a size
	Length  int
	Mode    octal
}

type octal uint32

func (o octal) String() string { return fmt.Sprintf("%#o", uint32(o)) }

const rwfNoAppend = 0x20

var flagValues = map[string]int{
	"O_RDONLY": unix.O_RDONLY, "O_WRONLY": unix.O_WRONLY, "O_RDWR": unix.O_RDWR,
	"O_CREAT": unix.O_CREAT, "O_EXCL": unix.O_EXCL, "O_TRUNC": unix.O_TRUNC, "O_APPEND": unix.O_APPEND,
	"O_SYNC": unix.O_SYNC, "O_DSYNC": unix.O_DSYNC, "O_DIRECT": unix.O_DIRECT, "O_PATH": unix.O_PATH,
	"O_NOFOLLOW": unix.O_NOFOLLOW, "O_DIRECTORY": unix.O_DIRECTORY, "O_NOATIME": unix.O_NOATIME,
	"O_NONBLOCK": unix.O_NONBLOCK, "O_NOCTTY": unix.O_NOCTTY, "O_CLOEXEC": unix.O_CLOEXEC,
	"RWF_APPEND": unix.RWF_APPEND, "RWF_NOAPPEND": rwfNoAppend, "RWF_SYNC": unix.RWF_SYNC, "RWF_DSYNC": unix.RWF_DSYNC,
	"RENAME_NOREPLACE": unix.RENAME_NOREPLACE, "RENAME_EXCHANGE": unix.RENAME_EXCHANGE,
	"PUNCH_HOLE": unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE,
	"SEEK_SET":   unix.SEEK_SET, "SEEK_CUR": unix.SEEK_CUR, "SEEK_END": unix.SEEK_END,
}

// flags returns the step's flags as a number. Those of locks are not among them.
func (s step) flags() (flags int) {
	for name := range strings.SplitSeq(s.Flags, "|") {
		flags |= flagValues[name]
	}
	return flags
}

func (s step) has(flag string) bool { return strings.Contains("|"+s.Flags+"|", "|"+flag+"|") }

type field struct {
	name    string
	value   any
	address any
}

func (s *step) fields() []field {
	return []field{
		{"fd", s.FD, &s.FD}, {"to", s.To, &s.To}, {"path", s.Path, &s.Path}, {"new", s.NewPath, &s.NewPath},
		{"flags", s.Flags, &s.Flags}, {"at", s.Offset, &s.Offset}, {"len", s.Length, &s.Length}, {"mode", s.Mode, &s.Mode},
	}
}

// String gives the form that parseSteps reads, as in "p1 pwrite fd=2 at=4090 len=10".
func (s step) String() string {
	text := fmt.Sprintf("p%d %s", s.Process, s.Op)
	for _, f := range s.fields() {
		if value := fmt.Sprint(f.value); value != "" && value != "0" {
			text += " " + f.name + "=" + value
		}
	}
	return text
}

// parseSteps reads a step from each line. A "#" starts a comment.
func parseSteps(text string) ([]step, error) {
	var steps []step
	for line := range strings.Lines(text) {
		line, _, _ = strings.Cut(line, "#")
		words := strings.Fields(line)
		if len(words) == 0 {
			continue
		}
		var s step
		if _, err := fmt.Sscanf(strings.TrimSpace(line), "p%d %s", &s.Process, &s.Op); err != nil {
			return nil, fmt.Errorf("%q: %w", line, err)
		}
		addresses := map[string]any{}
		for _, f := range s.fields() {
			addresses[f.name] = f.address
		}
		for _, word := range words[2:] {
			name, value, _ := strings.Cut(word, "=")
			if _, err := fmt.Sscan(value, addresses[name]); err != nil {
				return nil, fmt.Errorf("%q: %s: %w", line, name, err)
			}
		}
		steps = append(steps, s)
	}
	return steps, nil
}
