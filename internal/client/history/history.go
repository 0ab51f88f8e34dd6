// Package history makes sense of what a project keeps of its past: it lists a directory's earlier
// files, says what the directory held at a given time, and puts a tree back as it was then.
// The mount and the Go package share it. See journal/113-earlier-versions.md.
//
// Invariants:
//   - What it shows for a time never has bytes that were saved after that time.
//   - What it cannot show of a time is listed all the same, or else has a stand-in.
//   - A label leads to the same bytes for as long as they are kept.
//   - It has no rights of its own: the servers judge every request.
package history

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// DirName is the hidden directory in which a mount shows the history of the one that it is in.
const DirName = ".twinfs-versions"

// OnlyPresent is a time since which no entry has ended.
const OnlyPresent = math.MaxInt64

// Ask sends a request on behalf of the one who is asking.
type Ask func(context.Context, *wire.Request) (*wire.Reply, error)

// A Directory is some of one directory's history.
type Directory struct {
	Entries []*wire.HistoryEntry // the present ones, and then the former ones by name and time
	Since   int64                // as in wire.HistoryPage
	Trash   bool
	Partial bool // it is deleted, and some of its files may not have been kept
	Stale   bool
}

// Read fetches the entries that had not ended by a time: all, or those of one name.
func Read(ctx context.Context, ask Ask, dir *wire.Ref, name string, since int64) (*Directory, error) {
	return readUntil(ctx, ask, &wire.HistoryQuery{Dir: dir, Name: []byte(name), Since: since}, func(*Directory) bool { return false })
}

func readUntil(ctx context.Context, ask Ask, query *wire.HistoryQuery, enough func(*Directory) bool) (*Directory, error) {
	d := new(Directory)
	for {
		reply, err := ask(ctx, &wire.Request{Op: &wire.Request_HistoryQuery{HistoryQuery: query}})
		if err != nil {
			return nil, err
		}
		page := reply.History
		d.Entries, d.Since, d.Trash, d.Stale = append(d.Entries, page.GetEntries()...), page.GetSince(), page.GetTrash(), d.Stale || reply.Stale
		d.Partial = page.GetPartial()
		if len(page.GetNext()) == 0 || enough(d) {
			return d, nil
		}
		query = &wire.HistoryQuery{Dir: query.Dir, Name: query.Name, Since: query.Since, From: page.Next}
	}
}

// endsAfter reports whether the last entry that has been read ended after a time.
func (d *Directory) endsAfter(t int64) bool {
	return len(d.Entries) > 0 && d.Entries[len(d.Entries)-1].Until > t
}

// Replaced returns the entries that lost their name to another file in one step, if a file has that name still.
func (d *Directory) Replaced() map[*wire.HistoryEntry]bool {
	type beginning struct {
		name string
		at   int64
	}
	present, began := map[string]bool{}, map[beginning]bool{}
	for _, e := range d.Entries {
		if name := string(e.Name); !isDir(e.Attr) && (e.Until == 0 || e.From < e.Until) {
			present[name], began[beginning{name, e.From}] = present[name] || e.Until == 0, true
		}
	}
	replaced := map[*wire.HistoryEntry]bool{}
	for _, e := range d.Entries {
		if name := string(e.Name); e.Removed && present[name] && began[beginning{name, e.Until}] {
			replaced[e] = true
		}
	}
	return replaced
}

// A File is a file of any type, with the contents that it had at some time.
type File struct {
	Entry *wire.HistoryEntry
	Attr  *wire.Attr // as it was
	// Version is zero if those are the contents that it still has, or if it had never been saved.
	Version int64
}

// Name returns the name that it had.
func (f File) Name() string { return string(f.Entry.Name) }

// Deleted reports whether the file is in the trash.
func (f File) Deleted() bool { return f.Entry.Attr.GetNlink() == 0 }

func isDir(a *wire.Attr) bool { return a.GetMode()&syscall.S_IFMT == syscall.S_IFDIR }

// An Earlier is what a name had until it was changed, replaced or removed.
type Earlier struct {
	File
	From, Until int64
	By          uint32
}

