package namespace

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
)

// studyGrid has a project that keeps versions. In p/private/study, table has an earlier version, and names was deleted.
func studyGrid(t *testing.T) (c *client, names *wire.Reply) {
	g := newGrid(t)
	c = g.root
	g.project("p", 0, 0)
	g.keepVersions("p", time.Hour)
	for _, dir := range []string{"p/public", "p/private", "p/private/study"} {
		c.create(dir, typeDir|0o700)
	}
	c.write("p/private/study/table", "secret")
	c.overwriteSlowly("p/private/study/table", "clean")
	names = c.write("p/private/study/names", "secret")
	c.ok(c.removeOf("p/private/study/names", false))
	return c, names
}

func (c *client) overwriteSlowly(p, text string) {
	c.Helper()
	c.overwrite(p, text)
	c.env.Now += int64(time.Minute)
}

// versionsFor returns the versions of a file that a token can read, and checks that it is shown just those.
func (c *client) versionsFor(token *client, p string) string {
	c.Helper()
	var texts []string
	for i, v := range c.historyOf(p)[0].Versions {
		reply, err := token.do(&wire.OpenVersion{File: token.ref(p), Version: v.Until})
		equal(c, "that a version is shown", token.historyOf(p)[0].Versions[i].Attr != nil, err == nil)
		if err == nil {
			texts = append(texts, textOf(reply.Layout))
		}
	}
	return strings.Join(texts, " ")
}

