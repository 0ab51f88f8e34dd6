package job

import (
	"fmt"
	"math"
	"slices"
)

// hardware is what all the machines' probes found together. A figure that none measured is zero.
type hardware struct{ roundTrip, network, disks float64 }

// hardwareOf takes each machine's best, since the limit is what it could do.
func hardwareOf(probes []Probe) (h hardware) {
	var trips []float64
	network, disk := map[string]float64{}, map[string]float64{}
	for _, p := range probes {
		if p.RoundTrip > 0 {
			trips = append(trips, p.RoundTrip)
		}
		network[p.Machine], disk[p.Machine] = max(network[p.Machine], p.Network), max(disk[p.Machine], p.Disk)
	}
	for machine := range network {
		h.network, h.disks = h.network+network[machine], h.disks+disk[machine]
	}
	if slices.Sort(trips); len(trips) > 0 {
		h.roundTrip = trips[len(trips)/2]
	}
	return h
}

// limit returns the least time in which a phase's files could have been saved or read, and how that was counted.
// It is the greatest of several bounds. Processors are not among them: their work is what a design can change.
func (h hardware) limit(parts []Part) (least float64, counted string) {
	counted = "nothing was probed"
	bound := func(seconds float64, format string, args ...any) {
		if seconds > least {
			least, counted = seconds, fmt.Sprintf(format, args...)
		}
	}
	// From a centre, a save goes to one site, on to the other, and back. A mount may fetch files before they are asked for.
	const trips = 1.5
	reads, copies, bytes, ms := parts[0].Reads != "", 2.0, 0.0, h.roundTrip*1000
	if reads {
		copies = 1
	}
	for _, p := range parts {
		bytes += float64(p.Bytes)
		turns, rests := math.Ceil(float64(p.Files)/float64(p.Workers)), ""
		if p.Pause > 0 {
			rests = fmt.Sprintf(", and a pause of %g s before each file", p.Pause)
		}
		if reads {
			bound(h.roundTrip+turns*p.Pause, "one round trip of %.1f ms%s", ms, rests)
		} else {
			bound(turns*(trips*h.roundTrip+p.Pause), "%.0f files in turn, each %g round trips of %.1f ms%s", turns, trips, ms, rests)
		}
		if p.Rate > 0 {
			bound(float64(p.Files-1)/p.Rate+trips*h.roundTrip, "the last file falls due then, and takes %g round trips of %.1f ms", trips, ms)
		}
	}
	if h.network > 0 {
		bound(copies*bytes/h.network, "%g x %.0f MB, at the %.0f MB/s that plain TCP carried to the stores", copies, bytes/1e6, h.network/1e6)
	}
	if h.disks > 0 && !reads { // a read may be served from memory
		bound(copies*bytes/h.disks, "%g x %.0f MB, at the %.0f MB/s that the disks wrote and synced", copies, bytes/1e6, h.disks/1e6)
	}
	return least, counted
}
