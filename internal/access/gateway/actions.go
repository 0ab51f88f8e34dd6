package gateway

import (
	"context"
	"encoding/json"
	"io/fs"
	"net/http"
	"net/url"
	"path"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/access/gateway/signin"
	"github.com/twinfs/twinfs/internal/auth/token"
)

// An action is what the file browser needs and WebDAV lacks. A request names one in its query, as in ?do=list.
type action struct {
	method string
	run    func(*exchange) error
	reach  reach
}

// reach says who may ask for an action.
type reach int

const (
	usersOnly reach = iota
	linksToo
)

var actions = map[string]action{
	"whoami":   {http.MethodGet, (*exchange).whoami, linksToo},
	"list":     {http.MethodGet, (*exchange).listRows, linksToo},
	"name":     {http.MethodGet, (*exchange).describeName, linksToo},
	"describe": {http.MethodPost, (*exchange).describeRows, linksToo}, // only reads, but its names need a body
	"download": {http.MethodGet, (*exchange).download, linksToo},
	"versions": {http.MethodGet, (*exchange).listVersions, usersOnly},
	"earlier":  {http.MethodGet, (*exchange).downloadEarlier, usersOnly},
	"restore":  {http.MethodPost, (*exchange).restore, usersOnly},
	"links":    {http.MethodGet, (*exchange).listLinks, usersOnly},
	"share":    {http.MethodPost, (*exchange).share, usersOnly},
	"withdraw": {http.MethodPost, (*exchange).withdraw, usersOnly},

	"snapshots":        {http.MethodGet, (*exchange).listSnapshots, usersOnly},
	"restore-snapshot": {http.MethodPost, (*exchange).restoreSnapshot, usersOnly},
}

// isNavigation reports whether a person is pointing a browser at the address. They get the file
// browser even for a file, since it can show them that a copy may be stale, and a header cannot.
func isNavigation(r *http.Request) bool {
	return r.Method == http.MethodGet && r.Header.Get("Sec-Fetch-Mode") == "navigate" && !r.URL.Query().Has("do")
}

// reply gives an action's answer, with the flag if the action only reads.
func (x *exchange) reply(value any) error {
	if reads(x.Request) && x.w.Header().Get(staleHeader) != "1" {
		if err := x.flag(x.sawStale()); err != nil {
			return err
		}
	}
	x.w.Header().Set("Content-Type", "application/json")
	x.w.Header().Set("Cache-Control", "no-store")
	return json.NewEncoder(x.w).Encode(value)
}

func (x *exchange) whoami() error {
	var places []string // the paths that its scopes name, since it may be unable to list its way there
	for _, scope := range x.identity.Scopes.List() {
		if place, ok := strings.CutPrefix(scope, "read:"); ok && x.link == nil {
			places = append(places, (&url.URL{Path: place}).EscapedPath())
		}
	}
	grid := x.settings.Current()
	gateway, _ := grid.Gateway(x.name)
	answer := map[string]any{
		"user": x.identity.Name, "places": places,
		"sites": grid.Sites, "site": gateway.Site, "linkDays": gateway.LinkDays,
	}
	if x.proof.Token != "" && x.proof.Token == signin.Token(x.Request) {
		claims, _ := token.Peek(x.proof.Token) // which a server has verified
		issued := time.Unix(int64(claims.Issued), 0)
		answer["signedIn"], answer["renewIn"] = true, max(time.Until(issued.Add(x.identity.Expires.Sub(issued)/2)), time.Second).Milliseconds()
	}
	if x.link != nil {
		answer["linkExpires"] = time.Unix(x.link.Expires, 0)
	}
	return x.reply(answer)
}

// A row is one line of the file browser.
type row struct {
	// Name is escaped as in an address, since JSON cannot carry one that is not UTF-8.
	Name     string   `json:"name"`
	Dir      bool     `json:"dir,omitempty"`
	Link     bool     `json:"link,omitempty"`    // the name is a symbolic link
	LeadsTo  string   `json:"leadsTo,omitempty"` // that link's end, escaped; only describeName says
	Size     int64    `json:"size"`
	Modified int64    `json:"modified"` // in milliseconds
	ETag     string   `json:"etag,omitempty"`
	Sites    []string `json:"sites,omitempty"`
	Stale    bool     `json:"stale,omitempty"`
	Frozen   bool     `json:"frozen,omitempty"` // it is in a snapshot
}

