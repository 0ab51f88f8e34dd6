package pauses

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestAStrandedMountsWaitIsNotAPause(t *testing.T) {
	at := func(second int64) time.Time { return time.Unix(second, 0) }
	probes := []*probe{
		{site: 0, writes: true, calls: []call{{began: at(0), ended: at(9)}, {began: at(9), ended: at(12)}, {began: at(29), ended: at(31)}}},
		{site: 0, calls: []call{{began: at(10), ended: at(11), stale: true}}},
		{site: 1, writes: true, calls: []call{{began: at(10), ended: at(17), err: syscall.EIO}, {began: at(17), ended: at(18), err: syscall.EROFS}}},
		{site: 1, calls: []call{{began: at(10), ended: at(14), stale: true}}},
	}
	var r Result
	r.add(Fault{stranded: wire.SiteSet(1)}, probes, at(10), at(30))
	got := fmt.Sprint(r.Write[0], r.Read[0], r.Recovery[0], len(r.Errors), r.ReadOnly[0], r.Flagged[0])
	if want := "3 1 2 1 8 4"; got != want {
		t.Errorf("write, read, recovery, errors, EROFS and flag are %s, want %s", got, want)
	}
}
