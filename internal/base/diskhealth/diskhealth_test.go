package diskhealth

import (
	"context"
	"log/slog"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/testing/faultfs"
)

func TestAnIdleNodeLearnsOfEachFaultAndOfItsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var faults faultfs.Switch
		mem := vfs.NewMem()
		mem.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 30, TotalBytes: 1 << 30}) // a small disk has a smaller reserve
		disk := faultfs.Wrap(mem, "node", &faults)
		disk.MkdirAll("node", 0o700)
		m := New(disk, "node", slog.New(slog.DiscardHandler))
		m.Space.Reserve = 1000
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go m.Run(ctx)
		synctest.Wait()

		for word, inflict := range map[string]func(){
			"failing":   func() { faults.Set(faultfs.Fail) },
			"read-only": func() { faults.Set(faultfs.ReadOnly) },
			"hung":      func() { faults.Set(faultfs.Hang); time.Sleep(HangLimit) },
			"full":      func() { faults.Fill(disk, "node", 999) },
		} {
			inflict()
			time.Sleep(2 * ProbeEvery)
			if fault := m.Fault(); fault == nil || fault.Kind.Word() != word {
				t.Errorf("a disk that is %s: %v", word, fault)
			}
			faults.Set(faultfs.None)
			time.Sleep(2 * ProbeEvery)
			if fault := m.Fault(); fault != nil {
				t.Errorf("a disk that is no longer %s: %v", word, fault)
			}
		}
	})
}

func TestOnlyALaterProbeClearsAFault(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var faults faultfs.Switch
		m := New(faultfs.Wrap(vfs.NewMem(), "", &faults), "", slog.New(slog.DiscardHandler))
		faults.Set(faultfs.Hang)
		done := make(chan error)
		go func() { done <- m.Probe() }()
		synctest.Wait()
		m.Note(syscall.EIO)
		faults.Set(faultfs.None)
		if err := <-done; err != nil || m.Fault() == nil {
			t.Errorf("after a probe that began earlier: %v, %v", err, m.Fault())
		}
		if err := m.Probe(); err != nil || m.Fault() != nil {
			t.Errorf("after a later one: %v, %v", err, m.Fault())
		}
	})
}

func TestAProbeKeepsTheBallastHoweverFullTheDiskIs(t *testing.T) {
	var faults faultfs.Switch
	mem := vfs.NewMem()
	mem.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 30, TotalBytes: 1 << 30})
	mem.MkdirAll("node", 0o700)
	m := New(faultfs.Wrap(mem, "node", &faults), "node", slog.New(slog.DiscardHandler))
	m.Space = Space{Reserve: 8000, Ballast: 4000}
	for _, step := range []struct {
		free       int64
		full, held bool
	}{
		{11999, true, false}, {13999, true, false}, {14000, false, true}, {8000, false, true}, {7999, true, true}, {9000, true, true}, {10000, false, true},
		{0, true, true}, {9999, true, true}, {10000, false, true},
	} {
		faults.Fill(mem, "node", step.free)
		m.Probe()
		_, err := mem.Stat("node/" + BallastFile)
		if m.Full() != step.full || (err == nil) != step.held || m.Broken() != nil {
			t.Errorf("%+v: the fault is %v, and the ballast: %v", step, m.Fault(), err)
		}
	}
}
