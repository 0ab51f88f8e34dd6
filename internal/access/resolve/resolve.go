// Package resolve says what a path means to the gateways, whose clients know nothing of symbolic links.
//
// Invariants:
//   - A link is shown as the file or directory that it leads to. Special files, and links to nothing, are not shown.
//   - Nothing is removed or replaced through a link to a directory. A program that mirrors a tree would take
//     the files there for spare copies.
//
// A Place is true only of the moment at which it was found, so a request with a body finds it again after that.
//
// Why it is built this way:
//   - journal/345-one-rule-for-the-gateways.md
package resolve

import (
	"context"
	"errors"
	"io/fs"
	"path"
	"strings"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const maxSymlinks = 40 // as in Linux

// A Tree is the part of the grid that a request's paths name.
type Tree struct {
	Grid *client.Dir
	// Root is where those paths start. Links on the way to it were the user's own choice, and do not count.
	Root string
	// Plain makes a path fail if it leads through a link below Root.
	Plain bool
}

// OpenDir opens the directory at a clean path.
func (t Tree) OpenDir(ctx context.Context, p string) (*client.Dir, error) {
	if !t.Plain {
		return t.Grid.OpenDir(ctx, path.Join(t.Root, p))
	}
	root, err := t.Grid.OpenDir(ctx, t.Root)
	if err != nil {
		return nil, err
	}
	return root.WithoutSymlinks().OpenDir(ctx, path.Join(".", p))
}

// A Place is where the last name of a path is, or would be.
type Place struct {
	Dir         *client.Dir
	Name        string
	ThroughLink bool // the way to Dir
}

// Locate follows a clean path from the grid's root, up to its last name.
func (t Tree) Locate(ctx context.Context, p string) (Place, error) {
	above := path.Dir(p)
	dir, err := t.OpenDir(ctx, above)
	if err != nil {
		return Place{}, err
	}
	at := Place{Dir: dir, Name: path.Base(p)}
	if dir.Path() != path.Join(t.Root, above) {
		root, err := t.Grid.OpenDir(ctx, t.Root)
		if err != nil {
			return Place{}, err
		}
		at.ThroughLink = dir.Path() != path.Join(root.Path(), above)
	}
	return at, nil
}

// Path returns the place's path in the grid, with no links before its last name.
func (at Place) Path() string { return path.Join(at.Dir.Path(), at.Name) }

// MayRemove fails if what is at the place may not be removed or replaced by the path that led there.
func (at Place) MayRemove() error {
	if !at.ThroughLink {
		return nil
	}
	return wire.Errorf(wire.AccessDenied, "nothing is removed or replaced through a symbolic link to a directory; if you mean %q, name that", at.Path())
}

// Shown returns what clients are shown for one of a directory's entries, or nil if they are shown nothing.
// A link that the caller may not follow shows as itself, a file that cannot be read. Were it left out, a mirror would delete its copy.
func Shown(ctx context.Context, dir *client.Dir, entry *client.Info) (*client.Info, error) {
	shown := entry
	if entry.Type() == fs.ModeSymlink {
		var err error
		switch shown, err = dir.Stat(ctx, entry.Name()); {
		case errors.Is(err, wire.AccessDenied):
			return entry, nil
		case Absent(err):
			return nil, nil
		case err != nil:
			return nil, err
		}
	}
	if shown.IsDir() || shown.Mode().IsRegular() {
		return shown, nil
	}
	return nil, nil
}

// Absent reports whether an error says that a path leads to nothing.
func Absent(err error) bool {
	switch wire.KindOf(err) {
	case wire.NotFound, wire.Gone, wire.NotDirectory, wire.SymlinkLoop, wire.NameTooLong:
		return true
	default:
		return false
	}
}

// Vanished reports whether an error says for certain that something is no longer where it was found.
// A tree may have been replaced on the way to it, so only a new look says whether its path leads to nothing.
func Vanished(err error) bool {
	return (errors.Is(err, wire.NotFound) || errors.Is(err, wire.Gone)) && !errors.Is(err, client.ErrStale) && !errors.Is(err, client.ErrUnknownOutcome)
}

// Follow takes all the links out of a path.
func Follow(ctx context.Context, from *client.Dir, p string) (string, error) {
	for range maxSymlinks + 1 {
		if dir, err := from.OpenDir(ctx, p); err == nil {
			return dir.Path(), nil
		} else if !errors.Is(err, wire.NotDirectory) {
			return "", err
		}
		parent, name := path.Split(p) // not cleaned, as ".." may come after a link
		dir, err := from.OpenDir(ctx, parent+".")
		if err != nil {
			return "", err
		}
		if p, err = dir.Readlink(ctx, name); errors.Is(err, wire.Invalid) { // it is no link
			return path.Join(dir.Path(), name), nil
		} else if err != nil {
			return "", err
		}
		from = dir
	}
	return "", wire.SymlinkLoop
}

// Way returns the path of each name that is passed in following one of a directory's, links included.
func Way(ctx context.Context, from *client.Dir, name string) (passed []string, err error) {
	at, names := from.Path(), []string{name}
	for links := 0; len(names) > 0; {
		next := path.Join(at, names[0])
		passed, names = append(passed, next), names[1:]
		text, err := from.Readlink(ctx, next)
		if errors.Is(err, wire.Invalid) { // it is no link
			at = next
			continue
		} else if err != nil {
			return nil, err
		}
		if links++; links > maxSymlinks {
			return nil, wire.SymlinkLoop
		} else if path.IsAbs(text) {
			at = "/"
		}
		names = append(strings.Split(text, "/"), names...)
	}
	return passed, nil
}
