package gateway

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/auth/token/certs"
	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A share link works only while the file that it leads to has its mark: an extended attribute
// that was set when it was made. So links can be listed and withdrawn, with no table of them, by
// whoever may write the file, and another file that takes the name is not shared.
// See journal/111-share-links.md.

const (
	linkPrefix = ownPrefix + "link/"
	markPrefix = wire.LinkXattrs
)

var errLinkEnded = refuse(http.StatusGone, "this link has expired or been withdrawn; ask its sender for a new one")

// markID is public, and gives nothing of the link's seal away.
func markID(link *wire.ShareLink) string { return hex.EncodeToString(link.Nonce) }

// A mark's value is only for showing. Whoever may write the file can change it.
type mark struct {
	ID      string    `json:"id,omitempty"`
	By      string    `json:"by"`
	Path    string    `json:"path"`
	Expires time.Time `json:"expires"`
}

// splitLink takes a clean path such as linkPrefix/LINK/NAME/more, where NAME is the last of the shared
// path. It returns the link, and the path in the grid.
func splitLink(p string) (text string, link *wire.ShareLink, inGrid string, err error) {
	text, rest, _ := strings.Cut(strings.TrimPrefix(p, linkPrefix), "/")
	if link, err = certs.ParseLink(text); err != nil {
		return "", nil, "", err
	}
	inGrid = path.Join(path.Dir(string(link.Path)), rest)
	if !within(inGrid, string(link.Path)) {
		return "", nil, "", refuse(http.StatusNotFound, "this is not a whole link; was part of it cut off?")
	}
	return text, link, inGrid, nil
}

// withoutLink keeps a link's secret out of a log.
func withoutLink(p string) string {
	rest, isLink := strings.CutPrefix(path.Clean("/"+p), linkPrefix)
	if !isLink {
		return p
	}
	_, rest, _ = strings.Cut(rest, "/")
	return linkPrefix + "LINK/" + rest
}

// lookUps is how often a link's path is resolved for one request, if its file keeps being replaced.
const lookUps = 4

// throughLink does a link's work on the very file or directory that has its mark. The path could
// lead to another from one moment to the next, and the link has all its maker's rights there.
func (x *exchange) throughLink(work func(*exchange) error) (err error) {
	var last uint64
	for range lookUps {
		top, lookErr := x.grid.Lookup(x.ctx, string(x.link.Path))
		if lookErr != nil {
			return unlessEnded(lookErr)
		} else if top.Info().Inode() == last {
			break
		}
		last = top.Info().Inode()
		// It is read as the link's maker, so this also fails once they may not read the file.
		if _, err = top.Xattr(x.ctx, markPrefix+markID(x.link)); err != nil {
			err = unlessEnded(err)
		} else if x.subject, err = x.beneath(top); err == nil {
			err = work(x)
		}
		if x.w.sent || err != errLinkEnded && !errors.Is(err, wire.Gone) {
			break
		}
	}
	return err
}

// unlessEnded explains a failure to find a link's mark.
func unlessEnded(err error) error {
	switch {
	case errors.Is(err, client.ErrStale): // the link may be newer than what this site knows
		return client.ErrStale
	case leadsNowhere(err), errors.Is(err, wire.NoAttribute), errors.Is(err, wire.Unauthorized):
		return errLinkEnded
	}
	return err
}

// beneath returns what a request names, at or below what is shared. A symbolic link there is not
// followed, as its target would be found by path again.
func (x *exchange) beneath(top *client.Entry) (subject, error) {
	rest := "." + strings.TrimPrefix(x.path, strings.TrimSuffix(string(x.link.Path), "/"))
	if rest == "." && !top.Info().IsDir() {
		return top, nil
	}
	if strings.Contains(rest+"/", "/"+client.SnapshotsDir+"/") { // its maker may have deleted a file so as not to share it
		return nil, refuse(http.StatusForbidden, "a link does not share snapshots")
	}
	dir, err := top.Dir(x.ctx)
	if err != nil {
		return nil, err
	}
	return named{dir.WithoutSymlinks(), rest}, nil
}

