package gateway

import (
	"cmp"
	"context"
	"errors"
	"html/template"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"path"
	"strings"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/access/resolve"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// maxRanges keeps one small request from costing very many reads.
const maxRanges = 1024

// A subject is what a request reads.
type subject interface {
	Open(context.Context) (*client.File, error)
	Stat(context.Context) (*client.Info, error)
	Dir(context.Context) (*client.Dir, error)
}

// named is whatever a path leads to from a directory.
type named struct {
	from *client.Dir
	path string
}

func (n named) Open(ctx context.Context) (*client.File, error) { return n.from.Open(ctx, n.path) }
func (n named) Stat(ctx context.Context) (*client.Info, error) { return n.from.Stat(ctx, n.path) }
func (n named) Dir(ctx context.Context) (*client.Dir, error)   { return n.from.OpenDir(ctx, n.path) }

func (x *exchange) get() error {
	if strings.HasSuffix(x.URL.Path, "/") {
		x.refuseStaleUnlessAsked()
	}
	f, err := x.subject.Open(x.ctx)
	switch {
	case errors.Is(err, wire.IsDirectory):
		return x.index()
	case errors.Is(err, wire.AccessDenied) && x.Method == http.MethodHead:
		return x.stat(err)
	case err != nil:
		return err
	}
	return x.serve(f)
}

// serve answers with a file, and closes it.
func (x *exchange) serve(f *client.File) error {
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return err
	}
	if err := x.flag(info.Stale()); err != nil {
		return err
	}
	for _, d := range wanted(x.Header) {
		sum, err := x.sum(f, info, d.algorithm())
		if err != nil {
			return err
		}
		d.set(x.w.Header(), sum)
	}
	if strings.Count(x.Header.Get("Range"), ",") >= maxRanges {
		x.Header.Del("Range")
	}
	return x.send(info, f)
}

// noteShown records what the user is told of a file, as a DELETE may follow on the strength of it.
func (x *exchange) noteShown(info *client.Info) {
	switch {
	case x.link != nil:
	case info.IsDir() && !info.Stale():
		x.staleReads.Forget(x.account.name, x.path)
	case !info.Mode().IsRegular(), x.URL.Query().Has("do"):
	default:
		x.staleReads.NoteLook(x.account.name, x.path, info)
	}
	if x.link == nil && info.Stale() && info.Mode().IsRegular() {
		if entry, err := x.grid.Lstat(x.ctx, x.path); err == nil { // otherwise a link is taken for a newcomer
			x.staleReads.NoteLink(x.account.name, x.path, entry)
		}
	}
}

// noteListed is noteShown for a listing's entries. A current one ends no doubt, since it need not have been asked about.
func (x *exchange) noteListed(entries []entry) {
	if x.link != nil || x.URL.Query().Has("do") {
		return
	}
	for _, e := range entries {
		if e.Stale() && e.Mode().IsRegular() {
			name := path.Join(x.path, e.name)
			if x.staleReads.NoteLook(x.account.name, name, e.Info); e.link != nil {
				x.staleReads.NoteLink(x.account.name, name, e.link)
			}
		}
	}
}

// stat answers a HEAD for one who may see a file but not read it, such as an uploader.
func (x *exchange) stat(unreadable error) error {
	info, err := x.subject.Stat(x.ctx)
	if err != nil {
		return err
	}
	for _, d := range wanted(x.Header) {
		sum := info.Digest(d.algorithm())
		if sum == nil {
			return unreadable
		}
		d.set(x.w.Header(), sum)
	}
	if err := x.flag(info.Stale()); err != nil {
		return err
	}
	return x.send(info, strings.NewReader(""))
}

func (x *exchange) send(info *client.Info, contents io.ReaderAt) error {
	// A time cannot show that a file is the same, but it can show that it is not.
	since, undated := http.ParseTime(x.Header.Get("If-Unmodified-Since"))
	if undated == nil && x.Header.Get("If-Match") == "" && info.ModTime().Unix() > since.Unix() {
		return refuse(http.StatusPreconditionFailed, "the file has been modified since then")
	}
	if x.Method == http.MethodGet && x.link == nil && !x.URL.Query().Has("do") {
		contents = x.staleReads.Fetching(x.account.name, x.path, info, contents)
	}
	if info.Stale() {
		x.noteShown(info)
	}
	x.describe(info)
	x.w.Header().Set("Content-Type", "application/octet-stream")
	x.w.Header().Set("Content-Disposition", "attachment")
	// Two generations can have the same time, so only the ETag may show that a copy
	// is still good. Given no time, ServeContent sends the whole file instead.
	watched := &watchedFile{ReaderAt: contents}
	http.ServeContent(x.w, x.Request, "", time.Time{}, io.NewSectionReader(watched, 0, info.Size()))
	if err := watched.failure.Load(); err != nil {
		return *err
	}
	if !info.Stale() && x.w.status < http.StatusBadRequest { // a refusal ends no doubt
		x.noteShown(info)
	}
	return nil
}

// watchedFile keeps the error that ServeContent would drop.
type watchedFile struct {
	io.ReaderAt
	failure atomic.Pointer[error] // several ranges are read by another goroutine
}

