package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/twinfs/twinfs/internal/client/history"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const maxSymlinks = 40 // as in Linux

// A Dir is a handle on a directory. Paths given to its methods are relative to
// it, so work on many files in one directory does not look that directory up
// again for each. It holds nothing on the servers and needs no closing.
//
// It follows its directory through a rename, but Path and ".." go by where the
// directory was when it was opened. It confines nothing: paths may lead out of it.
//
// If it was found by a possibly stale look-up, all that is read through it is flagged.
// A change through it then fails with syscall.ESTALE unless Path still leads to it.
type Dir struct {
	client *Client
	ref    *wire.Ref
	names  []string // from the root, with no symbolic links
	stale  bool     // some step on the way was possibly stale

	changing    bool // what is found from here is to be changed, so no stale answer will do
	plain       bool // no symbolic link is followed from here
	recoverable bool // what is removed or replaced from here goes to the safety net
	onlyAdds    bool // a restore from here replaces nothing
	opening     bool // a regular file that is found from here is about to be read

	ahead *lookahead // nil unless listings from here are fetched ahead
}

var errNotFollowed = wire.Errorf(wire.AccessDenied, "a symbolic link is not followed here")

// WithoutSymlinks returns a handle on the same directory, from which a path that leads through a symbolic
// link fails with syscall.EACCES. That goes for the directories that are opened from it too.
func (d *Dir) WithoutSymlinks() *Dir {
	plain := *d
	plain.plain = true
	return &plain
}

// Recoverable returns a handle on the same directory, whose removals and replacements can be undone with
// [Dir.Restore] even where there is no trash: the files go to their owners' safety nets, for seven days.
// That goes for the directories that are opened from it too.
func (d *Dir) Recoverable() *Dir {
	recoverable := *d
	recoverable.recoverable = true
	return &recoverable
}

// WithoutReplacing returns a handle on the same directory, whose [Dir.RestoreEarlier], [Dir.RestoreEarlierTree]
// and [Dir.RestoreSnapshot] leave a name that is taken, with fs.ErrExist.
func (d *Dir) WithoutReplacing() *Dir {
	adding := *d
	adding.onlyAdds = true
	return &adding
}

// toChange returns d, for look-ups that lead to a change.
func (d *Dir) toChange() *Dir {
	changing := *d
	changing.changing = true
	return &changing
}

// read sends a request about what d leads to.
func (d *Dir) read(ctx context.Context, request *wire.Request) (*wire.Reply, error) {
	if !d.changing {
		return d.do(ctx, request)
	}
	request.Caller = d.client.caller
	return d.client.meta.DoBeforeChange(ctx, request)
}

// do is Client.do for a request about d. If the way there was possibly stale, so is the answer.
func (d *Dir) do(ctx context.Context, request *wire.Request) (*wire.Reply, error) {
	reply, err := d.client.do(ctx, request)
	if !d.stale || reply == nil || reply.Stale {
		return reply, err
	}
	d.client.staleAnswers.Add(1)
	return reply, flagged(err, true)
}

// retrace checks that the path by which d was found does lead to it.
func (d *Dir) retrace(ctx context.Context) error {
	now, err := d.walk(ctx, d.Path(), false)
	if err == nil && now.ref.Ino != d.ref.Ino || errors.Is(err, wire.NotFound) {
		return wire.Errorf(wire.Gone, "%s was opened while stale, and is no longer there", d.Path())
	}
	return err
}

// Path returns the directory's absolute path, with no symbolic links in it.
func (d *Dir) Path() string { return "/" + strings.Join(d.names, "/") }

// Same reports whether two handles are on one directory.
func (d *Dir) Same(other *Dir) bool {
	return d.ref.Ino == other.ref.Ino && d.ref.Snapshot == other.ref.Snapshot
}

// OpenDir returns a handle on the directory at name.
func (d *Dir) OpenDir(ctx context.Context, name string) (dir *Dir, err error) {
	defer d.describe(ctx, &err, "open", name)
	return d.openDir(ctx, name)
}

func (d *Dir) openDir(ctx context.Context, name string) (*Dir, error) {
	at, err := d.walk(ctx, name, true)
	switch {
	case err != nil:
		return nil, err
	case at.kind != syscall.S_IFDIR:
		return nil, flagged(wire.NotDirectory, at.stale)
	}
	return &at.Dir, nil
}

