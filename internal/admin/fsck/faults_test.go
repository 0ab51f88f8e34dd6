package fsck

import "testing"

func TestNeighbouringFaultsShareARunAndSoundCopiesStayOutOfIt(t *testing.T) {
	copies := []string{"", "missing", "missing", "missing", "", "missing", "damaged", "damaged", ""}
	var f faults
	runs := 0
	for i, fault := range copies {
		runs += f.note(uint64(10*i), fault)
	}
	for i, want := range copies {
		if got := f.of(uint64(10 * i)); got != want {
			t.Errorf("copy %d is %q, want %q", i, got, want)
		}
	}
	if runs != 3 {
		t.Errorf("there are %d runs", runs)
	}
}
