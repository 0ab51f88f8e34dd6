package faultfs

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestASlowDiskMakesSyncsAndReadsWaitForWhatIsQueued(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, s, f := diskWithFile(t)
		takes := func(what string, wanted time.Duration, do func() error) {
			began := time.Now()
			if want(t, what, do(), nil); time.Since(began) != wanted {
				t.Errorf("%s took %v, want %v", what, time.Since(began), wanted)
			}
		}
		write := func() error { _, err := f.Write(make([]byte, 500)); return err }
		read := func() error { _, err := f.ReadAt(make([]byte, 100), 0); return err }

		s.SetSpeed(Speed{Rate: 1000, Sync: 7 * time.Millisecond, Seek: 3 * time.Millisecond})
		takes("a write", 0, write)
		takes("its sync", 507*time.Millisecond, f.SyncData)
		takes("a sync of nothing", 7*time.Millisecond, f.Sync)
		takes("a write", 0, write)
		takes("a read behind it", 603*time.Millisecond, read)

		takes("a write", 0, write)
		s.SetSpeed(Speed{})
		takes("a sync at full speed", 0, f.Sync)
	})
}
