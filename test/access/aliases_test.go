package access

import (
	"testing"
	"time"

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