// A label has no colon, which tar, scp and rsync would take for a host's. It sorts by time.
const labelTime = "2006-01-02T15.04.05.000Z"

// Label returns the name, an "@", and the time at which it ended.
func (e Earlier) Label() string {
	return e.Name() + "@" + time.Unix(0, e.Until).UTC().Format(labelTime)
}

// SplitLabel is the inverse of Label.
func SplitLabel(label string) (name string, until time.Time, ok bool) {
	at := strings.LastIndexByte(label, '@')
	until, err := time.Parse(labelTime, label[at+1:])
	if at < 1 || err != nil || !wire.PlainName([]byte(label[:at])) {
		return "", time.Time{}, false
	}
	return label[:at], until, true
}

// Earlier lists what the directory's names once had, by label. It leaves out empty versions,
// and the last contents of names that were only ever renamed away, as those of temporary files are.
func (d *Directory) Earlier() []Earlier {
	lasting := map[string]bool{}
	for _, e := range d.Entries {
		lasting[string(e.Name)] = lasting[string(e.Name)] || e.Until == 0 || e.Removed
	}
	type contents struct {
		name            string
		ino, generation uint64
	}
	listed := map[contents]bool{}
	for _, e := range d.Entries { // what a name has now is not an earlier version of it
		if e.Until == 0 {
			listed[contents{string(e.Name), e.Attr.GetIno(), e.Attr.GetGeneration()}] = true
		}
	}
	all := d.labelled()
	slices.Reverse(all) // what a name has had twice is listed by the last time
	all = slices.DeleteFunc(all, func(e Earlier) bool {
		// What was overwritten under a name may be listed under no other.
		if overwritten := e.Version == e.Until && e.Until > e.Entry.From; !lasting[e.Name()] && !overwritten {
			return true
		}
		same := contents{e.Name(), e.Attr.Ino, e.Attr.Generation}
		twice := listed[same]
		listed[same] = true
		return twice || e.Version != 0 && e.Attr.Size == 0
	})
	slices.Reverse(all)
	return all
}

// labelled returns all that has a label. Of those that ended in the same millisecond, that is the one which lasted.
func (d *Directory) labelled() (all []Earlier) {
	formers := map[string][]*wire.HistoryEntry{}
	for _, e := range d.Entries {
		if e.Until != 0 {
			formers[string(e.Name)] = append(formers[string(e.Name)], e)
		}
	}
	for _, e := range d.Entries {
		if e.Attr == nil || isDir(e.Attr) && e.Attr.Nlink > 0 {
			continue
		}
		// A file brings its past to a new name, but not into the time when the name was another's.
		taken := takenUntil(formers[string(e.Name)], e)
		for _, v := range e.Versions {
			switch earlier := (Earlier{File{e, v.Attr, v.Until}, v.From, v.Until, v.By}); {
			case v.Attr == nil, v.Until <= taken:
			case e.Until == 0 || v.Until <= e.Until:
				all = append(all, earlier)
			case v.From <= e.Until: // it lost the name first
				earlier.Until, earlier.By = e.Until, e.By
				all = append(all, earlier)
			}
		}
		// A deleted file may be written through a descriptor. But what it got after a restore belongs to a later entry.
		if e.Until != 0 && (e.Saved <= e.Until || e.Removed && e.Attr.Nlink == 0 && e.Born <= e.Until) {
			all = append(all, Earlier{File{e, e.Attr, 0}, max(e.From, e.Saved), e.Until, e.By})
		}
	}
	const milli = int64(time.Millisecond)
	byLabel := func(a, b Earlier) int {
		return cmp.Or(cmp.Compare(a.Name(), b.Name()), cmp.Compare(a.Until/milli, b.Until/milli))
	}
	// A restore ends a version at the moment that it gives the file a name, so the name's time counts too.
	hadName := func(e Earlier) int64 { return max(e.From, e.Entry.From) }
	slices.SortFunc(all, func(a, b Earlier) int {
		return cmp.Or(byLabel(a, b), cmp.Compare(hadName(a), hadName(b)), cmp.Compare(a.From, b.From))
	})
	return slices.CompactFunc(all, func(a, b Earlier) bool { return byLabel(a, b) == 0 })
}

