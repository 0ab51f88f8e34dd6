package test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/test/gridtest"
)

func TestY32ASoleSiteWithOneStoreEmptiesNoFile(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t, "--stores=2")
	g.Kill(gridtest.South)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	g.save("result", noise(1<<20))
	g.Kill("northgate-store2")
	gridtest.Eventually(t, "EROFS", func() error {
		if err := writeInPlace(g.ctx, g.north, "probe", nil, 0o644); !errors.Is(err, client.ErrReadOnly) {
			return errors.Join(errors.New("an open for writing is not refused"), err)
		}
		return nil
	})
	if err := writeInPlace(g.ctx, g.north, "result", noise(1<<20), 0o644); !errors.Is(err, client.ErrReadOnly) {
		t.Errorf("overwriting a file gave %v", err)
	}
	g.readAll(gridtest.North)
}

func TestX3044FullMetadataDisksEmptyNoFile(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t, "--stores=2")
	g.save("result", noise(20_000))
	g.save("lock", nil)
	g.FillDisk(8<<20, "southmere-meta1", "southmere-meta2")
	g.WaitFor("saves to be refused", func(r *status.Report) bool { return strings.Contains(r.Summary, "ENOSPC") })
	c := g.Client(gridtest.North)
	if err := writeInPlace(g.ctx, c, "lock", nil, 0o644); err != nil {
		t.Errorf("opening an empty file with O_TRUNC gave %v", err)
	}
	if err := writeInPlace(g.ctx, c, "result", []byte("shorter"), 0o644); !errors.Is(err, client.ErrNoSpace) {
		t.Errorf("overwriting a file gave %v", err)
	}
	g.readAll(gridtest.North)
}

func TestQ6AStoreIsNotRemovedWhileTooFewRunToRecordThat(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t)
	off := []string{"northgate-store1", "northgate-store2", "southmere-store1", "southmere-store2"}
	g.Run("node", "drain", off[0])
	time.Sleep(5 * time.Second) // a new grid names its keepers in its first second
	g.Kill(off...)
	g.WaitFor("the status to tell of the risk", func(r *status.Report) bool {
		return strings.Contains(fmt.Sprint(r.ToDo), "A failover needs")
	})
	wantRefusal(t, g.Grid, "half of one site's stores", "switchover", gridtest.South)
	wantRefusal(t, g.Grid, "half of one site's stores", "node", "remove", off[0])
	g.Start(off...)
	gridtest.Eventually(t, "the removal", func() error {
		_, err := g.Try("node", "remove", off[0])
		return err
	})
}
