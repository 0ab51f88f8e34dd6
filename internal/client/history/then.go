package history

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// An Availability says how much is known of what a name had at some time.
type Availability int

const (
	// Unchanged means that the file still has those contents, or is of a type that has none.
	Unchanged Availability = iota
	// Kept means that they are in a version.
	Kept
	// Older means that the file was changing too fast for them to be kept. The version is the one before.
	Older
	// Empty means that the file had been made, and not yet saved.
	Empty
	// Lost means that the file or the version has been deleted for good, or is not the caller's to see.
	Lost
)

// A Then is what a name had at some time. It has no Attr if that is Lost.
type Then struct {
	File
	Availability Availability
}

// Covers fails unless the directory's history is whole from a time on.
func (d *Directory) Covers(t int64) error {
	switch {
	case d.Since == 0:
		return wire.Errorf(wire.NotFound, "earlier versions are not kept here")
	case t < d.Since:
		since := time.Unix(0, d.Since).Truncate(time.Second).Add(time.Second)
		return wire.Errorf(wire.NotFound, "earlier versions here go back only to %s", since.Format(time.RFC3339))
	}
	return nil
}

// At returns what the directory's names had at a time, in order, and how many more are not the caller's to see.
func (d *Directory) At(t int64) (files []Then, withheld int) {
	for _, e := range d.Entries {
		switch {
		case t < e.From || e.Until != 0 && t >= e.Until:
		case len(e.Name) == 0:
			withheld++
		default:
			files = append(files, contentsAt(e, t))
		}
	}
	slices.Reverse(files) // an entry that ended while they were read came twice, and the later is right
	slices.SortStableFunc(files, func(a, b Then) int { return cmp.Compare(a.Name(), b.Name()) })
	return slices.CompactFunc(files, func(a, b Then) bool { return a.Name() == b.Name() }), withheld
}

func contentsAt(e *wire.HistoryEntry, t int64) Then {
	switch {
	case e.Attr == nil:
		return Then{File{Entry: e}, Lost}
	case e.Saved <= t:
		return Then{File{e, e.Attr, 0}, Unchanged}
	case e.Filled > t:
		empty := e.Attr.CloneVT()
		empty.Size, empty.Stored, empty.Generation, empty.Mtime = 0, 0, 0, min(e.Born, t)
		empty.Digests = nil
		return Then{File{e, empty, 0}, Empty}
	}
	for _, v := range slices.Backward(e.Versions) {
		switch {
		case v.From > t:
		case v.Attr == nil:
			return Then{File{Entry: e}, Lost}
		case t < v.Until:
			return Then{File{e, v.Attr, v.Until}, Kept}
		default:
			return Then{File{e, v.Attr, v.Until}, Older}
		}
	}
	return Then{File{Entry: e}, Lost}
}

// ReadAt is Read, for what one name had at a time. It stops as soon as that is known.
func ReadAt(ctx context.Context, ask Ask, dir *wire.Ref, name string, t int64) (*Directory, error) {
	return readUntil(ctx, ask, &wire.HistoryQuery{Dir: dir, Name: []byte(name), Since: t}, func(d *Directory) bool { return d.endsAfter(t) })
}

// ParseTime reads a time such as 2027-01-05, 2027-01-05T09:30 or "2027-01-05 09:30:15.5", or that of a label.
// It is local unless it ends in Z or an offset.
func ParseTime(text string) (t time.Time, ok bool) {
	text = strings.Replace(text, " ", "T", 1)
	for _, clock := range []string{"", "T15:04", "T15:04:05", "T15.04", "T15.04.05"} {
		for _, zone := range []string{"", "Z07:00", "Z0700"} {
			if t, err := time.ParseInLocation(time.DateOnly+clock+zone, text, time.Local); err == nil {
				return t, t.Year() > 1970 && t.Year() < 2262 // which nanoseconds can count
			}
		}
	}
	return time.Time{}, false
}
