package check

import (
	"cmp"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
)

// A tree is a model of a folder: what each path below it is.
type tree map[string]treeEntry

type treeEntry struct {
	dir      bool
	mode     fs.FileMode
	label    string // the value of labelXattr
	contents uint64 // a save's value; zero for an empty file
}

const labelXattr = "user.label"

func (t tree) String() string {
	var entries []string
	for _, name := range slices.Sorted(maps.Keys(t)) {
		entries = append(entries, fmt.Sprintf("%s:%v", name, t[name]))
	}
	return "[" + strings.Join(entries, " ") + "]"
}

// An effect is a call on a model. It returns the errno with which a local disk would refuse it, or "".
type effect func(tree) (errno string)

func (t tree) after(e effect) (tree, string) {
	next := maps.Clone(t)
	if errno := e(next); errno != "" {
		return t, errno
	}
	return next, ""
}

func isBelow(name, dir string) bool { return strings.HasPrefix(name, dir+"/") }

func (t tree) hasBelow(dir string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(t)), func(name string) bool { return isBelow(name, dir) })
}

// reach checks the way to a name.
func (t tree) reach(name string) (errno string) {
	parent := path.Dir(name)
	if parent == "." {
		return ""
	}
	if errno := t.find(parent); errno != "" || t[parent].dir {
		return errno
	}
	return "ENOTDIR"
}

func (t tree) find(name string) (errno string) {
	if _, found := t[name]; found {
		return ""
	}
	return cmp.Or(t.reach(name), "ENOENT")
}

func making(name string, e treeEntry) effect {
	return func(t tree) string {
		if _, taken := t[name]; taken {
			return "EEXIST"
		}
		t[name] = e
		return t.reach(name)
	}
}

func altering(name string, alter func(*treeEntry)) effect {
	return func(t tree) string {
		errno, e := t.find(name), t[name]
		alter(&e)
		t[name] = e
		return errno
	}
}

func removing(name string, dir bool) effect {
	return func(t tree) string {
		switch errno := t.find(name); {
		case errno != "":
			return errno
		case dir && !t[name].dir:
			return "ENOTDIR"
		case !dir && t[name].dir:
			return "EISDIR"
		case t.hasBelow(name):
			return "ENOTEMPTY"
		}
		delete(t, name)
		return ""
	}
}

// renaming makes its checks in Linux's order.
func renaming(from, to string) effect {
	return func(t tree) string {
		old, replaces := t[to]
		switch errno := cmp.Or(t.reach(from), t.reach(to), t.find(from)); {
		case errno != "" || from == to:
			return errno
		case isBelow(to, from):
			return "EINVAL"
		case isBelow(from, to):
			return "ENOTEMPTY"
		case replaces && old.dir != t[from].dir:
			return removing(to, t[from].dir)(t)
		case t.hasBelow(to):
			return "ENOTEMPTY"
		}
		for name, e := range maps.Clone(t) {
			if name == from || isBelow(name, from) {
				delete(t, name)
				t[to+name[len(from):]] = e
			}
		}
		return ""
	}
}
