package history

import (
	"context"
	"syscall"
	"testing"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// At time 5 the directory had two files and a link. One file and the link were deleted at 7, and an earlier run put them back at 9.
func TestX4210ARepeatedRollbackVouchesForWhatWasPutBack(t *testing.T) {
	file := func(ino uint64) *wire.Attr {
		return &wire.Attr{Ino: ino, Nlink: 1, Mode: syscall.S_IFREG, Size: 1, Stored: 1}
	}
	link := &wire.Attr{Ino: 4, Nlink: 1, Mode: syscall.S_IFLNK, Size: 1, Stored: 1}
	past := &wire.HistoryPage{Since: 1, Entries: []*wire.HistoryEntry{
		{Name: []byte("back"), From: 9, Born: 9, Saved: 2, Attr: file(2)},
		{Name: []byte("link"), From: 9, Born: 9, Attr: link},
		{Name: []byte("link"), From: 2, Until: 7, Removed: true, Born: 9, Attr: link},
		{Name: []byte("same"), From: 2, Born: 2, Saved: 2, Attr: file(3)},
		{Name: []byte("back"), From: 2, Until: 7, Removed: true, Born: 9, Saved: 2, Attr: file(2)},
	}}
	for name, answer := range map[string]error{"safe": nil, "short of a copy": wire.Unknown} {
		var confirmed []uint64
		var steps []Step
		ask := func(_ context.Context, request *wire.Request) (*wire.Reply, error) {
			if request.Class() == wire.Read {
				return &wire.Reply{History: past}, nil
			}
			confirmed = append(confirmed, request.GetSave().GetFile().GetIno())
			return &wire.Reply{}, answer
		}
		err := Rollback{Ask: ask, Dir: &wire.Ref{Ino: 1}, Path: "/", At: 5, Report: func(s Step) { steps = append(steps, s) }}.Run(t.Context())
		if err != nil || len(confirmed) != 1 || confirmed[0] != 2 {
			t.Errorf("%s: inodes %v were confirmed, want only 2: %v", name, confirmed, err)
		}
		if left := len(steps) == 1 && steps[0] == (Step{Leave, "/back", answer}); answer == nil && len(steps) > 0 || answer != nil && !left {
			t.Errorf("%s: it reported %v", name, steps)
		}
	}
}

func TestX4300ARollbackVouchesForWhatItMovesBack(t *testing.T) {
	file := &wire.Attr{Ino: 2, Nlink: 1, Mode: syscall.S_IFREG, Size: 1, Stored: 1}
	past := &wire.HistoryPage{Since: 1, Entries: []*wire.HistoryEntry{
		{Name: []byte("f~"), From: 7, Born: 2, Saved: 2, Attr: file},
		{Name: []byte("f"), From: 2, Until: 7, Born: 2, Saved: 2, Attr: file},
	}}
	var changes []*wire.Request
	ask := func(_ context.Context, request *wire.Request) (*wire.Reply, error) {
		if request.Class() == wire.Change {
			changes = append(changes, request)
		}
		return &wire.Reply{History: past}, nil
	}
	err := Rollback{Ask: ask, Dir: &wire.Ref{Ino: 1}, Path: "/", At: 5, Report: func(Step) {}}.Run(t.Context())
	if err != nil || len(changes) != 2 || changes[0].GetRename() == nil || changes[1].GetSave().GetFile().GetIno() != 2 {
		t.Errorf("it sent %v, want a rename and then a confirmation: %v", changes, err)
	}
}

func TestX4312ARollbackVouchesForWhatIsInADirectoryThatItMovesBack(t *testing.T) {
	dir, file := &wire.Attr{Ino: 2, Nlink: 2, Mode: syscall.S_IFDIR}, &wire.Attr{Ino: 3, Nlink: 1, Mode: syscall.S_IFREG, Size: 1, Stored: 1}
	past := map[uint64][]*wire.HistoryEntry{
		1: {{Name: []byte("old"), From: 7, Born: 2, Attr: dir}, {Name: []byte("run"), From: 2, Until: 7, Born: 2, Attr: dir}},
		2: {{Name: []byte("result"), From: 3, Born: 3, Saved: 3, Attr: file}},
	}
	var changes []*wire.Request
	ask := func(_ context.Context, request *wire.Request) (*wire.Reply, error) {
		if request.Class() == wire.Change {
			changes = append(changes, request)
		}
		return &wire.Reply{History: &wire.HistoryPage{Since: 1, Entries: past[request.GetHistoryQuery().GetDir().GetIno()]}}, nil
	}
	err := Rollback{Ask: ask, Dir: &wire.Ref{Ino: 1}, Path: "/", At: 5, Report: func(Step) {}}.Run(t.Context())
	if err != nil || len(changes) != 2 || changes[0].GetRename() == nil || changes[1].GetSave().GetFile().GetIno() != 3 {
		t.Errorf("it sent %v, want a rename and then a confirmation: %v", changes, err)
	}
}

func TestX4330ARepeatedRollbackVouchesForTheDirectoryThatItNames(t *testing.T) {
	dir, file := &wire.Attr{Ino: 2, Nlink: 2, Mode: syscall.S_IFDIR}, &wire.Attr{Ino: 3, Nlink: 1, Mode: syscall.S_IFREG, Size: 1, Stored: 1}
	past := map[uint64][]*wire.HistoryEntry{
		1: {{Name: []byte("run"), From: 9, Born: 2, Attr: dir}, {Name: []byte("run"), From: 2, Until: 7, Born: 2, Attr: dir}},
		2: {{Name: []byte("result"), From: 3, Born: 3, Saved: 3, Attr: file}},
	}
	var changes []*wire.Request
	ask := func(_ context.Context, request *wire.Request) (*wire.Reply, error) {
		if request.Class() == wire.Change {
			changes = append(changes, request)
		}
		return &wire.Reply{History: &wire.HistoryPage{Since: 1, Entries: past[request.GetHistoryQuery().GetDir().GetIno()]}}, nil
	}
	err := Rollback{Ask: ask, Dir: &wire.Ref{Ino: 1}, Name: "run", Path: "/run", At: 5, Report: func(Step) {}}.Run(t.Context())
	if err != nil || len(changes) != 1 || changes[0].GetSave().GetFile().GetIno() != 3 {
		t.Errorf("it sent %v, want only a confirmation: %v", changes, err)
	}
}

func TestX4341ARollbackOfARenamedDirectoryAsksNothingOfItsFiles(t *testing.T) {
	dir, file := &wire.Attr{Ino: 2, Nlink: 2, Mode: syscall.S_IFDIR}, &wire.Attr{Ino: 3, Nlink: 1, Mode: syscall.S_IFREG, Size: 1, Stored: 1}
	past := map[uint64][]*wire.HistoryEntry{
		1: {{Name: []byte("renamed"), From: 9, Born: 2, Attr: dir}},
		2: {{Name: []byte("result"), From: 3, Born: 3, Saved: 3, Attr: file}},
	}
	ask := func(_ context.Context, request *wire.Request) (*wire.Reply, error) {
		if request.Class() == wire.Change {
			t.Errorf("it sent %v", request)
		}
		return &wire.Reply{History: &wire.HistoryPage{Since: 1, Entries: past[request.GetHistoryQuery().GetDir().GetIno()]}}, nil
	}
	if err := (Rollback{Ask: ask, Dir: &wire.Ref{Ino: 1}, Name: "renamed", Path: "/renamed", At: 5, Report: func(Step) {}}).Run(t.Context()); err != nil {
		t.Error(err)
	}
}
