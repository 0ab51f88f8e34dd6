// Package check tests a grid against its promises, from the outside.
//
// It has three parts, which share nothing but a [History]. A [Load] works
// through mounts, Go clients and gateways, and records every call with its result and
// times. [Run] has package faults break a grid meanwhile, and records what each fault allows.
// [Judge] reads the history and says which promises were broken. So loads can
// run on many machines while something else injects the faults.
//
// test/oracle is a second checker. The two share no code, and so no blind spot.
//
// Every save has a number of its own, from which all its bytes follow. A reader
// can thus tell, with no other knowledge, which save it got and that it is whole.
//
// Why it is built this way:
//   - journal/027-history-checkers.md
package check

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/testing/faults"
)

const historyVersion = 3

// Op is a kind of call.
type Op string

// A file holds the number of a save, or zero if it is absent or empty. A name
// only exists or does not. A log holds the numbers of its appends.
const (
	Save    Op = "save"     // open, write and close; or, rename a saved file into place
	Empty   Op = "empty"    // a mount's open with O_TRUNC, after which its Save is InPlace
	Remove  Op = "remove"   // of a file
	Read    Op = "read"     // of a file
	Mark    Op = "mark"     // a save's user.twinfs.sites; it starts when the save did
	Make    Op = "make"     // mkdir, or a create with O_EXCL
	Unmake  Op = "unmake"   // rmdir or unlink of such a name
	Probe   Op = "probe"    // stat of such a name
	Append  Op = "append"   // write and fsync, on a file that stays open
	ReadLog Op = "read-log" // of all the appends
	Count   Op = "count"    // lock, read a number, write the next, unlock
	Chmod   Op = "chmod"    // of a gate, which holds 1 if it is shut
	Pass    Op = "pass"     // a look-up through a gate
)

func (o Op) changes() bool { return o != Read && o != Mark && o != Probe && o != ReadLog && o != Pass }

func (o Op) saves() bool { return o == Save || o == Append || o == Count }

// Call is one thing that a client did. Times are Unix nanoseconds.
type Call struct {
	Client string `json:"client"`
	Site   string `json:"site"`
	Op     Op     `json:"op"`
	Path   string `json:"path"`
	Start  int64  `json:"start"`
	End    int64  `json:"end"`
	// Since is, for an append on a mount that got as far as its fsync, the start of the one before it through the same descriptor, if any.
	Since int64 `json:"since,omitempty"`
	// Unopened marks an append that failed before it had written anything.
	Unopened bool `json:"unopened,omitempty"`

	Value   uint64   `json:"value,omitempty"`   // written or seen
	Records []uint64 `json:"records,omitempty"` // of a log; or the longer saves whose ends a read of a file saw
	Size    int      `json:"size,omitempty"`    // of a save
	// ReadOn is how many of a read's Records, the last ones, came by later system calls than the rest.
	ReadOn int `json:"read_on,omitempty"`
	// Partial marks a read that found only the first part of a save.
	Partial bool `json:"partial,omitempty"`
	// Absent marks a read that found no file, as opposed to an empty one.
	Absent bool `json:"absent,omitempty"`
	// InPlace marks a save that is written over whatever the file has by then, or a read of a file that may change under it.
	InPlace bool     `json:"in_place,omitempty"`
	Sites   []string `json:"sites,omitempty"`
	Stale   bool     `json:"stale,omitempty"`
	// Negative means EEXIST from Make, ENOENT from Unmake and Remove, or a busy lock.
	Negative bool `json:"negative,omitempty"`
	// Unsent marks a call that began when its client was already dead.
	Unsent bool `json:"unsent,omitempty"`
	// Audit marks a call made after the faults, which must succeed.
	Audit bool `json:"audit,omitempty"`

	Errno  string `json:"errno,omitempty"`
	Detail string `json:"detail,omitempty"`
	Torn   string `json:"torn,omitempty"` // what was wrong with the bytes read

	observed bool // the judge's stand-in for a save that only a read has confirmed
}

func (c *Call) answered() bool  { return c.Errno == "" && c.Torn == "" }
func (c *Call) current() bool   { return c.answered() && !c.Stale && !c.Partial }
func (c *Call) confirmed() bool { return c.Op.changes() && c.answered() && !c.Negative }

// refused reports whether the caller knows that nothing changed.
func (c *Call) refused() bool {
	return c.Errno == "EROFS" || c.Errno == "ENOSPC" || c.Negative || c.Unsent
}

// A change that was under way when its recorder died has this errno, and may happen at any
// later time.
const (
	unfinished = "UNFINISHED"
	never      = math.MaxInt64 / 2
)

// orphaned reports whether the call's mount or gateway was dead, or died under it.
func (c *Call) orphaned() bool { return c.Errno == "ENOTCONN" || c.Errno == "ECONNABORTED" }

func (c *Call) String() string {
	text := fmt.Sprintf("%s %s %s at %s for %v", c.Client, c.Op, c.Path, clock(c.Start), time.Duration(c.End-c.Start).Round(time.Millisecond))
	switch {
	case c.Errno != "":
		return fmt.Sprintf("%s, value %d: %s (%s)", text, c.Value, c.Errno, c.Detail)
	case c.Negative:
		return text + ": declined"
	case c.Op == Mark:
		text += fmt.Sprint(": ", c.Sites)
	case c.Op == ReadLog:
		text += fmt.Sprintf(": %d records", len(c.Records))
	default:
		text += fmt.Sprint(": ", c.Value)
		if len(c.Records) > 0 {
			text += fmt.Sprint(" over ", c.Records)
		}
	}
	if c.Stale {
		text += ", flagged"
	}
	return text
}

func clock(t int64) string { return time.Unix(0, t).Format("15:04:05.000") }

