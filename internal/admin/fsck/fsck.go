// Package fsck examines a live grid. Run, in the command, has the metadata servers
// fix their states at one record and compares their digests. Then one of them, in
// Service, checks its state against its own rules and against the stores.
//
// Invariants:
//   - It writes nothing. A store that it finds short of a copy, or with rot, reports that itself.
//   - Changes go on meanwhile, and are never taken for damage.
//   - Memory does not grow with the namespace, and a server uses one goroutine.
//   - Whatever was not examined is named in the report.
//
// Why it is built this way:
//   - journal/028-fsck-at-one-record.md
package fsck

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// pinAttempts bounds the search for a record at which all servers can be caught.
const pinAttempts = 12

// Options say how thorough to be.
type Options struct {
	Verify bool   // have the stores read every byte
	Limit  uint64 // how many findings of each kind to list
}

// A subject is a metadata server under examination.
type subject struct {
	node   config.Node
	stream wire.Fsck_ExamineClient
	err    error // once set, it takes no further part
	pin    *wire.Examination
	tables []*wire.TableDigest
	allies int // servers with the same digests, itself included
}

// Run examines the grid. It fails only if no server can be examined.
func Run(ctx context.Context, dialer *transport.Dialer, o Options) (*Report, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var all []*subject
	for _, node := range dialer.Grid.Metas() {
		conn, err := dialer.Dial(node)
		if err != nil {
			return nil, err
		}
		defer conn.Close()
		s := &subject{node: node}
		all = append(all, s)
		s.stream, s.err = wire.NewFsckClient(conn).Examine(ctx)
	}
	level := pinTogether(all)
	each(level, func(s *subject) {
		s.tables = s.ask(&wire.ExamineStep{Action: wire.ExamineStep_DIGEST}, nil).GetTables()
	})
	level = rank(living(level))
	for _, s := range level {
		if r := s.check(o); r != nil {
			r.compare(s, level, all)
			return r, nil
		}
	}
	var reasons []string
	for _, s := range all {
		if s.err != nil && wire.KindOf(transport.FromError(s.err)) == wire.Unauthorized {
			return nil, fmt.Errorf("%w; name an administrator's credential with --credential", transport.FromError(s.err))
		}
		reasons = append(reasons, s.absence())
	}
	return nil, cmp.Or(ctx.Err(), fmt.Errorf("no metadata server could be examined (%s); see `twinfs status`", strings.Join(reasons, "; ")))
}

func living(subjects []*subject) []*subject {
	return slices.DeleteFunc(slices.Clone(subjects), func(s *subject) bool { return s.err != nil })
}

func each(subjects []*subject, do func(*subject)) {
	var workers sync.WaitGroup
	for _, s := range living(subjects) {
		workers.Go(func() { do(s) })
	}
	workers.Wait()
}

// ask returns the last answer to a step, or nil if the server has failed.
func (s *subject) ask(step *wire.ExamineStep, found func(*wire.Finding)) *wire.Examination {
	s.stream.Send(step) // Recv has the reason for a failure
	for {
		answer, err := s.stream.Recv()
		if s.err = err; err != nil {
			return nil
		}
		for _, f := range answer.Findings {
			if found != nil {
				found(f)
			}
		}
		if answer.Last {
			return answer
		}
	}
}

func (s *subject) absence() string {
	if s.err != nil {
		return fmt.Sprintf("%s: %v", s.node.Name, transport.FromError(s.err))
	}
	return fmt.Sprintf("%s: it is at record %d of epoch %d", s.node.Name, s.pin.Position.GetSeq(), s.pin.Position.GetEpoch())
}

