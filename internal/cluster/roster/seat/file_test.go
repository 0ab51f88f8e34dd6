package seat

import (
	"testing"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func sample(t testing.TB) (*wire.RosterLog, []byte) {
	log := &wire.RosterLog{Term: 3, Vote: 1, Base: &wire.RosterEntry{Term: 2, Index: 5, Roster: &wire.Roster{Epoch: 2, InSync: 15}}}
	data, err := encodeRoster(log)
	if err != nil {
		t.Fatal(err)
	}
	return log, data
}

func TestAnyDamageToTheRostersFileIsSeen(t *testing.T) {
	log, data := sample(t)
	if got, err := decodeRoster(data); err != nil || !got.EqualVT(log) {
		t.Fatalf("got %v, %v", got, err)
	}
	for i := range data {
		if _, err := decodeRoster(data[:i]); err == nil {
			t.Errorf("a file cut to %d bytes was taken", i)
		}
		data[i] ^= 1
		if _, err := decodeRoster(data); err == nil {
			t.Errorf("a file with byte %d changed was taken", i)
		}
		data[i] ^= 1
	}
}

func FuzzDecodeRoster(f *testing.F) {
	_, data := sample(f)
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		if log, err := decodeRoster(data); (log == nil) == (err == nil) {
			t.Fatalf("got %v and %v", log, err)
		}
	})
}
