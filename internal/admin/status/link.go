package status

import (
	"fmt"
	"strings"

	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/net/pace"
)

const mostShareRows = 5

// Link is who is using the link, and on what terms.
type Link struct {
	RepairPercent int         `json:"repair_percent"`
	Ceiling       uint64      `json:"ceiling_bytes_per_s,omitempty"`
	Directions    []Direction `json:"directions"` // those in use
}

// Direction is one way across the link. It leaves out the journal.
type Direction struct {
	From string `json:"from"`
	To   string `json:"to"`
	// ToClients says that the site is down, so this is what the clients which prefer it read from the other.
	// They may be at that site or at a centre. A store cannot tell, and paces both as if their bytes crossed.
	ToClients      bool    `json:"to_clients,omitempty"`
	BytesPerSecond float64 `json:"bytes_per_s"`
	QueueMs        float64 `json:"queue_ms"`
	Full           bool    `json:"full"`
	Shares         []Share `json:"shares"` // the largest first
}

// Share is one user's traffic of one class.
type Share struct {
	Class          string  `json:"class"`
	UID            uint32  `json:"uid"`
	BytesPerSecond float64 `json:"bytes_per_s"`
	WaitingFiles   int     `json:"waiting_files"`
}

// link needs the voters in r.
func (s *survey) link(r *Report) Link {
	policy := s.best.GetLinkPolicy()
	l := Link{RepairPercent: int(pace.RepairPercent(policy)), Ceiling: policy.GetCeiling(), Directions: []Direction{}}
	for _, use := range s.best.GetLinkUse() {
		d := Direction{
			From: s.grid.Sites[use.From%2], To: s.grid.Sites[1-use.From%2],
			QueueMs: float64(use.QueueNanos/1e3) / 1e3, Full: use.Full >= pace.FullFrom,
		}
		d.ToClients = r.down(d.To)
		for _, share := range use.Shares {
			d.BytesPerSecond += share.BytesPerSecond
			d.Shares = append(d.Shares, Share{pace.Class(share.Class).String(), share.User, share.BytesPerSecond, int(share.WaitingFiles)})
		}
		l.Directions = append(l.Directions, d)
	}
	return l
}

// Lines describes the link for people, or is empty if it is idle.
func (l Link) Lines() (lines []string) {
	for _, d := range l.Directions {
		state := "saves do not wait for a turn"
		to := d.To
		switch {
		case d.ToClients:
			to, state = "clients that prefer "+d.To, "these are reads, and cross the link only for a client at that site"
		case d.Full && l.Ceiling > 0 && d.BytesPerSecond > 0.9*float64(l.Ceiling):
			state = "at the operator's ceiling, so saves wait their turn"
		case d.Full:
			state = "full, so saves wait their turn"
		}
		lines = append(lines, fmt.Sprintf("%s to %s: %s a second, queue %.0f ms; %s", d.From, to, human.Bytes(uint64(d.BytesPerSecond)), d.QueueMs, state))
		for _, share := range d.Shares[:min(len(d.Shares), mostShareRows)] {
			lines = append(lines, fmt.Sprintf("%5.0f%%  %s", 100*share.BytesPerSecond/max(d.BytesPerSecond, 1), share.describe(l.RepairPercent)))
		}
	}
	return lines
}

func (s Share) describe(repairPercent int) string {
	switch s.Class {
	case pace.Repair.String():
		return fmt.Sprintf("repair, which is promised %d%%", repairPercent)
	case pace.Awaited.String():
		return "copies and metadata that are being waited for"
	}
	var text strings.Builder
	fmt.Fprintf(&text, "%s files of uid %d", s.Class, s.UID)
	if s.WaitingFiles > 0 {
		fmt.Fprintf(&text, ", with %s in line", human.Count(s.WaitingFiles, "file"))
	}
	return text.String()
}

// repairRate returns how many bytes repair sends across the link in a second.
func (l Link) repairRate() (rate float64) {
	for _, d := range l.Directions {
		for _, share := range d.Shares {
			if share.Class == pace.Repair.String() {
				rate += share.BytesPerSecond
			}
		}
	}
	return rate
}
