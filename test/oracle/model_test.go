package oracle

import (
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"testing"
)

// A file is all that a runner can see of one. The zero value is no file.
type file struct {
	exists bool
	data   string
	mode   fs.FileMode
	label  string // an extended attribute
}

func (f file) String() string {
	if !f.exists {
		return "none"
	}
	return fmt.Sprintf("(%s %o %q)", sketch(f.data), f.mode, f.label)
}

func sketch(data string) string {
	return fmt.Sprintf("%d:%.8q..%q", len(data), data, data[max(0, len(data)-stampBytes):])
}

// A state is what a runner's two names hold.
type state [2]file

// An effect gives the states that a change can lead to: none, if it cannot succeed.
type effect func(state) []state

// model is every state that the promises allow, after some calls made one at a time.
// A change whose outcome is unknown happens once or never, in its turn. It may not have
// happened yet when a read is answered, but has lost its chance once a later change has.
type model struct {
	worlds  map[world]bool
	pending []effect
}

type world struct {
	state
	next int // the first of the pending changes that may yet happen
}

func newModel(s state) *model { return &model{worlds: map[world]bool{{s, 0}: true}} }

// doubt adds a change whose outcome is unknown.
func (m *model) doubt(e effect) {
	m.pending = append(m.pending, e)
	for w := range maps.Clone(m.worlds) {
		for _, s := range e(w.state) {
			m.worlds[world{s, len(m.pending)}] = true
		}
	}
}

// confirm adds a change that succeeded, and reports whether it could have.
func (m *model) confirm(e effect) bool {
	after := map[world]bool{}
	for w := range m.worlds {
		for _, s := range e(w.state) {
			after[world{s, 0}] = true
		}
	}
	if len(after) == 0 {
		return false
	}
	m.worlds, m.pending = after, nil
	return true
}

// observe keeps the states that fit an answer, and reports whether any does.
func (m *model) observe(fits func(state) bool) bool {
	kept := maps.Clone(m.worlds)
	maps.DeleteFunc(kept, func(w world, _ bool) bool { return !fits(w.state) })
	if len(kept) == 0 {
		return false
	}
	m.worlds = kept
	for i, e := range m.pending {
		for w := range maps.Clone(kept) {
			if w.next <= i {
				for _, s := range e(w.state) {
					kept[world{s, i + 1}] = true
				}
			}
		}
	}
	return true
}

func (m *model) String() string {
	var states []string
	for w := range m.worlds {
		states = append(states, fmt.Sprint(w.state))
	}
	slices.Sort(states)
	return fmt.Sprint(slices.Compact(states))
}

func TestAnUnknownChangeMayBeLateButNotOvertaken(t *testing.T) {
	put := func(data string) effect { return func(state) []state { return []state{{{data: data}}} } }
	holds := func(data string) func(state) bool { return func(s state) bool { return s[0].data == data } }
	m := newModel(state{})
	m.doubt(put("first"))
	m.doubt(put("second"))
	if !m.observe(holds("")) || !m.observe(holds("second")) {
		t.Error("a late change was not allowed")
	}
	if m.observe(holds("first")) || m.observe(holds("")) {
		t.Error("a change was undone")
	}
	m.doubt(put("third"))
	if !m.confirm(put("fourth")) || m.observe(holds("third")) || !m.observe(holds("fourth")) {
		t.Error("a change was allowed to undo a later one")
	}
}
