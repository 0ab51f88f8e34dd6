package gateway

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"path"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A tree is deleted in many steps. What would be sure to stop one of those is looked for first, so that the tree stays whole.

// refuseIfKept keeps a tree whole if its removal would stop at a project that has snapshots, or at an immutable tree.
func (x *exchange) refuseIfKept(top string) error {
	return x.eachBelow(top, func(in *client.Dir, entry *client.Info) error {
		if !entry.IsDir() {
			return nil
		}
		if dir, err := in.Entry(entry).Dir(x.ctx); err == nil && errors.Is(dir.CheckWritable(x.ctx), client.ErrImmutable) {
			return refuse(http.StatusForbidden, fmt.Sprintf("nothing was deleted: %q is immutable. Its owner can thaw it", dir.Path()))
		}
		project, err := in.Snapshots(x.ctx, entry.Name())
		switch {
		case project != nil && len(project.Snapshots) > 0 && project.Path == path.Join(in.Path(), entry.Name()):
			return refuse(http.StatusConflict, fmt.Sprintf("nothing was deleted: %q is a project with snapshots, which need its folder. You can delete what is in it", project.Path))
		case err == nil && entry.Links() == 2: // it has no subdirectory
			return fs.SkipDir
		}
		return err
	})
}

// refuseIfForbidden keeps a tree whole if the user may not remove all of it.
func (x *exchange) refuseIfForbidden(top string) error {
	at, err := x.tree.Locate(x.ctx, top)
	if err != nil {
		return err
	}
	// A token may be for the tree alone. It can remove the top, but may not ask about the directory above.
	if scopes := x.identity.Scopes; scopes == nil || scopes.At(at.Dir.Path())&auth.Create != 0 {
		if err := at.Dir.CheckWritable(x.ctx); err != nil {
			return err
		}
	}
	above, err := x.look(at.Dir.Stat, ".")
	if above == nil {
		return err
	}
	sticky := map[string]*client.Info{} // the directories in which owners matter, by path
	if above.Mode()&fs.ModeSticky != 0 {
		sticky[at.Dir.Path()] = above
	}
	return x.eachBelow(top, func(in *client.Dir, entry *client.Info) error {
		name, err := path.Join(in.Path(), entry.Name()), error(nil)
		if dir := sticky[in.Path()]; dir != nil && !x.owns(dir) && !x.owns(entry) {
			err = wire.AccessDenied
		} else if entry.IsDir() {
			err = x.checkEmptiable(in.Entry(entry))
		}
		switch {
		case errors.Is(err, wire.AccessDenied):
			return refuse(http.StatusForbidden, fmt.Sprintf("nothing was deleted: you may not delete %q, or what is in it", name))
		case err != nil, !entry.IsDir():
			return err
		case entry.Mode()&fs.ModeSticky != 0:
			sticky[name] = entry
		case entry.Links() == 2: // it has no subdirectory
			return fs.SkipDir
		}
		return nil
	})
}

func (x *exchange) owns(file *client.Info) bool {
	uid, _ := x.grid.IDs()
	return uid == 0 || uid == file.UID()
}

// checkEmptiable fails unless the user may list a directory, and remove names from it if it has any.
func (x *exchange) checkEmptiable(e *client.Entry) error {
	dir, err := e.Dir(x.ctx)
	if err != nil {
		return err
	}
	for _, err := range dir.ReadDir(x.ctx, ".") {
		if err != nil {
			return err
		}
		return dir.CheckWritable(x.ctx)
	}
	return nil
}
