package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"path"
	"strconv"
	"strings"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/access/stalereads"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// umask limits the permissions of new files, where no default ACL does.
const umask = 0o022

var errPrecondition = refuse(http.StatusPreconditionFailed, "the condition does not hold, so nothing was changed")

var errOvertaken = refuse(http.StatusConflict, "someone else changed that name meanwhile, so nothing was changed")

// look describes what a change is about to act on, or returns nil if there is
// nothing. A stale answer will not do.
func (x *exchange) look(stat statFunc, name string) (*client.Info, error) {
	info, err := stat(x.ctx, name)
	switch {
	case err == nil && info.Stale():
		return nil, client.ErrReadOnly
	case missing(err) && !errors.Is(err, client.ErrStale):
		return nil, nil
	}
	return info, err
}

type statFunc = func(context.Context, string) (*client.Info, error)

// A precondition is what must still be so when a conditional change is made.
type precondition struct {
	absent  bool
	version client.Version
}

// precondition judges a request's conditions by what the name has now, which may be nil.
func (x *exchange) pin(now *client.Info) (precondition, error) {
	match, noneMatch := strings.Join(x.Header.Values("If-Match"), ","), strings.Join(x.Header.Values("If-None-Match"), ",")
	switch {
	case match == "" && len(x.Header.Values("If-Match")) > 0: // an empty list matches nothing
		return precondition{}, errPrecondition
	case match == "" && noneMatch == "":
		return precondition{}, nil
	case now == nil && match == "":
		return precondition{absent: true}, nil
	case now == nil,
		match != "" && !listed(match, now),
		listed(strings.ReplaceAll(noneMatch, "W/", ""), now):
		return precondition{}, errPrecondition
	case now.IsDir():
		return precondition{}, refuse(http.StatusPreconditionFailed, "a directory has no generation to make a change depend on")
	}
	return precondition{version: now.Version()}, nil
}

// pinToReplace is pin for a request that saves a file in place of old, which may be nil.
func (x *exchange) pinToReplace(old *client.Info) (precondition, error) {
	pin, err := x.pin(old)
	if err == nil && old != nil {
		err = x.refuseAlias(x.path)
	}
	return pin, err
}

// refuseAlias keeps what is at a path from being removed or replaced by way of a symbolic link to a directory.
func (x *exchange) refuseAlias(p string) error {
	at, err := x.tree.Locate(x.ctx, p)
	return cmp.Or(err, at.MayRemove())
}

// An aliasCheck is an empty reader that comes after an upload's contents. What was judged before them may be hours old.
type aliasCheck struct{ x *exchange }

func (a aliasCheck) Read([]byte) (int, error) {
	a.x.grid.AwaitCurrent(a.x.ctx)
	old, err := a.x.look(a.x.grid.Stat, a.x.path)
	if err == nil && old != nil {
		err = a.x.refuseAlias(a.x.path)
	}
	return 0, cmp.Or(err, io.EOF)
}

func listed(tags string, info *client.Info) bool {
	for tag := range strings.SplitSeq(tags, ",") {
		tag = strings.TrimSpace(tag)
		if tag == "*" || tag == etag(info) {
			return true
		}
	}
	return false
}

// creating gives the errors of making a name the statuses that WebDAV wants.
func creating(err error, exclusive bool) error {
	switch {
	case errors.Is(err, client.ErrStale):
	case missing(err):
		return refuse(http.StatusConflict, fmt.Sprintf("%v; make its directory first, with MKCOL", err))
	case exclusive && errors.Is(err, wire.Exists):
		return errPrecondition
	}
	return err
}

func (x *exchange) made(replaced bool) error {
	x.w.WriteHeader(http.StatusCreated)
	if replaced {
		x.w.WriteHeader(http.StatusNoContent)
	}
	return nil
}