// takenUntil returns when another file last had an entry's name before it, or zero.
// It is given the name's former entries, in the order of their ends.
func takenUntil(formers []*wire.HistoryEntry, e *wire.HistoryEntry) int64 {
	if len(e.Versions) == 0 {
		return 0
	}
	before, _ := slices.BinarySearchFunc(formers, e.From, func(other *wire.HistoryEntry, from int64) int { return cmp.Compare(other.From, from) })
	for _, other := range slices.Backward(formers[:before]) {
		if other.Attr.GetIno() != e.Attr.Ino {
			return min(other.Until, e.From)
		}
	}
	return 0
}

var errNoLabel = wire.Errorf(wire.NotFound, "there is no such earlier version")

// Find returns what has a label in a directory.
func Find(ctx context.Context, ask Ask, dir *wire.Ref, label string) (found Earlier, stale bool, err error) {
	name, until, ok := SplitLabel(label)
	if !ok {
		return Earlier{}, false, errNoLabel
	}
	search := func(d *Directory) bool {
		all := d.labelled()
		i := slices.IndexFunc(all, func(e Earlier) bool { return time.Unix(0, e.Until).Truncate(time.Millisecond).Equal(until) })
		if i >= 0 {
			found = all[i]
		}
		return i >= 0
	}
	query := &wire.HistoryQuery{Dir: dir, Name: []byte(name), Since: until.UnixNano()}
	d, err := readUntil(ctx, ask, query, func(d *Directory) bool { return d.endsAfter(until.Add(time.Millisecond).UnixNano()) && search(d) })
	if err != nil {
		return Earlier{}, false, err
	}
	if ok := search(d); !ok {
		return Earlier{}, d.Stale, errNoLabel
	}
	return found, d.Stale, nil
}

// LastRemoved returns, of each name, the file that was deleted last. One that has been deleted for good has no Attr.
func (d *Directory) LastRemoved() (files []File) {
	withheld := false
	for _, e := range d.Entries {
		switch n := len(files); {
		case !e.Removed:
			continue
		case len(e.Name) == 0:
			withheld = true
			continue
		case n > 0 && files[n-1].Name() == string(e.Name):
			files = files[:n-1]
		}
		if e.Attr.GetNlink() > 0 { // it lives on under another name, and may have changed there
			files = append(files, contentsAt(e, e.Until).File)
		} else {
			files = append(files, File{e, e.Attr, 0})
		}
	}
	if d.Partial {
		files = standIn(files, notKeptName)
	}
	if withheld {
		files = standIn(files, WithheldName)
	}
	return files
}

// FilesAt is At, as a listing. A file whose contents of that time were not kept has no Attr.
func (d *Directory) FilesAt(t int64) (files []File) {
	then, withheld := d.At(t)
	for _, one := range then {
		if one.Availability == Older {
			one.File = File{Entry: one.Entry}
		}
		files = append(files, one.File)
	}
	if withheld > 0 {
		files = standIn(files, WithheldName)
	}
	return files
}

// These names stand in a listing for files whose own names cannot be shown. Like every file that cannot be had,
// they have no Attr. So a program that copies the directory copies the rest, and fails.
const (
	WithheldName = "WITHHELD-files-of-other-users"
	inDoubtName  = "WITHHELD-journals-in-doubt"
	notKeptName  = "NOT-KEPT-any-other-files"
)

// IsStandIn reports whether a name may be one of those.
func IsStandIn(name string) bool {
	name = strings.TrimRight(name, "+")
	return name == WithheldName || name == notKeptName || name == inDoubtName
}

func standIn(files []File, name string) []File {
	for slices.ContainsFunc(files, func(f File) bool { return f.Name() == name }) {
		name += "+"
	}
	return append(files, File{Entry: &wire.HistoryEntry{Name: []byte(name)}})
}
