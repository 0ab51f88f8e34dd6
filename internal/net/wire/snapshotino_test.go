package wire

import "testing"

func TestFilesOfSnapshotsHaveNumbersOfTheirOwn(t *testing.T) {
	doubles := map[float64]bool{}
	for _, snapshot := range []uint64{0, 1, 2, SnapshotList} {
		lowHalves := map[uint32]bool{}
		for i := range uint64(20_000) {
			number := (&Attr{Ino: (1+i%4)<<32 | i/4, Snapshot: snapshot}).ShownIdentity()
			if doubles[float64(number)] || lowHalves[uint32(number)] {
				t.Fatalf("file %d of snapshot %d has the number %#x, which a tool could take for another's", i, snapshot, number)
			}
			doubles[float64(number)], lowHalves[uint32(number)] = true, true
		}
	}
}
