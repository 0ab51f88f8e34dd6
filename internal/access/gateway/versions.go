package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/url"
	"path"
	"slices"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/client/history"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// maxVersions is how many the file browser is sent at a time.
const maxVersions = 500

// listVersions lists a file's earlier versions or, for a directory, what has been deleted from it.
func (x *exchange) listVersions() error {
	return x.list(true, func(l *listing) error {
		versions, err := x.versionsOf(l)
		if err != nil {
			return err
		}
		if versions, err = olderThan(versions, x.URL.Query().Get("after")); err != nil {
			return err
		}
		answer, err := x.whatIsKept(l)
		if err != nil {
			return err
		}
		type version struct {
			row
			Label string `json:"label"` // what stands in for the name, to download or restore it
			Until int64  `json:"until"`
		}
		shown, stale := []version{}, x.w.Header().Get(staleHeader) == "1"
		for _, v := range versions[:min(len(versions), maxVersions)] {
			r := row{Name: url.PathEscape(v.Name), Dir: v.Mode.IsDir(), Link: v.Mode.Type() == fs.ModeSymlink, Size: v.Size, Modified: v.ModTime.UnixMilli()}
			shown, stale = append(shown, version{r, url.PathEscape(v.Label), v.Until.UnixMilli()}), stale || v.Stale
		}
		answer["versions"], answer["stale"], answer["more"] = shown, stale, len(versions) > maxVersions
		return x.reply(answer)
	})
}

func (x *exchange) versionsOf(l *listing) (versions []client.Earlier, err error) {
	if !l.self.IsDir() {
		return x.grid.EarlierVersions(x.ctx, x.path)
	}
	err = x.onTree(func() error { // a directory's past can be far larger than its listing
		versions, err = x.grid.EarlierIn(x.ctx, x.path)
		return err
	})
	hasVersions := map[string]bool{} // the names under which the page offers earlier versions
	for _, e := range l.entries {
		hasVersions[e.name] = !e.IsDir()
	}
	return slices.DeleteFunc(versions, func(v client.Earlier) bool {
		return !v.Deleted || v.Overwritten || v.Replaced && hasVersions[v.Name] || v.Mode.Type()&^(fs.ModeDir|fs.ModeSymlink) != 0
	}), err
}

// olderThan sorts versions, newest first, and returns those that come after a label, if there is one.
func olderThan(versions []client.Earlier, label string) ([]client.Earlier, error) {
	order := func(a, b client.Earlier) int {
		return cmp.Or(cmp.Compare(b.Until.UnixMilli(), a.Until.UnixMilli()), cmp.Compare(a.Label, b.Label))
	}
	if slices.SortFunc(versions, order); label == "" {
		return versions, nil
	}
	_, until, ok := history.SplitLabel(label)
	if !ok {
		return nil, wire.Errorf(wire.Invalid, "after must be the label of a version")
	}
	return slices.DeleteFunc(versions, func(v client.Earlier) bool { return order(v, client.Earlier{Until: until, Label: label}) <= 0 }), nil
}

// whatIsKept describes the project's trash. It also names the nearest folder on the way that has been made again,
// since what the earlier one held is listed nowhere below it.
func (x *exchange) whatIsKept(l *listing) (map[string]any, error) {
	answer, dir := map[string]any{}, path.Clean(x.path)
	if !l.self.IsDir() {
		dir = path.Dir(dir)
	}
	project, err := x.grid.ProjectOf(x.ctx, dir)
	if project != nil {
		answer["trash"], answer["keepsVersions"] = project.Trash.Milliseconds(), project.Versions
	} else if err == nil {
		answer["trash"] = 0
	}
	for ; err == nil && dir != path.Dir(dir); dir = path.Dir(dir) {
		var earlier []client.Earlier
		earlier, err = x.grid.EarlierVersions(x.ctx, dir)
		if slices.ContainsFunc(earlier, func(v client.Earlier) bool { return v.Mode.IsDir() }) {
			answer["remade"] = escapedPath(dir)
			break
		}
	}
	if errors.Is(err, fs.ErrPermission) { // a token's scopes end somewhere
		err = nil
	}
	return answer, err
}

// downloadEarlier and restore take a path that ends in a version's label.
func (x *exchange) downloadEarlier() error {
	x.refuseStaleUnlessAsked()
	f, err := x.grid.OpenEarlier(x.ctx, x.path)
	if err != nil {
		return err
	}
	return x.serve(f)
}

// restorer is the grid, for a restore that may say replace=no.
func (x *exchange) restorer() (grid *client.Dir, onlyAdds bool) {
	if x.URL.Query().Get("replace") == "no" {
		return x.grid.WithoutReplacing(), true
	}
	return x.grid.Dir, false
}

func (x *exchange) restore() error {
	grid, onlyAdds := x.restorer()
	var done client.Restored
	err := x.onTree(func() (err error) {
		done, err = grid.RestoreEarlierTree(x.ctx, x.path)
		return err
	})
	back := fmt.Sprintf("the folder is back with %d of its files and folders, but ", done.Files-1)
	switch {
	case onlyAdds && done.Files == 0 && errors.Is(err, wire.Exists):
		return errPrecondition
	case err != nil && done.Files > 0 && !errors.Is(err, client.ErrUnknownOutcome):
		return refuse(http.StatusConflict, fmt.Sprintf("%sthe rest are still among its deleted files: %v", back, wire.ShownKind(err)))
	case err != nil:
		return err
	case done.Left > 0:
		return refuse(http.StatusConflict, fmt.Sprintf("%swithout %d that only others can restore, or that were not kept, or that look like spent journals or locks", back, done.Left))
	case done.Partial:
		return refuse(http.StatusConflict, back+"it may have had more, which were not kept")
	}
	x.w.WriteHeader(http.StatusNoContent)
	return nil
}
