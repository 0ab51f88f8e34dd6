package job

import (
	"cmp"
	"maps"
	"slices"
	"strings"
)

// A MachineUse is how a machine spent a span of time.
type MachineUse struct {
	Machine string `json:"machine"`
	Roles   string `json:"roles"`
	Cores   int    `json:"cores"`

	// Shares of its processors, which add up to one. Sending is the time of network interrupts or of a tunnel,
	// whichever is greater, since the kernel counts some in both. What a program's own calls cost is Computing.
	Computing float64 `json:"computing"`
	Sending   float64 `json:"sending"`
	OnDisk    float64 `json:"on_disk"`
	Waiting   float64 `json:"waiting"`
	Stolen    float64 `json:"stolen"`

	DiskBusy float64 `json:"disk_busy"` // a share of the time
	// Bytes a second.
	Received float64 `json:"received"`
	Sent     float64 `json:"sent"`
	Written  float64 `json:"written"`
}

// A ProcessUse is how a node or a mount spent a span of time.
type ProcessUse struct {
	Name      string  `json:"name"`
	Role      string  `json:"role"` // "primary" if it was that at any time
	Cores     float64 `json:"cores"`
	Memory    float64 `json:"memory"`    // the most, in bytes
	Sequencer float64 `json:"sequencer"` // a share of the time
}

const rolePrimary = "primary"

func byMachine(samples []Sample) map[string][]Sample {
	machines := map[string][]Sample{}
	for _, s := range slices.SortedFunc(slices.Values(samples), func(a, b Sample) int { return cmp.Compare(a.At, b.At) }) {
		machines[s.Machine] = append(machines[s.Machine], s)
	}
	return machines
}

// eachStep visits the steps between samples that fall in a span, each with the share of it that does.
// It returns how many seconds of the span they cover.
func eachStep(samples []Sample, from, to float64, visit func(a, b *Sample, share float64)) (covered float64) {
	for i := 1; i < len(samples); i++ {
		a, b := &samples[i-1], &samples[i]
		if inside := min(b.At, to) - max(a.At, from); inside > 0 {
			visit(a, b, inside/(b.At-a.At))
			covered += inside
		}
	}
	return covered
}

// useOf has no cores if the machine was not watched then.
func useOf(samples []Sample, from, to float64) MachineUse {
	var u MachineUse
	var busy, interrupts, tunnel float64
	covered := eachStep(samples, from, to, func(a, b *Sample, share float64) {
		grow := func(sum *float64, before, after float64) { *sum += max(after-before, 0) * share }
		u.Machine, u.Cores = b.Machine, b.Cores
		grow(&busy, a.Busy, b.Busy)
		grow(&interrupts, a.Interrupts, b.Interrupts)
		grow(&tunnel, a.Tunnel, b.Tunnel)
		grow(&u.OnDisk, a.ForDisk, b.ForDisk)
		grow(&u.Waiting, a.Idle, b.Idle)
		grow(&u.Stolen, a.Stolen, b.Stolen)
		grow(&u.DiskBusy, a.DiskBusy, b.DiskBusy)
		grow(&u.Received, a.Received, b.Received)
		grow(&u.Sent, a.Sent, b.Sent)
		grow(&u.Written, a.Written, b.Written)
	})
	all := busy + u.OnDisk + u.Waiting + u.Stolen
	if all == 0 {
		return MachineUse{}
	}
	u.Sending = min(max(interrupts, tunnel), busy)
	u.Computing = busy - u.Sending
	for _, share := range []*float64{&u.Computing, &u.Sending, &u.OnDisk, &u.Waiting, &u.Stolen} {
		*share /= all
	}
	for _, rate := range []*float64{&u.DiskBusy, &u.Received, &u.Sent, &u.Written} {
		*rate /= covered
	}
	return u
}

// processesOf gives each process's use over the part of a span in which it answered.
func processesOf(samples []Sample, from, to float64) (uses []ProcessUse) {
	sums, answered := map[string]ProcessUse{}, map[string]float64{}
	eachStep(samples, from, to, func(a, b *Sample, share float64) {
		for name, now := range b.Processes {
			before, ok := a.Processes[name]
			if !ok || now.Busy < before.Busy { // it was started again
				continue
			}
			u := sums[name]
			if u.Name, u.Role = name, cmp.Or(u.Role, now.Role); now.Primary {
				u.Role = rolePrimary
			}
			u.Cores += (now.Busy - before.Busy) * share
			u.Sequencer += max(now.Sequencer-before.Sequencer, 0) * share
			u.Memory = max(u.Memory, now.Memory)
			sums[name] = u
			answered[name] += (b.At - a.At) * share
		}
	})
	for _, name := range slices.Sorted(maps.Keys(sums)) {
		u := sums[name]
		u.Cores, u.Sequencer = u.Cores/answered[name], u.Sequencer/answered[name]
		uses = append(uses, u)
	}
	return uses
}

func useOfAll(machines map[string][]Sample, from, to float64) (uses []MachineUse, processes []ProcessUse) {
	for _, name := range slices.Sorted(maps.Keys(machines)) {
		u, its := useOf(machines[name], from, to), processesOf(machines[name], from, to)
		if u.Cores == 0 {
			continue
		}
		roles := map[string]bool{}
		for _, p := range its {
			roles[p.Role] = true
		}
		if u.Roles = cmp.Or(strings.Join(slices.Sorted(maps.Keys(roles)), ", "), "no node"); len(roles) > 2 {
			u.Roles = "many roles"
		}
		uses, processes = append(uses, u), append(processes, its...)
	}
	return uses, processes
}

// failovers finds the moments at which a server that had been a follower was first seen as the primary.
func failovers(machines map[string][]Sample) (faults []Fault) {
	for _, samples := range machines {
		followed := map[string]bool{}
		for _, s := range samples {
			for name, p := range s.Processes {
				if p.Primary && followed[name] {
					faults = append(faults, Fault{s.At, name + " had become the primary"})
				}
				followed[name] = !p.Primary
			}
		}
	}
	return faults
}
