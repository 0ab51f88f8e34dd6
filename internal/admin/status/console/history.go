package console

import (
	"time"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	keptSamples = 600
	// A rate spans this many polls, since stores report their traffic only about
	// once in each.
	ratePolls = 3
)

// A sample is one moment of the plots.
type sample struct {
	Time   int64       `json:"t"` // Unix milliseconds
	Mode   status.Mode `json:"mode"`
	AtRisk uint64      `json:"at_risk"`         // files
	Rates  *rates      `json:"rates,omitempty"` // nil if no primary gave two readings
}

type rates struct {
	Saves float64    `json:"saves"`
	P50   float64    `json:"p50,omitempty"` // seconds
	P99   float64    `json:"p99,omitempty"`
	Link  [2]float64 `json:"link"` // bytes, by the site that sent them
}

type reading struct {
	at time.Time
	*wire.Traffic
}

// history turns a primary's totals into rates. A slice of its samples stays valid:
// they are only ever appended to.
type history struct {
	readings []reading // all from one life of one server
	samples  []sample
}

func (h *history) add(now time.Time, r *status.Report) {
	s := sample{Time: now.UnixMilli(), Mode: r.Mode, AtRisk: r.SingleSiteFiles}
	if len(h.readings) > 0 && h.readings[0].Boot != r.Traffic.GetBoot() {
		h.readings = nil
	}
	if r.Traffic != nil {
		latest := reading{now, r.Traffic}
		if len(h.readings) > 0 {
			s.Rates = between(h.readings[0], latest)
		}
		h.readings = appendWithin(h.readings, latest, ratePolls)
	}
	h.samples = appendWithin(h.samples, s, keptSamples)
}

func appendWithin[T any](list []T, next T, most int) []T {
	return append(list[max(0, len(list)+1-most):], next)
}

func between(a, b reading) *rates {
	seconds := b.at.Sub(a.at).Seconds()
	if seconds <= 0 || len(a.SavesWithin) != len(b.SavesWithin) || len(a.LinkBytes) != 2 || len(b.LinkBytes) != 2 {
		return nil
	}
	r := &rates{Saves: float64(b.Saves-a.Saves) / seconds}
	for site := range r.Link {
		r.Link[site] = float64(b.LinkBytes[site]-a.LinkBytes[site]) / seconds
	}
	if r.Saves > 0 {
		r.P50, r.P99 = quantile(a, b, 0.5), quantile(a, b, 0.99)
	}
	return r
}

// quantile estimates, as Prometheus does, from the saves between two readings. It
// is at most the last bucket's bound.
func quantile(a, b reading, q float64) float64 {
	rank := q * float64(b.Saves-a.Saves)
	var lower, below float64
	for i, bucket := range b.SavesWithin {
		count := float64(bucket.Count - a.SavesWithin[i].Count)
		if count >= rank {
			return lower + (bucket.Seconds-lower)*(rank-below)/(count-below)
		}
		lower, below = bucket.Seconds, count
	}
	return lower
}
