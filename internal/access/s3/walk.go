package s3

import (
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"net/http"
	"strings"
	"time"

	"github.com/versity/versitygw/s3err"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/access/resolve"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// walkLimit bounds the work of one page, which may pass over any number of files that it does not list.
const walkLimit = 45 * time.Second

// maxWalkedPath is Linux's limit on a path. It bounds a walk's memory, as each level and each key holds its whole path.
const maxWalkedPath = 4096

// A walk finds one page of a listing, in S3's order: by the bytes of the whole key. It
// starts where the last page ended, so a page costs the same wherever it is.
type walk struct {
	x         *exchange
	prefix    string
	delimiter string
	after     string // the last key or common prefix that has been listed, on this page or before
	room      int
	deadline  time.Time

	keys      []string
	entries   []*client.Entry // one for each key
	prefixes  []string
	truncated bool
}

func (x *exchange) walk(bucketName, prefix, delimiter, after string, most int) (*walk, error) {
	w := &walk{x: x, prefix: prefix, delimiter: delimiter, after: after, room: min(most, maxListed), deadline: time.Now().Add(walkLimit)}
	bucket, err := x.bucket(bucketName)
	base := prefix[:strings.LastIndex(prefix, "/")+1]
	if err != nil || most <= 0 || base != "" && !isPath(base) {
		return w, err
	}
	listed, err := bucket.Lstat(x.ctx, ".")
	if err != nil {
		return nil, err
	}
	return w, w.unreplaced(listed, func() error { return w.below(bucket, base) }, func() (_ *client.Info, err error) {
		if bucket, err = x.tree().OpenDir(x.ctx, bucketName); err != nil {
			return nil, err
		}
		return bucket.Lstat(x.ctx, ".")
	})
}

// below lists the directory of a bucket whose keys begin with base.
func (w *walk) below(bucket *client.Dir, base string) error {
	if base == "" {
		return w.contents(bucket, "")
	}
	find := func() (*client.Entry, error) { return w.x.lookUp(bucket, strings.TrimSuffix(base, "/")) }
	top, err := find()
	switch {
	case w.x.isAbsent(err) || err == nil && !top.Info().IsDir():
		return nil
	case err != nil:
		return err
	}
	w.x.note(top.Info())
	return w.folder(top, base, find)
}

// unreplaced lists a directory, and then finds what has its name. A tree that is replaced in one step is
// emptied afterwards, so if that is another directory, what was listed is taken back and that one is listed.
func (w *walk) unreplaced(listed *client.Info, list func() error, find func() (*client.Info, error)) error {
	for before := *w; time.Now().Before(w.deadline); *w = before {
		outcome := list()
		if outcome != nil && !w.x.isAbsent(outcome) {
			return outcome
		}
		now, err := find()
		if w.x.isAbsent(err) {
			return outcome
		} else if err != nil {
			return err
		}
		if w.x.note(now); !now.IsDir() || now.Inode() == listed.Inode() {
			return outcome
		}
		listed = now
	}
	return tooLongAWalk()
}

func tooLongAWalk() error {
	return slowDown(`the listing passes over too many files; give a longer prefix, or the delimiter "/"`)
}

// commonPrefix returns what a key is rolled up into, if it is.
func commonPrefix(key, prefix, delimiter string) (string, bool) {
	i := strings.Index(key[len(prefix):], delimiter)
	if delimiter == "" || i < 0 {
		return "", false
	}
	return key[:len(prefix)+i+len(delimiter)], true
}

// add lists a key that has the prefix, or its common prefix, unless that has been listed.
func (w *walk) add(key string, entry *client.Entry) {
	common, rolled := commonPrefix(key, w.prefix, w.delimiter)
	if rolled {
		key = common
	}
	switch {
	case key <= w.after:
		return
	case w.room == 0:
		w.truncated = true
		return
	case rolled:
		w.prefixes = append(w.prefixes, key)
	default:
		w.keys, w.entries = append(w.keys, key), append(w.entries, entry)
	}
	w.after = key
	w.room--
}

// folder lists a directory, whose key ends in a slash, and what is in it. With find it looks the name up again.
func (w *walk) folder(entry *client.Entry, key string, find func() (*client.Entry, error)) error {
	if key <= w.after && !strings.HasPrefix(w.after, key) {
		return nil
	}
	return w.unreplaced(entry.Info(), func() error { return w.enter(entry, key) }, func() (_ *client.Info, err error) {
		if entry, err = find(); err != nil {
			return nil, err
		}
		return entry.Info(), nil
	})
}

func (w *walk) enter(entry *client.Entry, key string) error {
	dir, err := entry.Dir(w.x.ctx)
	if err != nil {
		return err
	}
	if key > w.after && strings.HasPrefix(key, w.prefix) {
		listed, err := w.isListed(entry, dir)
		if err != nil {
			return err
		} else if listed {
			w.add(key, entry)
		}
	}
	return w.contents(dir, key)
}

// isListed reports whether a directory is listed as an object.
func (w *walk) isListed(entry *client.Entry, dir *client.Dir) (bool, error) {
	if kind, err := w.x.kindOfFolder(entry); err != nil || kind != plainFolder {
		return kind == explicitFolder, err
	}
	return dir.IsEmpty(w.x.ctx)
}

// contents lists what is in the directory whose keys begin with base.
func (w *walk) contents(dir *client.Dir, base string) error {
	if len(dir.Path()) > maxWalkedPath {
		return s3err.GetKeyTooLongErr(int64(len(dir.Path())), maxWalkedPath)
	}
	// A directory's keys begin with its name and a slash, and so come after "NAME-2" and "NAME.txt".
	// Those that wait are each a prefix of the next, so the last is always due first.
	var waiting []*client.Info
	visitDue := func(due func(name string) bool) error {
		for len(waiting) > 0 && !w.truncated && due(waiting[len(waiting)-1].Name()) {
			last := waiting[len(waiting)-1]
			waiting = waiting[:len(waiting)-1]
			if err := w.visit(dir, last, base+last.Name()+"/"); err != nil {
				return err
			}
		}
		return nil
	}
	for info, err := range w.names(dir, base) {
		if err == nil {
			err = visitDue(func(name string) bool { return name+"/" < info.Name() })
		}
		if err != nil || w.truncated {
			return err
		}
		if info.IsDir() {
			waiting = append(waiting, info)
		} else if err := w.visit(dir, info, base+info.Name()); err != nil || w.truncated {
			return err
		}
	}
	return visitDue(func(string) bool { return true })
}

// visit lists one entry of a directory. Nothing is left out for want of rights, since a program that
// mirrors a listing deletes what the listing lacks.
func (w *walk) visit(dir *client.Dir, info *client.Info, key string) (err error) {
	if time.Now().After(w.deadline) {
		return tooLongAWalk()
	}
	w.x.note(info)
	entry := dir.Entry(info)
	switch _, rolled := commonPrefix(key, w.prefix, w.delimiter); {
	case info.IsDir() && !rolled:
		err = w.folder(entry, key, func() (*client.Entry, error) { return dir.Lookup(w.x.ctx, info.Name()) })
	case info.IsDir(), info.Mode().IsRegular():
		w.add(key, entry)
	case info.Type() == fs.ModeSymlink && key > w.after: // one to a directory could lead round in a circle
		err = w.link(dir, info, key)
	}
	switch {
	case w.x.isAbsent(err):
		return nil
	case !errors.Is(err, wire.AccessDenied):
		return err
	case w.room == 0: // the refusal belongs to the next page
		w.truncated = true
		return nil
	}
	return s3err.APIError{
		Code: "AccessDenied", HTTPStatusCode: http.StatusForbidden,
		Description: fmt.Sprintf(`you may not read the directory %q, so the listing would not be whole; give another prefix, or the delimiter "/"`, key),
	}
}

// link lists a symbolic link that shows as a file.
func (w *walk) link(dir *client.Dir, link *client.Info, key string) error {
	if w.x.presigned { // which never follows one
		return nil
	}
	shown, err := resolve.Shown(w.x.ctx, dir, link)
	if shown != nil && !shown.IsDir() {
		w.add(key, dir.Entry(shown))
	}
	return err
}

// names yields, in order of name, the entries of a directory that can have keys for this page.
func (w *walk) names(dir *client.Dir, base string) iter.Seq2[*client.Info, error] {
	var start, first string // what names must start with, and where the last page ended
	if strings.HasPrefix(w.prefix, base) {
		start = w.prefix[len(base):]
	}
	if strings.HasPrefix(w.after, base) {
		first, _, _ = strings.Cut(w.after[len(base):], "/")
	}
	first = max(first, start)
	return func(yield func(*client.Info, error) bool) {
		// Listing after the first name leaves out that name, and any directory whose keys come later than its name does.
		for n := max(len(start), 1); n <= len(first) && strings.HasPrefix(first, start); n++ {
			if n < len(first) && first[n] > '/' || !isName(first[:n]) {
				continue
			}
			switch entry, err := dir.Lookup(w.x.ctx, first[:n]); {
			case w.x.isAbsent(err):
			case err != nil:
				yield(nil, err)
				return
			case !yield(entry.Info(), nil):
				return
			}
		}
		// No name is longer than wire.MaxName, so none lies between first and that much of it.
		for info, err := range dir.ReadDirAfter(w.x.ctx, ".", first[:min(len(first), wire.MaxName)]) {
			if err == nil && !strings.HasPrefix(info.Name(), start) || !yield(info, err) {
				return
			}
		}
	}
}
