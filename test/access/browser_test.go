package access

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	cdpbrowser "github.com/chromedp/cdproto/browser"
	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/chromedp"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/test/gridtest"
)

// A person uses the file browser in chromium, with the mouse and the keyboard.
type person struct {
	*testing.T
	ctx       context.Context
	downloads string
}

func newPerson(t *testing.T) *person {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath("chromium"), chromedp.IgnoreCertErrors, chromedp.UserDataDir(t.TempDir()))
	p := &person{T: t, downloads: t.TempDir()}
	ctx, stop := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stop)
	p.ctx, _ = chromedp.NewContext(ctx)
	t.Cleanup(func() { chromedp.Cancel(p.ctx) })
	succeed(t, chromedp.Do(p.ctx)) // the browser lasts as long as the context of its first call
	p.desk()
	_, err := chromedp.CallBrowser(p.ctx, cdpbrowser.SetDownloadBehavior, cdpbrowser.SetDownloadBehaviorParams{Behavior: "allow", DownloadPath: p.downloads})
	succeed(t, err)
	return p
}

func (p *person) do(steps ...chromedp.Action[chromedp.Void]) {
	p.Helper()
	ctx, cancel := context.WithTimeout(p.ctx, gridtest.Patience)
	defer cancel()
	if err := chromedp.Do(ctx, steps...); err != nil {
		p.Fatalf("%v; the page says:\n%s", err, p.ask("document.body.innerText"))
	}
}

func (p *person) desk() { p.do(chromedp.EmulateViewport(1200, 760)) }

// ask returns the value of an expression, or else why there is none.
func (p *person) ask(expression string) string {
	value, err := chromedp.Run(p.ctx, chromedp.Evaluate[string]("String("+expression+")"))
	if err != nil {
		return err.Error()
	}
	return value
}

// click waits for a link or button with this text or label, in the dialog if one is open.
func (p *person) click(label string) {
	p.Helper()
	p.do(chromedp.MouseClickXY(p.find(label)))
}

func (p *person) find(label string) (x, y float64) {
	p.Helper()
	find := fmt.Sprintf(`[...(document.querySelector("dialog[open]") ?? document).querySelectorAll("a, button")].find(e => e.innerText.trim() === %[1]q || e.ariaLabel === %[1]q)`, label)
	gridtest.Eventually(p.T, "a way to "+label, func() error {
		_, err := fmt.Sscan(p.ask(`(e => (e.scrollIntoView({block: "nearest"}), e = e.getBoundingClientRect(), [e.x + 12, e.y + e.height / 2].join(" ")))(`+find+`)`), &x, &y)
		if err != nil {
			return fmt.Errorf("the page says %q", p.ask("document.body.innerText"))
		}
		return nil
	})
	return x, y
}

func (p *person) until(what string, holds func(page string) bool) {
	p.Helper()
	gridtest.Eventually(p.T, what, func() error {
		if page := p.ask("document.body.innerText"); !holds(page) {
			return fmt.Errorf("the page says %q", page)
		}
		return nil
	})
}

func (p *person) sees(texts ...string) {
	p.Helper()
	for _, text := range texts {
		p.until("the page to say "+text, func(page string) bool { return strings.Contains(page, text) })
	}
}

func (p *person) seesNo(text string) {
	p.Helper()
	p.until("the page not to say "+text, func(page string) bool { return !strings.Contains(page, text) })
}

func (p *person) uploads(name, contents string) {
	local := filepath.Join(p.TempDir(), name)
	succeed(p.T, os.WriteFile(local, []byte(contents), 0o600))
	p.do(chromedp.SetUploadFiles("#picker", []string{local}))
}

func (p *person) received(name, contents string) {
	p.Helper()
	local := filepath.Join(p.downloads, name)
	gridtest.Eventually(p.T, name+" to arrive", func() error {
		got, err := os.ReadFile(local)
		if err == nil && string(got) != contents {
			return fmt.Errorf("it has %d bytes, %.40q", len(got), got)
		}
		return err
	})
	succeed(p.T, os.Remove(local))
}

// looks checks that the page fits a phone. With TWINFS_SCREENSHOTS set to a folder, it leaves pictures there.
func (p *person) looks(name string) {
	p.Helper()
	picture := func(kind string) {
		if dir := os.Getenv("TWINFS_SCREENSHOTS"); dir != "" {
			image, err := chromedp.Run(p.ctx, chromedp.CaptureScreenshot())
			succeed(p.T, err)
			succeed(p.T, os.WriteFile(filepath.Join(dir, name+kind+".png"), image, 0o644))
		}
	}
	picture("")
	p.do(chromedp.EmulateViewport(360, 760, chromedp.EmulateMobile))
	equal(p.T, name+"'s width on a phone", p.ask("document.documentElement.scrollWidth"), "360")
	picture("-phone")
	p.desk()
}

