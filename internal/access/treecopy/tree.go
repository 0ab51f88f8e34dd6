package treecopy

import (
	"context"
	"io"
	"io/fs"
	"iter"
	"time"

	"github.com/twinfs/twinfs/client"
)

// These are what a copy needs of either side: local.go and grid.go implement them.
// Only a side takes paths. All else works on one name in a directory that is in hand,
// or on a file that is in hand, and never follows a symbolic link.

// A side is this machine's files, or the grid's.
type side interface {
	openDir(ctx context.Context, path string) (dir, error)
	// resolve follows the symbolic links at the end of a path.
	resolve(ctx context.Context, path string) (string, error)
}

type dir interface {
	list(ctx context.Context) iter.Seq2[*info, error] // by name; an error comes last
	find(ctx context.Context, name string) (file, error)
	// listed is find, but may spare the look-up by returning the file as list saw it.
	listed(ctx context.Context, seen *info) (file, error)
	// isAtItsPath is for a directory from openDir. That path has no links, since to point one elsewhere empties nothing.
	isAtItsPath(ctx context.Context) (bool, error)

	// refuses returns the properties that a file made here is sure not to be given.
	refuses(ctx context.Context, want attrs) (Properties, error)
	// maxRanges is how many stretches of data between holes a file made here may have.
	maxRanges() int
	// put makes anything but a directory. It gets its name, contents and attributes in one step.
	put(ctx context.Context, name string, n newFile) (file, error)
	link(ctx context.Context, to fileRef, name string, replace bool) error
	// mkdir makes a directory with a mark unless that is empty.
	mkdir(ctx context.Context, name string, mode fs.FileMode, mark string) (file, error)
	hasMark(ctx context.Context, mark string) bool
	unmark(ctx context.Context, mark string) error
	remove(ctx context.Context, name string) error // a file, or an empty directory
	removeAll(ctx context.Context, name string) error
	close()
}

// A file is one inode of any type, whatever becomes of its name.
type file interface {
	info() *info // as it was when it was found
	// identity is the same in a later run only if this is the same file.
	identity() string
	ref() fileRef
	xattrs(ctx context.Context) (map[string][]byte, error)
	xattr(ctx context.Context, name string) ([]byte, error) // nil if there is none
	readlink(ctx context.Context) (string, error)
	open(ctx context.Context) (contents, error)
	enter(ctx context.Context) (dir, error)

	set(ctx context.Context, change client.Attrs) error
	setXattr(ctx context.Context, name string, value []byte) error
	removeXattr(ctx context.Context, name string) error
	close()
}

// contents is a regular file that is open for reading. Its info dates from the opening.
type contents interface {
	file
	io.ReaderAt
	// NextData returns the first stretch from offset on that is not a hole, or io.EOF.
	NextData(offset int64) (start, end int64, err error)
	// checkUnchanged fails if what has been read may not be what the file had when it was opened.
	checkUnchanged() error
}

// A fileRef finds a file again, to give it a further name. It holds nothing open.
type fileRef struct {
	id    fileID
	path  string        // of a local file
	entry *client.Entry // of one on the grid
}

type fileID struct{ device, inode uint64 }

// info is what stat says.
type info struct {
	name         string
	id           fileID
	mode         fs.FileMode
	links        int
	uid, gid     uint32
	size         int64
	dense        bool // it is known to have no holes
	atime, mtime time.Time
	device       uint32
	onGrid       *client.Info // nil for a local file
}

type newFile struct {
	kind    fs.FileMode
	target  string           // of a symbolic link
	device  uint32           // of a device
	fill    func(sink) error // of a regular file
	replace client.Replace   // with Overwrite, only the times of the attributes are used
	attrs   attrs
	// ownRights, on the grid, makes an Overwrite use all the attributes. It takes the same permissions.
	ownRights bool
}

// A sink takes a new file's contents, from start to end.
type sink interface {
	io.Writer
	Skip(length int64) error
}

// dryRunDir is a directory that a dry run would have made in another. It is empty, and
// is taken to allow what that one does.
type dryRunDir struct{ dir }

func (dryRunDir) list(context.Context) iter.Seq2[*info, error] {
	return func(func(*info, error) bool) {}
}

func (dryRunDir) close() {}
