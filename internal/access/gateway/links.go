package gateway

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/access/resolve"
)

// A client takes a symbolic link for the file that it leads to, and expects to find that after a COPY or a MOVE.

// targetOf returns where a path leads from a directory, or "" if it leads to nothing.
func targetOf(ctx context.Context, from *client.Dir, p string) (string, error) {
	target, err := resolve.Follow(ctx, from, p)
	if resolve.Absent(err) && !errors.Is(err, client.ErrStale) {
		return "", nil
	}
	return target, err
}

// follower decides what a COPY of the tree at top makes of each link. One that stays within the tree is
// copied as a link, and so leads to the copy's own file. One that leads out is copied as its file.
func follower(top string) func(context.Context, *client.Dir, *client.Info, string) (string, error) {
	return func(ctx context.Context, in *client.Dir, link *client.Info, below string) (string, error) {
		target, err := targetOf(ctx, in, link.Name())
		if target == "" {
			return "", unlessHidden(err)
		}
		text, err := in.Entry(link).Readlink(ctx)
		if err != nil || within(target, top) && !path.IsAbs(text) && filepath.IsLocal(path.Join(path.Dir(below), text)) {
			return "", err
		}
		if within(target, top) {
			return filepath.Rel(path.Join(top, path.Dir(below)), target)
		}
		shown, err := in.Stat(ctx, link.Name())
		if err == nil && shown.IsDir() { // which may hold the tree itself
			return "", refuse(http.StatusForbidden, fmt.Sprintf("%q is a symbolic link to the directory %q; copy that by itself, or use `twinfs cp`", below, target))
		} else if err != nil || !shown.Mode().IsRegular() {
			return "", err
		}
		return target, nil
	}
}

// checkMovedLinks keeps a MOVE from putting a link in the place of what it leads to or through. A client sees
// the two as equal files, and would be left with neither.
func (x *exchange) checkMovedLinks(from string, info *client.Info, to destination) error {
	if info.Type() != fs.ModeSymlink && (!info.IsDir() || to.old == nil) {
		return nil
	}
	err := x.eachBelow(from, func(in *client.Dir, entry *client.Info) error {
		if entry.IsDir() && strings.Count(path.Join(in.Path(), entry.Name()), "/")-strings.Count(from, "/") >= maxCopyDepth {
			return refuse(http.StatusForbidden, "the tree is too deep to check its links; move it to a name that is free")
		} else if entry.Type() != fs.ModeSymlink {
			return nil
		}
		target, err := targetOf(x.ctx, in, entry.Name())
		if target == "" {
			return err
		}
		way, err := resolve.Way(x.ctx, in, entry.Name())
		if slices.ContainsFunc(way, func(p string) bool { return within(p, to.path) }) {
			return errOverlap
		}
		return err
	})
	if err != nil || info.IsDir() {
		return err
	}
	in, err := x.grid.OpenDir(x.ctx, path.Dir(from))
	if err != nil {
		return err
	}
	return unlessHidden(x.refuseIfAstray(in, info, to.path))
}

// refuseIfAstray fails if a link leads to something, and would not lead there from another path.
func (x *exchange) refuseIfAstray(in *client.Dir, link *client.Info, to string) error {
	text, err := in.Entry(link).Readlink(x.ctx)
	if err != nil || path.IsAbs(text) {
		return err
	}
	before, err := targetOf(x.ctx, in, text)
	if before == "" {
		return err
	}
	after, err := targetOf(x.ctx, in, path.Dir(to)+"/"+text)
	if err := unlessHidden(err); err != nil || after == before {
		return err
	}
	return refuse(http.StatusForbidden, fmt.Sprintf("this is a symbolic link to %q, and would not lead there from the destination; copy it instead", before))
}

// unlessHidden drops a failure which only says that the client has been shown nothing there.
func unlessHidden(err error) error {
	if leadsNowhere(err) && !errors.Is(err, client.ErrStale) {
		return nil
	}
	return err
}
