package gateway

import (
	"context"
	"errors"
	"io/fs"
	"net/http"
	"path"
	"slices"
	"strings"

	"golang.org/x/net/webdav"
)

const maxPropertyBody = 16 << 10

// properties leaves WebDAV's XML to the library, which sees only a finished listing.
// No property can be set, and the library says so for each.
func (x *exchange) properties() (err error) {
	depth := x.Header.Get("Depth")
	return x.list(x.Method == "PROPFIND" && depth == "1", func(l *listing) error {
		if x.Method == "PROPFIND" && l.self.IsDir() && depth != "0" && depth != "1" {
			return refuse(http.StatusForbidden, "send Depth: 0 or Depth: 1")
		}
		handler := webdav.Handler{
			FileSystem: snapshot{top: x.path, listing: l}, LockSystem: webdav.NewMemLS(),
			Logger: func(_ *http.Request, failure error) { err = failure },
		}
		x.URL.Path, x.Body = x.path, http.MaxBytesReader(nil, x.Body, maxPropertyBody)
		handler.ServeHTTP(x.w, x.Request)
		if x.w.status != http.StatusMultiStatus {
			return nil // it has refused the request in its own words
		}
		return err
	})
}

// A snapshot is a listing as a webdav.FileSystem. Finding and patching properties
// calls only the methods here.
type snapshot struct {
	webdav.FileSystem
	top string
	*listing
}

func (s snapshot) Stat(_ context.Context, name string) (fs.FileInfo, error) {
	if name == s.top {
		return resource{entry: entry{path.Base(name), s.self}, children: s.entries}, nil
	}
	i, found := slices.BinarySearchFunc(s.entries, path.Base(name), func(e entry, name string) int { return strings.Compare(e.name, name) })
	if !found {
		return nil, errors.New(name + " is not in the listing")
	}
	return resource{entry: s.entries[i]}, nil
}

func (s snapshot) OpenFile(ctx context.Context, name string, _ int, _ fs.FileMode) (webdav.File, error) {
	info, err := s.Stat(ctx, name)
	if err != nil {
		return nil, err
	}
	return openResource{resource: info.(resource)}, nil
}

type resource struct {
	entry
	children []entry
}

func (r resource) Name() string { return r.name }

func (r resource) ETag(context.Context) (string, error) { return etag(r.entry.Info), nil }

func (r resource) ContentType(context.Context) (string, error) {
	return "application/octet-stream", nil
}

type openResource struct {
	webdav.File
	resource resource
}

func (f openResource) Close() error { return nil }

func (f openResource) Stat() (fs.FileInfo, error) { return f.resource, nil }

func (f openResource) Readdir(int) ([]fs.FileInfo, error) {
	infos := make([]fs.FileInfo, len(f.resource.children))
	for i, e := range f.resource.children {
		infos[i] = resource{entry: e}
	}
	return infos, nil
}
