package config

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"
)

// The file is an operator's own text. A command changes only the lines that it means to.

var errCannotEdit = errors.New("it cannot be edited as it is laid out; give each entry a table of its own, such as [[node]]")

// A span is a range of the text's bytes.
type span struct{ from, to int }

// A table is where one lies in the text. The keys before any heading are in one with no name.
type table struct {
	name  string
	lines []span          // its heading and its keys, in whole lines. A comment on a line of its own is in none
	keys  map[string]span // from each key to the end of its value
	end   int             // of its own last line, before any table nested in it
}

// An editor gathers replacements in a text.
type editor struct {
	text    []byte
	tables  []*table
	changes []replacement
	added   string // new tables, which go at the end
	err     error
}

type replacement struct {
	span
	with string
}

type values = map[string]any

// edit returns a file's text, changed as little as it takes to describe the grid.
func (g *Grid) edit(text []byte) ([]byte, error) {
	was, err := parse(text, g.Dir)
	if err != nil {
		return nil, err
	}
	body := bytes.TrimPrefix(text, []byte(byteOrderMark))
	e := &editor{text: body}
	if !bytes.HasSuffix(body, []byte("\n")) {
		e.text = append(slices.Clone(body), '\n')
	}
	e.findTables()
	before, after := e.valuesOf(was), e.valuesOf(g)
	for _, key := range keysOf(before, after) {
		e.editTopLevel(key, before[key], after[key])
	}
	edited := e.result()
	if got, err := parse(edited, g.Dir); e.err != nil || err != nil || !reflect.DeepEqual(e.valuesOf(got), after) {
		return nil, cmp.Or(e.err, errCannotEdit)
	}
	return slices.Concat(text[:len(text)-len(body)], edited), nil
}

func keysOf(a, b values) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Collect(maps.Keys(a)), maps.Keys(b)))))
}

func (e *editor) marshal(v any) string {
	text, err := toml.Marshal(v)
	e.err = cmp.Or(e.err, err)
	return string(text)
}

func (e *editor) valuesOf(g *Grid) (v values) {
	e.err = cmp.Or(e.err, toml.Unmarshal([]byte(e.marshal(g.document())), &v))
	return v
}

func (e *editor) findTables() {
	var p unstable.Parser
	p.Reset(e.text)
	in, nested := &table{keys: map[string]span{}}, false
	e.tables = []*table{in}
	for p.NextExpression() {
		node := p.Expression()
		key := node.Key()
		key.Next()
		name, raw := string(key.Node().Data), key.Node().Raw
		if node.Kind == unstable.KeyValue {
			raw = node.Raw
		} else if nested = !key.IsLast(); !nested {
			in = &table{name: name, keys: map[string]span{}}
			e.tables = append(e.tables, in)
		}
		at := span{int(raw.Offset), int(raw.Offset + raw.Length)}
		if node.Kind == unstable.KeyValue && !nested {
			in.keys[name] = at
		}
		in.lines = append(in.lines, e.linesOf(at))
		if !nested {
			in.end = e.linesOf(at).to
		}
	}
	e.err = p.Error()
}

func (e *editor) linesOf(s span) span {
	return span{bytes.LastIndexByte(e.text[:s.from], '\n') + 1, s.to + bytes.IndexByte(e.text[s.to:], '\n') + 1}
}

// blankLineBefore returns an empty span if there is none.
func (e *editor) blankLineBefore(at int) span {
	for _, blank := range []string{"\n", "\r\n"} {
		if bytes.HasSuffix(e.text[:at], []byte("\n"+blank)) {
			return span{at - len(blank), at}
		}
	}
	return span{at, at}
}

func (e *editor) replace(at span, with string) { e.changes = append(e.changes, replacement{at, with}) }

func (e *editor) addAtEnd(key string, value any) {
	e.added += "\n" + e.marshal(values{key: value})
}

// remove undoes addAtEnd. The blank line stays only to set off a comment that the table leaves behind.
func (e *editor) remove(t *table) {
	blank := e.blankLineBefore(t.lines[0].from)
	end, commented := blank.to, false
	for _, line := range t.lines {
		commented = commented || bytes.Contains(e.text[end:line.from], []byte("#"))
		e.replace(line, "")
		end = line.to
	}
	if !commented {
		e.replace(blank, "")
	}
}

func (e *editor) editTopLevel(key string, was, wanted any) {
	if reflect.DeepEqual(was, wanted) {
		return
	}
	tables := slices.DeleteFunc(slices.Clone(e.tables), func(t *table) bool { return t.name != key })
	wasList, _ := was.([]any)
	wantedList, _ := wanted.([]any)
	wasTable, _ := was.(values)
	wantedTable, _ := wanted.(values)
	switch {
	case wasList != nil || wantedList != nil:
		e.editEntries(key, tables, wasList, wantedList)
	case len(tables) > 0:
		e.editTable(tables[0], wasTable, wantedTable)
	case wantedTable != nil:
		e.addAtEnd(key, wanted)
	default:
		e.editTable(e.tables[0], values{key: was}, values{key: wanted})
	}
}

// editEntries edits an array of tables, each of which has a name or a URL.
func (e *editor) editEntries(key string, tables []*table, was, wanted []any) {
	if len(tables) != len(was) {
		e.err = errCannotEdit
		return
	}
	find := func(entry any, in []any) int {
		a := entry.(values)
		return slices.IndexFunc(in, func(b any) bool { return a["name"] == b.(values)["name"] && a["url"] == b.(values)["url"] })
	}
	for i, entry := range was {
		if at := find(entry, wanted); at >= 0 {
			e.editTable(tables[i], entry.(values), wanted[at].(values))
			continue
		}
		e.remove(tables[i])
	}
	for _, entry := range wanted {
		if find(entry, was) < 0 {
			e.addAtEnd(key, []any{entry})
		}
	}
}

func (e *editor) editTable(t *table, was, wanted values) {
	for _, key := range keysOf(was, wanted) {
		switch at, typed := t.keys[key]; {
		case reflect.DeepEqual(was[key], wanted[key]):
		case wanted[key] == nil && typed:
			e.replace(e.linesOf(at), "")
		case typed:
			e.replace(at, strings.TrimSuffix(e.marshal(values{key: wanted[key]}), "\n"))
		default:
			e.replace(span{t.end, t.end}, e.marshal(values{key: wanted[key]}))
		}
	}
}

func (e *editor) result() (text []byte) {
	slices.SortStableFunc(e.changes, func(a, b replacement) int { return cmp.Or(a.from-b.from, a.to-b.to) })
	e.replace(span{len(e.text), len(e.text)}, e.added)
	done := 0
	for _, r := range e.changes {
		if bytes.Contains(e.text, []byte("\r\n")) {
			r.with = strings.ReplaceAll(r.with, "\n", "\r\n")
		}
		text, done = append(append(text, e.text[done:r.from]...), r.with...), r.to
	}
	return append(text, e.text[done:]...)
}
