package partitions

import (
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/test/gridtest"
)

func TestKJ2TheSafetyNetKeepsWhatAnOldDiskMayHaveHidden(t *testing.T) {
	gridtest.Long(t)
	g := gridtest.StartCopyGrid(t, "--stores=2")
	const server = "southmere-meta1"
	g.SaveDisk(server, "old")
	g.Start(server)
	g.WaitHealthy()
	time.Sleep(2 * time.Second) // for that absence to end
	g.Save("result", noise(100))
	time.Sleep(35 * time.Second) // an absence covers the 30 s before it in any case
	g.Rollback(server, "old")
	g.Start(server)
	g.WaitHealthy()
	time.Sleep(time.Second)
	g.Must(g.North.Remove(g.Ctx, "result"))
	if kept, err := g.Try("trash", "list", "/"); !strings.Contains(kept, "/result") {
		t.Errorf("the trash has %q: %v", kept, err)
	}
}

func TestX3615TheSafetyNetKeepsWhatAnOldDiskHidesAtACutOffSite(t *testing.T) {
	gridtest.Long(t)
	g := gridtest.StartCopyGrid(t, "--stores=2")
	const server = "southmere-meta1"
	g.SaveDisk(server, "old")
	g.Start(server)
	g.WaitHealthy()
	time.Sleep(2 * time.Second) // for that absence to end
	g.Save("result", noise(100))
	time.Sleep(35 * time.Second) // an absence covers the 30 s before it in any case
	g.Cut(gridtest.South, gridtest.North)
	g.Cut(gridtest.South, gridtest.Witness)
	g.Kill("southmere-meta2")
	g.Rollback(server, "old")
	g.Start(server)
	var listed string
	gridtest.Eventually(t, "an answer at the cut-off site", func() (err error) {
		listed, err = g.Try("ls", "--site", gridtest.South, "/")
		return err
	})
	if strings.Contains(listed, "result") {
		return // nobody was misled
	}
	gridtest.Eventually(t, "the removal", func() error { return g.North.Remove(g.Ctx, "result") })
	g.Heal()
	g.Start("southmere-meta2")
	g.WaitHealthy()
	if kept, err := g.Try("trash", "list", "/"); !strings.Contains(kept, "/result") {
		t.Errorf("the trash has %q: %v", kept, err)
	}
}