func (x *exchange) put() error {
	switch {
	case strings.HasSuffix(x.URL.Path, "/"):
		return wire.IsDirectory
	case x.Header.Get("Content-Range") != "":
		return refuse(http.StatusBadRequest, wholeFile)
	}
	old, err := x.look(x.grid.Stat, x.path)
	if err != nil {
		return err
	}
	pin, err := x.pinToReplace(old)
	if err != nil {
		return err
	}
	overwrite, err := x.mayOverwrite()
	if err != nil {
		return err
	} else if pin.absent = pin.absent || !overwrite; pin.absent && old != nil {
		return errPrecondition
	}
	claims, err := claimsIn(x.Header)
	if err != nil {
		return err
	}
	digests := wanted(x.Header)
	o := client.PutOptions{Exclusive: pin.absent, IfVersion: pin.version, Digests: toKeep(digests, claims)}
	// This is ownCloud's header, and the only way that rclone has to keep times.
	if asked := x.Header.Get("X-OC-Mtime"); asked != "" {
		whole, _, _ := strings.Cut(asked, ".")
		seconds, err := strconv.ParseInt(whole, 10, 34)
		if err != nil {
			return refuse(http.StatusBadRequest, "X-OC-Mtime must be a time in seconds since 1970, between the years 1698 and 2242")
		}
		o.ModTime = time.Unix(seconds, 0)
		x.w.Header().Set("X-OC-Mtime", "accepted")
	}
	saved, err := x.grid.PutStat(x.ctx, x.path, io.MultiReader(verified(withTrailers(x.Body, &x.Trailer), claims), aliasCheck{x}), o)
	if errors.Is(err, client.ErrChanged) && pin.version == (client.Version{}) { // no condition failed
		return errOvertaken
	} else if err != nil {
		return creating(err, pin.absent)
	}
	x.staleReads.Forget(x.account.name, x.path)
	x.describe(saved)
	for _, d := range digests {
		d.set(x.w.Header(), saved.Digest(d.algorithm()))
	}
	return x.made(old != nil)
}

func (x *exchange) mkdir() error {
	if x.ContentLength != 0 {
		return refuse(http.StatusUnsupportedMediaType, "MKCOL takes no body")
	}
	if len(x.Header.Values("If-Match")) > 0 { // what is yet to be made matches nothing
		return errPrecondition
	}
	err := x.grid.Mkdir(x.ctx, x.path, fs.ModePerm)
	if errors.Is(err, wire.Exists) || x.path == "/" {
		return refuse(http.StatusMethodNotAllowed, x.path+" already exists")
	} else if err != nil {
		return creating(err, false)
	}
	return x.made(false)
}

// source describes what a DELETE, COPY or MOVE acts on, and judges its conditions.
func (x *exchange) source(stat statFunc) (*client.Info, client.Version, error) {
	if x.path == "/" {
		return nil, client.Version{}, refuse(http.StatusForbidden, "the root stays where it is")
	}
	info, err := x.look(stat, x.path)
	if err != nil {
		return nil, client.Version{}, err
	}
	pin, err := x.pinEntry(info)
	if err == nil && info == nil {
		err = wire.NotFound
	}
	if err == nil && info.IsDir() && x.Method != "COPY" {
		err = x.wholeTree()
	}
	return info, pin.version, err
}

// pinEntry is pin for what has the request's name itself. A link is judged by the file that it shows, since no answer
// has the link's own ETag. The change takes only the link, and so is held to that.
func (x *exchange) pinEntry(entry *client.Info) (precondition, error) {
	conditional := len(x.Header.Values("If-Match"))+len(x.Header.Values("If-None-Match")) > 0
	if !conditional || entry == nil || entry.Type() != fs.ModeSymlink {
		return x.pin(entry)
	}
	shown, err := x.look(x.grid.Stat, x.path)
	if err != nil && (!leadsNowhere(err) || errors.Is(err, client.ErrStale)) {
		return precondition{}, err
	}
	_, err = x.pin(cmp.Or(shown, entry))
	return precondition{version: entry.Version()}, err
}

// eachBelow visits what is at a path, and all below it that the user could be shown, down to the depth that a COPY takes.
func (x *exchange) eachBelow(top string, visit func(in *client.Dir, entry *client.Info) error) error {
	at, err := x.tree.Locate(x.ctx, top)
	if err != nil {
		return unlessHidden(err)
	}
	info, err := x.look(at.Dir.Lstat, at.Name)
	if info == nil {
		return err
	}
	return x.onTree(func() error { return unlessHidden(x.descend(at.Dir, info, 0, visit)) })
}

