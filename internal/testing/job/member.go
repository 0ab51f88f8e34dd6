package job

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"github.com/twinfs/twinfs/internal/base/stages"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/testing/bench"
)

// A Member is one mount's share of a job. In the job's folder, each phase has a folder with:
//
//	met/RANK-TIME   when each member was ready
//	logs/RANK       what each saved, for its reader
//	files/          those files
type Member struct {
	Folder      string // the job's, under this member's mount
	Rank, Ranks int
	Machine     string
	Patience    time.Duration // for the others to come
	Results     *Recorder
}

const (
	// notice is the time from the last member's coming to the start.
	notice   = 2 * time.Second
	meetPoll = 200 * time.Millisecond
)

var phaseName = regexp.MustCompile(`^\w[\w.-]{0,63}$`)

// CheckName refuses a phase's name that could not be a folder's.
func CheckName(phase string) error {
	if !phaseName.MatchString(phase) {
		return fmt.Errorf("%q cannot name a phase; use up to 64 letters, digits, dots and dashes", phase)
	}
	return nil
}

// enter makes a phase's folders, unless another member has.
func (m *Member) enter(phase string) error {
	if m.Rank < 0 || m.Rank >= m.Ranks {
		return fmt.Errorf("there is no rank %d among %d; they count from 0", m.Rank, m.Ranks)
	}
	err := CheckName(phase)
	for _, name := range []string{"met", "logs", "files"} {
		if err == nil {
			err = os.MkdirAll(filepath.Join(m.Folder, phase, name), 0o755)
		}
	}
	return err
}

// meet waits for the other members, and returns the time at which all start.
func (m *Member) meet(ctx context.Context, phase string) (time.Time, error) {
	folder := filepath.Join(m.Folder, phase, "met")
	came, _, err := arrivals(folder)
	if err != nil {
		return time.Time{}, err
	} else if came[m.Rank] {
		return time.Time{}, fmt.Errorf("rank %d has run a phase called %s already; choose another name", m.Rank, phase)
	}
	if err := os.WriteFile(filepath.Join(folder, fmt.Sprint(m.Rank, "-", time.Now().UnixMilli())), nil, 0o644); err != nil {
		return time.Time{}, err
	}
	for deadline := time.Now().Add(m.Patience); ; {
		came, last, err := arrivals(folder)
		switch {
		case err != nil || len(came) >= m.Ranks:
			return last.Add(notice), err
		case time.Now().After(deadline):
			return last, fmt.Errorf("only %d of %d ranks came to %s in %v", len(came), m.Ranks, phase, m.Patience)
		case !wait.Sleep(ctx, meetPoll):
			return last, ctx.Err()
		}
	}
}

func arrivals(folder string) (came map[int]bool, last time.Time, err error) {
	entries, err := os.ReadDir(folder)
	came, latest := map[int]bool{}, int64(0)
	for _, entry := range entries {
		var rank int
		var at int64
		if _, err := fmt.Sscanf(entry.Name(), "%d-%d", &rank, &at); err == nil {
			came[rank], latest = true, max(latest, at)
		}
	}
	return came, time.UnixMilli(latest), err
}

func (m *Member) logPath(phase string, rank int) string {
	return filepath.Join(m.Folder, phase, "logs", fmt.Sprint(rank))
}

func (m *Member) newPart(phase string, start time.Time, workers int, pause time.Duration) *Part {
	return &Part{
		Phase: phase, Rank: m.Rank, Ranks: m.Ranks, Machine: m.Machine,
		Workers: workers, Pause: pause.Seconds(), Start: seconds(start), Waits: map[string]float64{},
	}
}

// Save saves this member's files, and fails if any save did. A tree is shared out among the members.
// If midway is set, one worker calls it when a third of the files are done, while the others go on.
func (m *Member) Save(ctx context.Context, phase string, o bench.Options, midway func()) (*Part, error) {
	if err := m.enter(phase); err != nil {
		return nil, err
	}
	o.On, o.Seed = []string{filepath.Join(m.Folder, phase, "files")}, rand.Uint64()
	if o.Tree != nil {
		if len(o.Tree.Files) < m.Ranks {
			return nil, fmt.Errorf("%s has fewer files than the job has mounts", o.Tree.Root)
		}
		o.Tree = o.Tree.Share(m.Rank, m.Ranks)
		o.Files = len(o.Tree.Files)
	}
	rank := bench.Rank{Options: o, Meet: func(ctx context.Context) (time.Time, error) { return m.meet(ctx, phase) }}
	rank.Before = func(n int) {
		if midway != nil && n == min(o.Files/3+o.Workers-1, o.Files-1) {
			midway()
		}
	}
	var text bytes.Buffer
	failure := rank.Run(ctx, &text)
	log, err := bench.ParseRankLog(phase, bytes.NewReader(text.Bytes()))
	if err != nil || ctx.Err() != nil {
		return nil, cmp.Or(failure, err, ctx.Err())
	}
	part := m.newPart(phase, log.Start, o.Workers, o.Pause)
	if part.Rate = o.Rate; log.Stages != nil {
		for _, band := range log.Stages.Bands {
			for stage, took := range band.Times {
				part.Waits[stages.Stage(stage).String()] += took.Seconds()
			}
		}
	}
	part.count(log.Saves())
	return part, errors.Join(failure, m.Results.add(record{Part: part}), os.WriteFile(m.logPath(phase, m.Rank), text.Bytes(), 0o644))
}

// A Reading says whose files a member reads back, and how.
type Reading struct {
	Phase   string
	Same    bool // all read the first member's files; otherwise each reads the next one's
	Workers int  // zero is as many as saved them
}

// Read reads back what another member was told is saved, compares every byte, and fails if any file is not right.
// It pauses before each file if the saver did.
func (m *Member) Read(ctx context.Context, phase string, r Reading) (*Part, error) {
	if err := cmp.Or(CheckName(r.Phase), m.enter(phase)); err != nil {
		return nil, err
	}
	start, err := m.meet(ctx, phase) // after which every member has finished saving
	if err != nil {
		return nil, err
	}
	whose := (m.Rank + 1) % m.Ranks
	if r.Same {
		whose = 0
	}
	log, err := bench.ReadRankLog(m.logPath(r.Phase, whose))
	if err != nil {
		return nil, fmt.Errorf("what did rank %d save in %s? %w", whose, r.Phase, err)
	}
	wait.Sleep(ctx, time.Until(start))
	workers := cmp.Or(r.Workers, log.Workers)
	calls, err := log.ReadBack(ctx, filepath.Join(m.Folder, r.Phase, "files"), workers, log.Pause)
	if err != nil {
		return nil, err
	}
	part := m.newPart(phase, start, workers, log.Pause)
	part.Reads, part.ReadsRank = r.Phase, whose
	for _, call := range calls {
		part.Waits["open"] += call.Opening.Seconds()
		part.Waits["read"] += (call.Took - call.Opening).Seconds()
	}
	part.count(calls)
	return part, errors.Join(part.failure(), m.Results.add(record{Part: part}))
}
