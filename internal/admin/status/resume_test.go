package status

import (
	"strings"
	"testing"
)

// Such voters look as if they had merely restarted.
func TestX1241WritesAreNotSaidToResumeWhileOldVotersAreDoubted(t *testing.T) {
	_, text, _ := (&scenario{recovering: list{"northgate", "southmere"}, doubts: true}).collect(t)
	if text = strings.Join(strings.Fields(text), " "); strings.Contains(text, "by themselves") || !strings.Contains(text, "Upgrade the voters") {
		t.Error(text)
	}
}
