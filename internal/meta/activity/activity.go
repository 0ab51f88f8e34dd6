// Package activity counts what each client has lately asked of one metadata server, for `twinfs top`.
//
// Invariants:
//   - Memory is bounded. An account that makes up users or machines loses its own detail, and nobody else's.
//   - Nothing here reads a clock.
package activity

import (
	"strings"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// Counts are kept in slices of time. A report covers all of those, of which the newest is still filling.
	slice  = 10 * time.Second
	slices = 7
	// maxDetail is how many users, machines and mounts of one account a slice tells apart.
	maxDetail = 4096
)

// A Source is where a request came from.
type Source struct {
	Account string // as in "user/ada" or "centre/harwell"
	UID     uint32 // that a centre or an administrator named
	Machine string // its address; empty for an account's requests beyond maxDetail
	Mount   string // what a mount calls itself; see MountName
}

// maxMountName, with maxReported, keeps a report within one message.
const maxMountName = 80

// MountName makes what a client has sent fit to keep and to report. A long name loses its middle.
func MountName(sent string) string {
	if len(sent) > maxMountName {
		sent = sent[:maxMountName/2] + "..." + sent[len(sent)-maxMountName/2+3:]
	}
	return strings.ToValidUTF8(sent, "?")
}

// Counts are of answered requests. Bytes and Deletions are only of those that succeeded.
type Counts struct{ Requests, Bytes, Deletions uint64 }

// Add adds d to c.
func (c *Counts) Add(d Counts) {
	c.Requests, c.Bytes, c.Deletions = c.Requests+d.Requests, c.Bytes+d.Bytes, c.Deletions+d.Deletions
}

// Of returns what one request counts for.
func Of(req *wire.Request, failure *wire.Failure) Counts {
	c := Counts{Requests: 1}
	if failure != nil {
		return c
	}
	for _, u := range wire.SaveIn(req).GetUploads() {
		c.Bytes += min(u.GetSize(), wire.MaxBlob)
	}
	if req.GetRemove() != nil || req.GetTrashChange().GetDiscard() || req.GetVersionChange().GetDiscard() {
		c.Deletions = 1
	}
	return c
}

// A Table is safe for concurrent use. The zero value is empty.
type Table struct {
	mu     sync.Mutex
	slices [slices]sliceCounts
}

type sliceCounts struct {
	number  int64 // of slices since time zero
	counts  map[Source]*Counts
	details map[string]int // by account
}

// Note counts a request.
func (t *Table) Note(now time.Duration, from Source, c Counts) {
	t.mu.Lock()
	defer t.mu.Unlock()
	number := int64(now / slice)
	s := &t.slices[number%slices]
	if s.counts == nil || s.number != number {
		*s = sliceCounts{number, map[Source]*Counts{}, map[string]int{}}
	}
	sum := s.counts[from]
	if sum == nil && s.details[from.Account] >= maxDetail {
		from = Source{Account: from.Account}
		sum = s.counts[from]
	}
	if sum == nil {
		sum = new(Counts)
		s.counts[from] = sum
		s.details[from.Account]++
	}
	sum.Add(c)
}

// LastMinute returns the counts of the last 60 to 70 seconds.
func (t *Table) LastMinute(now time.Duration) map[Source]Counts {
	sums := map[Source]Counts{}
	for i := range t.slices {
		t.mu.Lock()
		if s := &t.slices[i]; s.number > int64(now/slice)-slices {
			for from, c := range s.counts {
				sum := sums[from]
				sum.Add(*c)
				sums[from] = sum
			}
		}
		t.mu.Unlock()
	}
	return sums
}

// maxReported keeps a report within one message.
const maxReported = 50_000

// Report is LastMinute as it crosses the network. If there are too many sources, the quiet ones are summed by account.
func (t *Table) Report(now time.Duration) (report []*wire.Activity) {
	sums := t.LastMinute(now)
	for quiet := uint64(2); len(sums) > maxReported && quiet != 0; quiet <<= 2 {
		for from, c := range sums {
			if rest := (Source{Account: from.Account}); from != rest && c.Requests < quiet {
				c.Add(sums[rest])
				sums[rest] = c
				delete(sums, from)
			}
		}
	}
	for from, c := range sums {
		report = append(report, &wire.Activity{
			Account: from.Account, Uid: from.UID, Machine: from.Machine, Mount: from.Mount,
			Requests: c.Requests, Bytes: c.Bytes, Deletions: c.Deletions,
		})
	}
	return report
}