func (x *exchange) share() error {
	lifetime, err := human.ParseDuration(x.URL.Query().Get("for"))
	if err != nil {
		return refuse(http.StatusBadRequest, "say how long the link is to last, as in for=72h")
	}
	if gateway, _ := x.settings.Current().Gateway(x.name); gateway.LinkDays == 0 {
		return refuse(http.StatusForbidden, "this gateway makes no links; its operator can set link_days")
	}
	shared, err := x.sharedPath()
	if err != nil {
		return err
	}
	marks, err := x.marks(shared)
	if err != nil {
		return err
	}
	text, err := certs.Share(x.ctx, x.pool.Dialer, &wire.ShareRequest{Proof: x.proof, Path: []byte(shared), Lifetime: int64(lifetime)})
	if err != nil {
		return err
	}
	link, err := certs.ParseLink(text)
	if err != nil {
		return err
	}
	made := mark{By: link.User, Path: shared, Expires: time.Unix(link.Expires, 0).UTC()}
	value, _ := json.Marshal(made) // it has nothing that could fail
	if err := x.grid.SetXattr(x.ctx, shared, markPrefix+markID(link), value); errors.Is(err, wire.AccessDenied) {
		return refuse(http.StatusForbidden, "you can share only what you may also change")
	} else if err != nil {
		return err
	}
	for _, m := range marks {
		if m.Expires.Before(time.Now()) {
			_ = x.grid.RemoveXattr(x.ctx, shared, markPrefix+m.ID) // the next link tries again
		}
	}
	address := url.URL{Scheme: "https", Host: x.Host, Path: linkPrefix + text + "/" + path.Base(shared)}
	return x.reply(map[string]any{"url": address.String(), "id": markID(link), "expires": made.Expires})
}

// sharedPath has no symbolic links in it, since a link's scope is judged by where a file really is.
func (x *exchange) sharedPath() (string, error) {
	info, err := x.look(x.grid.Lstat, x.path)
	switch {
	case err != nil:
		return "", err
	case info == nil:
		return "", wire.NotFound
	case !info.IsDir() && !info.Mode().IsRegular():
		return "", refuse(http.StatusBadRequest, "this is a symbolic link or a special file; share the file itself")
	}
	if err := x.checkReadable(x.path, info); err != nil {
		return "", err
	}
	return x.resolve(x.path)
}

func (x *exchange) marks(p string) (marks []mark, err error) {
	names, err := x.grid.ListXattr(x.ctx, p)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		id, isMark := strings.CutPrefix(name, markPrefix)
		if !isMark {
			continue
		}
		value, err := x.grid.GetXattr(x.ctx, p, name)
		if errors.Is(err, wire.NoAttribute) {
			continue
		} else if err != nil {
			return nil, err
		}
		var m mark
		_ = json.Unmarshal(value, &m) // a garbled one counts as expired, and so is cleared away
		m.ID = id
		marks = append(marks, m)
	}
	return marks, nil
}

func (x *exchange) listLinks() error {
	marks, err := x.marks(x.path)
	if err != nil {
		return err
	}
	here, err := x.resolve(x.path)
	if err != nil {
		return err
	}
	marks = slices.DeleteFunc(marks, func(m mark) bool { return m.Expires.Before(time.Now()) })
	slices.SortFunc(marks, func(a, b mark) int { return cmp.Or(a.Expires.Compare(b.Expires), strings.Compare(a.ID, b.ID)) })
	return x.reply(map[string]any{"path": here, "links": append([]mark{}, marks...)})
}

func (x *exchange) withdraw() error {
	err := x.grid.RemoveXattr(x.ctx, x.path, markPrefix+x.URL.Query().Get("id"))
	if errors.Is(err, wire.NoAttribute) {
		return refuse(http.StatusNotFound, "there is no such link")
	}
	x.w.WriteHeader(http.StatusNoContent)
	return err
}
