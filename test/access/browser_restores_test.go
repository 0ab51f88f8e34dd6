package access

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/test/gridtest"
)

// restoresBesideLink deletes a file, gives its name to a symbolic link, and clicks Restore.
func restoresBesideLink(t *testing.T, target string) {
	s := newSitting(t, "/ada/data", "/ada/other")
	s.web.want(204, "DELETE /ada/data", "")
	succeed(t, s.files.Symlink(t.Context(), target, "/ada/data"))
	s.opens("/ada")
	s.click("Deleted files")
	s.click("Restore")
	s.until("a question or an end", func(page string) bool {
		return strings.Contains(page, "name now") || strings.Contains(page, "2 files") && !strings.Contains(page, "Restore")
	})
	if now, err := s.files.Readlink(t.Context(), "/ada/data"); now != target {
		t.Errorf("the link was replaced unasked: %v", err)
	}
}

func TestARestoreAsksBeforeItReplacesALinkToAFile(t *testing.T) { restoresBesideLink(t, "other") }

func TestX4041ARestoreAsksBeforeItReplacesALinkThatLeadsOutOfTheGrid(t *testing.T) {
	restoresBesideLink(t, "/ada/scratch/data")
}

func TestX4000ARestoreOfAFreeNameReplacesNothing(t *testing.T) {
	gridtest.Long(t)
	w, ada, _ := adasWorld(t)
	ada.makes("/p/", "/p/f", "/p/d/", "/p/d/f", "/p/d/moved")
	admin := w.Client(gridtest.North)
	succeed(t, errors.Join(admin.SetTrash(t.Context(), "/p", time.Hour), admin.CreateSnapshot(t.Context(), "/p", "s", 0)))
	ada.want(204, "DELETE /p/f", "")
	ada.want(201, "MOVE /p/d/moved", "", "Destination: /p/elsewhere")
	ada.want(204, "DELETE /p/d", "")
	versions, err := admin.EarlierVersions(t.Context(), "/p/f")
	succeed(t, err)
	inSnapshot := "POST /p/" + client.SnapshotsDir + "/s/"
	for _, restore := range []string{"POST /p/" + versions[0].Label + "?do=restore", inSnapshot + "f?do=restore-snapshot"} {
		ada.want(201, "PUT /p/f", "new")
		ada.want(412, restore+"&replace=no", "")
		ada.holds("/p/f", "new")
		ada.want(204, "DELETE /p/f", "")
	}
	for _, name := range []string{"f", "d"} {
		ada.want(200, inSnapshot+name+"?do=restore-snapshot&replace=no", "")
	}
	for _, name := range []string{"/p/f", "/p/d/f", "/p/d/moved"} {
		ada.holds(name, name)
	}
}
