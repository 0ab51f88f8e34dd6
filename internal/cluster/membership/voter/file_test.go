package voter

import (
	"testing"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func sample(t testing.TB) (*wire.MembershipLog, []byte) {
	log := &wire.MembershipLog{Term: 3, Vote: 1, Base: &wire.MembershipEntry{Term: 2, Index: 5, Membership: &wire.Membership{Epoch: 2, InSync: 15}}}
	data, err := encodeMembership(log)
	if err != nil {
		t.Fatal(err)
	}
	return log, data
}

func TestAnyDamageToTheMembershipsFileIsSeen(t *testing.T) {
	log, data := sample(t)
	if got, err := decodeMembership(data); err != nil || !got.EqualVT(log) {
		t.Fatalf("got %v, %v", got, err)
	}
	for i := range data {
		if _, err := decodeMembership(data[:i]); err == nil {
			t.Errorf("a file cut to %d bytes was taken", i)
		}
		data[i] ^= 1
		if _, err := decodeMembership(data); err == nil {
			t.Errorf("a file with byte %d changed was taken", i)
		}
		data[i] ^= 1
	}
}

func FuzzDecodeMembership(f *testing.F) {
	_, data := sample(f)
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		if log, err := decodeMembership(data); (log == nil) == (err == nil) {
			t.Fatalf("got %v and %v", log, err)
		}
	})
}