func (p *person) signsIn(w *world, address string) {
	p.do(chromedp.Navigate(address))
	p.sees("Sign in")
	p.looks("sign-in")
	p.click("Sign in with " + strings.TrimPrefix(w.issuer.URL, "http://"))
	p.click("Sign in as the test user")
	p.sees("Sign out")
}

const hostileName = `<img src=x onerror="window.hacked=1">.html`

func TestAResearcherInABrowser(t *testing.T) {
	gridtest.Long(t)
	gridtest.Need(t, "chromium")
	t.Parallel()
	const tokenLife = 8 * time.Second // so that the login must be renewed several times
	w := newWorld(t, tokenLife)
	grid := w.Config()
	grid.Issuers[0].Scopes = []string{"storage.read:/ada", "storage.modify:/ada"}
	succeed(t, grid.Save())
	ctx, files := t.Context(), w.ClientOf("ada", gridtest.North)
	for _, dir := range []string{"/ada/figures", "/ada/runs"} {
		succeed(t, files.MkdirAll(ctx, dir, 0o755))
	}
	succeed(t, w.Client(gridtest.North).KeepVersions(ctx, "/ada", time.Hour))
	for name, size := range map[string]int{"notes.txt": 1200, "spectrum-2.h5": 5 << 20, "spectrum-10.h5": 870_000, strings.Repeat("a-long-name_", 9) + ".csv": 48_000} {
		succeed(t, files.Put(ctx, "/ada/"+name, strings.NewReader(strings.Repeat("x", size)), client.PutOptions{ModTime: time.Now().Add(-time.Duration(size) * time.Second)}))
	}
	succeed(t, files.WriteFile(ctx, "/ada/"+hostileName, []byte("<script>window.hacked=1</script>"), 0o644))
	south, p := w.visit(t, gridtest.South, "ada"), newPerson(t)

	p.signsIn(w, south.url)
	signedIn := time.Now()
	equal(t, "the cookies that a script can see", p.ask("document.cookie"), "")
	p.click("/ada")
	p.sees("Both sites", "5.0 MiB", hostileName)
	p.looks("folder")
	for _, step := range []func(*person, *world, *visitor){managesFiles, bringsBackEarlierVersions, dropsAFolder, sharesAFolder, meetsAHostileFile, pagesThroughALargeFolder} {
		step(p, w, south)
	}
	time.Sleep(time.Until(signedIn.Add(tokenLife)))
	p.do(chromedp.Navigate(south.url + "/ada"))
	p.sees("notes.txt")
	outlivesACut(p, w, south)
	p.click("Sign out")
	p.sees("Sign in through")
}

func TestW25ThePageBringsBackAFolderWithItsFilesWhereThereIsNoTrash(t *testing.T) {
	gridtest.Long(t)
	gridtest.Need(t, "chromium")
	t.Parallel()
	w := newWorld(t, time.Hour)
	grid := w.Config()
	grid.Issuers[0].Scopes = []string{"storage.read:/", "storage.modify:/"}
	succeed(t, grid.Save())
	north, south, p := w.visit(t, gridtest.North, "ada"), w.visit(t, gridtest.South, "ada"), newPerson(t)
	north.want(201, "MKCOL /run7", "")
	north.want(201, "PUT /run7/result.dat", "precious")
	north.want(204, "DELETE /run7", "")
	p.signsIn(w, south.url)
	p.click("Deleted files")
	p.sees("run7", "Folder · deleted", "kept for seven days")
	p.looks("safety-net")
	p.click("Restore")
	p.seesNo("Restore")
	p.click("run7")
	p.sees("1 file, 8 B")
	north.holds("/run7/result.dat", "precious")
}

// holdAnswer has the page load again, and keeps the answer to one action from it until window.answer is called.
const holdAnswer = `((action, plain) => {
	window.answer = null;
	window.fetch = async (address, options) => {
		const response = await plain(address, options);
		if (!String(address).includes("do=" + action) || !response.ok) return response;
		window.fetch = plain;
		const value = await response.json();
		response.json = () => new Promise(resolve => window.answer = () => resolve(value));
		return response;
	};
	dispatchEvent(new PopStateEvent("popstate"));
})(%q, fetch)`