// A Span is a stretch of one file's time.
type Span struct {
	File       string
	Start, End int64
}

// History is all that was recorded.
type History struct {
	// SearchSteps, unless zero, bounds the search for each file's order. In virtual time no time-out would.
	SearchSteps int
	// Sourceless has each file's times, none overlapping, in which a part of it had copies at the sites in sync only on stores that were down.
	Sourceless []Span

	Calls    []*Call
	Rounds   []*Round
	Episodes []faults.Episode
	Windows  []faults.Window
	Restarts []faults.Restart
	Failures []string // what was seen to go wrong, other than by a call
}

// entry is a line of a record. The first has only the version.
type entry struct {
	Version int             `json:"version,omitempty"`
	Call    *Call           `json:"call,omitempty"`
	Begun   *Call           `json:"begun,omitempty"` // a change, which its recorder may not live to finish
	Round   *Round          `json:"round,omitempty"`
	Episode *faults.Episode `json:"episode,omitempty"`
	Window  *faults.Window  `json:"window,omitempty"`
	Restart *faults.Restart `json:"restart,omitempty"`
	Failure string          `json:"failure,omitempty"`
}

func (h *History) add(e entry) {
	switch {
	case e.Call != nil:
		h.Calls = append(h.Calls, e.Call)
	case e.Round != nil:
		h.Rounds = append(h.Rounds, e.Round)
	case e.Episode != nil:
		h.Episodes = append(h.Episodes, *e.Episode)
	case e.Window != nil:
		h.Windows = append(h.Windows, *e.Window)
	case e.Restart != nil:
		h.Restarts = append(h.Restarts, *e.Restart)
	case e.Failure != "":
		h.Failures = append(h.Failures, e.Failure)
	}
}

// Read adds a record to the history.
func (h *History) Read(r io.Reader) error {
	type identity struct {
		client, path string
		op           Op
		start        int64
	}
	identify := func(c *Call) identity { return identity{c.Client, c.Path, c.Op, c.Start} }
	begun := map[identity]*Call{}
	decoder := json.NewDecoder(r)
	for line := 1; ; line++ {
		var e entry
		switch err := decoder.Decode(&e); {
		case err == io.EOF && line > 1:
			for _, c := range slices.SortedFunc(maps.Values(begun), func(a, b *Call) int { return cmp.Compare(a.Start, b.Start) }) {
				c.Errno, c.End = unfinished, never
				h.Calls = append(h.Calls, c)
			}
			return nil
		case err != nil:
			return fmt.Errorf("line %d: %w", line, err)
		case line == 1 && e.Version != historyVersion:
			return fmt.Errorf("it is not a record of version %d", historyVersion)
		case e.Begun != nil:
			begun[identify(e.Begun)] = e.Begun
		case e.Call != nil:
			delete(begun, identify(e.Call))
		}
		h.add(e)
	}
}

// ReadFiles merges records, such as those of several machines.
func ReadFiles(paths ...string) (*History, error) {
	h := &History{}
	for _, path := range paths {
		f, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		if err = errors.Join(h.Read(f), f.Close()); err != nil {
			return nil, fmt.Errorf("reading %s: %w", path, err)
		}
	}
	return h, nil
}

// Recorder writes a record, as lines of JSON. It is safe for concurrent use.
type Recorder struct {
	// Eager is for a recorder that may be killed. It writes each line out at once, and notes
	// each change as it begins too. Set it before the first call.
	Eager bool

	began time.Time

	mu      sync.Mutex
	out     *bufio.Writer
	history History
	saving  []*Call // begun and not ended
}

// NewRecorder starts a record. Flush reports any error in writing it.
func NewRecorder(w io.Writer) *Recorder {
	r := &Recorder{began: time.Now(), out: bufio.NewWriter(w)}
	r.add(entry{Version: historyVersion})
	return r
}

// now follows the wall clock as it was at the start, and is never stepped.
func (r *Recorder) now() int64 { return r.began.UnixNano() + int64(time.Since(r.began)) }

func (r *Recorder) add(e entry) {
	line, _ := json.Marshal(e) // an entry has nothing that JSON cannot hold
	r.mu.Lock()
	defer r.mu.Unlock()
	r.out.Write(append(line, '\n'))
	if r.Eager {
		r.out.Flush() // the writer keeps any error for the last Flush
	}
	r.history.add(e)
	r.saving = slices.DeleteFunc(r.saving, func(c *Call) bool { return c == e.Call })
}

// begin dates a call.
func (r *Recorder) begin(c *Call) {
	c.Start = r.now()
	if r.Eager && c.Op.changes() {
		r.add(entry{Begun: c})
	}
	if c.Op.saves() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.saving = append(r.saving, c)
	}
}

// SlowSaves returns the files with a save that has been under way for longer than a time.
func (r *Recorder) SlowSaves(slow time.Duration) (files []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, c := range r.saving {
		if file, _ := slotOf(c.Path); time.Duration(r.now()-c.Start) > slow && !slices.Contains(files, file) {
			files = append(files, file)
		}
	}
	return files
}

func (r *Recorder) failf(format string, args ...any) {
	r.add(entry{Failure: clock(r.now()) + " " + fmt.Sprintf(format, args...)})
}

// Flush writes out the record, and returns the history so far.
func (r *Recorder) Flush() (*History, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	h := r.history
	return &h, r.out.Flush()
}

// count returns how many calls that started after a time meet a condition.
func (r *Recorder) count(since int64, condition func(*Call) bool) (n int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := len(r.history.Calls) - 1; i >= 0 && r.history.Calls[i].End >= since; i-- {
		if c := r.history.Calls[i]; c.Start >= since && condition(c) {
			n++
		}
	}
	return n
}
