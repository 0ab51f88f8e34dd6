package lag

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestARequestIsLateOnlyBesideOthersOfItsSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p Pace
		for range samples {
			p.Note(100, time.Now().Add(-20*time.Millisecond))
		}
		for range fewestSamples - 1 {
			p.Note(1<<20, time.Now().Add(-time.Second))
		}
		if small, large := p.Limit(classBytes, time.Millisecond), p.Limit(1<<20, time.Millisecond); small != 31*time.Millisecond || large != 0 {
			t.Errorf("the limits are %v and %v", small, large)
		}
		for i := range samples { // a grid on which a quarter of all requests take long
			p.Note(100, time.Now().Add(-[]time.Duration{20, 20, 20, 90}[i%4]*time.Millisecond))
		}
		if limit := p.Limit(100, 0); limit != 90*time.Millisecond {
			t.Errorf("among uneven times the limit is %v", limit)
		}
	})
}

func TestAGridThatIsLateThroughoutIsSentLittleTwice(t *testing.T) {
	const requests = 16000
	var p Pace
	repeats := 0
	for range requests {
		p.Note(1, time.Now()) // which must earn no large repeat
		for p.Repeat(1<<20, time.Now()) {
			repeats++
			p.Repeated()
		}
		p.Note(1<<20, time.Now())
	}
	if repeats < requests/requestsPerExtra || repeats > requests/requestsPerExtra+spare+1 {
		t.Errorf("%d of %d requests were repeated", repeats, requests)
	}
}

func TestASenderThatGetsNoAnswersMakesOneRepeatAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p Pace
		began := time.Now()
		time.Sleep(time.Second)
		if !p.Repeat(1, began) || p.Repeat(1, began) {
			t.Fatal("there was not just one repeat")
		}
		if p.Note(1, time.Now()); !p.Repeat(1, began) {
			t.Error("a request that has been overtaken was not repeated")
		}
	})
}
