package access

import (
	"errors"
	"io/fs"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/test/gridtest"
)

// What the file browser says of a change must be what the change does.

func TestX4500AFolderStaysWholeIfPartOfItMayNotBeDeleted(t *testing.T) {
	w, ada, _ := adasWorld(t)
	ctx, bob := t.Context(), w.ClientOf("bob", gridtest.North)
	const open = 0o777
	for top, modes := range map[string][2]fs.FileMode{ // of mixed's parent, and of a directory in it
		"/unwritable": {open, 0o755}, "/unreadable": {open, 0o733}, "/sticky": {open, open | fs.ModeSticky},
		"/in-unwritable": {0o755, open}, "/in-sticky": {open | fs.ModeSticky, open},
	} {
		succeed(t, bob.MkdirAll(ctx, top+"/mixed/inner", open))
		files := []string{top + "/mixed/a", top + "/mixed/inner/l", top + "/mixed/z"}
		for _, name := range files {
			succeed(t, bob.WriteFile(ctx, name, []byte(name), 0o644))
		}
		succeed(t, errors.Join(bob.Chmod(ctx, top+"/mixed/inner", modes[1]), bob.Chmod(ctx, top+"/mixed", open), bob.Chmod(ctx, top, modes[0])))
		ada.want(403, "DELETE "+top+"/mixed", "")
		for _, name := range files {
			ada.holds(name, name)
		}
	}
	if said := ada.want(403, "DELETE /unwritable/mixed", "").body; !strings.Contains(said, `nothing was deleted: you may not delete "/unwritable/mixed/inner"`) {
		t.Errorf("it said %q", said)
	}

	succeed(t, errors.Join(bob.Remove(ctx, "/unwritable/mixed/inner/l"), bob.Remove(ctx, "/sticky/mixed/inner/l")))
	ada.makes("/sticky/mixed/inner/own")
	ada.want(204, "DELETE /unwritable/mixed", "")
	job := w.bearer(t, w.issuer.Token(claims{"scope": "storage.read:/sticky/mixed storage.modify:/sticky/mixed"}))
	job.want(204, "DELETE /sticky/mixed", "")
}

func TestX4500AFolderWhoseDeletionFailsSaysWhereItsFilesAre(t *testing.T) {
	s := newSitting(t, "/ada/run/", "/ada/run/f")
	s.opens("/ada")
	s.click("Actions for run")
	s.click("Delete")
	s.sees("will be deleted")
	s.w.Kill("northgate-gateway")
	s.click("Delete")
	s.sees("Part of what it had may be gone")
}

func TestX4501TheTopRestoreGivesTheFileThatWasDeletedLast(t *testing.T) {
	s := newSitting(t, "/ada/f")
	ctx, admin := t.Context(), s.w.Client(gridtest.North)
	succeed(t, errors.Join(admin.SetTrash(ctx, "/ada", time.Hour), admin.CreateSnapshot(ctx, "/ada", "s", 0)))
	s.web.want(204, "DELETE /ada/f", "")
	s.web.want(201, "PUT /ada/f", "another")
	s.web.want(204, "DELETE /ada/f", "")
	s.web.want(200, "POST /ada/"+client.SnapshotsDir+"/s/f?do=restore-snapshot", "")
	f, err := s.files.OpenFile(ctx, "/ada/f", os.O_WRONLY|os.O_APPEND, 0)
	succeed(t, err)
	_, err = f.Write([]byte(", and more"))
	succeed(t, errors.Join(err, f.Close()))
	s.web.want(204, "DELETE /ada/f", "")
	s.opens("/ada")
	s.click("Deleted files")
	s.click("Restore")
	s.sees("1 file")
	s.web.holds("/ada/f", "/ada/f, and more")
}

func TestX4503AQuestionAboutALinkSaysWhatWillBeReplaced(t *testing.T) {
	s := newSitting(t, "/ada/latest", "/ada/runs/", "/ada/runs/seven")
	s.web.want(204, "DELETE /ada/latest", "")
	succeed(t, s.files.Symlink(t.Context(), "runs/seven", "/ada/latest"))
	s.opens("/ada")
	s.sees("latest")
	s.uploads("latest", "new")
	s.sees("symbolic link to /ada/runs/seven")
	s.click("Replace")
	s.sees("1 done")
	s.web.holds("/ada/runs/seven", "new")

	s.click("Deleted files")
	s.click("Restore")
	s.sees("A symbolic link has this name now")
	s.click("Replace")
	s.seesNo("name now")
	s.web.holds("/ada/latest", "/ada/latest")
	s.web.holds("/ada/runs/seven", "new")
}

