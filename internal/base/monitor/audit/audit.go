// Package audit keeps a server's record of administrative acts, of refusals, and of what
// is discarded from a trash or a history, as lines of JSON in three files.
//
// Invariants:
//   - Recording never waits for the disk, and never fails its caller.
//   - Each of its files, with the one before it, takes at most twice fileBytes.
//   - Refusals are rate-limited for each peer. They and discards, which any user can cause,
//     are kept apart from acts, so no user can push an act out of the record.
//   - What is left out is counted, in the record and in a metric.
//
// No lock is held while another is taken.
package audit

import (
	"context"
	"encoding/json"
	"hash/maphash"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/twinfs/twinfs/internal/base/monitor"
)

// The record's files, in a node's data folder. When one is full it takes the suffix
// ".old", in place of the one before.
const (
	ActsFile     = "audit.log"
	RefusalsFile = "refusals.log"
	DiscardsFile = "discards.log"
)

const (
	fileBytes  = 64 << 20 // a first sync of 40,000 accounts writes about 20 MiB
	fieldBytes = 1 << 10
	actQueue   = 16384

	// Peers share this many token buckets, by the hash of their names.
	buckets     = 64
	bucketRate  = 1 // a second
	bucketBurst = 20
)

var entries = monitor.New.NewCounterVec(prometheus.CounterOpts{
	Name: "twinfs_audit_events_total", Help: "Administrative acts, refusals and discards, and whether the audit log took them.",
}, []string{"event", "outcome"})

// An Entry is one line of the record.
type Entry struct {
	Time time.Time `json:"time"`
	Who  string    `json:"who"` // a credential's holder or, without one, an address
	What string    `json:"what"`
	Names
	Error string `json:"error,omitempty"`
	// Skipped is how many entries were left out since the line before.
	Skipped uint64 `json:"skipped,omitempty"`

	lookUp func() Names // if set, the file's writer calls it
}

// Names are what the numbers in a request stood for when its line was written.
type Names struct {
	As    string `json:"as,omitempty"`    // the user whom a mount acted for
	User  string `json:"user,omitempty"`  // whose quota
	Group string `json:"group,omitempty"` // likewise
	Path  string `json:"path,omitempty"`
	To    string `json:"to,omitempty"` // the new name in a link or a rename
}

// A logFile is one of the files.
type logFile struct {
	fs          vfs.FS
	event, path string
	queue       chan Entry
	skipped     atomic.Uint64
}

type record struct {
	acts, refusals, discards *logFile
	seed                     maphash.Seed
	buckets                  [buckets]*rate.Limiter
}

var current atomic.Pointer[record]

// Start keeps the process's record in dir until stop is called. It touches dir only
// when there is something to write.
func Start(fs vfs.FS, dir string, log *slog.Logger) (stop func()) {
	r := &record{
		acts:     &logFile{fs: fs, event: "act", path: filepath.Join(dir, ActsFile), queue: make(chan Entry, actQueue)},
		refusals: &logFile{fs: fs, event: "refusal", path: filepath.Join(dir, RefusalsFile), queue: make(chan Entry, buckets*bucketBurst)},
		discards: &logFile{fs: fs, event: "discard", path: filepath.Join(dir, DiscardsFile), queue: make(chan Entry, actQueue)},
		seed:     maphash.MakeSeed(),
	}
	for i := range r.buckets {
		r.buckets[i] = rate.NewLimiter(bucketRate, bucketBurst)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var writers sync.WaitGroup
	writers.Go(func() { r.acts.keep(ctx, log) })
	writers.Go(func() { r.refusals.keep(ctx, log) })
	writers.Go(func() { r.discards.keep(ctx, log) })
	current.Store(r)
	return func() {
		current.Store(nil)
		cancel()
		writers.Wait()
	}
}

// Act records something that an administrator did, or with err, tried to do.
func Act(who, what string, err error) { ActOn(who, what, nil, err) }

// ActOn is Act with names. They are looked up later, so the caller does not wait for that.
func ActOn(who, what string, lookUp func() Names, err error) {
	if r := current.Load(); r != nil {
		r.acts.add(who, what, lookUp, err)
	}
}

// Discard records that something was deleted for good from a trash or a history, or with err, may have been.
func Discard(who, what string, lookUp func() Names, err error) {
	if r := current.Load(); r != nil {
		r.discards.add(who, what, lookUp, err)
	}
}

// Refusal records that a peer was not allowed something. It calls what only if the
// entry is kept.
func Refusal(who string, what func() string, why error) {
	RefusalOf(who, func() (string, func() Names) { return what(), nil }, why)
}

// RefusalOf is Refusal with names, which are looked up as ActOn's are.
func RefusalOf(who string, describe func() (what string, lookUp func() Names), why error) {
	switch r := current.Load(); {
	case r == nil:
	case r.buckets[maphash.String(r.seed, who)%buckets].Allow():
		what, lookUp := describe()
		r.refusals.add(who, what, lookUp, why)
	default:
		r.refusals.skip(1)
	}
}

func clip(text string) string { return text[:min(len(text), fieldBytes)] }

func (b *logFile) add(who, what string, lookUp func() Names, err error) {
	e := Entry{Time: time.Now().UTC(), Who: clip(who), What: clip(what), lookUp: lookUp}
	if err != nil {
		e.Error = clip(err.Error())
	}
	select {
	case b.queue <- e:
	default:
		b.skip(1)
	}
}

func (b *logFile) skip(n int) {
	b.skipped.Add(uint64(n))
	entries.WithLabelValues(b.event, "skipped").Add(float64(n))
}

func (b *logFile) keep(ctx context.Context, log *slog.Logger) {
	for failing := false; ctx.Err() == nil || len(b.queue) > 0; {
		select {
		case first := <-b.queue:
			err := b.write(first)
			if err != nil && !failing {
				log.Error("cannot write the audit log", "error", err)
			}
			failing = err != nil
		case <-ctx.Done():
		}
	}
}

// write appends an entry and those that are waiting behind it.
func (b *logFile) write(first Entry) error {
	const batch = 256
	first.Skipped = b.skipped.Swap(0)
	var lines []byte
	count := 0
	for e := first; ; e = <-b.queue {
		if e.lookUp != nil {
			e.Names = e.lookUp()
			e.Path, e.To = clip(e.Path), clip(e.To)
		}
		line, _ := json.Marshal(e) // an Entry always can be
		lines = append(append(lines, line...), '\n')
		count++
		if count == batch || len(b.queue) == 0 {
			break
		}
	}
	if err := appendTo(b.fs, b.path, lines); err != nil {
		b.skipped.Add(first.Skipped)
		b.skip(count)
		return err
	}
	entries.WithLabelValues(b.event, "recorded").Add(float64(count))
	return nil
}

// appendTo opens the file each time, so an operator may move it away at any moment.
func appendTo(fs vfs.FS, path string, lines []byte) error {
	if info, err := fs.Stat(path); err == nil && info.Size()+int64(len(lines)) > fileBytes {
		if err := fs.Rename(path, path+".old"); err != nil {
			return err
		}
	}
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	if fd := file.Fd(); fd != vfs.InvalidFd {
		// A vfs.FS takes no mode, and an operator may have made the folder readable to all.
		if err := syscall.Fchmod(int(fd), 0o600); err != nil {
			return err
		}
	}
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if _, err := file.WriteAt(lines, info.Size()); err != nil {
		return err
	}
	return file.Sync()
}
