package pagecache

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/twinfs/twinfs/internal/base/ranges"
)

// A script is one file's Cache, the file as the mount has it, and a Link that writes down what it is asked to do.
type script struct {
	Cache
	refusal    Refusal
	starvation Starvation
	file       View
	fileSize   uint64
	now        time.Time

	thread    uint32
	blocked   uint32 // a thread
	sent      chan struct{}
	writing   bool
	corrected bool
	out       []string
}

func (s *script) say(format string, args ...any) { s.out = append(s.out, fmt.Sprintf(format, args...)) }

func (s *script) Send(c Correction) {
	s.corrected = true
	if c.Drop && c.From > 0 {
		s.DropFrom(c.From)
	} else if c.Drop {
		s.say("-> drop pages")
	} else {
		s.say("-> void replies")
	}
	if c.Grow > 0 {
		s.say("-> grow to %d", c.Grow)
	}
}

func (s *script) MayBeWriting() bool       { return s.writing }
func (s *script) Corrected() bool          { return s.corrected }
func (s *script) Await(<-chan struct{})    {}
func (s *script) Thread() uint32           { return s.thread }
func (s *script) Replied() <-chan struct{} { return s.sent }
func (s *script) AwaitReaders()            { s.say("waits for the readers") }

func (s *script) DropFrom(offset uint64) {
	s.corrected = true
	s.say("-> drop pages from %d", offset)
}

func (s *script) AwaitRun(thread uint32) (sleep string) {
	s.say("waits for thread %d to run", thread)
	if thread == s.blocked {
		return "one long sleep"
	}
	return ""
}

func (s *script) viewNow() View   { return s.file }
func (s *script) sizeNow() uint64 { return s.fileSize }

func (s *script) write(end uint64, reached, failed bool) {
	before := s.Bounds()
	if reached {
		s.fileSize = max(s.fileSize, end)
		s.GoneOn(s)
		s.Extend(s, ranges.Range{To: end})
	}
	s.refusal.Note(&s.Cache, before, failed)
	s.EndWrite(before, end, failed)
}

// steps are what a line of a transcript can say. Each takes at most one number.
func (s *script) steps() map[string]func(n uint64) {
	return map[string]func(uint64){
		"thread":          func(n uint64) { s.thread = uint32(n) },
		"sleep":           func(ms uint64) { s.now = s.now.Add(time.Duration(ms) * time.Millisecond) },
		"remote-save":     func(size uint64) { s.file.Moves, s.fileSize = s.file.Moves+1, size },
		"other-vnode":     func(uint64) { s.file.Vnode++ },
		"tell":            func(uint64) { s.Tell(s.sizeNow) },
		"lookup":          func(uint64) { s.Show(s, s.sizeNow) },
		"open":            func(uint64) { s.CatchUp(s, s.viewNow, s.sizeNow) },
		"open-truncating": func(uint64) { s.fileSize = 0; s.Empty(s, s.file) },
		"close":           func(generation uint64) { s.Keep(s.file, Version{Generation: generation}) },
		"reopen": func(generation uint64) {
			s.file = View{Vnode: s.file.Vnode + 1}
			s.Resume(s.file, Version{Generation: generation})
			s.CatchUp(s, s.viewNow, s.sizeNow)
		},
		"use":              func(uint64) { s.Emptied() },
		"chmod":            func(uint64) { s.Impose(s, s.sizeNow); s.Truncated(s.fileSize) },
		"void":             func(uint64) { s.Void(s) },
		"spoil":            func(uint64) { s.Spoil() },
		"write":            func(end uint64) { s.write(end, true, false) },
		"write-cached":     func(end uint64) { s.write(end, true, false); s.Written(end) },
		"write-fails":      func(end uint64) { s.write(end, false, true) },
		"write-fails-late": func(end uint64) { s.write(end, true, true) },
		"block":            func(thread uint64) { s.blocked = uint32(thread) },
		"append-beyond":    func(end uint64) { s.Extend(s, ranges.Range{To: end}) },
		"read-whole-page":  func(uint64) { s.Filling(s.file) },
		"fill":             func(to uint64) { s.Filling(s.file); s.say("voids: %v", s.Filled(ranges.Range{To: to})) },
		"read-last-page":   func(uint64) { s.Filling(s.file); s.say("answered: %v", s.Pad(s, s.fileSize)) },
		"own-stat":         func(limit uint64) { s.say("answered: %v", s.TellSmaller(s, Bounds{0, limit}, s.sizeNow)) },
		"measure":          func(size uint64) { s.Measure(func() uint64 { return size }) },
		"lock-inode":       func(uint64) { s.Narrow(s, func(uint64) { s.Follow(s, s.viewNow, s.sizeNow) }) },
		"lock-inode-only":  func(uint64) { s.Narrow(s, func(uint64) {}) },
		"bounds":           func(uint64) { s.say("the kernel's size is in %v", s.Bounds()) },
		"seems-above":      func(size uint64) { s.say("%v", s.SeemsToExceed(size)) },
		"suspects":         func(size uint64) { s.say("%v", s.MayUndoTo(size)) },
		"suspects-several": func(uint64) { s.say("%v", s.SuspectsSeveral()) },
		"follows-refusal":  func(size uint64) { s.say("%v", s.refusal.Explains(&s.Cache, size)) },
		"allocate":         func(zeroes uint64) { s.allocate(zeroes != 0) },
		"read-has-waited": func(ms uint64) {
			s.say("waits on: %v", s.starvation.Waiting(s.now.Add(-time.Duration(ms)*time.Millisecond), s.now, int(ms/100)))
		},
		"slow-read-has-waited": func(ms uint64) {
			s.say("waits on: %v", s.starvation.Waiting(s.now.Add(-time.Duration(ms)*time.Millisecond), s.now, 1))
		},
		"open-cached-writer": func(uint64) { s.writing = true; s.AwaitCuts(s) },
		"answer-page":        s.answerPage,
		"read-is-done":       func(uint64) { s.starvation.Over() },
	}
}

// answerPage is a read of the page at an offset, which must have some of the file's bytes.
func (s *script) answerPage(offset uint64) {
	page := ranges.Of(offset, pageSize)
	end := min(page.To, s.fileSize)
	if s.Filling(s.file); end == page.To || s.Pad(s, end) {
		s.say("has bytes up to %d", s.Cover(s, page, end, s.sizeNow))
	}
}

func (s *script) allocate(zeroes bool) {
	admitted := s.starvation.Admits(s.now)
	if s.say("admitted: %v", admitted); admitted {
		s.starvation.Resizing(zeroes)
	}
}

// Each case starts with a file of 100 bytes that has been looked up.
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			s := &script{file: View{Vnode: 1}, fileSize: 100, thread: 1, now: time.Unix(1, 0)}
			s.Tell(s.sizeNow)
			var all strings.Builder
			for line := range strings.Lines(d.Input) {
				name, number, _ := strings.Cut(strings.TrimSpace(line), " ")
				n, _ := strconv.ParseUint(number, 10, 64)
				step := s.steps()[name]
				if step == nil {
					d.Fatalf(t, "no step is called %q", name)
				}
				s.corrected, s.out = false, nil
				s.sent = make(chan struct{})
				step(n)
				close(s.sent)
				for _, said := range s.out {
					fmt.Fprintf(&all, "%s: %s\n", strings.TrimSpace(line), said)
				}
			}
			return all.String()
		})
	})
}