// describe turns a failure into the error that the package promises.
func (d *Dir) describe(ctx context.Context, err *error, op, name string) {
	if *err == nil {
		return
	}
	if ctx.Err() != nil && errors.Is(*err, ErrUnknownOutcome) && d.client.router != nil {
		d.client.router.OutlastAbandoned(d.client.caller)
	}
	if ended := ctx.Err(); ended != nil && !errors.Is(*err, ended) {
		*err = fmt.Errorf("%w (%w)", *err, ended)
	}
	if len(d.names) > 0 && !path.IsAbs(name) {
		name = path.Join(d.Path(), name)
	}
	*err = &fs.PathError{Op: op, Path: name, Err: *err}
}

// A place is an inode of any type that a walk has reached.
type place struct {
	Dir
	kind uint32     // S_IFREG and so on
	attr *wire.Attr // as the last look-up showed it, if the walk ended in one
	// opened is that look-up's reply, if it has opened the file too.
	opened *wire.Reply
}

// walk resolves a path. Each run of plain names costs one request.
func (d *Dir) walk(ctx context.Context, name string, followLast bool) (*place, error) {
	if name == "" {
		return nil, wire.NotFound
	}
	at := &place{Dir: *d, kind: syscall.S_IFDIR}
	if path.IsAbs(name) {
		at.stale = false
	} else if at.stale && at.changing {
		if err := d.retrace(ctx); err != nil {
			return nil, err
		}
		at.stale = false
	}
	rest := at.begin(name)
	for links := 0; len(rest) > 0; {
		if at.kind != syscall.S_IFDIR {
			return nil, flagged(wire.NotDirectory, at.stale)
		}
		plain := slices.IndexFunc(rest, func(n string) bool { return n == "." || n == ".." })
		switch {
		case rest[0] == ".":
			rest = rest[1:]
			continue
		case rest[0] == "..":
			rest = at.retreat(rest[1:])
			continue
		case plain < 0:
			plain = len(rest)
		}
		from := at.Dir
		used, err := at.descend(ctx, rest[:plain])
		if err != nil {
			return nil, flagged(err, at.stale)
		}
		between := rest[:used-1]
		rest = rest[used:]
		if at.kind != syscall.S_IFLNK || len(rest) == 0 && !followLast {
			continue
		}
		if d.plain {
			return nil, flagged(errNotFollowed, at.stale)
		}
		if err := from.refusePlanted(ctx, between, at.attr); err != nil {
			return nil, flagged(err, at.stale)
		}
		links++
		if links > maxSymlinks {
			return nil, wire.SymlinkLoop
		}
		target, err := at.readlink(ctx)
		if err != nil {
			return nil, err
		}
		at.ref, at.names, at.kind = from.ref, from.names, syscall.S_IFDIR
		if path.IsAbs(target) {
			between = nil
		}
		rest = slices.Concat(between, at.begin(target), rest)
	}
	return at, nil
}

// begin moves to where a path starts, and returns its names. A final slash
// becomes ".", which only a directory has.
func (at *place) begin(name string) []string {
	if path.IsAbs(name) {
		at.ref, at.names = at.client.ref, nil
	}
	names := strings.FieldsFunc(name, func(r rune) bool { return r == '/' })
	if strings.HasSuffix(name, "/") {
		names = append(names, ".")
	}
	return names
}

// retreat takes a step to the parent. Look-ups only go down, so it moves to the
// root, and puts the way down again before the rest.
func (at *place) retreat(rest []string) []string {
	parent := at.names[:max(0, len(at.names)-1)]
	at.ref, at.names = at.client.ref, nil
	return slices.Concat(parent, rest)
}