func (x *exchange) descend(in *client.Dir, entry *client.Info, depth int, visit func(*client.Dir, *client.Info) error) error {
	if err := visit(in, entry); errors.Is(err, fs.SkipDir) {
		return nil
	} else if err != nil || !entry.IsDir() || depth >= maxCopyDepth {
		return err
	}
	dir, err := in.Entry(entry).Dir(x.ctx)
	if err != nil {
		return err
	}
	for child, err := range dir.ReadDir(x.ctx, ".") {
		if err == nil {
			err = unlessHidden(x.descend(dir, child, depth+1, visit))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// remove takes a directory with all that is in it, but never follows a link. What it takes can be
// restored, since the refusals here cannot catch every deletion that a tool sends by mistake.
func (x *exchange) remove() error {
	info, version, err := x.source(x.grid.Lstat)
	if err == nil {
		err = x.refuseFalseSpare(info)
	}
	switch {
	case err != nil:
		return err
	case info.IsDir() && version == (client.Version{}) && x.staleReads.WasFile(x.account.name, x.path):
		return stalereads.ErrUnseen
	case info.IsDir():
		if err := cmp.Or(x.refuseIfFalselyEmpty(), x.refuseIfKept(x.path), x.refuseIfForbidden(x.path), x.refuseIfUnseen()); err != nil {
			return err
		}
		if err = x.onTree(func() error { return x.grid.Recoverable().RemoveTree(x.ctx, x.path, info) }); errors.Is(err, client.ErrChanged) {
			return refuse(http.StatusConflict, "someone else moved or replaced that directory meanwhile, so no more of it was deleted")
		}
	default:
		err = x.removeFile(info, version)
	}
	x.w.WriteHeader(http.StatusNoContent)
	return err
}

// refuseIfFalselyEmpty keeps a directory that has only what listings leave out. WebDAV has no rmdir,
// so programs that mean to remove an empty directory list it, and then delete it with all that is in it.
func (x *exchange) refuseIfFalselyEmpty() (refusal error) {
	dir, err := x.subject.Dir(x.ctx)
	if errors.Is(err, wire.AccessDenied) {
		return nil // nobody was shown a listing
	} else if err != nil {
		return err
	}
	for info, err := range dir.ReadDir(x.ctx, ".") {
		if errors.Is(err, wire.AccessDenied) {
			return nil
		} else if err != nil {
			return err
		}
		if shown, err := x.shownAs(dir, info); shown != nil || err != nil {
			return err
		}
		if refusal == nil {
			refusal = refuse(http.StatusConflict, fmt.Sprintf("the directory looks empty, but has links or special files that cannot be listed, such as %q; delete those first", info.Name()))
		}
	}
	return refusal
}

// refuseIfUnseen keeps a tree whole if the deletion of one of its files would be refused as the end of a move.
func (x *exchange) refuseIfUnseen() error {
	if !x.staleReads.DoubtsAny(x.account.name) {
		return nil
	}
	return x.eachBelow(x.path, func(in *client.Dir, entry *client.Info) error {
		name := path.Join(in.Path(), entry.Name())
		if x.staleReads.Allow(x.account.name, name, entry) != nil {
			return refuse(http.StatusPreconditionFailed, fmt.Sprintf("nothing was deleted: you were shown an older version of %q while this site was cut off; read it again", name))
		}
		return nil
	})
}

// removeFile holds a deletion to a version. One that brings none may be the end of a move.
func (x *exchange) removeFile(info *client.Info, version client.Version) error {
	if who := x.account.name; version == (client.Version{}) && x.staleReads.Doubts(who, x.path) {
		if err := x.staleReads.Allow(who, x.path, info); err != nil {
			return err
		}
		version = info.Version()
	}
	err := x.grid.Recoverable().RemoveVersion(x.ctx, x.path, version)
	if err == nil {
		x.staleReads.Forget(x.account.name, x.path)
	}
	return err
}

// onTree does work on a whole tree, when the user's turn for that has come.
func (x *exchange) onTree(work func() error) error {
	if err := x.account.trees.Acquire(x.ctx, 1); err != nil {
		return err
	}
	defer x.account.trees.Release(1)
	if err := x.ctx.Err(); err != nil {
		return err
	}
	return work()
}