func TestX647AClickOutlastsARedrawing(t *testing.T) {
	gridtest.Long(t)
	gridtest.Need(t, "chromium")
	t.Parallel()
	w := newWorld(t, time.Hour)
	grid := w.Config()
	grid.Issuers[0].Scopes = []string{"storage.read:/ada", "storage.modify:/ada"}
	succeed(t, grid.Save())
	files := w.ClientOf("ada", gridtest.North)
	succeed(t, files.MkdirAll(t.Context(), "/ada", 0o755))
	succeed(t, files.WriteFile(t.Context(), "/ada/f", []byte("text"), 0o644))
	p := newPerson(t)
	p.signsIn(w, w.visit(t, gridtest.South, "ada").url)
	p.click("/ada")
	for _, action := range []string{"list", "describe"} {
		p.sees("1 file", "Both sites")
		p.ask(fmt.Sprintf(holdAnswer, action))
		p.until("the answer to "+action, func(string) bool { return p.ask("!!window.answer") == "true" })
		x, y := p.find("Actions for f")
		p.mouse(input.DispatchMouseEventTypeMousePressed, x, y)
		p.ask("window.answer()")
		p.mouse(input.DispatchMouseEventTypeMouseReleased, x, y)
		p.sees("Rename")
		p.click("Close")
		p.seesNo("Rename")
	}
}

func (p *person) mouse(event input.DispatchMouseEventType, x, y float64) {
	_, err := chromedp.Call(p.ctx, input.DispatchMouseEvent, input.DispatchMouseEventParams{Type: event, X: x, Y: y, Button: "left", ClickCount: 1})
	succeed(p.T, err)
}

func managesFiles(p *person, _ *world, south *visitor) {
	p.click("New folder")
	p.do(chromedp.KeyEvent("a/b\r"))
	p.sees("A name cannot")
	p.do(chromedp.KeyEvent("\b\b\bruns\r"))
	p.sees("That name is taken")
	p.looks("new-folder")
	p.do(chromedp.KeyEvent(" #2?\r"))
	p.seesNo("Cancel")
	p.click("runs #2?")
	p.sees("This folder is empty")

	contents := strings.Repeat("0123456789", 400_000)
	p.throttle(2 << 20)
	p.uploads("größe 100%.dat", contents)
	p.until("progress", func(page string) bool { return strings.Contains(page, "MiB of 3.8 MiB") })
	p.looks("uploading")
	p.throttle(-1)
	p.sees("Safe at Northgate and Southmere", "1 file, 3.8 MiB")
	const path = "/ada/runs%20%232%3F/gr%C3%B6%C3%9Fe%20100%25.dat"
	south.holds(path, contents)
	p.click("größe 100%.dat")
	p.received("größe 100%.dat", contents)

	p.uploads("größe 100%.dat", "second")
	p.sees("already there")
	south.holds(path, contents)
	p.click("Replace")
	p.sees("1 file, 6 B")
	p.click("Actions for größe 100%.dat")
	p.looks("actions")
	p.click("Rename")
	p.do(chromedp.KeyEvent("result\r"))
	p.click("Clear those that have ended")
	p.seesNo("größe")
	south.holds("/ada/runs%20%232%3F/result.dat", "second")
	p.click("Actions for result.dat")
	p.click("Delete")
	p.sees("will be deleted")
	p.click("Delete")
	p.sees("This folder is empty")
	p.ask("history.back()")
	p.sees("notes.txt")
}

// bringsBackEarlierVersions goes on from managesFiles, which deleted a file.
func bringsBackEarlierVersions(p *person, _ *world, south *visitor) {
	p.click("runs #2?")
	p.sees("This folder is empty")
	p.click("Deleted files")
	p.sees("result.dat", "6 B · deleted")
	p.click("Restore")
	p.sees("1 file, 6 B")
	const path = "/ada/runs%20%232%3F/result.dat"
	south.holds(path, "second")

	south.want(204, "PUT "+path, "a mistake")
	p.click("Actions for result.dat")
	p.click("Earlier versions")
	p.sees("6 B · replaced")
	p.looks("versions")
	p.click("Download")
	p.received("result.dat", "second")
	south.holds(path, "a mistake")
	p.click("Actions for result.dat")
	p.click("Earlier versions")
	p.click("Restore")
	p.sees("A file has this name now")
	south.holds(path, "a mistake")
	p.click("Replace")
	p.seesNo("Replace")
	south.holds(path, "second")
	p.click("Clear those that have ended")
	p.click("ada")
	p.sees("notes.txt")
}

