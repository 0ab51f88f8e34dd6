package access

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/test/gridtest"
)

// A sitting is Ada at a browser, signed in with a token for /ada alone.
type sitting struct {
	*person
	w     *world
	web   *visitor
	files *client.Client
}

func newSitting(t *testing.T, paths ...string) sitting {
	gridtest.Need(t, "chromium")
	w, web, files := adasWorld(t)
	grid := w.Config()
	grid.Issuers[0].Scopes = []string{"storage.read:/ada", "storage.modify:/ada"}
	succeed(t, grid.Save())
	web.makes(append([]string{"/ada/"}, paths...)...)
	s := sitting{newPerson(t), w, web, files}
	s.signsIn(w, web.url)
	return s
}

func (s sitting) opens(p string) { s.do(chromedp.Navigate(s.web.url + p)) }

func TestW21NamesThatASnapshotLacksStay(t *testing.T) {
	w, ada, _ := adasWorld(t)
	ada.makes("/p/", "/p/draft.txt", "/p/data/", "/p/data/f")
	admin := w.Client(gridtest.North)
	succeed(t, errors.Join(admin.SetTrash(t.Context(), "/p", time.Hour), admin.CreateSnapshot(t.Context(), "/p", "monday", 0)))
	ada.want(201, "MOVE /p/draft.txt", "", "Destination: /p/final.txt")
	ada.want(201, "MOVE /p/data", "", "Destination: /p/results")
	ada.want(200, "POST /p/"+client.SnapshotsDir+"/monday?do=restore-snapshot", "")
	ada.holds("/p/draft.txt", "/p/draft.txt")
	ada.holds("/p/final.txt", "/p/draft.txt")
	ada.holds("/p/data/f", "/p/data/f")
	ada.holds("/p/results/f", "/p/data/f")
}

func TestW23AFileThatAnUploadReplacesIsKept(t *testing.T) {
	s := newSitting(t, "/ada/notes.txt")
	s.opens("/ada")
	s.sees("notes.txt")
	s.uploads("notes.txt", "second")
	s.click("Replace")
	s.sees("1 done")
	s.opens("/ada/notes.txt")
	s.click("Earlier versions")
	s.click("Restore")
	s.click("Replace")
	s.seesNo("Replace")
	s.web.holds("/ada/notes.txt", "/ada/notes.txt")
}

func TestW24ADialogThatWasClosedStillShowsItsFailure(t *testing.T) {
	s := newSitting(t, "/ada/taken/")
	s.opens("/ada")
	s.click("New folder")
	s.w.Pause("northgate-gateway")
	s.do(chromedp.KeyEvent("taken" + kb.Enter))
	s.click("Close")
	s.seesNo("Create")
	s.w.Resume("northgate-gateway")
	s.sees("That name is taken")
}

func TestW25AFolderThatComesBackInPartSaysHowManyItLacks(t *testing.T) {
	w, ada, files := adasWorld(t)
	ctx, admin := t.Context(), w.Client(gridtest.North)
	succeed(t, errors.Join(admin.Mkdir(ctx, "/p", 0o777), admin.SetTrash(ctx, "/p", time.Hour)))
	ada.makes("/p/run/", "/p/run/deep/", "/p/run/deep/own")
	for _, name := range []string{"/p/run/a", "/p/run/b", "/p/run/c"} {
		succeed(t, errors.Join(admin.WriteFile(ctx, name, []byte("x"), 0o644), admin.Remove(ctx, name)))
	}
	ada.want(204, "DELETE /p/run", "")
	deleted, err := files.EarlierVersions(ctx, "/p/run")
	succeed(t, err)
	if said := ada.want(409, "POST /p/"+deleted[0].Label+"?do=restore", "").body; !strings.Contains(said, "with 2 of its files and folders, but without 3") {
		t.Errorf("it said %q", said)
	}
	ada.holds("/p/run/deep/own", "/p/run/deep/own")
}

func TestW26ALinkThatIsDeletedCanBeBroughtBack(t *testing.T) {
	s := newSitting(t, "/ada/run7/", "/ada/run7/f")
	succeed(t, s.files.Symlink(t.Context(), "run7", "/ada/latest"))
	s.opens("/ada")
	s.click("Actions for latest")
	s.click("Delete")
	s.sees("but not what it leads to")
	s.click("Delete")
	s.seesNo("latest")
	s.click("Deleted files")
	s.sees("Symbolic link · deleted")
	s.click("Restore")
	s.sees("2 folders")
	s.web.holds("/ada/latest/f", "/ada/run7/f")
}

func TestW27TheFilterFindsADecomposedAccent(t *testing.T) {
	s := newSitting(t, "/ada/cafe\u0301.txt", "/ada/tea.txt")
	s.opens("/ada")
	s.sees("2 files")
	s.ask(`(box => { box.value = "caf\u00e9"; box.dispatchEvent(new Event("input")); })(document.querySelector("input[type=search]"))`)
	s.sees("1 file")
}

func TestW28ASilentGatewayIsShownAndAnUploadCanBeCancelled(t *testing.T) {
	s := newSitting(t, "/ada/f")
	s.opens("/ada")
	s.sees("Both sites")
	s.w.Pause("northgate-gateway")
	s.uploads("new", "x")
	s.sees("Still waiting for the gateway", "1 to go")
	s.click("Cancel")
	s.sees("Cancelled")
	s.w.Resume("northgate-gateway")
	s.seesNo("Still waiting")
	s.web.want(404, "GET /ada/new", "")
}

func TestW29EnterInALinksBoxMakesNoSecondLink(t *testing.T) {
	s := newSitting(t, "/ada/f")
	s.opens("/ada/f")
	s.click("Share a link")
	s.click("Create link")
	s.sees("Withdraw")
	s.ask(`window.presses = 0, document.querySelector("dialog .primary").addEventListener("click", () => window.presses++)`)
	s.do(chromedp.KeyEvent(kb.Enter))
	equal(t, "what has the focus", s.ask("document.activeElement.ariaLabel"), "The link")
	equal(t, "the number of further presses of Create link", s.ask("window.presses"), "0")
}
