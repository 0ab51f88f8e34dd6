package gateway

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/url"
	"path"
	"strings"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/access/resolve"
	"github.com/twinfs/twinfs/internal/access/treecopy"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	copiesAtOnce = 8
	maxCopyDepth = 64
	copyAttempts = 8
)

// A destination is where a COPY or MOVE leads.
type destination struct {
	path      string // with no symbolic links before its last name
	overwrite bool
	old       *client.Info // nil if the name is free
}

var (
	errOverlap  = refuse(http.StatusForbidden, "the source and the destination overlap")
	errSameFile = refuse(http.StatusForbidden, "the source and the destination are the same file")
	errNotWhole = refuse(http.StatusConflict, "someone else changed the source meanwhile, so nothing was copied")
)

// destination refuses one that holds the source, which making way would delete, or
// that lies in it, which would be copied without end.
func (x *exchange) destination(source string) (to destination, err error) {
	u, err := url.Parse(x.Header.Get("Destination"))
	switch {
	case err != nil || !path.IsAbs(u.Path):
		return to, refuse(http.StatusBadRequest, "Destination must be a URL or an absolute path")
	case strings.ContainsAny(x.Header.Get("Destination"), "?#"): // which would lead to the name before it
		return to, refuse(http.StatusBadRequest, "in a Destination, write ? as %3F and # as %23")
	case x.leadsElsewhere():
		return to, refuse(http.StatusBadGateway, "Destination must be on this gateway")
	}
	at, err := x.tree.Locate(x.ctx, path.Clean(u.Path))
	if err != nil {
		return to, creating(err, false)
	}
	if to.path = at.Path(); within(source, to.path) || within(to.path, source) {
		return to, errOverlap
	}
	if to.overwrite, err = x.mayOverwrite(); err != nil {
		return to, err
	}
	if to.old, err = x.look(x.grid.Lstat, to.path); to.old != nil && !to.overwrite {
		return to, errPrecondition
	}
	if to.old != nil {
		err = at.MayRemove()
	}
	if err == nil && to.old != nil && to.old.IsDir() {
		err = x.refuseIfKept(to.path)
	}
	return to, err
}

func (x *exchange) mayOverwrite() (bool, error) {
	switch strings.ToUpper(strings.Join(x.Header.Values("Overwrite"), ",")) {
	case "", "T":
		return true, nil
	case "F":
		return false, nil
	}
	return false, refuse(http.StatusBadRequest, "send Overwrite: T or Overwrite: F")
}

// leadsElsewhere reports whether the Destination is on another server.
func (x *exchange) leadsElsewhere() bool {
	u, err := url.Parse(x.Header.Get("Destination"))
	return err == nil && u.Host != "" && strings.TrimSuffix(u.Host, ":443") != strings.TrimSuffix(x.Host, ":443")
}

func within(p, top string) bool { return top == "/" || strings.HasPrefix(p+"/", top+"/") }

// resolve takes the symbolic links out of all but a path's last name.
func (x *exchange) resolve(p string) (string, error) {
	at, err := x.tree.Locate(x.ctx, p)
	if err != nil {
		return "", err
	}
	return at.Path(), nil
}

// follow takes all the symbolic links out of a path.
func (x *exchange) follow(p string) (string, error) { return resolve.Follow(x.ctx, x.grid.Dir, p) }

// move replaces a file with a file in one step. WebDAV also has a directory give way,
// or a file give way to a directory, which a plain rename refuses.
func (x *exchange) move() error {
	info, version, err := x.source(x.grid.Lstat)
	if err != nil {
		return err
	}
	from := x.path
	if err := x.refuseAlias(from); err != nil {
		return err
	}
	to, err := x.destination(from)
	if err == nil {
		err = x.checkMovedLinks(from, info, to)
	}
	if err != nil {
		return err
	}
	if to.old != nil && to.old.Inode() == info.Inode() { // a rename would succeed, and leave both names
		return errSameFile
	}
	o := client.RenameOptions{NoReplace: !to.overwrite, IfVersion: version}
	err = x.grid.RenameWith(x.ctx, from, to.path, o)
	if to.old != nil && (errors.Is(err, wire.NotEmpty) || errors.Is(err, wire.IsDirectory) || errors.Is(err, wire.NotDirectory)) {
		err = x.onTree(func() error { return x.takePlace(from, cmp.Or(version, info.Version()), to) })
	}
	if errors.Is(err, wire.Exists) {
		return errPrecondition
	}
	return cmp.Or(err, x.made(to.old != nil))
}

// spareName returns a path beside another, for a tree that is on its way there or out. What was replaced is listed
// under this name among deleted files, so it has the start of the name that its owner knows.
func spareName(beside, kind string) string {
	return path.Join(path.Dir(beside), fmt.Sprintf(".twinfs-%.50s-%s.%s", path.Base(beside), rand.Text(), kind))
}

// takePlace renames a file or a tree to a destination, if both are still what they were seen to be.
// That is one step, in which what is in the way only gets another name. It is deleted afterwards.
func (x *exchange) takePlace(from string, version client.Version, to destination) error {
	aside := spareName(to.path, "replaced")
	o := client.RenameOptions{IfVersion: version, NoReplace: to.old == nil, Displace: to.old, Aside: path.Base(aside)}
	switch err := x.grid.RenameWith(x.ctx, from, to.path, o); {
	case errors.Is(err, client.ErrChanged), errors.Is(err, wire.Exists) && to.overwrite:
		return errOvertaken
	case err != nil:
		return err
	}
	if to.old != nil {
		x.discard(x.grid.Dir, aside, to.old)
	}
	return nil
}

