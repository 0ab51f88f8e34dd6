package mount

import (
	"testing"
	"testing/fstest"
)

func TestOnlyAKernelThatCannotSleepPasses(t *testing.T) {
	for _, c := range []struct {
		kernel string
		power  fstest.MapFS
		passes bool
	}{
		{"built without sleep", fstest.MapFS{"state": {}, "pm_freeze_timeout": {}}, true},
		{"the same, with an empty line", fstest.MapFS{"state": {Data: []byte("\n")}}, true},
		{"a distribution's", fstest.MapFS{"state": {Data: []byte("freeze mem disk\n")}, "wakeup_count": {}}, false},
		{"one that only a hypervisor can suspend", fstest.MapFS{"state": {}, "wakeup_count": {}}, false},
		{"one that hides the count", fstest.MapFS{"state": {Data: []byte("mem\n")}}, false},
		{"one that shows nothing", fstest.MapFS{}, false},
	} {
		if err := checkSleepless(c.power); (err == nil) != c.passes {
			t.Errorf("%s: %v", c.kernel, err)
		}
	}
}
