package saveplan

import (
	"errors"
	"testing"
	"time"
)

func TestOnlyARecentAndPromptSaveVouchesForThePaths(t *testing.T) {
	var pace Pace
	now := time.Unix(1, 0)
	for _, c := range []struct {
		took time.Duration
		err  error
		want bool
	}{{promptSave - 1, nil, true}, {promptSave, nil, false}, {0, nil, true}, {0, errors.New("refused"), false}} {
		pace.Note(now.Add(-c.took), now, c.err)
		if pace.IsPrompt(now) != c.want || pace.IsPrompt(now.Add(paceLasts)) {
			t.Errorf("after %v and %v: prompt is %v, and later %v", c.took, c.err, pace.IsPrompt(now), pace.IsPrompt(now.Add(paceLasts)))
		}
	}
}