// pinTogether fixes the servers' states, and returns those that are at the same
// record as the best of them. On a busy grid it aims at a record that is still to
// come, by as much as the journal moved during the last attempt, and more.
func pinTogether(all []*subject) (level []*subject) {
	var target, newest uint64
	for range pinAttempts {
		each(all, func(s *subject) { s.pin = s.ask(&wire.ExamineStep{Seq: target}, nil) })
		if level = living(all); len(level) == 0 {
			return nil
		}
		best := slices.MaxFunc(level, func(a, b *subject) int {
			return cmp.Or(prefer(a.pin.Current, b.pin.Current), a.pin.Position.Compare(b.pin.Position))
		}).pin.Position
		apart := func(s *subject) bool { return s.pin.Position.Compare(best) != 0 }
		missed := slices.ContainsFunc(level, func(s *subject) bool { return s.pin.Following && apart(s) })
		if level = slices.DeleteFunc(level, apart); !missed {
			break
		}
		seq := best.GetSeq()
		if newest == 0 || seq < target {
			target = 0 // the rate is not known yet, or the load has ended
		} else {
			target = seq + 3*(seq-min(seq, newest))
		}
		newest = seq
	}
	return level
}

func prefer(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}

// rank puts first the best server to check: one that most agree with, and then one
// that is not busy being primary.
func rank(level []*subject) []*subject {
	for _, s := range level {
		for _, other := range level {
			if len(differences(s.tables, other.tables)) == 0 {
				s.allies++
			}
		}
	}
	slices.SortStableFunc(level, func(a, b *subject) int {
		return cmp.Or(b.allies-a.allies, prefer(b.pin.Current, a.pin.Current), prefer(a.pin.Primary, b.pin.Primary))
	})
	return level
}

// differences describes the tables in which a's keys or values are not b's.
func differences(a, b []*wire.TableDigest) (tables []string) {
	var digests [256][2]*wire.TableDigest
	for side, list := range [...][]*wire.TableDigest{a, b} {
		for _, d := range list {
			digests[byte(d.Table)][side] = d
		}
	}
	for table, pair := range digests {
		if !pair[0].EqualVT(pair[1]) {
			tables = append(tables, fmt.Sprintf("table %c (%d keys against %d)", table, pair[0].GetKeys(), pair[1].GetKeys()))
		}
	}
	return tables
}

// check returns the server's own findings, or nil if it has failed.
func (s *subject) check(o Options) *Report {
	r := &Report{
		Stale: !s.pin.Current, Epoch: s.pin.Position.GetEpoch(), Seq: s.pin.Position.GetSeq(), Checked: s.node.Name,
		Verified: o.Verify, Counts: map[Kind]uint64{}, Findings: []Finding{}, Skipped: []string{},
	}
	totals := s.ask(&wire.ExamineStep{Action: wire.ExamineStep_CHECK, Verify: o.Verify, Limit: o.Limit}, func(f *wire.Finding) {
		r.Findings = append(r.Findings, Finding{Kind(f.Kind), string(f.Path), wire.ShownIno(f.Ino), string(f.Detail)})
	})
	if totals == nil {
		return nil
	}
	r.Inodes, r.Copies, r.Bytes, r.Skipped = totals.Inodes, totals.Copies, totals.Bytes, append(r.Skipped, totals.Skipped...)
	r.StoresSkipped = len(totals.Skipped)
	for kind, n := range totals.Counts {
		r.Counts[Kind(kind)] = n
	}
	return r
}

// compare adds how the other servers stand to the one that was checked, and sums up.
func (r *Report) compare(checked *subject, level, all []*subject) {
	add := func(kind Kind, detail string) {
		r.Counts[kind]++
		r.Findings = append(r.Findings, Finding{Kind: kind, Detail: detail})
	}
	for _, s := range all {
		switch {
		case s.err != nil && wire.KindOf(transport.FromError(s.err)) == wire.Damaged:
			add(Differs, s.absence())
		case !slices.Contains(level, s):
			r.Skipped = append(r.Skipped, s.absence())
		default:
			r.Compared = append(r.Compared, s.node.Name)
			if tables := differences(s.tables, checked.tables); len(tables) > 0 {
				add(Differs, fmt.Sprintf("%s differs from %s, whose state %d of %d share, in %s",
					s.node.Name, checked.node.Name, checked.allies, len(level), strings.Join(tables, ", ")))
			}
		}
	}
	slices.SortStableFunc(r.Findings, func(a, b Finding) int {
		return cmp.Or(slices.Index(kinds, a.Kind)-slices.Index(kinds, b.Kind), cmp.Compare(a.Path, b.Path))
	})
	for kind := range r.Counts {
		r.Damaged = r.Damaged || kind.damage()
	}
	r.Complete = len(r.Skipped) == 0
}