// descend looks names up until one is a symbolic link, and says how many it used.
func (at *place) descend(ctx context.Context, names []string) (int, error) {
	lookup := &wire.Lookup{Dir: at.ref, Open: at.opening && !at.stale}
	for _, name := range names {
		lookup.Names = append(lookup.Names, []byte(name))
	}
	reply, err := at.read(ctx, &wire.Request{Op: &wire.Request_Lookup{Lookup: lookup}})
	if lookup.Open && reply.GetStale() { // a site that is cut off picks a generation that it has when it is asked to open
		at.opening = false
		return at.descend(ctx, names)
	}
	if errors.Is(err, wire.NotFound) && slices.Contains(names, history.DirName) {
		if at.client.mount != nil { // where it does exist
			return 0, wire.Errorf(wire.NotSupported, "this command does not enter %s; use an ordinary program, or `twinfs versions`", history.DirName)
		}
		return 0, fmt.Errorf("%w; only a mount shows %s, so use a path on one, or `twinfs versions`", err, history.DirName)
	} else if err != nil {
		return 0, err
	}
	used := int(reply.Resolved)
	if used < 1 || used > len(names) {
		return 0, wire.Errorf(wire.Internal, "the server resolved %d names of %d", used, len(names))
	}
	if lookup.Open && reply.Grant != nil && reply.Layout != nil {
		at.opened = reply
	}
	at.attr = reply.Attr
	at.ref, at.names = reply.Attr.Ref(), slices.Concat(at.names, names[:used])
	at.kind, at.stale = reply.Attr.GetMode()&syscall.S_IFMT, at.stale || reply.Stale
	return used, nil
}

func (at *place) readlink(ctx context.Context) (string, error) {
	reply, err := at.read(ctx, &wire.Request{Op: &wire.Request_ReadLink{ReadLink: &wire.ReadLink{File: at.ref}}})
	at.stale = at.stale || reply.GetStale()
	return string(reply.GetData()), err
}

// entry returns the directory that holds a path's last name, which is to be changed, and that name.
func (d *Dir) entry(ctx context.Context, name string) (*Dir, []byte, error) {
	parent, last := path.Split(strings.TrimRight(name, "/"))
	switch {
	case name == "":
		return nil, nil, wire.NotFound
	case last == "" || last == "." || last == "..":
		return nil, nil, wire.Errorf(wire.Invalid, "the path must end in a name")
	}
	dir, err := d.toChange().openDir(ctx, cmp.Or(parent, "."))
	if err != nil {
		return nil, nil, err
	}
	return dir, []byte(last), refuseSnapshots(dir.ref)
}

// namesDirectory reports whether a path ends in a slash, and so can name nothing else.
func namesDirectory(name string) bool { return strings.HasSuffix(name, "/") }

// newEntry is entry for a name that is to be made.
func (d *Dir) newEntry(ctx context.Context, name string, directory bool) (*Dir, []byte, error) {
	dir, last, err := d.entry(ctx, name)
	if err == nil && !directory && namesDirectory(name) {
		_, err = dir.walk(ctx, string(last), false)
		return nil, nil, cmp.Or(err, error(wire.Exists))
	}
	return dir, last, err
}

// fileEntry is entry for a file that is about to be written. With follow, it
// goes through symbolic links, even to a name that does not exist yet.
func (d *Dir) fileEntry(ctx context.Context, name string, follow bool) (*Dir, []byte, error) {
	for range maxSymlinks {
		if namesDirectory(name) {
			return nil, nil, wire.IsDirectory
		}
		var noLink bool
		var meanwhile sync.WaitGroup
		if follow && d.client.uncached && strings.LastIndexByte(name, '/') > 0 { // so that both look-ups share a round trip
			meanwhile.Go(func() {
				at, err := d.toChange().walk(ctx, name, false)
				noLink = absent(err) || err == nil && at.kind != syscall.S_IFLNK
			})
		}
		dir, last, err := d.entry(ctx, name)
		if meanwhile.Wait(); err != nil || !follow || noLink {
			return dir, last, err
		}
		at := &place{Dir: *dir}
		// Whatever made the look-up fail is for the change itself to report.
		if _, err := at.descend(ctx, []string{string(last)}); err != nil || at.kind != syscall.S_IFLNK {
			return dir, last, nil
		}
		if d.plain {
			return nil, nil, errNotFollowed
		}
		if err := dir.refusePlanted(ctx, nil, at.attr); err != nil {
			return nil, nil, err
		}
		if name, err = at.readlink(ctx); err != nil {
			return nil, nil, err
		}
		d = dir
	}
	return nil, nil, wire.SymlinkLoop
}
