package failover

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/testing/check"
	"github.com/twinfs/twinfs/internal/testing/faults"
	"github.com/twinfs/twinfs/test/gridtest"
)

func TestThePromisesHoldThroughAFailoverAndTheLossOfASite(t *testing.T) {
	t.Parallel()
	survives(t, "meta-dies", "site-dies")
}

func TestAStoreDiesHangsFillsOrCorruptsABlock(t *testing.T) {
	row(t, "store-dies", "store-hangs", "store-fills", "store-rots", "store-loses-disk")
}

func TestAFullSiteGivesENOSPC(t *testing.T) { row(t, "site-fills") }

func TestAnyMetadataServerDiesOrHangs(t *testing.T) {
	row(t, "meta-dies", "meta-hangs", "meta-dies", "meta-hangs", "meta-stutters")
}

func TestAMountHangs(t *testing.T) { row(t, "mount-hangs", "mount-hangs", "mount-hangs") }

func TestAMountDies(t *testing.T) { row(t, "mount-dies", "mount-dies", "mount-dies") }

func TestAllOfASitesStoresDie(t *testing.T) { row(t, "site-loses-stores", "site-loses-stores") }

func TestAVoterOrASiteComesBackOnAnOldOrEmptyDisk(t *testing.T) {
	row(t, "voter-loses-disk", "voter-loses-disk", "site-loses-disks", "old-witness")
}

func TestTheWitnessDiesAndThenAMetadataServer(t *testing.T) { row(t, "witness-then-meta") }

func TestEitherSiteDies(t *testing.T) { row(t, "site-dies", "site-hangs", "site-dies") }

func TestTheLinkIsCutOneWayOrBoth(t *testing.T) { row(t, "link-cut", "link-cut-one-way") }

func TestTheLeaseHoldersSiteIsCutOffFromEverything(t *testing.T) { row(t, "holder-cut-off") }

func TestOnlyAPathToTheWitnessIsCut(t *testing.T) { row(t, "witness-path-cut", "witness-path-cut") }

func TestPathsFlapOrAreCutDuringAFailover(t *testing.T) { row(t, "link-flaps", "cut-in-failover") }

func TestCutsHealBeforeAnyClientGivesUp(t *testing.T) { row(t, "short-cuts") }

func TestASiteAndTheWitnessAreBothDown(t *testing.T) { row(t, "site-and-witness") }

func TestASiteIsDownAndAServerAtTheOtherDiesForGood(t *testing.T) { row(t, "sole-site-loses-meta") }

func TestASiteIsDownAndAStoreAtTheOtherIsWiped(t *testing.T) { row(t, "sole-site-loses-store") }

func TestSessionsExpireDuringACut(t *testing.T) { row(t, "long-cut") }

func TestASiteIsDownAndTheOtherNodesRestartOneByOne(t *testing.T) { row(t, "sole-site-restarts") }

func TestTheSoleSiteDiesAndTheStaleSiteReturns(t *testing.T) { row(t, "stale-site-returns") }

func TestTheLeaseHolderDiesWhileContentsAreOwed(t *testing.T) { row(t, "holder-dies-in-catch-up") }

func TestEveryProcessDiesAtOnce(t *testing.T) { row(t, "everything-dies") }

func TestEveryProcessDiesAndOneSiteReturnsFirst(t *testing.T) {
	row(t, "clients-die", "one-site-returns")
}

func TestASwitchoverShowsOnlyAsAPause(t *testing.T) { row(t, "switchover", "switchover") }

func TestALossyFullLinkCausesNoFailover(t *testing.T) { row(t, "bad-link") }

// This one runs alone, so as not to starve the other tests.
func TestBusyProcessorsCauseNoFailover(t *testing.T) {
	gridtest.Long(t)
	var spinners sync.WaitGroup
	defer spinners.Wait()
	done := make(chan struct{})
	defer close(done)
	for range runtime.GOMAXPROCS(0) {
		spinners.Go(func() {
			for {
				select {
				case <-done:
					return
				//lint:ignore SA5004 spinning is the point
				default:
				}
			}
		})
	}
	survives(t, "none")
}

// The tests above repeat the faults that matter most. This one leaves none out, and has a
// load that is light enough for the race detector, under which .ci/run runs it.
func TestEveryFaultInTheTable(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	var shares [10][]faults.Fault
	for i, f := range faults.Table {
		shares[i%len(shares)] = append(shares[i%len(shares)], f)
	}
	for i, share := range shares {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			t.Parallel()
			survivesWith(t, 1, share)
		})
	}
}

func TestRandomFaults(t *testing.T) {
	gridtest.Long(t)
	gridtest.NeedFUSE(t)
	t.Parallel()
	cmd := gridtest.New(t).Command("check", "--for", (2 * time.Minute).String(), "--seed", fmt.Sprint(gridtest.Seed(t)))
	cmd.Stdout, cmd.Stderr = t.Output(), t.Output()
	if err := cmd.Run(); err != nil {
		t.Fatal(err)
	}
}

func TestRecordsMadeApartAreJudgedTogether(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, dir := gridtest.Start(t), t.TempDir()
	north, south, audit := filepath.Join(dir, gridtest.North), filepath.Join(dir, gridtest.South), filepath.Join(dir, "audit")
	var recorders sync.WaitGroup
	grid, gateways := g.Config(), g.Status().Gateways
	for _, site := range grid.Sites {
		recorders.Go(func() {
			certificate, _ := grid.WebCertificate(site + "-gateway")
			_, err := g.Try("check", "record", g.Mount(site)+"/work", "--name", site, "--for=1s", "--workers=3", "--out", filepath.Join(dir, site),
				"--site", site, "--in-grid=/work", "--credential=admin", "--gateway", gateways[site+"-gateway"], "--gateway-certificate", certificate)
			if err != nil {
				t.Error(err)
			}
		})
	}
	recorders.Wait()
	g.Run("check", "audit", g.Mount(gridtest.South)+"/work", north, south, "--out", audit)
	t.Log(g.Run("check", "judge", "--skew=30ms", "--allow=pauses", "--pauses", north, south, audit))

	if err := os.Rename(g.Mount(gridtest.North)+"/work/new", g.Mount(gridtest.North)+"/lost"); err != nil {
		t.Fatal(err)
	}
	g.Run("check", "audit", g.Mount(gridtest.South)+"/work", north, south, "--out", audit)
	if output, err := g.Try("check", "judge", north, south, audit); err == nil || !strings.Contains(output, string(check.Durable)) {
		t.Errorf("lost files passed: %v\n%s", err, output)
	}
}
