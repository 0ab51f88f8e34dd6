package slow

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/base/monitor/audit"
	"github.com/twinfs/twinfs/test/gridtest"
)

// A collapsedHolder is a mount that has answered changes which its path will take many seconds to carry.
type collapsedHolder struct {
	dir, near string // through that mount, and through another
	answered  int
	collapsed atomic.Bool
}

func collapseAHolder(t *testing.T, g *gridtest.Grid, changes int) *collapsedHolder {
	return collapseAHolderTo(t, g, changes, 10<<10, 8<<10)
}

// trickleAHolder makes a backlog that lasts four seconds a change. The mount has room for 20 of them whatever
// its path has lately carried, so a slow machine can make a long backlog too.
func trickleAHolder(t *testing.T, g *gridtest.Grid, changes int) *collapsedHolder {
	return collapseAHolderTo(t, g, changes, 1<<10, 256)
}

func collapseAHolderTo(t *testing.T, g *gridtest.Grid, changes int, bytesASecond float64, piece int) *collapsedHolder {
	h := &collapsedHolder{near: filepath.Join(g.Mount(gridtest.South), "job")}
	rate := func() float64 {
		if h.collapsed.Load() {
			return bytesASecond
		}
		return 1 << 30
	}
	h.dir = filepath.Join(mountPacedInPieces(t, g, piece, rate, "--write-behind"), "job")
	t.Cleanup(func() { h.collapsed.Store(false) })
	succeed(t, os.Mkdir(h.dir, 0o755))
	target := strings.Repeat("x", 4000)
	// A mount answers only as much as its path has just carried in a quarter of a second. If the machine
	// stalls then, the calls wait for the path, and leave no backlog. So each try checks that they did not wait.
	gridtest.Eventually(t, "a backlog of answered changes", func() error {
		for began := time.Now(); time.Since(began) < time.Second; { // which makes room for a backlog
			succeed(t, errors.Join(os.Symlink(target, h.dir+"/first"), unix.Unlink(h.dir+"/first")))
		}
		succeed(t, h.sync()) // or what is left of those would lengthen the backlog, by any amount
		h.collapsed.Store(true)
		mend := time.AfterFunc(5*time.Second, func() { h.collapsed.Store(false) })
		for h.answered = 0; h.answered < changes; h.answered++ {
			succeed(t, os.Symlink(target, fmt.Sprint(h.dir, "/", h.answered)))
		}
		if mend.Stop() {
			return nil
		}
		for n := range changes {
			succeed(t, unix.Unlink(fmt.Sprint(h.dir, "/", n)))
		}
		return errors.New("the calls waited for the path")
	})
	return h
}

// look counts the directory's entries from the other mount, in the background.
func (h *collapsedHolder) look(t *testing.T) <-chan int {
	seen := make(chan int, 1)
	go func() {
		entries, err := os.ReadDir(h.near)
		if err != nil {
			t.Errorf("the other mount's listing: %v", err)
		}
		seen <- len(entries)
	}()
	return seen
}

func (h *collapsedHolder) sync() error {
	d, err := os.Open(h.dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}

func awaitSlowHolder(t *testing.T, g *gridtest.Grid) (client string) {
	gridtest.Eventually(t, "a holder to be listed", func() error {
		var listed []struct{ Client, Directory string }
		succeed(t, json.Unmarshal([]byte(g.Run("evict", "--json")), &listed))
		if len(listed) != 1 || listed[0].Directory != "/job" {
			return fmt.Errorf("it lists %v", listed)
		}
		client = listed[0].Client
		return nil
	})
	return client
}

func TestX162AHolderOnACollapsedPathLosesNothingInASwitchover(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--stores=2")
	h := collapseAHolder(t, g, 40)
	seen := h.look(t)
	awaitSlowHolder(t, g)
	g.Run("switchover", gridtest.South)
	if n := <-seen; n != h.answered {
		t.Errorf("the other mount saw %d of %d answered changes", n, h.answered)
	}
	h.collapsed.Store(false)
	succeed(t, h.sync())
}

func TestX164AnAdministratorEvictsAHolder(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--stores=2")
	primary := g.Status().Primary
	h := collapseAHolder(t, g, 40)
	seen := h.look(t)
	client := awaitSlowHolder(t, g)
	if out, err := g.Try("evict", "1.999"); err == nil {
		t.Errorf("a client that does not exist was evicted: %s", out)
	}
	g.Run("evict", client)
	n := <-seen
	h.collapsed.Store(false)
	if err := h.sync(); n == h.answered || !errors.Is(err, unix.EIO) {
		t.Errorf("the other mount saw %d of %d answered changes, and the holder's fsync gave %v", n, h.answered, err)
	}
	if now := <-h.look(t); now != n {
		t.Errorf("it saw %d entries at the eviction, and %d later", n, now)
	}
	if log := gridtest.FileText(t, filepath.Join(g.Disk(primary), audit.ActsFile)); !strings.Contains(log, "evict:") || !strings.Contains(log, client) {
		t.Error("the primary's audit log has no record of the eviction")
	}
}

// The path is mended only once the other mount has been refused.
func TestX162AWaiterIsRefusedAfterAMinuteAndTheHolderLosesNothing(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--stores=2")
	h := trickleAHolder(t, g, 20)
	if entries, err := os.ReadDir(h.near); !errors.Is(err, unix.EBUSY) {
		t.Errorf("the other mount saw %d of %d answered changes, and got %v", len(entries), h.answered, err)
	}
	h.collapsed.Store(false)
	succeed(t, h.sync())
	if n := <-h.look(t); n != h.answered {
		t.Errorf("afterwards it saw %d of %d answered changes", n, h.answered)
	}
}

// No change arrives within a lease of the one before, and no read at the primary brings as much as a full packet.
func TestX4401AHolderWhoseBytesTrickleInLosesNothing(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--stores=2")
	h := trickleAHolder(t, g, 4)
	if n := <-h.look(t); n != h.answered {
		t.Errorf("the other mount saw %d of %d answered changes", n, h.answered)
	}
	h.collapsed.Store(false)
	succeed(t, h.sync())
}

// With no failover, the path carries this backlog in about ten seconds.
func TestX1780ABacklogOnACollapsedPathDrainsAfterAFailover(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--stores=2")
	h := collapseAHolder(t, g, 24)
	primary := g.Status().Primary
	g.Pause(primary)
	time.Sleep(3 * time.Second)
	g.Resume(primary)
	mend := time.AfterFunc(gridtest.Patience, func() { h.collapsed.Store(false) })
	succeed(t, h.sync())
	if !mend.Stop() {
		t.Errorf("the backlog was still there after %v, and went only when the path was mended", gridtest.Patience)
	}
}