func (f *watchedFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.ReaderAt.ReadAt(p, offset)
	if err != nil && err != io.EOF {
		f.failure.Store(new(err))
	}
	return n, err
}

// A listing is a file's or a directory's description, and a directory's entries. It
// is gathered before anything is sent, so that a failure or a stale page shows in the
// status and headers, and never as a short list.
type listing struct {
	self    *client.Info
	entries []entry
	charged int64 // to the account
}

// An entry's Info is of what a symbolic link leads to.
type entry struct {
	name string
	*client.Info
	link *client.Info // the symbolic link that has the name, if one does
}

func (x *exchange) list(withEntries bool, use func(*listing) error) error {
	self, err := x.subject.Stat(x.ctx)
	if withEntries && (err != nil || self.IsDir()) { // "not found" would pass for an empty list
		x.refuseStaleUnlessAsked()
	}
	if err != nil {
		return err
	}
	l := &listing{self: self}
	defer func() { x.account.entries.Add(-l.charged) }()
	if withEntries && self.IsDir() {
		if err := x.gatherUnreplaced(l); err != nil {
			return err
		}
		self = l.self
	}
	if err := x.flag(self.Stale() || x.sawStale()); err != nil { // an empty page has no entry to carry the flag
		return err
	}
	x.noteShown(self)
	x.noteListed(l.entries)
	x.noteAlias(self, x.path, false)
	return use(l)
}

// gatherUnreplaced starts again if another directory has the path afterwards, since a tree that has been replaced is emptied.
func (x *exchange) gatherUnreplaced(l *listing) error {
	const tries = 8
	for range tries {
		outcome := x.gather(l)
		now, err := x.subject.Stat(x.ctx)
		if err != nil || now.Inode() == l.self.Inode() {
			return cmp.Or(outcome, err)
		}
		x.account.entries.Add(-l.charged)
		if *l = (listing{self: now}); !now.IsDir() {
			return nil
		}
	}
	return refuse(http.StatusServiceUnavailable, "the directory keeps being replaced; ask again")
}

// gather leaves out what HTTP cannot show: special files, and links that lead nowhere.
func (x *exchange) gather(l *listing) error {
	dir, err := x.subject.Dir(x.ctx)
	if err != nil {
		return err
	}
	for info, err := range dir.ReadDir(x.ctx, ".") {
		if err != nil {
			return err
		}
		l.charged++
		if l.charged > userEntries {
			l.charged--
			return refuse(http.StatusForbidden, "the directory is too large to list over HTTP; use `twinfs ls`")
		}
		if x.account.entries.Add(1) > userEntries {
			return wire.Errorf(wire.OverLimit, "one user may be listing %d entries at once", userEntries)
		}
		if shown, err := x.shownAs(dir, info); err != nil {
			return err
		} else if shown != nil {
			e := entry{name: info.Name(), Info: shown}
			if info.Type() == fs.ModeSymlink {
				e.link = info
			}
			l.entries = append(l.entries, e)
			if info.Type() == fs.ModeSymlink && !shown.IsDir() { // a directory is noted when it is listed
				x.noteAlias(shown, path.Join(x.path, info.Name()), true)
			}
		}
	}
	return nil
}

// shownAs returns what a listing has for one of a directory's entries, or nil if it is left out.
// A shared folder never includes symbolic links, so its visitors are shown none.
func (x *exchange) shownAs(dir *client.Dir, info *client.Info) (*client.Info, error) {
	if x.link != nil && info.Type() == fs.ModeSymlink {
		return nil, nil
	}
	return resolve.Shown(x.ctx, dir, info)
}

// leadsNowhere reports whether a failure to follow a link is the link's own. Anyone who
// may write a directory can put such a link there.
func leadsNowhere(err error) bool {
	return resolve.Absent(err) || errors.Is(err, wire.AccessDenied)
}

func missing(err error) bool {
	return errors.Is(err, wire.NotFound) || errors.Is(err, wire.NotDirectory) || errors.Is(err, wire.SymlinkLoop)
}

var indexPage = template.Must(template.New("").Funcs(template.FuncMap{
	"link": func(dir, name string) string {
		return (&url.URL{Path: strings.TrimSuffix(dir, "/") + "/" + name}).EscapedPath()
	},
}).Parse(`<!DOCTYPE html>
<title>{{.Dir}}</title>
<h1>{{.Dir}}</h1>
{{if .Stale}}<p>This list may be out of date.</p>
{{end}}<ul>
{{range .Names}}<li><a href="{{link $.Dir .}}">{{.}}</a>
{{end}}</ul>
`))

// index shows a directory to a program that follows links, such as wget.
func (x *exchange) index() error {
	return x.list(true, func(l *listing) error {
		names := make([]string, len(l.entries))
		for i, e := range l.entries {
			names[i] = e.name
			if e.IsDir() {
				names[i] += "/"
			}
		}
		x.w.Header().Set("Content-Type", "text/html; charset=utf-8")
		x.w.Header().Set(listingHeader, "1")
		return indexPage.Execute(x.w, map[string]any{"Dir": path.Clean("/" + x.URL.Path), "Names": names, "Stale": x.w.Header().Get(staleHeader) == "1"})
	})
}
