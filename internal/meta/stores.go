package meta

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// heartbeatLate is a little more than a store ever leaves between heartbeats.
const heartbeatLate = 1400 * time.Millisecond

// storeDiskLasts is how long a store's word on its disk is believed, if it says no more.
const storeDiskLasts = 5 * time.Second

// storeReports is what the stores' heartbeats have told this server while it was primary.
type storeReports struct {
	grid  *config.Grid
	sites [2]siteReport
	disks sync.Map // of storeDisk, by name
}

type siteReport struct {
	due     atomic.Int64  // when the next heartbeat will be late
	crossed atomic.Uint64 // bytes from that site to the other, as any store reports
}

type storeDisk struct {
	fault    *wire.DiskFault
	care     *wire.DiskCare
	heldBack *wire.HeldBack
	heard    time.Duration
}

func (r *storeReports) note(now time.Duration, peer auth.Identity, beat *wire.StoreHeartbeat) {
	site, ok := r.grid.SiteIndex(peer.Site)
	if !ok || peer.Role != auth.RoleStore {
		return
	}
	r.sites[site].due.Store(int64(now + heartbeatLate))
	if beat == nil {
		return
	}
	r.sites[site].crossed.Add(beat.LinkSent)
	r.sites[1-site].crossed.Add(beat.LinkReceived)
	said := storeDisk{care: beat.Care.CloneVT(), heldBack: beat.HeldBack.CloneVT(), heard: now}
	if beat.Disk != nil {
		said.fault = wire.NewDiskFault(beat.Disk.Kind, beat.Disk.Reason)
	}
	r.disks.Store(peer.Name, said)
}

// silent returns the sites from which no store has been heard lately.
func (r *storeReports) silent(now time.Duration) (sites wire.Sites) {
	for site := range r.sites {
		if now > time.Duration(r.sites[site].due.Load()) {
			sites |= wire.SiteSet(site)
		}
	}
	return sites
}

// addDisks adds the stores' disks to a status that has the voters'.
func (r *storeReports) addDisks(now time.Duration, status *wire.Status) {
	status.DiskCare, status.HeldBack = map[string]*wire.DiskCare{}, map[string]*wire.HeldBack{}
	for name, value := range r.disks.Range {
		said := value.(storeDisk)
		if now-said.heard >= storeDiskLasts {
			continue
		}
		if said.fault != nil {
			status.DiskFaults[name.(string)] = said.fault
		}
		if said.heldBack != nil {
			status.HeldBack[name.(string)] = said.heldBack
		}
		if said.care != nil {
			status.DiskCare[name.(string)] = said.care
		}
	}
}
