package pace

import (
	"testing"
	"time"
)

func TestASoundingStaysBelowTheLinksRateAndOutOfTheWay(t *testing.T) {
	for _, link := range []float64{6e6, 62e6, 250e6, 1e9} {
		var longest time.Duration
		rate, err := probedRate(func(bytes int) (time.Duration, error) {
			longest = time.Duration(float64(bytes) / link * float64(time.Second))
			return longest - time.Hour, nil
		})
		if err != nil || rate < link/3 || rate > link || longest > 6*time.Millisecond {
			t.Errorf("a link of %.0f MB/s was put at %.0f, and held for %v: %v", link/1e6, rate/1e6, longest, err)
		}
	}
}

func TestALateProbeDoesNotOverruleAQueue(t *testing.T) {
	p := newPipe(500, 9*time.Millisecond)
	p.run(2 * time.Second)
	p.startAt(1e9)
	p.expect(t, time.Second, 0.97)
}
