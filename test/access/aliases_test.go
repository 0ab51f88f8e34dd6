package access

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/test/gridtest"
)

// A program that mirrors a tree takes the link for a second directory, and makes that match its source.
func TestX1300NothingIsDeletedOrReplacedThroughALinkToADirectory(t *testing.T) {
	t.Parallel()
	w := newWorld(t, time.Hour)
	ada := w.visit(t, gridtest.North, "ada")
	ada.want(201, "MKCOL /run7", "")
	ada.want(201, "MKCOL /run7/sub", "")
	ada.want(201, "PUT /run7/f", "seven")
	ada.want(201, "PUT /other", "eight")
	succeed(t, w.ClientOf("ada", gridtest.North).Symlink(t.Context(), "run7", "/latest"))

	ada.want(403, "DELETE /latest/f", "")
	ada.want(403, "DELETE /latest/sub", "")
	ada.want(403, "MOVE /latest/f", "", "Destination: /moved")
	ada.want(403, "PUT /latest/f", "eight")
	ada.want(403, "COPY /other", "", "Destination: /latest/f")
	ada.want(403, "MOVE /other", "", "Destination: /latest/f")
	ada.holds("/latest/f", "seven")

	ada.want(404, "DELETE /latest/nothing", "")
	ada.want(201, "PUT /latest/new", "x")
	ada.want(201, "COPY /latest/f", "", "Destination: /latest/copy")
	ada.want(204, "DELETE /latest/", "")
	ada.holds("/run7/f", "seven")
	ada.want(204, "DELETE /run7/f", "")
}

func TestX1441ASaveFollowsNoLinkThatCameDuringItsUpload(t *testing.T) {
	t.Parallel()
	w := newWorld(t, time.Hour)
	ctx, ada, web := t.Context(), w.ClientOf("ada", gridtest.North), w.visit(t, gridtest.North, "ada")
	web.want(201, "MKCOL /run7", "")
	web.want(201, "MKCOL /run8", "")
	web.want(201, "PUT /run8/f", "eight")
	succeed(t, ada.Symlink(ctx, "run7", "/latest"))
	for name, meanwhile := range map[string]interlude{
		"/latest/f": func() { succeed(t, errors.Join(ada.Remove(ctx, "/latest"), ada.Symlink(ctx, "run8", "/latest"))) },
		"/planted":  func() { succeed(t, ada.Symlink(ctx, "run8/f", "/planted")) },
	} {
		body := io.MultiReader(strings.NewReader("se"), meanwhile, strings.NewReader("ven"))
		if err := ada.Put(ctx, name, body, client.PutOptions{}); !errors.Is(err, client.ErrChanged) {
			t.Errorf("saving %s gave %v", name, err)
		}
		web.holds("/run8/f", "eight")
	}
	web.want(204, "PUT /planted", "a link that stays is followed")
	web.holds("/run8/f", "a link that stays is followed")
}

func TestX1441APullReplacesNothingThroughALinkThatCameWhileItsSourceWasAsked(t *testing.T) {
	t.Parallel()
	w := newWorld(t, time.Hour)
	ctx, ada := t.Context(), w.ClientOf("ada", gridtest.North)
	source := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			if err := errors.Join(ada.Rename(ctx, "/run", "/run.bak"), ada.Symlink(ctx, "run.bak", "/run")); err != nil {
				t.Error(err)
			}
		}
		io.WriteString(w, "today")
	}))
	defer source.Close()
	w.allowCopies(t, source)
	web := w.visit(t, gridtest.North, "ada")
	web.want(201, "MKCOL /run", "")
	web.want(201, "PUT /run/f", "yesterday")
	web.copies("through a symbolic link", "/run/f", "Source: "+source.URL+"/f")
	web.holds("/run.bak/f", "yesterday")
}