// discard deletes what has a spare name. That can undo nobody's work, so it goes on without the
// client. If it fails, the request's outcome is the same, and the rest stays under that name.
func (x *exchange) discard(root *client.Dir, spare string, top *client.Info) {
	ctx := context.WithoutCancel(x.ctx)
	var now *client.Info
	dir, err := root.OpenDir(ctx, path.Dir(spare)) // so that it goes on if that is moved
	if err == nil {
		now, err = dir.Lstat(ctx, path.Base(spare))
	}
	if err == nil && now.Inode() == top.Inode() {
		err = dir.RemoveTree(ctx, path.Base(spare), now)
	}
	if err != nil && !missing(err) {
		x.log.Warn("a tree that was replaced or half copied could not be deleted", "user", x.account.name, "path", spare, "error", err)
	}
}

func (x *exchange) copy() error {
	switch {
	case x.Header.Get("Source") != "":
		return x.pull()
	// Such a client expects markers, and has another token for the Destination, even if that is here.
	case x.leadsElsewhere(), x.Header.Get("Credential") != "", x.Header.Get("TransferHeaderAuthorization") != "":
		return x.push()
	}
	return x.copyHere()
}

// copyHere is a plain `twinfs cp -r`, but to the very name, and in place of whatever has it.
// It begins again if the source goes after it was found, since its path may lead to another by then.
func (x *exchange) copyHere() error {
	for range copyAttempts {
		info, version, err := x.source(x.grid.Stat)
		if err == nil {
			err = x.copyFound(info, version)
		} else if !errors.Is(err, wire.Gone) {
			return err
		}
		if !resolve.Vanished(err) {
			return err
		}
	}
	return errNotWhole
}

func (x *exchange) copyFound(info *client.Info, version client.Version) error {
	depth := x.Header.Get("Depth")
	if depth != "" && depth != "0" && depth != "infinity" {
		return refuse(http.StatusBadRequest, "send Depth: 0 or Depth: infinity")
	}
	if claims, err := claimsIn(x.Header); err != nil || len(claims) > 0 {
		return refuse(http.StatusNotImplemented, "a COPY within the grid checks no digest; use If-Match")
	}
	from, err := x.follow(x.path)
	if err != nil {
		return err
	}
	to, err := x.destination(from)
	if err != nil {
		return err
	}
	if to.old != nil && to.old.Inode() == info.Inode() {
		return errSameFile
	}
	private, err := treecopy.ClosedOff(x.ctx, x.grid.Dir, from, x.path, to.path)
	if err != nil {
		return err
	}
	withContents := depth != "0"
	job := treecopy.New(x.grid, treecopy.Options{
		Recursive: info.IsDir(), Whole: withContents, Guarded: true, Private: private, Width: copiesAtOnce,
		Admit: admitter(version, withContents), Follow: follower(from),
	})
	if info.IsDir() || to.old != nil && to.old.IsDir() {
		err = x.onTree(func() error { return x.copyBeside(job, from, to) })
	} else if err = job.CopyAs(x.ctx, treecopy.Scheme+from, treecopy.Scheme+to.path, to.overwrite); resolve.Vanished(err) {
		return err // if it was the destination's directory, the next attempt says so
	}
	if errors.Is(err, treecopy.ErrNotWhole) {
		return errNotWhole
	}
	return cmp.Or(creating(err, !to.overwrite), x.made(to.old != nil))
}

// copyBeside makes a copy under a spare name, and puts it in place only when it is whole.
func (x *exchange) copyBeside(job *treecopy.Job, from string, to destination) error {
	spare := spareName(to.path, "partial")
	ctx, stop := x.whileDiscardable()
	defer stop()
	err := job.CopyAs(ctx, treecopy.Scheme+from, treecopy.Scheme+spare, false)
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	made, lookErr := x.grid.Lstat(context.WithoutCancel(x.ctx), spare)
	if lookErr != nil {
		return cmp.Or(err, lookErr)
	}
	if err = cmp.Or(err, x.ctx.Err()); err == nil {
		err = x.takePlace(spare, made.Version(), to)
		// A rename that may yet be made would put what is left of the copy in place.
		if err == nil || errors.Is(err, client.ErrUnknownOutcome) || x.ctx.Err() != nil {
			return err
		}
	}
	x.discard(x.scratch, spare, made)
	return err
}

func (x *exchange) checkReadable(p string, info *client.Info) error {
	if !info.IsDir() {
		f, err := x.grid.Open(x.ctx, p)
		if err != nil {
			return err
		}
		return f.Close()
	}
	for _, err := range x.grid.ReadDir(x.ctx, p) {
		return err
	}
	return nil
}

// admitter decides what a COPY takes. It passes over special files, which HTTP cannot show.
func admitter(version client.Version, withContents bool) func(*client.Info, int) error {
	return func(source *client.Info, depth int) error {
		special := source.Type()&^(fs.ModeDir|fs.ModeSymlink) != 0
		switch {
		case source.Stale(): // its copy would carry no flag
			return client.ErrStale
		case depth == 0 && version != (client.Version{}) && source.Version() != version:
			return errPrecondition
		case depth == 0 && special:
			return wire.Errorf(wire.NotSupported, "not a regular file")
		case depth > 0 && (special || !withContents):
			return treecopy.ErrSkip
		case depth >= maxCopyDepth && source.IsDir():
			return refuse(http.StatusForbidden, "the tree is too deep to copy over HTTP; use `twinfs cp`")
		}
		return nil
	}
}
