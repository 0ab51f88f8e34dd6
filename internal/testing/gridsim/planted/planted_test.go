package planted

import "testing"

func TestEachBugStillFitsTheCode(t *testing.T) {
	for _, name := range Names() {
		if files, err := Overlay("../../../..", name); err != nil || len(files) == 0 {
			t.Errorf("%s changes %d files: %v", name, len(files), err)
		}
	}
}
