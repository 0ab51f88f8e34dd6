package status

import "testing"

func TestW30TheTimeLeftAgreesWithTheLink(t *testing.T) {
	link := Link{Directions: []Direction{{Shares: []Share{{Class: "repair", BytesPerSecond: 10e6}, {Class: "large", BytesPerSecond: 5e6}}}}}
	begun := CatchUp{Files: 400, Bytes: 80e6, BytesPerSecond: 1e6, FilesPerSecond: 0.2, SecondsLeft: 2000}
	want := CatchUp{Files: 400, Bytes: 80e6, BytesPerSecond: 10e6, FilesPerSecond: 50, SecondsLeft: 8}
	if got := begun.atLeast(link.repairRate()); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