func (p *person) throttle(bytesPerSecond float64) {
	_, err := chromedp.Call(p.ctx, network.EmulateNetworkConditionsByRule, network.EmulateNetworkConditionsByRuleParams{
		MatchedNetworkConditions: []*network.Conditions{{UploadThroughput: bytesPerSecond, DownloadThroughput: -1}},
	})
	succeed(p.T, err)
}

func dropsAFolder(p *person, _ *world, south *visitor) {
	local := filepath.Join(p.TempDir(), "dropped")
	succeed(p.T, os.MkdirAll(filepath.Join(local, "sub"), 0o700))
	for name, contents := range map[string]string{"empty": "", "sub/deep": "text"} {
		succeed(p.T, os.WriteFile(filepath.Join(local, name), []byte(contents), 0o600))
	}
	for _, step := range []input.DispatchDragEventType{"dragEnter", "dragOver", "drop"} {
		data := &input.DragData{Items: []*input.DragDataItem{}, Files: []string{local}, DragOperationsMask: 1}
		_, err := chromedp.Call(p.ctx, input.DispatchDragEvent, input.DispatchDragEventParams{Type: step, X: 600, Y: 300, Data: data})
		succeed(p.T, err)
	}
	p.sees("Transfers: 2 done", "dropped")
	equal(p.T, "the files that are said to be safe", strings.Count(p.ask("document.body.innerText"), "Safe at Northgate and Southmere"), 2)
	south.holds("/ada/dropped/sub/deep", "text")
	p.click("Clear those that have ended")
}

func sharesAFolder(p *person, _ *world, south *visitor) {
	south.want(201, "PUT /ada/figures/plot.svg", "<svg/>")
	p.click("Actions for figures")
	p.click("Share a link")
	p.click("Create link")
	p.sees("Copy it now", "Made by ada")
	p.looks("share")
	link := p.ask(`document.querySelector("dialog input").value`)

	guest := newPerson(p.T)
	_, err := chromedp.Call(guest.ctx, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{Features: []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: "dark"}}})
	succeed(p.T, err)
	guest.do(chromedp.Navigate(link))
	guest.sees("Shared by ada", "Both sites")
	guest.seesNo("Upload")
	guest.looks("link")
	guest.do(chromedp.Navigate(link + "/plot.svg"))
	guest.click("Download")
	guest.received("plot.svg", "<svg/>")
	guest.looks("link-to-file")
	p.click("Withdraw")
	p.seesNo("Made by ada")
	p.click("Close")
	guest.do(chromedp.Reload())
	guest.sees("This link has ended")
}

func meetsAHostileFile(p *person, _ *world, south *visitor) {
	equal(p.T, "a name's effect", p.ask(`window.hacked ?? document.querySelector("img")`), "null")
	south.want(201, "PUT /ada/runs/page.html", "<script>window.hacked=1</script>")
	p.do(chromedp.Navigate(south.url + "/ada/runs/page.html"))
	p.sees("Share a link")
	p.looks("file")
	p.ask(`location.assign("?do=download")`)
	p.received("page.html", "<script>window.hacked=1</script>")
	equal(p.T, "a file's effect", p.ask("window.hacked"), "undefined")
}

func pagesThroughALargeFolder(p *person, w *world, south *visitor) {
	files := w.ClientOf("ada", gridtest.North)
	for i := range 230 {
		succeed(p.T, files.Link(p.Context(), "/ada/runs/page.html", fmt.Sprint("/ada/runs/run-", i+1)))
	}
	p.do(chromedp.Navigate(south.url + "/ada/runs"))
	p.sees("231 files", "run-199")
	p.seesNo("run-200")
	p.click("Show more")
	p.until("every file's sites", func(page string) bool { return strings.Count(page, "Both sites") == 231 })
	p.do(chromedp.SendKeys("input[type=search]", "-23"))
	p.sees("2 files")
}

func outlivesACut(p *person, w *world, south *visitor) {
	north := w.visit(p.T, gridtest.North, "ada")
	w.Cut(gridtest.South, gridtest.North)
	w.Cut(gridtest.South, gridtest.Witness)
	north.want(204, "PUT /ada/notes.txt", "newer")
	p.do(chromedp.Navigate(north.url + "/ada"))
	p.sees("Northgate only", "Both sites")
	p.looks("single-site")

	p.do(chromedp.Navigate(south.url + "/ada"))
	p.sees("This may be out of date", "May be stale")
	p.click("notes.txt")
	p.sees("This copy may be out of date")
	p.uploads("refused.txt", "text")
	p.sees("Nothing can be changed from this site")
	p.looks("stale")
	p.click("Download anyway")
	p.received("notes.txt", strings.Repeat("x", 1200))
}
