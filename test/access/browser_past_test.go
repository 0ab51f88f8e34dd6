package access

import (
	"fmt"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/test/gridtest"
)

func TestThePageLeadsToAllThatATrashKeeps(t *testing.T) {
	t.Parallel()
	gridtest.Long(t)
	gridtest.Need(t, "chromium")
	w := newWorld(t, time.Hour)
	grid := w.Config()
	grid.Issuers[0].Scopes = []string{"storage.read:/ada", "storage.modify:/ada"}
	succeed(t, grid.Save())
	ctx, files := t.Context(), w.ClientOf("ada", gridtest.North)
	succeed(t, files.MkdirAll(ctx, "/ada/many", 0o755))
	succeed(t, w.Client(gridtest.North).SetTrash(ctx, "/ada", 36*time.Hour))
	north, p := w.visit(t, gridtest.North, "ada"), newPerson(t)
	p.signsIn(w, north.url)

	// A file is replaced, and then renamed.
	north.want(201, "PUT /ada/draft", "first")
	north.want(204, "PUT /ada/draft", "the second")
	p.do(chromedp.Navigate(north.url + "/ada/draft"))
	p.click("Earlier versions")
	p.sees("keeps deleted and replaced files for 36 hours")
	p.click("Restore")
	p.click("Replace")
	p.seesNo("Replace")
	north.holds("/ada/draft", "first")
	succeed(t, files.Rename(ctx, "/ada/draft", "/ada/final"))
	p.do(chromedp.Navigate(north.url + "/ada/final"))
	p.click("Earlier versions")
	p.click("Deleted files")
	p.sees("draft", "10 B · deleted")

	// A folder is made again.
	north.want(201, "MKCOL /ada/run", "")
	north.want(201, "PUT /ada/run/result", "precious")
	north.want(204, "DELETE /ada/run", "")
	north.want(201, "MKCOL /ada/run", "")
	p.do(chromedp.Navigate(north.url + "/ada/run"))
	p.click("Deleted files")
	p.click("Show it")
	p.sees("Folder · deleted")
	p.click("Restore")
	p.sees("Rename it first")

	var deleters errgroup.Group
	deleters.SetLimit(64)
	for i := range 510 {
		deleters.Go(func() error {
			name := fmt.Sprint("/ada/many/50% of ", i)
			if err := files.WriteFile(ctx, name, []byte("x"), 0o644); err != nil {
				return err
			}
			return files.Remove(ctx, name)
		})
	}
	succeed(t, deleters.Wait())
	p.do(chromedp.Navigate(north.url + "/ada/many"))
	p.click("Deleted files")
	p.click("Show older ones")
	p.seesNo("Show older ones")
	const names = `[...document.querySelectorAll("dialog li bdi")].map(e => e.innerText)`
	equal(t, "the names listed, and the distinct ones", p.ask("["+names+".length, new Set("+names+").size]"), "510,510")

	p.click("Close")
	w.Kill("northgate-gateway")
	p.click("Sign out")
	p.sees("You have signed out")
	w.Run("lab", "start", "northgate-gateway")
	p.do(chromedp.Navigate(north.url + "/ada"))
	p.sees("Sign in through")
	p.signsIn(w, north.url)
}
