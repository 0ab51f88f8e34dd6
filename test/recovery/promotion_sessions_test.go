package recovery

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/test/gridtest"
)

// In these tests two mounts outlive a forced promotion, as those at computing centres do.
// The first one's session began before the sites parted, so both histories have it.

// mGiveUpSouthmere lets Southmere go on alone for as long as meanwhile takes, and then gives it
// up for Northgate. It returns once a new client can make changes.
func mGiveUpSouthmere(t *testing.T, g *gridtest.Grid, meanwhile func()) {
	t.Helper()
	g.Kill(gridtest.North)
	g.WaitFor("single-site", inMode(status.SingleSite))
	for _, site := range []string{gridtest.North, gridtest.South} {
		mAwaitChange(t, g.Mount(site))
	}
	meanwhile()
	g.Kill(gridtest.South)
	g.Start(gridtest.North)
	gridtest.Eventually(t, "the promotion", func() error {
		_, err := g.Try("promote", gridtest.North, "--lose", gridtest.South)
		return err
	})
	fresh := g.Client(gridtest.North)
	gridtest.Eventually(t, "a new client's save", func() error { return fresh.WriteFile(t.Context(), "fresh", nil, 0o644) })
}

func mChange(mount string) error {
	_, err := os.MkdirTemp(mount, "probe")
	return err
}

func mAwaitChange(t *testing.T, mount string) {
	t.Helper()
	gridtest.Eventually(t, "a change through "+mount, func() error { return mChange(mount) })
}

// mAwaitStrangersChange is for when the test's process may have lost a lock, which stops it and its descendants. So an orphan makes the change.
func mAwaitStrangersChange(t *testing.T, mount string) {
	t.Helper()
	const orphan = `(while kill -0 $$ 2>/dev/null; do sleep 0.01; done; mktemp -d "$0/probeXXXXXX" >/dev/null && echo made) &`
	gridtest.Eventually(t, "a stranger's change through "+mount, func() error {
		if out, err := exec.Command("sh", "-c", orphan, mount).CombinedOutput(); string(out) != "made\n" {
			return fmt.Errorf("%q (%v)", out, err)
		}
		return nil
	})
}

func mOpenLedger(t *testing.T, g *gridtest.Grid, site string) *os.File {
	t.Helper()
	f, err := os.OpenFile(filepath.Join(g.Mount(site), "ledger"), os.O_RDWR|os.O_CREATE, 0o644)
	succeed(t, err)
	t.Cleanup(func() { f.Close() })
	return f
}

func mFlock(f *os.File, how int) error { return syscall.Flock(int(f.Fd()), how|syscall.LOCK_NB) }

// A lock that the promotion has given up may be taken by another, but then its first holder
// must be fenced, as after a silence: its saves to the file fail.
func TestM1ALockThatAPromotionGaveUpDoesNotHaveTwoHolders(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	for name, beforeParting := range map[string]bool{"taken while one site was alone": false, "control, taken before": true} {
		t.Run(name, func(t *testing.T) {
			g := gridtest.Start(t, "--rtt=2ms")
			first := mOpenLedger(t, g, gridtest.North)
			succeed(t, first.Sync())
			if beforeParting {
				succeed(t, mFlock(first, syscall.LOCK_EX))
			}
			mGiveUpSouthmere(t, g, func() { succeed(t, mFlock(first, syscall.LOCK_EX)) })
			mAwaitStrangersChange(t, g.Mount(gridtest.North))
			mAwaitChange(t, g.Mount(gridtest.South))

			second := mOpenLedger(t, g, gridtest.South)
			err := mFlock(second, syscall.LOCK_EX)
			if err == syscall.EWOULDBLOCK {
				return
			}
			succeed(t, err)
			_, err = second.WriteAt([]byte("the second holder"), 0)
			succeed(t, errors.Join(err, second.Sync()))
			_, err = first.WriteAt([]byte("the first  holder"), 0)
			if errors.Join(err, first.Sync()) == nil {
				data, _ := os.ReadFile(first.Name())
				t.Errorf("two mounts hold one exclusive lock, and both have saved under it: the file has %q", data)
			}
		})
	}
}

// The promotion gives up the record of an unlock. Nobody believes in that lock any more.
func TestM1ALockThatWasReleasedDoesNotComeBackWithAPromotion(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	const sessionTimeout = 5 * time.Second
	g := gridtest.Start(t, "--rtt=2ms", "--set=session_timeout="+sessionTimeout.String())
	first := mOpenLedger(t, g, gridtest.North)
	succeed(t, mFlock(first, syscall.LOCK_EX))
	mGiveUpSouthmere(t, g, func() { succeed(t, errors.Join(mFlock(first, syscall.LOCK_UN), first.Close())) })
	mAwaitChange(t, g.Mount(gridtest.North))
	mAwaitChange(t, g.Mount(gridtest.South))

	second := mOpenLedger(t, g, gridtest.South)
	err := mFlock(second, syscall.LOCK_EX)
	for end := time.Now().Add(4 * sessionTimeout); err != nil && time.Now().Before(end); err = mFlock(second, syscall.LOCK_EX) {
		time.Sleep(200 * time.Millisecond)
	}
	if err != nil {
		t.Errorf("no program holds the lock, yet after %v it still cannot be taken: %v", 4*sessionTimeout, err)
	}
}

// A mount loses its locks in the history that is given up, and so moves to a lock epoch that the
// chosen history has never had.
func TestM1AMountThatLostItsLocksBeforeAPromotionCanWriteAfterIt(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	const sessionTimeout = 5 * time.Second
	g := gridtest.Start(t, "--rtt=2ms", "--set=session_timeout="+sessionTimeout.String())
	first := mOpenLedger(t, g, gridtest.North)
	succeed(t, first.Sync())
	mGiveUpSouthmere(t, g, func() {
		succeed(t, mFlock(first, syscall.LOCK_EX))
		second := mOpenLedger(t, g, gridtest.South)
		time.Sleep(sessionTimeout / 2) // the mount has reported its open files
		g.Pause("northgate-mount")
		gridtest.Eventually(t, "the silent mount's lock to expire", func() error { return mFlock(second, syscall.LOCK_EX) })
		g.Resume("northgate-mount")
		succeed(t, second.Close())
		first.Close()
		mAwaitChange(t, g.Mount(gridtest.North))
	})
	mAwaitChange(t, g.Mount(gridtest.South))

	err := mChange(g.Mount(gridtest.North))
	for end := time.Now().Add(4 * sessionTimeout); err != nil && time.Now().Before(end); err = mChange(g.Mount(gridtest.North)) {
		time.Sleep(200 * time.Millisecond)
	}
	if err != nil {
		t.Errorf("%v after other clients went on, every change through this mount still fails: %v", 4*sessionTimeout, err)
	}
}
