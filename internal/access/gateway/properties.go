package gateway

import (
	"bytes"
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"path"
	"regexp"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/net/webdav"

	"github.com/twinfs/twinfs/internal/net/wire"
)

const maxPropertyBody = 16 << 10

// properties leaves WebDAV's XML to the library, which sees only a finished listing.
// No property can be set, and the answer says so for each.
func (x *exchange) properties() (err error) {
	depth := x.Header.Get("Depth")
	body, err := io.ReadAll(io.LimitReader(x.Body, maxPropertyBody+1))
	if err != nil {
		return err
	} else if len(body) > maxPropertyBody {
		return wire.Errorf(wire.TooLarge, "a request for properties may have %d KiB", maxPropertyBody>>10)
	}
	return x.list(x.Method == "PROPFIND" && depth == "1", func(l *listing) error {
		if x.Method == "PROPFIND" && l.self.IsDir() && depth != "0" && depth != "1" {
			return refuse(http.StatusForbidden, "send Depth: 0 or Depth: 1")
		}
		handler := webdav.Handler{
			FileSystem: snapshot{top: x.path, listing: l}, LockSystem: webdav.NewMemLS(),
			Logger: func(_ *http.Request, failure error) { err = failure },
		}
		x.URL.Path, x.Body = x.path, io.NopCloser(bytes.NewReader(namesOnly(body)))
		lockless := &withoutLocks{ResponseWriter: x.w}
		handler.ServeHTTP(lockless, x.Request)
		err = cmp.Or(err, lockless.flush())
		if x.w.status != http.StatusMultiStatus {
			return nil // it has refused the request in its own words
		}
		return err
	})
}

// lockOffer is what the library has in every supportedlock property, whatever its LockSystem.
var lockOffer = regexp.MustCompile(`<D:lockentry[^>]*>.*?</D:lockentry>`)

// withoutLocks takes the offer of locks out of an answer, one response at a time. A name
// cannot pass for the offer, as it is escaped.
type withoutLocks struct {
	http.ResponseWriter
	held []byte
}

func (w *withoutLocks) Write(p []byte) (int, error) {
	if w.held = append(w.held, p...); bytes.HasSuffix(w.held, []byte("</D:response>")) {
		return len(p), w.flush()
	}
	return len(p), nil
}

func (w *withoutLocks) flush() error {
	if len(w.held) == 0 {
		return nil
	}
	_, err := w.ResponseWriter.Write(lockOffer.ReplaceAll(w.held, nil))
	w.held = w.held[:0]
	return err
}

// namesOnly empties the properties that a PROPFIND names. Davix sends <resourcetype><collection/></resourcetype>,
// which other servers take and the library refuses. Any other body is left for the library to judge.
func namesOnly(body []byte) []byte {
	var find struct {
		XMLName xml.Name `xml:"DAV: propfind"`
		Prop    struct {
			Names []struct{ XMLName xml.Name } `xml:",any"`
		} `xml:"DAV: prop"`
	}
	if xml.Unmarshal(body, &find) != nil || len(find.Prop.Names) == 0 {
		return body
	}
	plain, err := xml.Marshal(find)
	if err != nil {
		return body
	}
	return plain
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
		return resource{entry: entry{name: path.Base(name), Info: s.self}, children: s.entries}, nil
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

// DeadProps gives the mode as the grids' tools ask for it. They would otherwise show 0777.
func (f openResource) DeadProps() (map[xml.Name]webdav.Property, error) {
	name, kind := xml.Name{Space: "LCGDM:", Local: "mode"}, uint32(syscall.S_IFREG)
	if f.resource.IsDir() {
		kind = syscall.S_IFDIR
	}
	return map[xml.Name]webdav.Property{name: {XMLName: name, InnerXML: fmt.Appendf(nil, "%#o", kind|uint32(f.resource.Mode().Perm()))}}, nil
}

func (f openResource) Patch(patches []webdav.Proppatch) ([]webdav.Propstat, error) {
	refused := webdav.Propstat{Status: http.StatusForbidden}
	for _, patch := range patches {
		for _, p := range patch.Props {
			refused.Props = append(refused.Props, webdav.Property{XMLName: p.XMLName})
		}
	}
	return []webdav.Propstat{refused}, nil
}

func (f openResource) Stat() (fs.FileInfo, error) { return f.resource, nil }

func (f openResource) Readdir(int) ([]fs.FileInfo, error) {
	infos := make([]fs.FileInfo, len(f.resource.children))
	for i, e := range f.resource.children {
		infos[i] = resource{entry: e}
	}
	return infos, nil
}