func TestX4504ARestoreSaysThatItWillMoveAFolderAside(t *testing.T) {
	s := newSitting(t, "/ada/f")
	ctx, admin := t.Context(), s.w.Client(gridtest.North)
	succeed(t, errors.Join(admin.SetTrash(ctx, "/ada", time.Hour), admin.CreateSnapshot(ctx, "/ada", "s", 0)))
	s.web.want(204, "DELETE /ada/f", "")
	s.web.makes("/ada/f/", "/ada/f/inner")
	s.opens("/ada/" + client.SnapshotsDir + "/s/f")
	s.click("Restore")
	s.sees("It will be moved aside")
	s.seesNo("will stay")
	s.click("Replace")
	s.sees("f.before-restore-")
	s.web.holds("/ada/f", "/ada/f")
}

func TestX4502ARestoreWarnsThatItMayEndALink(t *testing.T) {
	s := newSitting(t, "/ada/f")
	ctx, admin := t.Context(), s.w.Client(gridtest.North)
	succeed(t, errors.Join(admin.SetTrash(ctx, "/ada", time.Hour), admin.CreateSnapshot(ctx, "/ada", "s", 0)))
	s.web.want(204, "PUT /ada/f", "second")
	asks := func(page string, clicks ...string) string {
		s.opens(page)
		for _, label := range clicks {
			s.click(label)
		}
		s.sees("A file has this name now")
		return s.ask("document.body.innerText")
	}
	for _, shared := range []bool{false, true} {
		if shared {
			s.web.want(200, "POST /ada/f?do=share&for=1h", "")
		}
		for _, page := range []string{asks("/ada/f", "Earlier versions", "Restore"), asks("/ada/"+client.SnapshotsDir+"/s/f", "Restore")} {
			if strings.Contains(page, "shared by 1 link, which may stop working") != shared {
				t.Errorf("that the file is shared is %v, and the page says %q", shared, page)
			}
		}
	}
}

func TestX4505CancelIsNotOfferedOnceAChangeHasBeenSent(t *testing.T) {
	s := newSitting(t, "/ada/f")
	s.opens("/ada/f")
	s.click("Delete")
	s.sees("Cancel")
	s.w.Pause("northgate-gateway")
	s.click("Delete")
	s.sees("Still waiting for the gateway")
	if dialog := s.ask(`document.querySelector("dialog").innerText`); strings.Contains(dialog, "Cancel") || !strings.Contains(dialog, "goes on") {
		t.Errorf("the dialog says %q", dialog)
	}
	s.w.Resume("northgate-gateway")
	s.sees("This folder is empty")
}

func TestX4506AReplacedFileIsNotListedAsDeleted(t *testing.T) {
	_, ada, _ := adasWorld(t)
	ada.makes("/d/", "/d/f")
	listed := func(name string) int {
		return strings.Count(ada.want(200, "GET "+name+"?do=versions", "").body, `"label"`)
	}
	ada.want(204, "PUT /d/f", "second")
	equal(t, "the number of earlier versions", listed("/d/f"), 1)
	equal(t, "the number of deleted files", listed("/d"), 0)
	ada.want(204, "DELETE /d/f", "")
	equal(t, "the number of deleted files, once no name leads to the versions", listed("/d"), 2)
	ada.makes("/d/f")
	equal(t, "the number of deleted files, once the name is used again", listed("/d"), 1)
}

func TestX4507APageStopsTellingOfACutThatHasHealed(t *testing.T) {
	s := newSitting(t, "/ada/f")
	south := newPerson(t)
	south.signsIn(s.w, s.w.visit(t, gridtest.South, "ada").url+"/ada")
	s.w.Cut(gridtest.South, gridtest.North)
	s.w.Cut(gridtest.South, gridtest.Witness)
	s.web.want(204, "PUT /ada/f", "newer")
	s.opens("/ada/f")
	s.sees("At Northgate only")
	south.do(chromedp.Reload())
	south.sees("This may be out of date", "May be stale")
	s.w.Heal()
	south.seesNo("out of date")
	south.sees("1 file, 5 B")
	s.sees("Safe at Northgate and Southmere")
}

func TestX4583AFolderWithAnImmutableTreeIsNeitherDeletedNorReplaced(t *testing.T) {
	w, ada, _ := adasWorld(t)
	ctx, files := t.Context(), w.ClientOf("ada", gridtest.North)
	succeed(t, errors.Join(files.MkdirAll(ctx, "/run/env", 0o755), files.Mkdir(ctx, "/other", 0o755)))
	names := []string{"/run/a", "/run/env/f", "/run/z"}
	ada.makes(names...)
	succeed(t, files.Freeze(ctx, "/run/env"))
	job := w.bearer(t, w.issuer.Token(claims{"scope": "storage.read:/run storage.modify:/run"}))
	for _, said := range []string{
		ada.want(403, "DELETE /run", "").body, job.want(403, "DELETE /run", "").body,
		ada.want(403, "MOVE /other", "", "Destination: /run").body, ada.want(403, "COPY /other", "", "Destination: /run").body,
	} {
		if !strings.Contains(said, `nothing was deleted: "/run/env" is immutable`) {
			t.Errorf("it said %q", said)
		}
	}
	for _, name := range names {
		ada.holds(name, name)
	}
}
