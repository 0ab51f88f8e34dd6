package gateway

import (
	"io/fs"
	"net/http"
	"net/url"
	"slices"

	"github.com/twinfs/twinfs/client"
)

// maxVersions is how many of the newest the file browser is shown.
const maxVersions = 500

// listVersions lists a file's earlier versions or, for a directory, what the names that it has lost last had.
func (x *exchange) listVersions() error {
	return x.list(true, func(l *listing) error {
		versions, err := x.versionsOf(l)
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
			r := row{Name: url.PathEscape(v.Name), Dir: v.Mode.IsDir(), Size: v.Size, Modified: v.ModTime.UnixMilli()}
			shown, stale = append(shown, version{r, url.PathEscape(v.Label), v.Until.UnixMilli()}), stale || v.Stale
		}
		return x.reply(map[string]any{"versions": shown, "stale": stale, "more": len(versions) > maxVersions})
	})
}

// versionsOf returns the newest first.
func (x *exchange) versionsOf(l *listing) (versions []client.Earlier, err error) {
	if !l.self.IsDir() {
		return x.grid.EarlierVersions(x.ctx, x.path)
	}
	err = x.onTree(func() error { // a directory's past can be far larger than its listing
		versions, err = x.grid.EarlierIn(x.ctx, x.path)
		return err
	})
	slices.SortFunc(versions, func(a, b client.Earlier) int { return b.Until.Compare(a.Until) })
	seen := map[string]bool{}
	for _, e := range l.entries {
		seen[e.name] = true
	}
	var lost []client.Earlier
	for _, v := range versions {
		if !seen[v.Name] && v.Deleted && v.Mode.Type()&^fs.ModeDir == 0 {
			lost, seen[v.Name] = append(lost, v), true
		}
	}
	return lost, err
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

func (x *exchange) restore() error {
	x.w.WriteHeader(http.StatusNoContent)
	return x.grid.RestoreEarlier(x.ctx, x.path)
}
