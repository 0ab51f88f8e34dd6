package fsck

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/client/storeclient"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/metadb"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// pinPatience is how long a server waits for a record that may never come.
	pinPatience = 3 * time.Second
	// maxExaminations bounds the processors and the snapshots that fsck can take.
	maxExaminations = 2
)

// Service is a metadata server's side of an examination.
type Service struct {
	DB           *metadb.DB
	Dialer       *transport.Dialer
	Admit        func(context.Context) error
	Availability func() *wire.Availability

	running atomic.Int32
}

// Examine implements wire.FsckServer.
func (s *Service) Examine(stream wire.Fsck_ExamineServer) error {
	if err := s.Admit(stream.Context()); err != nil {
		return transport.Error(err)
	}
	defer s.running.Add(-1)
	if s.running.Add(1) > maxExaminations {
		return transport.Error(wire.Errorf(wire.OverLimit, "%d examinations are under way already", maxExaminations))
	}
	if err := s.examine(stream); !errors.Is(err, io.EOF) {
		return transport.Error(err)
	}
	return nil
}

func (s *Service) examine(stream wire.Fsck_ExamineServer) error {
	ctx := stream.Context()
	view := s.DB.View(metadb.Latest)
	defer func() { view.Close() }()
	for {
		step, err := stream.Recv()
		if err != nil {
			return err
		}
		answer := &wire.Examination{}
		switch step.Action {
		case wire.ExamineStep_PIN:
			view.Close()
			view = s.pin(ctx, step.Seq)
			role := s.Availability().Role
			answer.Position, answer.Current, answer.Primary = view.Position(), role >= wire.Availability_FOLLOWER, role == wire.Availability_PRIMARY
			answer.Following = role != wire.Availability_STALE
		case wire.ExamineStep_DIGEST:
			answer.Tables = digest(kv.Until(ctx, view))
		case wire.ExamineStep_CHECK:
			view.ExpectWalk()
			answer, err = s.check(ctx, kv.Until(ctx, view), step, stream.Send)
		}
		if unreadable := view.Err(); unreadable != nil && !errors.Is(unreadable, metadb.ErrClosed) {
			return wire.Errorf(wire.Damaged, "its namespace cannot be read: %v", unreadable)
		}
		if err := cmp.Or(ctx.Err(), view.Err(), err); err != nil {
			return err
		}
		answer.Last = true
		if err := stream.Send(answer); err != nil {
			return err
		}
	}
}

func (s *Service) pin(ctx context.Context, seq uint64) *metadb.View {
	if seq != 0 && s.Availability().Role != wire.Availability_STALE {
		ctx, cancel := context.WithTimeout(ctx, pinPatience)
		defer cancel()
		if view, err := s.DB.ViewAt(ctx, seq); err == nil {
			return view
		}
	}
	return s.DB.View(metadb.Latest)
}

func digest(r kv.Reader) (tables []*wire.TableDigest) {
	for table := byte('0'); table < 0xff; table++ {
		if d := metadb.DigestOf(r, []byte{table}, []byte{table + 1}); d.Keys > 0 {
			tables = append(tables, &wire.TableDigest{Table: uint32(table), Keys: d.Keys, Sum: d.Sum[:]})
		}
	}
	return tables
}

func (s *Service) check(ctx context.Context, state kv.Reader, step *wire.ExamineStep, send func(*wire.Examination) error) (*wire.Examination, error) {
	stores := storeclient.New(storeclient.Options{Dialer: s.Dialer, Stores: func(context.Context) ([]*wire.StoreInfo, error) {
		view := s.DB.View(metadb.Latest)
		defer view.Close()
		return catalog.Stores(view)
	}})
	defer stores.Close()
	c := &checker{state: state, stores: stores, step: step, send: send, stillWanted: s.stillWanted}
	if availability := s.Availability(); availability.Role >= wire.Availability_FOLLOWER {
		c.inSync = wire.Sites(availability.Sites)
	}
	return c.run(ctx)
}

// stillWanted reports whether the newest state has a copy. One that it lacks may
// rightly have been deleted since the examination began.
func (s *Service) stillWanted(name catalog.BlobName, held *wire.Copy) bool {
	view := s.DB.View(metadb.Latest)
	defer view.Close()
	b, err := catalog.FindBlob(view, name)
	return err != nil || b != nil && hasCopy(b, held)
}
