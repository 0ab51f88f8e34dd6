package lag

import (
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// A finding changes once so many of a store's heartbeats in a row have spoken against it.
	convincedBy = 4
	// A marked store has little work, so one prompt heartbeat clears it if none has been slow for staleAfter.
	staleAfter = 5 * time.Second
	// evidenceLasts is how long a finding outlives the last work that bore on it.
	evidenceLasts = 35 * time.Second
	// comparable is how old a neighbour's time may be, if a store's is to be held against it.
	comparable = 3 * time.Second
	// siteTypicalLasts keeps the cost of a heartbeat from growing with the site.
	siteTypicalLasts = 250 * time.Millisecond
	// maxSightings bounds what one heartbeat may say of other stores, and what is kept of one store.
	maxSightings = 64
)

// A measure is one way to time a store.
type measure int

const (
	puts measure = iota
	streams
	reads
	transit // what a put takes for the stores that forward it, less what it takes the disk
	measures
)

// slack is what a store may take beyond its neighbours' times, whatever those are. That for reads
// is more, since the other copy lies across the link.
var slack = [measures]time.Duration{puts: 15 * time.Millisecond, streams: 15 * time.Millisecond, reads: 30 * time.Millisecond, transit: 15 * time.Millisecond}

// Marks say what a store is slow at.
type Marks struct{ Writes, Reads bool }

// A finding is what one measure says of one store.
type finding struct {
	took     time.Duration
	measured bool
	at       time.Duration
	slowAt   time.Duration // when it was last beyond the limit
	slow     bool
	against  int // heartbeats in a row
}

func (f *finding) weigh(usual, slack time.Duration) {
	limit := 3*usual + slack
	if f.slow { // it has little work now, so it must do that well
		limit = 2*usual + slack/2
	}
	if f.took > limit {
		f.slowAt = f.at
	}
	if f.against++; f.took > limit == f.slow {
		f.against = 0
	} else if f.against == convincedBy || f.slow && f.at-f.slowAt >= staleAfter {
		f.slow, f.against = !f.slow, 0
	}
}

type judged struct {
	site      int
	findings  [measures]finding
	sightings []time.Duration // other stores' times for it, since its last heartbeat
}

type siteTypical struct {
	took, until time.Duration
}

// A Judge compares the stores of each site. The zero value is ready, and safe for concurrent use. Times are from any one clock.
type Judge struct {
	mu       sync.Mutex
	stores   map[uint32]*judged
	typicals [2][measures]siteTypical
}

// Hear takes the times in a store's heartbeat. A store that is new to the Judge starts with the marks that it has.
func (j *Judge) Hear(now time.Duration, store uint32, site int, has Marks, said *wire.StoreTimes) {
	j.mu.Lock()
	defer j.mu.Unlock()
	s := j.stores[store]
	if s == nil {
		if s = (&judged{site: site}); j.stores == nil {
			j.stores = map[uint32]*judged{}
		}
		j.stores[store] = s
		s.findings[puts], s.findings[reads] = finding{at: now, slowAt: now, slow: has.Writes}, finding{at: now, slowAt: now, slow: has.Reads}
	}
	j.noteSightings(said.GetForwards())
	times := [measures]time.Duration{puts: time.Duration(said.GetPuts()), streams: time.Duration(said.GetStreams()), reads: time.Duration(said.GetReads())}
	own := times[puts]
	if last := s.findings[puts]; own == 0 && now-last.at < comparable { // the sender's word of a put often comes a heartbeat later
		own = last.took
	}
	if len(s.sightings) > 0 && own > 0 {
		times[transit] = max(typical(s.sightings)-own, 1)
	}
	s.sightings = s.sightings[:0]
	for m, took := range times {
		f := &s.findings[m]
		if now-f.at >= evidenceLasts {
			*f = finding{}
		}
		if took > 0 {
			f.took, f.at, f.measured = took, now, true
			if usual := j.typicalAt(now, site, measure(m)); usual > 0 {
				f.weigh(usual, slack[m])
			}
		}
	}
}

func (j *Judge) noteSightings(forwards map[uint32]int64) {
	if len(forwards) > maxSightings {
		return
	}
	for id, took := range forwards {
		if s := j.stores[id]; s != nil && took > 0 && len(s.sightings) < maxSightings {
			s.sightings = append(s.sightings, time.Duration(took))
		}
	}
}

// typicalAt is zero unless two of the site's stores have been measured lately.
func (j *Judge) typicalAt(now time.Duration, site int, m measure) time.Duration {
	known := &j.typicals[site][m]
	if now < known.until {
		return known.took
	}
	var times []time.Duration
	for _, s := range j.stores {
		if f := s.findings[m]; s.site == site && f.measured && now-f.at < comparable {
			times = append(times, f.took)
		}
	}
	if *known = (siteTypical{until: now + siteTypicalLasts}); len(times) > 1 {
		known.took = typical(times)
	}
	return known.took
}

// Marks returns what a store should be marked with, or false if it has not been heard.
func (j *Judge) Marks(store uint32) (Marks, bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	s := j.stores[store]
	if s == nil {
		return Marks{}, false
	}
	f := &s.findings
	return Marks{Writes: f[puts].slow || f[streams].slow || f[transit].slow, Reads: f[reads].slow || f[transit].slow}, true
}
