package metaclient

import (
	"testing"
	"time"
)

func TestOnlyWordDuringAWaitPutsOffThePing(t *testing.T) {
	began := time.Now()
	for _, c := range []struct {
		why                  string
		heard, stretch, want time.Duration
	}{
		{"it has not spoken during the wait", -time.Minute, 0, pingAfter},
		{"it has", time.Second, 0, time.Second + pingAfter},
		{"it is crowded", time.Second, time.Second, 3*time.Second + pingAfter},
		{"it was crowded before the wait", -time.Minute, time.Second, pingAfter},
	} {
		l := &conn{busySince: began, heard: began.Add(c.heard), stretch: c.stretch}
		if got := l.pingDue().Sub(began); got != c.want {
			t.Errorf("%s: the ping is due after %v, want %v", c.why, got, c.want)
		}
	}
}