func TestA31ATokenSeesNoPastFromBeforeItsScope(t *testing.T) {
	for name, bringIn := range map[string]func(c *client){
		"its directory is moved":      func(c *client) { c.ok(c.renameOf("p/private/study", "p/public/study")) },
		"the scope's top is replaced": func(c *client) { c.ok(c.renameOf("p/private", "p/public")) },
		"the scope then becomes a project": func(c *client) {
			c.ok(c.renameOf("p/private/study", "p/public/study"))
			c.keepVersions("p/public", time.Hour)
		},
		"it is moved": func(c *client) {
			c.create("p/public/study", typeDir|0o700)
			c.ok(c.renameOf("p/private/study/table", "p/public/study/table"))
		},
		"it is linked": func(c *client) {
			c.create("p/public/study", typeDir|0o700)
			c.ok(c.linkOf("p/private/study/table", "p/public/study/table"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			const table = "p/public/study/table"
			c, names := studyGrid(t)
			bringIn(c)
			c.overwriteSlowly(table, "final")
			token := c.withScopes(scopes{"/p/public": auth.Read | auth.Modify})
			equal(t, "its versions", c.versionsFor(token, table), "clean")
			token.refused(wire.AccessDenied, &wire.VersionChange{File: token.ref(table), Version: c.historyOf(table)[0].Versions[0].Until})
			token.refused(wire.AccessDenied, token.restoreOf(names, "p/public/study/names"))
			for _, e := range token.ok(&wire.HistoryQuery{Dir: token.ref("p/public/study")}).History.Entries {
				equal(t, "that the deleted file is listed", string(e.Name) == "names", false)
			}
			for _, wide := range []string{"/", "/p"} {
				if wide == "/" || !strings.Contains(name, "project") {
					equal(t, "the versions for "+wide, c.versionsFor(c.withScopes(scopes{wide: auth.Read | auth.Modify}), table), "secret clean")
				}
			}
		})
	}
}

func TestA31TheTrashNeitherHidesAPastNorShowsOne(t *testing.T) {
	const table = "p/public/study/table"
	c, _ := studyGrid(t)
	c.ok(c.renameOf("p/private/study", "p/public/study"))
	c.overwriteSlowly(table, "final")
	token := c.withScopes(scopes{"/p/public": auth.Read | auth.Modify})
	file, dir := token.ok(lookupOf(table)), token.ok(lookupOf("p/public/study"))
	token.ok(token.removeOf(table, false))
	token.ok(token.removeOf("p/public/study", true))
	token.ok(token.restoreOf(dir, "p/public/study"))
	token.ok(token.restoreOf(file, table))
	equal(t, "its versions", c.versionsFor(token, table), "clean")
}

func TestA31ATokenSeesNoSnapshotFromBeforeItsScope(t *testing.T) {
	c, _ := studyGrid(t)
	c.snap("s")
	c.withScopes(scopes{"/p": auth.Read}).stat("p/.twinfs-snapshots/s/private")
	c.ok(c.renameOf("p", "q"))
	token := c.withScopes(scopes{"/q": auth.Read | auth.Modify})
	token.refused(wire.AccessDenied, lookupOf("q/.twinfs-snapshots/s"))
	token.refused(wire.AccessDenied, &wire.SnapshotDiff{Dir: token.ref("q"), Older: []byte("s")})
	token.refused(wire.AccessDenied, &wire.SnapshotRestore{Dir: token.ref("q"), Snapshot: []byte("s")})
	equal(t, "the snapshots listed", token.namesIn("q/.twinfs-snapshots"), "")
	c.withScopes(scopes{"/": auth.Read}).stat("q/.twinfs-snapshots/s/private")
}

func TestA31ANameBesideAScopeHasNoHistory(t *testing.T) {
	c, _ := studyGrid(t)
	token := c.withScopes(scopes{"/p/private/study/table": auth.Read | auth.Modify})
	token.refused(wire.AccessDenied, &wire.HistoryQuery{Dir: token.ref("p/private/study"), Name: []byte("names")})
}

func TestA28ATokenSeesTheDigestsOfWhatItMayReadOrHasMade(t *testing.T) {
	ada := scopedGrid(t)
	ada.peer.ViaGateway = true
	ada.ok(keepOf(ada.stat("drop/f"), "1234"))
	for access, want := range map[auth.Access]int{auth.Create: 0, auth.Modify: 0, auth.Read | auth.Create: 1} {
		token, own := ada.withScopes(scopes{"/drop": access}), fmt.Sprint("drop/own", access)
		equal(t, "the digests of another file", len(token.stat("drop/f").Digests), want)
		put := token.putOf(own, "text", wire.Create_NEVER)
		put.Digests = keepOf(ada.stat("drop/f"), "5678").Keep.Digests
		equal(t, "those of an upload", len(token.ok(put).Attr.Digests), 1)
		equal(t, "those at another gateway", len(ada.withScopes(scopes{"/drop": access}).stat(own).Digests), 1)
	}
}

func TestA23EveryNameOfAFileCounts(t *testing.T) {
	ada := scopedGrid(t)
	for day := range 400 {
		ada.create(fmt.Sprint("day", day), typeDir|0o700)
		ada.ok(ada.linkOf("out/f", fmt.Sprint("day", day, "/f")))
	}
	for _, scope := range []string{"/day399", "/day399/f"} {
		token := ada.withScopes(scopes{scope: auth.Read})
		token.wantText("day399/f", "secret")
	}
	other := ada.withScopes(scopes{"/in": auth.Read})
	other.refused(wire.AccessDenied, &wire.Open{File: other.forged(ada.ref("out/f")), Read: true})
}

func TestX3617AClockThatIsSetBackShowsATokenNoPast(t *testing.T) {
	c, _ := studyGrid(t)
	c.env.Now -= int64(10 * time.Minute)
	c.ok(c.renameOf("p/private/study", "p/public/study"))
	token := c.withScopes(scopes{"/p/public": auth.Read | auth.Modify})
	equal(t, "its versions", c.versionsFor(token, "p/public/study/table"), "")
}

func TestX3617NorOfAFileThatIsMovedOrLinked(t *testing.T) {
	const table = "p/private/study/table"
	for dir, bringIn := range map[string]func(c *client){
		"p/public": func(c *client) { c.ok(c.linkOf(table, "p/public/table")) },
		"q":        func(c *client) { c.ok(c.renameOf(table, "q/table")) },
	} {
		c, _ := studyGrid(t)
		c.project("q", 0, 0)
		c.keepVersions("q", time.Hour)
		c.env.Now += int64(20 * time.Minute)
		c.overwriteSlowly(table, "open")
		c.env.Now -= int64(10 * time.Minute)
		bringIn(c)
		c.overwrite(dir+"/table", "final")
		equal(t, "the versions in "+dir, c.versionsFor(c.withScopes(scopes{"/" + dir: auth.Read | auth.Modify}), dir+"/table"), "open")
	}
}

func TestX3617NorASnapshot(t *testing.T) {
	c, _ := studyGrid(t)
	c.snap("s")
	c.env.Now -= int64(10 * time.Minute)
	c.ok(c.renameOf("p", "q"))
	c.withScopes(scopes{"/q": auth.Read}).refused(wire.AccessDenied, lookupOf("q/.twinfs-snapshots/s"))
}

func TestX3618ATokenSeesNothingOfAnAbsenceThroughTheTrash(t *testing.T) {
	const public, private = "p/public/f", "p/private/f"
	c, _ := studyGrid(t)
	file := c.write(public, "open")
	c.env.Now += int64(time.Minute)
	c.ok(c.removeOf(public, false))
	c.ok(c.restoreOf(file, private))
	c.overwriteSlowly(private, "secret")
	c.overwriteSlowly(private, "clean")
	c.ok(c.removeOf(private, false))
	c.ok(c.restoreOf(file, public))
	if seen := c.versionsFor(c.withScopes(scopes{"/p/public": auth.Read | auth.Modify}), public); strings.Contains(seen, "secret") {
		t.Errorf("the token reads %q", seen)
	}
}

func TestX3619ATokenSeesNoPastThatItsProjectInherits(t *testing.T) {
	c, _ := studyGrid(t)
	c.ok(c.renameOf("p/private/study", "p/public/study"))
	c.keepVersions("p/public", 5*time.Hour)
	c.expireAfter(2 * time.Hour)
	token := c.withScopes(scopes{"/p/public": auth.Read | auth.Modify})
	equal(t, "its versions", c.versionsFor(token, "p/public/study/table"), "")
}

func TestX3619NorThatOfAProjectWhichIsMovedInAndDissolved(t *testing.T) {
	g := newGrid(t)
	c := g.root
	for _, project := range []string{"open", "closed"} {
		g.project(project, 0, 0)
		g.keepVersions(project, time.Hour)
	}
	c.write("closed/f", "secret")
	c.overwriteSlowly("closed/f", "clean")
	c.ok(c.renameOf("closed", "open/part"))
	c.ok(&wire.QuotaChange{Kind: wire.Quota_PROJECT, Dir: c.ref("open/part"), Dissolve: true})
	equal(t, "its versions", c.versionsFor(c.withScopes(scopes{"/open": auth.Read | auth.Modify}), "open/part/f"), "")
}

// afterOldSplit returns what a token sees of a past that is inherited before or after an upgrade from 0.3.0, which dated no split.
func afterOldSplit(t *testing.T, upgradeAfter time.Duration) string {
	c, _ := studyGrid(t)
	c.ok(c.renameOf("p/private/study", "p/public/study"))
	c.keepVersions("p/public", 5*time.Hour)
	c.expireAfter(upgradeAfter)
	split := splitKey(c.stat("p/public").Ino)
	c.update(func(tx kv.Txn) error { tx.Delete(split); return nil })
	c.expireAfter(2 * time.Hour)
	return c.versionsFor(c.withScopes(scopes{"/p/public": auth.Read | auth.Modify}), "p/public/study/table")
}

func TestX3619NorIfTheLastReleaseMadeTheProject(t *testing.T) {
	equal(t, "its versions", afterOldSplit(t, 0), "")
}

func TestX3760NorIfThatPassedThePastOnToo(t *testing.T) {
	knownbug.Open(t, "X3760")
	equal(t, "its versions", afterOldSplit(t, 2*time.Hour), "")
}
