package job

import (
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/internal/testing/bench"
)

func succeed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// onDisk returns two members whose grid is a local folder, and their folder of results.
func onDisk(t *testing.T) (members [2]*Member, results string) {
	folder, results := t.TempDir(), t.TempDir()
	for rank := range members {
		recorder, err := NewRecorder(results, "member")
		succeed(t, err)
		t.Cleanup(func() { recorder.Close() })
		members[rank] = &Member{Folder: folder, Rank: rank, Ranks: 2, Machine: "here", Patience: time.Minute, Results: recorder}
	}
	return members, results
}

func together(members [2]*Member, do func(*Member) error) error {
	var group errgroup.Group
	for _, m := range members {
		group.Go(func() error { return do(m) })
	}
	return group.Wait()
}

func TestMembersStartTogetherAndShareADirectory(t *testing.T) {
	t.Parallel()
	members, folder := onDisk(t)
	o := bench.Options{Files: 6, Size: 100, Dirs: 1, Workers: 1, Limit: time.Hour, Shared: true, Publish: true, Pause: time.Millisecond}
	succeed(t, together(members, func(m *Member) error {
		if _, err := m.Save(t.Context(), "p", o, nil); err != nil {
			return err
		}
		_, err := m.Read(t.Context(), "r", Reading{Phase: "p"})
		return err
	}))
	results, err := ReadResults(folder)
	succeed(t, err)
	unread, err := results.Verdict()
	succeed(t, err)
	files, _ := filepath.Glob(filepath.Join(members[0].Folder, "p/files/shared/d0000/*"))
	saves := results.phases()[0]
	if rows := results.Tabulate(); len(unread) > 0 || len(files) != 12 || rows[1].Files != 12 || saves[0].Start != saves[1].Start || rows[0].Last < 0.006 {
		t.Errorf("%v was not read; the directory has %d files; the parts are %+v", unread, len(files), results.Parts)
	}
	if _, err := members[0].Save(t.Context(), "p", o, nil); err == nil || !strings.Contains(err.Error(), "already") {
		t.Errorf("a phase that was run again gave %v", err)
	}
	members[0].Patience = 0
	if _, err := members[0].Save(t.Context(), "alone", o, nil); err == nil || !strings.Contains(err.Error(), "only 1 of 2") {
		t.Errorf("a phase that lacked a rank gave %v", err)
	}
}

func TestProbesAndWatchersRecord(t *testing.T) {
	t.Parallel()
	members, folder := onDisk(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	succeed(t, err)
	var background errgroup.Group
	t.Cleanup(func() { succeed(t, background.Wait()) })
	background.Go(func() error { return Sink(t.Context(), listener) })
	watcher := Watcher{Machine: "here", Tunnel: os.Getpid(), Results: members[0].Results}
	succeed(t, watcher.sample(t.Context(), time.Second))
	succeed(t, ProbeDisk(members[0].Results, "here", t.TempDir(), 1))
	succeed(t, together(members, func(m *Member) error {
		return m.ProbeNetwork(t.Context(), "tcp", []string{listener.Addr().String()}, time.Millisecond)
	}))
	results, err := ReadResults(folder)
	succeed(t, err)
	if h, s := hardwareOf(results.Probes), results.Samples[0]; min(h.roundTrip, h.network, h.disks, s.Busy, float64(s.Cores)) <= 0 {
		t.Errorf("the hardware is %+v, and the sample %+v", h, s)
	}
}
