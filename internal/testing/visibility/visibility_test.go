package visibility

import (
	"slices"
	"testing"
)

var a, b, c = Writer{Mount: 0}, Writer{Mount: 1}, Writer{Mount: 2}

// saved returns a file that every mount has just opened.
func saved(contents string) *File {
	f := NewFile()
	f.Apply(Change{a, Write, 0, []byte(contents)})
	f.Save(a)
	for _, w := range []Writer{a, b, c} {
		f.Refresh(w.Mount)
	}
	return f
}

func whole(v View, contents string) error { return v.CheckRead(0, 100, []byte(contents)) }

func TestWhatAMountMaySee(t *testing.T) {
	write := func(f *File, by Writer, at int64, text string) { f.Apply(Change{by, Write, at, []byte(text)}) }
	add := func(f *File, by Writer, text string) { f.Apply(Change{by, Append, 0, []byte(text)}) }
	for _, test := range []struct {
		name         string
		calls        func(*File)
		right, wrong []string // as read by c, from a file that held "old"
	}{
		{"its own write", func(f *File) { write(f, Writer{c.Mount, 7}, 0, "new") }, []string{"new"}, []string{"old", "", "newer"}},
		{"an unsaved write", func(f *File) { write(f, a, 0, "new"); f.Refresh(c.Mount) }, []string{"old", "new", "nld"}, []string{"ol", "o\x00d"}},
		{"a save after the refresh", func(f *File) { write(f, a, 0, "new"); f.Refresh(c.Mount); f.Save(a) }, []string{"old", "new"}, nil},
		{"a refresh after the save", func(f *File) { write(f, a, 0, "new"); f.Save(a); f.Refresh(c.Mount) }, []string{"new"}, []string{"old", "ned"}},
		{"another handle's save", func(f *File) { write(f, a, 0, "new"); f.Save(Writer{a.Mount, 7}); f.Refresh(c.Mount) }, []string{"old"}, nil},
		{"a size ahead of its bytes", func(f *File) { write(f, a, 4, "xy") }, []string{"old", "old\x00xy"}, []string{"old\x00\x00\x00", "old\x00x"}},
		{"a truncation needs no save", func(f *File) { f.Apply(Change{a, Truncate, 1, nil}); f.Refresh(c.Mount) }, []string{"o"}, []string{"old"}},
		{"a truncation cuts nothing later", func(f *File) {
			f.Apply(Change{a, Truncate, 0, nil})
			write(f, b, 1, "B")
			f.Save(b)
			f.Save(a)
			f.Refresh(c.Mount)
		}, []string{"\x00B"}, []string{"", "oB"}},
		{"the later write wins", func(f *File) {
			write(f, a, 0, "AAA")
			write(f, b, 1, "B")
			f.Save(b)
			f.Save(a)
			f.Refresh(c.Mount)
		}, []string{"ABA"}, []string{"AAA"}},
		{"a truncation cuts unsaved bytes", func(f *File) {
			write(f, a, 1, "AAA")
			add(f, a, "11")
			f.Apply(Change{b, Truncate, 2, nil})
			f.Save(a)
			f.Refresh(c.Mount)
		}, []string{"oA"}, []string{"oAAA", "oA11", "ol"}},
		{"a write over an unsaved append", func(f *File) {
			add(f, a, "11")
			write(f, b, 4, "BB")
			f.Save(b)
			f.Save(a)
			f.Refresh(c.Mount)
		}, []string{"old1BB"}, []string{"old\x00BB11", "old11B"}},
		{"a hole", func(f *File) { f.Apply(Change{c, Punch, 2, make([]byte, 5)}); f.Apply(Change{c, Extend, 2, nil}) }, []string{"ol\x00"}, []string{"old"}},
		{"appends that are unsaved together", func(f *File) {
			add(f, a, "11")
			add(f, b, "xx")
			add(f, a, "22")
			f.Save(a)
			f.Save(b)
			f.Refresh(c.Mount)
		}, []string{"old11xx22", "oldxx1122", "old1122xx"}, []string{"old22xx11", "old1x1x22", "old1122", "old11xx11"}},
		{"an append after a saved one", func(f *File) { add(f, a, "11"); f.Save(a); add(f, c, "xx") }, []string{"oldxx", "old11xx"}, []string{"oldxx11", "old11"}},
	} {
		for _, contents := range slices.Concat(test.right, test.wrong) {
			f := saved("old")
			test.calls(f)
			if err := whole(f.View(c.Mount), contents); (err == nil) != slices.Contains(test.right, contents) {
				t.Errorf("%s: reading %q gave %v", test.name, contents, err)
			}
		}
	}
}

func TestReadsOnlyMoveForward(t *testing.T) {
	f := saved("old")
	f.Apply(Change{a, Write, 0, []byte("new")})
	if err := whole(f.View(b.Mount), "new"); err != nil {
		t.Fatal(err)
	}
	if whole(f.View(b.Mount), "old") == nil {
		t.Error("a mount went back to older bytes")
	}
	if err := whole(f.View(c.Mount), "old"); err != nil {
		t.Errorf("another mount had to keep up: %v", err)
	}
}

func TestMountsAgreeOnTheOrderOfAppends(t *testing.T) {
	f := saved("")
	f.Apply(Change{a, Append, 0, []byte("A")})
	f.Apply(Change{b, Append, 0, []byte("B")})
	f.Save(a)
	f.Save(b)
	if err := whole(f.Latest(a.Mount), "BA"); err != nil {
		t.Fatal(err)
	}
	if whole(f.Latest(b.Mount), "AB") == nil {
		t.Error("two mounts saw different orders")
	}
}

func TestOverlaps(t *testing.T) {
	two := []byte("xx")
	for _, test := range []struct {
		unsaved, next Change
		overlap       bool
	}{
		{Change{a, Write, 0, two}, Change{b, Write, 1, two}, true},
		{Change{a, Write, 0, two}, Change{b, Write, 2, two}, false},
		{Change{a, Write, 0, two}, Change{a, Write, 0, two}, false},
		{Change{a, Write, 0, two}, Change{b, Truncate, 1, nil}, true},
		{Change{a, Write, 0, two}, Change{b, Truncate, 2, nil}, false},
		{Change{a, Write, 0, two}, Change{b, Append, 0, two}, false},
		{Change{a, Write, 9, two}, Change{b, Append, 0, two}, true},
		{Change{a, Append, 0, two}, Change{b, Append, 0, two}, false},
		{Change{a, Append, 0, two}, Change{b, Write, 9, two}, true},
		{Change{a, Truncate, 0, nil}, Change{b, Write, 0, two}, false},
	} {
		f := saved("old")
		f.Apply(test.unsaved)
		if got := len(f.Overlaps(test.next)) > 0; got != test.overlap {
			t.Errorf("%v after %v: got %v", test.next, test.unsaved, got)
		}
	}
}
