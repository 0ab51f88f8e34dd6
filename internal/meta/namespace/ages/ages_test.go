package ages

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/twinfs/twinfs/internal/meta/kv"
)

func TestKL39NothingIsDueBeforeItHasBeenKeptWhateverTheClocksDo(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tx := kv.NewDraft(&kv.Memory{})
		type thing struct{ dated, made int64 }
		var things []thing
		clock, now, truth := uint64(1), int64(10_000), int64(0)
		Turn(tx, clock, now)
		keep := rapid.Int64Range(1, 200).Draw(t, "keep")
		for range 200 {
			switch rapid.IntRange(0, 3).Draw(t, "step") {
			case 0:
				things = append(things, thing{now, truth})
			case 1:
				passed := rapid.Int64Range(1, 50).Draw(t, "passed")
				now, truth = now+passed, truth+passed
			case 2:
				clock, now = clock+1, rapid.Int64Range(1, 20_000).Draw(t, "after a restart")
				fallthrough
			default:
				Turn(tx, clock, now)
			}
			for _, x := range things {
				if x.dated < Cutoff(tx, now, keep) && truth-x.made < keep {
					t.Fatalf("%+v is due after %d of %d", x, truth-x.made, keep)
				}
			}
		}
		if cutoff := Cutoff(tx, now+keep, keep); cutoff != now {
			t.Fatalf("what is dated %d is not due in time: the cutoff is then %d", now, cutoff)
		}
	})
}

func TestAGapDelaysOlderThingsByItsLength(t *testing.T) {
	tx := kv.NewDraft(&kv.Memory{})
	Turn(tx, 1, 100)
	Turn(tx, 1, 200) // another primary, on the same clock
	Turn(tx, 2, 230)
	if cutoff := Cutoff(tx, 250, 100); cutoff != 120 {
		t.Errorf("the cutoff is %d, want 120", cutoff)
	}
}
