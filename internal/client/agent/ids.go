package agent

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"time"
)

// A large centre's map of users is megabytes, so a command asks the mount only for the numbers that it meets.

const (
	idPath = "/id/"
	// idPatience is for an answer from the mount's memory.
	idPatience = time.Minute
)

type translation struct {
	ID    uint32 `json:"id"`
	Found bool   `json:"found"`
}

func (s *Server) translate(w http.ResponseWriter, r *http.Request) {
	pairs := s.o.IDs.AsMounted()
	find := map[string]func(uint32) (uint32, bool){
		"grid-uid": pairs.GridUID, "grid-gid": pairs.GridGID, "local-uid": pairs.LocalUID, "local-gid": pairs.LocalGID,
		"shown-user":    func(id uint32) (uint32, bool) { return s.o.IDs.LocalUID(id), true },
		"written-user":  orNone(s.o.IDs.GridUID),
		"written-group": orNone(s.o.IDs.GridGID),
		"shown-group":   func(id uint32) (uint32, bool) { return s.o.IDs.LocalGID(id), true },
	}[r.PathValue("to")]
	id, err := strconv.ParseUint(r.PathValue("id"), 10, 32)
	if find == nil || err != nil {
		http.NotFound(w, r)
		return
	}
	var t translation
	t.ID, t.Found = find(uint32(id))
	_ = json.NewEncoder(w).Encode(t) // the caller may have gone
}

func orNone(find func(uint32) (uint32, error)) func(uint32) (uint32, bool) {
	return func(id uint32) (uint32, bool) {
		other, err := find(id)
		return other, err == nil
	}
}

// translate takes a number that the mount cannot be asked about to have no counterpart, which fails its file's copy.
func (c *Client) translate(to string, id uint32) (uint32, bool) {
	target := fmt.Sprint(idPath, to, "/", id)
	ask, _ := c.translations.LoadOrStore(target, sync.OnceValue(func() (t translation) {
		ctx, cancel := context.WithTimeout(context.Background(), idPatience)
		defer cancel()
		if body, err := c.call(ctx, http.MethodGet, target, nil); err != nil || json.Unmarshal(body, &t) != nil {
			return translation{}
		}
		return t
	}))
	t := ask.(func() translation)()
	return t.ID, t.Found
}

func (c *Client) toGrid(kind string, local uint32, question string) (uint32, bool) {
	if outside, found := c.cross(kind, local, true); found {
		return c.translate(question, outside)
	}
	return 0, false
}

func (c *Client) toLocal(kind string, grid uint32, question string) (uint32, bool) {
	if outside, found := c.translate(question, grid); found {
		return c.cross(kind, outside, false)
	}
	return 0, false
}

// GridUID returns the grid's number for one of this machine's users, as the mount has it.
func (c *Client) GridUID(local uint32) (uint32, bool) { return c.toGrid("user", local, "grid-uid") }

// GridGID is GridUID for a group.
func (c *Client) GridGID(local uint32) (uint32, bool) { return c.toGrid("group", local, "grid-gid") }

// LocalUID is the inverse of GridUID.
func (c *Client) LocalUID(grid uint32) (uint32, bool) { return c.toLocal("user", grid, "local-uid") }

// LocalGID is the inverse of GridGID.
func (c *Client) LocalGID(grid uint32) (uint32, bool) { return c.toLocal("group", grid, "local-gid") }

// ShownOwner returns the number that a stat on the mount gives for one of the grid's, which may be a stand-in. The kind is "user" or "group".
func (c *Client) ShownOwner(kind string, grid int) (int, error) {
	shown, found := c.translate("shown-"+kind, uint32(grid))
	if !found {
		return 0, fmt.Errorf("the mount on %s does not say how it shows the %s %d; mount it again", c.Mount.Dir, kind, grid)
	}
	shown, _ = c.cross(kind, shown, false)
	return int(shown), nil
}

// WrittenOwner is the inverse of ShownOwner: it returns what a chown or an ACL on the mount would mean by a number.
func (c *Client) WrittenOwner(kind string, local uint32) (uint32, error) {
	grid, found := c.toGrid(kind, local, "grid-"+kind[:1]+"id") // a mount of release 0.4.0 answers only this
	if !found {
		grid, found = c.toGrid(kind, local, "written-"+kind)
	}
	if !found {
		return 0, fmt.Errorf("the grid does not know this machine's %s %d; give one of the grid's names, or ask its administrator to map that %[1]s", kind, local)
	}
	return grid, nil
}