func rowOf(name string, info *client.Info) row {
	r := row{Name: url.PathEscape(name), Dir: info.IsDir(), Modified: info.ModTime().UnixMilli(), Stale: info.Stale(), Frozen: info.InSnapshot()}
	if !r.Dir {
		r.Size, r.ETag, r.Sites = info.Size(), etag(info), info.Sites()
	}
	return r
}

func (x *exchange) listRows() error {
	return x.list(true, func(l *listing) error {
		rows := make([]row, len(l.entries))
		for i, e := range l.entries {
			rows[i] = rowOf(e.name, e.Info)
			rows[i].Link = e.link != nil
		}
		return x.reply(map[string]any{"self": rowOf(path.Base(x.path), l.self), "rows": rows, "stale": x.w.Header().Get(staleHeader) == "1"})
	})
}

// describeName gives the row of one name, and lists nothing. Unlike a HEAD, it tells a symbolic link from what that leads to.
func (x *exchange) describeName() error {
	info, err := x.subject.Stat(x.ctx)
	r := row{Name: url.PathEscape(path.Base(x.path))}
	if err == nil {
		r = rowOf(path.Base(x.path), info)
	}
	if x.link == nil { // or else no symbolic link is followed
		entry, entryErr := x.grid.Lstat(x.ctx, x.path)
		if entryErr != nil {
			return entryErr
		}
		r.Link = entry.Type() == fs.ModeSymlink
	}
	if r.Link && err == nil {
		var end string
		end, err = x.follow(x.path)
		r.LeadsTo = escapedPath(end)
	}
	if err != nil && (!r.Link || !leadsNowhere(err)) {
		return err
	}
	r.Stale = r.Stale || x.sawStale()
	return x.reply(r)
}

const (
	maxDescribed    = 200
	describedAtOnce = 16
)

// describeRows says where some of a directory's files are, which a listing does not. That
// costs a look-up for each, so the browser asks only about those that it shows. A file that
// cannot be described is left out.
func (x *exchange) describeRows() error {
	var names []string
	if err := json.NewDecoder(http.MaxBytesReader(nil, x.Body, 1<<10*maxDescribed)).Decode(&names); err != nil || len(names) > maxDescribed {
		return refuse(http.StatusBadRequest, "send a JSON list of at most 200 names")
	}
	for i, escaped := range names {
		name, err := url.PathUnescape(escaped)
		if err != nil || name == "" || name == ".." || strings.Contains(name, "/") {
			return refuse(http.StatusBadRequest, "each must be a name in the directory, escaped as in an address")
		}
		names[i] = name
	}
	// A token that runs out must not pass for files that cannot be described. The page then asks with a new one.
	ctx, cancel := context.WithDeadline(x.ctx, x.identity.Expires)
	defer cancel()
	rows, err := x.rowsOf(ctx, names)
	if !time.Now().Before(x.identity.Expires) {
		return errExpired
	} else if err != nil {
		return err
	}
	return x.reply(rows)
}

func (x *exchange) rowsOf(ctx context.Context, names []string) ([]*row, error) {
	dir, err := x.subject.Dir(ctx)
	if err != nil {
		return nil, err
	}
	rows := make([]*row, len(names))
	var asking errgroup.Group
	asking.SetLimit(describedAtOnce)
	for i, name := range names {
		asking.Go(func() error {
			if info, err := dir.Stat(ctx, name); err == nil && info.Mode()&fs.ModeType == 0 {
				rows[i] = new(rowOf(name, info))
			}
			return nil
		})
	}
	return rows, asking.Wait()
}

func (x *exchange) download() error {
	x.refuseStaleUnlessAsked()
	return x.get()
}

// refuseStaleUnlessAsked is for where a flag would not be seen. A browser's download can neither send a
// header nor show one, so the page asks its user. And stock tools delete on the strength of a listing.
func (x *exchange) refuseStaleUnlessAsked() {
	if x.URL.Query().Get("stale") != "accept" && x.Header.Get(staleHeader) != "accept" {
		x.Header.Set(staleHeader, "refuse")
	}
}
